# A predicate that read its receiver's name did not compile

**Found by** a model that wrote none of the code, testing protocols as a user would write them.

**How it showed.** `voters.(()) -> leader.votes: () until (votes.get(leader).is_some());` failed with E0502 in generated code. Other names worked.

**Cause.** A frame takes its own name from `context`. The predicate's closure therefore borrowed `context`, and was passed to `check_reply_order`, which borrows it mutably.

**Fix.** The member is copied before the closure. Declaring all names there was rejected, since it changes the code of programs that compile.

**Siblings.** The closure of a scatter can already read its sender's name.

**Tests.** `a_predicate_reads_the_name_of_its_receiver` in `crates/pavane/tests/language/own_names.rs` did not compile before the fix.

**Cost.** None.
