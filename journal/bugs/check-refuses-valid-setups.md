# `pavane check` failed for valid crates, limits and flags

**Found by** models that wrote none of the code, following the manual as newcomers and testing unusual environments.

| How it showed | Cause | Fix |
|---|---|---|
| With the log from git, every scenario was incomplete | The types that `choreography!` generates counted as hand-written encodings, and Pavane's dependencies as libraries | Both are recognized |
| An unused dependency on `http` made a check incomplete | It shares `itoa` with `serde_json`, through which the call graph reached it | A call from a known library into its own dependency is exempt |
| `--require-coverage` could not pass for a replicated role | It required the sites of the omitted log | A report omits them, and the gate requires only the files of the workspace |
| A panic under `ulimit -v` | Each thread reserves 256 MiB, and its start was unwrapped | The threads take at most a quarter of the remaining address space. A refused thread is exit code 2, with a message |
| `--list --partition` showed other scenarios than `--results` runs | That flag balances the shares by duration, and conflicted with `--list` | They can be combined |
| `--junit` wrote U+FFFE, which XML forbids | The library removes only control characters | It and U+FFFF are replaced |

Ending the traversal at Pavane was rejected: its generic code calls the libraries of the user's types, which would pass uninspected.

**Tests.** `libraries.rs` and `suite_results.rs` in pavane-cli's `tests/commands`.

**Cost.** `--require-coverage` no longer requires a path dependency outside the workspace.
