# A restore stored nothing over a slow link

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** With 12 shards behind a link of 1 Mbit/s, no node stored a byte of its image in 60 s.

**Cause.** The socket's buffer took a slice of 1 MiB at once, and the 10 s for its response began then. Each attempt ended before the slice had arrived.

**Fix.** Slices start at 8 KiB. They double while a response takes under 2 s, and halve otherwise. A longer timeout would only have moved the limit.

**Test.** `image_crosses_a_slow_link`, at 5 kB/s in simulated time.

**Cost.** Seven more round trips and syncs for each image.
