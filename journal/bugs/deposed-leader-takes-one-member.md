# Decoupled search passed a protocol whose deposed leader fails after messages of three members

**Found by** a model that wrote none of the code, reading where a node allocates the id of an instance.

**How it showed.** A request made each member of a group call a procedure that sends to the replicated role. A deposed leader panicked at the third message.
The stateful engine found that, and so did `--disable separate-leaders`. Decoupled search passed. With two members it found the panic by accident: a member that the search had
given two alternative messages had sent with two numbers.

**Cause.** A deposed leader takes one message for each receive of each instance. Where only requests start instances, the key of that receive omitted the origin, since a request has one
number at every node. But a member of a group gives the names that it binds an id from its own counter, so the messages of all members had one key.

**Fix.** The key omits the origin only if no part of its node kind starts by a message. Such a node is never a member of a group.

**Test.** `names_of_group_members` in `parity/reduction_conditions.rs`.
