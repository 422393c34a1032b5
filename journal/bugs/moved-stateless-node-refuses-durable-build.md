# A moved node reported lost data when it got its first durable field

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** `init --data-moved` could not run the executables, and so [recorded the move](data-move-without-description-serves-empty.md) of a node without durable state. A later build gave it a durable field, and it refused to serve.

**Cause.** Its directory had a placement record from after the move, and no [`empty-log.json`](unwritten-node-refuses-after-procedure.md). A start that release 0.4.0 has refused leaves the same files.

**Fix.** A moved node without durable state writes that record at its start, unless one exists.

**Siblings.** The deadline does not have this effect, since an unmoved node's placement record suffices.

**Tests.** The last step of `data_move_is_recorded_without_any_description` in `crates/pavane-cli/tests/commands/running_builds.rs`.

**Cost.** One small synced file for each such node.
