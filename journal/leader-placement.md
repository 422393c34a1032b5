# Spreading leaders over machines

## Problem

Random election timeouts left some machines with several times as many leaders as others, and those had the
longest network queues ([separate-machines.md](separate-machines.md)).

## Options

| Option | Result |
|---|---|
| Rank by replica index, rotated by group | With 25 machines, every fifth group is on the same five, and the rotation has that period too: 5 machines would lead everything. Not built |
| Ranks from the placement, as a parameter that only shifts election timeouts | Chosen: the checker's symmetry is untouched. With four machines started in turn, they led 15, 14, 31 and 5 of 65 groups |
| In a recovery, rank 0 also refuses the pre-vote of a log that is not longer | Added: 16, 16, 17 and 16 |

The guess that timeouts alone would do was wrong for a first start. A node keeps its messages for peers that it
has not yet reached, so the last machine received the others' pre-votes before its own timers fired.

Each figure is from one start on loopback. Leadership is never transferred back, so after a machine has failed
and returned it leads nothing until the next failover or cold restart.
