# A request, a role or a message reached another item of the same name

**Found by** a model that wrote none of the code, testing the runtime.

**How it showed.** A typed `write` ran a library's `write` on the same node, in the checker too. Two roles named `Server` formed one family,
so each majority was wrong. Two procedures with the same 24-bit hash, or of two protocols with one name, ran the first one's code for both.

**Cause.** Names carry no module, and ids are hashes of names. Nothing checked that they are unique, and two places removed equal ids as
repetitions: `NodeKind::add_role` and `System::list_protocols`.

**Fix.** Roles and protocols have a `Declaration`, their `TypeId`, and repetitions are removed by it or by address.
`System::validate_names` refuses the rest. Every node and every search builds a `Membership`, which calls it, and so does the description
that `pavane build` prints first, so a deployment is refused before any node stops.

| Option | Result |
|---|---|
| Put the module into the ids | Rejected: it changes every stored id, and moving an item would become incompatible |
| A constant assertion | Rejected: a constant cannot compare `TypeId`s or read a `ProcedureInfo`, and cannot format both names |
| Refuse every repeated role name | Rejected: libraries have roles for their own scenarios. Only a hosted role has members and parts to confuse |

**Siblings.** A role that no node hosts counts too if it shares the name of a hosted one, since its parts were registered for that one.
Role ids are compared as hashes, not as names.

Two node kinds may still serve requests of one name. The checker's monitors, linearizability and `send_after` confused those, and now compare the
path of the request's type. A workload compares the fingerprint with that of its target.
The test of a result's JSON form, and traces, decoded it as the first request of that name. `crates/pavane-checker/tests/parity/request_names.rs` shows all three.

**Tests.** `crates/pavane/tests/storage/names.rs`. All five failed before the fix.

**Cost.** Such programs must rename one item. The check is quadratic in the procedures and roles, once for each membership.
