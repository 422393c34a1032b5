//! Saves a pass, and resumes it.
//!
//! A file has each table whose ids occur in a state or a path, in the order of those ids. It has no
//! memoised result, since those of a stopped pass may be partial.

use std::cmp::Reverse;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::frontier::StateId;
use super::interner::Interner;
use super::model::Model;
use super::search::{Search, Worker};
use super::sets::SetStore;
use super::settings::Settings;

pub(super) fn write_list<T: BorshSerialize>(list: &[T], output: &mut impl Write) -> io::Result<()> {
    list.serialize(output)
}

pub(super) fn read_list<A: smallvec::Array<Item: BorshDeserialize>>(
    input: &mut impl Read,
) -> io::Result<smallvec::SmallVec<A>> {
    Ok(Vec::deserialize_reader(input)?.into_iter().collect())
}

fn write_table<T: BorshSerialize>(
    output: &mut impl Write,
    count: usize,
    get_entry: impl Fn(u32) -> T,
) -> io::Result<()> {
    (count as u32).serialize(output)?;
    (0..count as u32).try_for_each(|id| get_entry(id).serialize(output))
}

/// Passes each entry to `insert_entry`, which must return the id that it had.
fn read_table<T: BorshDeserialize>(
    input: &mut impl Read,
    mut insert_entry: impl FnMut(u32, T) -> u32,
) -> io::Result<()> {
    for id in 0..u32::deserialize_reader(input)? {
        let new_id = insert_entry(id, T::deserialize_reader(input)?);
        if new_id != id {
            return Err(io::Error::other(format!(
                "an entry has the id {new_id}, expected {id}"
            )));
        }
    }
    Ok(())
}

impl<T: Clone + Eq + std::hash::Hash + BorshSerialize + BorshDeserialize> Interner<T> {
    fn write_values(&self, output: &mut impl Write) -> io::Result<()> {
        write_table(output, self.count_values(), |id| self.get_value(id))
    }

    fn read_values(&self, input: &mut impl Read) -> io::Result<()> {
        read_table(input, |_, value| self.intern_value(value))
    }
}

impl SetStore<'_> {
    fn write_tables(&self, output: &mut impl Write) -> io::Result<()> {
        let Model {
            groups,
            locals,
            sessions,
            labels,
            selections,
            accumulators,
            ..
        } = &*self.model;
        let get_member = |id| self.model.get_member(id);
        if let Some(groups) = groups {
            groups.engine.sets.write_tables(output)?;
            write_table(output, groups.states.count_entries(), |id| {
                groups.states.get(id)
            })?;
            write_table(output, locals.count_states(), |id| {
                (get_member(id), locals.get_group_state(id))
            })?;
        } else {
            write_table(output, locals.count_states(), |id| {
                (get_member(id), locals.get_bytes(id))
            })?;
        }
        write_table(output, sessions.count_entries(), |id| {
            (sessions.get_key(id), sessions.get(id))
        })?;
        labels.write_values(output)?;
        selections.write_values(output)?;
        accumulators.sequences.write_values(output)?;
        write_table(output, self.count_sets(), |id| self.get_set(id))
    }

    fn read_tables(&self, input: &mut impl Read) -> io::Result<()> {
        let Model {
            groups,
            locals,
            sessions,
            labels,
            selections,
            accumulators,
            members,
            ..
        } = &*self.model;
        if let Some(groups) = groups {
            groups.engine.sets.read_tables(input)?;
            read_table(input, |_, (group, state)| {
                groups.intern_state(group, state).0
            })?;
            read_table(input, |_, (member, state)| {
                locals.intern_group_state(member, state)
            })?;
        } else {
            read_table(input, |_, (member, bytes): (_, Vec<u8>)| {
                self.model
                    .intern_node_state(members.get_node(member), &bytes)
            })?;
        }
        read_table(input, |_, (key, session)| {
            sessions.get_or_insert(&key, || session).0
        })?;
        labels.read_values(input)?;
        selections.read_values(input)?;
        accumulators.sequences.read_values(input)?;
        read_table(input, |_, set| self.intern_set(std::sync::Arc::new(set)))
    }
}

/// Reads the start of what [`Search::write_pass`] has written.
pub(super) fn read_settings(input: &mut impl Read) -> io::Result<Settings> {
    let (reductions, consumed_points, features) = BorshDeserialize::deserialize_reader(input)?;
    let mut settings = Settings::new(reductions);
    (settings.consumed_points, settings.features) = (consumed_points, features);
    Ok(settings)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Stage {
    Expanded,
    CurrentLayer,
    NextLayer,
}

/// Where a pass begins.
#[derive(Default)]
pub(super) struct Position {
    pub layer: Vec<StateId>,
    pub depth: u64,
    /// It has the counts so far, and the next layer.
    pub worker: Worker,
}

impl Search<'_> {
    /// Writes a pass in which `layer`, at `depth`, and the next states of `workers` await their expansion.
    pub(super) fn write_pass(
        &self,
        layer: &[StateId],
        depth: u64,
        workers: &[Worker],
        output: &mut impl Write,
    ) -> io::Result<()> {
        let settings = &self.engine.sets.model.get_node_model().settings;
        (**settings, &settings.consumed_points, settings.features).serialize(output)?;
        self.engine.sets.write_tables(output)?;
        let deposed_states = self.engine.sets.model.deposed_states.iter();
        Vec::from_iter(deposed_states.map(|state| *state)).serialize(output)?;
        self.paths.edges.write_values(output)?;
        write_table(output, self.paths.extensions.count(), |id| {
            self.paths.extensions[id as usize]
        })?;
        let mut stages = vec![Stage::Expanded; self.frontier.count_states()];
        let (mut counts, mut peak_candidates) = (crate::search::Exploration::default(), Vec::new());
        layer
            .iter()
            .for_each(|&id| stages[id as usize] = Stage::CurrentLayer);
        for worker in workers {
            (worker.next_states.iter()).for_each(|&id| stages[id as usize] = Stage::NextLayer);
            counts.merge_counts(&worker.counts);
            peak_candidates.extend(
                worker
                    .peak_candidates
                    .iter()
                    .map(|&(count, path)| (count.0, path)),
            );
        }
        write_table(output, stages.len(), |id| {
            (!self.frontier.is_subsumed(id))
                .then(|| (self.frontier.get_state(id), stages[id as usize]))
        })?;
        let dropped_states =
            Vec::from_iter(self.dropped_states.iter().map(|fingerprint| *fingerprint));
        (
            dropped_states,
            self.collection_count,
            &self.deferred,
            depth,
            peak_candidates,
        )
            .serialize(output)?;
        (
            counts.state_count,
            counts.transition_count,
            counts.cutoff_counts,
        )
            .serialize(output)
    }

    /// Fills a new search with what follows the settings.
    pub(super) fn read_pass(&mut self, input: &mut impl Read) -> io::Result<Position> {
        self.engine.sets.read_tables(input)?;
        for state in Vec::<u32>::deserialize_reader(input)? {
            self.engine.sets.model.deposed_states.insert(state);
        }
        self.paths.edges.read_values(input)?;
        read_table(input, |_, extension| {
            self.paths.extensions.push(extension) as u32
        })?;
        let mut position = Position::default();
        let Position {
            layer,
            depth,
            worker,
        } = &mut position;
        read_table(input, |id, entry: Option<_>| {
            if let Some(((state, path), stage)) = entry {
                let new_id =
                    self.frontier
                        .insert_state(&self.engine, &mut worker.cache, state, || path);
                match stage {
                    Stage::Expanded => {}
                    Stage::CurrentLayer => layer.extend(new_id),
                    Stage::NextLayer => worker.next_states.extend(new_id),
                }
            }
            // Nothing else refers to the id of a state.
            id
        })?;
        let (dropped_states, peak_candidates): (Vec<[u64; 2]>, Vec<(usize, u32)>);
        (
            dropped_states,
            self.collection_count,
            self.deferred,
            *depth,
            peak_candidates,
        ) = BorshDeserialize::deserialize_reader(input)?;
        self.dropped_states.extend(dropped_states);
        (worker.peak_candidates).extend(
            peak_candidates
                .into_iter()
                .map(|(count, path)| (Reverse(count), path)),
        );
        let counts = &mut worker.counts;
        (
            counts.state_count,
            counts.transition_count,
            counts.cutoff_counts,
        ) = BorshDeserialize::deserialize_reader(input)?;
        Ok(position)
    }
}
