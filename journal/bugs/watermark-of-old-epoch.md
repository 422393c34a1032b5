# A response carried the watermark of another step

Two models that wrote none of the code found it: one checking recorded histories, and one testing the runtime with a protocol of its own.

## Symptoms

- A shard that had not got its new session kept answering in the old epoch. At the same gateway, 55 to 87% of the reads of two keys on
  another shard revealed a commit of the new epoch with a watermark of the old one. A rollback of that commit then counted as `intact`.
- A replicated counter answered 645 with the watermark 660, which a failover discarded. A client would report a loss that never happened.

## Cause

A node had one watermark. A step changed it at once, and the runtime read it when it sent a response: after later steps, and after the
conversion of a large result to JSON. The typed client repeated the mistake with one watermark for each connection.

## Fix

`raise_watermark` is an output of its step. It is held with the step's writes and dropped with a deposed leader's batch, and the runtime
copies the current one into each response as it takes it. `Client::exchange_with_watermark` returns that of the call's own response.

The store now raises the watermark that covers a response in the step that sends it. It keeps one with each snapshot, each verdict and the
recent runs of each shard. Votes from two epochs have no common watermark, so that attempt counts as failed; it used to get whichever the
gateway had.

Ordering the epochs was rejected: any counter rolls back with the sequencer. A field in `Output::Response` is equivalent to the
output, but has to be set wherever a response is made.

## Tests and cost

`watermarks` in the store's simulation runs six kinds of request beside a shard in the old epoch. `verify_watermarks` in the runtime's tests
pipelines 1,000 writes with different watermarks. A checked node has no watermark, so no scenario covers this.

A gateway has one more output for each cut, batch reply and verdict. The effect on throughput was not measured.
