//! The settings of a search that follow from the flags of `pavane check`.

use super::{CheckArguments, Reduction};
use crate::search::Reductions;

/// Under `ulimit -v`, the stacks of the threads take at most a quarter of the remaining address space.
pub(super) fn get_thread_count(arguments: &CheckArguments) -> usize {
    let count_cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let stack_bytes = super::process::measure_memory().unmapped_bytes / 4;
    let limit = (stack_bytes / crate::search::WORKER_STACK_BYTES).max(1);
    (arguments.threads.map_or_else(count_cores, usize::from)).min(limit)
}

pub(super) fn get_reductions(arguments: &CheckArguments) -> Reductions {
    let is_on = |reduction| !arguments.disable.contains(&reduction);
    Reductions {
        hashing: is_on(Reduction::Hashing),
        symmetry: is_on(Reduction::Symmetry),
        dead_messages: is_on(Reduction::DeadMessages),
        deferral: is_on(Reduction::Deferral),
        deferred_views: is_on(Reduction::DeferredViews),
        stale_messages: is_on(Reduction::StaleMessages),
        sleep_sets: is_on(Reduction::SleepSets),
        source_sets: is_on(Reduction::SourceSets),
        subsumption: is_on(Reduction::Subsumption),
        held_replies: is_on(Reduction::HeldReplies),
        held_messages: is_on(Reduction::HeldMessages),
        pooled_replies: is_on(Reduction::PooledReplies),
        counted_quorums: is_on(Reduction::CountedQuorums),
        answered_messages: is_on(Reduction::AnsweredMessages),
        optional_ends: is_on(Reduction::OptionalEnds),
        collected_backups: is_on(Reduction::CollectedBackups),
        merged_groups: is_on(Reduction::MergedGroups),
        step_memo: is_on(Reduction::StepMemo),
        indexed_symmetry: is_on(Reduction::IndexedSymmetry),
        separate_leaders: is_on(Reduction::SeparateLeaders),
        counted_replies: is_on(Reduction::CountedReplies),
        inert_steps: is_on(Reduction::InertSteps),
        spent_budgets: is_on(Reduction::SpentBudgets),
        request_ids: is_on(Reduction::RequestIds),
        unused_nonces: is_on(Reduction::UnusedNonces),
        idle_collector: is_on(Reduction::IdleCollector),
    }
}
