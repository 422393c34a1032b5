//! Holding a group, exporting its entries during compaction, and importing them.

use crate::cluster::Cluster;
use crate::recovery::{create_restore, restart_on_disk, wait_for_service};
use crate::{SECOND, assert_value, start_group, write, write_value};
use pavane::{Call, Refusal};
use pavane_core::ParameterValue::Integer;
use pavane_simulation::{Records, TICK};
use replicated_log::{
    confirm_backup_hold, export_backup_entries, hold_for_backup, pin_backup_entries,
    renew_backup_pin,
};

const ID: u64 = 7;
const HOLD: hold_for_backup::Request = hold_for_backup::Request {
    hold_id: ID,
    timeout_ms: 150,
};
const CONFIRMATION: confirm_backup_hold::Request = confirm_backup_hold::Request { hold_id: ID };

fn call_node<C: Call>(
    cluster: &mut Cluster,
    index: usize,
    request: &C,
) -> Result<C::Response, Refusal> {
    let token = cluster.send_request(index, request);
    cluster.run_until(SECOND, |cluster| cluster.responses.contains_key(&token));
    cluster.take_response::<C>(token).unwrap()
}

fn overwrite_keys(cluster: &mut Cluster, value: &str) {
    (0..200).for_each(|number| write_value(cluster, number % 10, value));
    cluster.run_for(SECOND);
}

/// Returns a group that has continued after a hold, a follower with a pin, and the held entry.
fn create_pinned_backup() -> (Cluster, usize, (u64, u64)) {
    let parameters = [
        ("checkpoint_bytes", Integer(512)),
        ("chunk_bytes", Integer(256)),
    ];
    let (mut cluster, leader, follower) = start_group(3, 0, &parameters);
    overwrite_keys(&mut cluster, "saved");
    call_node(
        &mut cluster,
        follower,
        &pin_backup_entries::Request { backup_id: ID },
    )
    .unwrap();
    let last = cluster.call_leader(&HOLD);
    assert!(cluster.call_leader(&CONFIRMATION));
    overwrite_keys(&mut cluster, "later");
    assert!(cluster.get_replica(leader).get_base().index > last.1);
    (cluster, follower, last)
}

fn export_chunks(
    cluster: &mut Cluster,
    index: usize,
    last: (u64, u64),
) -> Result<Vec<Vec<u8>>, Refusal> {
    let (mut chunks, mut previous_index) = (Vec::new(), None);
    while previous_index != Some(last.1) {
        let request = export_backup_entries::Request {
            backup_id: ID,
            last,
            previous_index,
        };
        let (end_index, chunk) = call_node(cluster, index, &request)?;
        previous_index = Some(end_index);
        chunks.push(chunk);
    }
    Ok(chunks)
}

#[test]
fn compaction_waits_for_the_export_and_the_import_restores_the_held_state() {
    let (mut cluster, follower, last) = create_pinned_backup();
    let chunks = export_chunks(&mut cluster, follower, last).unwrap();
    assert!(chunks.len() > 1);
    cluster.run_until(SECOND, |cluster| {
        cluster.get_replica(follower).get_base().index > last.1
    });

    (0..3).for_each(|index| cluster.kill_node(index));
    cluster.run_for(10 * TICK);
    let restore = create_restore(&cluster);
    for index in 0..3 {
        import_chunks(&mut cluster, index, &chunks, restore);
    }
    wait_for_service(&mut cluster);
    assert!(cluster.get_replica(0).epoch.is_committed_backup);
    (0..10).for_each(|key| assert_value(&mut cluster, key, "saved"));
}

#[test]
fn compaction_continues_after_an_abandoned_backup_or_without_free_space() {
    for is_abandoned in [true, false] {
        let (mut cluster, follower, last) = create_pinned_backup();
        match is_abandoned {
            true => cluster.run_for(30 * SECOND),
            false => cluster.machines[follower].set_free_bytes(0),
        }
        overwrite_keys(&mut cluster, "latest");
        assert!(cluster.get_replica(follower).get_base().index > last.1);
        assert!(export_chunks(&mut cluster, follower, last).is_err());
    }
}

#[test]
fn pin_lasts_while_it_is_renewed_and_ends_at_its_release() {
    let (mut cluster, follower, last) = create_pinned_backup();
    for is_released in [false, false, true] {
        let request = renew_backup_pin::Request {
            backup_id: ID,
            is_released,
        };
        call_node(&mut cluster, follower, &request).unwrap();
        cluster.run_for(if is_released { SECOND } else { 20 * SECOND });
        overwrite_keys(&mut cluster, "latest");
        let base = cluster.get_replica(follower).get_base();
        assert_eq!(base.index > last.1, is_released);
    }
}

#[test]
fn hold_delays_a_write_until_its_timeout_and_is_then_not_confirmed() {
    let (mut cluster, leader, _) = start_group(3, 0, &[]);
    cluster.call_leader(&HOLD);
    let token = cluster.send_request(
        leader,
        &write::Request {
            key: 0,
            value: String::new(),
        },
    );
    let delay = cluster.run_until(SECOND, |cluster| cluster.responses.contains_key(&token));
    assert!((145 * TICK..=160 * TICK).contains(&delay), "{delay:?}");
    cluster
        .take_response::<write::Request>(token)
        .unwrap()
        .unwrap();
    assert!(!cluster.call_leader(&CONFIRMATION));
}

fn import_chunks(
    cluster: &mut Cluster,
    index: usize,
    chunks: &[Vec<u8>],
    restore: pavane::Recovery,
) {
    let (mut node, mut disk) = (cluster.create_node(index, 0), Records::new());
    for chunk in chunks {
        let append_record = |offset, record: &[u8]| {
            disk.insert(offset, record.to_vec().into());
            Ok(())
        };
        node.maintain_log()
            .import_entries(chunk, append_record)
            .unwrap();
    }
    restart_on_disk(cluster, index, &disk, restore);
}

#[test]
fn late_import_follows_only_a_leader_of_the_same_restore() {
    let (mut cluster, follower, last) = create_pinned_backup();
    let chunks = export_chunks(&mut cluster, follower, last).unwrap();
    (0..3).for_each(|index| cluster.kill_node(index));
    cluster.run_for(10 * TICK);
    let restore = create_restore(&cluster);
    (0..2).for_each(|index| import_chunks(&mut cluster, index, &chunks, restore));
    restart_on_disk(
        &mut cluster,
        2,
        &Records::new(),
        pavane::Recovery {
            has_lost_disk: true,
            ..Default::default()
        },
    );
    wait_for_service(&mut cluster);

    let later_restore = create_restore(&cluster);
    for (recovery, is_expected) in [(restore, true), (later_restore, false)] {
        import_chunks(&mut cluster, 2, &chunks, recovery);
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get_replica(2).is_voting(), is_expected);
    }
}

#[test]
fn late_import_takes_part_only_in_a_recovery_of_the_same_restore() {
    for is_same_restore in [true, false] {
        let (mut cluster, follower, last) = create_pinned_backup();
        let chunks = export_chunks(&mut cluster, follower, last).unwrap();
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.run_for(10 * TICK);
        let restore = create_restore(&cluster);
        (0..2).for_each(|index| import_chunks(&mut cluster, index, &chunks, restore));
        let lost_disk = pavane::Recovery {
            has_lost_disk: true,
            ..Default::default()
        };
        restart_on_disk(&mut cluster, 2, &Records::new(), lost_disk);
        wait_for_service(&mut cluster);
        write_value(&mut cluster, 0, "after the restore");

        let disks = [0, 1].map(|index| cluster.machines[index].copy_disk());
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.run_for(10 * TICK);
        let late_restore = match is_same_restore {
            true => restore,
            false => create_restore(&cluster),
        };
        import_chunks(&mut cluster, 2, &chunks, late_restore);
        (0..2).for_each(|index| restart_on_disk(&mut cluster, index, &disks[index], restore));
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.are_all_voting(), is_same_restore);
        if is_same_restore {
            assert_value(&mut cluster, 0, "after the restore");
        }
    }
}
