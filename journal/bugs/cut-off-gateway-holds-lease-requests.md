# A gateway sent no pings for lease requests, scans and log reads

Found by a model that wrote none of the code, testing partitions.

A gateway whose only request was `renew_lease` refused it 2 s after a partition instead of 0.4 s. The guard of `watch_contact` saw only the backlogs of
commits and reads. It now counts every request that waits for another node. Pinging all the time was rejected, because each ping takes a round at the sequencer.

`contact::every_running_request_makes_a_gateway_send_pings` in the store's simulation measured 1.8 s for each of seven requests before the fix.
Those requests now cause up to ten pings a second at each gateway.
