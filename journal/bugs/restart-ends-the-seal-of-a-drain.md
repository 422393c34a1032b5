# A node that restarted after a drain started durable instances again

**Found by** a model that read the code of [the drain](drain-misses-instances.md).

**How it showed.** By the code, a node that crashed before its machine's `down` ran its timers and `on start` procedures again. The next build then refused their instances.

**Cause.** The seal was only in memory.

**Fix.** A sealed node stores the seal's period and its build id in `drain.json`. That build does not start in that period. The end of the seal and `down` delete the file.

Starting sealed was rejected: the `on start` procedures of an unreplicated role precede all its steps, so the role could not run either way.

**Siblings.** A graceful stop first deleted the file too, so a service manager's restart ended the seal. And a follower that was down during the drain could return, win an election when the leader's machine stopped, and run its timers.
The command cannot reach its disk. But it needs the vote of a sealed replica, so each message of such a replica to its group now follows a `Seal` packet. Asking the others at the start was rejected:
it misses a node that starts between the command's survey and the seal, and would delay every start beside a dead replica. Refusing a drain without that follower would block deployments beside a dead machine.

**Cost.** One sync every 5 s of a seal. If the command dies, a node that ends cannot start for up to 15 s. After a drain, a node that was stopped without `down` cannot start the same build for its `--timeout`. Protocols without durable procedures store nothing.

**Test.** `node_that_ends_after_a_drain_does_not_start_before_down`. Without the refusal, it waits for an exit that never comes.
`replica_that_starts_after_the_seal_starts_no_instance_until_the_seal_ends` counted one instance before.

**A second drain.** A model that wrote none of the code found that a replica which any command had sealed ignored the `Seal` packets of all later drains. It now follows a seal that ends over a second after
its own last one (`replica_follows_only_a_seal_that_outlasts_that_of_its_last_command`). Following each one after its pause has ended was rejected, since a late packet would then refuse requests after a failed drain.
