# Renaming a type hides an edit of its methods

**Found by** a model that wrote none of the code, testing edits of stored types.

**How it showed.** One build renamed `Policy` and edited `Policy::is_commit`. It started, and a stored commit became an abort. Without the renaming it was refused.

**Cause.** `describe_edits` compared only the names that both builds have, and a method's name includes its type.

**Fix.** The other names are grouped by what a renaming keeps, such as `is_commit`. A removed and an added name with equal hashes are a renaming, and need nothing. Any other such pair is an edit.
A method's hash omits the names in the header of its `impl`. The attribute `"OLD => NEW"` adds the old name, since changing the new one's hash would refuse the procedures that have stored it.

**Siblings.** These are fixed too:

- A renamed trait, function, constant, macro, alias or dependency. A moved item or renamed module was already compared, since no name includes a module.
- A field gets another type, and the previous type stays with its methods.
- A variant or field is renamed and reordered.
- The protocol of a callee is renamed, and the callee is edited.
- An `emit` outside an arm had no hash.

The `from` of a `migrate_from` now counts only if the code reaches the old type. Otherwise replacing one migration with another would look like an edit.

**Tests.** The three tests of refusals in `crates/pavane/tests/language/renamings.rs` failed before the fix. `renamed_code.rs` and the compiler's `crate_index` test the other siblings.
A node process refused the edited build, and resumed the frame in the one that only renames.

**Cost.** A build that removes one method and adds an unrelated one of that name needs an attribute. So does a renaming if other hashed code spells the type, as before.
