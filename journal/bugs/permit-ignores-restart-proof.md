# Two rollbacks passed although the restart proof had shown them

**Found by** a model that wrote none of the code, reviewing [the fix](restart-proof-shows-rollback.md) that lets a proof expose a rollback.

**How it showed.** No machine rebooted in either case.

| Rollback | Result | Cause |
|---|---|---|
| To a snapshot from before the first start | An empty store served | The snapshot has an unused permit and no progress record, and `use_permit` did not read the proof |
| After a refused start without the volume | `counter=0` after 50 | That start wrote a proof with its own progress record, which it did not have |

**Fix.** A proof keeps the latest record of each directory of records that the node has used in this boot, up to 16, and each start passes them on.
An empty directory requests no permit if one of them has an offset above 0, and an export none if one belongs to its successor. The start also revokes a local permit, since the proof ends with the boot.

| Rejected | Reason |
|---|---|
| Write the proof's record into the empty `markers/` | A copy of the node's directory without `markers/` would become current |
| Keep the earlier record only until the node is current | An acceptance or a rejoin on the unmounted directory would erase it |

**Tests.** `tests/restart_proofs.rs` of `config/disk` failed with "the permit was used again" and "the rollback is not detected". Two tests of permits stand for a reimaged machine, and now erase the proof.

**Cost.** The write to shared memory after each sync has 35 more bytes, and 110 for each further directory.
