# A Cargo feature or an included file changes the meaning of a stored frame

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model, reading [the hashes of code](function-outside-block.md).

**How it showed.** By reading: no hash depended on the value of `cfg!(feature = "strict")` or on the contents of `include_str!("codes.txt")` in a reached function.

**Cause.** The hashes cover source text, which neither edit changes.

**Fix.** Each feature that reached code tests, or that selects a reached item, its module or its import, has a hash that rustc evaluates. Each file that such code includes by a literal path counts by its contents.

**Still open.** The generated code cannot test a feature of a dependency: `a_feature_of_a_dependency_counts_if_it_selects_reached_code` is expected to fail.
Nor do `env!`, the output of a build script, a `cfg` on a variant or a glob import, or conditions such as `debug_assertions` count. Most of those differ between equivalent builds.

**Tests.** `a_feature_counts_if_it_selects_reached_code` and `an_included_file_counts_by_its_contents` in `crates/pavane-compiler/src/crate_index/tests.rs`. A node process refused both edits.

**Cost.** Switching such a feature needs an attribute while an instance is stored, also if it only adds logging.
