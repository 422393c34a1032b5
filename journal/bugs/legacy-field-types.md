# A field of 0.1.0 or 0.2.0 could change its type unnoticed

**Found by** the model that wrote [the comparison with such builds](../legacy-builds.md), which recorded it as a limit.

**How it showed.** By reading: data of those releases has no schema. A field that kept its name and size, such as a `u32` that became an `f32`,
passed the comparison and was misread.

**Cause.** The comparison took equal names in the old executable as proof that a type is unchanged. The executable shows no type.

**Fix.** No durable field counts as confirmed. If a source file of a local crate is newer than the old executable, the deployment is refused until
the crate declares `opens-legacy-data`. No other evidence exists: both readings decode, and the projection in the executable has no fields.

**Siblings.** A field of a plain type, such as `Cell<u32>`, was not compared at all, and now counts too. Without `bin/` nothing was compared.
A `cluster.json` of version 1 now shows that such a build is missing, and every stored definition counts as changed. A node's executable refuses that
manifest, so copying it into `bin/` skips nothing. An embedded node refuses it too. Its directory comes from `pavane cluster init`
like any other, so the same comparison decides, for the sources from which that command builds.

**Test.** `an_executable_without_schemas_cannot_confirm_the_type_of_a_field` in `crates/pavane/tests/storage/migrations.rs`, which failed before the fix,
and the command's `data_without_a_schema_is_refused_if_its_executables_are_missing`. The runtime's
`embedded_node_refuses_data_that_no_command_has_compared` failed before its fix.

**Cost.** An upgrade from those releases with edited or freshly checked out sources needs that line in `Cargo.toml`.
