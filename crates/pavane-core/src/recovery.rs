//! What a starting role knows about the origin of its durable state.

use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

/// Identifies a [`Recovery`], or a value that is derived from some. The default identifies none.
///
/// It has equality only, since a later recovery need not have a greater value. `Debug` prints none.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryId(u64);

impl RecoveryId {
    /// Returns an id that depends on all of `parts`.
    pub fn hash_parts(parts: &impl BorshSerialize) -> Self {
        // The result depends on the ids of the members in `parts`.
        crate::exposure::encode_into(parts, &mut std::io::sink());
        Self(Recovery::derive_id(parts))
    }
}

impl fmt::Debug for RecoveryId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RecoveryId")
    }
}

/// The last occasion on which a role's durable state was read from disks that may be old copies or
/// empty. For a role on the node's own disk, that is each start. For a replicated role, it is each
/// start of its group without a running majority, and not a failover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// Differs between all recoveries of one member, and has no order.
    ///
    /// ```compile_fail,E0369
    /// let recovery = pavane_core::Recovery::default();
    /// assert!(recovery.id <= recovery.id);
    /// ```
    pub id: RecoveryId,
    /// Equals that of the node's previous process only if the disk provably has every write that that process had
    /// synced. It is `None` unless the node is one of several replicas, and in the checker without `Disk::Proven`.
    pub continuity_id: Option<RecoveryId>,
    /// Whether the node's disk is known to be empty or possibly outdated, although the node has stored data before.
    pub has_lost_disk: bool,
    /// Whether the disk is lost only because its progress record is missing. The node reports the loss at each
    /// start until the record returns or its replica votes, so a role need not store it.
    pub is_disk_unverified: bool,
    /// If the node has set a corrupt replicated log aside and not voted since, the term and index of its
    /// last entry, where the intact records prove them.
    pub lost_log_end: Option<(u64, u64)>,
    /// The Unix time at which an operator last restored the state or accepted its loss, or 0.
    pub operator_time_ms: u64,
    /// Like `operator_time_ms`, but a start on an emptied or copied directory also raises it.
    pub restore_time_ms: u64,
    /// Whether the operator has just accepted that acknowledged changes may be missing.
    pub accepts_loss: bool,
    /// Whether a replicated role continues from the end of a backup, which has only committed entries. Any other
    /// copy of disks may end with entries that a discarded history has replaced.
    pub is_committed_backup: bool,
    /// Rises each time the node is given another address, from 0. The process of an earlier
    /// generation may still run. It is 0 in a replicated role.
    pub generation: u64,
    /// The `witnesses` of the node's group in the topology. It is 0 in a replicated role.
    pub witness_count: usize,
    /// Whether the node is one of them, and so must never run the replicated role. No start changes that.
    pub is_witness: bool,
    /// The Unix time of the node's start. Only the checker's variants have one. In a replicated role, it is the latest
    /// time at or after which a majority of the group had started. After a restore it is at least that
    /// of each earlier start in the same data directory.
    pub start_time_ms: u64,
}

impl Recovery {
    /// Returns a hash of `parts`, for the runtime's own files. Protocols use [`RecoveryId::hash_parts`].
    #[doc(hidden)]
    pub fn derive_id(parts: &impl BorshSerialize) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&crate::encode(parts))
    }
}
