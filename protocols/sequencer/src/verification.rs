//! A subscriber keeps its watermarks as evidence, and uses another epoch only once the sequencer has verified them.

use crate::Subscriber;
use crate::epochs::COUNTS_PER_TERM;
use pavane::{Watermark, prelude::*};

pub(crate) const VERIFIED: Signal = Signal::new("subscriber.verified");

/// The length of each list of a [`WatermarkState`] beyond which its oldest element is dropped.
const MAX_WATERMARK_COUNT: usize = 8;

/// The watermarks of one subscriber.
#[pavane::data]
#[derive(Default)]
pub struct WatermarkState {
    /// The highest one of the epoch in use, or none before the first.
    current: Watermark,
    /// The unverified ones that a later term has superseded. Its higher counts do not show that it continues them.
    superseded: Vec<Watermark>,
    /// Verified ones of earlier epochs, in which a source without a new session still answers.
    ended: Vec<Watermark>,
    /// Those that wait for a verification.
    pending: Vec<Watermark>,
    /// Starts `report_watermarks`.
    pub(crate) is_report_due: bool,
}

/// The sequencer's answer to the watermarks of a subscriber, none of which is lost.
#[pavane::data]
pub struct Verification {
    pub(crate) intact: Vec<Watermark>,
    pub(crate) discarded: Vec<Watermark>,
    /// The end of the history.
    pub(crate) current: Watermark,
}

/// Covers the answers of several sources. It is `None` if they are in different epochs.
#[pavane::data]
#[derive(Copy)]
pub struct CommonWatermark(pub Option<Watermark>);

impl Join for CommonWatermark {
    fn join(self, other: Self) -> Self {
        Self((self.0.zip(other.0)).and_then(|(own, other)| own.select_later(other)))
    }
}

fn add_watermark(watermarks: &mut Vec<Watermark>, watermark: Watermark) {
    if !watermarks.contains(&watermark) {
        if watermarks.len() == MAX_WATERMARK_COUNT {
            watermarks.remove(0);
        }
        watermarks.push(watermark);
    }
}

/// Keeps the highest watermark of each epoch.
fn raise_watermark(watermarks: &mut Vec<Watermark>, watermark: Watermark) {
    match (watermarks.iter_mut()).find(|other| other.epoch == watermark.epoch) {
        Some(other) => other.count = other.count.max(watermark.count),
        None => add_watermark(watermarks, watermark),
    }
}

impl WatermarkState {
    pub(crate) fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub(crate) fn take_report(&mut self) -> Vec<Watermark> {
        self.is_report_due = false;
        [
            &[self.current][..],
            &self.superseded,
            &self.ended,
            &self.pending,
        ]
        .concat()
    }

    /// Whether `watermark` belongs to the epoch in use, or waits for a verification.
    pub(crate) fn is_current_or_pending(&self, watermark: Watermark) -> bool {
        self.current.epoch == watermark.epoch
            || (self.pending.iter()).any(|pending| pending.epoch == watermark.epoch)
    }

    fn is_verified(&self, watermark: Watermark) -> bool {
        self.current.select_later(watermark).is_some()
            || (self.ended.iter()).any(|&ended| ended.select_later(watermark) == Some(ended))
    }

    /// Has no effect if `watermark` belongs to another epoch.
    fn raise_current(&mut self, watermark: Watermark) {
        if let Some(later) = self.current.select_later(watermark) {
            if !self.current.is_none() && later.count - self.current.count >= COUNTS_PER_TERM / 2 {
                add_watermark(&mut self.superseded, self.current);
            }
            self.current = later;
        }
    }

    fn add_verification(&mut self, verification: &Verification) {
        let is_answered = |watermark: &Watermark| {
            verification.intact.contains(watermark) || verification.discarded.contains(watermark)
        };
        if self.current.epoch != verification.current.epoch {
            if !is_answered(&self.current) {
                // It has risen since the report, or the answer is from an earlier epoch.
                return;
            }
            self.current = Watermark::default();
        }
        self.raise_current(verification.current);
        for watermarks in [&mut self.superseded, &mut self.ended, &mut self.pending] {
            watermarks.retain(|watermark| !is_answered(watermark));
        }
        self.pending
            .retain(|watermark| watermark.epoch != self.current.epoch);
        for &watermark in &verification.intact {
            if !self.is_verified(watermark) {
                raise_watermark(&mut self.ended, watermark);
            }
        }
    }
}

impl Subscriber {
    /// Returns whether this subscriber may reveal an answer with `watermark`, and if so keeps that as evidence.
    /// Otherwise it asks the sequencer, and the caller waits for [`Self::is_verified`] or drops the answer.
    #[inline]
    pub fn accept_watermark(&mut self, watermark: Watermark) -> bool {
        if self.skips_evidence.0 {
            return true;
        }
        let state = &mut self.watermarks;
        let is_verified = state.is_verified(watermark);
        if is_verified {
            state.raise_current(watermark);
        } else {
            state.is_report_due |= !state.has_pending();
            raise_watermark(&mut state.pending, watermark);
        }
        is_verified
    }

    /// Like [`Self::accept_watermark`]. The responses of this step carry an accepted `watermark`.
    pub fn use_watermark(&mut self, watermark: Watermark, context: &mut Context) -> bool {
        let is_accepted = self.accept_watermark(watermark);
        if is_accepted {
            context.raise_watermark(watermark);
        }
        is_accepted
    }

    /// Holds once [`Self::accept_watermark`] would accept `watermark`.
    pub fn is_verified(&self, watermark: Watermark) -> Condition {
        VERIFIED.until(self.watermarks.is_verified(watermark))
    }

    pub(crate) fn handle_verification(
        &mut self,
        verification: Verification,
        context: &mut Context,
    ) {
        self.watermarks.add_verification(&verification);
        context.notify(VERIFIED);
        self.release_notices(context);
    }
}
