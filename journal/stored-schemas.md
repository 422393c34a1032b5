# Schemas of stored fields

## Problem

After two fields of a durable struct were exchanged, the register returned its version as its value. Borsh has no
field names, and records had no description of their types.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A hash for each field | Refuses, but can neither name the difference nor convert. |
| A self-describing encoding | Costs bytes and time on every change. |
| Version numbers that the author raises | A forgotten one is the original fault. |
| The type graph, once for each pass and change of build | Chosen. Unchanged types take the old path. |

Changes are converted one by one, because a replica applies the entries of two builds in one stream. A migration of a
whole field runs when the role starts, and its record tells the other replicas that the old contents are consumed.

## What went wrong on the way

- Filling an added field with zeros would be wrong for a type whose `Default` differs, so it takes an attribute.
- A test of an added field failed for `Logged`: its changes were replayed on the new build's `Default`, which had never
  been stored. Each `Cell` and `Logged` is now written with the first record of a schema.
- Records without a schema stay in the log after the first schema is written, and a later build would read them with
  its own types. The schema section therefore has a hash of the types as which they were read. On a mismatch the replay
  starts at the pass that begins in the same record.
- Failing at the first unreadable record would make migrations permanent. Skipping to the next readable pass lets them
  be deleted, and lets an old follower keep storing the log.
