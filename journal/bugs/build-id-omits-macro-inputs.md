# A build id omits the files that a procedural macro reads by itself

**Open. Found by** a model that read the code of [build ids](../build-ids.md). `id_depends_on_a_file_that_a_procedural_macro_reads` is expected to fail.

**How it shows.** Two builds that differ in such a file have one id, so `init` deploys the second without a declaration.

**Cause.** The id covers what rustc reports as inputs. A macro that calls `std::fs` reports nothing, and Cargo does not even rebuild for that file. One that also emits `include_bytes!` is covered.

**Why it stays.** None of these was built:

| Option | Fails because |
|---|---|
| Hash the expanded source | Stable rustc does not print it |
| Hash the compiled library | It differs by toolchain, profile and path, so two machines would get two ids for one source |
| Hash all files of the local packages | An edit of a topology or of the declared pairs changes the id, and the macro may read any other path |
| Trace the system calls of rustc | It needs `ptrace` or a preloaded library, and a rebuild of every cached crate |
| Refuse macros of other crates | That includes the derives of serde and Borsh |
