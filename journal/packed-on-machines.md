# Both layouts on separate machines

## Questions

One machine saturates its disk and its 32 cores below 500,000 commits a second, and has no network delay. So it cannot answer these:

1. Which node saturates first in the packed layout on 200 cores, and at what rate?
2. What do the pipelined log and the other changes of the commit path gain with a round trip of 2 to 3 ms?

`bench/measure_machines.py` runs each measurement.
