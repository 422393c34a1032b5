# A delta of a default `Logged` value was ignored

**Found by** a model that reviewed [the fix for wrapped values](logged-value-replays-differently.md).

**How it showed.** A custom type wraps a `Logged` value above 4 KiB, and its checkpoint omits that value while it equals its default. A replay ignored the next delta, and every later change.

**Cause.** Each delta on a default value counted as the start of a rebuild, which only a chunk ends.

**Fix.** It counts so only if it does not fit the default. Its checksum decides that.

**Cost.** A rebuild tries one delta.

**Test.** `delta_of_the_default_value_needs_no_chunk`, which failed with "the delta is ignored".
