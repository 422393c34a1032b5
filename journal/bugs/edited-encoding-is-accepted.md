# `init` accepted an edit of the store's encodings, and of the sequencer's `apply_change`

**Found by** a model that read the code for what the schemas omit.

**How it showed.** Commits, parts and entries follow a tag of `Record` or `Element` in encodings that no schema describes. A build with another one had the same stored types, and read other
versions and positions. The sequencer declares `HAS_STABLE_CHANGES`, so an edit of `apply_change` also changed what the cuts in a log of 0.6.0 sum to.

**Cause.** Only unit tests guarded both, and a deployment runs none.

**Fix.** A build runs fixed samples when it describes its stored types.

| Code | Sample | With another result |
|---|---|---|
| `Store` | 4 kB of changes and chunks, and a hash of the keys, log fragments, outcomes and parts that they give | The result becomes part of the field's stored type, so `init` and the node refuse the data of other builds |
| `SequencerState` | 70 cuts, and a hash of the ledger | The node refuses logged changes, and `init` refuses a cluster that 0.6.0 or an earlier release describes |

The store's sample is read and not written, so a new kind of record changes nothing. The sequencer's result is no part of its type, since an edit is harmless once a value has superseded the cuts.

A sample misses an edit that affects none of its values, such as one of a record that only earlier releases wrote. So both results also depend on a hash of the code, without tests, comment lines and whitespace:
all of `shard-store` and `global-order`, and the sequencer's `ledger.rs`. A build with another hash than the declared one counts as edited. A larger sample was rejected, since no sample is complete.
The test is `an_edit_of_code_changes_the_format_although_no_sample_shows_it`. The price is that a harmless edit also needs a new declaration, which a unit test names.

**Cost.** Each start of a role replays its sample. The stored type of an unedited store is the same.

**Test.** `another_meaning_of_a_change_or_chunk_changes_the_format`, `edit_is_refused_until_a_value_supersedes_the_changes`, `edit_conflicts_only_with_the_description_of_an_earlier_version`.
They use the new methods, so they cannot run without the fix. Exchanging `request_id` and `version` in both the writer and the reader of a payload gave the store another format.
