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
