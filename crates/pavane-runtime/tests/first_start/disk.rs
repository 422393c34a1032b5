//! The file system of a node's data directory.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use tempfile::TempDir;

pub fn run_script(directory: &Path, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(directory);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
}

pub struct Disk {
    temporary: TempDir,
    is_mounted: bool,
}

impl Disk {
    /// Only a file system that `is_mounted` can lose power, which needs root. The files are in memory, since a
    /// sweep makes thousands of syncs.
    pub fn create(is_mounted: bool) -> Self {
        let temporary = tempfile::tempdir_in("/dev/shm").unwrap();
        fs::create_dir(temporary.path().join("disk")).unwrap();
        if is_mounted {
            let script = "mkfs.ext4 -q -b 4096 -I 256 image 32M; mount -o loop image disk";
            run_script(temporary.path(), script);
        }
        Self {
            temporary,
            is_mounted,
        }
    }

    pub fn get_path(&self) -> PathBuf {
        self.temporary.path().join("disk")
    }

    /// Discards all unsynced data. If it `commits_journal`, the unsynced names and lengths remain.
    #[allow(unsafe_code, reason = "`rustix` has no safe wrapper of this `ioctl`")]
    pub fn cut_power(&self, commits_journal: bool) {
        const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
        const LOG_FLUSH: u32 = 1;
        const NO_LOG_FLUSH: u32 = 2;

        let directory = File::open(self.get_path()).unwrap();
        let parent_device = self.temporary.path().metadata().unwrap().dev();
        assert_ne!(directory.metadata().unwrap().dev(), parent_device);
        let flags = if commits_journal {
            LOG_FLUSH
        } else {
            NO_LOG_FLUSH
        };
        // SAFETY: the call reads one `u32`.
        unsafe { ioctl(&directory, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(flags)) }.unwrap();
        drop(directory);
        // Another mount namespace may keep the loop device of the old file, which `mount` would reuse.
        let script = "umount --lazy disk; cp --sparse=always image copy; mv copy image; mount -o loop image disk";
        run_script(self.temporary.path(), script);
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.is_mounted {
            let mut command = Command::new("umount");
            _ = command.arg("--lazy").arg(self.get_path()).status();
        }
    }
}
