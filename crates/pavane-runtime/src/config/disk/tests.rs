mod interruptions;
mod restart_proofs;

use std::process::Command;

use pavane_wal::Options;
use serde_json::json;
use tempfile::TempDir;

use super::*;
use crate::config::Topology;

const REPLICA: Durability = Durability {
    has_durable_state: true,
    is_replicated: true,
    has_peers: true,
    has_unreplicated_data: false,
};

/// The data directory `data` of the node `a-0-0`.
struct Machine {
    temporary: TempDir,
    directory: ClusterDirectory,
    manifest: Manifest,
    durability: Durability,
}

impl Drop for Machine {
    fn drop(&mut self) {
        _ = erase_restart_proof(self.manifest.cluster_id, "a-0-0");
    }
}

impl Machine {
    fn create(durability: Durability) -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path().join("data"));
        let topology = Topology::parse("[[group]]\nkind = 'a'\nreplicas = 3", "a.toml".as_ref());
        let manifest = directory.apply_topology(&topology.unwrap()).unwrap();
        Self {
            temporary,
            directory,
            manifest,
            durability,
        }
    }

    /// `$N` is the node's directory.
    fn run_shell(&self, script: &str) {
        let mut command = Command::new("sh");
        command.args(["-ec", script]).env("N", "data/nodes/a-0-0");
        assert!(
            command
                .current_dir(&self.temporary)
                .status()
                .unwrap()
                .success()
        );
    }

    fn get_node(&self) -> &NodeEntry {
        &self.manifest.nodes[0]
    }

    fn load_disk(&self) -> NodeDisk {
        NodeDisk::load(&self.directory, &self.manifest, self.get_node()).unwrap()
    }

    /// Starts the node, and appends `record_count` records. With a lost disk, it does not vote.
    fn start_node(&self, grant: Option<Grant>, record_count: usize) -> (Recovery, DiskHistory) {
        let Self {
            directory,
            manifest,
            ..
        } = self;
        let lock = loop {
            // Until its `exec`, the child process of another test shares the previous lock.
            match directory.lock_for_start(manifest, self.get_node(), grant, || {
                unreachable!("no image has entries")
            }) {
                Err(crate::NodeError::Storage(pavane_wal::Error::Locked { .. })) => {}
                result => break result.unwrap(),
            }
        };
        let mut history =
            DiskHistory::load(directory, manifest, self.get_node(), self.durability).unwrap();
        let mut log = lock.recover(Options::default()).unwrap();
        while log.read_record().unwrap().is_some() {}
        let mut writer = log.finish().unwrap();
        let recovery = history.record_start(writer.get_end_offset()).unwrap();
        for _ in 0..record_count {
            let end_offset = writer
                .append(writer.get_end_offset(), &[b"record"])
                .unwrap();
            history
                .record_sync(end_offset, recovery.has_lost_disk)
                .unwrap();
        }
        (recovery, history)
    }

    fn is_lost_at_start(&self) -> bool {
        self.start_node(None, 1).0.has_lost_disk
    }

    fn request_permit(&self) -> PermitRequest {
        self.start_node(None, 0).1.get_permit_request().unwrap()
    }

    /// Uses the permit in the directory `admin`.
    fn grant_request(&self, request: PermitRequest) -> Option<Grant> {
        let directory = ClusterDirectory::new(self.temporary.path().join("admin"));
        let permit = directory.lock_permit(self.manifest.cluster_id, "a-0-0", PermitScope::AnyBoot);
        permit.unwrap()?.grant_request(request).unwrap()
    }

    fn accept_loss(&self) {
        (self.directory)
            .accept_loss(&self.manifest, self.get_node(), get_unix_time_ms())
            .unwrap();
    }

    fn export_node(&mut self) -> bool {
        let previous = self.get_node().clone();
        self.manifest.nodes[0].record_export(&previous);
        self.directory
            .export_node(&self.manifest, self.get_node())
            .unwrap()
    }
}

#[test]
fn permit_creates_a_node_once_and_no_copy_of_it_does() {
    let machine = Machine::create(REPLICA);
    machine.run_shell("cp -a data initial");
    assert!(!machine.is_lost_at_start());
    assert!(!machine.is_lost_at_start());
    machine.run_shell("rm -r data/nodes data/markers; cp -a initial/. data");
    assert!(machine.is_lost_at_start());
    machine.run_shell("rm -r data; mv initial data");
    assert!(machine.is_lost_at_start());
}

#[test]
fn permit_of_an_addition_applies_only_if_that_addition_was_published() {
    for is_published in [true, false] {
        let mut machine = Machine::create(Durability::UNREPLICATED);
        let (cluster_id, node) = (machine.manifest.cluster_id, &mut machine.manifest.nodes[0]);
        (machine.directory)
            .issue_added_permit(cluster_id, node)
            .unwrap();
        assert!(machine.is_lost_at_start(), "the addition is not confirmed");
        (machine.directory)
            .confirm_added_permit(cluster_id, machine.get_node())
            .unwrap();
        machine.manifest.nodes[0].addition_id += u64::from(!is_published);
        assert_eq!(machine.is_lost_at_start(), !is_published);
    }
}

#[test]
fn hard_link_of_a_used_permit_creates_no_node() {
    let machine = Machine::create(REPLICA);
    machine.run_shell("cp -al data initial");
    assert!(!machine.is_lost_at_start());
    machine.run_shell("rm -r data; mv initial data");
    assert!(machine.is_lost_at_start());
}

#[test]
fn interrupted_bootstrap_is_repeated_only_for_the_same_directory() {
    let machine = Machine::create(REPLICA);
    machine.run_shell("mkdir admin; mv data/permits admin");
    assert!(machine.is_lost_at_start());
    assert!(machine.grant_request(machine.request_permit()).is_some());
    machine.run_shell("cp -a data waiting");
    let grant = machine.grant_request(machine.request_permit());
    assert!(!machine.start_node(grant, 1).0.has_lost_disk);

    // A duplicate of the grant discards no log.
    machine.start_node(grant, 0);
    assert!(
        machine
            .load_disk()
            .progress
            .get_record()
            .unwrap()
            .end_offset
            > 0
    );
    for script in [
        "rm -r data/nodes data/markers",
        "rm -r data; mv waiting data",
    ] {
        machine.run_shell(script);
        erase_restart_proof(machine.manifest.cluster_id, "a-0-0").unwrap();
        assert!(machine.grant_request(machine.request_permit()).is_none());
        assert!(machine.start_node(grant, 0).0.has_lost_disk);
    }
}

#[test]
fn export_disables_its_source_and_activates_one_copy() {
    let mut machine = Machine::create(Durability::UNREPLICATED);
    machine.start_node(None, 0);
    machine.run_shell("cp -a $N unwritten");
    assert!(!machine.is_lost_at_start());
    let source_manifest = machine.manifest.clone();
    assert!(machine.export_node());
    // The host was mistyped.
    assert!(machine.export_node());
    let manifest = std::mem::replace(&mut machine.manifest, source_manifest);
    assert!(machine.start_node(None, 0).1.is_exported());
    machine.manifest = manifest;

    machine.run_shell("mv data admin; mkdir -p data/nodes; cp -a unwritten $N");
    let (recovery, history) = machine.start_node(None, 0);
    assert!(recovery.has_lost_disk && history.get_permit_request().is_none());
    machine.run_shell("rm -r $N");
    let cluster_id = machine.manifest.cluster_id;
    erase_restart_proof(cluster_id, "a-0-0").unwrap();
    assert!(machine.grant_request(machine.request_permit()).is_none());
    for is_first in [true, false] {
        machine.run_shell("rm -r data; mkdir data; cp -a admin/nodes data");
        erase_restart_proof(cluster_id, "a-0-0").unwrap();
        let grant = machine.grant_request(machine.request_permit());
        assert_eq!(machine.start_node(grant, 0).0.has_lost_disk, !is_first);
    }
    machine.run_shell("rm -r data; mv admin data");
    assert!(!machine.export_node());
}

#[test]
fn acceptance_applies_to_one_start_with_the_latest_time_of_all_starts() {
    let machine = Machine::create(REPLICA);
    let future_ms = 2 * get_unix_time_ms();
    (machine.start_node(None, 1).1.disk.progress)
        .update_record(false, |record| record.summary.max_start_time_ms = future_ms)
        .unwrap();
    assert!(machine.start_node(None, 1).0.start_time_ms < future_ms);
    machine.accept_loss();
    machine.run_shell("cp -a $N accepted");
    let recovery = machine.start_node(None, 1).0;
    assert_eq!(
        (recovery.accepts_loss, recovery.start_time_ms),
        (true, future_ms)
    );
    assert!(!machine.start_node(None, 1).0.accepts_loss);
    machine.run_shell("rm $N/*; cp -a accepted/. $N");
    let recovery = machine.start_node(None, 1).0;
    assert!(recovery.has_lost_disk && !recovery.accepts_loss);
}

#[test]
fn current_directory_outlasts_starts_on_an_outdated_copy_that_grows() {
    let machine = Machine::create(REPLICA);
    assert!(!machine.is_lost_at_start());
    machine.run_shell("cp -a $N copy");
    assert!(!machine.is_lost_at_start());
    machine.run_shell("mv $N current; mv copy $N");
    for _ in 0..3 {
        assert!(machine.is_lost_at_start());
    }
    machine.run_shell("rm -r $N; mv current $N");
    assert!(!machine.is_lost_at_start());
}

#[test]
fn missing_or_damaged_superblock_is_a_lost_disk() {
    for script in [
        "rm $N/superblock",
        "rm -r $N/superblock data/markers",
        "sed -i 's/\"version\":1/\"version\":5/' $N/superblock",
    ] {
        let machine = Machine::create(REPLICA);
        assert!(!machine.is_lost_at_start());
        (machine.directory)
            .save_manifest_copy("a-0-0", &machine.manifest)
            .unwrap();
        machine.run_shell(script);
        assert!(machine.is_lost_at_start(), "{script}");
    }
}

#[test]
fn earlier_copy_with_hard_links_is_lost() {
    let machine = Machine::create(REPLICA);
    assert!(!machine.is_lost_at_start());
    machine.run_shell("cp -al data copy");
    assert!(!machine.is_lost_at_start());
    machine.run_shell("mv data current; mv copy data");
    assert!(machine.is_lost_at_start());
    machine.run_shell("rm -r data; mv current data");
    assert!(!machine.is_lost_at_start());
}

#[test]
fn log_without_a_superblock_or_a_record_is_trusted_only_with_a_file_of_release_0_3_0() {
    for (script, expected_loss) in [("", true), ("touch $N/start", false)] {
        let machine = Machine::create(REPLICA);
        assert!(!machine.is_lost_at_start());
        machine.run_shell(&format!("rm -r $N/superblock data/markers; {script}"));
        assert_eq!(machine.is_lost_at_start(), expected_loss);
    }
}

#[test]
fn copy_of_release_0_5_0_without_its_lineage_does_not_pass_as_a_directory_of_0_3_0() {
    for (record_version, expected_loss) in [(3, false), (4, true)] {
        let machine = Machine::create(REPLICA);
        machine.start_node(None, 0);
        machine.run_shell("rm -r $N/superblock data/markers; touch $N/start");
        let identity = pavane_wal::Identity {
            cluster: machine.manifest.cluster_id.to_string(),
            node: "a-0-0".to_owned(),
        };
        let path = machine.load_disk().get_path(".");
        let lock = loop {
            // See `start_node`.
            if let Ok(lock) = pavane_wal::Directory::lock(&path, identity.clone()) {
                break lock;
            }
        };
        // The length of this role's name is the version of 0.5.0.
        let records =
            [3, record_version].map(|version| pavane_core::encode(&("Bank", vec![version, 0_u8])));
        (lock.create_log(0).unwrap().append(0, &records)).unwrap();
        drop(lock);
        assert_eq!(machine.is_lost_at_start(), expected_loss);
    }
}

#[test]
fn directory_is_current_after_a_power_loss_while_its_superblock_is_replaced() {
    // Without the interruption, that record describes a copy, whose node may have synced more.
    for is_interrupted in [true, false] {
        let machine = Machine::create(REPLICA);
        let mut history = machine.start_node(None, 1).1;
        let change_record = |record: &mut ProgressRecord| {
            record.lineage_ids[0] ^= u64::from(is_interrupted);
            record.superblock_file_id ^= 1;
            record.boot_id ^= 1;
        };
        history
            .disk
            .progress
            .update_record(false, change_record)
            .unwrap();
        std::mem::forget(history);
        assert_eq!(machine.is_lost_at_start(), !is_interrupted);
    }
}

#[test]
fn unwritten_directory_of_an_earlier_release_is_trusted_only_without_evidence_of_a_write() {
    for (script, is_listed, expected_loss) in [
        ("", false, false),
        (
            "echo '{\"version\":1,\"is_lost\":false}' > $N/empty-log.json",
            false,
            false,
        ),
        (
            "echo '{\"version\":1,\"is_lost\":true}' > $N/empty-log.json",
            false,
            true,
        ),
        ("touch $N/empty-log.json", false, true),
        ("touch $N/start", false, true),
        (
            "mkdir data/markers; touch data/markers/a-0-0.json",
            false,
            true,
        ),
        ("", true, true),
    ] {
        let mut machine = Machine::create(Durability::UNREPLICATED);
        machine.start_node(None, 0);
        machine.run_shell(&format!("rm -r $N/superblock data/markers; {script}"));
        (machine.manifest.bootstrapped_groups).extend(is_listed.then(|| "a-0-0".to_owned()));
        for _ in 0..2 {
            assert_eq!(
                machine.start_node(None, 0).0.has_lost_disk,
                expected_loss,
                "{script}"
            );
        }
    }
}

#[test]
fn restore_marker_of_an_earlier_release_applies_unless_a_start_has_used_it() {
    for (accepts_loss, used_time_ms) in [(false, 6), (true, 6), (false, 7), (true, 7)] {
        let machine = Machine::create(REPLICA);
        machine.start_node(None, 1);
        let times = json!({ "marker_time_ms": 0, "operator_time_ms": 0 });
        machine.run_shell(&format!(
            "rm -r $N/superblock data/markers/*; echo '{}' > $N/lineage.json; echo '{}' > $N/restore.json; echo '{}' > data/markers/a-0-0.json",
            json!({ "id": 1, "restore_times": times }),
            json!({ "time_ms": 7, "accepts_loss": accepts_loss }),
            json!({ "restore_time_ms": used_time_ms }),
        ));
        let is_used = used_time_ms == 7;
        for is_first in [true, false] {
            let recovery = machine.start_node(None, 1).0;
            assert_eq!(recovery.has_lost_disk, is_used);
            assert_eq!(recovery.accepts_loss, accepts_loss && is_first && !is_used);
            assert_eq!(recovery.operator_time_ms, if is_used { 0 } else { 7 });
        }
    }
}

#[test]
#[ignore = "needs root"]
fn copied_files_outlast_a_power_loss_after_the_start_as_root() {
    let machine = Machine::create(REPLICA);
    machine.start_node(None, 1);
    machine.run_shell(
        "mv data/nodes .; mkdir data/nodes; mkfs.ext4 -q image 256M; mount -o loop image data/nodes; \
         cp -a nodes/. data/nodes; echo copied > $N/segment",
    );
    let has_lost_disk = machine.start_node(None, 0).0.has_lost_disk;
    machine.run_shell(
        "cp image crashed; umount data/nodes; mount -o loop crashed data/nodes; cp $N/segment . || true; \
         umount data/nodes; grep -q copied segment",
    );
    assert!(!has_lost_disk);
}

#[test]
fn end_of_a_lost_log_applies_to_each_start_until_the_replica_votes() {
    let machine = Machine::create(REPLICA);
    let load_history = |manifest: &Manifest| {
        DiskHistory::load(&machine.directory, manifest, &manifest.nodes[0], REPLICA).unwrap()
    };
    let run_node = |start_offset, is_joining| {
        let mut history = load_history(&machine.manifest);
        let recovery = history.record_start(start_offset).unwrap();
        history.record_sync(start_offset + 100, is_joining).unwrap();
        recovery.lost_log_end
    };
    machine.start_node(None, 0);
    assert_eq!(run_node(0, false), None);
    load_history(&machine.manifest)
        .save_lost_log_end((1, 5))
        .unwrap();
    assert_eq!(run_node(0, true), Some((1, 5)));

    let mut moved_manifest = machine.manifest.clone();
    moved_manifest.nodes[0].generation += 1;
    assert_eq!(load_history(&moved_manifest).lost_log_end, None);

    assert_eq!(run_node(100, false), Some((1, 5)));
    // The directory is emptied or rolled back, except for the stored end.
    assert_eq!(run_node(0, true), None);
    assert_eq!(run_node(100, true), None);
}

#[test]
fn continuity_id_is_kept_only_with_the_original_and_current_directory() {
    let is_continued = |change_disk: fn(&mut Machine)| {
        let mut machine = Machine::create(REPLICA);
        let first_id = machine.start_node(None, 1).0.continuity_id.unwrap();
        change_disk(&mut machine);
        machine.start_node(None, 1).0.continuity_id.unwrap() == first_id
    };
    assert!(is_continued(|_| {}));
    assert!(is_continued(|machine| drop(machine.start_node(None, 0))));
    let changes: [fn(&mut Machine); 7] = [
        |machine| machine.run_shell("rm -r $N"),
        |machine| machine.run_shell("mv $N original; cp -a original $N"),
        |machine| machine.accept_loss(),
        |machine| machine.manifest.nodes[0].generation += 1,
        |machine| erase_restart_proof(machine.manifest.cluster_id, "a-0-0").unwrap(),
        // The node runs from another data directory in between.
        |machine| {
            machine.run_shell("mv data original; cp -a original data");
            machine.start_node(None, 1);
            machine.run_shell("rm -r data; mv original data");
        },
        // The log and the progress record return to a snapshot of their file system.
        |machine| {
            let mut history = machine.start_node(None, 1).1;
            let end_offset = history.disk.progress.get_record().unwrap().end_offset;
            history.record_sync(end_offset + 1, false).unwrap();
            history.disk.progress.record_offset(end_offset).unwrap();
            history.mark_voting().unwrap();
            assert!(history.is_current(end_offset));
        },
    ];
    assert_eq!(changes.map(is_continued), [false; 7]);
}

impl Machine {
    /// Like a snapshot of the file system, it keeps the inodes.
    fn run_and_roll_back(&self, action: impl FnOnce()) {
        self.run_shell("cp -al data inodes; cp -a data contents");
        action();
        self.run_shell(
            "for path in $N data/markers/a-0-0.progress; do \
                 rm $path/*; cp -al inodes/${path#data/}/. $path; \
                 for file in $path/*; do test -L $file || cat contents/${file#data/} > $file; done; \
             done",
        );
    }
}

#[test]
fn rollback_with_the_markers_is_lost_if_the_restart_proof_shows_later_writes() {
    for durability in [REPLICA, Durability::UNREPLICATED] {
        for (record_count, accepts_loss, has_proof) in [
            (1, false, true),
            (1, true, true),
            (0, false, true),
            (1, false, false),
        ] {
            let machine = Machine::create(durability);
            machine.start_node(None, 1);
            machine.run_and_roll_back(|| {
                if accepts_loss {
                    machine.accept_loss();
                }
                machine.start_node(None, record_count);
            });
            let erase_proof = || erase_restart_proof(machine.manifest.cluster_id, "a-0-0").unwrap();
            if !has_proof {
                erase_proof();
            }
            for _ in 0..2 {
                let recovery = machine.start_node(None, 0).0;
                assert_eq!(recovery.has_lost_disk, has_proof && record_count > 0);
                erase_proof();
            }
        }
    }
}

#[test]
fn rollback_within_one_start_is_lost_unless_it_is_accepted_afterwards() {
    for is_accepted in [false, true] {
        let machine = Machine::create(REPLICA);
        let mut history = machine.start_node(None, 1).1;
        machine.run_and_roll_back(move || history.record_sync(100, false).unwrap());
        if is_accepted {
            machine.accept_loss();
        }
        for is_first in [true, false] {
            let recovery = machine.start_node(None, 1).0;
            assert_eq!(recovery.has_lost_disk, !is_accepted);
            assert_eq!(recovery.accepts_loss, is_accepted && is_first);
        }
    }
}
