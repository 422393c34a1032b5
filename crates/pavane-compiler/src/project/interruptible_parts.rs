//! The actions inside a `within` or `scope` of any name, at any depth of calls in one choreography.
//!
//! The owner of the region may stop before any of them, and so before it has sent a label or binding to another name.

use super::atomicity::is_call_of;
use crate::program::{ActionId, ActionKind, BodyId, Procedure, Statement};
use std::collections::BTreeSet;

/// Those of one procedure.
#[derive(Clone, Default)]
pub(super) struct InterruptibleParts {
    /// The bodies whose call or `par` is enclosed.
    pub bodies: BTreeSet<BodyId>,
    pub enclosed_actions: BTreeSet<ActionId>,
}

impl InterruptibleParts {
    pub fn new(procedures: &[Procedure], source: &Procedure) -> Self {
        let mut results = vec![Self::default(); procedures.len()];
        let mut pending = BTreeSet::from_iter(0..procedures.len());
        while let Some(index) = pending.pop_first() {
            let (caller, result) = (&procedures[index], &mut results[index]);
            let is_enclosed = result.bodies.contains(&Procedure::ROOT_BODY);
            result.visit_block(
                caller,
                &caller[Procedure::ROOT_BODY].statements,
                is_enclosed,
            );
            for action in result.enclosed_actions.clone() {
                // A keyed instance outlives its callers.
                if let ActionKind::Call(call) = &caller[action].kind
                    && call.key.is_none()
                    && let Some(callee) =
                        procedures.iter().position(|other| is_call_of(call, other))
                    && results[callee].bodies.insert(Procedure::ROOT_BODY)
                {
                    pending.insert(callee);
                }
            }
        }
        let index = (procedures.iter()).position(|other| other.header.name == source.header.name);
        index.map_or_else(Self::default, |index| results.swap_remove(index))
    }

    fn visit_block(&mut self, procedure: &Procedure, block: &[Statement], is_enclosed: bool) {
        for statement in block {
            let action = statement.get_action();
            self.enclosed_actions.extend(action.filter(|_| is_enclosed));
            if let Some(action) = action
                && let ActionKind::Par(bodies) = &procedure[action].kind
            {
                // Each participant has this action, and the first one of a block visits it.
                for &body in bodies {
                    if procedure[body].participants.first() == Some(&procedure[action].name) {
                        self.bodies.extend(is_enclosed.then_some(body));
                        self.visit_block(procedure, &procedure[body].statements, is_enclosed);
                    }
                }
            }
            for (index, inner) in statement.list_blocks().into_iter().enumerate() {
                let is_region = index == 0 && matches!(statement, Statement::Region { .. });
                self.visit_block(procedure, inner, is_enclosed || is_region);
            }
        }
    }
}
