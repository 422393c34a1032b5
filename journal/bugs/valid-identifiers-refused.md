# Valid programs did not compile

**Found by** a model that wrote none of the code, testing the compiler.

| Program | Cause | Fix |
|---|---|---|
| Procedures `phase1` and `phase_1` | Their frame types had one name | Generated items get a suffix if another in the block has the same letters |
| A function named like a name, or like a variable whose block has ended | Generated code keeps that local variable in scope | Such an identifier gets the hygiene of the macro, which hides variables but no items |
| A constant `value` or `message` | Hygiene does not hide a constant from a pattern | The locals that hold the user's values have the prefix `__` |

Writing `self::` before the function was rejected, since it would change fingerprints. A lowercase constant can still collide with a parameter such as
`frame` or `payload`, as it does with those of `#[derive(Debug)]` and of Borsh.

**Test.** `crates/pavane/tests/language/identifiers.rs`, which did not compile before the fix.

**Cost.** None.
