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
- The generator has no types. An error of rustc moves the innermost enclosing mutant to a build of its own, and the build is
  repeated. Only [that build](bugs/viable-mutant-counts-as-unviable.md) shows that a mutant is unviable.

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

## Unexplained survivors of 0.4.0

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

## The survivors of the store's four crates

The ids of those survivors were not kept, so the selection is every sampled mutant of the functions above that still exists, and all of `locks.rs` and `slices.rs`.
docs/guide/mutants.md has the counts. No new random sample was taken, so they say nothing about the other mutants.

No scenario of `two-phase-commit` had two keys on one shard, or measured a step. `scenarios/lock_table.rs` and `scenarios/slices.rs` drive one shard's own code
without a coordinator, against a model of who may wait. Of 207 viable mutants of locks and slices, the earlier scenarios caught 89 within one second each,
and the 14 new ones, which take 3.5 s together, catch 71 more. Four mutants that had been explained as changing "only who waits" were caught, among them one that lets
a younger transaction wait for an older one. Those explanations are gone. No survivor revealed a bug in a protocol.

`pavane mutants` runs no tests. For this table its instrumented sources were built as test executables, and each test ran with each mutant that it reaches.
Four of these mutants ended the test by a signal, under limits of time and memory, instead of failing an assertion.

| Crate | Test | Functions whose mutants it catches, and no scenario was seen to |
|---|---|---|
| `lease` | `a_confirmation_for_a_released_lease_confirms_no_renewal_of_the_next` | `handle_confirmation`, `select_coordinators` |
| `lease` | `a_handoff_makes_four_quick_attempts_and_then_backs_off` | `get_transfer_timeout` |
| `lease` | `a_shard_whose_history_is_not_compared_confirms_no_token` | `renew_leases` |
| `lease` | `an_acquisition_leaves_a_dead_gateway` | `submit_transfer` |
| `lease` | `holders_keep_and_hand_off_their_leases_while_any_minority_of_gateways_is_dead` | `begin_attempt`, `begin_cycle` |
| `lease` | `holders_keep_their_leases_when_their_gateway_fails` | `schedule_cycle` |
| `lease` | `leases_that_expire_in_a_partition_are_reacquired_within_their_time_to_live` | `get_delay_ms`, `schedule_cycle` |
| `lease` | `the_renewals_of_one_message_are_confirmed_in_several_steps` | `renew_leases` |
| `lease` | `the_renewals_that_one_shard_misses_are_repeated_at_another_gateway` | `handle_confirmation` |
| `lease` | `transfers_outlast_their_outcomes` | `get_transfer_timeout` |
| `two-phase-commit` | `a_burst_of_large_puts_waits_at_the_gateways_and_is_not_shed` | `drop_oldest` |
| `two-phase-commit` | `a_commit_on_one_shard_waits_for_a_reservation` | `find_blocker`, `is_released` |
| `two-phase-commit` | `a_conflict_is_final_for_every_order_of_the_writes` | `check_attempt` |
| `two-phase-commit` | `a_full_disk_shortens_the_log_and_its_published_start` | `take_slices` |
| `two-phase-commit` | `a_hot_key_recovers_from_the_restart_of_each_shard_and_the_sequencer` | `commit_on_shard`, `run_bounded_step` |
| `two-phase-commit` | `a_large_slice_is_applied_in_bounded_steps_across_a_restart` | `apply_deferred_decisions`, `apply_slices`, `restore_parts`, `take_slices` |
| `two-phase-commit` | `a_lease_expires_after_crashes_during_fenced_writes` | `abort_parts_below_floor`, `restore_parts` |
| `two-phase-commit` | `a_new_leader_serves_the_keys_without_unordered_writes` | `restore_parts` |
| `two-phase-commit` | `a_read_skips_every_element_before_the_first_invisible_one` | `push` |
| `two-phase-commit` | `a_removed_claim_leaves_the_filter` | `remove_claim` |
| `two-phase-commit` | `a_retry_finds_its_position_among_conflicts_and_expiries` | `take_slices` |
| `two-phase-commit` | `a_transaction_commits_once_soon_after_a_failover_of_the_sequencer` | `find_request_holder` |
| `two-phase-commit` | `a_turn_takes_few_commits_with_many_keys` | `compute_weight` |
| `two-phase-commit` | `clients_that_time_out_in_every_round_all_commit` | `find_blocker` |
| `two-phase-commit` | `history_with_restarts_losses_and_delays_is_linearizable` | `abort_parts_below_floor` |
| `two-phase-commit` | `large_values_end_pages_early_and_bound_reads` | `convert_log` |
| `two-phase-commit` | `leases_that_are_dealt_to_other_nodes_directly_after_their_release_are_acquired_at_once` | `drop_oldest`, `push` |
| `two-phase-commit` | `leases_that_expire_in_a_partition_are_reacquired_within_their_time_to_live` | `apply_local_commit` |
| `two-phase-commit` | `overlapping_fenced_writes_starve_neither_a_handoff_nor_an_expiry` | `abort_part`, `commit_across_shards` |
| `two-phase-commit` | `requests_succeed_while_the_rounds_of_one_group_exceed_the_first_timeout` | `count_busy_attempt`, `get_reply_timeout`, `is_retry` |
| `two-phase-commit` | `the_attempts_at_a_silent_shard_end` | `commit_on_shard` |
| `two-phase-commit` | `the_byte_limit_drops_the_oldest_entries_and_leaves_newer_ones_their_time` | `drop_oldest`, `push` |
| `two-phase-commit` | `the_commits_before_the_start_of_the_archive_are_retained_as_long_as_its_first` | `age_archive`, `take_slices` |
| `two-phase-commit` | `the_gauge_of_the_first_position_includes_the_log_on_disk` | `convert_log`, `load_entries`, `open_archive`, `request_entries`, `request_log`, `restore_state`, `take_slices` |
| `two-phase-commit` | `the_undecided_parts_of_version_0_1_0_move_into_the_store` | `migrate_parts` |
| `two-phase-commit` | `wide_transactions_make_fewer_attempts_but_at_least_one` | `scale_busy_limit` |
| `two-phase-commit` | `without_the_sequencer_commits_are_unknown_and_settled_keys_are_readable` | `commit_on_shard` |
| `two-phase-commit` | `writers_of_one_key_delay_neither_each_other_nor_puts` | `iter_blocking_holders` |
| `metastore` | `a_page_of_the_log_has_one_entry_if_two_exceed_it` | `split_query` |
| `metastore` | `a_policy_that_returns_before_its_acknowledgement_is_kept` | `receive_policy` |
| `metastore` | `a_read_returns_exactly_its_limit_of_bytes` | `plan_extension` |
| `metastore` | `concurrent_long_scans_are_spread_over_time_and_delay_no_short_one` | `query_snapshot`, `start_query` |
| `metastore` | `gateways_that_are_all_cut_off_refuse_after_the_time_for_elections` | `admit_commit`, `has_requests`, `verify_shards` |
| `metastore` | `large_values_end_pages_early_and_bound_reads` | `read_answer` |
| `metastore` | `only_a_complete_nonempty_tag_counts` | `find_tag` |
| `metastore` | `sequential_keys_spread_evenly` | `compute_shard_index` |
| `metastore` | `shards_send_little_more_than_the_response` | `count_fitting_elements`, `new` |
| `metastore` | `the_shard_of_the_least_key_records_a_commit_without_writes` | `find_home` |
| `metastore` | `writers_of_one_key_delay_neither_each_other_nor_puts` | `take_prepared_commits` |
| `shard-store` | `a_batched_put_logs_little_beyond_its_value` | `push_back`, `rehash_elements` |
| `shard-store` | `a_client_that_version_0_2_0_evicted_stays_refused` | `apply_eviction`, `may_contain` |
| `shard-store` | `a_content_hash_keeps_its_stored_value_and_ignores_overwritten_writes` | `hash_writes`, `shorten_hash` |
| `shard-store` | `a_floor_of_version_0_2_0_covers_the_lower_ids_that_its_client_can_have_used` | `apply_chunk`, `migrate_outcomes` |
| `shard-store` | `a_full_cache_drops_only_its_oldest_spans` | `cache_span`, `iter_spans`, `observe_state` |
| `shard-store` | `a_full_disk_shortens_the_log_and_its_published_start` | `advance_time`, `merge_histories`, `set_entry` |
| `shard-store` | `a_legacy_payload_becomes_the_same_fragment` | `convert_legacy_payload`, `write_long_integer` |
| `shard-store` | `a_moved_entry_does_not_take_the_bucket_of_a_key_with_the_same_tag` | `free_slot` |
| `shard-store` | `a_new_leader_continues_the_open_span` | `add_entries`, `new`, `observe_state` |
| `shard-store` | `a_page_of_the_log_has_the_entries_of_slices_that_were_not_yet_applied` | `merge_histories`, `open_payload` |
| `shard-store` | `a_pass_under_load_writes_little_of_the_history` | `drop_prefix` |
| `shard-store` | `a_rebuild_keeps_the_index_of_an_empty_queue_of_outcomes` | `write_elements` |
| `shard-store` | `a_restarted_shard_starts_the_timers_of_its_leases_in_bounded_steps` | `free_slot`, `visit_entries` |
| `shard-store` | `a_retry_finds_its_position_among_conflicts_and_expiries` | `pop_free_index` |
| `shard-store` | `a_shard_without_commits_releases_its_entries` | `update_archive` |
| `shard-store` | `a_span_ends_at_its_size` | `take_changes` |
| `shard-store` | `arbitrary_compressed_changes_never_panic` | `convert_text` |
| `shard-store` | `changes_and_chunks_of_version_0_1_0_rebuild_the_store` | `apply_record`, `drop_prefix`, `migrate_outcomes`, `open_payload`, `read_change`, `remove`, `seek`, `set_entry` |
| `shard-store` | `clients_beyond_the_exact_limit_stay_refused_in_any_order_of_insertion` | `has_hash`, `insert_hash`, `insert_with_limit`, `may_contain` |
| `shard-store` | `hashes_are_equal_exactly_for_equal_meanings` | `hash_writes`, `shorten_hash` |
| `shard-store` | `integers_around_each_power_of_two_survive_their_encoding` | `write_long_integer` |
| `shard-store` | `leases_that_expire_in_a_partition_are_reacquired_within_their_time_to_live` | `seek` |
| `shard-store` | `payloads_share_segments_that_trimming_frees` | `drop_prefix`, `open_payload` |
| `shard-store` | `removals_free_their_blocks` | `remove` |
| `shard-store` | `replay_of_a_cycle_of_passes_rebuilds_the_store` | `begin_rebuild` |
| `shard-store` | `requests_in_any_order_are_recorded_or_expired_but_never_new` | `raise_floor` |
| `shard-store` | `retries_repeat_their_outcome_after_every_node_restarts` | `apply_record`, `convert_text` |
| `shard-store` | `short_lived_clients_keep_a_bounded_number_of_records_and_never_apply_twice` | `apply_chunk`, `has_hash`, `may_contain`, `push_back`, `rehash_elements` |
| `shard-store` | `spans_and_their_entries_expire_although_some_commit_always_lacks_a_position` | `advance_time`, `observe_state` |
| `shard-store` | `the_archive_begins_after_a_span_that_lacks_its_commits` | `add_runs` |
| `shard-store` | `the_first_handle_under_the_hash_zero_is_no_empty_bucket` | `get_tag` |
| `shard-store` | `the_gauge_of_the_first_position_includes_the_log_on_disk` | `add_changes`, `add_runs`, `cache_span`, `encode_runs`, `get_next_index`, `observe_state`, `update_archive`, `visit_commits` |

These remain unexplained:

| Crate | Function | Change |
|---|---|---|
| `lease` | `renew_last_leases` | Only the first step of a large renewal is bounded |
| `lease` | `restart_timers` | It also starts while the shard does not serve |
| `two-phase-commit` | `Participant` | `archive` is volatile. The tests could not run with this kind of mutant |
| `two-phase-commit` | `open_archive`, `update_archive`, `convert_log` | The archive is always on; its start is reported later; an unloaded span gives an empty page |
| `two-phase-commit` | `commit_on_shard` | A retry does not get its position from the shard |
| `two-phase-commit` | `find_blocker` | A repeated key is searched again |
| `two-phase-commit` | `set_age` (2) | A waiter's age is taken at each wait |
| `two-phase-commit` | `abort_parts_below_floor` | A higher floor restarts the pass |
| `two-phase-commit` | `count_busy_attempt` | Every tally counts as `Prepared` |
| `metastore` | `query_snapshot`, `can_answer`, `read_answer`, `plan_extension` | The number, rate and size of a query's further passes |
| `metastore` | `merge_keys` | The second test of a response's size is skipped |
| `metastore` | `describe_schema` | The schema of a log page omits its entries |
| `shard-store` | `get_due_phase` | A pass writes the entries of another phase |
| `shard-store` | `push_back`, `rehash_elements` | Outcomes are rehashed never, or in other steps |

## The survivors of the log and the sequencer

The machine had a load average above 100, so the limit of 2 s cut off 34 of the log's 75 scenarios. Of 12 survivors that ran again without it, 6 were caught. Its figure is therefore too low.
One mutant of the sequencer that had been labelled harmless is now caught.

| Crate | Unexplained | Why no scenario catches them |
|---|---|---|
| `replicated-log` | `supply_entries` (3), `apply_entry_bytes` (3), `schedule_full_batch`, `DiskReport::join` | The role of its scenarios reads no old entries, and has few |
| `replicated-log` | `pull_chunk`, `add_chunk`, `end_pull`, `has_current_entry`, `observe_term` | The search is incomplete |
| `replicated-log` | `report_status` (2), `handle_divergence`, `begin_grace_period`, `may_lead_soon` | No view shows a status or a deadline |
| `replicated-log` | `allows_recovery` | A simulation test catches it |
| `replicated-log` | `add_status`, `update_backoff`, `can_serve_pull`, `store_chunks`, `pull_from_candidate`, `observe_leader`, `grant_pre_vote`, `contradicts`, `contradicts_append`, `compare_append`, `replaces_absent_entry`, `discard_log` (2), `create_disk_report`, `can_recover`, `inspect_restore` | Not established |
| `sequencer` | `cover_answer` (3), `begin_recovery`, `set_lost` | No view shows a watermark, a status or an interruption |
| `sequencer` | `open_session` (2); `list_slices` (2) | The search is incomplete; the bound needs 16,384 slices |
| `sequencer` | `compare_claim`, `find_session`, `watch_sequencer`, `restore_transactions` | Not established |
