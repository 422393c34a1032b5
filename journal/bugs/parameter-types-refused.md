# Valid parameters did not compile

**Found by** a model that wrote none of the code, following the manual.

| How it showed | Cause | Fix |
|---|---|---|
| A `u128` parameter was refused, although the manual allows any integer | `Parameter` was implemented for seven integer types | It is for all twelve. An override is still at most `u64::MAX` |
| "cannot find type `__DataGuard`", for a `Duration` variable across a step | A parameter with the type of a variable or message got the guard of that type, which is private to the generated block. A valid `u16` failed alike | A parameter has no guard |

The report blamed the variable, but without the parameter it gave the usual error of a type without an encoding. That is right for `Duration`, and the error now names the alternatives.

**Tests.** `a_parameter_can_have_each_integer_type_and_that_of_a_variable` in `crates/pavane/tests/language/local_code.rs`, and `a_duration_across_a_step_gives_one_error_with_a_remedy` in `compile_errors.rs`.

**Cost.** None.
