# `down --drain` left durable instances behind, or blocked them

**Found by** a model that wrote none of the code, testing deployments with a stop.

**How it showed.** The command succeeded during an election, and while a running request was about to spawn an instance; the next build then refused the data.
It timed out if an instance waited for a condition procedure, or for its host.

**Cause.** A replica without a running role reports no work, and the command asked for no leader. It paused the triggers that can start durable instances from its beginning, but not their running frames, and it refused completions like any request.

**Fix.** A round counts only if each group with durable procedures has a leader, in the same term as in the other round. An instance is work until its end is committed.
A *sealed* node starts no procedure that can lead to a durable instance, pauses the volatile frames of such procedures, and postpones the start of a replicated role with such an `on start`.
The command unseals and seals the nodes for doubling periods, until two sealed rounds are idle. Draining and stopping nodes accept completions.

Counting those volatile frames as work was rejected: an `on start` loop that spawns instances never ends, so no drain would.

A sealed node that crashes [does not start again](restart-ends-the-seal-of-a-drain.md).

**Cost.** A drain takes at least 0.5 s longer. A periodic instance must end within one sealed period, so `--timeout` may have to be about four times its duration.

**Test.** `running_frames_and_messages_spawn_no_instance_until_the_seal_ends`, `sealed_leader_postpones_a_durable_start`, `instance_is_work_until_its_end_is_committed`, `stopping_node_accepts_the_completion_that_it_waits_for`, `drain_runs_the_jobs_that_an_instance_awaits_and_needs_a_leader`.
