# An early timeout ran the block of another arm

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** The timeout blocks of a read and a write differed only in one `return`. After a slow decision, a replica ran the block of the read
for a write, and released its lock.

**Cause.** The signature by which the compiler compares two blocks listed their actions and their exits, but no edges.

**Fix.** The signature also has the successors of each action, numbered within the block. Such a program is now a compile error.
Comparing the syntax trees was rejected, since it would refuse blocks that differ only in an equivalent jump.

**Siblings.** The merge compares nested statements with their jumps. The two other comparisons accept only straight local code.

**Tests.** The last three procedures of the compiler's `timeouts.pavane`. The first compiled before the fix.

**Cost.** None for programs whose blocks are identical.
