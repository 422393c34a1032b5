# A loop whose exit is its first arm sent no keepalive

**Found by** a model that wrote none of the code, testing random programs on real nodes.

**How it showed.** Without a fault, a request was abandoned after `abandon_timeout` while it awaited a name that received pages in `loop { if source.(is_done) { break; } ... }`. The same loop as a `while` returned its result.

**Cause.** A state can block at several receives, and `emit/keepalive.rs` looked only at the first. Here that was the label of the exit, which is not on the loop's cycle, so the frame was never in a loop.

**Fix.** A state is in each loop that can repeat one of its receives. It omits the keepalive of a name only if that name gets a message in each iteration of all those loops.

**Siblings.** The exit of an inner loop made the state count as part of the outer loop alone. `has_later_calls` read the first receive too, and now reads all.
Taking the first receive on a cycle was rejected, because it leaves the nested case.

**Test.** `a_loop_whose_exit_is_its_first_arm_sends_keepalives` in `crates/pavane/tests/language/keepalives.rs`. Each of its three programs failed before the fix.

**Cost.** Such a loop sends keepalives, as a `while` does. No fingerprint changes, and the generated code of the shipped protocols and examples is the same.
