# A checkpoint omitted a field of a custom type

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** The check passed, and no row remained after a compaction and a restart. The type ended its pass with an empty chunk.

**Cause.** A node passed a `byte_limit` of 0 after a large chunk of the preceding field. The checker always passed 1, and an empty `output`.

**Fix.** The limit is at least 1. The checker also verifies a pass of a custom type with the largest limit, and every pass with earlier bytes in `output`.
The limit for a whole value is half of `usize::MAX`, so that a type can add it to a length.

**Cost.** One more pass for each new value of a custom type in the checker.

**Test.** `checkpoint_holds_a_field_that_follows_an_oversized_chunk`, `chunk_of_several_rows_is_verified`.
