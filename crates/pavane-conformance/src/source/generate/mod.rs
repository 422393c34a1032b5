//! Seeded random programs. Every one terminates, and is meant to be valid.

mod communication;
mod control;
mod ending;
mod refusal;
mod template;

pub use refusal::resolve_splits;

use super::{FAULTY_SEEDS, FIRST_ENDING_SEED, REGRESSION_SEEDS};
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
    /// Whether a test depends on the exact program, so that [`Self::is_varied`] is always false.
    is_pinned: bool,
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
        is_pinned: REGRESSION_SEEDS.contains(&seed) || FAULTY_SEEDS.concat().contains(&seed),
        next_id: 10,
        budget: 0,
        procedures: Vec::new(),
    };
    let ending_index = seed
        .checked_sub(FIRST_ENDING_SEED)
        .map(|index| index as usize % 3);
    if ending_index.is_none() {
        for _ in 0..generator.select_weighted(&[5, 4, 1]) {
            generator.add_procedure();
        }
    }
    generator.budget = (generator.random).random_range(ending_index.map_or(4..14, |_| 0..1));
    let mut scope = create_scope(&[false], true);
    let mut body = Vec::new();
    for _ in 0..generator.random.random_range(1..4) {
        generator.add_binding(&mut scope, &mut body);
    }
    while ending_index.is_some() && scope.list_peers(0, false).is_empty() {
        generator.add_binding(&mut scope, &mut body);
    }
    generator.finish_body(&mut scope, &mut body);
    let (is_durable, awaits_labels) =
        (generator.random.random_bool(0.5), !generator.is_varied(0.5));
    let has_ending = generator.vary_ending(&scope, &mut body, ending_index);
    let request = Procedure {
        group_flags: vec![false],
        has_result: true,
        body,
    };
    generator.procedures.insert(0, request);
    let mut program = Program {
        is_durable,
        awaits_labels: awaits_labels && !has_ending,
        procedures: generator.procedures,
    };
    refusal::resolve_errors(&mut program);
    program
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

    /// Returns true with `probability`. Guard each new construct with it, to keep the pinned programs.
    fn is_varied(&mut self, probability: f64) -> bool {
        !self.is_pinned && self.random.random_bool(probability)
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
        if scope.nesting_depth < 2 && self.is_varied(0.1) {
            return self.add_template(scope, block);
        }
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
}
