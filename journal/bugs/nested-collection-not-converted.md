# The elements of a nested `Sequence` were not converted

**Found by** a model that wrote none of the code, testing stored types.

**How it showed.** A build that added an `Option` field to `Job` refused a stored `Table<u64, Sequence<Job>>`.

**Cause.** `convert_arguments` had no step for several types that have a schema.

**Fix.** It has steps for a nested `Sequence`, `Table`, `Cell` and `Logged`, and for `RangeInclusive`, `Replies` and `Joined`.

**Test.** `contents_of_nested_collections_are_converted`.

**Cost.** None.
