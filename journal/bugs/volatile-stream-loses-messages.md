# A volatile loop lost messages without a fault

**Found by** a model that wrote none of the code, testing [the bound of a mailbox](unbounded-round.md) before its release.

**How it showed.** A loop sent 17,000 values of 8 bytes to a receiver that slept for one second first. The last ones were dropped, and the request ended as `Unknown` after 30 s.

**Cause.** `is_mailbox_full` dropped messages at a count of 16,384, whatever their size.

**Fix.** The limit is `volatile_mailbox_bytes`, 1 GiB by default. A long mailbox [still stalled its node](volatile-stream-stalls-node.md).

**Tests.** `a_long_stream_arrives_whole_over_several_turns` in `crates/pavane/tests/language/mailboxes.rs`.
It was written with the fix, and not run before it. With the fix reverted later, it failed with 16,384 of 17,000 messages.
