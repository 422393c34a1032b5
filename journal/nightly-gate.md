# Making the shipped protocols finish at the required budgets

## Problem

The log with 4 elections and 3 writes was unfinished at 4 million states and 50 GiB, even without its
pre-vote. A hand-written model finishes in 25 s. Two rejoins, Figure 8, and the lease with 60 messages
in flight did not finish either.

Times are processor seconds of single runs on an 8-core virtual machine (AMD EPYC), unless marked
*loaded*: those come from a busy machine, and only their ratios mean something.

## Why the real log is larger

I expected fields: frame counters, `commit_index`, timers. They enlarge the sets and hardly change
the state count. I listed the path of every state and counted the states under coarser keys, with 3
elections on 13 replicas:

| States that differ in | No pre-vote | Pre-vote, 1 write |
|---|---|---|
| Anything | 2,386 | 126,087 |
| The messages sent and the gathers ended | 2,386 | 100,835 |
| The messages sent | 487 | 13,973 |
| Those, without the first entry of each term | 123 | 5,844 |
| The messages sent, without their senders' ids | 50 | 1,272 |

So nearly every state is one choice of which gathers have ended *silently*. The model has two global
steps in an election. The real log has five, because every election also replicates an entry, and two
of them (winning, and committing that entry) send nothing. Its 4 elections and 3 writes follow a first
leader and make 7 rounds, where the model has 3.

## Gain of each change

| Change | Budgets | Before | After |
|---|---|---|---|
| Optional ends | 3 elections, 1 write | 116,056 states | 18,260 states, at almost the same time |
| Bit sets and a compact store of member states | The same | 50 s loaded, 819 MB, 107,840 member states | 32 s loaded, 483 MB, 48,184 |
| Both | The same | 68 s | 25 s |
| Both | 4 elections, 1 write, no pre-vote | 571,869 states, 392 s, 7.1 GB | 74,800 states, 150 s, 2.1 GB |
| A candidate withdraws if its log grew during the pre-vote | 3 elections, 1 write | 18,260 states | 9,198 states |
| Collected backups | The same, every replica restarts | Sets of 4,743, 47 s loaded | Sets of 598, 27 s loaded |
| Batches, with a cache of 100 MB | The lease's `two-wide-writes` | 323,833 states | 410,424 states |

**Optional ends** moved the work from states into the initiators' sets, which became 7 times larger.
Alone they gained a quarter of the time. They pay because a large set is cheap once it is a bit set,
and because the frontier shrinks.

**The pre-vote** multiplied the states by 10 at 4 elections. A candidate could announce one log in its
pre-vote and a longer one in its ballot. With real timers a new entry makes it trust the leader and
withdraw, so the added condition changes almost nothing in production.

**Batches** were the way to bound the frontier. I had feared the loss of subsumption. Without any
subsumption the log has 2 to 3.6 times the states, but takes only 1.2 to 1.9 times as long, because
the extra states reuse memoised sets.

## Memory

A cache of 13 GiB gave a process of 48 GiB. A counting allocator showed 3.5 GB live in a process of
9.6 GB, so most of the excess is fragmentation: the sets of waiting states, and member states, outlive
the tables around them. Turning off huge pages or mimalloc's purge delay changed nothing in short runs.
Packing each batch into one allocation is the next thing to try. It is what keeps the pre-vote and the
restarts, which each finish at 4 elections and 3 writes, from running together.

## Rejected

| Option | Why |
|---|---|
| Merge states that differ in one member's set | The first two rows of the first table show that few do |
| Count a reply toward an optional end whenever it arrives | Unsound for `sometimes`, and false alarms: a rejoined replica would acknowledge the entry that admitted it. It is the planted defect `LateMarks` |
| Optional ends for quorums that need every replier (`rejoin`) | 8,064 states became 13,457. A filter is better than a constraint |
| Optional sends, with tokens for what each configuration depends on | The first table bounds the gain at 2 to 4 more, and every step would need a SAT solver |
| Taking a request as an optional step | Estimated at 1.4 in states, less in time. Not built |
| Unlimited timeouts, to dominate stale ends | No fewer states once ends are optional, and 50% more time |

## The lease

Sixty messages by wide writes need three of them to time out on nine shards. With two handoffs that
was unfinished at 3.3 million states, still growing, even with one write at a time for each user; two
writes and two timeouts finish, with 49 in flight. Retries are worse: every shard asks for an abort,
which names each of them, and the search grew sixfold with each level.

The protocol's other multicast is the cut, which goes to every gateway. Ten nodes that follow the cuts
add no global step, and two writes reach 60 in the same 323,632 states as before. The gate has three.

## Bugs found

No scenario found a violation in a shipped protocol.

A hand-written test protocol for optional ends disagreed with the oracle, and the oracle was wrong: it
had merged the states of two nodes. Fingerprints were XXH3 with the node's index as the seed, and for an
input of at most 16 bytes a change of the seed acts like a change of the input. Compiled roles are
longer than that, so only the machines of the tests were affected. The seed is now spread over 64 bits.

The long differential campaign did not end on the first version of optional ends. With dead messages
turned off, an initiator's reply to its own ended gather is never dropped, and marking can repeat for
ever. It now stops when nothing changes, and the campaign passes in 6 minutes.

The random protocols did not detect `LateMarks` in 2,800 seeds, since it needs a reply that its own
initiator causes. `late_reply_machine.rs` is that case.
