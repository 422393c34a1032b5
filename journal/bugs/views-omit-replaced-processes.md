# Pair and global invariants did not see a replaced process

**Found by** a model that wrote none of the code, stating one property both as an invariant and as a monitor.

**How it showed.** A lock holder was replaced. Its successor released the lock, and another node took it, while the old process still held it. The invariant "one holder" passed, and
the monitor failed.

**Cause.** The engines know one view for each node, and that was the view of its newest process.

**Fix.** In a scenario with `Disk::Replaced`, the view of a node is the list of the views of its processes, which only the evaluation of a property unpacks. So no engine changes.
A pair invariant holds between all processes, also those of one node. A global invariant is evaluated with and without the old processes: with them alone, a second view of one node
would count twice toward a majority. A progress goal sees no old process, since that may never catch up.

**Sibling.** A permanent failure discarded the processes that the node had replaced, although they run on other machines. It now has both outcomes.

**Tests.** `parity/replaced_processes.rs`.

**Cost.** No further states. A view that is meant only for current processes must now return `None` if `NodeView::is_replaced` holds. Those of the log that count its voters do so, and mean
what they did. Its agreement of committed entries and its completeness of leaders now also cover old processes.
