# A `within` or `scope` anywhere turns off the leak check of spawned durable instances: a false pass

**Open.** Found by a model that wrote none of the code, testing the checker. Its script is in `tests/known-bugs`.

- **Trigger:** a request spawns a durable `transfer` that debits and then waits for ever. Another request procedure, which the scenario never
  starts and which calls nothing, contains a `within`.
- **Expected:** `leaked_frame`.
- **Got:** `passed`, exit code 0. On a cluster the collector would end the half-done transfer.
- **Repeated:** 3 of 3 runs. **Control** (`wait ... timeout` in place of the unrelated `within`): `leaked_frame` at `transfer.source`.
- **Cause:** `Plan::mark_interruptible_procedures` in `crates/pavane-checker/src/system/plan.rs` sets `is_interruptible` for every procedure without
  a trigger if *any* procedure of the scenario has a region. `must_end` then exempts all of its passive frames, including the initiator of a
  spawned or keyed instance, which no region can interrupt.
- **Proposed fix:** never exempt the root frame of an instance, and exempt another frame only if a procedure with a region can call its procedure.
