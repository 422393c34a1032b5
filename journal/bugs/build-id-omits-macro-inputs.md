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

**Not covered.** A macro's reads of the environment, of the network or through a child process, and a compilation by a server such as sccache's.
A model that wrote none of the code then found more: the entries of a directory, a file that is opened read-write, and an absent file. No fix was tried for those, and
`id_depends_on_a_directory_that_a_procedural_macro_lists` is expected to fail.

**Test.** `id_depends_on_a_file_that_a_procedural_macro_reads`.

**Cost.** About a second in each new target directory.
