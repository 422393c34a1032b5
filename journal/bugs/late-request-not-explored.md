# A request never arrived after the next one of its client

**Found by** a model that wrote none of the code, testing the language.

**How it showed.** A client cancelled a reservation that had no answer. The scenario passed, and on a node the delayed reservation followed the cancellation.

**Cause.** A request that its client gave up either never ran or ran at once.

**Fix.** A lost request stays in flight as an optional message without a client. Never delivering it is the loss, so a step has no further outcome.
A third outcome beside the loss would have doubled those states.

**Siblings.** The continuation, which has no faults, could choose the loss of a request and count it as answered. It no longer can. A client could also give up
only a request that some node would accept. The first refusal of one with a successor is now a step, after which the client retries or gives up.

**Tests.** `crates/pavane-checker/tests/parity/late_requests.rs`, in every engine and against the oracle.

**Cost.** With the late message alone, ten quick scenarios have over 10% more states, at most 70% (`write-and-two-reads`). None has a violation.
