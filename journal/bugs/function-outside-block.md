# Stored data whose meaning depends on code outside the block

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing the projection under deployments.

## Stored frames

**How it showed.** A frame stored a decision as a number, and a build exchanged the numbers in two functions outside the block. After
`restart`, the shard aborted a commit that its client had seen acknowledged.

**Cause.** The fingerprint hashes only tokens inside the block.

**Fix.** A stored value has the same effect as long as the code that reads it is the same, whatever has become of the code that computed it.
The compiler reads the files of its crate, and hashes each item that a statement with a variable can reach. A role stores those hashes
once for each procedure, and refuses to start if one differs while a frame or an unacknowledged message is stored. The commands compare them before a
rolling restart. `#[compatible_edit]` gives one version of an item the hash of an earlier one, so the fix of a panic stays deployable.

| Rejected | Reason |
|---|---|
| Refuse any other executable while frames are stored | A frame that waits for ever blocks every deployment. |
| A version attribute in the fingerprint | It helps only an author who has noticed the change. |
| One hash in the fingerprint | It refuses all frames of 0.4.0, stops volatile messages too, and cannot name the edited function. |
| An attribute that accepts the stored hash | The new build would store its own, so an old replica or a rollback would refuse the data. |

A second model then tested this fix, and found these faults in it. Each is fixed.

| Fault | Fix |
|---|---|
| A callee that had no frame yet was not compared | A role stores the hashes of all callees too, with their fingerprints |
| Exchanged bodies of two functions of one name, a changed `use`, an overridden default method, a constant in a format string and two constants of one name kept every hash | The order, the import, the overriding types, format strings and the constant's path count |
| A generic variant or struct in capitals, or a constant that a macro defines in local code, no longer compiled | Only a name that the crate defines or imports as a constant is evaluated |
| An `impl` in local code beside a keyed call no longer compiled | The steps are generated once |

It also found that a constant of another crate was missed inside a macro's arguments, as `Type::CONSTANT` or through a glob import. Operators and the
functions of other crates were known to be missed. The search now covers them:

| Code | Counts | Rejected |
|---|---|---|
| A path dependency | By its sources, like the crate itself, once reachable code names it or imports from it. Pavane's own crates are exempt | Evaluating more constants: outside its statement, a path may have no type |
| A registry or git dependency that reachable code names | By its version in `Cargo.lock` | Its sources: only `cargo metadata` finds them, which may need the network |
| `==`, `Drop` and other calls without a name | As the methods of other crates' traits, for each type of a variable, a signature or a used field, at any depth | Mapping each operator to its method: `contains` and `sort` call them too |
| `let commit = a.(CODE);` after a wait | Like a statement that reads a variable. It had none, and was not hashed | |
| The blocks of two names, exchanged. A third model showed a stored transfer that lost money | In their order. Their hashes were added | |
| An `impl` in place of a derive, the cast of a field, and a trait that another module imports. A fourth model showed each | Each type has a hash of which derivable methods it defines. A cast or an import counts for the whole search | |

**What no check decides.** Whether two builds give a value the same meaning is the equivalence of programs, so some harmless edits are refused.
The only test that misses nothing is that of the whole executable, which is rejected above. These remain:

| Edit | Why it is not noticed |
|---|---|
| Any in the build that upgrades from 0.4.0 | Two programs that read the decision 1 as a commit and as an abort were built with 0.4.0, and wrote identical logs. A build must resume the log of its unchanged program, so it also resumes the other's. |
| An update of a registry or git crate that the code reaches only through a trait's method, or through another such crate | A macro sees no types, so every entry of `Cargo.lock` would have to count. Each `cargo update` would then refuse all instances, with an attribute for each crate. |
| Any, for a volatile message between two builds | Comparing them would end rolling restarts. |

**Tests.** `crates/pavane/tests/language/outside_code.rs` and the compiler's `reach_tests.rs`, of which five and four failed before their fix, and
`key_types_and_code_outside_the_block_are_compared`. `an_edit_in_the_build_that_upgrades_from_0_4_0_keeps_the_meaning_of_a_stored_frame`, which reads that log, and
`a_registry_dependency_that_the_code_does_not_name_counts_by_its_version` are expected to fail.

**Cost.** An edit of such code needs the attribute, or a cluster without those instances. The compiler parses the crate, and each path dependency that it reaches, once more.

## The changes of a `Logged` field

**How it showed.** A build added a fee to `apply_change`. After `restart`, an acknowledged balance of 1,000 read 910.

**Cause.** A restart, and each follower, applies the logged changes with its own code, and the schema covers only their types.

| Value | Each record holds | Another `apply_change` |
|---|---|---|
| Up to 4 KiB, and any value while its node stops | The value | Keeps the value |
| Up to 256 KiB | The changes, and a checksum of the result | Is refused when it replays them, with the remedy: a new variant of `Change` |
| Larger | The changes, and a checksum after changes of twice the value's size | Is refused by its hash, if changes follow the last checksum |

The hash also decides if the type of the value has changed, so that no checksum can match. The changes that version 0.4.0 logged have
neither, and both readings of them are valid, so nothing can detect an edit in the build that upgrades from it.

A checksum in every record was rejected for large values: encoding 3 million rows for each write took 570 ms, above the election
timeout. The hash alone would also refuse edits that change nothing, so it applies only after a crash.

**Tests.** `crates/pavane/tests/language/logged_values.rs`. `the_changes_of_the_largest_values_are_refused` failed before the fix.

**Cost.** A value up to 256 KiB is encoded once for each record that changes it, at the writer and, above 4 KiB, at each reader.
A model that tested the fix measured that SIGTERM of a leader with a value of 48 MB stops writes for 0.6 to 1.1 s, against 0.1 to 0.4 s in version 0.4.0.
The new items belong to record format 4.
