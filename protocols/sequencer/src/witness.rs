//! A subscriber reveals the positions of a cut only once some source, its *witness*, has stored that cut or a later one.
//!
//! Otherwise the sequencer's disks alone would have the cut, and their rollback would look like a crash before it.

use crate::{CutNotification, Source, Subscriber, Verdict};
use pavane::{Watermark, prelude::*};
use std::collections::VecDeque;

const STORED: Signal = Signal::new("subscriber.stored");

/// The time without a confirmation after which a subscriber forwards a cut. It doubles with each attempt.
const FORWARD_DELAY: Duration = Duration::from_millis(20);
const MAX_FORWARD_DELAY: Duration = Duration::from_millis(320);
/// The number of sources in the first attempt. It also doubles.
const FORWARD_SOURCE_COUNT: usize = 4;
/// Beyond this many notices, the oldest counts as lost.
const MAX_NOTICE_COUNT: usize = 1024;

/// The cuts that a subscriber has received before their confirmation.
#[pavane::data]
#[derive(Default)]
pub struct UnstoredCuts {
    /// The latest cut that a source has stored.
    stored: Watermark,
    /// The latest cut that is needed, unless `stored` covers it.
    pub(crate) awaited: Watermark,
    notices: VecDeque<CutNotification>,
    /// The runs of `forward_cut` since `stored` has last risen.
    attempt_count: u32,
}

impl UnstoredCuts {
    fn is_stored(&self, watermark: Watermark) -> bool {
        self.stored.select_later(watermark) == Some(self.stored)
    }
}

impl CutNotification {
    fn has_position(&self) -> bool {
        let is_committed =
            |(_, verdict): &(_, Verdict)| matches!(verdict, Verdict::Committed { .. });
        !self.runs.is_empty() || self.verdicts.iter().any(is_committed)
    }
}

impl Source {
    /// Whether the cut of `watermark` belongs to this source's history. The conditions are those of a slice.
    pub fn can_witness(&self, watermark: Watermark) -> bool {
        self.has_session_with(watermark.epoch) && !self.needs_comparison
    }

    pub(crate) fn store_watermark(&mut self, watermark: Watermark, context: &mut Context) {
        let later = self.witnessed.select_later(watermark).unwrap_or(watermark);
        if later != *self.witnessed {
            self.witnessed.set(later);
            self.publish_evidence(context);
        }
    }

    /// Returns whether the first `count` entries have positions, and if so stores their cut, unless its slice was taken.
    /// Call it in the step that reveals their writes or positions.
    #[inline]
    pub fn reveal_entries(&mut self, count: u64, context: &mut Context) -> bool {
        let is_covered = count <= self.get_covered_count();
        if is_covered && count > self.applied.count {
            self.store_watermark(self.get_received_watermark(), context);
        }
        is_covered
    }
}

impl Subscriber {
    /// Handles `notice` at once, or holds it until its epoch is verified and its cut is stored.
    pub(crate) fn receive_notice(&mut self, notice: CutNotification, context: &mut Context) {
        let is_accepted = self.accept_watermark(notice.watermark);
        self.cut_number = self.cut_number.max(notice.cut);
        if is_accepted && self.can_release(&notice) {
            return self.handle_notice(&notice, context);
        }
        self.expect_cut(notice.watermark, context);
        let notices = &mut self.unstored_cuts.notices;
        if notices.len() == MAX_NOTICE_COUNT {
            notices.pop_front();
        }
        notices.push_back(notice);
    }

    fn can_release(&self, notice: &CutNotification) -> bool {
        !notice.has_position() || self.is_stored(notice.watermark).is_ready()
    }

    /// Makes `forward_cut` run until a source has stored the cut of `watermark`.
    pub(crate) fn expect_cut(&mut self, watermark: Watermark, context: &Context) {
        if !self.is_stored(watermark).is_ready() {
            let cuts = &mut self.unstored_cuts;
            cuts.awaited = cuts.awaited.select_later(watermark).unwrap_or(watermark);
            if !self.forward_timer.is_set() {
                self.forward_timer.set(FORWARD_DELAY, context);
            }
        }
    }

    pub(crate) fn is_stored(&self, watermark: Watermark) -> Condition {
        STORED.until(self.skips_evidence.0 || self.unstored_cuts.is_stored(watermark))
    }

    /// Records that a source has stored the cut of `watermark`.
    pub(crate) fn confirm_cut(&mut self, watermark: Watermark, context: &mut Context) {
        let cuts = &mut self.unstored_cuts;
        if !cuts.is_stored(watermark) {
            (cuts.stored, cuts.attempt_count) = (watermark, 0);
            self.forward_timer.set(FORWARD_DELAY, context);
            context.notify(STORED);
            self.release_notices(context);
        }
    }

    /// Handles the held notices that may be revealed, and drops those of an ended epoch, which no source would store.
    pub(crate) fn release_notices(&mut self, context: &mut Context) {
        for _ in 0..self.unstored_cuts.notices.len() {
            let notice = (self.unstored_cuts.notices.pop_front()).expect("the loop counts them");
            if self.is_verified(notice.watermark).is_ready() && self.can_release(&notice) {
                self.accept_watermark(notice.watermark);
                self.handle_notice(&notice, context);
            } else if self.watermarks.is_current_or_pending(notice.watermark) {
                self.unstored_cuts.notices.push_back(notice);
            }
        }
        let cuts = &mut self.unstored_cuts;
        if cuts.is_stored(cuts.awaited) || !self.watermarks.is_current_or_pending(cuts.awaited) {
            (cuts.awaited, cuts.attempt_count) = Default::default();
            self.forward_timer.cancel();
        }
    }

    /// Returns the receivers of an attempt of `forward_cut`, and schedules the next.
    pub(crate) fn begin_forwarding(&mut self, context: &mut Context) -> MemberSet {
        let factor = 1 << self.unstored_cuts.attempt_count.min(16);
        self.unstored_cuts.attempt_count += 1;
        let delay = (2 * FORWARD_DELAY * factor).min(MAX_FORWARD_DELAY);
        self.forward_timer.set(delay, context);
        // The evidence of a source ends with its retirement.
        let leaving_sources = context.list_leaving_members::<Source>();
        let mut sources = (context.list_members::<Source>())
            .select_members(|source| !leaving_sources.contains(source));
        let source_count = FORWARD_SOURCE_COUNT * factor as usize;
        if sources.len() <= source_count {
            return sources;
        }
        let choose_source = |_| {
            let source = context.choose_member(&sources);
            sources.remove(source);
            source
        };
        (0..source_count).map(choose_source).collect()
    }
}
