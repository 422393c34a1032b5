# A node told the operator to delete the only copy of its data

**Found by** a model that wrote none of the code, testing the operation of several machines.

**How it showed.** After a change of `first_port`, a node that a service manager started exited with `its directory here can be deleted`. The new address was on the same
machine, and the directory was its only copy. The old host of an export said the same before the directory was copied.

**Cause.** One text served every higher generation, and it was written for a replica that had moved without its data.

**Fix.** The message says to keep the directory, and to start the node again if the address is on this machine. The manual no longer allows deleting `corrupt-N/` and `outdated-N/` at any time.

| Rejected | Reason |
|---|---|
| Advise the deletion only after a move without the data | That directory may have the last intact copy of an entry, which the node cannot know |

**Test.** `moved_node_does_not_start_on_another_machine` requires the new advice.

**Cost.** None.
