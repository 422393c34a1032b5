//! Decides which replicas of a host divide the free space of one file system.

use std::path::Path;

use rustix::fs::{FsWord, stat, statfs};

/// The `f_type` of ext4, XFS and tmpfs. The subvolumes of other file systems share their space under different devices.
const TYPES_WITHOUT_SUBVOLUMES: [FsWord; 3] = [0xef53, 0x5846_5342, 0x0102_1994];

/// A missing directory may be one that only another container has mounted, so it may share.
pub(crate) fn may_share_file_system(first: &Path, second: &Path) -> bool {
    let inspect_path = |path| Some((statfs(path).ok()?, stat(path).ok()?.st_dev));
    let [Some((first, first_device)), Some((second, second_device))] =
        [first, second].map(inspect_path)
    else {
        return true;
    };
    let may_have_subvolumes = [first.f_type, second.f_type]
        .iter()
        .any(|file_system_type| !TYPES_WITHOUT_SUBVOLUMES.contains(file_system_type));
    first.f_blocks == second.f_blocks && (first_device == second_device || may_have_subvolumes)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;

    #[test]
    #[ignore = "needs root"]
    fn disks_of_equal_size_are_not_shared_as_root() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [first, second] = directories.each_ref().map(|directory| directory.path());
        let run_on_both = |program: &str, arguments: &[&str]| {
            for path in [first, second] {
                let status = Command::new(program).args(arguments).arg(path).status();
                assert!(status.unwrap().success());
            }
        };
        run_on_both("mount", &["-t", "tmpfs", "-o", "size=1m", "tmpfs"]);
        let sibling = first.join("sibling");
        fs::create_dir(&sibling).unwrap();
        let results = [second, &sibling].map(|path| may_share_file_system(first, path));
        run_on_both("umount", &[]);
        assert_eq!(results, [false, true]);
    }

    /// An open bug. The other replica will create its directory on another file system.
    #[test]
    #[should_panic(expected = "counts as shared")]
    fn disk_is_not_shared_with_a_replica_that_has_yet_to_create_its_directory() {
        let missing_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("missing");
        assert!(
            !may_share_file_system("/dev/shm".as_ref(), &missing_path),
            "the disk counts as shared"
        );
    }
}
