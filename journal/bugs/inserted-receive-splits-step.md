# A receive that the projection inserts splits an atomic step

**Found by** a model that wrote none of the code, running generated protocols with concurrent requests on real nodes.

**How it showed.** Without any fault or warning, 400 confirmed deposits of 1 raised a durable balance by 67, and 5 of 16 clients passed one `wait` for a single vault.
The source had no blocking statement between the read and the write. The same cause refused `let x: T = a.(e)?;` at the start of both arms of another name's branch, with an error about `__result`.

**Cause.** Each pass kept every name's program order, and none knew of steps. Three of them put a receive between two actions of one step:

| Pass | Receive |
|---|---|
| `merge_arms` moved an identical first statement out of the arms | The label, between that statement and the rest of its arm |
| `create_binding` | The binding, directly after another name's `let` |
| `list_activations` let the binder start a name in a foreign arm | The label that the binder needed only for that |

The reference semantics has one instance, for which a split makes no difference.

**Fix.** `project/atomicity.rs` computes, from the source, the positions between two accesses to state that a name passes without a choice. After `insert_messages` it requires that no
inserted receive follows one. `project/repair.rs` tries three repairs, and the projection is verified again after each; what remains is an error.
[The projection](../../docs/internals/projection.md#atomic-steps) lists both.

| Option | Result |
|---|---|
| Receive a binding before its first use | Rejected: that use can be inside the step. A receive far from its send would also count as evidence of an arm, which it is not |
| Move the rest of the step up instead | Chosen. It is a change of the source that keeps each name's order, so the later passes need no new case |
| Count every action as an access | Rejected: a send after the last write may wait, as it would in the network. It would refuse the deposit that writes and then notifies a name that was bound elsewhere |
| Count only code that mentions state | Not enough: the first version let a label lie between a send and the write that records it, so the receiver could react before that write. A send now counts as the earlier access |
| Assume that every caller of a `procedure` accesses state around the call | Rejected: it refused seven programs of the language's own tests, whose callers do not. Callers in the same block are analyzed. For others, the procedure exports flags, as it does for timeouts |
| Always undo a merge that splits a step | Not enough. In `read; if b.(c) { write; count } else { write }`, 0.6.0 ran `read` and `write` in one step, and undoing the merge would silently separate them. Both forms' steps are verified, so this is an error |

A second model then broke the fix on real nodes in four ways:

| Find | Change |
|---|---|
| A label split the step before a `return` that all arms share, when that could not move | The verifier always takes the form in which it has moved |
| A caller's send was exempt if its receiver took part in any call of the body | Only the one other participant of the call itself is exempt |
| Hoisting a part of the step after a round trip created a split, and so refused a valid program | If the repairs fail, they are repeated without hoisting for round trips |
| Identical arms that begin with a binding are not merged, so a label separated them from the statement before the branch | A choice no longer ends a step of the source if all its arms lead to an identical access by identical actions, merged or not |

**Which programs were affected.** No shipped protocol or example: old and new compiler give equal fingerprints and no error for every `choreography!` block under `protocols/`, `examples/` and `crates/` that
is not the body of a macro. Stored frames therefore still open. Of about 1,000 random programs, in which nearly every expression reads `self`, 45 got another projection and 69 were refused by that first version. All of those compile
with the `yield` that the error proposes, which the generator now inserts.

**Tests.** `crates/pavane-compiler/tests/compiler/atomicity.rs`. In `pavane-conformance`, `list_step_predecessors` derives from each random program, without the compiler, which logged expressions are adjacent in a step, and three concurrent
requests on production nodes must keep them adjacent. Without the fix, that check failed for 18 of 40 programs whose projection the fix changes. The quick test has ten of them, and a planted split.

**Cost.** A repaired procedure has another fingerprint, so its durable instances must be drained before an upgrade. A statement that stays in its arms runs one message later, and a delegated activation can add a binding.

**Jumps out of a region.** If every arm of another name's branch left a `within` or `scope` by the same jump, the name still waited for a label there, without an error. The verifier had counted such arms as different,
because one program of the language's tests was otherwise refused: the start of a `procedure` that another `procedure` calls first is assumed to follow an access. That is the documented rule for every other
shape, and a refusal with a remedy is better than a silent split, so the exception is gone and that program has a `yield`. `identical_jumps_out_of_a_region_do_not_hide_a_split` failed before.

**Branches of the name itself.** A further model that wrote none of the code lost about 320 of 400 confirmed deposits: both arms of another name's branch began with the same `?` or `if` of the name that writes. The comparison of the arms
followed only a single successor, so it stopped at that branch. `project/next_nodes.rs` now follows every pair of paths. If one reaches an identical access, the step continues; if the paths only meet again, it continues
from there. Counting every meeting as an identical arm was the first idea, and would refuse a `?` in both arms whose later writes differ. The same model saw three siblings in the projection: identical `par` blocks,
a `cleanup` that a timeout runs, and `self` inside a format string. All count now. `identical_branches_of_the_name_do_not_hide_a_split` and `a_cleanup_after_a_timeout_and_a_format_string_access_the_state` failed before.

The first version compared the arms in pairs. Another model lost 308 of 400 deposits with an `else if` chain, whose inner choice had only a meeting point and so no next action. All paths now advance together, through nested choices, and two `par`s are
compared by the name's first statement: `nested_choices_and_blocks_that_begin_alike_do_not_hide_a_split`.

**Regions of callers.** The same model debited 100 and never credited it: a `within` around a `call` cancelled the callee while it waited for a binding between a write and a send. The verifier knew only the regions of one body.
`project/interruptible_parts.rs` finds the calls and `par` blocks that a region can cancel, at any depth in one choreography, and the exported flags have two cases for that. Assuming a region around every procedure was rejected, because it would refuse
or change procedures that nothing interrupts. No block of `protocols/`, `examples/` or the manual changes its fingerprint. `a_region_of_a_caller_cannot_interrupt_a_step_of_its_callee` failed before.

A further model broke both fixes with `par`. Another name's earlier statement in a block made two blocks differ, which lost 285 of 400 deposits; such statements no longer count. A block of a callee exported no flags; it does now.

**A third choreography.** The flags of a procedure covered only the callees of its own block, because constants that name each other are cyclic. Statics are not, so each participant now exports a `SplitInfo` with
an edge for each call, and the assertion of the outermost caller searches that graph at compile time. The edges also replace the inheritance inside one block, which had missed a write in the relaying procedure
with the send in its callee. Assuming an access before each procedure would have been simpler, but refuses a bare relay, so each edge has a flag for both cases.
`a_region_cannot_split_a_step_at_any_depth_of_calls_in_other_choreographies` and `a_relayed_call_continues_the_step_of_the_outermost_caller` failed before.

**A region of another name.** A write that began all arms moved before the label, although a send followed it in each arm. If a region then interrupted the chooser, or a name that it awaited, the send never followed.
Such a statement now stays in its arms inside a region of any name, also one of a caller; a caller in another choreography is refused. Keeping it there everywhere was rejected: it changes or refuses procedures in which
only a lost message skips the label, and the send could be lost as well. `a_merged_statement_stays_with_a_send_that_the_region_of_the_chooser_can_skip` failed before.

Both changes leave the fingerprints and diagnostics of all 217 blocks in the repository as they were. A procedure with that shape gets another fingerprint, or an error if an access also precedes the branch.

**Further gaps.** A model that wrote none of the code, testing the language, lost about half of 400 deposits and broke a total of two fields, without a fault:

| Gap | Change | Test, which failed before |
|---|---|---|
| Two `par`s were compared by the name's whole first statement, so a difference after the write hid the split | Only its first action counts, also in a nested `par`, in a later block if the earlier ones block at once, and against an arm without a `par` | `only_the_first_action_in_a_par_decides_whether_a_choice_ends_the_step` |
| A read in the argument of a call was no access before the callee | It is one | `an_argument_that_reads_the_state_is_an_access_before_the_callee` |
| A send to the other participant of a call or `par` was exempt even if a third name sends the binding | The flags have cases for such a send | `a_send_to_the_other_participant_is_an_access_before_the_binding_of_a_third_name` |
| Identical bindings in two arms made different names | They are compared by their text | `identical_bindings_of_the_chooser_do_not_hide_a_split` |
| The `cleanup` of a callee or `par` block runs in the step of the `else` block | The interruption of a region around a call, or a `par` with one or with a `cleanup`, is an access. A macro cannot see whether the callee has a `cleanup` | `an_interruption_runs_the_cleanups_of_calls_and_blocks_in_the_step_of_its_else` |

Counting any two `par`s as identical was rejected, since it refuses arms in which the choice does decide the next action. So it does if only one arm enters a `within`, which stays accepted.

A further model, reviewing these changes on real nodes, found four more. Each test failed before, and each program is now refused or repaired:

| Gap | Change | Test |
|---|---|---|
| The later blocks of a `par` overtake a first one that waits for a binding | An access in their first step, or a send, is an earlier one for it | `a_later_block_that_overtakes_a_binding_is_an_earlier_access` |
| A `cleanup` undid a write that a binding had delayed | The entry of its `scope` is an earlier access | `the_entry_of_a_scope_with_a_cleanup_is_an_earlier_access` |
| The region of another name still skipped the send after a write that had not moved, or that a repair had hoisted, and an activation | Limiting the rule to moved statements was wrong. Each send or binding inside any region is a later access, and each call there counts as interruptible | `the_region_of_another_name_cannot_skip_the_send_of_a_step` |
| One arm reached the identical write in the next iteration | A second pass follows the end of a loop to its start | `the_next_iteration_does_not_hide_a_split` |

**The receiver of a later block's send.** The first change of that table exempted a send to any participant of the first block, although only the sender of the label or binding may need it. A model that wrote none of the code, testing the
compiler on real nodes, gave an auditor an unrelated statement in the first block, and the auditor read the bank between a send and the write of the same step. A send of a later block could also overtake a write of the first one.
The rule of calls now applies: the send is exempt only if the first block has one other participant, which receives it and sends the label or binding. `a_send_of_a_later_block_is_exempt_only_if_its_receiver_sends_the_binding` failed before.
The generated code of every block in the repository is unchanged. A program of that shape is refused or gets another fingerprint; with three participants, so does one whose later block sends only to the binder.

**A send to the binder.** A second such model found that the exempt send still overtook a write of the first block: the binder read the bank before that write in 20 of 20 deposits. The exemption is for a send that precedes
the access in the source, so it now covers only the accesses after the `par`. For those of the first block, every send of a later one is an earlier access.
`a_send_of_a_later_block_to_the_binder_does_not_overtake_an_access_of_the_first` failed before. The generated code of every block in the repository is unchanged. A program of that shape is refused or gets another fingerprint.
