# Identifying a build instead of analysing it

## Problem

Version 0.5.0 hashed the code that could reach a stored value, in about 4,300 lines that resolved names and types without rustc. Each
review found another miss: untyped operands, features of dependencies, `env!`, build scripts. It also covered only stored values. In a
Viewstamped Replication protocol, an edit of `get_primary` to `view + 1` passed a rolling restart, and two primaries acknowledged one index.

No analysis decides whether two programs work together. A build now has an exact id, and its author declares each pair.

## Computing the id

| Option | Verdict |
|---|---|
| Hash the executable | Differs by node kind, toolchain, path and host program |
| Cargo's `-C metadata` | Has the path, toolchain and profile, and no source |
| The macro runs rustc again with `--emit=dep-info` | Expands twice, and needs an unstable flag and Cargo's private files for indirect dependencies. Not built |
| `pavane build` reads Cargo's messages and rustc's dep-info files | Chosen. It hashes before and after the nodes are linked, so an edit in between fails |

A model that tested the first version found two ways to one id for two programs. Cargo missed a source that `mv` had restored with
its old time, so the id described the file and not the library; a hash beside each library now detects that. And the id had the set of
packages without their edges, so it missed a move between two versions that both stayed in the graph.

## Programs that embed a node

Cargo unifies features over a whole program, so a host can change the protocol's code without touching its sources.

| Option | Verdict |
|---|---|
| The macro records the inputs that it can see, and the node takes the installed id if none differs | Built first, 230 lines. It cannot see the features of dependencies, `--cfg` options or generated code, so two programs had one id |
| A build script in the host | Does not see the features of other packages either |
| A hash of the executable, and a declaration | Exact, but each edit of the host needs a new pair, which operators would automate. Kept for programs that plain Cargo builds |
| A flag of `init` that names the host's executable | Stays in a script through the next edit |
| `pavane build --host` builds the host, derives the inputs from that build's messages, and appends the record to the executable | Chosen. One function computes both lists, so the host is compared on every input that the id has |

A host with other inputs is refused, and gets no id of its own: a feature can add dependencies that the nodes' graph lacks.

## Declaring a pair

| Option | Verdict |
|---|---|
| A version number in the source | Stays in place through the next edit |
| An attribute with both ids | Changes the id that it names |
| A flag of `init`, stored in `cluster.json` | Must be repeated on each machine and after a restore |
| Metadata in `Cargo.toml`, compiled into the executable | Chosen. It is reviewed and committed with the edit, and is no input of rustc |

The older build cannot know the pair. Peers therefore send their declarations, and a role stores them, which also makes a rollback work.
A role stores one id, not one for each frame. A frame that passes from A to B to C needs two pairs, and not the third.

The cost is that an edit of a comment now needs a declaration or a stop.

## `Logged` stores values

Replaying `apply_change` made every edit of it, and every reordered type, a change of the stored data.

| Option | Verdict |
|---|---|
| Keep the changes, and require a declaration to replay them | A crash would decide whether a deployment works |
| Log the whole value | 53 KB for each cut at 200 sources, and 692 KB when they lag |
| Rebuild the sequencer's ledger from `Table`s | Leaves the fault in users' types. Not built |
| Log a delta of the encoding | Chosen. A follower decodes the value only when it is read |

One record for each cut, from `cargo test --release -p sequencer follower_rebuilds -- --nocapture`. Five alternating runs on a 32-core
AMD EPYC with a load average of 58, so the times are noisy. Each cell has 0.5.0, then deltas.

| Sources, share in each cut, cuts until applied | Ledger | Record, bytes | Leader, µs | Follower, µs |
|---|---|---|---|---|
| 4, all, 3 | 1 KB | 1,103; 1,103 | 0.6 to 1.3; 0.4 to 0.6 | 0.5 to 0.9; 0.6 to 0.8 |
| 32, all, 3 | 8 KB | 2,995; 4,297 | 3 to 19; 24 to 63 | 3 to 18; 3 to 13 |
| 200, all, 3 | 53 KB | 18,451; 27,079 | 30 to 83; 192 to 352 | 18 to 63; 17 to 79 |
| 200, a fifth, 3 | 31 KB | 3,721; 4,975 | 12 to 38; 56 to 89 | 15 to 41; 7 to 8 |
| 200, all, 50 | 692 KB | 18,442; 28,333 | 68 to 214; 713 to 1,209 | 70 to 237; 114 to 198 |

The leader pays for finding again what the cut already said. If that limits a large cluster, a `Durable` type for the ledger that logs
its rows and slices would avoid it.

When the commit p99 of the fleet rose from about 40 ms to over 250 ms, the deltas were the first suspect. These runs used `fleet.toml`
and 20 s of `reference.toml` at commit 51de36c1, on tmpfs and 32 cores of an AMD EPYC. Each cell has the p99 and the maximum, in ms.

| Run | `allow_other_users` | Deltas | Patched to log each cut |
|---|---|---|---|
| 1 | true | 181; 384 | 67; 187 |
| 2 | false | 314; 961 | 163; 890 |
| 3 | true | 37; 117 | 41; 131 |

The stalls of 900 ms follow the check of local users, with either ledger. Both first runs had a median of over 32 ms, against 21 to 23 ms
in the others. They leave open whether deltas hurt when the processors are saturated.

The first encoder compared byte by byte and hashed with XXH3. On encodings like the third row it took 213 µs for 23.0 KB. Stepping by 8 bytes with a
multiplicative hash took 78 µs for 27.2 KB. Searching the index every 48 bytes instead of 16 took 41 µs for 28.2 KB, but every 32 or 64 bytes gave
32.0 and 40.8 KB. That gain is an accident of the row length, so it was not taken.

A value above 256 KiB is now encoded for each record, which 0.5.0 avoided.

## Replacing `bin/`

An exchange of two directories was once rejected because repeating it undoes it. A marker in the outgoing build now shows whether it has
happened. File systems without the call keep the two renames.
