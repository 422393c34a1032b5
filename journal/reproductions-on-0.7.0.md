# The reproductions and upgrades on 0.7.0

Both ran on the release build of 982ab9e0, as processes, on one machine with 32 cores at load averages of 90 to 470. Models that wrote none of the code ran them, and labelled the results.

## Reproductions

Each of the 391 scripts that had shown a bug in some release ran with and without its trigger. With it, 351 passed at once; without it, 363 did. The other controls passed in a repetition or in an edited copy.

| Scripts with the trigger | Result |
|---|---|
| 351 | Passed |
| 29 | Outdated by a deliberate change. An edited copy passed. For 20 the change is that `status --wait` delivers no permits, and for four that `bootstrap` needs `--never-started` after a reboot |
| 6 | Failed for a slow build, the load, a lack of disk space or an offline Cargo, and passed in a repetition. One of them needed a longer timeout |
| 1 | Showed [a new bug](bugs/own-disk-counts-as-shared.md) in its setup |
| 1 | Showed the open bug of long keys |
| 3 | Showed documented limits: a rollback of all machines, and twice a failover without the sequencer |

Two of the edited copies test a weaker case, since the third round of a commit closes their window.

## Upgrades

The changelog's four steps were followed literally on three machines with data of 0.6.0, after `down --drain`, a kill and a reboot, each with two more starts. Keys, versions, the log, leases and retry outcomes matched.
So they did with witnesses, single replicas, a lagging replica, and an unfinished move of a shard, `replace`, `restore`, `export` or `accept-loss`. A backup of 0.6.0 was restored and restarted, and three of its traces replayed.
`--package` and the step for diverged replicas were not run.

## The test that failed only under load

`relay_does_not_buffer_for_a_paused_destination` timed out once. Its destination resumed during a sync, and shed the messages beyond `backlog_bytes`, as documented. With delayed syncs, 20 of 20 runs failed, and none with a higher `backlog_bytes`.
Repetitions of the other tests found two more faults of tests, and [a loss of data](bugs/stop-kills-rewrite-of-only-copy.md).
