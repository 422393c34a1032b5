# Two versions of one package shared a schema

**Found by** a model that wrote none of the code, testing deployments of edited types.

**How it showed.** A field moved to version 2 of a struct with reordered fields, while another field kept version 1. The node read a balance as a debt.

**Cause.** Definitions and their decoders were identified by `type_name`, which has no version.

**Fix.** They are identified by `TypeId`. That alone would exchange the fields of data that 0.6.0 has already stored in the second layout, under the schema of the first.
So records have version 6, and an earlier one is refused if its schema equals a namesake of the field's type. `legacy_types` declares the new layout, and a `migrate` on the role the old one.

**Not covered.** If 0.6.0 stored a field under the wrong schema, and the next build has only one of the two types, nothing shows it.

**Cost.** The record format. A procedure that has two types of one name gets another hash, so its instances must be drained.

**Test.** `field_that_moves_to_a_namesake_is_converted`, `record_of_version_5_needs_a_declaration_or_a_migration`.
