# `metastore put` exited with 0 and wrote nothing

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With a value such as `-hQ3x`, the command printed its help and exited with 0. One random base64url string in 4,096
starts so.

**Cause.** The parser read the value as a group of short flags, and acted on `-h` at once.

**Fix.** The subcommands have only `--help`, so such an argument is an error like any other that starts with a hyphen. The manual names
`--`. Accepting hyphens in values would turn a misspelled flag into a key.

**Test.** `data_that_starts_like_the_help_flag_is_no_success` in metastore-cli.

**Cost.** `metastore put -h` is an error.
