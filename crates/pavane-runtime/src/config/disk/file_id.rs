//! Tells a file from its copies.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

use pavane_core::Recovery;
use rustix::io::Errno;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

use crate::config::allow_missing;

/// Returns a value that differs in a copy of the file, and survives `mv`, `chmod` and `chown`, or 0 for a missing
/// file. A file system reuses inode numbers, so the value includes the birth time or, if there is none and
/// `uses_generation`, the inode's generation.
pub(super) fn read_file_id(path: &Path, uses_generation: bool) -> io::Result<u64> {
    let Some(metadata) = allow_missing(fs::symlink_metadata(path))? else {
        return Ok(0);
    };
    let instance = match metadata.created() {
        Ok(time) => (time
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default())
        .as_nanos(),
        Err(_) if uses_generation && metadata.is_file() => {
            read_inode_generation(path)?.map_or(0, u128::from)
        }
        Err(_) => 0,
    };
    Ok(Recovery::derive_id(&(metadata.ino(), instance)))
}

/// Returns whether [`read_file_id`] differs for a later file with the same inode number.
fn has_unique_id(path: &Path) -> io::Result<bool> {
    let Some(metadata) = allow_missing(fs::symlink_metadata(path))? else {
        return Ok(false);
    };
    Ok(metadata.created().is_ok() || metadata.is_file() && read_inode_generation(path)?.is_some())
}

/// Creates an *anchor* if the file at `path` has neither a birth time nor a generation. That is an empty
/// file which is never modified, so that its change time, which no copy preserves, replaces the birth time.
pub(super) fn create_anchor(path: &Path, anchor_path: &Path) -> io::Result<()> {
    _ = fs::remove_file(anchor_path);
    if has_unique_id(path)? {
        return Ok(());
    }
    let mut options = File::options();
    let anchor = (options.write(true).create_new(true).mode(0o600)).open(anchor_path)?;
    anchor.sync_all()
}

/// Like [`read_file_id`], but includes the change time of `anchor_path` if it exists and the file at `path`
/// has neither a birth time nor a generation. `chmod` and `chown` then change the id too.
pub(super) fn read_anchored_id(
    path: &Path,
    anchor_path: &Path,
    uses_generation: bool,
) -> io::Result<u64> {
    let anchor_id = match allow_missing(fs::symlink_metadata(anchor_path))? {
        Some(anchor) if !has_unique_id(path)? => {
            Recovery::derive_id(&(anchor.ino(), anchor.ctime(), anchor.ctime_nsec()))
        }
        _ => 0,
    };
    Ok(read_file_id(path, uses_generation)? ^ anchor_id)
}

/// Returns a value that differs after each boot of the machine. Where `/proc/sys` is hidden, as under systemd's
/// `ProcSubset=pid`, it identifies the mount of shared memory, which no boot shares with another.
pub(super) fn read_boot_id() -> Option<u64> {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

    if let Ok(text) = fs::read("/proc/sys/kernel/random/boot_id") {
        return Some(Recovery::derive_id(&text));
    }
    let path = Path::new(super::restart_proof::PROOF_DIRECTORY).join(".");
    if rustix::fs::statfs(&path).ok()?.f_type != TMPFS_MAGIC || !has_unique_id(&path).ok()? {
        return None;
    }
    // A machine without a battery can have the same time at each boot. The id of a tmpfs is random.
    let file_system_id = rustix::fs::statvfs(&path).ok()?.f_fsid;
    Some(Recovery::derive_id(&(
        file_system_id,
        read_file_id(&path, false).ok()?,
    )))
}

#[allow(unsafe_code, reason = "`rustix` has no safe wrapper of this `ioctl`")]
fn read_inode_generation(path: &Path) -> io::Result<Option<u64>> {
    const FS_IOC_GETVERSION: Opcode = opcode::read::<std::ffi::c_long>(b'v', 1);

    let (file, mut generation) = (File::open(path)?, 0_u64);
    // SAFETY: the call writes an `int` or a `long` to `generation`, which is initialized and large enough.
    match unsafe { ioctl(&file, Updater::<FS_IOC_GETVERSION, _>::new(&mut generation)) } {
        Err(Errno::IO) => Err(Errno::IO.into()),
        // File systems refuse an unknown request with various errors.
        result => Ok(result.ok().map(|()| generation)),
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn run_script(directory: &Path, script: &str) {
        let mut command = Command::new("sh");
        let status = command
            .args(["-ec", script])
            .current_dir(directory)
            .status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// `create_command` creates the file that it is given, and `preserving_command` must not change its id.
    fn assert_extracted_file_has_another_id(create_command: &str, preserving_command: &str) {
        let directory = tempfile::tempdir().unwrap();
        let run_script = |script: &str| run_script(directory.path(), script);
        run_script("mkdir disk; mkfs.ext4 -q -I 128 image 8M; mount -o loop image disk");
        run_script(&format!("{create_command} disk/file"));
        let path = directory.path().join("disk/file");
        let anchor_path = path.with_extension("anchor");
        create_anchor(&path, &anchor_path).unwrap();
        let read_ids = || {
            [
                read_file_id(&path, false).unwrap(),
                read_anchored_id(&path, &anchor_path, true).unwrap(),
            ]
        };
        let original = read_ids();
        // These inodes store whole seconds.
        run_script(
            "tar cf archive disk/file*; touch disk/start
             until touch disk/now && [ disk/now -nt disk/start ]; do sleep 0.1; done",
        );
        run_script(&format!(
            "{preserving_command}; umount disk; mount -o loop image disk"
        ));
        let remounted = read_ids();
        run_script("rm disk/file*; tar xf archive");
        let extracted = read_ids();
        run_script("umount disk");
        assert_eq!(remounted, original);
        assert_eq!(extracted[0], original[0]);
        assert_ne!(extracted[1], original[1], "the id is reused");
    }

    #[test]
    #[ignore = "needs root"]
    fn file_with_a_reused_inode_and_no_birth_time_has_another_id_as_root() {
        assert_extracted_file_has_another_id("touch", "chmod -R 400 disk; chown -R 1 disk");
    }

    /// The generation of a symbolic link cannot be read, like that of every file on NFSv3.
    #[test]
    #[ignore = "needs root"]
    fn file_without_a_birth_time_or_a_generation_has_another_id_as_root() {
        assert_extracted_file_has_another_id("ln -s target", "true");
    }
}
