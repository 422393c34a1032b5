# A late attempt of a release undid a later assignment

Found by a model that wrote none of the code, testing the shipped clients against paused gateways.

## Symptom and cause

A client's first attempt of `release_assigned_leases` waited in a paused gateway. The client repeated it elsewhere and assigned the leases
again. When the gateway resumed, all leases were released. The two requests had no ids, and took effect in their order of arrival.

## Options

| Option | Against |
|---|---|
| Never repeat such a request while an attempt is unanswered | One paused gateway fails the call, and the caller's own repetition has the same fault |
| Client and request ids | They do not order two clients |
| The client's clock | A clock that is ahead blocks everyone else's requests |
| A number that only the gateway allocates | A resumed gateway allocates a new one |
| A number that the client fetches once (chosen) | One more parameter |

## Fix

`get_assignment_generation` returns one more than the highest generation at any storage node, and both clients pass it in every attempt.
A node keeps a policy only if its generation exceeds that of the last release. A gateway asks the nodes itself before it sends an
instruction, and uses the lower of the two numbers, so a caller cannot use up the range, and a request without `generation` works as before.

## Restarted storage nodes

The nodes store nothing, so one that restarted between two attempts accepted a late assignment. If all had restarted, the generations began again
at 1, and a late release undid a new assignment. A delayed instruction or `pass_policy` had the same effect as a late attempt.

| Option | Against |
|---|---|
| Durable fields at each storage node | A node with an empty disk then refuses to serve, and can no longer be replaced |
| The gateway passes on the highest release that its survey finds | It fails if all nodes restart, or if one does after the survey |
| A generation names the processes, and is refused after any restart | Each restart of one of 665 nodes fails the running calls |
| The sequencer's group stores the generations (chosen) | These requests needed the sequencer, until [a later fix](assignments-need-sequencer.md) |

A gateway stores an instruction's generation before it sends the instruction, and a new process of a storage node fetches that of the last release before
it acquires or hands off anything. So a process either starts after a release was stored and fetches it, or runs at that time, and must answer before the
release succeeds. The sequencer was preferred to a shard because every acquisition needs it anyway.

A late assignment that no release has followed still applies at a restarted node, with its own terms. That node had forgotten its share.

## Tests and cost

`assignments::a_late_attempt_undoes_no_later_instruction` in the store's simulation, the scenario `late-release`, which catches
`late-release-applies`, and a test of the Python client. For restarts, `a_late_assignment_undoes_no_release_after_storage_nodes_have_restarted` and
`a_late_release_undoes_no_assignment_after_all_storage_nodes_have_restarted` failed before the fix, and the scenario is `late-assignment-after-restart`.

Such a call takes three rounds to the storage nodes instead of one, and three to the sequencer. With a silent node, a shipped client now changes nothing, and a request
without `generation` reaches the other nodes after 14 s. Rust callers must add `generation: None`.
