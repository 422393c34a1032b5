# A new field took the data of a renamed one

**Found by** a model that wrote none of the code, testing backups and upgrades.

**How it showed.** A build renamed `balances` to `legacy_balances` and declared a new `balances` above it. The rows stayed in `balances`.

**Cause.** `RoleSchema::find_target` ranked both fields equally, and took the first.

**Fix.** A renamed field wins while the stored types lack its new name. A compile error was rejected, since the stored names decide it.

**Siblings.** A chain of renamings, in which each field takes the next one's name, lost its first link; it now converts. Two successors
of one field are refused. An exchange of two names was ignored, also in structs and enums. No stored schema can show whether it has happened, so it is
a compile error. Records that 0.4.0 has already read the other way are skipped in favour of its checkpoint.

**Tests.** `a_renamed_field_takes_the_data_although_another_has_its_old_name` in `crates/pavane/tests/storage/ambiguities.rs`, which
failed before the fix, and `names_cannot_be_exchanged_by_renaming` in `tests/language/compile_errors.rs`.

**Cost.** A program with a cycle of `renamed_from` must delete those attributes, which had no effect.
