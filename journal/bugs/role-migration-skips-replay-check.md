# A role's migration takes a `Logged` value that was replayed differently

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** After a crash, a build with `migrate(jobs: Logged<Jobs> => FUNCTION)` and reordered variants started. 50 taken jobs came back, and 50 others were lost.

**Cause.** The role verified the replay of its current fields only, after the migrations had consumed the others.

**Fix.** A migration has the hashes of its old type's `apply_change`, and its value is verified before any migration runs.

**Siblings.** An edited `apply_change` of the old type turned a balance of 300 into 280. It is refused too.

**Tests.** The two `a_migration_of_the_role_takes_no_value` tests in `logged_values.rs` and `logged_orders.rs` of `crates/pavane/tests/language`.

**Cost.** After a crash, such a build needs the attribute or a graceful stop of the previous one.
