# A repeated `replace` exited with 0 while the new replicas did not vote

**Found by** a model that wrote none of the code, testing operations on separate machines.

**How it showed.** `replace c --to d` was interrupted while the new replicas copied their data. Its repetition printed "The machine has no node to move", and succeeded after 0.6 s.

**Cause.** `complete_earlier_move` awaited only the nodes that it had to start. Without `--to` it selected none.

**Fix.** It also waits for the moved nodes that run, and without `--to` for those of any machine, since no record says where a node came from. It then starts only those that have never run from its directory:
the first version started every stopped node that had ever moved.
A repeated `move NODE --to d` waits for a replica that is copying its log on `d`. It used to move it to another port, and so discard the copy.

**Test.** `repeated_replace_waits_until_the_new_replicas_vote` in `move_guards.rs`. The repeated `move` has no test.

**Cost.** None.
