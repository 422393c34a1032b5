# An added unnamed field took the value of another

**Found by** a model that wrote none of the code, testing changes of stored types.

**How it showed.** `Account(u64, #[pavane(added)] u64)` stored a debt of 70. The next build inserted another added `u64` before it, which got the 70.

**Cause.** Added unnamed fields are called `added 0`, `added 1` by position, and were matched by those names.

**Fix.** If the stored type has such a field and the numbers of fields differ, the fields are matched by order and type. Exactly one
assignment must fit. Assuming that new fields come last was rejected, since that is the bug: both edits give the same schema.

**Siblings.** Deleting the attribute renamed the field from `added 0` to `1`, so the data was refused for ever. It now converts, and is the
remedy for an ambiguous addition.

**Test.** `added_unnamed_fields_are_matched_only_if_one_assignment_fits` in `crates/pavane/tests/storage/types.rs`, which failed before the fix.

**Cost.** Appending a second added field of the same type is refused until the first one's attribute is deleted.
