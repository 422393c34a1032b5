# A statement moved before a branch although one path never reached it

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** Both arms registered a primary. In one, a standby first entered a loop without an exit. The registry listed the standby as the primary.

**Cause.** The merge took a statement as certain to complete unless a jump leaves it.

**Fix.** No statement moves if one before it in its arm contains a loop that no jump leaves. Stopping at every loop was rejected: a name may act
after a loop that others are still in, and correct programs would get labels and new fingerprints.

**Siblings.** A loop whose only exit continues an outer loop counts as left. A call or a `par` counts as a statement that ends, as it does in
the rest of the projection, so a name outside it does not wait for it.

**Test.** `crates/pavane/tests/language/endless_loops.rs`, which failed before the fix.

**Cost.** Such procedures get labels and a new fingerprint.
