# The checker lost durable messages of a role that runs with its log

**Found by** a random schedule of a move between two replicated shards, on 14 nodes.

**How it showed.** After an election, the move waited for ever, and the check ended as undecided. Its remaining steps were not explored.

**Cause.** Without `allow_duplicates` the nodes run without their channels, and the network delivers each durable message once. With the
log, a change of leader discards the messages that the leader still holds, and undoes its uncommitted receives. On a cluster, the channels repeat both.

**Fix.** If such a role takes part in a durable procedure with messages, the channels are on, and the default of `allow_duplicates` is 1.

**Test.** pavane-checker's `parity/replicated_channels.rs`.

**Cost.** More states in those scenarios. No shipped protocol has one.
