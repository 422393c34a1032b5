# What the store's manual still excepts

These exceptions could be read as admitting lost data or a wrong answer. A model that wrote none of the code collected them, by reading.

## Argued elsewhere

| Exception | Argument |
|---|---|
| A rollback of every file system, and a second bootstrap on the first day | [bugs/rollback-in-place.md](bugs/rollback-in-place.md) |
| Old hosts that no moved node reaches | [bugs/second-data-move.md](bugs/second-data-move.md) |
| Repeated positions, and the clocks and rates that versions need | [bugs/tokens-repeat-after-rollback.md](bugs/tokens-repeat-after-rollback.md) |
| Outcomes of 0.1.0 and 0.2.0 | [bugs/old-ids-with-other-content.md](bugs/old-ids-with-other-content.md) |
| Damage that nobody reads | [bugs/latent-damage.md](bugs/latent-damage.md) |
| `abandon` and `discard`, and edits over the data of 0.1.0 and 0.2.0 | [leads-language.md](leads-language.md#exceptions-of-the-manual-that-remain) |

## The others

| Exception | Why it stays |
|---|---|
| After `accept-loss`, a transaction may remain on only some shards | Only the lost shard had its part of the writes; the sequencer stores none. Undoing the other parts needs old values that shards keep only briefly, and would invalidate later commits. The store refuses until the operator chooses this over a restore |
| A directory is trusted at its first start after `restore`, `accept-loss` or `--data-moved` | The command is the operator's statement that this copy is the one to use. The shards and the sequencer still compare their histories |
| So is a directory of 0.3.0 or earlier | Those releases recorded no progress, so a current directory and an old copy look the same. Refusing both would prevent every upgrade |
| Backups of 0.3.0 have no checksums | None can be added afterwards. The blocks of their logs have their own |
| A wrong clock weakens the check that two histories share no term | A rolled-back group has no other input that differs from its first run |
| A watermark ends with its client object | A client stores nothing. A program that needs more can keep the `Pavane-Watermark` of a response and call `verify_history` |
| A call in progress may take effect in an older history | The loss is [found in a response](client-witness.md). The call then fails, so it returns no result of that history |
| A watermark counts as lost after 1,024 epochs | It bounds the sequencer's state, and errs towards a refusal |
| Each page of a scan has its own position | One position for all pages would make the shards keep old values for as long as a client takes |
| After `expired` or a timeout, an earlier attempt may have taken effect | A lost request and a lost response look the same, and outcomes take [bounded memory](deduplication.md). Nothing is applied twice |
| Content is compared by a 48-bit hash | It matters only if a client reuses its ids for other content, and then by chance once in 2^48. A longer hash would only make that rarer, and the content itself is too large to keep for each outcome |
| An action without the token is not fenced | The store never sees that action |
| A restarted storage node forgets its assigned leases | They expire, and their tokens stay fenced |
| The disk must keep synced sectors, and damage no others | Nothing on one disk can restore them. A replicated role survives it on a minority |
