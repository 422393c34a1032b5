//! The calls and `par` blocks that a `within` or `scope` of their name can cancel, at any depth of
//! calls in one choreography.

use super::Projection;
use super::atomicity::is_call_of;
use super::steps::OuterAccesses;
use crate::program::{ActionId, ActionKind, BodyId, NameId, Procedure, Statement};
use std::collections::BTreeSet;

/// Those of one procedure.
#[derive(Clone, Default)]
pub(super) struct InterruptibleParts {
    pub parts: BTreeSet<(BodyId, NameId)>,
    pub calls: BTreeSet<ActionId>,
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
            results[index] = result;
            for action in calls {
                if let ActionKind::Call(call) = &caller[action].kind
                    && let Some(callee) =
                        procedures.iter().position(|other| is_call_of(call, other))
                    && let Some(&name) = procedures[callee][Procedure::ROOT_BODY]
                        .participants
                        .get(call.index)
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

/// A region of a caller in another choreography also interrupts the callees of the procedure that it calls.
pub(crate) fn inherit_split_flags(projections: &mut [Projection]) {
    let get_flag = |has_earlier| {
        OuterAccesses::new(has_earlier, true)
            .with_interruption(true)
            .get_flag()
    };
    let mut pending = Vec::new();
    for (index, projection) in projections.iter().enumerate() {
        let parts = projection
            .split_flags
            .iter()
            .filter(|(_, flags)| *flags & get_flag(false) != 0);
        pending.extend(parts.map(|(&name, _)| (index, name)));
    }
    while let Some((callee, callee_name)) = pending.pop() {
        for caller in 0..projections.len() {
            let (procedure, callee) = (
                &projections[caller].procedure,
                &projections[callee].procedure,
            );
            let calls = procedure.actions.iter().filter(|action| {
                matches!(&action.kind, ActionKind::Call(call) if call.key.is_none()
                    && is_call_of(call, callee)
                    && callee[Procedure::ROOT_BODY].participants[call.index] == callee_name)
                    && procedure[Procedure::ROOT_BODY]
                        .participants
                        .contains(&action.name)
            });
            for name in Vec::from_iter(calls.map(|action| action.name)) {
                let flags = projections[caller].split_flags.entry(name).or_default();
                pending.extend((*flags & get_flag(false) == 0).then_some((caller, name)));
                *flags |= get_flag(false) | get_flag(true);
            }
        }
    }
}
