# A follower with a slow disk never catches up with a busy leader

**Open.** Found by a model that wrote none of the code, testing recovery. Its script is in `tests/known-bugs`, and depends on the machine's load.

**Trigger.** A follower whose syncs take 500 ms returns after 30 s. It copies 1,024 entries a second, so its lag grows while the leader appends about 2,000.
At about 950 a second, half of the lag or more remained after 50 s in 2 of 2 runs; e480ed5 caught up in 10 s. The other replicas keep serving.

**Cause.** Since ec34a23, a pull has at most 1,024 entries, and the interval between pulls reaches 1 s on a slow disk.

**Why the bound stays.** Without it, a pull on a slow link or disk could time out for ever, and block the recovery of the whole group.
