# `down` beside a dead machine led to a start that never served

Found by a model that wrote none of the code, on real processes.

`down` erases the restart proofs, so each group then needs all of its replicas, and the controller replaces none without a voting majority. It is now refused while a replica is on a
silent machine, unless `--skip-unreachable` is given. A machine that is not yet suspected gives only a warning, which names `replace`.

Test: `silent_zone_and_dead_agent_move_no_node`.

The code that had this bug is at 7954ffc0, and in no release.
