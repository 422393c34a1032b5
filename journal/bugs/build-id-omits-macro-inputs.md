# A build id omitted the files that a procedural macro reads by itself

**Found by** a model that read the code of [build ids](../build-ids.md).

**How it showed.** Two builds that differed in such a file had one id, so `init` deployed the second without a declaration.

**Cause.** The id covers what rustc reports as inputs. A macro that calls `std::fs` reports nothing, and Cargo does not even rebuild for that file.

**Fix.** `pavane` preloads a small library into the build. While rustc compiles a local crate, it notes each file that the code of a macro opens for reading, and adds those to the dependency info at the exit.
Cargo, the test for stale libraries, the build id and the hash of stored results all read that file. Local crates that another command has compiled were already rebuilt, since they have no record.
It omits `Cargo.toml`, which derives read for the names of crates and which holds the declared ids.

| Rejected | Because |
|---|---|
| Hash the expanded source | Stable rustc does not print it |
| Hash the compiled library | It differs by toolchain, profile and path, so two machines would get two ids for one source |
| Hash all files of the local packages | An edit of a topology or of the declared pairs changes the id, and the macro may read any other path |
| Refuse macros of other crates | That includes the derives of serde and Borsh |

**Other reads.** A model that wrote none of the code found that the id still omitted a directory's entries, a file that is opened read-write, an absent file and the environment. The library now notes those too:

| Read | In the id | Repeats the compilation through |
|---|---|---|
| `read_dir` | The names of the entries, and which are directories | The test for stale libraries |
| `metadata`, `exists`, a failed `open` | The path and the length, if it exists. A macro may test each ancestor of the checkout | The same |
| A read-write file that keeps its contents | The file | Cargo |
| A file that the macro reads and then changes | A hash of what it has read, unless that was empty or its own output | Nothing: the id describes the compiled code |
| `env::var` | The value, as for `env!`. Not the variables that locate Cargo, the checkout or temporary files | Cargo |
| `read` or `recv` on a pipe or socket, as of a child process's output | A hash of each stream, but not the output of `cargo locate-project`, which derives run | Nothing: the id describes the compiled code |

**Not covered.** A child's exit status and the clock; `env::vars`, which reads the C library's array without a call; file times and the targets of links; a macro's reads for a registry or git package; and a compilation by a server such as sccache's.
`id_depends_on_the_variables_that_a_procedural_macro_lists` is expected to fail.
Only the expanded source would cover all, and printing it needs a nightly flag.

**Tests.** `id_depends_on_a_file_that_a_procedural_macro_reads` and the tests after it.

**Cost.** About a second in each new target directory. A macro that reads a cache of its own, or a variable such as `HOME`, gives ids that differ between machines.
