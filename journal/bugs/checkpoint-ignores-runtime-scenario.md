# A checkpoint was resumed under another scenario

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** `list_scenarios` read a limit from the environment. An interrupted search was resumed with a stricter limit, and
passed.

**Cause.** The key assumed that every change of a scenario changes the executable.

**Fix.** `list_scenarios` runs under the instrumentation of steps. If it reads the environment, a file, a clock or randomness,
`--checkpoint` is refused with the remedy. Hashing the scenario cannot work, since its properties are closures.

The first version also refused a `list_scenarios` that creates a `HashMap`, since its thread then asks the system for a seed. Ignoring that call would
let the table's order change the scenario. That thread now gets a constant seed, which `stored_results_depend_on_every_input_of_the_scenarios` tests.

**Test.** `workspace_root_checks_every_protocol_crate` in pavane-cli.

**Cost.** Such scenarios must read their settings at compile time to use checkpoints.
