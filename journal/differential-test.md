# Comparing production nodes with the checker

## Problem

Fifteen small programs passed the checker and failed on a cluster. The existing tests compared the
checker's engines with each other, and the projection with the reference semantics. None compared
the node's two modes, so a behaviour that only `Mode::Production` had was invisible.

## Design

A run on simulated production nodes gives an outcome. The checker gets the faults of that run as budgets
and the property "this outcome never occurs", and must report a violation.

| Question | Choice | Rejected |
|---|---|---|
| How does a view see a client's result? | The client sends it back in a second request | A monitor makes every response visible, and cannot be combined with views |
| How is a hang compared? | The checker must report a deadlock | Reachability: every stalled state is a reachable prefix |
| How is a deposed leader observed? | A parameter makes the role panic at its records | Its outputs never leave, and views do not see it |
| Which log? | A 60-line choreography whose majority is one node, on the real `Port` | The shipped log elects when it likes, so a run has no exact budget |
| Where do `wait` on fields, keys and swaps come from? | Lines inserted into the printed program | The syntax tree: the reference semantics would need values for them |
| Compile time | 25 programs in an unoptimized executable: 0.36 s each, half of it type and borrow checking | An interpreter would not run the generated code |

## Results on the earlier checker

On 71c4934, 65 of 400 programs had a failure, in 81 outcomes. The generator has been widened since.

| Outcomes | Cause |
|---|---|
| 54 | The node crashed before the request's first sync, so the client got `Unknown` and nothing happened. No known report had this cause |
| 11 | Runs without a restart in which the collector ended an instance |
| 6 | Other runs with a restart. Such runs in an earlier sample showed lost responses and replaced durable fields; these six were not examined |
| 6 | A request that never ends. All four in an earlier sample were deadlocks of flow control |
| 4 | The records of a deposed leader |

The base generator alone was too weak. Flow control needed an inserted pipeline whose consumer waits
for a later action of the producer. The collector and deposed leaders needed a round trip that starts a
new frame on the first member, and failovers before the request starts: without the round trip, 200
programs gave no failure for the collector and one for a deposed leader.

## Cost of the searches

On the earlier checker the 8 runs of a program and their searches took 0.3 s. The stricter checker runs real
channels, verifies every step's encoding, and keeps a deposed leader in the state: 25 programs had not finished
after 100 s, and took up to 2.7 GB. These changes together gave 0.22 s of search for a program. They were not timed separately.

- A node halts once its records are no prefix of the expected ones. Halting is a silent step, so deferral rarely builds its state.
  Returning no outcome instead would break the contract of `Machine`.
- The collector and flow control are added only if the outcome is not reached without them.
- The limit fell from 20,000 states to 2,000, with a similar share undecided (0.8%, from 0.9%).
- A record holds a hash of its frame's id. Printing the id's bytes for the check of encodings took over a tenth of the time.

## Findings on the stricter checker

- The compiler panicked on 4 of 18,000 seeds, after it had reported an error inside a `par` block.
- In seed 3009 a deposed leader took a durable message after its successor had. The checker needs a
  budget of duplicates for that, and has none by default. The test now counts those copies as the run's duplicates.
  With one, the search reaches the outcome after 5,317 states, so these searches have a limit of 20,000.

## A campaign that did not end

A run of 10,000 programs had not ended after 40 minutes, and printed its totals only at the end. In a repetition, two batches of
the first round were still running after 98 and 201 s. Stack samples of slow batches were in the search, expanding deferred steps and
stale messages, which the limit of states does not count. A round waits for its slowest batch. With a limit of 3 s for each search,
every round ended. The first guess, a cluster that never settles, was wrong: no run reached the new limit of 5,000 active ticks.

## Every construct

The first campaign had one ordered role, intact disks and one engine, and no `defer`, header clause or hint. A list of constructs
in the docs had not prevented that. A test now reads the compiler's `ast.rs`, and requires each enum variant, both values of each
`Option` and `bool`, and an element in each `Vec`, in some valid program. It does not see attributes or methods of `Context`.

| Question | Choice | Rejected |
|---|---|---|
| How does a symmetric program name a peer? | `choose_member`. The role is unordered, and ordered programs host a role that includes it | A second role: all shared procedures and local code would exist twice |
| How is the verification of symmetry tested? | Some programs record their member's id, so the reduction must be refuted | |
| What is recorded of a duration? | Its comparison with a threshold, one in each step | Its value: the checker has three samples |
| What is recorded of archived entries? | Whether they change one field | Their number: a node batches steps, and the checker has an entry for each |
| A refusal by a header | The client retries, up to 8 times | Reporting it: it is no step of the checker |

The pruning machine had not forwarded the methods for gathers, so the first campaign ran without the reductions of join gathers.

The first 150 widened programs showed two false passes.

- `get_rank` was never `None` in the checker (seeds 71 and 104).
- A request whose responder was dropped counted toward `limit` for ever, so no further request ran (seed 22). A node refuses it
  and accepts the next. It is now an abandonment, enabled only at the limit. It sends no refusal: the check of quiescence fires
  abandonments, so a refusal would hide the deadlock.

Symmetric programs cost more, because a node may have the records of any other. In 300 programs on a loaded machine, 45 of 758 pruned
searches of symmetric programs stopped at a limit, and 22 of 1,152 others. Such a search now runs again without symmetry.

In 1,000 programs, seeds 579 and 1188 showed a third false pass. The verification of symmetry required only that each outcome of a step has
an image, so the outcomes `A, A` of two choices matched `A, B` on another node. The first guess, its sampling of permutations, was wrong:
both seeds still failed with every permutation.
