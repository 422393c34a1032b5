//! Replaces `bin/` and `bin.previous/` so that the next command can complete an interrupted installation.
//!
//! The rename of `bin.new/` to `bin.pending/` commits an installation. Only `bin.new/` is ever incomplete.
//! `bin.pending/` and `bin/` are then exchanged, so a service manager always finds a whole build.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use super::linked_exchange::LinkedExchange;
use crate::files::{lock_directory, save_file, sync_path};

/// The file beside the executables that holds their hashes once a rollout of them has completed.
pub const DEPLOYED_MARKER: &str = ".deployed";
/// Exists beside executables that `rollback` has installed.
const REINSTALLED_MARKER: &str = ".reinstalled";
/// Exists beside [`REINSTALLED_MARKER`] until a command starts a node.
const UNSTARTED_MARKER: &str = ".unstarted";
/// Is written to `bin/` before its replacement. In `bin.pending/`, it shows that the exchange has happened.
const REPLACED_MARKER: &str = ".replaced";

/// The directories of executables in one data directory, which the caller locks.
pub struct BuildDirectories {
    root: PathBuf,
    pub current: PathBuf,
    pub previous: PathBuf,
    /// Holds a build while it is written or deleted.
    pub staged: PathBuf,
    /// Holds a committed build until it replaces `current`.
    pending: PathBuf,
    /// See [`LinkedExchange::saved`].
    saved: PathBuf,
}

impl BuildDirectories {
    pub fn new(root: &Path) -> Self {
        Self {
            root: root.to_owned(),
            current: root.join("bin"),
            previous: root.join("bin.previous"),
            staged: root.join("bin.new"),
            pending: root.join("bin.pending"),
            saved: root.join("bin.exchanged"),
        }
    }

    fn has_committed_build(&self) -> bool {
        self.pending.exists() || self.saved.exists()
    }

    pub(super) fn create_linked_exchange(&self) -> LinkedExchange<'_> {
        LinkedExchange {
            current: &self.current,
            pending: &self.pending,
            staged: &self.staged,
            saved: &self.saved,
        }
    }

    fn exchange_by_links(&self) -> Result<bool> {
        let exchange = self.create_linked_exchange();
        if !self.saved.exists() && !exchange.is_possible()? {
            return Ok(false);
        }
        let create_message = || format!("cannot replace {}", self.current.display());
        while !exchange.run_step().with_context(create_message)? {}
        Ok(true)
    }

    pub fn remove_staged_files(&self) -> Result<()> {
        match fs::remove_dir_all(&self.staged) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", self.staged.display())),
        }
    }

    /// Installs the synced executables in `staged`.
    pub fn commit_installation(&self, is_rollback: bool) -> Result<()> {
        if is_rollback {
            for name in [REINSTALLED_MARKER, UNSTARTED_MARKER] {
                save_file(&self.staged.join(name), &[], 0o644)?;
            }
        }
        // `rollback` runs these files again, and release 0.6.0 created their directory with the umask.
        if (self.current.symlink_metadata()).is_ok_and(|metadata| metadata.is_dir()) {
            _ = fs::set_permissions(&self.current, fs::Permissions::from_mode(0o700));
        }
        fs::rename(&self.staged, &self.pending)
            .with_context(|| format!("cannot create {}", self.pending.display()))?;
        self.complete_installation()
    }

    /// Exchanges `pending` and `current` once. Returns false if there is no `current`, or if the file system
    /// has neither exchanges nor links.
    fn exchange_builds(&self) -> Result<bool> {
        if self.saved.exists() {
            return self.exchange_by_links();
        }
        if self.pending.join(REPLACED_MARKER).exists() {
            return Ok(true);
        }
        if !self.current.exists() {
            return Ok(false);
        }
        save_file(&self.current.join(REPLACED_MARKER), &[], 0o644)?;
        match renameat_with(
            CWD,
            &self.pending,
            CWD,
            &self.current,
            RenameFlags::EXCHANGE,
        ) {
            Ok(()) => sync_path(&self.root).map(|()| true),
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => self.exchange_by_links(),
            Err(error) => {
                Err(error).with_context(|| format!("cannot replace {}", self.current.display()))
            }
        }
    }

    /// Moves the committed build, if there is one, to `current`. It can be repeated after any step.
    pub fn complete_installation(&self) -> Result<()> {
        let Self {
            root,
            current,
            previous,
            staged,
            pending,
            ..
        } = self;
        if !self.has_committed_build() {
            return Ok(());
        }
        sync_path(root)?;
        // A build whose rollout never completed does not displace one that has served. One that an earlier
        // rollback has installed may have served before, so a further rollback keeps it.
        let has_served = |directory: &Path| directory.join(DEPLOYED_MARKER).exists();
        let is_reinstalled = |directory: &Path| directory.join(REINSTALLED_MARKER).exists();
        let is_exchanged = self.exchange_builds()?;
        let (old, new) = if is_exchanged {
            (pending, current)
        } else {
            (current, pending)
        };
        let reverts_rollback = is_reinstalled(old) && is_reinstalled(new);
        let keeps_previous = has_served(previous) && !has_served(old) && !reverts_rollback;
        let replace_directory = || -> Result<()> {
            if old.exists() {
                self.remove_staged_files()?;
                let discarded = if keeps_previous { old } else { previous };
                if discarded.exists() {
                    fs::rename(discarded, staged)?;
                }
                if !keeps_previous {
                    fs::rename(old, previous)?;
                }
            }
            if !is_exchanged {
                fs::rename(new, current)?;
            }
            Ok(())
        };
        replace_directory().with_context(|| format!("cannot replace {}", current.display()))?;
        sync_path(root)?;
        self.remove_staged_files()
    }

    /// Returns whether `rollback` has installed `current`, and no command has started a node since.
    pub fn has_unstarted_rollback(&self) -> bool {
        self.current.join(UNSTARTED_MARKER).exists()
    }

    /// Records that a node starts with the executables in `current`.
    pub fn record_start(&self) -> Result<()> {
        if !self.has_unstarted_rollback() {
            return Ok(());
        }
        let path = self.current.join(UNSTARTED_MARKER);
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        sync_path(&self.current)
    }
}

/// Completes a committed installation in `root`. It locks `root` only if there is one.
pub fn complete_interrupted_installation(root: &Path) -> Result<()> {
    let directories = BuildDirectories::new(root);
    if !directories.has_committed_build() {
        return Ok(());
    }
    let _lock = lock_directory(root)?;
    directories.complete_installation()
}
