//! Which logged expressions the source puts into one atomic step.

use crate::program::{Block, Expression, Name, Program, Statement};
use std::collections::{BTreeMap, BTreeSet};

/// Returns, for the tag of a logged expression, the tag that its frame always logs directly before
/// it in the same step. A tag is omitted if it can start a step, or follows a call or a join of arms.
pub fn list_step_predecessors(program: &Program) -> BTreeMap<u32, u32> {
    let mut walker = Walker::default();
    for procedure in &program.procedures {
        walker.walk_block(&procedure.body, &mut LastTags::new());
    }
    let pairs = walker.predecessors.into_iter();
    pairs
        .filter_map(|(tag, previous)| Some((tag, previous?)))
        .collect()
}

/// The tag that each name has logged last in its current step, if that is certain.
type LastTags = BTreeMap<Name, u32>;

/// What a block does that ends the certainty of [`LastTags`].
#[derive(Default)]
struct Effects {
    acting_names: BTreeSet<Name>,
    /// The labels of the enclosing loops that its jumps target, and `None` for a `return`. Each has the
    /// deciders of the blocks around it, and `None` for a block without one.
    jumps: BTreeMap<Option<usize>, BTreeSet<Option<Name>>>,
}

#[derive(Default)]
struct Walker {
    /// `None` if some occurrence of the tag has no predecessor, or another one.
    predecessors: BTreeMap<u32, Option<u32>>,
    effects: Effects,
}

impl Walker {
    fn add_evaluation(&mut self, name: Name, expression: &Expression, last_tags: &mut LastTags) {
        self.effects.acting_names.insert(name);
        match expression {
            Expression::Limited { inner, .. } => self.add_evaluation(name, inner, last_tags),
            &Expression::Logged { tag, .. } => {
                let previous = last_tags.insert(name, tag);
                let entry = self.predecessors.entry(tag).or_insert(previous);
                *entry = previous.filter(|_| *entry == previous);
            }
            Expression::Constant(_) | Expression::Variable(_) => {}
        }
    }

    fn end_step(&mut self, name: Name, last_tags: &mut LastTags) {
        self.effects.acting_names.insert(name);
        last_tags.remove(&name);
    }

    /// Walks blocks that may or may not run. Only `decider` enters them without blocking.
    fn walk_arms(&mut self, decider: Option<Name>, arms: &[&Block], last_tags: &mut LastTags) {
        let outer = std::mem::take(&mut self.effects);
        for arm in arms {
            let mut inner_tags = last_tags.clone();
            inner_tags.retain(|&name, _| Some(name) == decider);
            self.walk_block(arm, &mut inner_tags);
        }
        self.leave_blocks(outer, decider, last_tags);
    }

    /// Keeps the tags of the names that pass the blocks without a label, and restores `outer`.
    fn leave_blocks(&mut self, outer: Effects, decider: Option<Name>, last_tags: &mut LastTags) {
        let effects = &mut self.effects;
        for deciders in effects.jumps.values_mut() {
            deciders.insert(decider);
        }
        // A name that does not decide a jump alone awaits a label that says whether it continues.
        last_tags.retain(|&name, _| {
            !effects.acting_names.contains(&name)
                && (effects.jumps.values().flatten()).all(|&other| other == Some(name))
        });
        effects.acting_names.extend(outer.acting_names);
        for (target, deciders) in outer.jumps {
            effects.jumps.entry(target).or_default().extend(deciders);
        }
    }

    fn walk_block(&mut self, block: &Block, last_tags: &mut LastTags) {
        for statement in block {
            self.walk_statement(statement, last_tags);
        }
    }

    fn walk_statement(&mut self, statement: &Statement, last_tags: &mut LastTags) {
        match statement {
            Statement::Local { name, value, .. }
            | Statement::Bind {
                binder: name,
                value,
                ..
            } => self.add_evaluation(*name, value, last_tags),
            Statement::Send {
                transfer,
                is_scatter,
                timeout,
                ..
            } => {
                // A scatter evaluates its value any number of times.
                if *is_scatter {
                    self.end_step(transfer.sender, last_tags);
                }
                self.add_evaluation(transfer.sender, &transfer.value, last_tags);
                if *is_scatter {
                    self.end_step(transfer.sender, last_tags);
                }
                self.end_step(transfer.receiver, last_tags);
                self.walk_arms(None, &Vec::from_iter(timeout), last_tags);
            }
            Statement::Gather { transfer, .. } => {
                self.add_evaluation(transfer.sender, &transfer.value, last_tags);
                self.end_step(transfer.receiver, last_tags);
            }
            Statement::Branch {
                decider,
                value,
                arms,
            } => {
                self.add_evaluation(*decider, value, last_tags);
                self.walk_arms(Some(*decider), &Vec::from_iter(arms), last_tags);
            }
            Statement::Loop { label, body, .. } => {
                let outer = std::mem::take(&mut self.effects);
                self.walk_block(body, &mut LastTags::new());
                self.effects.jumps.remove(&Some(*label));
                self.leave_blocks(outer, None, last_tags);
            }
            Statement::Break(label) | Statement::Continue(label) => {
                self.effects.jumps.entry(Some(*label)).or_default();
            }
            Statement::Return(value) => {
                if let Some(value) = value {
                    self.add_evaluation(0, value, last_tags);
                }
                self.effects.jumps.entry(None).or_default();
            }
            Statement::Pause { name, .. } => self.end_step(*name, last_tags),
            Statement::Wait { name, timeout, .. } => {
                self.end_step(*name, last_tags);
                self.walk_arms(None, &[timeout], last_tags);
            }
            Statement::Region {
                owner,
                body,
                handler,
                ..
            } => {
                self.end_step(*owner, last_tags);
                self.walk_arms(None, &[body, handler], last_tags);
            }
            Statement::Par(blocks) => self.walk_arms(None, &Vec::from_iter(blocks), last_tags),
            Statement::Call { arguments, .. } => {
                for (name, value) in arguments {
                    self.add_evaluation(*name, value, last_tags);
                    self.end_step(*name, last_tags);
                }
            }
        }
    }
}
