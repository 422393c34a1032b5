# Fingerprints that see the definitions of types

## Problem

The macro sees a type only by its spelling. Exchanging two `u32` fields of a struct left the
fingerprint unchanged, and another build read the message or the stored frame with the values exchanged.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require `BorshSchema` | Breaks every program that sends a type of another crate or one with a hand-written encoding. |
| An associated constant, mixed into the constant part id | No cost at run time, but a recursive type is a cycle error. A bound on the depth would miss deep changes. |
| Compare tables of hashes when a connection opens | No cost for each message, but an unacknowledged durable message outlives its connection and its build. |
| A function from `#[pavane::data]`, hashed once for each procedure and mixed into the part id | Chosen. |

A send now reads the cached hash and applies an exclusive or, once for a multicast. Receiving and the
size of a message are unchanged. The difference was not measured.

An inherent function that exists only for `T: Schema` shadows a trait's fallback, so a type without a
schema still compiles. It counts by its spelling, and its type arguments are probed in turn.

A node also accepts the part id without the hash, which 0.1.0 stored in frames and unacknowledged
messages. Those bytes carry no schema, so they are checked by spelling, as they were.
