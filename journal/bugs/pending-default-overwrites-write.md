# The `Default` of a custom type overwrote a confirmed write

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** The type added a row in `Default`, through its ordinary method. A client changed the row, and the second restart restored the default.

**Cause.** A replay applied the log to the default value and kept its pending change, which the next record logged. The checker restarts by decoding, which drops it.

**Fix.** The pending changes of a default value are discarded, also of one that a migration receives. A replay starts from the same default.

A build with [another `Default`](another-default-changes-stored-value.md) refuses the data.

**Cost.** None.

**Test.** `pending_change_of_a_default_value_overwrites_no_write`.
