# The baseline commit

Later versions are measured against `c9d2e6f`, tagged `baseline`. It is the first commit with the whole
path and the log's mutations. These were run on a clone of it:

| Check | Command | Result |
|---|---|---|
| The log's quick suite | `pavane check -p replicated-log --suite quick` | 14 scenarios pass, all complete |
| A quorum one too small | `pavane check -p replicated-log --mutation small-vote-quorum` | Exit 1; two replays of the trace are byte-identical |
| HTTP and Rust clients, one gapless log, SIGKILL of leaders and then of all nodes under load, and the verifying bench on `small.toml` and `put.toml` | `cargo test -p metastore-cli` | 39 unit tests and 8 tests on real processes pass |

Its `Cargo.lock` is stale, so build it without `--locked`. Its speed on the fleet, measured in turn with
the current code, is in [docs/performance.md](../docs/performance.md).
