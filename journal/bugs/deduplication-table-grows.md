# The table that deduplicates durable messages never drops a row

**Open. Found by** a model that read the code of durable messages. `rows_of_earlier_starts_are_dropped` is expected to fail.

**How it shows.** A receiver keeps one row for each start or term of a sender, and each part to which it has sent. The rows do not grow with the number of messages.

**Cause.** Each start uses channels with a new nonce, and a row is the only record of which messages of its channel were delivered.

**Why it stays.** Take a copy of a message whose channel has no row. Either it is the first message of a new start, or its row was dropped. The nonces of starts are random, so the receiver cannot tell which, and must deliver the former.
Such a copy can arrive at any time: a sender that returns with an old disk repeats the messages that were unacknowledged on it. None of these was built:

| Drop a row | Fails because |
|---|---|
| After a time | That sender's step runs twice |
| When the sender reports that its channel is empty | The same, since its old disk precedes the report |
| And keep only the highest number of a start | After a rollback the sender repeats that number, and its new messages count as delivered |
| And keep the dropped nonces | That is the table, with shorter rows |

No other scheme can do better. After n starts with random nonces, the receiver must tell each of them from a new one without an error, which takes a number of bits that is linear in n.
Ordered nonces would need a counter that survives the sender's old disk, or a clock that is never wrong.
