# An embedded node kept a limit of 16 connections

**Found by** a model that wrote none of the code, testing clients.

**How it showed.** An application once held 900 of its 1,024 descriptors. Until its restart, its node then closed 93 of 100 clients.

**Cause.** The node estimates the other descriptors from the numbers of those that it accepts. That is a lower bound, so it only raised the estimate.

**Fix.** Before it evicts a client at a limit that the descriptors set, it counts `/dev/fd`, at most every 100 ms. Following the latest descriptor
was rejected: a low number after an eviction says nothing about the higher ones, and clients would take the log's reserve.

**Siblings.** Connections to peers use the same count.

**Test.** `the_limit_recovers_before_an_eviction_once_other_descriptors_are_closed` in `crates/pavane-runtime/src/network/connections/limits.rs`.

**Cost.** A node at its file limit lists its descriptors ten times a second.
