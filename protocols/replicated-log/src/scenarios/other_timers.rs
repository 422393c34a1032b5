//! The scenarios that stay quick with a start of any further timer, or with any further timeout. The others omit
//! those (journal/bugs/unstarted-timer-passes.md).

use pavane::checker::prelude::*;

#[rustfmt::skip]
const NAMES_WITH_START: &[&str] = &[
    "bootstrap-1", "damaged-and-emptied-3", "damaged-tail-3", "deferred-apply-and-election-2", "dropped-terms-2",
    "emptied-group-3", "emptied-twice-1", "export-with-expired-pin-1", "export-with-released-pin-1",
    "late-recovery-votes-2", "late-votes-3", "partial-recovery-needs-acceptance-5", "probe-3",
    "proof-before-recovery-3", "ranked-bootstrap-3", "rebuild-3", "rebuild-ends-3", "recorded-recovery-2",
    "recovery-timeout-3", "registered-admission-3", "restarted-candidate-3", "restarted-minority-3",
    "restore-beside-empty-disk-2", "resumption-after-loss-3", "resumption-before-recovery-3", "salvaged-competitor",
    "transfer-3", "transfer-with-timeout-3", "two-transfers-3", "witness-read-3",
];

#[rustfmt::skip]
const NAMES_WITH_TIMEOUT: &[&str] = &[
    "accepted-mixed-backups-2", "accepted-old-disks-2", "accepted-partial-checkpoint-2", "admission-without-append-3",
    "bootstrap-2", "bootstrap-3", "catch-up-3", "cold-restart-1", "cold-restart-2", "cold-restart-3",
    "corrupt-majority-3", "deferral-to-rank-zero-2", "deferred-apply-2", "election-after-recovery-3",
    "emptied-after-acceptance-3", "emptied-group-3", "emptied-majority-3", "export-1", "failed-minority-3",
    "failed-minority-5", "gap-before-backlog-3", "hold-3", "late-victory-1", "late-votes-3", "lost-disk-3",
    "lost-round-3", "old-disk-during-recovery-3", "older-backup-3", "one-wrong-clock-3",
    "partial-recovery-with-lost-disks-5", "partial-recovery-without-longest-log-5", "partial-restore-3",
    "partly-accepted-loss-3", "pipelined-hold-3", "pipelined-reads-3", "pipelined-transfer-3",
    "proof-before-recovery-3", "ranked-bootstrap-3", "ranked-election-3", "read-3", "rebuild-ends-3",
    "recorded-recovery-2", "registered-admission-3", "reordered-appends-2", "replacement-3",
    "replacement-and-election-3", "replacement-and-old-disk-3", "replacement-in-recovery-3", "restarted-candidate-3",
    "restore-beside-empty-disk-2", "resumption-3", "resumption-after-recovery-3", "resumption-before-recovery-3",
    "resumption-between-votes-3", "salvaged-competitor", "superseded-in-recovery-3", "superseded-probe-3",
    "superseded-vote-3", "superseded-vote-with-witness-3", "transfer-with-timeout-3", "unmarked-emptied-majority-3",
    "unverified-majority-3", "witness-adoption-progress-3", "witness-failed-minority-3", "witness-failed-minority-5",
    "witness-rejoin-3", "witness-release-3", "witness-rounds-3",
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
