//! Gives the clusters of one user consecutive blocks of loopback ports.
//!
//! The port of a node that is down, or has yet to start, looks free. With random blocks, a cluster
//! that is created at that moment sometimes takes it.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;
use rustix::process::geteuid;

/// Returns the index, modulo the number of candidates, of the first of `port_count` ports. It is
/// random if the counter cannot be used.
pub(super) fn reserve_port_block(port_count: usize) -> usize {
    let path = std::env::temp_dir().join(format!("pavane-ports-{}", geteuid().as_raw()));
    advance_counter(&path, port_count as u32).unwrap_or_else(|_| rand::random()) as usize
}

/// Adds `increment` to the counter at `path`, which starts at a random value, and returns the old value.
fn advance_counter(path: &Path, increment: u32) -> io::Result<u32> {
    // Other users can create files and links in the temporary directory.
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
        .open(path)?;
    let metadata = file.metadata()?;
    if !crate::network::is_own_user(metadata.uid()) || metadata.nlink() != 1 {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    file.lock()?;
    let mut bytes = [0; 4];
    let value = match file.read_exact_at(&mut bytes, 0) {
        Ok(()) => u32::from_le_bytes(bytes),
        Err(_) => rand::random(),
    };
    file.write_all_at(&value.wrapping_add(increment).to_le_bytes(), 0)?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_reservations_are_consecutive() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("counter");
        let first = advance_counter(&path, 10).unwrap();
        let mut offsets = std::thread::scope(|scope| {
            let threads = [(); 4].map(|()| scope.spawn(|| advance_counter(&path, 10).unwrap()));
            threads.map(|thread| thread.join().unwrap().wrapping_sub(first))
        });
        offsets.sort_unstable();
        assert_eq!(offsets, [10, 20, 30, 40]);
    }

    #[test]
    fn symbolic_link_is_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        assert!(advance_counter(&link, 1).is_err());
        assert!(!target.exists());
    }
}
