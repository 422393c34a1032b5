# Without the sequencer, the reads of one key made a gateway refuse all reads

Found by a model that wrote none of the code, testing outages under sustained load.

Reads of one key have no share while the sequencer is stalled, because they do not need it. Those of a key with an unordered write do, and at 50,000 a second
they filled `request_limit` within 44 s.

Such a read is now refused instead of retried once a 48th of `request_limit` are being retried. A share at admission would refuse the shard's other keys too.

`shares::reads_of_an_unordered_key_do_not_fill_the_request_limit` in the store's simulation failed before the fix, and the scenario `refused-retry` catches
`unordered-reads-accumulate`. During such a flood, a read that needs a retry for another reason can be refused as `overloaded` as well.
