# A failed release cancelled a part of a later assignment

Found by a model that wrote none of the code, testing [the generations at the shards](assignments-need-sequencer.md) before their release.

A release that ended as `unknown` was stored at only some shards. The next assignment read another shard and got the same generation. A storage node
that then read the release dropped its new policies, so 10 to 60 of 80 leases were held.

A release now first stores its generation as the last one, and sends that number to all storage nodes. Only then is it stored as a release, so every later request
exceeds it, wherever that reads. If a node is silent, the release is not stored, since it is refused anyway. Reading all shards would make one stopped shard block assignments.

`storage_requests::a_failed_release_cancels_no_later_assignment` in the store's simulation failed before the fix. The scenario `assignment-after-failed-release` catches
`release-stored-before-its-generation`. A release takes two more rounds.
