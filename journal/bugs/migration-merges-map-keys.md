# A migration that merged two keys of a map dropped an entry

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** `{Basic: 9000, Premium: 500, Trial: 1}` became `{Basic: 1, Premium: 500}` when `migrate_from` mapped `Trial` to `Basic`. Only the keys of a `Table` were tested for collisions.

**Cause.** A map is converted like a sequence, and its decoder keeps the last of equal keys.

**Fix.** If a migration has run in a value, the decoded value must encode to as many bytes as the conversion produced. Each durable type remembers which of its values failed that, and the role refuses to start while one is live.

Comparing the bytes of converted keys was the first design. It misses keys that a hand-written `Ord` equates, and sets that are keys themselves. Failing during the replay would also refuse a value that a later record has replaced,
so that removing the entry with the old build would be no remedy.

**Cost.** One further pass over each migrated value during a replay.

**Tests.** `merged_keys_are_refused_until_a_later_record_replaces_them` for each of the five durable types, and `convert_stored_refuses_a_map_whose_keys_merge`.
