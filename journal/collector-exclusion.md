# Collecting durable frames while a node is down

## Problem

A sweep needed a report from every role. With one dead node, every tombstone and unreachable frame stayed, until the role reached
`frame_limit` and refused requests. [Skipping the node](bugs/quorum-loop.md#the-collector) loses a message, because it may be the only holder of an address.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Store which members each role has sent to | A role that loses its disk forgets it, and a long-running cluster has sent to every member |
| Record the instances that exist when the node falls silent | The records of several roles are no snapshot, and cost memory for each instance |
| Watch for the node's acknowledgements, then record each role's instance counter | Chosen. It is volatile, so a restart or a lost disk only repeats it. It needs no clock |

The garbage that waits for the node is then that of the instances which started before the exclusion: those of about two `abandon_timeout`s,
and again after each restart or election of a live role. An endless instance from before it keeps its garbage, apart from messages for calls that it has passed.
An instance with an unacknowledged message is kept whole, and so is one of another procedure with the same counter.

A first version dropped the sweep when an excluded member answered. One lost message then delayed the collection by another
`abandon_timeout`, which an existing test caught. The sweep now starts again at once.

## Planted bugs

The checker has no clock, and never excludes a member. Each of these bugs was planted by itself, and fails a test in `crates/pavane/tests/language/excluded_members.rs`.

- No member is excluded.
- Earlier instances are not roots.
- An acknowledgement is not noticed.
- A changed report of a live role is ignored.
- An unacknowledged message is a root only for its own addresses.
- The counters are recorded in the first round.
