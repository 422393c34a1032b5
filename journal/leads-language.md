# Leads in the language

Each was suspected by reading, by a model that wrote none of the code.

| Lead | Result |
|---|---|
| A procedure that is durable only through `key` gets no collector | True in the checker, and [fixed](bug-keyed-call-search-never-ends.md). A node's collector goes by the address of a frame, which is durable. The test for [unreplicated data](bug-local-role-on-replica-loses-data.md) had the same mistake |
| `retransmit_messages` can starve a channel | True, also within one channel, and [fixed](bug-retransmission-starves-message.md) |
| A step of the host has loops whose length clients or faults control | True, and [partly fixed](bug-unbounded-round.md) |

## Exceptions of the manual that remain

| Exception | Why no fix exists |
|---|---|
| After an old or empty disk, an unreplicated role can take a durable message again or repeat a step | The only record that it has done so was on that disk. A sender cannot tell a lost acknowledgement from a lost message. |
| A deposed leader runs steps on old state | It cannot know of its successor without a majority round, and each output waits for one. Only a failed `assert` is visible, and that loses no data. |
| Only the structure of a stored type counts | Two meanings of one structure have the same bytes. |
| Some edits of [code that reads stored values](bug-function-outside-block.md) are not noticed | See there. |
