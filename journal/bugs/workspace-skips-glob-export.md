# `pavane check` silently skipped a crate or a scenario

**Found by** a model that wrote none of the code, testing the checker's tools.

**How it showed.** At the root of a workspace, `pavane check` passed although one crate had a violation. That crate exported its scenarios
with `pub use scenarios::*;`. Likewise, a scenario with an empty range of sizes, such as `3..=2`, vanished from its suite.

**Cause.** A protocol crate was recognized by the text `list_scenarios` in its root file. An empty list of sizes expanded to no scenario.

**Fix.** A library also counts if its root has a glob export and a source defines `list_scenarios`. Without the first condition, a review
found, a helper crate with a private function of that name failed the whole check. Only the compiler can resolve every export, as through a
macro, and asking it would build every library of the workspace. So the command names each library that depends on `pavane` and that it
skips. An empty list of sizes is an invalid scenario, in any suite.

**Siblings.** `--mutations` and `pavane mutants` use the same selection. A group of size 0, and a suite without a scenario, were errors already.

**Tests.** `every_library_is_selected_or_reported_as_skipped` in pavane-cli, and `an_empty_list_of_sizes_is_an_error` in pavane-checker.

**Cost.** None.
