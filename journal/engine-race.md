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
