# What a pass still does not cover

docs/guide/assumptions.md has the one list of differences from a cluster. Each remaining gap is there, among the limits in docs/guide/checking.md,
or a bound that the report prints. These are the reasons to keep them.

| Gap | Why it stays |
|---|---|
| Budgets, one order of the setup, and contracts | Without them the states are infinite. The scenario chooses them, and the report prints its budgets and contracts |
| One fair schedule from each quiescent state | Every schedule would be a search without budgets. It is printed, and a higher budget explores the others |
| No property after a start beyond `limit_starts` | An invariant may rely on that limit, so a violation there could be false |
| Decoupled search decides no deadlock, and samples the collector's work | It keeps only configurations with the most messages. Only the scenario can accept that, and the report says so |
| A collision of fingerprints | Storing whole states would end the large searches. The report bounds the probability |
| Samples of timing, of join operands and of renamings; no variant of a large scenario | The first two domains are infinite, and the third factorial. Each is a printed bound. Ending as incomplete instead would refuse every large scenario |
| Raw system calls, locks deep in lazy statics, and addresses, capacities or [other tables](bugs/fixed-seed-hash-map-order.md) in registry crates | Nearly every library reads an address or a capacity, and whether that affects its result is undecidable. Each step still runs twice |
| Decoupled search repeats and renames only a sample of its steps | These tests guard assumptions that the manual states. The stateful engine tests every step, at a size that it finishes |
| A `Responder` outside its role stays valid | A node's refusal is `Unknown`, which equals a lost response, and that is explored |
| Shared pair invariants, and decoupled search, skip the test for a missing pair | The invariant does hold. The smallest size of a scenario may have one node |
| Coverage may report a stale delivery as unreached | The reduction drops only messages without an effect, and the error is on the safe side |
| A type that its author declares in `complete-encodings` | Whether omitted state affects behaviour is undecidable, and an index is a valid omission |
| Log replay, migrations, a second build, added nodes and suspended instances | A search has one build and one membership. The tests of the runtime cover them |
| A frame in a procedure that some region calls is no leak, unless it is the first of its instance | Telling which executions were interrupted would put history into every state |
| Coverage omits Rust functions | It is no verdict, and `pavane mutants` measures those |
