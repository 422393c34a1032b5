# A scenario passed as complete although its setup had only sampled the choices

**Found by** a model that wrote none of the code, raising the size of a scenario that failed.

**How it showed.** A setup chose 4 holders, and then polled all nodes `until any`. "The first replier is not the second holder" failed on 9 nodes, and was `passed, complete` on 13.

**Cause.** Above 4,096 outcomes, `choose_member` tries only [the first and the last](../setup-symmetry.md) of interchangeable nodes. The setup delivers messages in the order of the nodes, which distinguishes the others. The report did not say so.

**Fix.** Such a result is incomplete. With `allow_sampled_variants()` it is `passed, sampled`, and names the members in the setup.
A proof that the setup's end does not depend on the order of delivery would make it complete again.

**Test.** `a_sample_of_the_choices_is_no_complete_pass` in `parity/setup_symmetry.rs`.
