# Decoupled search missed states after replies that name other members

**Found by** a panic, "the constraints are satisfiable", in the log's `resumption-and-recovery-3`, once its replies held maps of members.

**How it showed.** As that panic, or silently: a small protocol passed with a reachable state missing.

**Cause.** A pool of replies becomes a constraint whose token is the reply without its sender. Naming a member renames the items in its
set, but not the constraints, whose tokens must therefore not distinguish anonymous members. A reply with the set of all backups is
symmetric, but with its sender replaced it is not. The named member then no longer counted toward the quorum.

**Fix.** Such replies are not pooled, so their subsets are enumerated. A debug assertion tests the tokens whenever a member gets a name.

**Test.** `decoupled_search_reaches_exactly_the_states_after_replies_that_name_other_members`, in pavane-checker's `shapes.rs`.

**Cost.** More states for gathers with such replies. Not measured.
