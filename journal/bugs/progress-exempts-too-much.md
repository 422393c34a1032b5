# Four scenarios passed although they had not checked what they stated

**Found by** a model that wrote none of the code, comparing the checker's verdicts with the manual and with clusters. A review of the code by another model found the third.

| How it showed | Cause | Fix |
|---|---|---|
| `allow_refusals("Caching.get")` also exempted `Storage.get` from progress | Only the names without their protocols were compared | A request is resolved to the procedure that its target runs |
| With `require_progress`, a `send_after` that ended its client in every execution was not reported, so a failing assertion never ran | The test of unexercised requests was skipped, because a request may be accepted only in a continuation, which recorded no coverage | A continuation records the requests that it accepts, and the test always runs |
| "Progress with failed nodes" passed although every node of a request's target could fail | A request that no node can ever receive is dropped like any dead message | The scenario is refused, unless `allow_refusals` names the request. The failures can precede every other step, so no search is needed |
| `Disk::Proven` gave a single node a restart proof, which it never has on a cluster | That disk was refused only under `run_unreplicated` | It is refused unless each group of the kind has several replicas and runs its log |

The traces of earlier versions still replay in the scenarios that are now refused. `allow_unexercised` still takes a request's name without its protocol.

**Tests.** `parity/progress.rs`.

**Cost.** None in the search.
