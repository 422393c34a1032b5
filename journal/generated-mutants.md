# Generated mutants

## Problem

`mutations.toml` shows that the scenarios catch the bugs that their author listed. Of 13 further mutations, the nightly
suite missed 8. Nothing told a user how much of a protocol their scenarios constrain.

## How to build a mutant

Times are from one run each, on 8 cores of an AMD EPYC virtual machine, in the release profile, with Pavane already built.

| Option | Build time | Remarks |
|---|---|---|
| cargo-mutants, `--in-place`, 13 mutants of `lease` | 6 to 8 s for each viable one, 1 s for each of 2 unviable ones | It sees nothing inside `choreography!`: 128 mutants of `lease`, against our 205. It builds `cargo test`, not the checker |
| Mutant schemata: every mutant behind a run-time test, in one copy | 13 s for 79 mutants under the checker of `lease`; 22 s for 717 under that of `metastore`, including a failed build | Chosen. At 7 s each, the 717 would take 84 minutes |

Quorums, exchanged `match` arms and volatile procedures change the projection, so they use the overlay of
`pavane check --mutations`, one build each: 6 of 725 mutants needed that. A volatile field uses `--volatile-field`.

- The schemata are insertions into the source text without line breaks, so traces and errors keep their lines.
- The selected index is a static of the crate `pavane`, which is set before the checker starts. A static in the user's
  crate would be watched, and would serialize all steps.
- The generator has no types. An error of rustc inside a replacement makes that mutant unviable. Any other error moves the
  innermost enclosing mutant to a build of its own, and the build is repeated.

## How to run it

A survivor costs a whole suite, and more than half of the mutants survived at first. So the run without a mutant records which mutants
would have given another value, and a mutant runs only in those scenarios. That decided 110 of the 608 mutants of `metastore`
without any run. To allow it, a forced condition is still evaluated (`x || true`).

Scenarios are ordered by catches for each second, with the rate over all mutants as the prior of the rate in one function. The
gain of that order was not measured by itself. A mutant that removes a loop's bound is the worst case: it reaches the time limit in every
scenario, and two of them were still running after 10 minutes in the log's suite.

`--time-limit 2` is not free. Of 101 survivors of the log outside `health.rs`, the uncut suite caught 8. They count as caught below.
The other crates, where few scenarios are cut off, were not run again.

## Results

All of `lease`, and `--sample 240` of the others, under the quick suites of the crate and its dependents (the log only under
its own). "After" ran only the survivors, on a slightly later commit; 6 mutants that had disappeared or did not finish are left out.
A survivor counts as breaking a promise unless it is explained in `survivors.toml`, and so does every caught mutant. The labels are
model-labelled, mostly from the function and the change alone. Six mutants labelled harmless were later caught.

| Crate | Viable | Caught before | Caught after | Explained | Unexplained | Share before | Share after |
|---|---|---|---|---|---|---|---|
| `lease` | 205 | 99 | 146 | 34 | 25 | 58% | 85% |
| `sequencer` | 239 | 138 | 167 | 36 | 36 | 68% | 82% |
| `two-phase-commit` | 237 | 102 | 134 | 60 | 43 | 58% | 76% |
| `replicated-log` | 231 | 103 | 112 | 95 | 24 | 76% | 82% |
| `metastore` | 239 | 84 | 130 | 78 | 31 | 52% | 81% |
| `shard-store` | 237 | 102 | 142 | 33 | 62 | 50% | 70% |
| All | 1,388 | 628 | 831 | 336 | 221 | 60% | 79% |

For 182 of the 831, the first violation was only a `sometimes` property or a request that was no longer reached.

The new scenarios were written with those survivors in view. On a second sample (`--sample 80 --seed 1` of the five larger
crates, without the mutants of the first), 159 of 281 viable mutants were caught, and 50 survivors were labelled as breaking a
promise: 76%. The target of 95% is missed.

What the survivors showed:

- Linearizability accepts any refusal. With `from == 0` made true, every `read_log` was refused, and the suite passed.
  Scenarios now prescribe responses where no fault explains a refusal.
- Small workloads reach no page boundary, limit, full window or table growth. Those need no second ordering, so they are
  scripts in the setup, which cost one state each.
- No scenario of the lease observed the answer to a renewal.
- An invariant that calls the mutated function goes blind with it: "a shard watches its leases" passed with an empty `list_keys`.
- A first `transaction-after-timeout` forbade refusals, and failed on the original. Without a clock, every retry can time
  out before the first attempt's part expires. That is permitted, so the scenario now requires a second attempt and no remaining state.

No survivor revealed a bug in a protocol.

## Unexplained survivors

| Crate | File | Functions |
|---|---|---|
| `lease` | `grantor.rs` | `renew_leases` (2) |
| `lease` | `holder.rs` | `select_coordinators`, `get_transfer_timeout` (3), `add_grant` (2), `schedule_cycle` (2), `begin_cycle` (2), `begin_attempt` (2), `handle_confirmation` (2) |
| `lease` | `lib.rs` | `restart_timers`, `confirm_leases` (2), `submit_transfer` (2), `hand_off` |
| `lease` | `relay.rs` | `get_delay_ms` (2), `join_round` |
| `sequencer` | `comparison.rs` | `begin_recovery`, `handle_report`, `raise_log_start`, `add_claim` (3), `create_record`, `compare_claim`, `can_continue_slices`, `find_session`, `adopt_claims` (2) |
| `sequencer` | `contact.rs` | `begin_ping` (5), `set_lost` |
| `sequencer` | `health.rs` | `into_problem`, `may_refuse`, `handle_probe` (2) |
| `sequencer` | `lib.rs` | `start_subscriber`, `check_contact` (2) |
| `sequencer` | `session.rs` | `restore_transactions` (2), `begin_recovery`, `get_health` |
| `sequencer` | `source.rs` | `set_log_start` (3), `request_abort`, `take_slice`, `handle_slice` |
| `sequencer` | `subscriber.rs` | `handle_notice` |
| `two-phase-commit` | `backoff.rs` | `is_retry`, `count_failure`, `get_reply_timeout`, `scale_busy_limit` |
| `two-phase-commit` | `claims.rs` | `remove_claim` |
| `two-phase-commit` | `global_log.rs` | `open_archive` (3), `update_archive`, `age_archive` (2), `find_archived_positions`, `request_log`, `has_loaded_log` (2), `request_entries`, `convert_log` |
| `two-phase-commit` | `lib.rs` | `Participant`, `commit_on_shard` (4), `commit_across_shards`, `load_entries` |
| `two-phase-commit` | `locks.rs` | `notify_key`, `is_current`, `find_blocker` (2), `is_released` |
| `two-phase-commit` | `participant.rs` | `migrate_parts`, `restore_state`, `check_attempt`, `apply_local_commit`, `abort_part`, `apply_slices` (5) |
| `two-phase-commit` | `undo.rs` | `push`, `drop_oldest` (3) |
| `replicated-log` | `leader.rs` | `add_status` (2) |
| `replicated-log` | `protocol.rs` | `request_votes`, `become_leader`, `recover` (2) |
| `replicated-log` | `replica/catch_up.rs` | `push_append`, `end_pull` |
| `replicated-log` | `replica/election.rs` | `begin_grace_period`, `observe_leader`, `can_accept_nomination`, `grant_pre_vote`, `grant_recovery` (2) |
| `replicated-log` | `replica/log.rs` | `has_current_entry`, `matches_leader`, `find_term_end` |
| `replicated-log` | `replica/recovery.rs` | `allows_recovery` |
| `replicated-log` | `replica/rejoin.rs` | `can_request_admission`, `report_status` |
| `replicated-log` | `replica/replication.rs` | `apply_entries`, `supply_entries` (3) |
| `metastore` | `batch.rs` | `answer_requests` |
| `metastore` | `contended.rs` | `take_prepared_commits` |
| `metastore` | `lib.rs` | `run_batch`, `query_snapshot` (4), `watch_contact`, `recover_leases` |
| `metastore` | `log_page.rs` | `merge_pages` (3), `describe_schema` |
| `metastore` | `query.rs` | `split_query`, `answer_query`, `plan_extension`, `merge_keys` |
| `metastore` | `query_pacer.rs` | `start_query` |
| `metastore` | `routing.rs` | `find_tag` (2), `compute_shard_index` (2), `list_shard_indices`, `find_home`, `verify_shards`, `admit_commit` |
| `metastore` | `scan_page.rs` | `count_fitting_elements`, `find_last_fitting`, `new` |
| `metastore` | `storage_node.rs` | `get_successor`, `schedule_lost_leases` |
| `shard-store` | `apply.rs` | `apply_record` |
| `shard-store` | `archive/mod.rs` | `iter_spans` |
| `shard-store` | `archive/reader.rs` | `get_next_index`, `add_entries`, `cache_span` (2), `visit_commits`, `add_changes` (2), `add_runs` |
| `shard-store` | `archive/writer.rs` | `new` (2), `update_archive` (2), `observe_state` (6), `advance_time` (3), `encode_runs` |
| `shard-store` | `arena.rs` | `pop_free_index` |
| `shard-store` | `checkpoint.rs` | `get_due_phase`, `write_elements`, `apply_chunk` |
| `shard-store` | `clients.rs` | `raise_floor` |
| `shard-store` | `compression.rs` | `convert_text` |
| `shard-store` | `content_hash.rs` | `hash_writes`, `shorten_hash` |
| `shard-store` | `forgotten.rs` | `may_contain` (2), `insert_with_limit`, `has_hash` (2), `insert_hash` |
| `shard-store` | `history.rs` | `merge_histories`, `open_payload`, `drop_prefix` |
| `shard-store` | `key_index.rs` | `seek`, `remove` |
| `shard-store` | `key_table.rs` | `set_entry`, `free_slot`, `visit_entries` (2) |
| `shard-store` | `legacy_outcomes.rs` | `drop_prefix`, `apply_eviction`, `migrate_outcomes` (3) |
| `shard-store` | `lib.rs` | `take_changes`, `begin_rebuild` |
| `shard-store` | `outcome_queue.rs` | `rehash_elements` (2), `push_back` |
| `shard-store` | `partition.rs` | `get_tag` |
| `shard-store` | `record.rs` | `write_long_integer`, `convert_legacy_payload`, `read_change` |
| `shard-store` | `retries.rs` | `migrate_outcomes` |
