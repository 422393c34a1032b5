//! Seeded random programs. Every one terminates, and is meant to be valid.

use pavane_semantics::program::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// What the next statement may mention.
#[derive(Clone, Default)]
struct Scope {
    /// Each name, with the groups around it, itself included.
    names: Vec<(Name, Vec<Name>)>,
    variables: Vec<Declared>,
    /// The labels of the loops that a jump may reach.
    loops: Vec<usize>,
    /// The groups of which one member decides for itself.
    groups: Vec<Name>,
    /// The `return` that is valid here: none, without a value, or with one.
    return_has_value: Option<bool>,
    nesting_depth: usize,
}

#[derive(Clone, Copy)]
struct Declared {
    variable: Variable,
    owner: Name,
    is_mutable: bool,
}

struct Generator {
    random: ChaCha8Rng,
    /// The source of names, variables, labels and tags, which are all distinct.
    next_id: usize,
    /// The number of statements that may still be added.
    budget: usize,
    /// The procedures after the first, which is added last.
    procedures: Vec<Procedure>,
}

/// Returns the program of `seed`.
pub fn generate_program(seed: u64) -> Program {
    let mut generator = Generator {
        random: ChaCha8Rng::seed_from_u64(seed),
        next_id: 10,
        budget: 0,
        procedures: Vec::new(),
    };
    for _ in 0..generator.select_weighted(&[5, 4, 1]) {
        generator.add_procedure();
    }
    generator.budget = generator.random.random_range(4..14);
    let mut scope = create_scope(&[false], true);
    let mut body = Vec::new();
    for _ in 0..generator.random.random_range(1..4) {
        generator.add_binding(&mut scope, &mut body);
    }
    generator.finish_body(&mut scope, &mut body);
    let request = Procedure {
        group_flags: vec![false],
        has_result: true,
        body,
    };
    generator.procedures.insert(0, request);
    Program {
        is_durable: generator.random.random_bool(0.5),
        procedures: generator.procedures,
    }
}

fn create_scope(group_flags: &[bool], has_result: bool) -> Scope {
    let names = group_flags.iter().enumerate();
    Scope {
        names: names
            .map(|(name, is_group)| (name, Vec::from_iter(is_group.then_some(name))))
            .collect(),
        // Parameter 0 counts the depth of a recursion, so nothing else uses it.
        variables: (1..group_flags.len())
            .map(|name| Declared {
                variable: name,
                owner: name,
                is_mutable: false,
            })
            .collect(),
        return_has_value: Some(has_result),
        ..Scope::default()
    }
}

/// Returns whether control can reach the end of `block`, as the compiler judges it.
fn can_complete(block: &Block) -> bool {
    !matches!(
        block.last(),
        Some(Statement::Break(_) | Statement::Continue(_) | Statement::Return(_))
    )
}

impl Scope {
    fn get_groups(&self, name: Name) -> &[Name] {
        let found = self.names.iter().find(|(other, _)| *other == name);
        &found.expect("the name is in scope").1
    }

    /// Lists the groups, or the single members, that `name` can address.
    fn list_peers(&self, name: Name, is_group: bool) -> Vec<Name> {
        let mut peers = self.names.clone();
        peers.retain(|(other, groups)| {
            let expected = self
                .get_groups(name)
                .iter()
                .chain(is_group.then_some(other));
            *other != name && groups.iter().eq(expected)
        });
        peers.into_iter().map(|(name, _)| name).collect()
    }

    /// Returns the scope of a block that `decider` selects.
    fn enter_block(&self, decider: Name) -> Self {
        let mut inner = self.clone();
        inner.nesting_depth += 1;
        inner.groups = self.get_groups(decider).to_vec();
        if inner.groups != self.groups {
            inner
                .names
                .retain(|(_, groups)| groups.starts_with(&inner.groups));
            inner.loops.clear();
            inner.return_has_value = Some(false);
        }
        inner
    }
}

impl Generator {
    fn allocate_id(&mut self) -> usize {
        self.next_id += 1;
        self.next_id
    }

    fn select_weighted(&mut self, weights: &[u32]) -> usize {
        let indices = Vec::from_iter(0..weights.len());
        *indices
            .choose_weighted(&mut self.random, |&index| weights[index])
            .expect("a weight is positive")
    }

    fn select_name(&mut self, scope: &Scope) -> Name {
        scope
            .names
            .choose(&mut self.random)
            .expect("a name is in scope")
            .0
    }

    /// Prefers a name whose decisions hold for the whole scope.
    fn select_decider(&mut self, scope: &Scope) -> Name {
        let name = self.select_name(scope);
        if scope.get_groups(name) == scope.groups {
            name
        } else {
            self.select_name(scope)
        }
    }

    fn declare_variable(&mut self, scope: &mut Scope, owner: Name, is_mutable: bool) -> Variable {
        let variable = self.allocate_id();
        scope.variables.push(Declared {
            variable,
            owner,
            is_mutable,
        });
        variable
    }

    fn create_logged(&mut self, scope: &Scope, name: Name, option_count: u32) -> Expression {
        let own = scope
            .variables
            .iter()
            .rev()
            .filter(|declared| declared.owner == name);
        let inputs = own
            .enumerate()
            .filter(|(index, _)| self.random.random_bool(if *index == 0 { 0.9 } else { 0.5 }));
        let inputs = inputs.map(|(_, declared)| declared.variable).collect();
        Expression::Logged {
            tag: self.allocate_id() as u32,
            inputs,
            option_count,
        }
    }

    fn create_value(&mut self, scope: &Scope, name: Name) -> Expression {
        match self.select_weighted(&[10, 1, 1]) {
            0 => self.create_logged(scope, name, 1),
            1 => self.create_logged(scope, name, 2),
            _ => Expression::Constant(self.random.random_range(0..100)),
        }
    }

    fn add_procedure(&mut self) {
        let mut group_flags = vec![false];
        for _ in 0..self.select_weighted(&[2, 5, 2]) {
            group_flags.push(self.random.random_bool(0.2));
        }
        let has_result = self.random.random_bool(0.5);
        let mut scope = create_scope(&group_flags, has_result);
        let mut body = Vec::new();
        self.budget = self.random.random_range(2..6);
        if self.random.random_bool(0.25) {
            let inner = Box::new(self.create_logged(&scope, 0, 2));
            let mut arm_scope = scope.enter_block(0);
            let mut arm = Vec::new();
            self.add_statement(&mut arm_scope, &mut arm);
            let arguments = (0..group_flags.len())
                .map(|name| (name, Expression::Variable(name)))
                .collect();
            arm.push(Statement::Call {
                procedure: self.procedures.len() + 1,
                arguments,
                result: None,
                is_spawn: false,
            });
            let value = Expression::Limited {
                counter: 0,
                limit: 1,
                inner,
            };
            body.push(Statement::Branch {
                decider: 0,
                value,
                arms: vec![Vec::new(), arm],
            });
        }
        self.finish_body(&mut scope, &mut body);
        self.procedures.push(Procedure {
            group_flags,
            has_result,
            body,
        });
    }

    fn finish_body(&mut self, scope: &mut Scope, body: &mut Block) {
        while self.budget > 0 {
            self.add_statement(scope, body);
        }
        self.add_final_entries(scope, body);
        if scope.return_has_value == Some(true) {
            body.push(Statement::Return(Some(self.create_logged(scope, 0, 1))));
        }
    }

    /// Logs at some names what they hold, so that a value received last is observed.
    fn add_final_entries(&mut self, scope: &Scope, block: &mut Block) {
        for &(name, _) in &scope.names {
            if self.random.random_bool(0.4) {
                block.push(Statement::Local {
                    name,
                    target: Target::Discard,
                    value: self.create_logged(scope, name, 1),
                });
            }
        }
    }

    fn add_statements(&mut self, scope: &mut Scope, block: &mut Block, count_weights: &[u32]) {
        for _ in 0..self.select_weighted(count_weights) {
            if self.budget > 0 {
                self.add_statement(scope, block);
            }
        }
    }

    /// Adds a statement after which control can continue.
    fn add_statement(&mut self, scope: &mut Scope, block: &mut Block) {
        self.budget = self.budget.saturating_sub(1);
        let nests = u32::from(scope.nesting_depth < 3);
        let binds = if scope.names.len() < 2 {
            20
        } else {
            3 * u32::from(scope.names.len() < 5)
        };
        let calls = 6 * u32::from(!self.procedures.is_empty());
        match self.select_weighted(&[
            8,
            binds,
            16,
            8,
            14 * nests,
            6 * nests,
            2,
            2 * nests,
            2 * nests,
            calls,
        ]) {
            0 => self.add_local(scope, block),
            1 => self.add_binding(scope, block),
            2 => self.add_send(scope, block),
            3 => self.add_gather(scope, block),
            4 => self.add_branch(scope, block),
            5 => self.add_loop(scope, block),
            6 => block.push(Statement::Pause {
                name: self.select_name(scope),
                is_sleep: self.random.random_bool(0.3),
            }),
            7 => self.add_region(scope, block),
            8 => self.add_par(scope, block),
            _ => self.add_call(scope, block),
        }
    }

    fn add_local(&mut self, scope: &mut Scope, block: &mut Block) {
        let name = self.select_name(scope);
        let value = self.create_logged(scope, name, 1);
        let is_assignable = |declared: &&Declared| declared.owner == name && declared.is_mutable;
        let target = match (
            self.select_weighted(&[2, 1, 2]),
            scope.variables.iter().find(is_assignable),
        ) {
            (0, _) => Target::Discard,
            (2, Some(declared)) => Target::Assign(declared.variable),
            (index, _) => Target::Declare {
                variable: self.declare_variable(scope, name, index == 2),
                is_mutable: index == 2,
            },
        };
        block.push(Statement::Local {
            name,
            target,
            value,
        });
    }

    fn add_binding(&mut self, scope: &mut Scope, block: &mut Block) {
        let (binder, name) = (self.select_decider(scope), self.allocate_id());
        let mut groups = scope.get_groups(binder).to_vec();
        let is_group = self
            .random
            .random_bool(if groups.is_empty() { 0.25 } else { 0.05 });
        let value = if is_group {
            let masks = [
                0b0110, 0b1100, 0b1010, 0b0110, 0b0011, 0b1001, 0b1110, 0b0100, 0,
            ];
            Expression::Constant(*masks.choose(&mut self.random).expect("there are masks"))
        } else if self.random.random_bool(0.3) {
            self.create_logged(scope, binder, 1)
        } else {
            Expression::Constant(scope.names.len() as u32)
        };
        groups.extend(is_group.then_some(name));
        scope.names.push((name, groups));
        block.push(Statement::Bind {
            name,
            is_group,
            binder,
            value,
        });
    }

    fn add_send(&mut self, scope: &mut Scope, block: &mut Block) {
        let sender = self.select_decider(scope);
        let receivers = [
            scope.list_peers(sender, false),
            scope.list_peers(sender, true),
        ]
        .concat();
        let Some(&receiver) = receivers.choose(&mut self.random) else {
            return self.add_local(scope, block);
        };
        let is_scatter =
            scope.get_groups(sender) != scope.get_groups(receiver) && self.random.random_bool(0.3);
        let value = match is_scatter {
            true => Expression::Constant(self.random.random_range(0..100)),
            false => self.create_value(scope, sender),
        };
        let mut timeout = None;
        if self.random.random_bool(0.25) {
            let (mut inner, mut arm) = (scope.enter_block(receiver), Vec::new());
            self.add_statements(&mut inner, &mut arm, &[3, 3, 1]);
            if self.random.random_bool(if inner.groups == scope.groups {
                0.8
            } else {
                0.2
            }) {
                self.add_jump(&inner, &mut arm);
            }
            timeout = Some(arm);
        }
        let loss_probability = if timeout.is_some() { 0.2 } else { 0.01 };
        let has_variable = timeout.as_ref().is_none_or(|arm| !can_complete(arm));
        let variable = has_variable.then(|| self.declare_variable(scope, receiver, false));
        let is_optional = !is_scatter && self.random.random_bool(loss_probability);
        block.push(Statement::Send {
            transfer: Transfer {
                sender,
                value,
                is_optional,
                receiver,
                variable,
            },
            is_scatter,
            has_guard: has_variable && self.random.random_bool(loss_probability),
            timeout,
        });
    }

    fn add_gather(&mut self, scope: &mut Scope, block: &mut Block) {
        let receiver = self.select_decider(scope);
        let Some(&sender) = scope.list_peers(receiver, true).choose(&mut self.random) else {
            return self.add_send(scope, block);
        };
        let (is_join, has_timeout) = (self.random.random_bool(0.4), self.random.random_bool(0.35));
        let mut thresholds = Vec::new();
        for _ in 0..=self.select_weighted(&[3, 1]) {
            let quorum =
                [Quorum::All, Quorum::Majority, Quorum::Count(1)][self.select_weighted(&[2, 1, 1])];
            thresholds.push(Threshold {
                quorum,
                has_pattern: !is_join && self.random.random_bool(0.3),
            });
        }
        let transfer = Transfer {
            sender,
            value: self.create_value(scope, sender),
            is_optional: has_timeout && self.random.random_bool(0.3),
            receiver,
            variable: Some(self.declare_variable(scope, receiver, false)),
        };
        block.push(Statement::Gather {
            transfer,
            is_join,
            thresholds,
            has_timeout,
        });
    }

    fn add_jump(&mut self, scope: &Scope, block: &mut Block) {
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
    fn add_branch(&mut self, scope: &mut Scope, block: &mut Block) {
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
            (Statement::Gather { thresholds, .. }, 2) => thresholds[0].quorum = Quorum::All,
            _ => {}
        }
        copy
    }

    /// One name counts the iterations, before any statement that can start the next one.
    fn add_loop(&mut self, scope: &mut Scope, block: &mut Block) {
        let (owner, label, counter) = (
            self.select_decider(scope),
            self.allocate_id(),
            self.allocate_id(),
        );
        let target = Target::Declare {
            variable: counter,
            is_mutable: true,
        };
        block.push(Statement::Local {
            name: owner,
            target,
            value: Expression::Constant(0),
        });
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

    fn add_region(&mut self, scope: &mut Scope, block: &mut Block) {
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

    fn add_par(&mut self, scope: &mut Scope, block: &mut Block) {
        let mut outer = scope.clone();
        outer.nesting_depth += 1;
        outer.loops.clear();
        outer.return_has_value = None;
        let mut blocks = Vec::new();
        self.budget += 2;
        for _ in 0..2 {
            let (mut inner, mut body) = (outer.clone(), Vec::new());
            self.add_statements(&mut inner, &mut body, &[0, 2, 2]);
            // A mutable variable belongs to one block, and a per-member `return` prevents exports.
            outer.variables.retain(|declared| !declared.is_mutable);
            let is_simple = |statement: &Statement| {
                matches!(
                    statement,
                    Statement::Local { .. }
                        | Statement::Gather { .. }
                        | Statement::Send { timeout: None, .. }
                        | Statement::Call { .. }
                )
            };
            if body.iter().all(is_simple) {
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

    fn add_call(&mut self, scope: &mut Scope, block: &mut Block) {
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
