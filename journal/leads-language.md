# Leads in the language

Each was suspected by reading, by a model that wrote none of the code.

| Lead | Result |
|---|---|
| A procedure that is durable only through `key` gets no collector | True in the checker, and [fixed](bugs/keyed-call-search-never-ends.md). A node's collector goes by the address of a frame, which is durable. The test for [unreplicated data](bugs/local-role-on-replica-loses-data.md) had the same mistake |
| `retransmit_messages` can starve a channel | True, also within one channel, and [fixed](bugs/retransmission-starves-message.md) |
| A step of the host has loops whose length clients or faults control | True, and [fixed](bugs/unbounded-round.md) |
| A role's migration does not run if no record has changed its old field | True, and fixed. It gets the default value. `storage/default_values.rs` failed before |
| A leader that steps down panics if the initial value of a volatile field is NaN | True, and fixed. It exchanges the values instead of encoding them. The same file failed before |
| The discriminant in `Vote::Yes as u8` is not [hashed](bugs/function-outside-block.md) | True, and fixed. Code with a cast reaches those of each enum that it names |
| Identical timeout blocks with `continue` no longer compile, although 0.4.0 projected them rightly | False. Of 288 generated loops with such blocks, 0.4.0 compiles 208, and today's compiler refuses 60 of those. In an exhaustive search on 0.4.0, 54 of the 60 left a frame blocked for ever. In the other 6, whose global programs end, no execution ended within 100,000 states |
| No test reads the result of a gather after an early timeout | True, but none of 145 generated programs that compile has such a read. `timeouts.rs` asserts the empty results where the members wait for the label |

## Exceptions of the manual that remain

| Exception | Why no fix exists |
|---|---|
| After an old or empty disk, an unreplicated role can take a durable message again or repeat a step | The only record that it has done so was on that disk. A sender cannot tell a lost acknowledgement from a lost message. |
| A deposed leader runs steps on old state | It cannot know of its successor without a majority round, and each output waits for one. Only a failed `assert` is visible, and that loses no data. |
| Only the structure of a stored type counts | Two meanings of one structure have the same bytes. |
| Some edits of [code that reads stored values](bugs/function-outside-block.md) are not noticed | See there. |
| A volatile frame can stop anywhere, names overtake each other, and a responder outside its role can be refused | Each ends at worst as `Unknown`, which is no wrong answer. |
| A paused sender or the collector can wait for a dead node | It [costs time and memory](bugs/quorum-loop.md), and loses nothing. |
| `abandon` and `discard` leave a procedure undone | Only the operator selects them, for a step that [panics at each attempt](suspended-instances.md). |
| The deduplication table never drops a row | Dropping one [could lose a message](durable-flow-control.md). |
| An edit in the deployment that leaves 0.1.0 or 0.2.0 can pass | It is [refused](bugs/legacy-field-types.md) unless no source is newer than the old build, or the crate declares it. The data has no other evidence. |
