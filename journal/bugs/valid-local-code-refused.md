# Three kinds of valid local code give errors in the generated code

**Found by** a model that wrote none of the code, compiling generated protocols.

| How it showed | Cause | Fix |
|---|---|---|
| E0382, if a `par` block moved a mutable variable that nothing used afterwards | A block returned every mutable variable that it used | It returns only those that a later statement, a next iteration or an interruption can read |
| "struct literals are not allowed here", for a `scope` condition or a guard that began with one | A method call got no parentheses, whatever its receiver | `is_atom` follows the receiver |
| E0124, for a variable named `required_counts`, `name_of_NAME`, `loop_0_index` or `block_1_result` | Hygiene does not apply to fields | The generated field gets a `_` if a variable has its identifier. A prefix for all of them would have changed the text of every frame in traces |

**Tests.** `a_par_block_can_move_a_mutable_variable_unless_a_later_iteration_reads_it` in `crates/pavane/tests/language/calls.rs`, and the last two of `identifiers.rs`.

**Cost.** A procedure whose `par` block uses such a variable has another fingerprint, unless it has `#[resume_legacy_frames]`. No shipped protocol has one.

## `self` in a `macro_rules!`

If the macro got a procedure's name as an argument, `self` and `context` in its own text were not found: generated code declares them with the hygiene of that name.
Each occurrence in local code now gets that hygiene. One inside a format string, as in `"{self:?}"`, does not, since the string's other variables need theirs.

**Test.** `self_and_context_resolve_in_a_macro_that_gets_the_name_of_a_procedure` in `local_code.rs`, which failed with E0424.

## A variable that is moved, and assigned again in a later step

Liveness counted the assignment as a use, so the frame held the moved variable. An assignment now defines the variable, but only if a frame would hold it after code has passed it by value.
Doing so for every variable would have changed the fingerprint and the stored frames of valid programs.

The macro cannot tell which types are `Copy`. The first version took nine variables of the shipped protocols for moved ones. A variable that is read again after it was passed by value is now exempt, which leaves none.

**Test.** `a_moved_variable_can_be_assigned_again_in_a_later_step` in `local_code.rs`, which failed with E0382.

The second version took each type for a moved one unless it was spelled like a known `Copy` type. A model that reviewed it had the stored instances of 0.6.0 refused for an alias of `u64`, which is worse than the rustc error.
Only types that spell a known owning one, such as `Vec` or `String`, count now, so no program that compiled before changes. `a_frame_keeps_a_variable_of_a_copy_alias_that_was_passed_by_value` failed before.

**Still open.** The macro sees no signatures. So it misses the move of a variable of your own type, and one by a pattern, a macro, a field, or a method other than `into*`, `try_into`, `unwrap*` and `expect*`.
An assignment inside an `if` of local code, or in a `par` block, still counts as a use. `a_variable_that_a_method_consumes_can_be_assigned_again` is expected to fail. A new `let` avoids the error.
