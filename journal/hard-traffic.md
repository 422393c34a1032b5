# Traffic that cost more than its work

The figures are from single runs on a 32-core AMD EPYC virtual machine at a load average of 40 to 75, with 4 groups, 2 gateways and data on tmpfs.
Each is a ratio to a control in the same run.

## One counter

2,000 HTTP clients that read and then write one key committed an eighth as much as 8. Each version has one winner, so the rate is the inverse of one client's
read and commit. Every loser tries again at once, so those two requests wait behind 4,000 others.

| Option | Result |
|---|---|
| Answer all losers of a version together | Not built: the gateways are saturated by the losers' HTTP requests, which that does not reduce |
| A backoff in the shipped clients | Not built: the loop is the user's, and any HTTP client can write it |
| Delay the conflicts of a key that has eight in one reply | No change, 0.12. A conflict waits for the sequencer in a batch of its own, so no reply had two |
| **Delay them once eight commits have lost to one version** | 1.21, with 41 conflicts for each commit instead of 815 |

A gateway answers two held conflicts of a key every 2 ms, or more if the last would wait for over 500 ms. The count is by condition, so it needs no clock, and a scenario
with a few conflicts starts no further procedure. The cost is that a thousand clients that race once for a lock learn of their loss up to half a second later.
Conflicts of transactions on several groups are not delayed.

## Readers of the log over HTTP

300 readers cut the rate of large puts to a tenth, because one thread converted all long bodies in their order. The parameters and the results of each procedure now have a
thread each, and a reserve of the queue's bytes. The puts keep 0.94 of their rate.

**The readers still fall behind:** each got 1,658 of 10,000 entries a second. Each page is fetched, merged and converted for each reader, and all would need 1 GB of JSON a second.
That needs a tail that a gateway encodes once, and streams.

## Long scans

A long scan had an eighth of a gateway's time even on an idle cluster, so pages of 1,000 items were six times slower than pages of 256. The pause now follows the commits and
reads of keys in progress: half of the estimated cost without any, twice with one, and eight times from 16. The ratio is 1.03.

## Short scans of many groups

A scan of 10 items costs 152 µs of server CPU on 4 groups, and 2,139 µs on 64. **That is not fixed.** Each group's share is now four items instead of seven. Of the 35 µs for each group, its leader takes 20,
its followers 9, and the gateway 6. The profile is flat, and most of it is the 100 rounds a second that confirm each leader.

| Next step | Expected |
|---|---|
| Answer a query at a cut without a round. That state is committed and never changes | The followers' 9 µs, and about half of the leader's |
| Send the scans of a turn in one message and one frame | Most of the gateway's 6 µs |

Keys are placed by hash, so each group must still seek, for 2 to 3 µs. A prefix with a tag asks one group.
