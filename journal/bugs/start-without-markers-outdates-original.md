# One start without `markers/` outdates the original directories

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open. Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A majority of machines started once without `markers/`, and was rightly refused. With the original `markers/` back, the groups still reported lost data.
`accept-loss` ends that, and loses nothing.

**Cause.** A replica with a lost disk copies entries without voting, so its log can grow beyond the recorded offset while it lacks acknowledged entries. Both the node
and the log therefore store that the disk is lost, at the start.

**Partly fixed.** An unreadable `markers/NAME.progress/` counted as absent. It now fails the start before any change.

**What remains.** The log could clear its flag only if it knew that nothing had been copied since. That changes the rule which keeps an incomplete disk from
voting, for a refusal that has a remedy without a loss. Refusing to start without a record was rejected, since one such replica rejoins unaided today.

**Test.** `original_directories_serve_after_a_start_without_their_markers` in `disk_evidence.rs` is expected to fail.
