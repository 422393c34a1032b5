# Every stored or sent type has a derived schema

## Problem

Up to 0.5.0, a type without a `Schema` counted by the `Debug` texts of values that generated inputs decoded as. Each version of that
search had a new hole: values beyond 1 KiB, validated fields, numbered variants. An edit there changed the meaning of stored values,
and a sample could abort the node in a decoder that trusted a length. A hand-written schema text changed only if its author remembered.

A migration also ran from any stored type that converted to its old type. Data that had completed it could convert too, and a total
of 105 became 110. A stored list of completed migrations covered only the data that 0.5.0 had written.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A type without a schema | A compile error. `encode_as` gives a wrapper the encoding and the schema of a derived type | More samples: no finite set of inputs determines a decoder |
| `#[derive(Schema)]` beside a hand-written Borsh | The derive requires a `#[borsh(..)]` attribute and does not declare it, so it compiles only beside a derive of Borsh | Removing the derive, which a type with a float needs |
| The store's `ByteString`, which decodes up to 24 bytes without allocating | It moved into the library with its code unchanged | `encode_as = Bytes`: an allocation for each key. Not measured |
| A user's `Durable` type | It names the types of its records. They may gain variants with new tags | The schema of its value, which is not what it stores |
| Data with samples or a text | An id that hashes the stored description and the derived schema | Keeping the sampler for the upgrade, with its holes and its abort. Accepting an equal name, which passes edits that 0.5.0 refused |
| A stored type that equals no version | It converts to the current type only if it converts to no old one | Selecting a version apart from shared nested types, which was a guess |

The id of a frame, message, key or result is the exclusive or of the stored and the current hash, since nothing else was stored.
A node cannot tell that difference from an edit of the procedure, so its error states the condition under which the id is right.

## Wrong guesses

- A timer without a schema would have made every stored timer a compile error. But `#[pavane::data]` types in volatile fields hold timers,
  and a derive cannot make its implementation conditional: bounds on field types overflow for a recursive type. Timers have a schema, and a
  starting node searches for it.
- For the same reason, five volatile types of the store needed `#[pavane::data(volatile)]`.

## Not covered

The store writes commits with variable-length integers after a tag of its `Record`. No schema describes those bytes; the stored clusters of each release test them, and each build [reads a sample](bugs/edited-encoding-is-accepted.md).
