# Stage timings

## Problem

`/metrics` had the time of a whole request, a round and a sync. It could not say whether a slow commit had waited at its gateway, for its shard or for its cut.
Finding that out took a patch of 2,300 lines, which traced every hop into files and joined them afterwards.

## Options

| Option | Result |
|---|---|
| Trace tags in the messages, as in that patch | It shows every hop, but changes five message types, reads a clock in protocol code, and needs aligned clocks and an analyser |
| The runtime times each procedure's frames | It needs no annotation, but a batched request has no frame, and a procedure's duration says nothing of the requests that wait for it |
| A step names the stage of a request, and the runtime reads the clock | Chosen |

## Design

- `begin_stage` appends a token and a name to a list that is no part of the state, and that no step can read. The core has no clock, and the checker sees nothing.
- The runtime selects the requests by a bit of their tokens: one in 61, and each HTTP request with `Prefer: server-timing`. For any other, `begin_stage` tests one flag.
  A first design sampled by the instance counter, and would have traced every request while one client asked for the header.
- The stages of other nodes are their own histograms: `round_seconds`, `wal_sync_seconds`, `turn_seconds`, and the new `hold_seconds`. No clocks must agree.
- Histograms have two buckets for each doubling instead of one, so that an interpolated p99 is within a quarter.

The time for which input lies unread in a socket is not measured by itself. It is the part of `shard` that the leader's round and both holds do not explain.
