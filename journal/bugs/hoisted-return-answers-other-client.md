# A `return` that moved before a branch answered another client

**Found by** two models that wrote none of the code, testing the projection and the runtime with concurrent clients.

**Symptom.** Every arm of another name's `if` ended with the same `return`. With 8 clients, 200 to 366 of 2,000 requests got the
result of another request. With `refuse`, completed writes were refused as `invalid`. In a callee, the node panicked.

**Cause.** The merge moved the `return` before the branch, assuming that the initiator then ends. A later pass made the initiator
start a third name in one arm, so it blocked for a label after setting its result. The result is a field of the role, and the
next frame to end took it.

**Fix.** After projecting, the compiler searches the initiator's machine for a state that follows a result. If there is one, it
projects the procedure again without moving results. The host asserts that no result outlives its step.

| Rejected | Reason |
|---|---|
| Never move a result | It adds labels to correct programs and changes their fingerprints, so their stored frames would be refused. |
| Keep the result in the frame's entry | It changes the format of stored frames, and makes every entry larger. |
| Predict the activation in the merge | Activations, labels and bindings cause each other, so only the finished machine is exact. |

**Siblings.** `defer` moves too, but takes the request's token and sets no result. The results of a `par` block are set where the
frame ends. The host's other fields of a step are the token, the awaited groups and the lineage, which each step resets.

**Tests.** `crates/pavane/tests/language/results.rs` runs concurrent requests with `return`, `refuse` and a callee's `return`.
`an_identical_return_moves_before_the_branch_unless_the_initiator_would_then_block` shows that other results still move.
The random programs reach it too. With the second projection and the assertion removed, 7 of the conformance test's 30 endings failed, and both
`endings` tests of the differential test failed at their first program, which shares a `refuse`.

**Cost.** Only the affected procedures get labels and a new fingerprint. The compiler copies each procedure once.
