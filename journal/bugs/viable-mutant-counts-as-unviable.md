# `pavane mutants` drops a mutant that compiles

**Found by** a model that wrote none of the code, testing the verdicts of the commands.

**How it showed.** For `.map(|length| length + 1).sum::<u64>()`, the mutant "delete `+ 1`" was `unviable`, and the exit code 0. The same edit compiled, and no scenario caught it.

**Cause.** The schema `if !active { length + 1 } else { length }` has arms of the types `u64` and `&u64`. Any error inside a replacement counted as proof that the mutant does not compile.

**Fix.** An error in the schemata only moves the mutant to a build of its own, and only that build decides. Exempting E0308 was rejected, since inference can report the same mismatch under other codes.

**Test.** `assert_generated_mutants_are_classified` in `crates/pavane-cli/tests/commands/check.rs`.

**Cost.** One failing build for each unviable mutant.
