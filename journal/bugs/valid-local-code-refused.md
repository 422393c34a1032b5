# Three kinds of valid local code give errors in the generated code

**Found by** a model that wrote none of the code, compiling generated protocols.

| How it showed | Cause | Fix |
|---|---|---|
| E0382, if a `par` block moved a mutable variable that nothing used afterwards | A block returned every mutable variable that it used | It returns only those that a later statement, a next iteration or an interruption can read |
| "struct literals are not allowed here", for a `scope` condition or a guard that began with one | A method call got no parentheses, whatever its receiver | `is_atom` follows the receiver |
| E0124, for a variable named `required_counts`, `name_of_NAME`, `loop_0_index` or `block_1_result` | Hygiene does not apply to fields | The generated field gets a `_` if a variable has its identifier. A prefix for all of them would have changed the text of every frame in traces |

**Tests.** `a_par_block_can_move_a_mutable_variable_unless_a_later_iteration_reads_it` in `crates/pavane/tests/language/calls.rs`, and the last two of `identifiers.rs`.

**Cost.** A procedure whose `par` block uses such a variable has another fingerprint, unless it has `#[resume_legacy_frames]`. No shipped protocol has one.

**Still open.** A variable that is moved, and assigned again after a `yield`, is refused, because liveness counts the assignment as a use. If a `macro_rules!` gets a procedure's name as an argument, `self` in the macro's own text is not found.
