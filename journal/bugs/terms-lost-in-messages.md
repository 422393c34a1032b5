# Two messages lost a term, and a refusal did not name it

**Found by** a model that read [the comparison of terms](shard-rollback-with-equal-count.md). The checker confirmed both leads; neither was shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A shard forgot the sequencer's term, and so could not witness a replaced cut | A late `end_sessions` of an earlier recovery makes it claim its current session again, and each grant reset the term | A grant carries the sequencer's term. That also covers its slices, which had none |
| An uncommitted entry of an old disk got an acknowledged position | `Transaction::uncovered` gave its replacement that position before any report, and has no term | A refused transaction adds no entries. The decision of a committed one already shows the rollback, since the old disk lacks its part |
| A refusal printed equal counts | Only the terms differed | The message names both terms |

Terms in votes and transactions were rejected: they enlarge each vote, for a case that needs none.

**Tests.** The scenarios `repeated-grant` and `forked-writer-after-refusal` catch `grant-without-a-term` and `refused-transaction-covers-entries`, which restore the old code.
`refusal_names_the_terms` in `protocols/metastore/tests/forked_rollbacks.rs` failed before the fix.

**Cost.** One more field in a grant.
