# A leader shed renewals in a disk stall, and then expired their leases

Found by a model that wrote none of the code, testing recorded histories.

Past `backlog_bytes` a role dropped every message that would start an instance, while its expiry timers ran. The three procedures that carry
renewals now have `#[never_shed]`. They store nothing, and their frames end with a timeout. A threshold on the size of a message was rejected, because a batch
of renewals can be larger than a put.

`a_shard_that_sheds_commits_in_a_disk_stall_still_takes_renewals` in the store's simulation failed before the fix. An overloaded shard holds the answers to renewals until its round commits.
