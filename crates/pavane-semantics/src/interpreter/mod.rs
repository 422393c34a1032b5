//! One run of the global program, in the order of its text.
//!
//! Names share no variables, so their histories do not depend on how they interleave, and the order
//! of the text stands for every order in which names overtake each other. A frame that stops early
//! is *blocked*: it logs and sends nothing more, and the run continues on any path that it could
//! have chosen.

mod statement;

use crate::behaviour::{Behaviour, Entry, Execution, History};
use crate::program::*;
use crate::search::{Choices, Completion};
use std::collections::BTreeMap;

/// The reason for which a run ends early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// The run differs from the observed execution.
    Mismatch,
    /// The run has produced all of the observed execution.
    Match,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flow {
    Next,
    Break(usize),
    Continue(usize),
    Return(Option<u32>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Status {
    #[default]
    Running,
    /// A member of a group that took a `return` by its own decision.
    Returned,
    Blocked,
}

#[derive(Clone, Default)]
struct Frame {
    node: u32,
    /// The member that the frame belongs to, in each enclosing group.
    members: Vec<usize>,
    variables: BTreeMap<Variable, u32>,
    status: Status,
    /// Whether the frame is inside a `within` or `scope`.
    is_in_region: bool,
    /// Whether it was created inside a block that was interrupted.
    is_cancelled: bool,
    history: Option<usize>,
    /// The least index in the log of the node that program order allows for its next entry.
    next_log_index: usize,
}

/// The names in scope.
#[derive(Clone, Default)]
struct Scope {
    /// The number of groups around each name, itself included, and its frames.
    names: BTreeMap<Name, (usize, Vec<usize>)>,
    /// The number of groups of which one member is selected.
    group_depth: usize,
    call_depth: usize,
}

pub(crate) struct Interpreter<'a> {
    program: &'a Program,
    choices: &'a mut Choices,
    /// The execution to reproduce. Without one, the run has no faults.
    observed: Option<(&'a Execution, Completion)>,
    frames: Vec<Frame>,
    histories: Vec<History>,
    missing_entry_count: usize,
    has_interruption: bool,
}

impl<'a> Interpreter<'a> {
    pub fn new(
        program: &'a Program,
        choices: &'a mut Choices,
        observed: Option<(&'a Execution, Completion)>,
    ) -> Self {
        let expected = observed.map_or(&[][..], |(execution, _)| &execution.histories);
        let histories = expected.iter().map(|(history, _)| History {
            node: history.node,
            entries: Vec::new(),
        });
        Self {
            program,
            choices,
            observed,
            frames: Vec::new(),
            has_interruption: false,
            histories: histories.collect(),
            missing_entry_count: expected.iter().map(|(_, indices)| indices.len()).sum(),
        }
    }

    /// Returns whether the run reproduces the observed execution, or without one, is complete.
    pub fn run_program(&mut self) -> bool {
        let mut scope = Scope::default();
        let initiator = self.add_frame(Frame::default());
        self.frames[initiator].variables.insert(0, 0);
        scope.names.insert(0, (0, vec![initiator]));
        let flow = match self.run_block(&self.program.procedures[0].body, &mut scope) {
            Ok(flow) => flow,
            Err(stop) => return stop == Stop::Match,
        };
        let is_stuck = |frame: &Frame| frame.status == Status::Blocked && !frame.is_cancelled;
        let response = self.observed.and_then(|(execution, _)| execution.response);
        self.missing_entry_count == 0
            && (self.allows_prefix() || !self.frames.iter().any(is_stuck))
            && (response.is_none() || flow == Flow::Return(response))
    }

    /// Returns `None` after an interruption, whose possible points depend on the projection.
    pub fn into_behaviour(mut self) -> Option<Behaviour> {
        self.histories.sort();
        (!self.has_interruption).then_some(self.histories)
    }

    fn allows_prefix(&self) -> bool {
        matches!(self.observed, Some((_, Completion::Prefix)))
    }

    fn add_frame(&mut self, frame: Frame) -> usize {
        self.frames.push(frame);
        self.frames.len() - 1
    }

    fn is_running(&self, frame: usize) -> bool {
        self.frames[frame].status == Status::Running
    }

    /// Fails if the observed execution shows that `frame` ran further.
    fn block_frame(&mut self, frame: usize) -> Result<(), Stop> {
        let Frame {
            history,
            is_in_region,
            ..
        } = self.frames[frame];
        if self.is_running(frame) {
            self.frames[frame].status = Status::Blocked;
        }
        let has_entries = self
            .observed
            .zip(history)
            .is_some_and(|((execution, _), index)| {
                self.histories[index].entries.len() < execution.histories[index].1.len()
            });
        if has_entries && !is_in_region {
            Err(Stop::Mismatch)
        } else {
            Ok(())
        }
    }

    fn set_variable(&mut self, frame: usize, variable: Option<Variable>, value: Option<u32>) {
        self.frames[frame].variables.extend(variable.zip(value));
    }

    /// Lists the frames of `name` that belong to the same group members as `frame`.
    fn list_peers(&self, scope: &Scope, name: Name, frame: usize) -> Vec<usize> {
        let members = &self.frames[frame].members;
        let frames = scope.names[&name].1.iter().copied();
        frames
            .filter(|&peer| self.frames[peer].members.starts_with(members))
            .collect()
    }

    /// Returns `None` if `frame` does not run, or stops here.
    fn evaluate_expression(
        &mut self,
        frame: usize,
        expression: &Expression,
    ) -> Result<Option<u32>, Stop> {
        if !self.is_running(frame) {
            return Ok(None);
        }
        let Frame {
            node, variables, ..
        } = &self.frames[frame];
        match expression {
            Expression::Constant(value) => Ok(Some(*value)),
            Expression::Variable(variable) => Ok(Some(variables[variable])),
            Expression::Logged {
                tag,
                inputs,
                option_count,
            } => {
                let inputs = Vec::from_iter(inputs.iter().map(|input| variables[input]));
                let digest = compute_digest(*tag, *node, &inputs);
                self.log_entry(frame, *tag, digest..digest + option_count)
            }
            Expression::Limited {
                counter,
                limit,
                inner,
            } => {
                let count = variables[counter] + 1;
                let value = self.evaluate_expression(frame, inner)?;
                self.set_variable(frame, Some(*counter), value.map(|_| count));
                Ok(value.map(|value| if count > *limit { 0 } else { value }))
            }
        }
    }

    /// Logs one of `values` and returns it, or blocks `frame`.
    fn log_entry(
        &mut self,
        frame: usize,
        tag: u32,
        values: std::ops::Range<u32>,
    ) -> Result<Option<u32>, Stop> {
        let Frame {
            node,
            history,
            next_log_index,
            ..
        } = self.frames[frame];
        let Some((execution, _)) = self.observed else {
            let value = values.start + self.choices.choose_option(values.len())? as u32;
            let history = *self.frames[frame].history.get_or_insert_with(|| {
                self.histories.push(History {
                    node,
                    entries: Vec::new(),
                });
                self.histories.len() - 1
            });
            self.histories[history].entries.push(Entry { tag, value });
            return Ok(Some(value));
        };
        // The observed histories do not name their frames, so a frame claims one by its first entry.
        let mut options = Vec::new();
        let mut has_ended = true;
        for (index, (expected, log_indices)) in execution.histories.iter().enumerate() {
            let count = self.histories[index].entries.len();
            if history.map_or(count == 0 && expected.node == node, |own| own == index)
                && let Some(&entry) = expected.entries.get(count)
            {
                has_ended &= history.is_none();
                let log_index = log_indices[count];
                if entry.tag == tag && values.contains(&entry.value) && log_index >= next_log_index
                {
                    options.push((index, entry, log_index));
                }
            }
        }
        let can_stop = has_ended && self.allows_prefix() || self.frames[frame].is_in_region;
        let option = self
            .choices
            .choose_option(options.len() + usize::from(can_stop))?;
        let Some(&(index, entry, log_index)) = options.get(option) else {
            self.block_frame(frame)?;
            return Ok(None);
        };
        self.histories[index].entries.push(entry);
        self.frames[frame].history = Some(index);
        self.frames[frame].next_log_index = log_index + 1;
        self.missing_entry_count -= 1;
        if self.missing_entry_count == 0 && self.allows_prefix() && execution.response.is_none() {
            return Err(Stop::Match);
        }
        Ok(Some(entry.value))
    }
}

impl Frame {
    /// Orders the rest of this frame after `child`, its part in a call or `par` block.
    fn await_child(&mut self, child: &Self) {
        self.next_log_index = self.next_log_index.max(child.next_log_index);
        if child.status == Status::Blocked {
            self.status = Status::Blocked;
        }
    }
}
