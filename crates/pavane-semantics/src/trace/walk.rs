//! One path through an outline, along which the frames consume their histories.
//!
//! As in the interpreter, a frame that stops early is *blocked*, and the path continues in any way
//! that it could have chosen.

use super::{Action, Entry, History, Procedure, Statement};
use crate::interpreter::{Flow, Stop};
use crate::search::Choices;
use std::collections::BTreeMap;

#[derive(Clone, Default)]
struct Frame<'a> {
    /// The entries that the path has not reached yet.
    entries: &'a [Entry],
    procedure: Option<&'a Procedure>,
    /// The member that the frame belongs to, in each enclosing group.
    members: Vec<usize>,
    is_blocked: bool,
    /// Whether it stopped by a `return` of its group member, after which its caller continues.
    has_returned: bool,
    /// Whether a `within` or `scope` of this frame is open.
    is_in_region: bool,
}

#[derive(Clone)]
struct Scope<'a> {
    procedure: &'a Procedure,
    /// The frames of each name. A name whose binder is blocked has none.
    names: BTreeMap<usize, Vec<usize>>,
    /// The innermost group of which one member is selected.
    owner: Option<usize>,
    /// What the latest execution of each send produced.
    sent: BTreeMap<usize, Vec<u64>>,
}

struct Walker<'a> {
    histories: &'a [History<'a>],
    choices: &'a mut Choices,
    frames: Vec<Frame<'a>>,
    missing_entry_count: usize,
}

/// Returns whether the path that `choices` selects produces all `entry_count` entries.
pub(super) fn walk_instance(
    histories: &[History],
    root: usize,
    entry_count: usize,
    choices: &mut Choices,
) -> bool {
    let mut walker = Walker {
        histories,
        choices,
        frames: Vec::new(),
        missing_entry_count: entry_count,
    };
    let initiator = walker.add_frame(root, Vec::new());
    entry_count == 0
        || walker.walk_procedure(BTreeMap::from([(0, vec![initiator])])) == Err(Stop::Match)
}

impl Scope<'_> {
    fn list_frames(&self, name: usize) -> Vec<usize> {
        self.names.get(&name).cloned().unwrap_or_default()
    }
}

impl<'a> Walker<'a> {
    fn add_frame(&mut self, history: usize, members: Vec<usize>) -> usize {
        let History { procedure, entries } = &self.histories[history];
        self.frames.push(Frame {
            entries,
            procedure: *procedure,
            members,
            ..Frame::default()
        });
        self.frames.len() - 1
    }

    /// Fails if `frame` acts again, unless an interruption can explain that.
    fn block_frame(&mut self, frame: usize) -> Result<(), Stop> {
        let frame = &mut self.frames[frame];
        frame.is_blocked = true;
        if frame.entries.is_empty() || frame.is_in_region {
            Ok(())
        } else {
            Err(Stop::Mismatch)
        }
    }

    fn get_next_entry(&self, frame: usize) -> Option<&'a Entry> {
        let frame = &self.frames[frame];
        frame.entries.first().filter(|_| !frame.is_blocked)
    }

    fn is_next_action(&self, frame: usize, action: &Action, scope: &Scope) -> bool {
        let Frame {
            entries, procedure, ..
        } = self.frames[frame];
        let texts = &scope.procedure.site_texts;
        procedure.is_some_and(|own| std::ptr::eq(own, scope.procedure))
            && entries
                .first()
                .is_some_and(|entry| texts[entry.site] == texts[action.site])
    }

    /// Returns the frames that perform `action`, with their entries, and blocks the others.
    fn perform_action(
        &mut self,
        action: &Action,
        scope: &Scope,
    ) -> Result<Vec<(usize, &'a Entry)>, Stop> {
        let mut performers = Vec::new();
        for frame in scope.list_frames(action.name) {
            match self
                .get_next_entry(frame)
                .filter(|_| self.is_next_action(frame, action, scope))
            {
                Some(entry) => {
                    self.frames[frame].entries = &self.frames[frame].entries[1..];
                    self.missing_entry_count -= 1;
                    performers.push((frame, entry));
                }
                None => self.block_frame(frame)?,
            }
        }
        if self.missing_entry_count == 0 {
            Err(Stop::Match)
        } else {
            Ok(performers)
        }
    }

    /// Returns whether some frame of `names` can still act. If none can, no path matters.
    fn has_entries(&self, names: &BTreeMap<usize, Vec<usize>>) -> bool {
        names
            .values()
            .flatten()
            .any(|&frame| !self.frames[frame].entries.is_empty())
    }

    fn walk_procedure(&mut self, names: BTreeMap<usize, Vec<usize>>) -> Result<(), Stop> {
        let procedure = names
            .values()
            .flatten()
            .find_map(|&frame| self.frames[frame].procedure);
        if let Some(procedure) = procedure {
            let mut scope = Scope {
                procedure,
                names,
                owner: None,
                sent: BTreeMap::new(),
            };
            self.walk_block(&procedure.outline.body, &mut scope)?;
        }
        Ok(())
    }

    fn walk_block(&mut self, block: &[Statement], scope: &mut Scope<'a>) -> Result<Flow, Stop> {
        for statement in block {
            let flow = self.walk_statement(statement, scope)?;
            if flow != Flow::Next {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    fn walk_statement(
        &mut self,
        statement: &Statement,
        scope: &mut Scope<'a>,
    ) -> Result<Flow, Stop> {
        match statement {
            Statement::Local(action) => _ = self.perform_action(action, scope)?,
            Statement::Bind { action, name } => {
                let is_group = scope.procedure.outline.names[*name].is_group;
                let mut frames = Vec::new();
                for (binder, entry) in self.perform_action(action, scope)? {
                    for &child in &entry.children {
                        let mut members = self.frames[binder].members.clone();
                        members.extend(is_group.then_some(child));
                        frames.push(self.add_frame(child, members));
                    }
                }
                scope.names.insert(*name, frames);
            }
            Statement::Send { action, message } => {
                let senders = self.perform_action(action, scope)?;
                let sent = senders.iter().flat_map(|(_, entry)| &entry.sent);
                scope.sent.insert(*message, sent.copied().collect());
            }
            Statement::Receive { name, message } => {
                for frame in scope.list_frames(*name) {
                    let consumed = self.get_next_entry(frame).map(|entry| &entry.consumed);
                    if consumed.is_some_and(|consumed| {
                        !consumed
                            .iter()
                            .any(|hash| scope.sent[message].contains(hash))
                    }) {
                        self.block_frame(frame)?;
                    }
                }
            }
            Statement::Gather { action, message } => {
                for (frame, _) in self.perform_action(action, scope)? {
                    let mut replies = self
                        .get_next_entry(frame)
                        .into_iter()
                        .flat_map(|entry| &entry.replies);
                    if replies.any(|hash| !scope.sent[message].contains(hash)) {
                        return Err(Stop::Mismatch);
                    }
                }
            }
            Statement::Choice(arms) => return self.walk_choice(arms, scope),
            Statement::Region {
                body,
                interruption,
                handler,
                has_cleanup,
            } => {
                let owner = scope.list_frames(interruption.name).first().copied();
                let Some(owner) = owner.filter(|&owner| self.get_next_entry(owner).is_some())
                else {
                    let is_interrupted = self.choices.choose_flag(true);
                    return self.walk_block(if is_interrupted { handler } else { body }, scope);
                };
                let was_in_region = std::mem::replace(&mut self.frames[owner].is_in_region, true);
                let flow = self.walk_block(body, scope)?;
                self.frames[owner].is_in_region = was_in_region;
                let is_unknown = self.frames[owner].entries.is_empty();
                // An enclosing block may have the same text, and the entry may be its interruption.
                let is_interrupted = self.is_next_action(owner, interruption, scope)
                    && !self.choices.choose_flag(was_in_region);
                if !is_interrupted && !self.choices.choose_flag(is_unknown) {
                    return Ok(flow);
                }
                self.frames[owner].is_blocked = false;
                self.perform_action(interruption, scope)?;
                // A cleanup has the site of the interruption, so the entry may be the cleanup alone.
                if !self.choices.choose_flag(is_interrupted && *has_cleanup) {
                    return self.walk_block(handler, scope);
                }
                self.block_frame(owner)?;
                return Ok(flow);
            }
            Statement::Loop { label, body } => return self.walk_loop(*label, body, scope),
            Statement::PerMember { owner, body } if scope.owner == Some(*owner) => {
                return self.walk_block(body, scope);
            }
            Statement::PerMember { owner, body } => self.walk_members(*owner, body, scope)?,
            Statement::Call(actions) => self.walk_call(actions, scope)?,
            Statement::Par { actions, blocks } => {
                let mut starts = Vec::new();
                for (action, ids) in actions {
                    starts.push((action.name, ids, self.perform_action(action, scope)?));
                }
                for (id, block) in blocks {
                    let (mut inner, mut pairs) = (
                        Scope {
                            names: BTreeMap::new(),
                            ..scope.clone()
                        },
                        Vec::new(),
                    );
                    for (name, ids, parents) in &starts {
                        if let Some(index) = ids.iter().position(|listed| listed == id) {
                            inner
                                .names
                                .insert(*name, self.add_children(parents, index, &mut pairs));
                        }
                    }
                    // A group member that is not in the block still owns the names that it bound.
                    for (&name, parents) in &scope.names {
                        for &parent in parents
                            .iter()
                            .filter(|&&parent| pairs.iter().all(|pair| pair.0 != parent))
                        {
                            let members = self.frames[parent].members.clone();
                            inner.names.entry(name).or_default().push(self.frames.len());
                            self.frames.push(Frame {
                                members,
                                ..Frame::default()
                            });
                        }
                    }
                    if self.has_entries(&inner.names) {
                        self.walk_block(block, &mut inner)?;
                    }
                    self.await_children(&pairs)?;
                }
            }
            Statement::Break(label) => return Ok(Flow::Break(*label)),
            Statement::Continue(label) => return Ok(Flow::Continue(*label)),
            Statement::Return => return Ok(Flow::Return(None)),
        }
        Ok(Flow::Next)
    }

    /// The decider's history selects the arm. Without one, each arm is tried.
    fn walk_choice(
        &mut self,
        arms: &[(Action, Vec<Statement>)],
        scope: &mut Scope<'a>,
    ) -> Result<Flow, Stop> {
        let deciders = scope.list_frames(arms[0].0.name);
        let decider = deciders
            .first()
            .filter(|&&frame| !self.frames[frame].is_blocked);
        let is_taken = |arm: &&(Action, _)| {
            decider.is_some_and(|&frame| self.is_next_action(frame, &arm.0, scope))
        };
        let mut options = Vec::from_iter(arms.iter().filter(is_taken));
        if options.is_empty() {
            options.extend(arms);
        }
        let (action, block) = options[self.choices.choose_option(options.len())?];
        // The arm of a message that arrives in time begins by receiving it.
        let receive_count = usize::from(matches!(block.first(), Some(Statement::Receive { .. })));
        self.walk_block(&block[..receive_count], scope)?;
        self.perform_action(action, scope)?;
        self.walk_block(&block[receive_count..], scope)
    }

    fn walk_loop(
        &mut self,
        label: usize,
        body: &[Statement],
        scope: &mut Scope<'a>,
    ) -> Result<Flow, Stop> {
        loop {
            let missing_entry_count = self.missing_entry_count;
            match self.walk_block(body, scope)? {
                Flow::Next => {}
                Flow::Continue(target) if target == label => {}
                Flow::Break(target) if target == label => return Ok(Flow::Next),
                flow => return Ok(flow),
            }
            // An iteration in which no frame acts stands for a loop that never ends.
            if self.missing_entry_count == missing_entry_count {
                self.end_frames(scope)?;
                return Ok(Flow::Return(None));
            }
        }
    }

    fn end_frames(&mut self, scope: &Scope) -> Result<(), Stop> {
        scope
            .names
            .values()
            .flatten()
            .try_for_each(|&frame| self.block_frame(frame))
    }

    /// Returns `scope` with only the frames that belong to the same group members as `frame`.
    fn select_member(&self, scope: &Scope<'a>, frame: usize) -> Scope<'a> {
        let (mut inner, members) = (scope.clone(), &self.frames[frame].members);
        for frames in inner.names.values_mut() {
            frames.retain(|&other| self.frames[other].members.starts_with(members));
        }
        inner
    }

    fn walk_members(
        &mut self,
        owner: usize,
        body: &[Statement],
        scope: &Scope<'a>,
    ) -> Result<(), Stop> {
        for frame in scope.list_frames(owner) {
            let mut inner = self.select_member(scope, frame);
            inner.owner = Some(owner);
            // A member without further entries may have returned too.
            if !self.has_entries(&inner.names) || self.walk_block(body, &mut inner)? != Flow::Next {
                for &frame in inner.names.values().flatten() {
                    self.frames[frame].has_returned |= !self.frames[frame].is_blocked;
                }
                self.end_frames(&inner)?;
            }
        }
        Ok(())
    }

    fn walk_call(&mut self, actions: &[Action], scope: &Scope<'a>) -> Result<(), Stop> {
        // Each member of a calling group makes a call of its own.
        let callers = scope.list_frames(actions[0].name);
        let scopes = match callers.len() {
            0 | 1 => vec![scope.clone()],
            _ => Vec::from_iter(
                callers
                    .iter()
                    .map(|&caller| self.select_member(scope, caller)),
            ),
        };
        for scope in scopes {
            let (mut names, mut pairs) = (BTreeMap::new(), Vec::new());
            for (parameter, action) in actions.iter().enumerate() {
                let parents = self.perform_action(action, &scope)?;
                names.insert(parameter, self.add_children(&parents, 0, &mut pairs));
            }
            self.walk_procedure(names)?;
            self.await_children(&pairs)?;
        }
        Ok(())
    }

    /// Adds the child at `index` of each of `parents`, and appends each parent and child to `pairs`.
    fn add_children(
        &mut self,
        parents: &[(usize, &Entry)],
        index: usize,
        pairs: &mut Vec<(usize, usize)>,
    ) -> Vec<usize> {
        let mut children = Vec::new();
        for &(parent, entry) in parents {
            // A call with a key has no child, because it starts an instance of its own.
            if let Some(&history) = entry.children.get(index) {
                let child = self.add_frame(history, self.frames[parent].members.clone());
                children.push(child);
                pairs.push((parent, child));
            }
        }
        children
    }

    fn await_children(&mut self, pairs: &[(usize, usize)]) -> Result<(), Stop> {
        for &(parent, child) in pairs {
            if self.frames[child].is_blocked && !self.frames[child].has_returned {
                self.block_frame(parent)?;
            }
        }
        Ok(())
    }
}
