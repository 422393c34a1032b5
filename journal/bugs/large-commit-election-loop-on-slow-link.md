# A legal commit on a slow link deposed every leader that sent it

**Found by** a model that wrote none of the code, testing overload and slow links.

**How it showed.** On links of 100 Mbit/s, one commit of 4 MiB caused four elections and ended as 504. A client that retried it caused 28 elections in 32 s.

**Cause.** Heartbeats wait behind a long append on the same connection, and only a complete message restarted a follower's election timer. The leader's `quorum_timeout` likewise counted only complete rounds.

**Fix.** Each read that extends an incomplete packet of 32 KiB or more from a replica of the group is a sign of life. A follower that has had one from its leader keeps trusting it, and confirms
the progress every 100 ms. A leader does not step down while a majority confirms, up to the ten `quorum_timeout`s that a slow disk already gets. No timeout is longer: a sender that stops in the middle of a message is suspected
at most 175 ms later than after a heartbeat. A leader that cannot commit sends only its window of long messages, so it cannot suppress elections for longer than those take.

The first version always kept such a leader. A model that wrote none of the code then slowed only the leader's link to 10 Mbit/s: elections had been what replaced it, and short puts now took 11 s. So a follower counts partial input
only if its link to another replica has also been slow within a minute. One election thus tries a second leader, and at most about one a minute recurs where all links are slow.

| Option | Result |
|---|---|
| Split entries into fragments of 128 KiB | Rejected by argument: a batch is taken once for each interval of up to 21 ms, which would cap the throughput, and a split record cannot be undone |
| Let heartbeats overtake | Rejected by argument: the kernel's buffer holds megabytes before them, and each would start a catch-up of the entry that is arriving |
| Count any bytes from the leader's node | Rejected: the probes of a hung leader would suppress elections |

**Test.** `longest_commits_cause_no_election_loop_as_root` and `leader_with_the_only_slow_link_is_replaced_as_root` in `crates/metastore-cli/tests/cluster/slow_machines.rs`, at 40 Mbit/s. Before, one such commit raised the term from 1 to 3.
A first version allowed two elections, and passed without the fix: with only the senders' rates limited, one follower gets the entry first, and commits it as the next leader.
The scenario `long-append-2` catches a mutation of the follower's rule, the leader's, and its bound.

**Remains.** Small commits of that group wait behind the long entry, since the log is ordered.

**Cost.** A confirmation every 100 ms during a long append, and up to 175 ms more until a leader that stops within one is suspected.
