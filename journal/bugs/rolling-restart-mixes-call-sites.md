# Two versions of a caller exchanged their callees' messages

**Found by** a model that wrote none of the code, testing the projection under deployments.

**Symptom.** A procedure with two names and no message of its own called `copy_value` twice. A build exchanged the calls. During
the rolling restart a backup stored each value under the other's key, and the request succeeded.

**Cause.** A message carries only the callee's fingerprint, and the address of a call hashed only its ordinal. The deployment check
accepted any change of a volatile procedure without messages.

**Fix.** `ProcedureInfo::has_several_names` makes the deployment check treat such a procedure like one with messages. For builds that
run together anyway, as under a service manager, the address of a call with several names also hashes the caller's fingerprint. The
two callees then never meet, are reclaimed, and a request that waits for them is refused as `Unknown`.

Stored instances must keep their addresses, since one name may have made a call that another has not reached. So each new durable
instance has the top bit of its counter set, and only those without it use the bare ordinal.

| Rejected | Reason |
|---|---|
| Put the callees' fingerprints into the caller's | It changes the fingerprint of every stored caller, and recursion and other crates need a fixed point at run time. |
| Change only volatile addresses | A durable caller mixes its calls in the same way. |

**Siblings.** The messages of a `par` block carry the procedure's own fingerprint. A call with one name, a `spawn` and a call with
`key` share no address with another node.

**Tests.** `crates/pavane/tests/language/call_sites.rs` runs two builds together, with a volatile and a durable caller.

**Cost.** One branch for each call. A change of a procedure with several names needs a full stop. The addresses belong to wire
version 5, and version 0.4.0 cannot resume a durable instance that a later version started inside such a call.
