//! The scenarios that stay quick with a start of any further timer, or with any further timeout. The others omit
//! those (journal/bugs/unstarted-timer-passes.md).

use pavane::checker::prelude::*;

#[rustfmt::skip]
const NAMES_WITH_START: &[&str] = &[
    "acceptance-without-loss", "accepted-loss-of-term", "accepted-loss-of-transaction", "accepted-source-loss",
    "acknowledged-slices", "append-across-acceptance", "dropped-slice", "emptied-writer", "evidence-of-intact-disks",
    "expired-vote", "failover-to-forked-writer", "failover-to-old-disk", "failover-to-replaced-session",
    "failover-with-session", "failover-without-session", "first-probe", "forked-sequencer", "forked-writer",
    "healthy-probe", "late-grant", "log-start", "loss-after-acceptance", "lost-messages", "new-client-after-loss",
    "probe", "recovering-writer", "refused-requests", "reordered-notices", "repeated-announcement", "repeated-claim",
    "repeated-end-of-sessions", "repeated-grant", "sequencer-failover-to-old-disk", "session-after-writer-restart",
    "silent-writer", "slice-before-abort", "slow-probe", "slow-writer", "unanswered-pings", "unproven-entry",
    "unstored-grant", "versions-after-clock-step", "versions-after-loss", "versions-after-recovery",
    "vote-of-lost-part", "watermark-of-earlier-epoch", "witnessed-restart",
];

#[rustfmt::skip]
const NAMES_WITH_TIMEOUT: &[&str] = &[
    "absent-writer-3", "acceptance-without-loss", "accepted-loss-of-term", "accepted-loss-of-transaction",
    "accepted-source-loss", "acknowledged-slices", "announced-term", "append-across-acceptance", "append-across-copy",
    "diverged-histories", "dropped-slice", "emptied-writer", "failover-to-forked-writer", "failover-to-old-disk",
    "failover-with-session", "failover-without-session", "forked-sequencer", "forked-watermark", "forked-writer",
    "forked-writer-after-refusal", "healthy-probe", "intact-disks", "log-start", "loss-after-acceptance",
    "lost-change", "new-client-after-loss", "old-writer", "probe", "proposal-of-lost-history", "read-from-old-writer",
    "recovering-writer", "refused-requests", "reordered-notices", "repeated-claim", "repeated-end-of-sessions",
    "repeated-grant", "replaced-entry", "session-after-writer-restart", "sessions-after-sequencer-restart",
    "slice-before-abort", "start-after-acceptance", "unproven-entry", "unstored-grant", "versions-after-clock-step",
    "versions-after-loss", "versions-after-recovery", "watermark-of-earlier-epoch", "witnessed-restart",
    "witnessed-rollback", "writer-restart",
];

pub(super) fn allow_other_timers(mut scenario: Scenario) -> Scenario {
    if NAMES_WITH_START.contains(&scenario.get_name()) {
        scenario = scenario.limit_other_starts(1);
    }
    if NAMES_WITH_TIMEOUT.contains(&scenario.get_name()) {
        scenario = scenario.limit_other_timeouts(1);
    }
    scenario
}
