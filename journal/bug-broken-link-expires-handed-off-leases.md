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

## Still open

- A lease of 2 s expires before the repeated grant arrives: `a_lease_of_two_seconds_outlasts_a_broken_link_that_delays_its_grant` is expected to fail.
  A shorter timeout in `pass_policy` was not tried. It would also discard the late confirmations of a loaded node.
- A link that drops only packets above 300 bytes expires leases of 3 s, before and after the fix. The cause is not established. Pings still
  pass there, so the link is probably detected later. It has no test: the simulation has no packets, pings or relays, so a test there would only assume that delay.
- The grant of an acquisition whose outcome is delayed still waits for the regular cycle. That was not tested.
