# A long key takes two to three times its length in memory

**Found by** a model that wrote none of the code, testing overload and sizes. **Open.**

**How it showed.** A random key of 400 bytes with an empty value took about 1,060 bytes, where the manual gave 475.

**Cause.** A key is in the arena and again in the ordered index, whose front coding removes only the prefix that it shares with its predecessor. Blocks of 512 bytes that hold one or two keys add their rounding.

**Considered, not built.**

| Option | Obstacle |
|---|---|
| Index a fixed prefix and the key's hash | Keys that share that prefix have no order, so a scan would sort an unbounded group |
| Index the prefix that tells a key from its neighbours, and its hash | It would work. Each insertion may have to lengthen a neighbour from the arena, and `seek`, the splits and the parallel builder all assume whole keys |
| Keep long keys only in the index | A lookup compares the key in the arena |

The manual now gives the real cost, which is no fix. A group still refuses growth in time, since its level comes from measured memory. `tests/open-bugs/overload/long-keys-cost-twice` shows the bug.
