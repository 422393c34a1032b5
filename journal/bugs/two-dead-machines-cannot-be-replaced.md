# After `accept-loss`, a dead majority could not be replaced

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two machines of three were dead, and the operator accepted the loss on the third. `replace` refused both, and the store stayed down. With witnesses, the replacements of all full replicas needed a second `accept-loss`.

**Cause.** An acceptance covers only its own replica. The replacements start empty, and count as lost disks without one.

**Fix.** `replace --accept-loss` gives the new replica the acceptance with which another replica of its group waits. It is refused without such a replica, beside a leader, and for a replica that answers anyone. The refusal without the flag names it.

Doing so without the flag was rejected. The two machines may have returned and served since the acceptance, behind a partition, and only the operator can rule that out.

**Tests.** `two_dead_machines_of_three_are_replaced_only_with_an_extended_acceptance` and `witness_of_two_dead_full_replicas_serves_after_one_acceptance`. The original script showed the failure.

**Cost.** None.
