# An early timeout left the decider's path

**Found by** the model that built early timeouts, which listed it as a limit (`early-timeouts.md`). A model that wrote none of the
code showed it on real processes.

**Symptom.** With the server paused for 1.5 s, a client returned "aborted" while the server committed. Another client repeated a
loop that the server had left. `pavane check --conformance` called such instances undecided.

**Cause.** A timeout also bounded the wait for the label before it, and then ran its block whichever arm the decider took.

**Fix.** `project/timeout_paths.rs` follows every label that the name could still get. Each must lead to the timeout itself, to an
identical one, or to the same code as the timeout's block. Any other early timeout is a compile error. A name can therefore pass
a loop's exit only if its timeout leaves the loop too. Both reference semantics lost their exemption, and the random programs must
now run to their end after early timeouts as well.

The same analysis found four smaller faults:

- The early timeout of a `wait` ran its block even if the condition held. It now starts the `wait`.
- That of a join gather that needs no reply reported it as not met.
- A name skipped the activations that it had to send, and a third name that knew the arm waited for a message of the other arm.
  Both left a durable instance incomplete, and are errors.
- Adding `#[await_labels]` can keep the fingerprint. A stored frame then still had its timeout, and the node panicked when that
  expired. Such a frame now ignores it.

| Rejected | Reason |
|---|---|
| Make `#[await_labels]` the default | Programs would silently lose a timeout that their author relies on. |
| An attribute that allows two paths | Its meaning is "any frame may follow any arm", against which conformance decides nothing. A receive with the same timeout in each arm says the same within one path, with as many messages. |
| Let a frame take the exit label of an earlier iteration | It has already run iterations that are on no path. |

**Siblings.** Receives of different arms that share one timeout without a label need identical local blocks already.

**Tests.** The compiler's `timeouts.pavane` has 11 more refused programs and two accepted ones. `language/timeouts.rs` runs the accepted
forms with a dead decider. Its earlier programs left the decider's path, so they now do the same in each arm, or moved to the fixture.
With `check_paths` accepting every timeout, 11 of the conformance test's 30 endings failed, 8 of them loops. So did the differential test's
`concurrent_requests_follow_the_global_program`. Its comparison of the two drivers cannot fail, since they run one projection.

**Cost.** Programs with such a timeout no longer compile. No protocol, example or benchmark of this repository had an early timeout,
and a comparison of both compilers on all of them shows no changed fingerprint. `#[await_labels]` changes the fingerprint only if
a name of the procedure starts with a receive that has a timeout.
