//! Tells a file from its copies.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use pavane_core::Recovery;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

/// Returns a value that differs in a copy of the file, and survives `mv`, `chmod` and `chown`. A file
/// system reuses inode numbers, so the value includes the birth time or, if there is none and
/// `uses_generation`, the inode's generation.
pub(super) fn read_file_id(path: &Path, uses_generation: bool) -> u64 {
    fs::symlink_metadata(path).map_or(0, |metadata| {
        let instance = match metadata.created() {
            Ok(time) => (time
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default())
            .as_nanos(),
            Err(_) if uses_generation && metadata.is_file() => {
                read_inode_generation(path).map_or(0, u128::from)
            }
            Err(_) => 0,
        };
        Recovery::derive_id(&(metadata.ino(), instance))
    })
}

/// Returns a value that differs after each boot of the machine.
pub(super) fn read_boot_id() -> Option<u64> {
    let text = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(Recovery::derive_id(&text))
}

#[allow(unsafe_code, reason = "`rustix` has no safe wrapper of this `ioctl`")]
fn read_inode_generation(path: &Path) -> Option<u64> {
    const FS_IOC_GETVERSION: Opcode = opcode::read::<std::ffi::c_long>(b'v', 1);

    let (file, mut generation) = (File::open(path).ok()?, 0_u64);
    // SAFETY: the call writes an `int` or a `long` to `generation`, which is initialized and large enough.
    unsafe { ioctl(&file, Updater::<FS_IOC_GETVERSION, _>::new(&mut generation)) }.ok()?;
    Some(generation)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// `create_command` creates the file that it is given.
    fn assert_recreated_file_has_another_id(create_command: &str) {
        let directory = tempfile::tempdir().unwrap();
        let run_script = |script: &str| {
            let mut command = Command::new("sh");
            let status = command
                .args(["-ec", script])
                .current_dir(&directory)
                .status();
            assert!(status.unwrap().success(), "{script}");
        };
        run_script("mkdir disk; mkfs.ext4 -q -I 128 image 8M; mount -o loop image disk");
        run_script(&format!("{create_command} disk/file"));
        let path = directory.path().join("disk/file");
        let read_ids = || [false, true].map(|uses_generation| read_file_id(&path, uses_generation));
        let original = read_ids();
        run_script("chmod -R 400 disk; chown -R 1 disk; umount disk; mount -o loop image disk");
        let remounted = read_ids();
        run_script(&format!("rm disk/file; {create_command} disk/file"));
        let recreated = read_ids();
        run_script("umount disk");
        assert_eq!(remounted, original);
        assert_eq!(recreated[0], original[0]);
        assert_ne!(recreated[1], original[1], "the id is reused");
    }

    #[test]
    #[ignore = "needs root"]
    fn file_with_a_reused_inode_and_no_birth_time_has_another_id_as_root() {
        assert_recreated_file_has_another_id("touch");
    }

    /// The generation of a symbolic link cannot be read, like that of every file on NFSv3.
    #[test]
    #[ignore = "needs root"]
    #[should_panic(expected = "the id is reused")]
    fn file_without_a_birth_time_or_a_generation_has_another_id_as_root() {
        assert_recreated_file_has_another_id("ln -s target");
    }
}
