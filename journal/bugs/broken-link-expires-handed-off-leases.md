# A lease that was handed off across a broken link expired

Found by a model that wrote none of the code, testing the store's clients: with a `ttl_ms` of 3 s and a handoff every 2 s, 7 or 13 of 40 assigned
leases expired in 2 of 21 broken links.

The grant of a handoff is lost until a relay takes over, and `pass_policy` repeats it once a second, so it arrived after 2 s. The recipient treated
it as new, and renewed it up to a third of `ttl_ms` later. With the gateway's round, that exceeded 3 s.

A repeated grant that is new to its recipient now starts the next renewal cycle within a twentieth of `ttl_ms`. That happens once in each cycle, so it
postpones a due renewal by at most as much. A renewal for each such grant was rejected, because every renewal lists all leases with that `ttl_ms`.

`a_lease_outlasts_a_broken_link_that_delays_its_grant` in the store's simulation failed before the fix. On processes, a single lease expired in 7 of
24 broken links before it, and in none of 30 after it. The scenario `delayed-grant` catches `delayed-grant-waits-for-cycle`. The checker has no
deadlines, so it shows only that the early renewal is scheduled.

## Shorter leases and slower detection

A lease of 2 s still expired before the repeated grant arrived, and one of 3 s if the link dropped only packets above 300 bytes.
Repeating the grant sooner cannot help a lease that is shorter than the link's outage. The sender knows the new token and still reaches the gateways, so it
now renews that token until the recipient confirms. It stops once the lease would last until 9 s after the handoff, which bounds the time for which a dead recipient
keeps it. Leases of 9 s or more are unchanged.

In the simulation, leases of 2 s outlast an outage of 1.5 s, and leases of 1 s one of 6 s. The simulation has no packets, so the link that drops only large ones was not run again.
`delayed-grant` catches `unconfirmed-grant-is-not-renewed`.

## Still open

- The grant of an acquisition whose outcome is delayed still waits for the regular cycle. That was not tested.
