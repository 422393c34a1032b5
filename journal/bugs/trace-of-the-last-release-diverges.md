# A trace of 0.5.0 diverged at its first step

`pavane replay` of a counterexample that 0.5.0 had written ended with "diverged: step 1 has another result than recorded",
for 4 of 5 traces of the examples. All 10 traces of 0.3.0 and 0.4.0 reproduced their violations.

A trace holds a hash of the state after each step. A replay compares it only if the trace has the current format
version, and otherwise identifies steps by their descriptions. The encoding of a node's state had changed since 0.5.0,
but the format version had not. The tests had traces of 0.1.0 and 0.2.0 only, which never take the comparing path.

The format version is now 5, and `traces_of_earlier_versions_reproduce_their_violations` has a trace of every release.
A trace of the latest release belongs in that test as soon as it is out, since only it can catch this mistake.
