# Engines side by side

The default ran the stateful engine for 30 million states before it tried another. It could exhaust 23 GiB first, on a
protocol that decoupled search completes in 0.1 s, and after the switch it gave up searches that would have finished.

| Option | Why not |
|---|---|
| Choose by the number of nodes | The shape of the protocol decides, not its size |
| Alternate with doubling limits | Decoupled search has no checkpoints, so each round repeats its work |
| Start both at once | Small scenarios would pay for a second search, and report varying counts |
| One process for each engine | It measures each one's memory, but a scenario in a test cannot start itself again |

These were rejected by argument, not measured. The engines are now threads of one process, and the stateful one has a head start of 2 s.
The memory of a thread is unknown, so the decoupled engine stops first, and whichever stopped at the limit runs again alone.

Two things were wrong at first. The lock that attributes a changed static to one call belonged to one search; it is now also global,
and a suspended thread loses it. And the other engines ran after every incomplete result, so two tests with a depth or mailbox limit
ran for over a minute. Those results are now final.

A stateful search whose cache is full continues without reaching the memory limit, so a decoupled one that has stopped beside it
waits until it ends. Decoupled search still decides no deadlock.

## Random schedules from the first second

They used to start after 20 s and end after 1,000 schedules, so a search that could not finish also missed bugs that a few thousand schedules find. They now run until the searches end, on an eighth of the
threads' time, and sleep between schedules if that is less than one thread. They have their own machine, so an omission in one of their continuations cannot make a complete search incomplete.

Half of the schedules choose one group, and restart its nodes right after their steps, with a period of 1 to 32 steps. Other groups restart only when nothing else is left. Restarts spread evenly mostly hit
nodes that had stored nothing, or the proposer, which ends the request. A first version restarted the group *only* after a step, in three of four schedules. It missed a test's bug that needs a failover before the leader's first step.
