# The regression tests on release 0.4.0

A test that was written beside its fix may pass without the fix, or fail for another reason. A model that wrote none of the fixes
therefore ran the tests on e480ed5. Each bug below has the entry `bug-NAME.md`, unless its row links to another.

## Method

The test files of 11bca27, and the later tests that the tables name, were copied over a checkout of e480ed5. Each test ran once. The store's cluster tests
used release builds of the nodes and of `pavane`, in network and PID namespaces of their own, with their data on tmpfs. No behaviour of 0.4.0 was changed.

"Adapted" marks a test that needed an edit. Either 0.4.0 lacks an interface that it uses, or an earlier assertion on a sibling of the bug failed first.

## Tests that did not show their bug

| Test | Result on 0.4.0 | Change |
|---|---|---|
| The scenarios of `accept-loss` | They need `map_recoveries`, which its checker lacks | A new test in the log's simulation |
| `pid_of_another_namespace_is_not_signalled_and_an_empty_pid_file_hides_no_node` | `down` failed on the empty pid file, and the unrelated process survived | The empty file has a `down` of its own |
| `a_keyed_instance_does_not_return_into_a_failed_scope` | Passed: its literal key did not join the instance of a `u64` key, which is another bug | The key has a type, and the literal key has its own request |
| `a_page_of_the_log_has_the_entries_of_slices_that_were_not_yet_applied` | Passed: it needs a step that leaves slices unapplied, and 0.4.0 has no such limit | None. Two attempts to time the original trigger in the simulation also passed on 0.4.0 |

## Lost data, wrong answers and lasting outages from plain use or one fault

| Bug | Test | Failure on 0.4.0 |
|---|---|---|
| accept-loss-outlives-its-start | `replica_that_has_served_since_its_acceptance_accepts_no_later_loss` | `the group serves without an acknowledged write` |
| | `replica_that_returns_to_a_machine_inherits_no_accepted_loss` | The replica does not report its lost data within 120 s |
| replaced-node-restarts-as-successor | `moved_node_does_not_start_on_another_machine` | It starts: `listening node=replica-0-0 address=other..invalid:0` |
| moved-back-directory | `directory_from_before_a_move_is_outdated_when_the_replica_returns` | The `replace` that relies on the outdated directory exits with 0 |
| | `hosts_that_return_do_not_serve_the_directories_that_were_left_there` | `init` without `--data-moved` exits with 0 |
| hoisted-return-answers-other-client | `a_return_in_every_arm_answers_its_own_request` | The responses are `[Ok([2, 0, 0, 0]), Ok([]), Ok([])]`; nobody gets the result 1 |
| | `a_refuse_in_every_arm_refuses_its_own_request` | `[Err("2"), Ok([]), Ok([])]` |
| role-included-twice-loses-data | `a_role_cannot_be_included_twice` | The system is accepted: `unwrap_err()` on an `Ok` value |
| | The compiler's `items.pavane`, run alone | No diagnostic for `Node.delivered` |
| request-name-shared-by-two-crates | `two_requests_can_share_a_name_only_in_different_node_kinds`, `a_hosted_role_cannot_share_its_name`, `two_procedures_cannot_share_a_hash` | Each system is accepted |
| | `a_workload_cannot_use_the_request_of_another_protocol` | The checker accepts the scenario |
| merge-migration-runs-twice | `a_build_that_still_has_a_merged_field_refuses_the_data` | The build opens the data, as `9; 0` |
| | `replicas_read_the_entries_of_other_builds_and_suspend_an_instance_together` | `init` with an added field exits with 0 under `drop_unknown_fields` |
| migrate-from-skipped | `a_migration_runs_although_a_nested_type_has_changed_and_can_then_be_deleted` | `quota: 3`, expected 300 |
| renamed-field-keeps-old-name | `a_renamed_field_takes_the_data_although_another_has_its_old_name` | Two successors are accepted. Without that assertion: `4; 5; 0`, expected `4; 0; 5` |
| deployment-strands-durable-message | `an_unacknowledged_message_of_a_changed_procedure_is_refused` | The recovery has no error |
| rolling-restart-mixes-call-sites | `volatile_calls_of_another_version_have_no_effect`, `durable_calls_of_another_version_have_no_effect` | The messages are exchanged: `[42, 24]`, expected `[42, 0]` |
| early-timeout | The compiler's `timeouts.pavane`, run alone | 13 marked lines have no diagnostic, among them those of `committing` and `missing_exit` |
| torn-physical-sector | `torn_physical_sectors_destroy_no_earlier_batch` | The recovered records are `[]` |
| backup-during-down | `backup_is_of_one_instant_if_the_nodes_stop_or_pause_during_its_first_copy` | `backup` succeeds, and after its restore `shard-0 is behind the sequencer` |
| | `node_that_cannot_be_signalled_does_not_count_as_stopped` | 8 nodes count as stopped, expected 7 |
| python-408-refused-but-committed | `test_commit_is_repeated_with_its_ids_after_status_408` | `RequestRefusedError`, with status 408 |
| retry-expired-within-retention | `a_retry_finds_its_position_among_conflicts_and_expiries` | `Expired`, expected `Committed { position: 1, version: 1 }` |
| watermark-of-old-epoch | `answers_of_a_shard_in_the_previous_epoch_do_not_change_the_watermarks_of_others` | The first read of the old epoch has another epoch's watermark. Adapted: the simulation takes the node's watermark after each turn, as the server of 0.4.0 does |
| | `pipelined_calls_get_their_own_responses` | The first response has the last write's watermark, `000000000000000b-0-1000`. Adapted: it decodes the packets itself |
| sequencer-outage-livelocks-shards | `a_large_slice_is_applied_in_bounded_steps_across_a_restart`, `undecided_parts_are_aborted_in_bounded_steps_across_a_restart` | `one tick ended 500 parts`. The tests show the unbounded step, not the outage |
| | `parts_beyond_the_limit_wait_until_an_outage_of_the_sequencer_ends` | 500 parts, expected 50 |
| deduplication-row-logged-quadratically | `a_message_after_a_gap_is_recorded_once_and_stays_a_duplicate`, `a_buffered_message_is_logged_once_and_survives_restarts`, `the_callers_of_a_keyed_instance_are_logged_once_and_return_after_a_restart` | 4,112,969, 66,090,775 and 4,169,788 bytes are logged |
| stale-certificates-pushed | `outdated_directory_does_not_bring_a_removed_authority_back` | `renew` from the outdated directory exits with 0. Without the earlier refusals, it raises each machine's authorities from 1 to 2 |
| unreachable-counts-as-stopped | `pid_file_that_a_move_or_a_copy_leaves_does_not_prove_a_stop` | `certificates renew` exits with 0 |
| pid-of-other-namespace | `pid_of_another_namespace_is_not_signalled_and_an_empty_pid_file_hides_no_node` | The unrelated process ends with signal 15 |
| nightly-reuses-stale-results | `test_report_is_reused_only_for_the_same_code_and_flags` | 0 of 5 jobs run after a change of the flags |
| | `test_comparison_fails_after_a_failure_or_without_a_pair_of_reports` | Exits with 0: `0 differences in 0 scenarios` |
| workspace-skips-glob-export | `every_library_is_selected_or_reported_as_skipped` | The command selects only `named`, and not `glob` |
| | `an_empty_list_of_sizes_is_an_error` | No error |
| old-disk-omits-setup | `a_node_restarts_with_each_disk_of_the_setup`, `an_old_disk_is_reported_as_lost_or_not` | `passed, complete`, expected a violation |

## Other lost data and wrong answers of the store and its tools

| Bug | Test | Failure on 0.4.0 |
|---|---|---|
| accept-loss-elects-partial-log | `accepted_loss_continues_from_the_longest_log_with_a_whole_checkpoint` | A panic: `the log up to index 257 holds no whole checkpoint` |
| newer-replica-overwritten-after-compaction | `replica_of_a_discarded_history_keeps_its_compacted_log` | The replica reports `rejoining: copying the log` |
| pending-host-change-loses-majority | `new_address_needs_a_stopped_node_and_counts_for_later_commands` | `init` changes the host of running nodes, and exits with 0 |
| stale-machine-table | `move_uses_the_host_that_the_nodes_of_a_machine_have`, `move_is_refused_until_the_machines_agree_with_the_nodes` | The host is `c`, expected `z`; the move is accepted |
| copy-has-same-inode-numbers | The unit tests of `file_id.rs` | **Cannot run:** 0.4.0 lacks the module |
| restore-beside-paused-peers | `refused_restore_changes_nothing_even_without_the_manifest` | `restore` exits with 0. Adapted: `pause` names its nodes |
| refused-restore-replaces-tls | The same test | The refused `restore` has changed the files. Adapted: without its first two refusals |
| mixed-backups | `older_backup_on_a_minority_is_refused` | `the group serves mixed backups` |
| clock-ahead-raises-versions | `clock_of_one_emptied_replica_raises_no_time_of_the_epoch` | The times are `[0, 32400000]`, expected `[3600344, 3600344]` |
| history-intact-after-shard-loss | The scenario `accepted-source-loss` | `invariant violated: a watermark is intact exactly if the writer has kept its entry` |
| second-data-move | `first_hosts_are_told_after_a_second_move_a_new_authority_and_thirty_days` | A former host is not told within 120 s. Adapted: without the edit of the expiry time |
| moved-replica-bootstraps-again | `moved_replica_proves_the_bootstrap_to_machines_with_the_initial_manifest` | `status --wait` exits with 0 |
| rollback-in-place | `rollback_that_keeps_the_inodes_and_includes_the_markers_is_refused` | `status --wait` exits with 0 |
| latent-damage | `replicas_repair_old_damage_one_at_a_time_and_more_than_once` | `read_log` has no result within 120 s |
| log-follower-skips-after-restore | `clients_refuse_an_older_state_unless_an_operator_chose_it` | The follower gets a page. Adapted: any error would pass |
| upgrade-expires-log-early | `the_commits_before_the_start_of_the_archive_are_retained_as_long_as_its_first` | The first position is 21, expected 1 |
| python-client-ignores-cluster-id | `test_gateways_of_another_cluster_are_not_used` | The commit succeeds: `TimeoutError not raised`. Adapted: one import is removed |
| release-undone-by-assign | `an_assignment_directly_after_a_release_revives_no_other_lease` | The released leases are held. Adapted, like the next two: the requests have no `generation` |
| release-misses-running-transfer | `a_release_covers_the_acquisitions_and_handoffs_that_wait_for_a_shard` | One lease is still held |
| late-duplicate-releases-leases | `a_late_attempt_undoes_no_later_instruction` | 0 of 12 leases are held |
| bench-wipes-a-majority | `wipe_is_refused_while_another_replica_does_not_vote` | No refusal. With the assertions exchanged: the directory is wiped |
| bench-misses-lost-history | `rollback_that_ends_the_read_back_is_reported` | Exits with 2 and no report |
| | `leases_that_expire_while_the_log_reader_lags_are_reported` | `expired_lease_count` is 0, expected at least 20 |

## Other wrong behaviour of users' protocols

| Bug | Test | Failure on 0.4.0 |
|---|---|---|
| unrelated-failover-expires-timeout | `only_the_sender_of_a_receive_expires_its_timeout` | The groups `[0, 1, 64]` expire it, expected `[1]` |
| sleep-ends-early-after-pause | `a_sleep_and_a_timer_count_from_the_clock_and_not_from_the_start_of_the_turn` | **Cannot run:** it needs `Node::set_clock`, which is the fix |
| keyed-call-returns-into-failed-scope | `a_keyed_instance_does_not_return_into_a_failed_scope` | 1 write, expected 0 |
| collector-misses-added-node | `a_node_that_misses_an_added_one_reclaims_no_frame` | 0, expected 7 |
| json-tagged-enum-ignores-unknown-fields | `an_unknown_field_is_refused_in_each_representation` | The field `limt` of a tagged variant is not refused |
| deleted-attribute-reverts-data | `deleting_an_attribute_changes_no_value_that_was_served` | The row has `limit: None` |
| [Code outside the block](bugs/function-outside-block.md) | `an_edit_outside_the_block_keeps_the_meaning_of_a_stored_frame`, `a_small_value_is_kept` | `the stored decision has changed`; the balance is 280, expected 300 |
| join-count-truncated | `a_join_never_meets_a_count_beyond_32_bits` | The count is met: `a:true` |
| recursive-type-overflows-stack | `a_request_that_is_nested_too_deeply_is_refused` | The stack overflows |

## Other wrong verdicts, reports and traces of the checker

| Bug | Test | Failure on 0.4.0 |
|---|---|---|
| interrupted-collector-probe-passes | `an_interrupted_search_for_work_of_the_collector_is_no_pass` | **Cannot run:** it delays the search through `map_recoveries` |
| fixed-seed-hash-map-order | `local_code_is_deterministic_checked_for_overflow_and_limited` | `pavane check` runs the scenarios instead of rejecting the crate |
| concurrent-check-replaces-executable | `workspace_root_checks_every_protocol_crate` | The replaced executable runs: `second: violation` |
| checkpoint-ignores-runtime-scenario | `stored_results_depend_on_every_input_of_the_scenarios` | `mutants --resume` keeps its result after an included file changes. Adapted: the scenario's name is fixed. The test's part on checkpoints is not reached |
| add-nodes-group-differs-from-count | `code_that_reads_its_group_passes_only_with_stated_groups` | `Passed`, expected `Incomplete` |
| false-passes | `invariants_apply_between_the_steps_of_the_setup` | `passed, complete`, expected a violation. Adapted: without `defer_invariant`. The unit test of hidden state was not run |
| per-node-restarts-not-reported | `the_report_has_the_limit_of_restarts_per_node` | The bounds name no restarts |
| coverage-omits-absent-node-kinds | `the_procedures_of_an_absent_node_kind_are_unreached` | The list is `[]` |
| variant-trace-has-other-budgets | `the_violation_of_a_variant_without_deadlocks_replays`, `the_peak_of_a_search_with_the_default_sweep_replays` | `the trace does not replay`; `step 1 has another result than recorded` |
| paused-checker-reports-non-termination | `a_pause_of_the_process_does_not_count_toward_the_step_timeout` | A violation, whose trace of 0 steps does not replay |
| sleep-loop-starves-timeouts | `a_loop_with_sleep_starves_no_timeout_or_timer` | A false `livelock` |
| continuation-step-limits | `a_limit_of_the_continuation_is_no_verdict` | A false `deadlock`, after 2,000 further timers |
| sometimes-ignores-start-and-setup | `the_start_and_the_setup_reach_goals` | `never reached: the node starts; the setup is answered` |

## Outages, crashes and hangs

Most tests of overload assert a bound on the work of one step. They show the cause on 0.4.0, and not the outage, which needs load.
The shed renewals in a disk stall and the durable quorum loop had no fix at 11bca27, and have no row.

| Bug | Test | Failure on 0.4.0 |
|---|---|---|
| one-broken-link-stops-commits | `every_shard_commits_at_every_gateway_beside_a_broken_link`, `three_machines_commit_within_five_seconds_of_each_broken_link_as_root` | No commit within 120 s; `a shard has no commit within 5s` |
| catch-up-reads-stop-group | `chunk_has_a_bounded_number_of_small_entries` | `a chunk has 3000 entries` |
| catch-up-livelock-on-slow-link | `follower_catches_up_over_a_link_that_delays_a_chunk_beyond_the_timeout` | Not within 100 s |
| failover-counts-as-recovery | `restart_of_the_leader_begins_no_epoch` | `seed 4 recovers in term 3600401` |
| stale-epoch-hangs-shard | The scenario `election-after-recovery-3` | `invariant violated: a replica knows the epoch of its last entry`. Adapted: with the accessor `Leader::get_epoch` |
| dead-shard-fills-gateway-limits, gateway-sheds-peers-at-frame-limit | `a_stalled_shard_gets_a_small_share_of_the_requests_and_pages`, `requests_for_two_shards_take_no_share_of_the_healthy_one` | 1,000 requests are admitted, expected 512; a read of the healthy shard fails |
| dead-shard-starves-other-transactions | `a_transaction_that_waits_for_a_stalled_shard_locks_nothing` | The healthy shard has a prepared part |
| rust-client-starves-retries | `the_first_retry_after_a_failure_needs_no_whole_token_at_a_refusing_gateway` | **Not run** |
| single-key-reads-exhaust-shard | `large_values_and_pages_leave_a_shard_at_a_bounded_rate` | `100 readers were answered at once` |
| log-readers-exhaust-memory | `more_readers_than_the_queue_of_spans_takes_are_served` | A reader is refused as `Unavailable` |
| many-leases-election-loop | `a_restarted_shard_starts_the_timers_of_its_leases_in_bounded_steps` | One tick starts more timers than the limit |
| large-commits-stall-shard-leader | `a_turn_takes_few_commits_with_many_keys` | One tick takes more than two commits |
| snapshot-reads-scan-undo-queue | `a_read_skips_every_element_before_the_first_invisible_one` | **Cannot run:** it calls `count_visible_prefix`, which is the fix |
| gateway-panics-on-unapplied-slice | `a_page_of_the_log_has_the_entries_of_slices_that_were_not_yet_applied` | **Passes** |
| acquisition-starved | `repeated_losses_of_one_lease_do_not_postpone_the_acquisition_of_others` | 0 of 12 leases are held. Adapted: no `generation` |
| one-shard-commit-gives-up-at-once | `a_commit_on_one_shard_waits_for_a_reservation` | `Unknown`, expected `Conflict` |
| failovers-exhaust-retries | `many_failovers_in_a_row_do_not_use_up_the_attempts` | `Unknown` |
| one-way-messages-overload-role-for-ever | `messages_without_a_write_or_an_output_leave_no_backlog` | `Overloaded` |
| rolling-restart-accepts-durable-callee | `callee_of_a_durable_procedure_or_of_a_keyed_call_is_durable` | **Does not compile:** `ProtocolInfo` and `BuildDescription` lack fields that it uses |
| large-migration-never-starts | `a_large_migration_is_split_into_entries_and_takes_effect_once` | An entry has 5 MiB or more. Adapted: without the start delay |
| | `record_above_the_limit_of_a_shared_batch_is_recovered` | `InvalidRecordLength { length: 269484032 }` |
| collector-falls-behind-tombstones | `only_an_interrupted_region_leaves_a_tombstone` | `[[1, 1], [1, 1]]`, expected `[[0, 0], [1, 0]]` |
| signal-waits-starve-event-loop | `frames_that_wake_each_other_let_a_timeout_fire` | The turn leaves no work for the next: the deadline is 1 s, expected 0 |
| condition-evaluated-before-on-start | `a_restart_evaluates_conditions_after_on_start` | A panic: `no entry found for key` |
| nested-table-leaks-memory | `a_table_keeps_only_the_net_change_of_each_key` | The changes exceed the bound of 32 |
| init-reassigns-ports | `current_topology_changes_no_address_in_a_manifest_with_outdated_machines` | The nodes' entries change |
| undone-edit-restart | `edit_that_was_undone_during_a_stop_ends_no_running_node` | `up` exits with 0 |
| data-moved-flag-ignored | `data_move_that_another_machine_has_published_is_trusted` | `0 of 3 replicas vote` after 60 s |
| divergent-growth-recovery | `manifest_of_the_majority_repairs_nodes_that_were_added_in_another_order` | A node exits, because the manifest does not fit its stored data |
| restart-counts-cut-off-voter | `restart_and_move_refuse_the_only_replica_that_reaches_both_others` | `restart` exits with 0 |
| failed-describe-skips-checks | `build_is_not_installed_if_the_running_ones_cannot_be_described` | `init` exits with 0 |
| install-without-server-usage | `command_on_an_original_machine_keeps_the_host_of_an_added_one` | The certificate lacks the added host. The unit tests of the other triggers were not run |
| executables-not-synced | `executables_are_checked_and_synced_before_they_replace_the_installed_ones` | `init` makes no call that matches `fsync */bin.new/*`. Adapted: without its first refusal |
| paused-nodes-killed-by-sighup | `node_has_a_session_of_its_own_and_no_descriptor_of_the_caller` | The node's session id is not its pid |
| second-corruption-panics | `unreadable_log_is_set_aside_only_while_the_other_replicas_run` | The node exits with `Input/output error`. The test of the second damage fails as under latent-damage |
| hung-leader-disk-blocks-catch-up | `follower_catches_up_from_another_while_the_disk_of_the_leader_hangs` | Not within 2 s |
| no-recovery-without-pre-vote | `group_without_pre_votes_recovers_after_a_majority_restarted` | Not within 20 s |
| python-fork-hangs-with-tls | `test_tls_runs_only_on_threads_that_get_no_signal_and_never_end`, `test_signal_handler_calls_the_client_during_a_call` | Threads that ran TLS have ended; the child process hangs |
| embedded-connection-limit-never-recovers | `the_limit_recovers_before_an_eviction_once_other_descriptors_are_closed` | **Cannot run:** it calls `update_connection_limit`, which is the fix |
| checkpoint-shared-with-sweep | `the_search_with_the_default_sweep_resumes_from_its_own_checkpoint` | A panic in `frontier.rs`: `mid > len` |
| small-stacks-of-worker-threads | `every_engine_gives_a_step_a_large_stack` | The stack overflows |
| quadratic-symmetry-verification | `the_verification_is_linear_in_the_outcomes_of_a_step` | `2012004 decodings` |
