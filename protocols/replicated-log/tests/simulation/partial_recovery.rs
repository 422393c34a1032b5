//! A power loss after which some replicas stay down.

use crate::recovery::{create_acceptance, wait_for_service, write_values};
use crate::{SECOND, assert_value, start_group, write_value};
use pavane_core::ParameterValue;

#[test]
fn only_four_of_five_recover_and_only_with_the_setting_and_an_acceptance() {
    for case @ (size, absent_count, is_allowed, is_accepted) in [
        (5, 1, true, true),
        (5, 1, true, false),
        (5, 1, false, true),
        (5, 2, true, true),
        (3, 1, true, true),
    ] {
        let parameters = [(
            "recover_without_one_replica",
            ParameterValue::Boolean(is_allowed),
        )];
        let (mut cluster, leader, follower) = start_group(size, 0, &parameters);
        // This replica must catch up before the others are admitted.
        cluster.kill_node((leader + size - 1) % size);
        write_value(&mut cluster, 1, "kept");
        (0..size).for_each(|index| cluster.kill_node(index));
        for index in (absent_count..size).map(|offset| (leader + offset) % size) {
            if is_accepted {
                cluster.machines[index].recovery = create_acceptance(&cluster);
            }
            cluster.start_node(index);
        }
        cluster.run_for(3 * SECOND);
        let is_expected = case == (5, 1, true, true);
        assert_eq!(cluster.find_leader().is_some(), is_expected);
        if is_expected {
            write_value(&mut cluster, 2, "new");
        }

        for &index in &[leader, follower][..absent_count] {
            cluster.start_node(index);
        }
        cluster.run_until(5 * SECOND, |cluster| {
            cluster.are_all_voting() && cluster.find_leader().is_some()
        });
        assert_value(&mut cluster, 1, "kept");
    }
}

#[test]
fn two_old_disks_wait_for_the_only_replica_with_a_commit() {
    let parameters = [("recover_without_one_replica", ParameterValue::Boolean(true))];
    let (mut cluster, leader, _) = start_group(5, 0, &parameters);
    let [first, second, third, fourth] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    write_values(&mut cluster, 1, "a");
    let old_disks = [first, second].map(|index| (index, cluster.machines[index].copy_disk()));
    cluster.kill_node(third);
    cluster.kill_node(fourth);
    write_value(&mut cluster, 1, "kept");
    (0..5).for_each(|index| cluster.kill_node(index));
    for (index, disk) in old_disks {
        cluster.machines[index].replace_disk(disk);
    }
    for index in [first, second, third, fourth] {
        cluster.start_node(index);
    }
    cluster.run_for(10 * SECOND);
    cluster.start_node(leader);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 1, "kept");
}
