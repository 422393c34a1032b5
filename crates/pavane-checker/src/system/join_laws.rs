//! Verifies that the joins of gathers are commutative, associative and idempotent.

use std::collections::{BTreeMap, BTreeSet};

use super::SystemMachine;
use super::bounds::Bound;
use super::describe::locate_site;
use super::encoding::Envelope;
use crate::transitions::catch_panic;
use crate::violation::{Violation, ViolationKind};

/// The most replies to one gather whose triples are all tested. The others are tested in pairs.
pub(super) const TRIPLE_VALUE_LIMIT: usize = 48;
/// The most joins of replies that are tested as left operands, beside the replies themselves.
const JOINED_VALUE_LIMIT: usize = 256;

/// Lists `replies`, then further values that joining them gives.
fn list_accumulators(
    replies: &BTreeSet<Vec<u8>>,
    join: impl Fn(&[u8], &[u8]) -> Vec<u8>,
) -> Vec<Vec<u8>> {
    let (mut values, mut known_values) = (Vec::from_iter(replies.iter().cloned()), replies.clone());
    let limit = replies.len() + JOINED_VALUE_LIMIT;
    let mut index = 0;
    while index < values.len() && values.len() < limit {
        let joined = Vec::from_iter(replies.iter().map(|reply| join(&values[index], reply)));
        values.extend(
            joined
                .into_iter()
                .filter(|value| known_values.insert(value.clone())),
        );
        index += 1;
    }
    values.truncate(limit);
    values
}

/// Tests the laws on the replies that were sent to one instance of a gather, and on their joins.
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
        let accumulators = catch_panic(|| list_accumulators(&values, join))?;
        let replies = Vec::from_iter(values.iter().map(Vec::as_slice));
        let (first, others) = replies.split_at(replies.len().min(TRIPLE_VALUE_LIMIT));
        if !others.is_empty() || accumulators.len() == replies.len() + JOINED_VALUE_LIMIT {
            machine.applied_bounds.record_bound(Bound::JoinOperands);
        }
        let pairs = first
            .iter()
            .flat_map(|&b| first.iter().map(move |&c| (b, c)));
        let pairs = pairs.chain(others.iter().map(|&b| (b, first[0])));
        for (a, (b, c)) in accumulators
            .iter()
            .flat_map(|a| pairs.clone().map(move |pair| (&a[..], pair)))
        {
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
