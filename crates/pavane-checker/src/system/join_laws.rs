//! Verifies that the joins of gathers are commutative, associative and idempotent.

use std::collections::{BTreeMap, BTreeSet};

use super::SystemMachine;
use super::describe::locate_site;
use super::encoding::Envelope;
use crate::transitions::catch_panic;
use crate::violation::{Violation, ViolationKind};

/// The most values of one gather whose triples are all tested.
const VALUE_LIMIT: usize = 48;

/// Tests the laws on the replies that were sent to one instance of a gather, for each instance.
pub(super) fn check_join_laws(
    machine: &SystemMachine,
    messages: &mut dyn Iterator<Item = &[u8]>,
) -> Result<(), Violation> {
    let mut replies = BTreeMap::<_, BTreeSet<Vec<u8>>>::new();
    for bytes in messages {
        if let Envelope::Message { message, .. } = Envelope::decode_message(bytes)
            && machine
                .find_point(&message)
                .is_some_and(|(_, point)| point.join.is_some())
        {
            let header = message.header;
            let key = (header.part, header.point, header.frame);
            replies
                .entry(key)
                .or_default()
                .insert(message.payload.into());
        }
    }
    let gathers = replies
        .into_iter()
        .map(|((part, point, _), values)| (part, point, values));
    for (part, point, values) in BTreeSet::from_iter(gathers) {
        let part = machine.plan.parts[&part];
        let point = part.points[usize::from(point)];
        let join_payloads = point.join.expect("only replies with a join were kept");
        let join = |left: &[u8], right: &[u8]| join_payloads(left, right).expect("a reply decodes");
        let describe = |value: &[u8]| (point.codec.describe)(value).unwrap_or_default();
        let values: Vec<&[u8]> = values.iter().take(VALUE_LIMIT).map(Vec::as_slice).collect();
        let pairs = values
            .iter()
            .flat_map(|&a| values.iter().map(move |&b| (a, b)));
        for (a, b, c) in pairs.flat_map(|(a, b)| values.iter().map(move |&c| (a, b, c))) {
            let laws = catch_panic(|| {
                [
                    ("idempotent", join(a, a) == a),
                    ("commutative", join(a, b) == join(b, a)),
                    ("associative", join(&join(a, b), c) == join(a, &join(b, c))),
                ]
            })?;
            if let Some((law, _)) = laws.iter().find(|law| !law.1) {
                let location = locate_site(part.procedure, point.site);
                let operands = [a, b, c].map(describe).join(", ");
                let message =
                    format!("the join at {location} is not {law} on the replies {operands}");
                return Err(Violation::new(ViolationKind::JoinLaw, message));
            }
        }
    }
    Ok(())
}
