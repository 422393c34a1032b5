# A dead gateway's reservations delayed large commits

**Found by** a model that wrote none of the code, killing gateways under load.

**How it showed.** After a gateway died with puts of 1 MiB in progress, such a put on another key at another gateway took over 2 s.

**Cause.** A reservation ended only with its release or after three times `wait_timeout`, since a granted one is not renewed.

**Fix.** While a reservation waits, the shard pings the gateways, and ends the reservations of each process that does not answer within `wait_timeout`. A wrong guess can only make the shard shed messages.

**Tests.** `reservations_of_a_dead_gateway_end_early` in the store's simulation, and the nightly scenario `probed-reservations`.

**Cost.** Up to ten pings a second from a shard with waiting reservations to each gateway that has one. The delay is still about 0.9 s.
