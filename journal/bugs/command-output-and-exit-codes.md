# `metastore` printed ambiguous lines, and exited with 101

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A holder with line feeds printed a line `free`. `delete a=b` and `put a "b deleted"` had the same line in `log`. With a closed or full standard error, the command panicked.

**Cause.** The holder and the key of an absent item bypassed `format_field`, which also ignored `=`. `eprintln!` panics if it cannot write.

**Fix.** All three are quoted. A key that starts with a quote is quoted too, so the first `=` outside of quotes ends every key. Errors of standard error are ignored, also for the final message of `pavane`.

**Tests.** `output_is_unambiguous_and_a_closed_error_stream_keeps_the_exit_code` in `crates/metastore-cli/tests/cluster/commands.rs`.

**Cost.** A script that parses such keys from `log` sees them quoted.
