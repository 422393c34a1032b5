//! Compares the history of a new leader of the sequencer with the watermarks of the running members.
//!
//! A machine that was resumed from a snapshot can elect a leader that lacks cuts, without a recovery. And a recovery hears
//! only from the sources, which may have lost the same cuts.

use crate::comparison::REMEDY;
use crate::{HistoryStatus, Sequencer, Source, Subscriber, Verification};
use pavane::{Watermark, prelude::*};

const ANNOUNCED: Signal = Signal::new("sequencer.announced");

impl Sequencer {
    /// In a recovery, the claims have the evidence of the sources.
    pub(crate) fn begin_announcement(&mut self, context: &Context) {
        if self.skips_evidence.0 {
            return;
        }
        self.is_announcing = true;
        self.unanswered_subscribers = context.list_members::<Subscriber>();
        let mut members = self.unanswered_subscribers.map_members(|_| ());
        if self.has_recovered() {
            let sources = context.list_members::<Source>().map_members(|_| ());
            members.merge(&sources, |(), ()| ());
        } else if self.has_new_operator_time() {
            self.loss.set(None);
        }
        self.uncompared_members = members.list_members();
    }

    pub(crate) fn end_announcement(&mut self, context: &mut Context) {
        self.is_announcing = false;
        context.notify(ANNOUNCED);
    }

    /// Holds once every member's watermarks are compared, or the wait for them has timed out.
    pub(crate) fn has_announced(&self) -> Condition {
        ANNOUNCED.until(!self.is_announcing)
    }

    pub(crate) fn can_create_cut(&self) -> bool {
        !self.is_announcing && self.loss.is_none()
    }

    /// A member that has left the cluster never answers.
    pub(crate) fn forget_retired_members(&mut self, context: &Context) {
        let (sources, subscribers) = (
            context.list_members::<Source>(),
            context.list_members::<Subscriber>(),
        );
        for members in [
            &mut self.uncompared_members,
            &mut self.unanswered_subscribers,
        ] {
            *members = members
                .select_members(|member| sources.contains(member) || subscribers.contains(member));
        }
    }

    pub(crate) fn list_uncompared_sources(&self, context: &Context) -> MemberSet {
        (context.list_members::<Source>())
            .select_members(|source| self.uncompared_members.contains(source))
    }

    /// Handles the `watermarks` that `member` has received. A client's must not get here, since they may be invalid.
    pub(crate) fn compare_watermarks(
        &mut self,
        member: Member,
        watermarks: &[Watermark],
        context: &mut Context,
    ) {
        self.uncompared_members.remove(member);
        // The recovery after an operator's command continues with these disks, whatever they lack.
        if self.has_recovered() || !self.has_new_operator_time() {
            for &watermark in watermarks {
                self.detect_loss(member, watermark, context);
            }
        }
    }

    /// Stops the sequencer durably if its history lacks `watermark`, and no operator has discarded that.
    pub(crate) fn detect_loss(
        &mut self,
        member: Member,
        watermark: Watermark,
        context: &mut Context,
    ) {
        if self.classify_watermark(watermark) == HistoryStatus::Lost {
            self.record_loss(member, "cut", context);
        }
    }

    /// The same for the session with `number` that `source` has in `epoch`. A grant raises no watermark.
    pub(crate) fn detect_lost_session(
        &mut self,
        source: Member,
        epoch: RecoveryId,
        number: u64,
        context: &mut Context,
    ) {
        if self.has_recovered()
            && epoch == self.recovery_id
            && number > self.get_session_number(source)
        {
            self.record_loss(source, "session", context);
        }
    }

    fn record_loss(&mut self, member: Member, kind: &str, context: &mut Context) {
        if self.loss.is_none() {
            let name = context.format_member(member);
            self.loss.set(Some(format!(
                "the sequencer is behind {name}: its data is lost or an older copy ({name} has seen a {kind} that it lacks). {REMEDY}"
            )));
            context.set_problem(self.get_health(context).into_problem());
        }
    }

    /// Returns the answer to the compared `watermarks` of `subscriber`, if the sequencer serves.
    pub(crate) fn create_verification(
        &mut self,
        subscriber: Member,
        watermarks: Vec<Watermark>,
    ) -> Option<Verification> {
        self.is_serving().then(|| {
            self.unanswered_subscribers.remove(subscriber);
            let (intact, discarded) = (watermarks.into_iter()).partition(|&watermark| {
                self.classify_watermark(watermark) == HistoryStatus::Intact
            });
            Verification {
                intact,
                discarded,
                current: self.get_watermark(),
            }
        })
    }
}
