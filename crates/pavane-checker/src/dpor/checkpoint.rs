//! What the DPOR engine saves: its counts, the unexplored subtrees and the cache.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::cache::SharedEntries;
use super::tasks::Task;
use crate::search::Exploration;
use crate::semantics::{GlobalState, Semantics, Step};

type Counts = ([u64; 3], Option<u64>, Vec<u64>, usize, Vec<Step>);

pub(super) fn write_search(
    mut output: &mut dyn Write,
    result: &Exploration,
    tasks: &[Task<'_>],
    entries: &SharedEntries,
) -> io::Result<()> {
    let counts: Counts = (
        [result.state_count, result.transition_count, result.depth],
        result.execution_count,
        result.cutoff_counts.clone(),
        result.peak_in_flight,
        result.peak_steps.clone(),
    );
    let list_sleeping =
        |task: &Task<'_>| Vec::from_iter(task.sleeping.iter().map(|enabled| enabled.step));
    let tasks = Vec::from_iter(tasks.iter().map(|task| (&task.path, list_sleeping(task))));
    (counts, tasks).serialize(&mut output)?;
    entries.write_entries(output)
}

/// Fills `entries`, and returns the counts and the tasks.
pub(super) fn read_search<'a>(
    mut input: &mut dyn Read,
    semantics: &Semantics<'a>,
    entries: &SharedEntries,
) -> io::Result<(Exploration, Vec<Task<'a>>)> {
    let (counts, tasks) = <(Counts, Vec<(Vec<Step>, Vec<Step>)>)>::deserialize_reader(&mut input)?;
    let (
        [state_count, transition_count, depth],
        execution_count,
        cutoff_counts,
        peak_in_flight,
        peak_steps,
    ) = counts;
    let result = Exploration {
        state_count,
        transition_count,
        depth,
        execution_count,
        cutoff_counts,
        peak_in_flight,
        peak_steps,
        ..Exploration::default()
    };
    let create_task = |(path, sleeping): (Vec<Step>, Vec<Step>)| {
        let mut state: GlobalState = semantics.create_initial_state().ok()?;
        for &step in &path {
            let enabled = semantics.find_step(&state, step)?;
            semantics.apply_step(&mut state, &enabled).ok()?;
        }
        let sleeping = sleeping
            .into_iter()
            .filter_map(|step| semantics.find_step(&state, step))
            .collect();
        Some(Task {
            state,
            sleeping,
            path,
            ancestors: Default::default(),
        })
    };
    let tasks = tasks.into_iter().map(create_task).collect::<Option<_>>();
    let tasks =
        tasks.ok_or_else(|| io::Error::other("one of its schedules cannot be run again"))?;
    entries.read_entries(input);
    Ok((result, tasks))
}
