//! Random bindings, sends and gathers.

use super::{Generator, Scope, can_complete};
use pavane_semantics::program::*;
use rand::Rng;
use rand::seq::IndexedRandom;

impl Generator {
    pub(super) fn add_binding(&mut self, scope: &mut Scope, block: &mut Block) {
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

    pub(super) fn add_send(&mut self, scope: &mut Scope, block: &mut Block) {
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

    pub(super) fn add_gather(&mut self, scope: &mut Scope, block: &mut Block) {
        let receiver = self.select_decider(scope);
        let Some(&sender) = scope.list_peers(receiver, true).choose(&mut self.random) else {
            return self.add_send(scope, block);
        };
        let (is_join, has_timeout) = (self.random.random_bool(0.4), self.random.random_bool(0.35));
        let mut thresholds = Vec::new();
        for _ in 0..=self.select_weighted(&[3, 1]) {
            let quorum =
                [Quorum::All, Quorum::Majority, Quorum::Count(1)][self.select_weighted(&[2, 1, 1])];
            let quorum = if self.is_varied(0.1) {
                Quorum::Count(2)
            } else {
                quorum
            };
            thresholds.push(Threshold {
                quorum,
                has_pattern: !is_join && self.random.random_bool(0.3),
            });
        }
        if has_timeout && !is_join && self.is_varied(0.2) {
            thresholds.clear();
        }
        let transfer = Transfer {
            sender,
            value: self.create_value(scope, sender),
            is_optional: has_timeout && self.random.random_bool(0.3),
            receiver,
            variable: Some(self.declare_variable(scope, receiver, false)),
        };
        // A further draw would change the program of every seed.
        if let Some(threshold) = thresholds
            .last_mut()
            .filter(|threshold| threshold.has_pattern)
        {
            threshold.quorum = match transfer.variable.map(|variable| variable % 4) {
                Some(0) => Quorum::Weight(2, 100),
                Some(1) => Quorum::Weight(2, 2),
                _ => threshold.quorum,
            };
        }
        block.push(Statement::Gather {
            transfer,
            is_join,
            thresholds,
            has_timeout,
        });
    }
}
