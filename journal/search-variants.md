# Variants of a passed search

## Problem

Five approximations each let a wrong program pass: one sequence of boot nonces that all nodes share, durations that vary together,
symmetry verified on some renamings, no archived log entries, and one name for all members of a kind. For example,
`assert!(draw_duration(..) == draw_duration(..))` passed, and so did an assertion that two nodes have one recovery id.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Why not |
|---|---|
| A member inside each `RecoveryId`, so that renaming keeps ids distinct | `hash_parts` of two ids is no longer symmetric, and the stored id has 8 bytes. It gives no second order |
| The nonce as a choice of the restart | It multiplies the states after every restart, also in searches of 25 minutes |
| Independent durations in every search | Three times the runs of a step for each further value that it reads |
| Every permutation on every call | n! runs. Generators suffice only on a set that is closed under renaming, which is the unreduced state space |
| Archived entries in every search | The store then writes its archive in every scenario, and the history of changes distinguishes equal states |
| Search again without all five, if that is cheap | Chosen |

The main search keeps its states and their hashes, so stored traces replay. A trace records its variant.

## Cost

The budget counts transitions, not time, so the printed bounds do not depend on the machine. The cost of the first variant is
estimated as the main search's transitions times the number of permutations.
On 4 threads of a loaded 32-core machine, one run each with variants or their random schedules: the store's `read-after-transaction`
(21 transitions) took 0.4 s, `retention` (22,746) 0.1 s and `lost-contact` (57,166) 0.2 s.

A large scenario thus got bounds and 8 random schedules, not a proof. It now [has to ask for that](bugs/sampled-variants-pass.md).

At first every variant had independent durations. The log's steps read many, and `bootstrap-1` (320 states) then took 3 s.
Now only the first variant has them, and its cost counts eightfold.

The first search of the store's archive found a reader that was not woken when `age_archive` dropped its span. It waited for the next
batch of entries.
