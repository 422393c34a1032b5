# A helper crate failed the check of its workspace

**Found by** a model that wrote none of the code, testing [the selection of crates](workspace-skips-glob-export.md), whose fix had
caused it.

**How it showed.** `pavane check` exited with 2 if any library that depends on `pavane` had the text `fn list_scenarios` in any module.

**Cause.** That text alone made it a protocol crate.

**Fix.** Its root must also have a glob export.

**Test.** `every_library_is_selected_or_reported_as_skipped` in pavane-cli.
