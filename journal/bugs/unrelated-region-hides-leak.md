# Any region exempted a stuck durable instance from the check for leaks

**Found by** a model that wrote none of the code, testing the language.

**How it showed.** A spawned transfer that waits for ever passed, because a procedure that never ran had a `within`.

**Cause.** The checker knew only whether a procedure has a region, and exempted every callable procedure if any had one.

**Fix.** The compiler lists the sites and the callees inside regions. A frame is exempt only at such a site or in such a callee, at any depth, and
never if it is the first of its instance, as after `spawn` or a `key`.

Recording which instances were interrupted would be exact, but that history would distinguish otherwise equal states.

**Siblings.** A region also exempted the names that its procedure binds after it. The test of that case found a second false pass: the continuation
ended once no frame was left, although a message that a timeout had sent was still in flight. It now delivers those.

**Tests.** `crates/pavane-checker/tests/parity/leaks.rs`.

**Cost.** `ProcedureInfo` has `region_sites` and `region_callees` instead of `has_regions`.
