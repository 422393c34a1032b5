# After `init --data-moved` with executables of another platform, a node served without its directory

**Found by** a model that wrote none of the code, testing the operator's procedures.

**How it showed.** The host of a durable node outside any group changed, and its directory was not copied. The node served without data. With executables that `init` could run, it refused.

**Cause.** Without a description of the kind, `init` did not record the move, because a node without durable state would then have refused to serve too.

**Fix.** It records the move unless the kind is known to store nothing. The node knows its own build, and [expects a directory only if it has durable state](unwritten-node-refuses-after-procedure.md).

**Siblings.** [`move` and `replace`](move-without-description-discards-only-copy.md) also guessed without a description.

**Test.** `data_move_is_recorded_without_any_description` in `crates/pavane-cli/tests/commands/running_builds.rs` failed before the fix.

**Cost.** After such an `init`, nodes without durable state also announce the move to their former addresses.
