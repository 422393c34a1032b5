# Tests that changed after 0.4.0

A model that wrote none of the changes compared the tests, scenarios and mutations of e480ed5 with those of 9c0c158. Most changes follow an interface or add
assertions. These could have hidden a failure.

## Made stricter again

| Change | Result |
|---|---|
| Three new scenarios allowed no abandonment | They pass with the default, and catch the same 43 of 303 generated mutants. The limit is removed |
| Every scenario of the lease sets `abandons_transfers`, so its holder gives up where [a cluster's repeats](bugs/transfer-abandoned-in-outage.md) | Without the flag, 20 of the 22 quick ones pass. `renewal` and `fourteen-nodes` keep every safety property, but did not decide deadlocks within 8 s. The three new `repeated-*` scenarios have no flag |
| Subsets of a batch's sectors were lost only in a log of 0.4.0 | The test covers today's writer again |

## Justified

| Change | Reason |
|---|---|
| `recovery-from-mixed-backups` has two patches | Two rules now prevent its bug. The first patch alone drops committed entries instead, and passes `mixed-backups-3`, in whose states a shortened log equals an older backup. It fails `newer_backup_on_a_minority_is_refused_instead_of_shortened` |
| `every-rank-is-preferred` has two patches | A deferral now has a limit, which the second removes |
| Three mutations of the epoch are deleted | So is their code. An epoch spreads only with appends, which `append-without-the-epoch` covers |
| Term 1 may have two leaders if all disks may be old | [Only in states that 0.4.0 did not explore](bugs/bootstrap-exemption-hides-second-bootstrap.md) |
| Tests of early timeouts in `par`, calls and `wait` are deleted | Those programs are [compile errors](bugs/early-timeout.md), with fixtures |
| Two old disks beside a newer one need `accept-loss` | The newer replica [knows that they are outdated](bugs/mixed-backups.md). The test asserts the refusal, and then every key |
| 11 retries of 0.1.0 and 0.2.0 must expire | [Their content is unknown](bugs/old-ids-with-other-content.md). The test lists them exactly |
| A wait beside an unbounded counter is incomplete | The counter might end it. With a bounded one it is still a deadlock |

## The flood test

Before 0.4.0, the least window of greedy connections rose from 256 to 2,048, [on purpose](admission.md): with 256, `busy_clients_beside_light_ones_are_not_delayed` fails.
The original case, with a bound of 14 ms, therefore takes 42 ms. The case with eight times its capacity and rates keeps that bound, and has the same verdicts:

| Edit of the admission | Original case, window of 256 | Scaled case, window of 2,048 |
|---|---|---|
| None | Passes, 12 ms | Passes, 12 ms |
| A latency factor of 1.5 | Fails, 18 ms | Fails, 19 ms |
| A latency factor of 2 | Fails, 26 ms | Fails, 26 ms |
| No window | Fails, 2,719 ms | Fails, 2,718 ms |
| A window that never grows | Fails | Fails |
| Twice the least window | Passes | Passes; the other two cases fail |

# Tests that changed after 0.5.0

Another model that wrote none of the changes compared the names of all tests and mutations, and each limit in a scenario, with those of f788f010.

## Made stricter

| Change | Result |
|---|---|
| The five `partial-recovery*` scenarios allowed no timeout and no abandonment | Four pass with the defaults, in 2 to 14 s on three threads. `partial-recovery-and-elections-5` did not finish in 80 s, and keeps both limits |
| `partial-recovery-with-lost-disks-5` and `resumption-and-recovery-3` let a replica diverge, although they have no old disk | Both pass with the invariant |
| The fault test's `ColdRestart` erases the restart proofs, so no history had a kill of all nodes that keeps them | The [overlapping faults](release-check.md) have both |

## Justified

| Change | Reason |
|---|---|
| The scenarios with a failed minority allow no abandonment. Those of the store also allow no timeout, loss or catch-up | They are new. The limits bound the search, and the run after the failure fires every timer. Five mutations that need every replica cover them |
| `handoff-with-failed-*` allows `linearizability` to be unexercised | It has no commit or read |
| The first of two requests in those scenarios is in the setup | The failure then cannot precede it, but `put-` and `transaction-with-failed-*` have that case |
| The `absent-writer*` scenarios have no timeout, loss or catch-up | They are new, and test a comparison of stored evidence. They were not run without the limits. `absent-writer-5` has never finished |
| `no-adoption` was deleted | It survived a scenario that checks no progress. It is back, with `witness-adoption-progress-3` |
| `witness-old-disk` lets a replica diverge | That hides a bug, but a listed one, with a test that is expected to fail |
| The whole store has a `window_size` of 1 | That equals the log of 0.5.0, so nothing that was checked is lost. The nightly suite checks the default of 16 in the store only without a failover. `pipelined-transaction-with-failover`, of the extended suite, passed once on 4bd8e787. The log's own scenarios and the fault test cover it |
| `sequencer_that_has_lost_an_acknowledged_cut_does_not_serve` was expected to fail, and now requires only that a client detects the loss | The behaviour is unchanged, and is now part of the stated assumption about a majority's disks |
| About 40 tests of backups, restores, markers and bootstrap deadlines are deleted | So are those procedures. The commits that delete them test the same mistakes against online backups, permits and superblocks |
| About 100 tests of reached code, samples and replayed changes are deleted | So are those analyses. Builds are now identified exactly, and types have schemas. These were compared by name only |
| Two tests of damaged logs, and two of replaced entries in backups, are deleted | Their successors require a repair, or a new version, in place of a refusal or a dropped entry |
| Two mutations of announced terms are deleted | `renewal-precedes-stored-term` and `conflict-precedes-stored-term` replace them |
| The test of old disks waits for commit announcements | Its assertions are unchanged. Without the announcements, old disks equal lagging followers, and the group recovers from the newer replica without a loss |
| The rollback test waits for service records | Its assertions are unchanged, and a missing record still fails it |
| Four tests of clients turn discovery off | They mock the transport, or must use one given gateway |
| `--require-coverage` ignores `pavane::host` | It is library code that a protocol need not use. Its own tests cover it |
| The histories skip entries of `!move`, and with moves the fault test requires no commit beside a group without a majority | The entries must have no writes, and a move can give that group any key. Runs without moves are as strict as before |
| Two tests with socket filters run only as root | Their bodies are unchanged, and CI runs them |
| A surviving mutant deletes the hint `announce_log_progress` | It changes only when the runtime writes, which the checker does not model. A test on processes covers it |
| The textbook example's `two-timeouts` allows no loss, and `two-timeouts-with-losses` decides only safety | Deadlock with losses is unchecked there, but the original exceeded 30 GiB without a verdict. The change was read, not run |
| Three blocks of tests moved into helpers | No assertion changed |
| `relay_does_not_buffer_for_a_paused_destination` raises `backlog_bytes` | Its assertions are unchanged. The destination sheds posts beyond 16 MiB while a sync runs, as documented. With each `fdatasync` delayed by up to 1.5 s, 20 of 20 runs failed before, and none afterwards |
| Two tests of wire versions accept connections until one begins with `Hello` | Their assertions are unchanged. The node also connects to that address to deliver a permit, and about 1 run in 30 under load took that connection for the peer's |
| `channel_and_codec_work_without_tokio` repeats an interrupted `epoll_wait` | Its assertions are unchanged. One run failed with EINTR, in a process whose other tests start and stop nodes |
