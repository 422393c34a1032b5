# Checking direct votes

[Direct votes](direct-votes.md) left two gaps in the nightly suite. The large scenarios of two-phase commit and the lease explored only the
path of a retry, and `two-transactions` no longer finished. The figures are single runs on AMD EPYC virtual machines.

## First attempts on 12 shards

The sequencer stores who has voted, so each report distinguishes its shard. One transaction on 12 shards takes 27,493 states. The scenarios'
driver therefore got a second way to deliver a direct attempt, in which the checker can count. States with 12 shards, 2 timeouts and all restarts:

| Delivery | 2 transactions | 3 | 4 |
|---|---|---|---|
| The path of a retry | | 11,939 | 272,523 |
| One gather at the coordinator, which forwards the reports | 744 | 14,479 | Not run |
| **One gather of reports at the sequencer, and one of replies at the coordinator** | 2,363 | 80,324 | 2,392,516 |

The second is cheap, but misses what is new: the sequencer commits while the coordinator times out or restarts. The third explores that.

It runs the shipped `begin_direct_attempt`, `commit_across_shards`, `run_batch`, `admit_attempt`, `vote_directly`, `handle_report` and
`add_part_reply`. **It is no exact reduction.** The sequencer never holds only some votes of a transaction between steps, the reports acknowledge no
slices, and the driver replaces `continue_part`. The `direct-*` scenarios and the whole store cover those, with fewer transactions.
Three mutations confirm that the counted scenarios see a wrong abort, an ignored lock and an ignored fence.

## Two transactions in the whole store

The guess was that partial votes multiply the sequencer's states. It was wrong: of the first 224,837 node states, the sequencer's leader had 1,490,
the gateway 69,692 and the shards' leaders 149,749. States of `transactions-and-write`:

| Change | States |
|---|---|
| None | Unfinished at 258,421, with a frontier of 186,455 that grew 1.6 times a level |
| No wait for `is_batch_due` | Unfinished; a quarter fewer states of the gateway |
| **Every batch reports in its own step** | 309,715 |
| Also, `continue_part` reports in its own step | 309,715 |
| Also, votes acknowledge no slices | 309,715 |

Only an idle shard reported in the batch's step, so its second commit added a step, which the log could put into either of two entries.
Now a shard does so until three commits wait for a cut (`busy_commit_count`). A loaded shard still sends one report for each turn, and a lightly
loaded one at most two more for each cut; that cost was not measured. `busy-shards` and `always-busy-shards` keep the separate step covered.

`two-transactions` now finishes, with 36,001,396 states in 5,906 processor seconds. That is four times its states before direct votes.
After seven of its 17 minutes, an extrapolation had wrongly put it beyond 32 GiB.

## Held messages

That reduction arrived at the same time, and `direct-twelve-shards` then passed 522,892 states while growing three times a level. Named members are
sorted by their own global steps, and a holder takes none, so every order of the votes was a different state. A sort key for the delivery would not
suffice, because a reply can be delivered while its sender is still anonymous. The search now starts again without the reduction once more than
five named members hold messages, here after 1,519 states. No quick scenario of the shipped protocols does.

## Review

Reading the change found no defect. Its safety rests on three facts. A vote is sent at most once, so a refusal that drops one is final.
The coordinator aborts only after a rejection or a refusal, never after a timeout. A report carries the progress that precedes its votes.
