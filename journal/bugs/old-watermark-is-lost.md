# After 1,025 recoveries, an intact watermark counted as lost

**Found by** a model that wrote none of the code, testing the documented limits.

**How it showed.** After a crash loop of the sequencer, `metastore get` reported a lost history at each call, and advised `accept-loss`.

**Cause.** The sequencer kept the ends of 1,024 epochs in a `Cell`, and called every other epoch lost.

**Fix.** It keeps all of them in a `Sequence`. A fourth status was rejected: released clients cannot read it, and a gateway's watermark now [stops the sequencer](sequencer-leader-lacks-cuts.md), so the answer must be exact.
The epochs that 0.6.0 has already dropped stay lost.

**Test.** `watermark_stays_intact_after_2000_recoveries` in the sequencer's `epochs.rs`.

**Cost.** 32 bytes for each recovery or failover of the sequencer, for ever. A verification searches them from the newest.
