//! Combinations of statements that independent choices would rarely produce.

use super::control::declare_counter;
use super::{Generator, Scope};
use pavane_semantics::program::*;

impl Generator {
    pub(super) fn add_template(&mut self, scope: &mut Scope, block: &mut Block) {
        let name = self.select_decider(scope);
        match self.select_weighted(&[1, 1, 1]) {
            0 => self.add_wait(name, scope, block),
            1 => self.add_skipping_loop(name, scope, block),
            _ => {
                let variable = self.add_declaration(name, scope, block);
                self.add_interrupted_par(name, variable, scope, block);
                let value = self.create_logged(scope, name, 1);
                block.push(Statement::Local {
                    name,
                    target: Target::Discard,
                    value,
                });
            }
        }
    }

    /// Assigns some of the mutable variables.
    pub(super) fn add_assignments(&mut self, scope: &Scope, block: &mut Block) {
        for declared in scope
            .variables
            .iter()
            .filter(|declared| declared.is_mutable)
        {
            if scope.names.iter().any(|(name, _)| *name == declared.owner) && self.is_varied(0.7) {
                block.push(self.create_assignment(declared.owner, declared.variable, scope));
            }
        }
    }

    fn create_assignment(&mut self, name: Name, variable: Variable, scope: &Scope) -> Statement {
        let value = self.create_logged(scope, name, 1);
        Statement::Local {
            name,
            target: Target::Assign(variable),
            value,
        }
    }

    fn add_declaration(&mut self, name: Name, scope: &mut Scope, block: &mut Block) -> Variable {
        let value = self.create_value(scope, name);
        let variable = self.declare_variable(scope, name, true);
        let target = Target::Declare {
            variable,
            is_mutable: true,
        };
        block.push(Statement::Local {
            name,
            target,
            value,
        });
        variable
    }

    fn add_wait(&mut self, name: Name, scope: &mut Scope, block: &mut Block) {
        let variable = self.add_declaration(name, scope, block);
        self.add_statements(scope, block, &[1, 1]);
        let (mut inner, mut timeout) = (scope.enter_block(name), Vec::new());
        self.add_statements(&mut inner, &mut timeout, &[1, 2]);
        if self.is_varied(0.4) {
            self.add_jump(&inner, &mut timeout);
        }
        block.push(Statement::Wait {
            name,
            variable,
            timeout,
        });
    }

    /// Adds a region around a `par`. Their blocks and the handler change `variable`.
    fn add_interrupted_par(
        &mut self,
        owner: Name,
        variable: Variable,
        scope: &Scope,
        block: &mut Block,
    ) {
        let (mut inner, mut body) = (scope.enter_block(owner), Vec::new());
        inner.names.retain(|(name, _)| *name == owner);
        if inner.nesting_depth < 3 && self.is_varied(0.4) {
            let mut nested = Vec::new();
            self.add_interrupted_par(owner, variable, &inner, &mut nested);
            let pause = Statement::Pause {
                name: owner,
                is_sleep: false,
            };
            body.push(Statement::Par(vec![nested, vec![pause]]));
        } else {
            self.add_binding(&mut inner, &mut body);
            self.add_par(&mut inner, &mut body);
        }
        let handler = vec![self.create_assignment(owner, variable, scope)];
        block.push(Statement::Region {
            owner,
            is_scope: self.is_varied(0.5),
            body,
            handler,
        });
    }

    /// Adds a loop in which the other names act only in some iterations.
    fn add_skipping_loop(&mut self, owner: Name, scope: &Scope, block: &mut Block) {
        let (label, counter) = (self.allocate_id(), self.allocate_id());
        block.push(declare_counter(owner, counter));
        let create_branch = |value, arm| Statement::Branch {
            decider: owner,
            value,
            arms: vec![arm, Vec::new()],
        };
        let mut body = Vec::new();
        for _ in 0..=self.select_weighted(&[1, 1]) {
            let (mut inner, mut arm) = (scope.enter_block(owner), Vec::new());
            inner.nesting_depth += 1;
            self.budget += 1;
            self.add_statements(&mut inner, &mut arm, &[0, 2, 1]);
            let value = self.create_logged(scope, owner, 1 + u32::from(body.is_empty()));
            body.push(create_branch(value, arm));
        }
        let value = Expression::Limited {
            counter,
            limit: 2,
            inner: Box::new(self.create_logged(scope, owner, 2)),
        };
        let index = if self.is_varied(0.3) { 1 } else { 0 };
        body.insert(index, create_branch(value, vec![Statement::Break(label)]));
        block.push(Statement::Loop { label, owner, body });
    }
}
