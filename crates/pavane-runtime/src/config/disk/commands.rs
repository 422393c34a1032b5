//! The operations on the directory of a node that does not run.

use std::fs;
use std::io;
use std::path::PathBuf;

use pavane_core::{Node, Recovery};
use pavane_wal::{Directory, Identity};

use super::progress::{Progress, list_recorded_clusters};
use super::superblock::{Acceptance, DirectoryState, Superblock, draw_lineage_id};
use super::verdict::{Verdict, decide_verdict};
use super::{Durability, Grant, NodeDisk, PermitRequest, PermitScope, create_private_directory};
use crate::NodeError;
use crate::config::files::{access_file, has_entries, list_paths, sync_files};
use crate::config::{ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry};

impl NodeDisk {
    /// Returns the end of the log. A corrupt or unreadable log counts as empty.
    fn read_end_offset(&self) -> Result<u64, ConfigError> {
        let path = self.get_path(".");
        match Directory::find_end_offset(&path) {
            Ok(end_offset) => Ok(end_offset.unwrap_or(0)),
            Err(error) if error.is_unreadable() => Ok(0),
            Err(error) => Err(ConfigError::from_io(&path, io::Error::other(error))),
        }
    }

    /// Returns the verdict on this directory with a log that ends at `end_offset`.
    pub(super) fn compute_verdict(&self, end_offset: u64) -> Verdict {
        decide_verdict(&self.read_facts(end_offset, Durability::UNREPLICATED))
    }

    /// Returns the verdict and the end of the log. A directory whose import is unfinished is not current yet.
    fn inspect_log(&self) -> Result<(Verdict, u64), ConfigError> {
        self.verify_identity()?;
        let end_offset = self.read_end_offset()?;
        Ok(match self.compute_verdict(end_offset) {
            Verdict::Current if self.is_restore_unfinished()? => (Verdict::Outdated, end_offset),
            verdict => (verdict, end_offset),
        })
    }

    /// Uses `grant` or a permit here, if it applies to this directory, whose log is locked as `log_directory`.
    fn use_permit(
        &mut self,
        log_directory: &Directory,
        mut grant: Option<Grant>,
    ) -> Result<(), NodeError> {
        let (directory, cluster_id, name) = (
            self.directory.clone(),
            self.cluster_id,
            self.node.name.clone(),
        );
        let is_export = matches!(self.superblock.state, DirectoryState::Exported { .. });
        if is_export {
            // A permit is bound to the ids of these files, which another copy would not have.
            self.sync_node_files()?;
            directory.sync_shared_files()?;
        }
        let mut permit = directory
            .lock_permit(cluster_id, &name, PermitScope::ThisBoot)?
            .filter(|permit| permit.applies_to(&self.node));
        if permit.is_none() && grant.is_none() {
            return Ok(());
        }
        self.verify_identity()?;
        let end_offset = if is_export {
            self.read_end_offset()?
        } else {
            0
        };
        let verdict = self.compute_verdict(end_offset);
        if matches!(verdict, Verdict::Uncreated | Verdict::Exported) && self.has_used_permit() {
            tracing::warn!(node = %name, "the restart proof shows that the node has used its permit");
            // The proof does not outlast a reboot.
            let permit = permit.filter(|permit| permit.is_for_export() == is_export);
            return Ok(permit.map_or(Ok(()), |permit| permit.remove_file())?);
        }
        let request =
            (self.create_permit_request(verdict)).filter(|_| self.get_acceptance().is_none());
        if let (None, Some(permit), Some(request)) = (grant, &mut permit, request) {
            grant = permit.grant_request(request)?;
        }
        let Some(grant) = grant.filter(|grant| Some(grant.request) == request) else {
            return Ok(());
        };
        if directory.lacks_image(cluster_id, &name, &grant)? {
            return Ok(());
        }
        // A replica that has waited for the permit has stored that its disk is lost.
        if !is_export && log_directory.has_segments()? {
            _ = fs::remove_dir_all(log_directory.set_aside_outdated_files()?);
        }
        if self.find_unused_image()?.is_some() {
            self.begin_restore(grant.restore_time_ms)?;
        } else {
            self.activate_directory(end_offset, grant.restore_time_ms)?;
        }
        permit.map(|permit| permit.remove_file()).transpose()?;
        tracing::info!(node = %name, is_export, "used its permit");
        Ok(())
    }

    pub(super) fn create_permit_request(&self, verdict: Verdict) -> Option<PermitRequest> {
        let lineage_id = self.superblock.lineage_id;
        let needs_permit = matches!(verdict, Verdict::Uncreated | Verdict::Exported);
        (needs_permit && !self.has_used_permit()).then(|| PermitRequest {
            directory_id: Recovery::derive_id(&(lineage_id, self.file_ids)),
            export_id: (verdict == Verdict::Exported).then_some(lineage_id),
        })
    }

    /// Stores the superblock of an empty directory, whose next files would pass for those of an earlier release.
    pub(super) fn mark_if_empty(&mut self) -> Result<(), ConfigError> {
        match self.superblock.state {
            DirectoryState::Empty => self.save_superblock(self.superblock.clone()),
            _ => Ok(()),
        }
    }
}

impl ClusterDirectory {
    /// Locks the directory of `node` for a start, and makes it current if `grant` or a permit here allows that.
    /// A restored directory first imports its image, into a node from `create_node`.
    pub(crate) fn lock_for_start(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
        grant: Option<Grant>,
        create_node: impl Fn() -> Node,
    ) -> Result<Directory, NodeError> {
        let (cluster_id, name) = (manifest.cluster_id, &node.name);
        self.verify_owner(name, cluster_id)?;
        let identity = Identity {
            cluster: cluster_id.to_string(),
            node: name.clone(),
        };
        let log_directory = Directory::lock(&self.get_node_directory(name), identity)?;
        let mut disk = NodeDisk::load_for_start(self, manifest, node)?;
        disk.mark_if_empty()?;
        disk.use_permit(&log_directory, grant)?;
        disk.finish_restore(&log_directory, create_node)?;
        Ok(log_directory)
    }

    /// Lets the next start of `node` continue with whatever its directory holds. The caller has locked that.
    pub fn accept_loss(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
        time_ms: u64,
    ) -> Result<(), ConfigError> {
        let path = self.get_node_directory(&node.name);
        create_private_directory(&path).map_err(|error| ConfigError::from_io(&path, error))?;
        let mut disk = NodeDisk::load(self, manifest, node)?;
        disk.verify_identity()?;
        disk.sync_node_files()?;
        sync_files(&self.get_record_directory(&node.name))?;
        let acceptance = Acceptance {
            time_ms,
            scope_id: disk.compute_scope_id(),
            end_offset: match disk.find_unused_image()? {
                Some(_) => 0,
                None => disk.read_end_offset()?,
            },
        };
        disk.save_superblock(Superblock {
            acceptance: Some(acceptance),
            ..disk.superblock.clone()
        })
    }

    /// Returns the [`Recovery::restore_time_ms`] that is stored here for `node`, or that of a pending acceptance.
    pub fn load_restore_time_ms(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<u64, ConfigError> {
        let NodeDisk {
            superblock,
            summary,
            ..
        } = NodeDisk::load(self, manifest, node)?;
        let time_ms = superblock
            .acceptance
            .map_or(0, |acceptance| acceptance.time_ms);
        Ok(time_ms
            .max(superblock.operator_time_ms)
            .max(summary.restore_time_ms))
    }

    /// Returns the latest [`Recovery::start_time_ms`] of any node here.
    pub fn load_max_start_time_ms(&self, manifest: &Manifest) -> Result<u64, ConfigError> {
        manifest
            .nodes
            .iter()
            .try_fold(manifest.get_min_start_time_ms(), |time_ms, node| {
                Ok(time_ms.max(
                    NodeDisk::load(self, manifest, node)?
                        .summary
                        .max_start_time_ms,
                ))
            })
    }

    /// Returns whether `node` has had a current directory here, which may be lost since.
    pub fn has_hosted_node(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<bool, ConfigError> {
        let disk = NodeDisk::load(self, manifest, node)?;
        Ok(disk.progress.get_record().is_some() || disk.has_legacy_marker()?)
    }

    /// Returns whether the progress record of the node called `name` was copied here from another data directory.
    pub fn has_copied_record(
        &self,
        name: &str,
        cluster_id: ClusterId,
    ) -> Result<bool, ConfigError> {
        let progress = Progress::load(self.get_record_directory(name), cluster_id)?;
        Ok((progress.read_facts(0, [0; 2])).is_some_and(|record| !record.is_original))
    }

    /// Returns whether `node` has started with an empty directory, which has not become current since.
    pub(crate) fn has_empty_directory(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<bool, ConfigError> {
        Ok(NodeDisk::load(self, manifest, node)?.superblock.state == DirectoryState::Empty)
    }

    /// Returns whether the directory of `node` is empty, and nothing here shows that the node has existed.
    pub fn is_node_uncreated(&self, manifest: &Manifest, node: &NodeEntry) -> bool {
        NodeDisk::load(self, manifest, node)
            .is_ok_and(|disk| disk.compute_verdict(0) == Verdict::Uncreated)
    }

    /// Returns whether a permit may have been issued for the directory of `node`, which has not used one.
    pub fn may_await_permit(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<bool, ConfigError> {
        let disk = NodeDisk::load(self, manifest, node)?;
        Ok(match disk.superblock.state {
            DirectoryState::Exported { .. } => true,
            // A replica moves without its data only after its bootstrap.
            _ => {
                node.min_data_generation <= node.data_move_generation
                    && disk.get_acceptance().is_none()
                    && disk.compute_verdict(0) == Verdict::Uncreated
            }
        })
    }

    /// Returns whether the directory of `node` is an export, or a copy of one.
    pub fn has_export(&self, manifest: &Manifest, node: &NodeEntry) -> bool {
        NodeDisk::load(self, manifest, node)
            .is_ok_and(|disk| matches!(disk.superblock.state, DirectoryState::Exported { .. }))
    }

    /// Returns whether the directory of the stopped or paused `node` has all that it has acknowledged.
    pub fn has_current_data(
        &self,
        manifest: &Manifest,
        node: &NodeEntry,
    ) -> Result<bool, ConfigError> {
        Ok(NodeDisk::load(self, manifest, node)?.inspect_log()?.0 == Verdict::Current)
    }

    /// Disables the current directory of `node`, and issues a permit for one copy of it. Returns false, and changes
    /// nothing, if it is not here. The caller has locked the directory.
    ///
    /// An export whose permit is unused can be repeated, for another address.
    pub fn export_node(&self, manifest: &Manifest, node: &NodeEntry) -> Result<bool, ConfigError> {
        let (cluster_id, name) = (manifest.cluster_id, &node.name);
        let source = NodeEntry {
            data_move_generation: 0,
            is_exported: false,
            ..node.clone()
        };
        let mut disk = NodeDisk::load(self, manifest, &source)?;
        let (verdict, mut end_offset) = disk.inspect_log()?;
        let mut superblock = disk.superblock.clone();
        let _permit = if let DirectoryState::Exported {
            end_offset: exported_offset,
            ..
        } = superblock.state
        {
            end_offset = exported_offset;
            match self.lock_permit(cluster_id, name, PermitScope::AnyBoot)? {
                Some(permit) if permit.is_unused_export(superblock.lineage_id) => permit,
                _ => return Ok(false),
            }
        } else if verdict == Verdict::Current {
            // No directory can use the permit before the source is disabled.
            superblock.lineage_id = draw_lineage_id();
            self.create_permit(cluster_id, name, 0, Some(superblock.lineage_id), None)?
        } else {
            return Ok(false);
        };
        superblock.state = DirectoryState::Exported {
            end_offset,
            generation: node.generation,
        };
        disk.begin_lineage(superblock, end_offset).map(|()| true)
    }

    fn list_record_directories(&self) -> Result<Vec<PathBuf>, ConfigError> {
        let mut paths = list_paths(&self.get_root().join("markers"))?;
        paths.retain(|path| path.extension() == Some("progress".as_ref()));
        Ok(paths)
    }

    /// Verifies that the node called `name` has files, which name their cluster, or that it may assign
    /// its empty directory to `cluster_id`. It may not if only another cluster has stored data here.
    fn verify_owner(&self, name: &str, cluster_id: ClusterId) -> Result<(), ConfigError> {
        if has_entries(&self.get_node_directory(name))? {
            return Ok(());
        }
        let mut foreign_id = None;
        for path in self.list_record_directories()? {
            let cluster_ids = list_recorded_clusters(&path)?;
            if cluster_ids.contains(&cluster_id) {
                return Ok(());
            }
            foreign_id = foreign_id.or(cluster_ids.first().copied());
        }
        foreign_id.map_or(Ok(()), |stored_id| {
            let message = format!(
                "the file describes cluster {cluster_id}, but this data directory belongs to cluster {stored_id}, \
                 so node `{name}` does not start. Put that cluster's cluster.json back, or delete nodes/ and \
                 markers/ to discard that cluster"
            );
            Err(ConfigError::from_message(&self.get_manifest_path(), message))
        })
    }

    /// Returns whether the latest progress record of the node called `name` has the current version.
    pub(crate) fn has_current_progress_record(
        &self,
        name: &str,
        cluster_id: ClusterId,
    ) -> Result<bool, ConfigError> {
        let progress = Progress::load(self.get_record_directory(name), cluster_id)?;
        Ok((progress.get_record()).is_some_and(|record| record.has_current_version()))
    }

    /// Deletes the progress records of other clusters than `cluster_id`.
    pub(in crate::config) fn remove_foreign_records(
        &self,
        cluster_id: ClusterId,
    ) -> Result<(), ConfigError> {
        for path in self.list_record_directories()? {
            if (list_recorded_clusters(&path)?.iter()).any(|id| *id != cluster_id) {
                access_file(&path, fs::remove_dir_all)?;
            }
        }
        Ok(())
    }
}
