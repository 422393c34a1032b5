//! The results that a gather can have.

use crate::program::{PATTERN_BOUND, Quorum, Threshold, summarize_replies};

/// The node of a member, and its value.
type Reply = (u32, u32);

pub(crate) struct Gather<'a> {
    pub thresholds: &'a [Threshold],
    pub is_join: bool,
    pub member_count: usize,
}

impl Gather<'_> {
    fn is_sufficient(&self, replies: &[Reply]) -> bool {
        let is_met = |threshold: &Threshold| {
            let is_counted = |reply: &&Reply| !threshold.has_pattern || reply.1 < PATTERN_BOUND;
            let required_count = match threshold.quorum {
                Quorum::All => self.member_count,
                Quorum::Majority => self.member_count / 2 + 1,
                Quorum::Count(count) => count,
                Quorum::Weight(minimum, maximum) => {
                    let weight = replies.iter().map(|reply| reply.1 % 3).sum();
                    return (minimum..=maximum).contains(&weight);
                }
            };
            replies.iter().filter(is_counted).count() >= required_count
        };
        self.thresholds.iter().any(is_met) || !self.is_join && replies.len() == self.member_count
    }

    /// Lists the values of the gather's variable, given the replies that are sent. A gather may end
    /// with any sufficient subset, but need only be able to end with one whose last reply made it
    /// sufficient; `allows_surplus` includes the others.
    pub fn list_results(
        &self,
        sent: &[Reply],
        has_timeout: bool,
        allows_surplus: bool,
    ) -> Vec<u32> {
        let select_replies = |mask: usize| {
            let indices = (0..sent.len()).filter(|index| mask >> index & 1 == 1);
            Vec::from_iter(indices.map(|index| sent[index]))
        };
        // For each subset, whether the gather can hold it and still wait.
        let (mut results, mut can_wait) = (Vec::new(), Vec::<bool>::new());
        for mask in 0..1 << sent.len() {
            let replies = select_replies(mask);
            let is_sufficient = self.is_sufficient(&replies);
            let can_be_last = |index: usize| mask >> index & 1 == 1 && can_wait[mask ^ 1 << index];
            let is_reachable = mask == 0 || (0..sent.len()).any(can_be_last);
            can_wait.push(is_reachable && !is_sufficient);
            let is_possible = match is_sufficient {
                true => allows_surplus || is_reachable,
                false => has_timeout && is_reachable,
            };
            let maximum = replies.iter().map(|reply| reply.1).max();
            results.extend(is_possible.then(|| match self.is_join {
                true => maximum.filter(|_| is_sufficient).unwrap_or(0),
                false => summarize_replies(replies),
            }));
        }
        results.sort_unstable();
        results.dedup();
        results
    }
}
