# `#[cfg(test)]` on a procedure was ignored

**Found by** a model that wrote none of the code, testing the language.

**Symptom.** A production node ran a `#[cfg(test)] on start` procedure that emptied a durable table.

**Cause.** The parser accepted every attribute, and each pass picked those that it knew.

**Fix.** `check/attributes.rs` refuses every attribute that no pass uses. Honouring `cfg` was rejected: a macro cannot evaluate
it, and the checker and the nodes would run different protocols.

**Siblings.** The same held for `use` items, for the parameters of procedures other than requests, and for
`#[await_labels(false)]`. The attributes of roles, fields and node kinds go to rustc.

**Tests.** `attributes.pavane` and `a_use_item_takes_no_attribute`.

**Cost.** A program with an ignored attribute no longer compiles.
