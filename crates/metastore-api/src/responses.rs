//! The results of requests.

use crate::{ByteString, Item, LogEntries, MovePhase};

/// The result of `commit`.
#[pavane::data(json)]
#[derive(Copy)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum CommitResponse {
    /// The writes took effect.
    Committed {
        /// The position in the global log.
        position: u64,
        /// The new version of every written key.
        version: u64,
    },
    /// A condition did not hold, and no attempt of this request takes effect.
    Conflict,
}

/// The result of `read`.
#[pavane::data(json)]
pub struct ReadResponse {
    /// One item for each key, in the order of the request.
    pub items: Vec<Item>,
}

/// The result of `scan`.
#[pavane::data(json)]
pub struct ScanResponse {
    /// The items, by key.
    pub items: Vec<Item>,
    /// Whether more keys follow. To get them, scan again after the last key.
    pub has_more: bool,
}

/// The result of `read_log`.
#[pavane::data(json)]
pub struct LogResponse {
    /// Consecutive entries, from the requested position.
    pub entries: LogEntries,
    /// The oldest retained position.
    pub first_position: u64,
    /// The position after the end of the log.
    pub next_position: u64,
}

/// The result of `acquire_lease`, `renew_lease`, `hand_off_lease` and `release_lease`.
#[pavane::data(json)]
#[derive(Copy)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum LeaseResponse {
    /// The lease is held.
    Granted {
        /// Its fencing token.
        token: u64,
    },
    /// The lease is free.
    Released,
    /// Another holder has the lease, or the token is stale.
    Conflict,
}

/// The result of `get_lease`, for a lease that is held.
#[pavane::data(json)]
pub struct LeaseDescription {
    /// The name of the holder.
    pub holder: ByteString,
    /// The time to live after each renewal.
    pub ttl_ms: u64,
    /// The fencing token.
    pub token: u64,
}

/// The result of `describe_store`.
#[pavane::data(json)]
#[derive(Copy)]
pub struct StoreDescription {
    /// The number of shards.
    pub shard_count: u32,
    /// The number of replication groups that own them.
    pub group_count: u32,
    /// The number of gateways.
    pub gateway_count: u32,
    /// The number of storage nodes.
    pub storage_count: u32,
}

/// The lease activity of storage nodes since their start.
#[pavane::data(json)]
#[derive(Copy, Default)]
pub struct HolderStatistics {
    /// The number of storage nodes. All of them answered.
    pub node_count: u64,
    /// The leases that they hold now.
    pub held_count: u64,
    /// Free leases that they acquired.
    pub acquisition_count: u64,
    /// Confirmed renewals.
    pub renewal_count: u64,
    /// Completed handoffs.
    pub handoff_count: u64,
    /// Leases lost by expiry or in a failed handoff.
    pub loss_count: u64,
}

/// An element of the result of `list_shards`.
#[pavane::data(json)]
pub struct ShardDescription {
    /// The index of the shard, in the order of the key hashes.
    pub shard: u32,
    /// Its lowest hash.
    #[serde(with = "crate::json_hash")]
    pub first: u64,
    /// Its highest hash.
    #[serde(with = "crate::json_hash")]
    pub last: u64,
    /// The index of the group that owns it.
    pub group: u32,
    /// Rises with each of its moves and cancellations.
    pub epoch: u64,
    /// The move that has yet to end.
    pub running_move: Option<MoveDescription>,
    /// Its load in the last complete `balance_interval`, unless its group's shards or leader have just changed.
    pub load: Option<LoadDescription>,
}

/// The load of a shard, from a sample of its keys.
#[pavane::data(json)]
pub struct LoadDescription {
    /// Reads of one key, commits, and parts of transactions.
    pub operations_per_second: u64,
    /// The size of those commits and parts.
    pub bytes_per_second: u64,
    /// The busiest tag of its group, or key without a tag, if this shard has it. No split divides its load.
    pub hottest_tag: Option<ByteString>,
    /// The operations of that tag.
    pub hottest_tag_operations_per_second: u64,
}

/// A move that has yet to end.
#[pavane::data(json)]
#[derive(Copy)]
pub struct MoveDescription {
    /// The index of the group that runs it.
    pub source_group: u32,
    /// The index of the group that receives the shard.
    pub target_group: u32,
    /// Its progress.
    pub phase: MovePhase,
    /// The keys and changes that the current copy has sent.
    pub copied_item_count: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_responses_have_a_status_field() {
        let format = |response| serde_json::to_string(&response).unwrap();
        let committed = CommitResponse::Committed {
            position: 3,
            version: 7,
        };
        assert_eq!(
            format(committed),
            r#"{"status":"committed","position":3,"version":7}"#
        );
        assert_eq!(format(CommitResponse::Conflict), r#"{"status":"conflict"}"#);
    }
}
