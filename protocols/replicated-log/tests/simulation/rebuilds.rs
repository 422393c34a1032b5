//! A group whose role takes long to rebuild keeps serving.

use crate::cluster::Cluster;
use crate::{SECOND, assert_value, start_group, wait_for_new_leader, write_value};
use pavane_core::ParameterValue;
use pavane_simulation::TICK;
use replicated_log::register::{Register, write};

const ENTRY_COUNT: u32 = 1000;

/// Starts a group with a long log, of which each slice applies one entry.
fn start_large_group() -> (Cluster, usize, usize) {
    let (mut cluster, leader, follower) =
        start_group(3, 0, &[("apply_bytes", ParameterValue::Integer(100))]);
    (0..ENTRY_COUNT).for_each(|key| write_value(&mut cluster, key, &"x".repeat(200)));
    (cluster, leader, follower)
}

fn get_applied_index(cluster: &mut Cluster, index: usize) -> u64 {
    let port = cluster.get_node(index).get_port();
    port.unwrap().get_applied_index()
}

fn restart_follower(cluster: &mut Cluster, follower: usize) {
    cluster.restart_node(follower);
    cluster.run_until(SECOND, |cluster| cluster.get_replica(follower).is_voting());
}

#[test]
fn deposed_leader_with_the_longest_log_serves_again_without_a_rebuild() {
    let (mut cluster, leader, follower) = start_large_group();
    let (term, _) = cluster.find_leader().unwrap();
    let committed_index = get_applied_index(&mut cluster, leader);
    cluster.kill_node(3 - leader - follower);
    cluster.cut_links.insert((leader, follower));
    let (key, value) = (ENTRY_COUNT, "uncommitted".to_owned());
    cluster.send_request(leader, &write::Request { key, value });
    cluster.run_until(2 * SECOND, |cluster| cluster.find_leader().is_none());

    assert_eq!(get_applied_index(&mut cluster, leader), committed_index);
    let register: &Register = cluster.get_node(leader).get_role().unwrap();
    assert_eq!(register.values.len(), ENTRY_COUNT as usize);
    cluster.cut_links.clear();
    wait_for_new_leader(&mut cluster, term, 600 * TICK);
    // The entry has stayed in the log, so the new term commits it.
    assert_value(&mut cluster, key, "uncommitted");
}

#[test]
fn queued_heartbeats_do_not_lengthen_the_turn_of_a_rebuilding_follower() {
    let (mut cluster, _, follower) = start_large_group();
    restart_follower(&mut cluster, follower);
    cluster.machines[follower].is_paused = true;
    cluster.run_for(5 * SECOND);
    (0..50).for_each(|key| write_value(&mut cluster, key, ""));
    let applied_index = get_applied_index(&mut cluster, follower);
    cluster.machines[follower].is_paused = false;
    cluster.run_tick();
    assert_eq!(get_applied_index(&mut cluster, follower), applied_index + 1);
}

#[test]
fn follower_reports_a_problem_until_it_has_rebuilt_its_role() {
    let (mut cluster, leader, follower) = start_large_group();
    restart_follower(&mut cluster, follower);
    let problem = cluster.get_node(follower).get_status().get_problem();
    assert!(problem.is_some_and(|text| text.starts_with("rebuilding")));
    cluster.run_until(60 * SECOND, |cluster| {
        cluster
            .get_node(follower)
            .get_status()
            .get_problem()
            .is_none()
    });
    let expected = get_applied_index(&mut cluster, leader);
    assert_eq!(get_applied_index(&mut cluster, follower), expected);
}
