# A deposed leader kept an uncommitted row of a custom type

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** The check passed. After a failover and the return of the leadership, the former leader served a row that its successor did not have.

**Cause.** Two causes:

1. `UndoMethod::Snapshot` applied its chunk to the changed value, although `begin_rebuild` is documented for a default one. The checker tested no snapshot.
2. Under `run_unreplicated` no undo log exists, so the checker never called `take_undo`.

**Fix.** A snapshot is restored into a default value, and the checker verifies that rebuild in each step. It also verifies the undo of a custom type in a `replicated` role without its log.
That undo stays out of the state, so states and traces are unchanged. The undo of the library's types depends on no code of the user but the encoding, and has tests of its own.

The first attempt applied the undo to a decoded copy, and reported three scenarios of the store. The store's undo of a trimmed history relies on the bytes that a partly dropped segment still has in memory, as it does on a node.

**Cost.** Those tests, for each new change of a custom type in the checker.

**Test.** `snapshot_undo_starts_from_a_default_value`, `undo_is_verified_without_the_log`.

**A regression.** A tester showed that a correct type with a recording flag in its `Debug` text then failed as "state outside its encoding". The verification now ends the recording first, as a node does before an undo.
The type of `undo_is_verified_without_the_log` has such a flag.
