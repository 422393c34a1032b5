# The setup skipped the verifications of a search

A setup runs its steps on the machine directly, so it bypassed the transition layer and the tests that follow a search.
The report named one consequence: a join that broke its laws passed if only the setup gathered it. A comparison of both paths found four more.

| Verification | In the setup now |
|---|---|
| The laws of a join | On the messages of all its runs, together with those of the search |
| The default `mailbox_limit` | The same, with its peak of messages in flight |
| A second run of each step | Also for the start of a node |
| Conditions that a timing value enables; gauges that panic | After each step |

The messages belong to the machine, not to one end of the setup: two runs with different replies can reach one state, and only the first
of them continues. For a similar reason a failed run is now kept. It used to be repeated for the report, and a nondeterministic one could pass that time.

Symmetry is not tested there, because no reduction applies to the setup.
