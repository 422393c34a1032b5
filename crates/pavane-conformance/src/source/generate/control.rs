//! Random jumps, branches, loops, regions, `par` blocks and calls.

use super::{Declared, Generator, Scope};
use pavane_semantics::program::*;
use rand::Rng;
use rand::seq::IndexedRandom;

/// Returns whether `block` has a `return`, which keeps a `par` block from exporting its variables.
fn contains_return(block: &Block) -> bool {
    block.iter().any(|statement| match statement {
        Statement::Return(_) => true,
        Statement::Send {
            timeout: Some(body),
            ..
        }
        | Statement::Wait { timeout: body, .. }
        | Statement::Loop { body, .. } => contains_return(body),
        Statement::Branch { arms, .. } => arms.iter().any(contains_return),
        Statement::Region { body, handler, .. } => {
            contains_return(body) || contains_return(handler)
        }
        _ => false,
    })
}

fn is_simple(statement: &Statement) -> bool {
    use Statement::{Call, Gather, Local, Send};
    matches!(
        statement,
        Local { .. } | Gather { .. } | Send { timeout: None, .. } | Call { .. }
    )
}

pub(super) fn declare_counter(owner: Name, variable: Variable) -> Statement {
    Statement::Local {
        name: owner,
        target: Target::Declare {
            variable,
            is_mutable: true,
        },
        value: Expression::Constant(0),
    }
}

impl Generator {
    pub(super) fn add_jump(&mut self, scope: &Scope, block: &mut Block) {
        let label = scope.loops.choose(&mut self.random).copied();
        block.extend(
            match (
                self.select_weighted(&[3, 3, 1]),
                label,
                scope.return_has_value,
            ) {
                (0, Some(label), _) => Some(Statement::Break(label)),
                (1, Some(label), _) => Some(Statement::Continue(label)),
                (_, _, Some(has_value)) => Some(Statement::Return(
                    has_value.then(|| self.create_logged(scope, 0, 1)),
                )),
                (_, _, None) => None,
            },
        );
    }

    /// The arms often share statements, or differ in one detail, because the projection merges those.
    pub(super) fn add_branch(&mut self, scope: &mut Scope, block: &mut Block) {
        let decider = self.select_decider(scope);
        let arm_count = 2 + self.select_weighted(&[4, 1]);
        let option_count = if self.random.random_bool(0.9) {
            arm_count as u32
        } else {
            1
        };
        let value = self.create_logged(scope, decider, option_count);
        let mut inner = scope.enter_block(decider);
        let (mut prefix, mut suffix) = (Vec::new(), Vec::new());
        self.add_statements(&mut inner, &mut prefix, &[3, 2, 1]);
        self.add_statements(&mut inner.clone(), &mut suffix, &[5, 1]);
        let continuing_arm = self.random.random_range(0..arm_count);
        let jump_probability = match (inner.groups == scope.groups, inner.loops.is_empty()) {
            (false, _) => 0.05,
            (true, true) => 0.2,
            (true, false) => 0.6,
        };
        let mut arms = Vec::new();
        for index in 0..arm_count {
            let mut arm = Vec::new();
            self.add_statements(&mut scope.enter_block(decider), &mut arm, &[6, 1]);
            arm.extend(
                prefix
                    .iter()
                    .map(|statement| self.vary_statement(statement)),
            );
            let mut own = inner.clone();
            self.add_statements(&mut own, &mut arm, &[2, 3, 2]);
            if self.random.random_bool(0.3) {
                self.add_final_entries(&own, &mut arm);
            }
            arm.extend(
                suffix
                    .iter()
                    .map(|statement| self.vary_statement(statement)),
            );
            if index != continuing_arm && self.random.random_bool(jump_probability) {
                self.add_jump(&own, &mut arm);
            }
            arms.push(arm);
        }
        block.push(Statement::Branch {
            decider,
            value,
            arms,
        });
    }

    /// Returns a copy of `statement`, sometimes with another value or another timeout block.
    fn vary_statement(&mut self, statement: &Statement) -> Statement {
        let mut copy = statement.clone();
        let variation = self.select_weighted(&[6, 3, 1]);
        match (&mut copy, variation) {
            (
                Statement::Local { value, .. }
                | Statement::Branch { value, .. }
                | Statement::Bind {
                    value,
                    is_group: false,
                    ..
                },
                1,
            )
            | (
                Statement::Send {
                    transfer: Transfer { value, .. },
                    ..
                }
                | Statement::Gather {
                    transfer: Transfer { value, .. },
                    ..
                },
                1,
            ) => match value {
                Expression::Logged { tag, .. } => *tag = self.allocate_id() as u32,
                Expression::Constant(value) => *value += 1,
                _ => {}
            },
            (
                Statement::Send {
                    transfer,
                    timeout: Some(arm),
                    ..
                },
                2,
            ) => {
                let value = self.create_logged(&Scope::default(), transfer.receiver, 1);
                arm.insert(
                    0,
                    Statement::Local {
                        name: transfer.receiver,
                        target: Target::Discard,
                        value,
                    },
                );
            }
            (Statement::Gather { thresholds, .. }, 2) if !thresholds.is_empty() => {
                thresholds[0].quorum = Quorum::All
            }
            _ => {}
        }
        copy
    }

    /// One name counts the iterations, before any statement that can start the next one.
    pub(super) fn add_loop(&mut self, scope: &mut Scope, block: &mut Block) {
        let (owner, label, counter) = (
            self.select_decider(scope),
            self.allocate_id(),
            self.allocate_id(),
        );
        block.push(declare_counter(owner, counter));
        let (mut inner, mut body) = (scope.enter_block(owner), Vec::new());
        self.add_statements(&mut inner, &mut body, &[4, 2, 1]);
        inner.loops.push(label);
        let option_count = 1 + self.select_weighted(&[1, 6]) as u32;
        let value = Expression::Limited {
            counter,
            limit: if body.is_empty() && scope.loops.is_empty() {
                2
            } else {
                1
            },
            inner: Box::new(self.create_logged(&inner, owner, option_count)),
        };
        let mut rest = Vec::new();
        self.budget += 1;
        self.add_statements(&mut inner, &mut rest, &[0, 3, 3, 1]);
        let mut arms = vec![vec![Statement::Break(label)], Vec::new()];
        if self.random.random_bool(0.6) {
            arms[1].append(&mut rest);
        }
        body.push(Statement::Branch {
            decider: owner,
            value,
            arms,
        });
        body.append(&mut rest);
        block.push(Statement::Loop { label, owner, body });
    }

    pub(super) fn add_region(&mut self, scope: &mut Scope, block: &mut Block) {
        let (owner, is_scope) = (self.select_decider(scope), self.random.random_bool(0.3));
        let (mut inner, mut body, mut handler) = (scope.enter_block(owner), Vec::new(), Vec::new());
        inner.names.retain(|(name, _)| *name == owner);
        if owner != 0 && inner.return_has_value == Some(true) {
            inner.return_has_value = None;
        }
        self.budget += 2;
        self.add_binding(&mut inner, &mut body);
        self.add_statements(&mut inner, &mut body, &[0, 1, 3, 2]);
        if is_scope {
            handler.push(Statement::Local {
                name: owner,
                target: Target::Discard,
                value: self.create_logged(scope, owner, 1),
            });
        } else {
            let mut inner = scope.enter_block(owner);
            self.add_statements(&mut inner, &mut handler, &[1, 2, 1]);
            if self.random.random_bool(0.3) {
                self.add_jump(&inner, &mut handler);
            }
        }
        block.push(Statement::Region {
            owner,
            is_scope,
            body,
            handler,
        });
    }

    pub(super) fn add_par(&mut self, scope: &mut Scope, block: &mut Block) {
        let mut outer = scope.clone();
        outer.nesting_depth += 1;
        outer.loops.clear();
        outer.return_has_value = self.is_varied(0.5).then_some(false);
        let mut blocks = Vec::new();
        self.budget += 2;
        for _ in 0..2 + usize::from(self.is_varied(0.1)) {
            let (mut inner, mut body) = (outer.clone(), Vec::new());
            // A mutable variable belongs to one block.
            inner
                .variables
                .retain(|declared| !declared.is_mutable || !self.is_varied(0.4));
            outer.variables.retain(|declared| {
                !declared.is_mutable
                    || inner
                        .variables
                        .iter()
                        .all(|own| own.variable != declared.variable)
            });
            self.add_assignments(&inner, &mut body);
            self.add_statements(&mut inner, &mut body, &[0, 2, 2]);
            self.add_assignments(&inner, &mut body);
            if !contains_return(&body) && (!self.is_pinned || body.iter().all(is_simple)) {
                let is_new = |new: &&Declared| {
                    scope
                        .variables
                        .iter()
                        .all(|old| old.variable != new.variable)
                };
                let exports = Vec::from_iter(inner.variables.iter().filter(is_new).copied());
                scope.variables.extend(exports);
            }
            blocks.push(body);
        }
        block.push(Statement::Par(blocks));
    }

    pub(super) fn add_call(&mut self, scope: &mut Scope, block: &mut Block) {
        let index = self.random.random_range(0..self.procedures.len());
        let Procedure {
            group_flags,
            has_result,
            ..
        } = self.procedures[index].clone();
        let caller = self.select_decider(scope);
        let mut arguments = vec![(caller, Expression::Constant(0))];
        for &is_group in &group_flags[1..] {
            let mut names = scope.list_peers(caller, is_group);
            names.retain(|name| arguments.iter().all(|(used, _)| used != name));
            let Some(&name) = names.choose(&mut self.random) else {
                return self.add_binding(scope, block);
            };
            arguments.push((name, self.create_value(scope, name)));
        }
        let is_spawn = group_flags.len() == 1 && self.random.random_bool(0.4);
        let result = (has_result && !is_spawn).then(|| self.declare_variable(scope, caller, false));
        block.push(Statement::Call {
            procedure: index + 1,
            arguments,
            result,
            is_spawn,
        });
    }
}
