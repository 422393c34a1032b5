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

The nodes store nothing, so one that restarts between the two attempts accepts a late assignment.

## Tests and cost

`assignments::a_late_attempt_undoes_no_later_instruction` in the store's simulation, the scenario `late-release`, which catches
`late-release-applies`, and a test of the Python client.

Such a call takes three rounds to the storage nodes instead of one. With a silent node, a shipped client now changes nothing, and a request
without `generation` reaches the other nodes after 8 s. Rust callers must add `generation: None`.
