# A protocol passed with `run_unreplicated` and two failovers, and panicked on the log

**Found by** a model that wrote none of the code, running one scenario with and without the log.

**How it showed.** Each start of the role raised an epoch, and a reader asserted that it was at most one epoch behind. With two elections the log
has two deposed leaders, and the older one fails. Without the log the scenario passed.

**Cause.** A failover replaced the deposed leader in the node's state, so only the latest one could take a message.

**Fix.** The state holds a list of deposed leaders. Each has its own record of durable messages, and stops by itself.

**A sibling.** `Context::get_term` was `None` without the log, so code that uses terms ran a branch that no cluster runs. It is now the boot nonce, as on the log,
and equals `NodeView::get_leadership`. The main search counts terms from 1. Elections skip terms, so reading the term requires the variants, in which a
failover raises it by 1 to 1,000. If the group can lose its disk, those terms are in no order.

**Tests.** `parity/deposed_leaders.rs`: for one to three failovers, the greatest lag of a reader equals their number.

**Cost.** None with one failover of a group. With more, the states of its deposed leaders multiply.
