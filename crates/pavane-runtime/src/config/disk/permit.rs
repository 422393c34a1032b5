//! The file `permits/NAME`, which allows one directory to become that of a node, once.
//!
//! The command that creates or exports a node issues it. It is void in a copy, and is bound durably to
//! the first directory that requests it, before that directory learns of it (journal/bootstrap-permits.md).

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use pavane_core::Recovery;
use serde::{Deserialize, Serialize};

use super::file_id::{create_anchor, read_anchored_id, read_boot_id};
use crate::config::checksummed_file::{decode_checksummed, encode_checksummed};
use crate::config::files::{has_entries, has_file, list_paths};
use crate::config::{ClusterDirectory, ClusterId, ConfigError, NodeEntry, allow_missing};

/// Version 1 has no padding.
const PERMIT_VERSION: u32 = 2;
/// Zeros pad a permit to one sector, so that a power loss leaves its old or its new contents.
const PERMIT_BYTES: usize = 512;

/// Describes a directory that a permit would make current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitRequest {
    /// It differs in each other directory, and in a copy of this one.
    pub(super) directory_id: u64,
    /// The lineage of the export that the directory holds. Without one it is empty.
    pub(super) export_id: Option<u64>,
}

/// The answer to a [`PermitRequest`]. It has no effect on any other directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub(crate) request: PermitRequest,
    pub(super) restore_time_ms: u64,
}

/// The permits that a caller uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PermitScope {
    /// Those that were issued since the machine's boot. A disk image preserves the identity of a file, so
    /// each machine that starts from one would otherwise create the cluster again. It excludes those of a machine
    /// that was [provisioned](ClusterDirectory::record_provisioning) twice.
    ThisBoot,
    /// All, which needs an explicit command.
    AnyBoot,
}

#[derive(Serialize, Deserialize)]
struct PermitContents {
    cluster_id: ClusterId,
    /// The [id](read_permit_id) of this file.
    file_id: u64,
    mount_id: u64,
    restore_time_ms: u64,
    export_id: Option<u64>,
    directory_id: Option<u64>,
    /// The [`NodeEntry::addition_id`] that the node must have.
    addition_id: Option<u64>,
    /// Whether a majority of the earlier nodes has yet to store that addition.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_pending: bool,
    /// The number of times that the files of its machine were issued, up to 2.
    #[serde(default)]
    provisioning_count: u8,
}

fn get_anchor_path(path: &Path) -> PathBuf {
    let mut anchor_path = path.as_os_str().to_owned();
    anchor_path.push(".anchor");
    anchor_path.into()
}

fn read_permit_id(path: &Path) -> io::Result<u64> {
    read_anchored_id(path, &get_anchor_path(path), true)
}

/// Identifies the boot and the device of the file at `path`.
fn read_mount_id(path: &Path) -> io::Result<u64> {
    let device = allow_missing(fs::metadata(path))?.map(|metadata| metadata.dev());
    Ok(Recovery::derive_id(&(read_boot_id(), device)))
}

/// A valid permit, which is locked.
pub(crate) struct Permit {
    path: PathBuf,
    file: File,
    contents: PermitContents,
}

impl Permit {
    /// Durably overwrites the file in place, which keeps its id.
    fn write_contents(&self) -> io::Result<()> {
        let mut bytes = encode_checksummed(PERMIT_VERSION, &self.contents);
        assert!(
            bytes.len() <= PERMIT_BYTES,
            "a permit has {} bytes",
            bytes.len()
        );
        bytes.resize(PERMIT_BYTES, 0);
        // A permit of version 1 is shorter, and a file's length reaches the disk separately from its data.
        if (1..PERMIT_BYTES as u64).contains(&self.file.metadata()?.len()) {
            self.file.set_len(PERMIT_BYTES as u64)?;
            self.file.sync_all()?;
        }
        self.file.write_all_at(&bytes, 0)?;
        self.file.sync_all()
    }

    /// Syncs the entries of the `count` directories above the file.
    fn sync_directories(&self, count: usize) -> io::Result<()> {
        let path = std::path::absolute(&self.path)?;
        (path.ancestors().skip(1).take(count)).try_for_each(|path| File::open(path)?.sync_all())
    }

    /// Returns false if the command that issued the permit was interrupted, and another one has added `node`.
    pub fn applies_to(&self, node: &NodeEntry) -> bool {
        self.contents
            .addition_id
            .is_none_or(|id| id == node.addition_id)
    }

    pub fn is_pending(&self) -> bool {
        self.contents.is_pending
    }

    pub fn is_for_export(&self) -> bool {
        self.contents.export_id.is_some()
    }

    /// Returns whether the permit is for the export `export_id`, and no directory has received it.
    pub(super) fn is_unused_export(&self, export_id: u64) -> bool {
        (self.contents.export_id, self.contents.directory_id) == (Some(export_id), None)
    }

    /// Durably binds the permit to the directory of `request`. Returns `None` if it is for another one.
    pub fn grant_request(&mut self, request: PermitRequest) -> Result<Option<Grant>, ConfigError> {
        if self.contents.is_pending
            || self.contents.export_id != request.export_id
            || *self
                .contents
                .directory_id
                .get_or_insert(request.directory_id)
                != request.directory_id
        {
            return Ok(None);
        }
        (self.write_contents()).map_err(|error| ConfigError::from_io(&self.path, error))?;
        Ok(Some(Grant {
            request,
            restore_time_ms: self.contents.restore_time_ms,
        }))
    }

    /// Revokes the permit, also in each hard link to its file. That needs no sync if it is bound.
    pub fn remove_file(self) -> Result<(), ConfigError> {
        _ = fs::remove_file(get_anchor_path(&self.path));
        let revoke_permit = || {
            fs::remove_file(&self.path)?;
            self.file.set_len(0)?;
            if self.contents.directory_id.is_none() {
                self.file.sync_all()?;
                self.sync_directories(1)?;
            }
            Ok(())
        };
        revoke_permit().map_err(|error| ConfigError::from_io(&self.path, error))
    }
}

impl ClusterDirectory {
    fn get_permit_directory(&self) -> PathBuf {
        self.get_root().join("permits")
    }

    /// Lets the node called `name` start once with an empty directory. Call it only for a node that has never
    /// existed in the cluster `cluster_id`. `restore_time_ms` becomes [`Recovery::operator_time_ms`].
    pub fn issue_permit(
        &self,
        cluster_id: ClusterId,
        name: &str,
        restore_time_ms: u64,
    ) -> Result<(), ConfigError> {
        self.create_permit(cluster_id, name, restore_time_ms, None, None)
            .map(drop)
    }

    /// Issues a permit that applies only to the updated entry `node`, after [`Self::confirm_added_permit`]. Call it before
    /// publishing that entry, so that an interruption leaves no node without a permit.
    pub fn issue_added_permit(
        &self,
        cluster_id: ClusterId,
        node: &mut NodeEntry,
    ) -> Result<(), ConfigError> {
        // JSON tools keep 53 bits.
        node.addition_id = rand::random_range(1..1 << 53);
        self.create_permit(cluster_id, &node.name, 0, None, Some(node.addition_id))
            .map(drop)
    }

    /// Returns whether `node` has a permit here that awaits [`Self::confirm_added_permit`].
    pub fn has_pending_permit(
        &self,
        cluster_id: ClusterId,
        node: &NodeEntry,
    ) -> Result<bool, ConfigError> {
        let permit = self.lock_permit(cluster_id, &node.name, PermitScope::AnyBoot)?;
        Ok(permit.is_some_and(|permit| permit.is_pending() && permit.applies_to(node)))
    }

    /// Lets the added `node` use its permit. Call it once a majority of the earlier nodes has stored its entry, so that
    /// no stale manifest can add it again.
    pub fn confirm_added_permit(
        &self,
        cluster_id: ClusterId,
        node: &NodeEntry,
    ) -> Result<(), ConfigError> {
        let permit = self.lock_permit(cluster_id, &node.name, PermitScope::AnyBoot)?;
        let Some(mut permit) = permit.filter(|permit| permit.applies_to(node)) else {
            return Ok(());
        };
        permit.contents.is_pending = false;
        (permit.write_contents()).map_err(|error| ConfigError::from_io(&permit.path, error))
    }

    /// Records that the machine of the node called `name` has received its files. A second time, that machine may have
    /// been reimaged after the node has served through an accepted loss.
    pub fn record_provisioning(
        &self,
        cluster_id: ClusterId,
        name: &str,
    ) -> Result<(), ConfigError> {
        let permit = self.lock_permit(cluster_id, name, PermitScope::ThisBoot)?;
        let Some(mut permit) = permit.filter(|permit| !permit.is_for_export()) else {
            return Ok(());
        };
        permit.contents.provisioning_count += 1;
        (permit.write_contents()).map_err(|error| ConfigError::from_io(&permit.path, error))
    }

    /// Returns once the permit is durable.
    pub(super) fn create_permit(
        &self,
        cluster_id: ClusterId,
        name: &str,
        restore_time_ms: u64,
        export_id: Option<u64>,
        addition_id: Option<u64>,
    ) -> Result<Permit, ConfigError> {
        let path = self.get_permit_directory().join(name);
        let create_file = || {
            (DirBuilder::new().recursive(true).mode(0o700)).create(self.get_permit_directory())?;
            _ = fs::remove_file(&path);
            let file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
            create_anchor(&path, &get_anchor_path(&path))?;
            let permit = Permit {
                file,
                contents: PermitContents {
                    cluster_id,
                    file_id: read_permit_id(&path)?,
                    mount_id: read_mount_id(&path)?,
                    restore_time_ms,
                    export_id,
                    directory_id: None,
                    addition_id,
                    is_pending: addition_id.is_some(),
                    provisioning_count: 0,
                },
                path: path.clone(),
            };
            permit.write_contents()?;
            permit.sync_directories(2).map(|()| permit)
        };
        create_file().map_err(|error| ConfigError::from_io(&path, error))
    }

    /// Returns the permit of the node called `name`, unless it is missing or void.
    pub(crate) fn lock_permit(
        &self,
        cluster_id: ClusterId,
        name: &str,
        scope: PermitScope,
    ) -> Result<Option<Permit>, ConfigError> {
        let path = self.get_permit_directory().join(name);
        let mut bytes = Vec::new();
        let mut read_file = || {
            let mut file = File::options().read(true).write(true).open(&path)?;
            file.lock()?;
            file.read_to_end(&mut bytes)?;
            Ok::<_, io::Error>((file, read_permit_id(&path)?, read_mount_id(&path)?))
        };
        let (file, file_id, mount_id) = match read_file() {
            // An interrupted restore leaves a subdirectory.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::IsADirectory
                ) =>
            {
                return Ok(None);
            }
            result => result.map_err(|error| ConfigError::from_io(&path, error))?,
        };
        while bytes.pop_if(|byte| *byte == 0).is_some() {}
        let contents = decode_checksummed::<PermitContents>(&bytes, PERMIT_VERSION)
            .map_err(|message| ConfigError::from_message(&path, message))?
            .filter(|contents| {
                (contents.cluster_id, contents.file_id) == (cluster_id, file_id)
                    && (scope == PermitScope::AnyBoot
                        || contents.mount_id == mount_id && contents.provisioning_count < 2)
            });
        Ok(contents.map(|contents| Permit {
            path,
            file,
            contents,
        }))
    }

    /// Returns whether `grant` is that of a restore, whose data the node called `name` has not received.
    pub(crate) fn lacks_image(
        &self,
        cluster_id: ClusterId,
        name: &str,
        grant: &Grant,
    ) -> Result<bool, ConfigError> {
        Ok(grant.restore_time_ms > 0 && self.find_image(cluster_id, name)?.is_none())
    }

    /// Lists the nodes for which this directory has a valid permit, by name.
    pub fn list_permits(
        &self,
        cluster_id: ClusterId,
        scope: PermitScope,
    ) -> Result<Vec<String>, ConfigError> {
        let mut names = Vec::new();
        for path in list_paths(&self.get_permit_directory())? {
            let name = path.file_name().unwrap_or_default();
            let name = name.to_string_lossy().into_owned();
            names.extend(self.lock_permit(cluster_id, &name, scope)?.map(|_| name));
        }
        names.sort();
        Ok(names)
    }

    /// Removes the nodes whose permits were issued here, and are gone, from [`crate::config::Origin::pending_nodes`].
    /// A machine that later gets this manifest does not wait for their images.
    pub fn record_delivered_images(&self) -> Result<(), ConfigError> {
        let (path, mut manifest) = (self.get_permit_directory(), self.load_manifest()?);
        let (Some(origin), true) = (&mut manifest.origin, has_file(&path)?) else {
            return Ok(());
        };
        let paths = list_paths(&path)?;
        (origin.pending_nodes).retain(|name| paths.contains(&path.join(name)));
        self.save_manifest(&manifest)
    }

    /// Returns the lock that one of the nodes here holds while it delivers the permits, unless there are none.
    pub(crate) fn open_delivery_lock(&self) -> Option<File> {
        let path = self.get_permit_directory();
        // The delivery reports a directory that cannot be listed.
        (has_entries(&path).unwrap_or(true)).then(|| File::open(path).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anchor_is_not_listed_and_is_removed_with_its_permit() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let permit = (directory.create_permit(ClusterId(1), "a", 0, None, None)).unwrap();
        let mut options = File::options();
        (options
            .append(true)
            .create(true)
            .open(get_anchor_path(&permit.path)))
        .unwrap();
        let names = directory.list_permits(ClusterId(1), PermitScope::AnyBoot);
        assert_eq!(names.unwrap(), ["a"]);
        permit.remove_file().unwrap();
        assert!(directory.open_delivery_lock().is_none());
    }

    #[test]
    fn permit_of_version_1_is_valid_before_and_after_its_extension_and_never_grows_again() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let (cluster_id, id) = (ClusterId(u128::MAX), Some(u64::MAX));
        let mut permit = (directory.create_permit(cluster_id, "a", u64::MAX, id, id)).unwrap();
        permit.contents.is_pending = false;
        let lock_permit = || directory.lock_permit(cluster_id, "a", PermitScope::ThisBoot);
        let request = PermitRequest {
            directory_id: u64::MAX,
            export_id: id,
        };
        let bytes = encode_checksummed(1, &permit.contents);
        for length in [bytes.len(), PERMIT_BYTES] {
            fs::write(&permit.path, &bytes).unwrap();
            permit.file.set_len(length as u64).unwrap();
            for _ in 0..2 {
                let grant = lock_permit().unwrap().unwrap().grant_request(request);
                assert!(grant.unwrap().is_some());
                assert_eq!(fs::read(&permit.path).unwrap().len(), PERMIT_BYTES);
            }
        }
    }

    #[test]
    fn permit_of_another_boot_needs_the_explicit_command() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let mut permit = directory
            .create_permit(ClusterId(1), "a", 0, None, None)
            .unwrap();
        let count_permits = |cluster_id| {
            [PermitScope::ThisBoot, PermitScope::AnyBoot]
                .map(|scope| directory.list_permits(cluster_id, scope).unwrap().len())
        };
        assert_eq!(count_permits(ClusterId(1)), [1, 1]);
        assert_eq!(count_permits(ClusterId(2)), [0, 0]);
        permit.contents.mount_id ^= 1;
        permit.write_contents().unwrap();
        assert_eq!(count_permits(ClusterId(1)), [0, 1]);
    }
}
