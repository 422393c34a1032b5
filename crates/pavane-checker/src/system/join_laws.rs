//! Verifies that the joins of gathers are commutative, associative and idempotent.

use std::collections::{BTreeMap, BTreeSet};

use super::SystemMachine;
use super::describe::locate_site;
use super::encoding::Envelope;
use crate::transitions::catch_panic;
use crate::violation::{Violation, ViolationKind};

/// The most calls of the join, and the most comparisons, for one gather. Past either, the search is incomplete.
const CALL_LIMIT: usize = 1 << 22;
const COMPARISON_LIMIT: usize = 1 << 31;

enum LawResult {
    Verified,
    /// The name of a law, and the operands on which it fails.
    Broken(&'static str, Vec<Vec<u8>>),
    LimitReached,
}

/// The replies to one gather and their joins, numbered in the order of their discovery.
struct Operands<F> {
    values: Vec<Vec<u8>>,
    indices: foldhash::HashMap<Vec<u8>, usize>,
    join: F,
    call_count: usize,
}

impl<F: Fn(&[u8], &[u8]) -> Vec<u8>> Operands<F> {
    fn join_operands(&mut self, left: usize, right: usize) -> usize {
        self.call_count += 1;
        let joined = (self.join)(&self.values[left], &self.values[right]);
        *self.indices.entry(joined).or_insert_with_key(|joined| {
            self.values.push(joined.clone());
            self.values.len() - 1
        })
    }

    fn report_law(&self, law: &'static str, indices: &[usize]) -> LawResult {
        LawResult::Broken(
            law,
            indices
                .iter()
                .map(|&index| self.values[index].clone())
                .collect(),
        )
    }
}

/// Tests the laws on each value that a gather of `replies` can accumulate, with each pair of replies.
fn test_laws(replies: &BTreeSet<Vec<u8>>, join: impl Fn(&[u8], &[u8]) -> Vec<u8>) -> LawResult {
    let mut operands = Operands {
        values: replies.iter().cloned().collect(),
        indices: replies.iter().cloned().zip(0..).collect(),
        join,
        call_count: 0,
    };
    let reply_count = replies.len();
    if reply_count.pow(2) > CALL_LIMIT {
        return LawResult::LimitReached;
    }
    let pairs = (0..reply_count).flat_map(|left| (0..reply_count).map(move |right| (left, right)));
    let pairs = Vec::from_iter(
        pairs.map(|(left, right)| (left, right, operands.join_operands(left, right))),
    );
    let pair_join_count = operands.values.len();
    // For each value, its join with each reply.
    let mut rows = Vec::<Vec<usize>>::new();
    let mut accumulator = 0;
    while accumulator < operands.values.len() {
        if operands.call_count > CALL_LIMIT || accumulator * pairs.len() > COMPARISON_LIMIT {
            return LawResult::LimitReached;
        }
        if operands.join_operands(accumulator, accumulator) != accumulator {
            return operands.report_law("idempotent", &[accumulator]);
        }
        let joins = Vec::from_iter(
            (0..pair_join_count).map(|other| operands.join_operands(accumulator, other)),
        );
        rows.resize(operands.values.len(), Vec::new());
        for (reply, &joined) in joins[..reply_count].iter().enumerate() {
            if operands.join_operands(reply, accumulator) != joined {
                return operands.report_law("commutative", &[accumulator, reply]);
            }
            if rows[joined].is_empty() {
                rows[joined]
                    .extend((0..reply_count).map(|other| operands.join_operands(joined, other)));
            }
        }
        let differs = |&&(left, right, joined): &&(usize, usize, usize)| {
            rows[joins[left]][right] != joins[joined]
        };
        if let Some(&(left, right, _)) = pairs.iter().find(differs) {
            return operands.report_law("associative", &[accumulator, left, right]);
        }
        accumulator += 1;
    }
    LawResult::Verified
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
        let location = locate_site(part.procedure, point.site);
        match catch_panic(|| test_laws(&values, join))? {
            LawResult::Verified => {}
            LawResult::Broken(law, operands) => {
                let operands =
                    Vec::from_iter(operands.iter().map(|value| describe(value))).join(", ");
                let message =
                    format!("the join at {location} is not {law} on the replies {operands}");
                return Err(Violation::new(ViolationKind::JoinLaw, message));
            }
            LawResult::LimitReached => {
                machine.applied_bounds.record_omission(|| format!(
                    "the {} distinct replies to the gather at {location} have too many joins to verify their laws; send fewer distinct values, or gather a map",
                    values.len()
                ));
                break;
            }
        }
    }
    Ok(())
}
