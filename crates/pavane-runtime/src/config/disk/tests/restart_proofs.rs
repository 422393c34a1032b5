//! The restart proof across refused and interrupted starts.

use super::*;

#[test]
fn permit_in_a_snapshot_from_before_the_first_start_is_void_beside_the_restart_proof() {
    for durability in [REPLICA, Durability::UNREPLICATED] {
        let machine = Machine::create(durability);
        machine.run_shell("cp -al data/permits inodes; cp -a data/permits contents");
        assert!(!machine.is_lost_at_start());
        machine.run_shell(
            "rm -r data/nodes data/markers data/permits; mv inodes data/permits; \
             cat contents/a-0-0 > data/permits/a-0-0",
        );
        for _ in 0..2 {
            let (recovery, history) = machine.start_node(None, 0);
            assert!(recovery.has_lost_disk, "the permit was used again");
            assert!(history.get_permit_request().is_none());
        }
        let cluster_id = machine.manifest.cluster_id;
        let names = (machine.directory).list_permits(cluster_id, PermitScope::AnyBoot);
        assert_eq!(names.unwrap(), ["a-0-1", "a-0-2"]);
    }
}

#[test]
fn export_requests_no_permit_beside_the_restart_proof_of_its_successor() {
    let mut machine = Machine::create(Durability::UNREPLICATED);
    machine.start_node(None, 1);
    assert!(machine.export_node());
    machine.run_shell("mv data admin; mkdir data; cp -a admin/nodes data");
    let grant = machine.grant_request(machine.request_permit());
    assert!(!machine.start_node(grant, 1).0.has_lost_disk);
    machine.run_shell("rm -r data; mkdir data; cp -a admin/nodes data");
    assert!(machine.start_node(None, 0).1.get_permit_request().is_none());
}

#[test]
fn start_without_the_volume_keeps_the_evidence_of_its_rollback() {
    for accepts_loss in [false, true] {
        let machine = Machine::create(REPLICA);
        machine.start_node(None, 1);
        machine.run_and_roll_back(|| drop(machine.start_node(None, 1)));
        machine.run_shell("mv data volume; mkdir data");
        if accepts_loss {
            machine.accept_loss();
        }
        for _ in 0..2 {
            machine.start_node(None, 1);
        }
        machine.run_shell("rm -r data; mv volume data");
        assert!(machine.is_lost_at_start(), "the rollback is not detected");
    }
}

#[test]
fn start_that_fails_before_or_after_its_record_keeps_the_continuity_id() {
    // The first link fails the creation of the record, and the second the step after it.
    for path in ["markers/a-0-0.progress/NEXT", "permits/a-0-0"] {
        let machine = Machine::create(REPLICA);
        let (recovery, history) = machine.start_node(None, 1);
        let end_offset = history.disk.progress.get_record().unwrap().end_offset;
        drop(history);
        for _ in 0..2 {
            let mut history = (DiskHistory::load(
                &machine.directory,
                &machine.manifest,
                machine.get_node(),
                REPLICA,
            ))
            .unwrap();
            let next_number = history.disk.progress.get_next_start_number();
            let path = path.replace("NEXT", &next_number.to_string());
            machine.run_shell(&format!("ln -s $PWD/data/{path} data/{path}"));
            assert!(history.record_start(end_offset).is_err());
            machine.run_shell(&format!("rm data/{path}"));
        }
        let continuity_id = machine.start_node(None, 1).0.continuity_id;
        assert_eq!(continuity_id, recovery.continuity_id, "{path}");
    }
}

#[test]
fn entry_that_occupies_the_path_of_the_restart_proof_does_not_void_it() {
    let machine = Machine::create(REPLICA);
    // Like another user's file, a directory can be neither unlinked nor replaced.
    let path = format!("/dev/shm/pavane-{}-a-0-0", machine.manifest.cluster_id);
    std::fs::create_dir(&path).unwrap();
    let start_node = || machine.start_node(None, 1).0.continuity_id;
    let ids = [start_node(), start_node()];
    std::fs::remove_dir(&path).unwrap();
    assert_eq!(ids[0], ids[1]);

    // A start from a copy voids the proof under either name.
    machine.run_shell("mv data original; cp -a original data");
    start_node();
    machine.run_shell("rm -r data; mv original data");
    assert_ne!(start_node(), ids[0]);
}
