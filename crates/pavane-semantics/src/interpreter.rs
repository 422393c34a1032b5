//! One run of the global program, in the order of its text.
//!
//! Names share no variables, so their histories do not depend on how they interleave, and the order
//! of the text stands for every order in which names overtake each other. A frame that stops early
//! is *blocked*: it logs and sends nothing more, and the run continues on any path that it could
//! have chosen.

use crate::behaviour::{Behaviour, Entry, Execution, History};
use crate::gather::Gather;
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

    fn run_block(&mut self, block: &Block, scope: &mut Scope) -> Result<Flow, Stop> {
        for statement in block {
            let flow = self.run_statement(statement, scope)?;
            if flow != Flow::Next {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    /// Calls `run` with the frame of `name`, or for a group with each member and the names inside it.
    fn run_per_member(
        &mut self,
        name: Name,
        scope: &mut Scope,
        mut run: impl FnMut(&mut Self, usize, &mut Scope) -> Result<Flow, Stop>,
    ) -> Result<Flow, Stop> {
        let (group_depth, frames) = scope.names[&name].clone();
        if group_depth == scope.group_depth {
            return run(self, frames[0], scope);
        }
        for frame in frames {
            let mut inner = Scope {
                group_depth,
                ..scope.clone()
            };
            for (&name, (_, frames)) in &mut inner.names {
                *frames = self.list_peers(scope, name, frame);
            }
            if self.frames[frame].status != Status::Returned
                && run(self, frame, &mut inner)? != Flow::Next
            {
                for &frame in inner.names.values().flat_map(|(_, frames)| frames) {
                    let status = &mut self.frames[frame].status;
                    *status = Status::Returned.max(*status);
                }
            }
        }
        Ok(Flow::Next)
    }

    fn run_statement(&mut self, statement: &Statement, scope: &mut Scope) -> Result<Flow, Stop> {
        match statement {
            Statement::Local {
                name,
                target,
                value,
            } => {
                let variable = match *target {
                    Target::Discard => None,
                    Target::Declare { variable, .. } | Target::Assign(variable) => Some(variable),
                };
                for &frame in &scope.names[name].1 {
                    let value = self.evaluate_expression(frame, value)?;
                    self.set_variable(frame, variable, value);
                }
                Ok(Flow::Next)
            }
            Statement::Bind {
                name,
                is_group,
                binder,
                value,
            } => {
                let (group_depth, binders) = &scope.names[binder];
                let mut frames = Vec::new();
                for &binder in binders {
                    frames.extend(self.bind_frames(binder, *is_group, value)?);
                }
                scope
                    .names
                    .insert(*name, (group_depth + usize::from(*is_group), frames));
                Ok(Flow::Next)
            }
            Statement::Send {
                transfer,
                is_scatter,
                has_guard,
                timeout,
            } => {
                let mut messages = BTreeMap::new();
                for &sender in &scope.names[&transfer.sender].1 {
                    let value = self.evaluate_message(sender, transfer)?;
                    for receiver in self.list_peers(scope, transfer.receiver, sender) {
                        let offset = self.frames[receiver].node * u32::from(*is_scatter);
                        let value = value.map(|value| value + offset);
                        messages
                            .insert(receiver, value.filter(|value| !has_guard || value % 3 != 0));
                    }
                }
                self.run_per_member(transfer.receiver, scope, |this, receiver, scope| {
                    let message = messages[&receiver];
                    if let Some(block) = timeout
                        && (message.is_none() && this.is_running(receiver)
                            || this.choices.choose_flag(true))
                    {
                        return this.run_block(block, scope);
                    }
                    match message {
                        Some(_) => this.set_variable(receiver, transfer.variable, message),
                        None => this.block_frame(receiver)?,
                    }
                    Ok(Flow::Next)
                })
            }
            Statement::Gather {
                transfer,
                is_join,
                thresholds,
                has_timeout,
            } => self.run_per_member(transfer.receiver, scope, |this, receiver, scope| {
                let members = this.list_peers(scope, transfer.sender, receiver);
                let mut replies = Vec::new();
                for &member in &members {
                    let reply = this.evaluate_message(member, transfer)?;
                    replies.extend(reply.map(|value| (this.frames[member].node, value)));
                }
                let gather = Gather {
                    thresholds,
                    is_join: *is_join,
                    member_count: members.len(),
                };
                let results = gather.list_results(&replies, *has_timeout, this.observed.is_some());
                if results.is_empty() {
                    this.block_frame(receiver)?;
                } else if this.is_running(receiver) {
                    let result = results[this.choices.choose_option(results.len())?];
                    this.set_variable(receiver, transfer.variable, Some(result));
                }
                Ok(Flow::Next)
            }),
            Statement::Branch {
                decider,
                value,
                arms,
            } => self.run_per_member(*decider, scope, |this, decider, scope| {
                let arm = match this.evaluate_expression(decider, value)? {
                    Some(value) => value as usize % arms.len(),
                    None => this.choices.choose_option(arms.len())?,
                };
                this.run_block(&arms[arm], scope)
            }),
            Statement::Loop { label, owner, body } => {
                self.run_per_member(*owner, scope, |this, _, scope| {
                    this.run_loop(*label, body, scope)
                })
            }
            Statement::Break(label) => Ok(Flow::Break(*label)),
            Statement::Continue(label) => Ok(Flow::Continue(*label)),
            Statement::Return(None) => Ok(Flow::Return(None)),
            Statement::Return(Some(value)) => self
                .evaluate_expression(scope.names[&0].1[0], value)
                .map(Flow::Return),
            Statement::Pause { .. } => Ok(Flow::Next),
            Statement::Region {
                owner,
                body,
                handler,
                ..
            } => self.run_per_member(*owner, scope, |this, owner, scope| {
                this.run_region(owner, body, handler, scope)
            }),
            Statement::Par(blocks) => self.run_par(blocks, scope),
            Statement::Call {
                procedure,
                arguments,
                result,
                is_spawn,
            } => self.run_per_member(arguments[0].0, scope, |this, caller, scope| {
                let value = this.run_call(*procedure, arguments, *is_spawn, scope)?;
                this.set_variable(caller, *result, value);
                Ok(Flow::Next)
            }),
        }
    }

    fn evaluate_message(
        &mut self,
        sender: usize,
        transfer: &Transfer,
    ) -> Result<Option<u32>, Stop> {
        let value = self.evaluate_expression(sender, &transfer.value)?;
        Ok(value.filter(|value| !transfer.is_optional || value % 2 == 1))
    }

    fn bind_frames(
        &mut self,
        binder: usize,
        is_group: bool,
        value: &Expression,
    ) -> Result<Vec<usize>, Stop> {
        // A binder that does not run binds one frame that does not run either.
        let value = self.evaluate_expression(binder, value)?.unwrap_or(1);
        let mask = if is_group {
            value
        } else {
            1 << (value % NODE_COUNT)
        };
        let mut frames = Vec::new();
        for node in (0..NODE_COUNT).filter(|node| mask >> node & 1 == 1) {
            let Frame {
                status,
                is_in_region,
                ..
            } = self.frames[binder];
            let mut members = self.frames[binder].members.clone();
            members.extend(is_group.then_some(self.frames.len()));
            frames.push(self.add_frame(Frame {
                node,
                members,
                status,
                is_in_region,
                ..Frame::default()
            }));
        }
        Ok(frames)
    }

    fn run_loop(&mut self, label: usize, body: &Block, scope: &mut Scope) -> Result<Flow, Stop> {
        for _ in 0..REPETITION_LIMIT {
            match self.run_block(body, scope)? {
                Flow::Next => {}
                Flow::Continue(target) if target == label => {}
                Flow::Break(target) if target == label => return Ok(Flow::Next),
                flow => return Ok(flow),
            }
        }
        Err(Stop::Mismatch)
    }

    /// The owner can stop anywhere in `body`, and then continues with `handler`.
    fn run_region(
        &mut self,
        owner: usize,
        body: &Block,
        handler: &Block,
        scope: &mut Scope,
    ) -> Result<Flow, Stop> {
        let Frame {
            status,
            is_in_region,
            ..
        } = self.frames[owner];
        let first_inner_frame = self.frames.len();
        self.frames[owner].is_in_region = true;
        let flow = self.run_block(body, scope)?;
        self.frames[owner].is_in_region = is_in_region;
        if !self.choices.choose_flag(true) {
            return Ok(flow);
        }
        self.has_interruption = true;
        self.frames[owner].status = status;
        for frame in &mut self.frames[first_inner_frame..] {
            frame.is_cancelled = true;
        }
        self.run_block(handler, scope)
    }

    /// Each block has its own history at each name, and no order relative to the other blocks.
    fn run_par(&mut self, blocks: &[Block], scope: &Scope) -> Result<Flow, Stop> {
        let frames = Vec::from_iter(scope.names.values().flat_map(|(_, frames)| frames).copied());
        let before = self.frames.clone();
        let mut after = before.clone();
        for block in blocks {
            for &index in &frames {
                let frame = &mut self.frames[index];
                (frame.status, frame.history) = (before[index].status, None);
                frame.next_log_index = before[index].next_log_index;
            }
            self.run_block(block, &mut scope.clone())?;
            for &index in &frames {
                after[index].await_child(&self.frames[index]);
            }
        }
        for index in frames {
            after[index]
                .variables
                .clone_from(&self.frames[index].variables);
            self.frames[index].clone_from(&after[index]);
        }
        Ok(Flow::Next)
    }

    fn run_call(
        &mut self,
        procedure: usize,
        arguments: &[(Name, Expression)],
        is_spawn: bool,
        scope: &Scope,
    ) -> Result<Option<u32>, Stop> {
        if scope.call_depth == 2 * REPETITION_LIMIT {
            return Err(Stop::Mismatch);
        }
        let mut inner = Scope {
            names: BTreeMap::new(),
            group_depth: scope.group_depth,
            call_depth: scope.call_depth + 1,
        };
        let mut pairs = Vec::new();
        for (parameter, (name, argument)) in arguments.iter().enumerate() {
            let (group_depth, parents) = &scope.names[name];
            let mut children = Vec::new();
            for &parent in parents {
                let value = self.evaluate_expression(parent, argument)?;
                let child = self.add_frame(Frame {
                    variables: BTreeMap::from_iter(value.map(|value| (parameter, value))),
                    history: None,
                    ..self.frames[parent].clone()
                });
                children.push(child);
                pairs.push((parent, child));
            }
            inner.names.insert(parameter, (*group_depth, children));
        }
        let flow = self.run_block(&self.program.procedures[procedure].body, &mut inner)?;
        for (parent, child) in pairs.into_iter().filter(|_| !is_spawn) {
            let child = self.frames[child].clone();
            self.frames[parent].await_child(&child);
        }
        Ok(match flow {
            Flow::Return(value) => value,
            _ => None,
        })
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
