//! Final statements of a procedure that share a result or a timeout between arms. Independent choices
//! would rarely produce them, and the compiler would refuse most of their timeouts.

use super::{Generator, Scope};
use pavane_semantics::program::*;
use rand::seq::IndexedRandom;

fn create_transfer(sender: Name, value: Expression, receiver: Name) -> Transfer {
    Transfer {
        sender,
        value,
        is_optional: false,
        receiver,
        variable: None,
    }
}

fn create_send(transfer: Transfer, timeout: Option<Block>) -> Statement {
    Statement::Send {
        transfer,
        is_scatter: false,
        has_guard: false,
        timeout,
    }
}

impl Generator {
    /// Replaces the final `return` of `body` with the ending at `index`, or else sometimes with a random
    /// one. Returns whether it did.
    pub(super) fn vary_ending(
        &mut self,
        scope: &Scope,
        body: &mut Block,
        index: Option<usize>,
    ) -> bool {
        let peer = scope.list_peers(0, false).choose(&mut self.random).copied();
        let Some(peer) = peer.filter(|_| index.is_some() || self.is_varied(0.3)) else {
            return false;
        };
        let result = body.pop().expect("the body ends with its `return`");
        match index.unwrap_or_else(|| self.select_weighted(&[2, 3, 3])) {
            0 => {
                self.add_common_return(peer, result, scope, body);
                return true;
            }
            1 => self.add_timed_arms(peer, scope, body),
            _ => self.add_timed_loop(peer, scope, body),
        }
        body.push(result);
        true
    }

    fn create_entry(&mut self, name: Name, scope: &Scope) -> Statement {
        Statement::Local {
            name,
            target: Target::Discard,
            value: self.create_logged(scope, name, 1),
        }
    }

    /// Both arms end with `result`. One often starts a name that only the initiator knows.
    fn add_common_return(
        &mut self,
        decider: Name,
        result: Statement,
        scope: &Scope,
        body: &mut Block,
    ) {
        let mut arm = vec![self.create_entry(decider, scope)];
        if self.is_varied(0.7) {
            let name = self.allocate_id();
            body.push(create_send(
                create_transfer(0, Expression::Constant(0), decider),
                None,
            ));
            body.push(Statement::Bind {
                name,
                is_group: false,
                binder: 0,
                value: Expression::Constant(3),
            });
            let value = self.create_logged(scope, name, 1);
            arm.insert(0, create_send(create_transfer(name, value, decider), None));
        }
        arm.push(result.clone());
        body.push(Statement::Branch {
            decider,
            value: self.create_logged(scope, decider, 2),
            arms: vec![arm, vec![result]],
        });
    }

    /// Returns a copy of `block`, or sometimes other code of `name`, which the compiler must refuse.
    fn vary_block(&mut self, block: &Block, name: Name, scope: &Scope) -> Block {
        match self.is_varied(0.2) {
            true => vec![self.create_entry(name, scope)],
            false => block.clone(),
        }
    }

    /// Returns the decider, the receiver of its message, and the block of the receiver's timeout.
    fn select_timeout(&mut self, peer: Name, scope: &Scope) -> (Name, Name, Block) {
        let (decider, receiver) = if self.is_varied(0.5) {
            (0, peer)
        } else {
            (peer, 0)
        };
        let handler = self
            .is_varied(0.6)
            .then(|| self.create_entry(receiver, scope));
        (decider, receiver, Vec::from_iter(handler))
    }

    /// One arm has a receive with a timeout. The other has such a receive too, or only the block.
    fn add_timed_arms(&mut self, peer: Name, scope: &Scope, body: &mut Block) {
        let (decider, receiver, mut handler) = self.select_timeout(peer, scope);
        let is_repeated = self.is_varied(0.5);
        let others = scope.list_peers(receiver, false);
        if let Some(&other) = others.choose(&mut self.random)
            && self.is_varied(0.4)
        {
            handler.push(create_send(
                create_transfer(receiver, Expression::Constant(7), other),
                None,
            ));
            handler.push(self.create_entry(other, scope));
        }
        let mut arms = Vec::new();
        for index in 0..2 {
            let block = self.vary_block(&handler, receiver, scope);
            let transfer =
                create_transfer(decider, self.create_logged(scope, decider, 1), receiver);
            arms.push(match index == 0 || is_repeated {
                true => vec![create_send(transfer, Some(block))],
                false => block,
            });
        }
        body.push(Statement::Branch {
            decider,
            value: self.create_logged(scope, decider, 2),
            arms,
        });
        body.push(self.create_entry(receiver, scope));
    }

    /// The decider ends a loop whose receive has a timeout. That leaves the loop too, or repeats it
    /// until the receiver's own count ends it.
    fn add_timed_loop(&mut self, peer: Name, scope: &Scope, body: &mut Block) {
        let (decider, receiver, mut handler) = self.select_timeout(peer, scope);
        let (label, repeats) = (self.allocate_id(), self.is_varied(0.3));
        let mut exit = self.vary_block(&handler, receiver, scope);
        exit.push(Statement::Break(label));
        handler.push(if repeats {
            Statement::Continue(label)
        } else {
            Statement::Break(label)
        });
        let mut exits =
            Vec::from_iter(repeats.then(|| (receiver, 1, vec![Statement::Break(label)])));
        exits.push((decider, 2, exit));
        let mut statements = Vec::new();
        for (name, option_count, arm) in exits {
            let counter = self.allocate_id();
            body.push(Statement::Local {
                name,
                target: Target::Declare {
                    variable: counter,
                    is_mutable: true,
                },
                value: Expression::Constant(0),
            });
            let inner = match option_count {
                1 => Expression::Constant(1),
                _ => self.create_logged(scope, name, option_count),
            };
            statements.push(Statement::Branch {
                decider: name,
                value: Expression::Limited {
                    counter,
                    limit: 2,
                    inner: Box::new(inner),
                },
                arms: vec![arm, Vec::new()],
            });
        }
        let transfer = create_transfer(decider, self.create_logged(scope, decider, 1), receiver);
        statements.extend([
            create_send(transfer, Some(handler)),
            self.create_entry(receiver, scope),
        ]);
        body.push(Statement::Loop {
            label,
            owner: decider,
            body: statements,
        });
        body.push(self.create_entry(receiver, scope));
    }
}
