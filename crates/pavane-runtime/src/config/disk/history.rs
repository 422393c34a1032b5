//! Applies the verdict on a node's directory at its start, and keeps the progress record current afterwards.

use pavane_core::Recovery;
use serde::{Deserialize, Serialize};

use super::restart_proof::{RestartProof, draw_continuity_id};
use super::superblock::{Acceptance, DirectoryState, Superblock, draw_lineage_id};
use super::verdict::{Verdict, decide_verdict};
use super::{NodeDisk, PermitRequest, PermitScope, get_unix_time_ms};
use crate::config::checksummed_file::{load_checksummed, save_checksummed};
use crate::config::{ClusterDirectory, ConfigError, Manifest, NodeEntry};

const LOST_LOG_FILE: &str = "lost-log";
const LOST_LOG_VERSION: u32 = 1;

/// Describes the last log that a replica has set aside as corrupt.
#[derive(Serialize, Deserialize)]
struct LostLog {
    /// See [`Recovery::lost_log_end`].
    end: (u64, u64),
    /// `end` covers all acknowledged entries only while this equals [`DiskHistory::hash_record`].
    record_hash: u64,
}

/// What the roles of a node store.
#[derive(Clone, Copy)]
pub(crate) struct Durability {
    pub has_durable_state: bool,
    pub is_replicated: bool,
    /// Whether the node is one of several replicas.
    pub has_peers: bool,
    /// See [`pavane_core::NodeKind::has_unreplicated_data`].
    pub has_unreplicated_data: bool,
}

impl Durability {
    pub(super) const UNREPLICATED: Self = Self {
        has_durable_state: true,
        is_replicated: false,
        has_peers: false,
        has_unreplicated_data: true,
    };
}

/// What a running node knows about its disk beyond the contents of the write-ahead log.
pub(crate) struct DiskHistory {
    pub(super) disk: NodeDisk,
    durability: Durability,
    /// That of this start, from [`Self::record_start`] on.
    verdict: Option<Verdict>,
    /// The one that applies to this start.
    acceptance: Option<Acceptance>,
    has_voted: bool,
    end_offset: u64,
    /// See [`crate::config::Origin::max_start_time_ms`].
    min_start_time_ms: u64,
    witness_count: usize,
    /// See [`crate::config::Origin::pending_nodes`].
    is_image_pending: bool,
    /// See [`Recovery::lost_log_end`].
    pub(super) lost_log_end: Option<(u64, u64)>,
    restart_proof: Option<RestartProof>,
}

impl DiskHistory {
    /// The caller holds the result of [`ClusterDirectory::lock_for_start`].
    pub fn load(
        directory: &ClusterDirectory,
        manifest: &Manifest,
        node: &NodeEntry,
        durability: Durability,
    ) -> Result<Self, ConfigError> {
        let mut history = Self {
            disk: NodeDisk::load_for_start(directory, manifest, node)?,
            durability,
            verdict: None,
            acceptance: None,
            has_voted: false,
            end_offset: 0,
            min_start_time_ms: manifest.get_min_start_time_ms(),
            witness_count: manifest.count_witnesses(node),
            is_image_pending: manifest.is_image_pending(node),
            lost_log_end: None,
            restart_proof: None,
        };
        history.lost_log_end =
            load_checksummed::<LostLog>(&history.disk.get_path(LOST_LOG_FILE), LOST_LOG_VERSION)?
                .filter(|log| Some(log.record_hash) == history.hash_record())
                .map(|log| log.end);
        Ok(history)
    }

    /// Records a start with a log that ends at `end_offset`. One on a lost disk or a copy counts as a restore.
    pub fn record_start(&mut self, end_offset: u64) -> Result<Recovery, ConfigError> {
        let disk = &mut self.disk;
        disk.verify_identity()?;
        let mut facts = disk.read_facts(end_offset, self.durability);
        // A replay that fails is repeated in the same start.
        facts.has_acceptance |=
            (self.acceptance).is_some_and(|accepted| end_offset >= accepted.end_offset);
        let verdict = decide_verdict(&facts);
        let accepts_loss = verdict == Verdict::Accepted;
        self.acceptance = (self.acceptance.or(disk.superblock.acceptance)).filter(|_| accepts_loss);
        facts.has_acceptance = false;
        let is_current = decide_verdict(&facts) == Verdict::Current;
        let has_lost_disk = !is_current && (!accepts_loss || end_offset == 0);

        let proven_id =
            (disk.verify_restart_proof(end_offset)).filter(|_| verdict == Verdict::Current);

        let now_ms = get_unix_time_ms();
        let operator_time_ms = (self.acceptance)
            .map_or(disk.superblock.operator_time_ms, |accepted| {
                accepted.time_ms
            });
        let mut restore_time_ms = disk.summary.restore_time_ms.max(operator_time_ms);
        let is_copy = end_offset > 0
            && facts
                .record
                .is_some_and(|record| !record.is_directory_original);
        // An acceptance keeps its time, by which a protocol recognizes one that it has used.
        if (has_lost_disk || is_copy) && !accepts_loss {
            restore_time_ms = restore_time_ms.max(now_ms);
        }
        // A replica usually just rejoins its group, and a stored time of a wrong clock would block `accept-loss`.
        match disk.node.group {
            None => disk.summary.restore_time_ms = restore_time_ms,
            Some(_) => disk.summary.is_incomplete |= end_offset == 0 || !is_current,
        }
        disk.summary.max_start_time_ms = now_ms.max(disk.summary.max_start_time_ms);
        let mut recovery = Recovery {
            id: Default::default(),
            continuity_id: None,
            generation: disk.node.generation,
            witness_count: self.witness_count,
            is_witness: disk.node.is_witness,
            // A loss may include the counters that an earlier start has derived from a clock that was ahead.
            start_time_ms: if accepts_loss {
                disk.summary.max_start_time_ms
            } else {
                now_ms
            }
            .max(self.min_start_time_ms),
            lost_log_end: self.lost_log_end,
            has_lost_disk,
            is_disk_unverified: verdict == Verdict::Unverified && end_offset > 0,
            operator_time_ms,
            restore_time_ms,
            accepts_loss,
            is_committed_backup: false,
        };

        (self.verdict, self.end_offset) = (Some(verdict), end_offset);
        if self.durability.has_durable_state || self.durability.has_peers {
            self.restart_proof = RestartProof::create(&self.disk, proven_id, end_offset)
                .inspect_err(|error| tracing::warn!(%error, "cannot create the restart proof, so the next start has none"))
                .ok();
        }
        let can_rejoin = self.durability.is_replicated && !self.has_unreplicated_data();
        if !has_lost_disk || accepts_loss && !can_rejoin {
            self.activate_directory()?;
        } else if !self.is_exported() {
            self.record_refusal(can_rejoin)?;
        }
        self.update_restart_proof()?;
        // Without shared memory for this node, every start has a new id.
        recovery.continuity_id = self.durability.has_peers.then(|| {
            (self.restart_proof.as_ref())
                .map_or_else(draw_continuity_id, RestartProof::get_continuity_id)
        });
        Ok(recovery)
    }

    fn update_restart_proof(&mut self) -> Result<(), ConfigError> {
        (self.restart_proof.iter_mut())
            .try_for_each(|proof| proof.record_offset(&self.disk, self.end_offset))
    }

    fn record_refusal(&mut self, can_rejoin: bool) -> Result<(), ConfigError> {
        let disk = &mut self.disk;
        // An earlier attempt of this start may have found the log intact.
        disk.progress.record_stop();
        let mut superblock = Superblock {
            acceptance: None,
            ..disk.superblock.clone()
        };
        let refused = DirectoryState::Refused {
            end_offset: self.end_offset,
            file_ids: disk.file_ids,
        };
        match &mut superblock.state {
            DirectoryState::Active if can_rejoin || !disk.is_stored => superblock.state = refused,
            DirectoryState::Exported { .. } => {
                (superblock.state, superblock.lineage_id) = (refused, draw_lineage_id())
            }
            DirectoryState::Refused { end_offset, .. } => {
                *end_offset = self.end_offset.min(*end_offset)
            }
            DirectoryState::Active | DirectoryState::Empty => {}
        }
        disk.save_superblock(superblock)
    }

    /// A permit that the node has not needed must not apply to a later loss.
    fn activate_directory(&mut self) -> Result<(), ConfigError> {
        let disk = &mut self.disk;
        let time_ms = self.acceptance.map_or(0, |accepted| accepted.time_ms);
        disk.activate_directory(self.end_offset, time_ms)?;
        (disk.directory)
            .lock_permit(disk.cluster_id, &disk.node.name, PermitScope::AnyBoot)?
            .map_or(Ok(()), |permit| permit.remove_file())
    }

    /// Returns whether any role of the node stores data.
    pub fn has_durable_state(&self) -> bool {
        self.durability.has_durable_state
    }

    /// See [`pavane_core::NodeKind::has_unreplicated_data`].
    pub fn has_unreplicated_data(&self) -> bool {
        self.durability.has_unreplicated_data
    }

    /// Returns whether the directory is the current one.
    pub fn is_active(&self) -> bool {
        self.disk.is_active()
    }

    /// Returns whether the directory is an export, which no role may change.
    pub fn is_exported(&self) -> bool {
        matches!(self.verdict, Some(Verdict::Exported | Verdict::Disabled))
    }

    /// Returns whether the directory holds or will receive the image of a restore, which a permit would let it import.
    pub fn is_awaiting_import(&self) -> Result<bool, ConfigError> {
        Ok(self.verdict == Some(Verdict::Uncreated)
            && (self.is_image_pending || self.disk.find_image()?.is_some()))
    }

    /// Returns a request if a permit would make the directory current.
    pub fn get_permit_request(&self) -> Option<PermitRequest> {
        (self.disk).create_permit_request(self.verdict.filter(|_| !self.is_active())?)
    }

    /// Returns whether a log that ends at `end_offset` has every entry that this replica has acknowledged.
    pub fn is_current(&self, end_offset: u64) -> bool {
        let facts = self.disk.read_facts(end_offset, self.durability);
        !self.disk.summary.is_incomplete && decide_verdict(&facts) == Verdict::Current
    }

    /// Returns the offset after which no output has depended on the log, if the progress record shows it.
    pub fn get_acknowledged_offset(&self) -> Option<u64> {
        let record = self.disk.read_facts(0, self.durability).record?;
        (record.is_original && record.has_same_lineage && record.is_exact)
            .then_some(record.end_offset)
    }

    /// Identifies the latest record, unless that is a copy or of another generation. The result
    /// changes before the node acknowledges a further entry, on any directory.
    fn hash_record(&self) -> Option<u64> {
        let facts = self.disk.progress.read_facts(0, [0; 2])?;
        (facts.is_original && facts.generation == self.disk.node.generation)
            .then(|| Recovery::derive_id(&self.disk.progress.get_record()))
    }

    /// Makes `end` the [`Recovery::lost_log_end`] of this start, and of each later one until the replica votes.
    pub fn save_lost_log_end(&mut self, end: (u64, u64)) -> Result<(), ConfigError> {
        self.lost_log_end = Some(end);
        self.hash_record().map_or(Ok(()), |record_hash| {
            let path = self.disk.get_path(LOST_LOG_FILE);
            save_checksummed(&path, LOST_LOG_VERSION, &LostLog { end, record_hash })
        })
    }

    /// Returns whether this replica has not voted since a start with an empty or outdated log, whose loss
    /// is not accepted.
    pub fn is_incomplete(&self) -> bool {
        self.disk.summary.is_incomplete && self.acceptance.is_none()
    }

    /// Returns the time of the acceptance that applies to this start, until the replica votes.
    pub fn get_unused_acceptance_time_ms(&self) -> Option<u64> {
        (self.acceptance.filter(|_| !self.has_voted)).map(|acceptance| acceptance.time_ms)
    }

    /// Returns whether the node has returned without its data to a directory that it had left behind.
    pub fn is_left_behind(&self) -> bool {
        let NodeDisk {
            node,
            directory_generation,
            ..
        } = &self.disk;
        node.min_data_generation > node.data_move_generation
            && directory_generation.is_some_and(|generation| generation < node.min_data_generation)
            && self.disk.get_acceptance().is_none()
    }

    /// Records that the log is synced up to `end_offset`. Call it before an output depends on that.
    /// While a replica with a lost disk `is_joining`, its previous directory remains the current one.
    pub fn record_sync(&mut self, end_offset: u64, is_joining: bool) -> Result<(), ConfigError> {
        self.end_offset = end_offset;
        if !is_joining && !self.is_active() {
            self.activate_directory()?;
        }
        self.disk.progress.record_offset(end_offset)?;
        self.update_restart_proof()
    }

    /// Makes the latest [`Self::record_sync`] outlast a power loss.
    pub fn sync_progress_record(&mut self) -> Result<(), ConfigError> {
        self.disk.progress.update_record(true, |_| {})
    }

    /// Call it after each sync, and periodically.
    pub fn poll_rename(&mut self) {
        self.disk.progress.poll_rename();
    }

    /// Records that the node makes no further output.
    pub fn record_stop(&mut self) {
        self.disk.progress.record_stop();
    }

    /// Records that the synced log is that of a voting replica.
    pub fn mark_voting(&mut self) -> Result<(), ConfigError> {
        self.has_voted = true;
        let was_incomplete = std::mem::take(&mut self.disk.summary.is_incomplete);
        if !self.is_active() {
            self.activate_directory()?;
        } else if was_incomplete {
            (self.disk.progress)
                .update_record(true, |record| record.summary.is_incomplete = false)?;
        }
        Ok(())
    }
}
