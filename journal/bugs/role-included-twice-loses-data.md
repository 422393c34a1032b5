# Two durable fields had one stored name

**Found by** a model that wrote none of the code, testing the projection on real nodes.

**How it showed.** `role Bank { include checking: Ledger, include savings: Ledger }` held `[10, 5000]`, and `[5000, None]` after a
restart. A role named `Node` with a durable field `delivered` could not restart at all. The checker passed both, since it keeps a disk as
the values of the fields in their order.

**Cause.** A field is stored as `Role.field`, without the path of the `include`, and the runtime's tables as `Node.frames`,
`Node.unacknowledged` and `Node.delivered`. Recovery gives each record to the first field of its name.

**Fix.** `System::validate_names` refuses a role that contains another twice. The three fields of a role named `Node` are a compile error.

| Option | Result |
|---|---|
| Store the path of the `include` | Rejected: parts, parameters and members are also found by the role's id, so the second instance would still run nothing. Renaming an `include` would become a change of the data |
| Rename the runtime's tables | Rejected: old records would stay ambiguous. The two tables that were added later have two dots, which no field can have |
| Refuse | Chosen |

**Siblings.** Two hosted roles that include the same one have separate records, and `Node::new` refuses them if it has parts. For the other
ambiguous names, see [requests, roles and procedures](request-name-shared-by-two-crates.md).

**Tests.** `a_role_cannot_be_included_twice` in `crates/pavane/tests/storage/names.rs`, which failed before the fix, and the role `Node` in
the compiler's `fixtures/items.pavane`.

**Cost.** A program that includes a role twice must declare a second role, even if that role has no durable field.
