# Exchanged blocks changed a stored transfer

**Found by** a model that wrote none of the code, testing [the hashes of code that reads stored values](function-outside-block.md).

**How it showed.** A stored transfer left the balances (-10, -10) instead of (-10, 10) after the blocks of its two names were exchanged. It left (-10, 0) after an edit of another crate's constant
that a block named beside an `assert!`.

**Cause.** `hash_local_blocks` added up hashes without names or positions. Any statement macro dropped all constants of its block from the comparison.

**Fix.** The blocks are hashed in their order, and the search follows a constant into a path dependency. The linked entry has the details and what remains.

**Tests.** `exchanged_blocks_of_two_names_refuse_a_stored_message` in `crates/pavane/tests/language/outside_code.rs` failed before the fix.
`references_reach_into_path_dependencies` in `crates/pavane-compiler/src/crate_index/reach_tests.rs` covers the constants of another crate.
