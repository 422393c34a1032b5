//! The requests of the metadata store, and their results. A client needs only these, and compiles no role.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

pub mod json_hash;
pub mod limits;
mod log_entries;
mod responses;

pub use global_order::{HistoryResponse, HistoryStatus};
pub use log_entries::LogEntries;
pub use responses::*;
pub use shard_store::{
    ByteString, ClientId, Condition, Item, Key, LEASE_PREFIX, LogEntry, MOVE_CLIENT_ID, MovePhase,
    Value, Write, compute_key_hash, compute_shard_index, get_lease_key,
};

pavane::requests! {
    protocol Metastore;

    /// Applies `writes` atomically if all `conditions` hold. A retry with the same ids applies once.
    request commit(
        client_id: ClientId,
        #[serde(with = "shard_store::json_integer")] request_id: u64,
        #[serde(default)] conditions: Vec<Condition>,
        writes: Vec<Write>,
    ) -> CommitResponse;

    /// Returns the items of `keys` from one point of the log, which is not before the request.
    request read(keys: Vec<Key>) -> ReadResponse;

    /// Returns at most `limit` items whose keys start with `prefix` and are above `after`.
    request scan(#[serde(default)] prefix: Key, after: Option<Key>, limit: u32) -> ScanResponse;

    /// Returns at most `limit` consecutive entries of the global log, from position `from`.
    request read_log(from: u64, limit: u32) -> LogResponse;

    /// Returns whether the store's history contains the responses that carried `watermarks`.
    request verify_history(watermarks: Vec<pavane::Watermark>) -> HistoryResponse;

    /// Returns the numbers of shards and nodes.
    request describe_store() -> StoreDescription;

    /// Returns the group of each shard, and the moves in progress. Every group must answer.
    request list_shards() -> Vec<ShardDescription>;

    /// Starts to move `shard` to `group`, or cancels its move if `group` still owns it. `list_shards` shows the progress.
    /// With an `epoch`, it has no effect unless that is the shard's, so a delayed retry cannot undo a later move.
    request move_shard(shard: u32, group: u32, epoch: Option<u64>) -> ();

    /// Like `move_shard`, for the hashes from `first` to `last`, which one group must own. It splits the shards at those
    /// bounds, and needs no other group. `epoch` is the highest of those shards.
    request move_range(
        #[serde(with = "json_hash")] first: u64,
        #[serde(with = "json_hash")] last: u64,
        group: u32,
        epoch: Option<u64>,
    ) -> ();

    /// Grants the lease `name` to `holder`, if it is free.
    request acquire_lease(
        client_id: ClientId,
        #[serde(with = "shard_store::json_integer")] request_id: u64,
        name: Key,
        holder: ByteString,
        ttl_ms: u64,
    ) -> LeaseResponse;

    /// Grants the lease `name` to `holder` under a new token, if `token` is current.
    request hand_off_lease(
        client_id: ClientId,
        #[serde(with = "shard_store::json_integer")] request_id: u64,
        name: Key,
        token: u64,
        holder: ByteString,
        ttl_ms: u64,
    ) -> LeaseResponse;

    /// Frees the lease `name`, if `token` is current.
    request release_lease(
        client_id: ClientId,
        #[serde(with = "shard_store::json_integer")] request_id: u64,
        name: Key,
        token: u64,
    ) -> LeaseResponse;

    /// Restarts the time to live of the lease `name`, if `token` is current. The token stays.
    request renew_lease(name: Key, token: u64) -> LeaseResponse;

    /// Returns the holder and token of the lease `name`, or `None` if it is free.
    request get_lease(name: Key) -> Option<LeaseDescription>;

    /// Spreads the leases `names` over the storage nodes. Each acquires and renews its own, and hands
    /// each off to the next node about every `handoff_interval_ms`. An attempt with the `generation` of
    /// `get_assignment_generation` cannot undo a later request.
    request assign_leases(names: Vec<Key>, ttl_ms: u64, handoff_interval_ms: Option<u64>, generation: Option<u64>)
        -> HolderStatistics;

    /// Makes the storage nodes release all of their leases. `generation` is as in `assign_leases`.
    request release_assigned_leases(generation: Option<u64>) -> HolderStatistics;

    /// Returns the lease activity of the storage nodes.
    request get_holder_statistics() -> HolderStatistics;

    /// Reserves a generation above that of every acknowledged `assign_leases` and `release_assigned_leases`.
    request get_assignment_generation() -> u64;
}
