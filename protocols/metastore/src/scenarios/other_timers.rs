//! The scenarios that stay quick with a start of any further timer, or with any further timeout. The others omit
//! those (journal/bugs/unstarted-timer-passes.md).

use pavane::checker::prelude::*;

#[rustfmt::skip]
const NAMES_WITH_START: &[&str] = &[
    "accepted-loss-after-move", "aged-outcomes", "archived-log", "assigned-expiry", "assigned-handoff",
    "assigned-release", "assignment-without-sequencer", "batch-of-reads", "cancellation-with-old-shard",
    "condition-after-transaction", "conflict-in-real-time", "deletion-at-full-shard", "deletion-in-real-time",
    "expired-transaction-versions", "expired-versions", "former-owner-with-old-disk", "full-outcome-window",
    "gateway-after-undone-move", "generation-without-groups", "handover-with-one-reader", "imported-version",
    "large-values", "late-assignment-after-restart", "late-first-attempt", "late-release", "lease-after-move",
    "lease-lifecycle", "lease-refusals", "limited-reads", "limits", "listing-with-timeouts",
    "move-with-sequencer-failover", "outcomes-after-repeated-imports", "outcomes-of-two-source-shards", "pages",
    "put-after-timeout", "put-of-several-keys", "puts-in-real-time", "query-after-timeout", "read-across-failover",
    "read-after-transaction", "read-of-deletion", "reassignment-after-expiry", "refusals", "renewal-after-timeout",
    "repeated-cancellation", "request-after-cancellation", "requests-after-move", "retries-and-failover",
    "retry-across-groups-after-move", "retry-at-full-shard", "retry-below-floor-of-target", "retry-during-move",
    "retry-without-position", "reused-ids-at-another-home", "routed-retry-below-floor", "scan-beside-changed-keys",
    "scan-between-transaction-and-put", "scan-of-changed-keys", "scan-of-first-key", "scan-on-congested-link",
    "shared-snapshot", "silent-former-owner", "transaction-at-full-shard", "trimmed-log",
];

#[rustfmt::skip]
const NAMES_WITH_TIMEOUT: &[&str] = &[
    "accepted-loss-after-move", "archived-log", "assigned-release", "batch-of-reads", "condition-after-transaction",
    "deletion-in-real-time", "former-owner-with-old-disk", "gateway-after-undone-move", "handover-with-one-reader",
    "lost-contact", "put-after-transaction", "read-across-failover", "read-after-transaction", "read-of-deletion",
    "reassignment-after-expiry", "renewal-during-move", "request-after-cancellation", "requests-after-move",
    "retention", "retries-and-failover", "retry", "retry-across-groups-after-move", "retry-below-floor-of-target",
    "scan-beside-changed-keys", "scan-between-transaction-and-put", "scan-during-move", "scan-of-first-key",
    "scan-of-hidden-keys", "silent-former-owner",
];

pub(super) fn allow_other_timers(mut scenario: Scenario) -> Scenario {
    if NAMES_WITH_START.contains(&scenario.get_name()) {
        // Without a change of the groups, the first round of the balancer only multiplies the states.
        scenario = (scenario.limit_other_starts(1)).limit_starts("balance_shards", 0);
    }
    if NAMES_WITH_TIMEOUT.contains(&scenario.get_name()) {
        scenario = scenario.limit_other_timeouts(1);
    }
    scenario
}
