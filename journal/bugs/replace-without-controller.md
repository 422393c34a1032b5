# After a power loss, no agent started the successors of `replace`

Found by a model that wrote none of the code, on real processes.

A machine with replicas of the controller and of the sequencer did not return. `replace` moved the latter and succeeded, but the controller waited for its own replica, so it told no agent.
`replace` now first moves the replica of a controller that does not serve. An agent learns of that from the surviving replicas, which list their addresses without a leader.

Test: `replace_revives_the_controller_and_the_store_after_a_power_loss`.

The code that had this bug is at 7954ffc0, and in no release.
