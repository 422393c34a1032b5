//! The meaning of each statement.

use super::{Flow, Frame, Interpreter, Scope, Status, Stop};
use crate::gather::Gather;
use crate::program::*;
use std::collections::BTreeMap;

impl Interpreter<'_> {
    pub(super) fn run_block(&mut self, block: &Block, scope: &mut Scope) -> Result<Flow, Stop> {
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
            Statement::Wait {
                name,
                variable,
                timeout,
            } => self.run_per_member(*name, scope, |this, frame, scope| {
                let has_expired =
                    match this.evaluate_expression(frame, &Expression::Variable(*variable))? {
                        Some(value) => value % 2 == 0,
                        None => this.choices.choose_flag(true),
                    };
                if has_expired {
                    this.run_block(timeout, scope)
                } else {
                    Ok(Flow::Next)
                }
            }),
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
