# A trial as a new user

A model made this trial. It had read the README and the pages on the tutorial, language, scenarios, checker, viewer,
command and operations, and no source or example. It installed the command with `cargo install --locked` and worked
outside the checkout. A person would be slower and would make other mistakes. It then made the fixes itself, so
its second pass shows that they work, and not that they suffice for the next new user.

## The protocols

| Protocol | Features | Bug | Report | Builds until it compiled |
|---|---|---|---|---|
| Ricart-Agrawala mutual exclusion | An ordered family, `wait` on a group, a guard, a pair invariant | Equal clocks are not ordered by index | Invariant, 10 steps | 2, and 2 to make it durable |
| Work queue with leases | `Table`, keyed timers, `on condition`, `on start`, events, progress | Leases are not set again after a restart; a late worker completes a job twice | Deadlock, 3 steps and a continuation; monitor | 2 |
| Lai-Yang snapshot of a bank | Durable instances, a gather with a timeout, refusals, a response monitor | A transfer from a later epoch does not cause the snapshot | Monitor, 9 steps | 3 |

The first check found the first bug of each, and its trace was read as text and in Chromium. The fixed protocols passed
completely with restarts, in 10,297, 6,830 and 17,506 states. Each then ran as a cluster:

| Protocol | Fault | Result |
|---|---|---|
| Mutual exclusion | A peer is killed before a request | `status` names the waiting line. The request ends once the peer is back |
| Work queue | The broker is killed during a job; then a worker | Every job has the right result |
| Bank | Two branches are killed, then the sender of a transfer | After the restart the audit shows 7 in transit, then 0 |

## Obstacles

| Obstacle | Failed attempts | Change |
|---|---|---|
| No page listed the methods of `context`, `Table`, `Replies` or `Refusal` | 2 builds with 5 errors; 3 more wrong guesses were corrected from the API documentation | `docs/reference/library.md` |
| The README's `cargo doc -p pavane` documented over 100 dependencies first | 1 | `--no-deps`, which needed the checker and the runtime inlined. 23 s of CPU time instead of 376 s, though the second run had some dependencies checked already |
| A tuple pattern in a receive gave "expected identifier". In a `let`, the error advised `match` | 2 | One error for both, which says to use the tuple's fields |
| `durable clock: u64` gave a missing trait | 1 | The error suggests `Cell<u64>` |
| The viewer of a deadlock opened at, and marked, a successful response to another client | | It opens at the step since which the frame waits. The text ends with those frames |
| That replay announced 3 steps and printed 12 | | The header names the continuation |
| A `u64` message was shown as `(4, node#0)` | | The viewer's page explains the binding |
| After an edit, `cluster up` said that nodes must restart. No command did that without SIGKILL or stopping all | 1 | `pavane cluster restart` |
| A false guard was refused with "this node does not serve it now" | | The refusal names the guard |
| The template's `mutations.toml` outlives its scenario, and gave "cannot list the scenarios" | 1 | The error names the mutation and its `scenario` key |
| The queue passed its progress check, but in one of two runs stalled with a worker down: four receives without a timeout filled `limit (4)` | | The language page says so. With a timeout, 12 of 12 jobs ended with a worker down |
| 78 of the 188 lines that the README's first command printed, apart from cargo's, were notes for tuning a search | | They appear only for an incomplete or large search |

Each failed step was repeated with the changes. `cluster restart` also restarted the store's 20 nodes under 1,000 commits
a second, once: `metastore bench` found no violation and no timeout, and 25 requests were refused.

## Not changed

- Patterns in `let` and in receives. A frame stores each variable with its annotated type, so this is a change of
  the language, and fields do the same job.
- `Table::get_mut` still gives rustc's error about `DerefMut`. The library page names `update`.
- A failed connection is logged with the peer's address, not its name.
- Traces number nodes across kinds (`auditor#3`), and clusters within a kind (`auditor-0`).
