# An interrupted restore can refuse its repetition

**Open.**

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A machine had one node, and a `cluster.json` that lacked a move from before the backup. `restore` was killed while it exchanged the files.
`up` asked for its repetition, which failed with "another placement".

**Cause**, from reading the code. Only the node's directory recorded the move. `restore_backup` saves the merged manifest only if `cluster.json` is missing.

**Proposed fix, not tried.** Save it before the exchange.
