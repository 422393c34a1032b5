//! The calls and `par` blocks that a `within` or `scope` of their name can cancel, at any depth of
//! calls in one choreography, and the actions inside a region of any name.

use super::atomicity::is_call_of;
use crate::program::{ActionId, ActionKind, BodyId, NameId, Procedure, Statement};
use std::collections::BTreeSet;

/// Those of one procedure.
#[derive(Clone, Default)]
pub(super) struct InterruptibleParts {
    pub parts: BTreeSet<(BodyId, NameId)>,
    pub calls: BTreeSet<ActionId>,
    /// The actions inside a region of any name. Its owner may stop before it has sent them a message.
    pub enclosed_actions: BTreeSet<ActionId>,
    /// Whether a call of the procedure is such an action.
    is_enclosed: bool,
}

impl InterruptibleParts {
    pub fn new(procedures: &[Procedure], source: &Procedure) -> Self {
        let mut results = vec![Self::default(); procedures.len()];
        let mut pending = BTreeSet::from_iter(0..procedures.len());
        while let Some(index) = pending.pop_first() {
            let (caller, mut result) = (&procedures[index], std::mem::take(&mut results[index]));
            let root_parts = (result.parts.iter()).filter(|part| part.0 == Procedure::ROOT_BODY);
            let mut names = Vec::from_iter(root_parts.map(|part| part.1));
            result.visit_block(caller, &caller[Procedure::ROOT_BODY].statements, &mut names);
            let calls = result.calls.clone();
            let enclosed_actions = result.enclosed_actions.clone();
            results[index] = result;
            let find_callee = |action: ActionId| match &caller[action].kind {
                ActionKind::Call(call) if call.key.is_none() => {
                    let callee = procedures.iter().position(|other| is_call_of(call, other));
                    Some((callee?, call.index))
                }
                _ => None,
            };
            for (callee, _) in enclosed_actions.into_iter().filter_map(find_callee) {
                if !std::mem::replace(&mut results[callee].is_enclosed, true) {
                    pending.insert(callee);
                }
            }
            for (callee, participant_index) in calls.into_iter().filter_map(find_callee) {
                if let Some(&name) = procedures[callee][Procedure::ROOT_BODY]
                    .participants
                    .get(participant_index)
                    && results[callee].parts.insert((Procedure::ROOT_BODY, name))
                {
                    pending.insert(callee);
                }
            }
        }
        let index = (procedures.iter()).position(|other| other.header.name == source.header.name);
        index.map_or_else(Self::default, |index| results.swap_remove(index))
    }

    /// A region encloses `block` for each of `names`.
    fn visit_block(&mut self, procedure: &Procedure, block: &[Statement], names: &mut Vec<NameId>) {
        for statement in block {
            if self.is_enclosed || !names.is_empty() {
                self.enclosed_actions.extend(statement.get_action());
            }
            if let Statement::Region {
                action,
                body,
                interruption,
                ..
            } = statement
            {
                names.push(procedure[*action].name);
                self.visit_block(procedure, body, names);
                names.pop();
                self.visit_block(procedure, interruption, names);
                continue;
            }
            if let &Statement::Action(action) = statement {
                let name = procedure[action].name;
                match &procedure[action].kind {
                    // A keyed instance outlives its callers.
                    ActionKind::Call(call) if call.key.is_none() && names.contains(&name) => {
                        self.calls.insert(action);
                    }
                    // Each participant has this action, and the first one of a block visits it.
                    ActionKind::Par(bodies) => {
                        for &body in bodies {
                            if procedure[body].participants.first() == Some(&name) {
                                self.parts.extend(names.iter().map(|&name| (body, name)));
                                self.visit_block(procedure, &procedure[body].statements, names);
                            }
                        }
                    }
                    _ => {}
                }
            }
            for inner in statement.list_blocks() {
                self.visit_block(procedure, inner, names);
            }
        }
    }
}
