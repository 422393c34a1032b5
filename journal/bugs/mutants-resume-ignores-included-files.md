# `pavane mutants --resume` kept results after an edit of an included file

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** After an edit of a file under `include_str!`, a mutant that no scenario reaches was reported as caught.

**Cause.** The key of the results covered only `.rs` files and manifests.

**Fix.** It also covers the checker's executable without mutants, and so included files, dependencies and Pavane itself. The sources stay in it, since a
mutant can run code that the optimizer has removed. Hashing every file of the crate would discard results at an edit of `survivors.toml`.

**Siblings.** If `list_scenarios` reads the environment or a file at run time, `--resume` keeps nothing, and says so.

**Test.** `stored_results_depend_on_every_input_of_the_scenarios`.

**Cost.** `pavane mutants` also needs the build of `pavane check`.
