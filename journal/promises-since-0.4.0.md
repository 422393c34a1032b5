# Which promises of 0.4.0 still hold

The manual of 0.6.0 was shorter than that of 0.4.0, and no longer made some of its promises. Three models that wrote none of the code tried most of them on the real programs. For the others I looked for a test.
Those that hold are in the manual again, and [the known issues](../KNOWN_ISSUES.md#promises-of-040-that-no-longer-hold) list the others.

## Holding

| Promise | Evidence |
|---|---|
| The later of two writes wins; a retry may reorder | `hashes_are_equal_exactly_for_equal_meanings` |
| A page has an item; ids arrive in any order | `a_page_of_the_log_has_one_entry_if_two_exceed_it`, `requests_in_any_order_are_recorded_or_expired_but_never_new` |
| Storage nodes reacquire leases | `leases_that_expire_in_a_partition_are_reacquired_within_their_time_to_live` |
| A watermark covers what a response reveals | `clients_refuse_an_older_state_unless_an_operator_chose_it`, for six kinds of request |
| `Allow`; limits of headers and incomplete requests; malformed input | `http_follows_the_standard`, `incomplete_requests_share_a_bound` |
| A replica that does not lead answers `unavailable`; `--put` with `--delete` is refused | Read in the code |
| `pool` refuses an incomplete set | `a_started_program_without_a_report_fails_the_pool` |
| A stall or a slow follower causes no election; a leader that can only send is replaced | `stall_of_a_shared_disk_causes_no_election`, `leader_that_is_cut_off_in_one_direction_is_replaced` |
| `restore` refuses a wrong checksum and an interrupted backup; a partial restore does not serve | Tried |
| A killed command's lock expires | Tried: after 11 s |
| A Rust client's request with another fingerprint is refused | Tried |
| The order of exit codes; `replay` exits with 0 | Read in the code |
| Decoupled verdicts and checkpoints do not depend on threads | Tried on 14 scenarios; the `c10_` tests |
| A deposed leader's node invariants; process ids, arguments and a changed `Debug` text; the contents of a trace | Tried |
| A search that may exceed `mailbox_limit` does not pass | `a_sender_that_exceeds_the_default_mailbox_limit_does_not_pass` |
| Stable ids of mutants, unchanged sources, the warning for a stale entry, the viewer of a diverging replay | Tried |

## Not holding

| Promise | Observation |
|---|---|
| Backups of a stopped cluster, with certificates | Fails when stopped or with a paused majority |
| Clients after a restore or `renew` | The cluster id changes; a client's certificate expires in 730 days |
| No duplicate in user code | Code ran twice after a kill, with one effect on state |
| A `scope` before each step | Not tested at a call's return |
| Keepalives of a skipping loop | 14 names work, and 20 are abandoned |
| Old frames resume if their points and types are equal | The edit of a comment needs a declaration |
| Budgets in every report; a volatile NaN; leaks | As the known issues say |

The rows on versions and the sequencer were taken from the manual.

A silent shard shows as in 0.4.0, which also probed only once in 500 ms for each 8 shards (`idle_gateway_reports_a_silent_shard_after_two_probes`). The later promise of 1 s for a shard that requests need
does not hold: it takes 2.05 s in the simulation, and took 2.5 s in one run. `gateway_reports_a_silent_shard_that_a_request_needs_within_one_second` is expected to fail.

## Tests of the promises that do not hold

Those in the last column pass, since they require the present behaviour.

| Promise | Expected to fail | Shows it |
|---|---|---|
| Versions never change | `surviving_gateway_acknowledges_no_replaced_version` | `replaced_commit_gets_a_new_version_although_a_majority_of_the_copies_has_it` |
| No need for the sequencer | `a_conflict_is_answered_without_the_sequencer`, `lease_is_renewed_without_the_sequencer_after_a_failover`, `an_assignment_succeeds_without_both_the_sequencer_and_another_shard` | |
| Backups | | `backup_fails_while_a_majority_has_lost_its_data` includes a stopped cluster; `backup_has_no_private_key_and_restores_on_other_machines_beside_the_original` |
| Clients after a restore | | `client_of_the_replaced_cluster_is_refused`. No test lets a client's certificate expire |
| No manual step | | `a_frame_of_0_4_0_resumes_only_after_a_declaration`, `a_declared_pair_resumes_a_frame_and_can_be_rolled_back` |
| No duplicate in user code | `a_durable_message_runs_once_despite_a_crash_before_its_sync` | |
| A `scope` before each step | | `a_scope_does_not_interrupt_a_step_at_the_return_of_a_local_call`, `a_scope_does_not_interrupt_a_step_at_the_end_of_a_par` |
| Keepalives | `a_loop_keeps_alive_a_chain_of_20_names` | |
| Budgets; a NaN; leaks | | `a_pass_names_the_checked_properties_and_the_unstarted_procedures`, `a_volatile_value_without_an_encoding_leaves_the_search_incomplete`, `an_interruption_may_leave_the_names_of_its_region_and_callees` |

## Undecided

Nobody tried whether messages in flight never bound a search, whether each reconfiguration verifies before it writes any file, or the counts of labels. The manual does not promise those.
