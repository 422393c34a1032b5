# A verdict or a build id belongs to other code than the tree has

**Found by** a model that wrote none of the code, replacing sources as `mv`, `cp -p` and `tar` do.

| How it showed | Cause |
|---|---|
| `pavane check` passed the previous code after a source was replaced by an older file, and `--results` stored that pass for the new sources | Cargo compares modification times. Only `pavane build` looked for stale libraries |
| After a crate's directory was replaced, `pavane build` gave the old code the id of the new sources | Without a record of a library, it compared change times, which a rename of a parent directory leaves alone |
| `--merge` accepted a pass after a change of an included file, a `[patch]` crate or an `env!` value | Its key came from directory listings |

**Fix.** Every run of Cargo goes through `run_build_command`, which records the inputs of each local library, build script and run of a build script that Cargo has just produced. A fresh one without a matching record
is stale, and is built again. The key of a result is now the inputs of the build id, with the manifests, `Cargo.lock`, `mutations.toml`, the sources that a mutation could enable, and the profile's checks.

"No record means stale" needed three further changes:

- A failed build records its libraries too. Otherwise each compile error would rebuild them.
- A lock covers Cargo's run and the records. Otherwise a concurrent command finds a library before its record.
- A stale unit loses its files in Cargo's `.fingerprint` directory. Touching its source, as before, would invalidate every other build of that crate whenever `cargo build` had compiled
  it first, and fails in a read-only checkout. That remains the fallback for another layout of the target directory.

A first version only invalidated the run of a build script whose watched file was replaced. Cargo repeated that run, but kept the library, so a library's record also has the time of the run.

A second model then found two defects. A source that was replaced after rustc had read it was recorded as compiled, so a unit now gets no record if an input changed while Cargo ran.
A rename of the package's own directory in that period is still missed. And a log that git ignores, in a package whose build script watches everything, made each run of the script stale,
until the build was refused. A build now repeats a script at most once; such a package is compiled again by each build.

**Tests.** Both tests in `crates/pavane-cli/tests/commands/stale_builds.rs`.

**Cost.** Local libraries that 0.6.0 or Cargo itself has compiled are compiled once more. Stored results of 0.6.0 are outdated for `--merge`. `--results` and `--mutations` run Cargo twice more for each crate, without compiling.
