//! Starts and commands that an error or a power loss interrupts. `tests/first_start/` sweeps those of a restore.

use super::*;
use crate::backup::{IMAGE_NAME, ImageChunk};

const IMAGE_RECORD: &[u8] = b"restored record";

impl Machine {
    fn write_image(&self) {
        let mut file = File::create(self.load_disk().get_path(IMAGE_NAME)).unwrap();
        let records = ImageChunk::Records(0, vec![IMAGE_RECORD.into()]);
        for chunk in [records, ImageChunk::Trailer(self.manifest.cluster_id.0)] {
            chunk.write_frame(&mut file).unwrap();
        }
    }

    /// Returns the end of the log after a start.
    fn start_and_get_offset(&self) -> (Recovery, u64) {
        let recovery = self.start_node(None, 0).0;
        let end_offset = pavane_wal::Directory::find_end_offset(&self.load_disk().get_path("."));
        (recovery, end_offset.unwrap().unwrap())
    }

    /// Writes the record of an activation at `end_offset`, and fails before its superblock.
    fn interrupt_activation(&self, end_offset: u64, time_ms: u64) {
        self.run_shell("mkdir $N/superblock.tmp");
        assert!(
            self.load_disk()
                .store_activation(end_offset, time_ms)
                .is_err()
        );
        self.run_shell("rmdir $N/superblock.tmp");
    }

    /// Replaces the superblock and the markers with the files of release 0.5.0 after its `restore` or `accept-loss`.
    fn write_legacy_restore(&self, accepts_loss: bool) {
        self.start_node(None, 1);
        let times = json!({ "marker_time_ms": 0, "operator_time_ms": 0 });
        self.run_shell(&format!(
            "rm -r $N/superblock data/markers; echo '{}' > $N/lineage.json; echo '{}' > $N/restore.json",
            json!({ "id": 1, "restore_times": times }),
            json!({ "time_ms": 7, "accepts_loss": accepts_loss }),
        ));
    }

    /// Runs `action` with `directory` on a file system of its own, and then keeps only what that has synced.
    fn run_before_power_loss(&self, directory: &str, action: impl FnOnce()) {
        self.run_shell(&format!(
            "mkdir -p {directory}; mv {directory} unsynced; mkdir {directory}; mkfs.ext4 -q image 256M; \
             mount -o loop,commit=600 image {directory}; cp -a unsynced/. {directory}; rm -r unsynced"
        ));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(action));
        self.run_shell(&format!(
            "cp image crashed; umount -l {directory}; mount -o loop crashed {directory}; \
             cp -a {directory} synced; umount -l {directory}; rmdir {directory}; mv synced {directory}"
        ));
        result.unwrap();
    }
}

#[test]
fn directory_that_release_0_6_0_made_current_before_its_import_imports_its_image() {
    for has_superblock in [true, false] {
        let machine = Machine::create(REPLICA);
        machine.run_shell("rm -r data/permits");
        // It has waited for its permit.
        machine.start_node(None, 1);
        machine.write_image();
        match has_superblock {
            true => machine.load_disk().store_activation(0, 7).unwrap(),
            false => machine.interrupt_activation(0, 7),
        }
        let has_current_data =
            (machine.directory).has_current_data(&machine.manifest, machine.get_node());
        assert!(!has_current_data.unwrap());
        let (recovery, end_offset) = machine.start_and_get_offset();
        assert_eq!(
            (recovery.has_lost_disk, recovery.operator_time_ms),
            (false, 7)
        );
        assert_eq!(end_offset, IMAGE_RECORD.len() as u64);
    }
}

#[test]
fn leftover_image_neither_replaces_a_log_nor_passes_for_a_lost_one() {
    for (script, accepts_loss, expected) in [
        ("", false, (false, 6)),
        ("rm -r data/markers", true, (false, 6)),
        ("rm $N/*.wal $N/manifest*", false, (true, 0)),
    ] {
        let machine = Machine::create(REPLICA);
        machine.start_node(None, 1);
        machine.write_image();
        machine.run_shell(script);
        if accepts_loss {
            machine.accept_loss();
        }
        let (recovery, end_offset) = machine.start_and_get_offset();
        assert_eq!((recovery.has_lost_disk, end_offset), expected, "{script}");
    }
}

#[test]
fn acceptance_covers_no_later_damage() {
    let machine = Machine::create(Durability::UNREPLICATED);
    machine.start_node(None, 1);
    machine.accept_loss();
    machine.run_shell("rm $N/*.wal $N/manifest*");
    let recovery = machine.start_node(None, 0).0;
    assert!(recovery.has_lost_disk && !recovery.accepts_loss);
    machine.accept_loss();
    assert!(machine.start_node(None, 0).0.accepts_loss);
}

#[test]
fn interrupted_upgrade_keeps_the_restore_or_acceptance_of_the_earlier_release() {
    for accepts_loss in [false, true] {
        let machine = Machine::create(REPLICA);
        machine.write_legacy_restore(accepts_loss);
        for _ in 0..2 {
            machine.interrupt_activation(6, 7);
        }
        let recovery = machine.start_node(None, 1).0;
        assert_eq!(
            (recovery.accepts_loss, recovery.operator_time_ms),
            (accepts_loss, 7)
        );
        assert!(!machine.start_node(None, 1).0.accepts_loss);
    }
}

#[test]
fn unreadable_file_of_an_earlier_release_fails_the_start() {
    for name in [
        "lineage.json",
        "restore.json",
        "empty-log.json",
        "cluster.json",
        "placement",
    ] {
        let machine = Machine::create(REPLICA);
        machine.write_legacy_restore(true);
        machine.run_shell(&format!("rm -f $N/{name}; mkdir $N/{name}"));
        let result = NodeDisk::load(&machine.directory, &machine.manifest, machine.get_node());
        assert!(
            result.is_err_and(|error| error.to_string().contains(name)),
            "{name}"
        );
    }
}

fn revoke_permit(machine: &Machine) {
    let cluster_id = machine.manifest.cluster_id;
    let permit = (machine.directory).lock_permit(cluster_id, "a-0-0", PermitScope::AnyBoot);
    permit.unwrap().unwrap().remove_file().unwrap();
}

#[test]
fn hard_link_of_a_revoked_permit_creates_no_node() {
    let machine = Machine::create(REPLICA);
    machine.run_shell("cp -al data initial");
    revoke_permit(&machine);
    machine.run_shell("rm -r data; mv initial data");
    assert!(machine.is_lost_at_start());
}

#[test]
#[ignore = "needs root"]
fn issue_and_revocation_of_a_permit_outlast_a_power_loss_as_root() {
    for (is_revoked, script) in [
        (false, "grep -q file_id data/permits/a-0-0"),
        (true, "test ! -e data/permits/a-0-0"),
    ] {
        let machine = Machine::create(REPLICA);
        machine.run_shell("rm -r data/permits");
        machine.run_before_power_loss("data", || {
            let cluster_id = machine.manifest.cluster_id;
            machine
                .directory
                .issue_permit(cluster_id, "a-0-0", 0)
                .unwrap();
            if is_revoked {
                machine.run_shell("sync -f data");
                revoke_permit(&machine);
            }
        });
        machine.run_shell(script);
    }
}

#[test]
#[ignore = "needs root"]
fn copy_of_an_export_is_durable_before_it_requests_its_permit_as_root() {
    let mut machine = Machine::create(Durability::UNREPLICATED);
    machine.start_node(None, 1);
    assert!(machine.export_node());
    machine.run_shell("mv data admin; mkdir data; cp -a admin/nodes admin/cluster.json data");
    machine.run_before_power_loss("data", || _ = machine.request_permit());
    machine.run_shell(
        "cmp admin/cluster.json data/cluster.json; cmp admin/nodes/a-0-0/superblock $N/superblock",
    );
}

#[test]
fn recovered_files_of_a_volume_are_no_node() {
    let machine = Machine::create(REPLICA);
    machine.run_shell("rm data/cluster.json; mkdir -p data/nodes/lost+found/recovered");
    assert!(machine.directory.find_manifest().unwrap().is_none());
}

#[test]
fn node_whose_directory_links_below_an_unreadable_one_imports_its_image() {
    let machine = Machine::create(REPLICA);
    machine
        .run_shell("mkdir -p data/nodes volume/node; ln -s $PWD/volume/node $N; chmod 311 volume");
    machine.write_image();
    // A thread without capabilities obeys the modes of files, also as root.
    let mut capabilities = rustix::thread::capabilities(None).unwrap();
    capabilities.effective = rustix::thread::CapabilitySet::empty();
    let end_offset = std::thread::scope(|scope| {
        let start_node = || {
            rustix::thread::set_capabilities(None, capabilities).unwrap();
            machine.start_and_get_offset().1
        };
        scope.spawn(start_node).join().unwrap()
    });
    machine.run_shell("chmod 700 volume");
    assert_eq!(end_offset, IMAGE_RECORD.len() as u64);
}
