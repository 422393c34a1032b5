//! An empty machine takes over a member without a move, and the former process returns without a restart.

use crate::cluster::Cluster;
use crate::recovery::{assert_problem, create_acceptance, wait_for_service};
use crate::resumption::{set_continuity_id, start_proven_group};
use crate::{SECOND, assert_value, faults::retry_write, write_value};
use pavane::Recovery;
use pavane_simulation::{Machine, TICK};
use replicated_log::register::write;

/// Starts node `index` on an empty machine, and returns the former machine with its running process.
fn start_successor(cluster: &mut Cluster, index: usize) -> Machine {
    let former = std::mem::take(&mut cluster.machines[index]);
    cluster.machines[index].sync_latency = former.sync_latency;
    cluster.machines[index].recovery = Recovery {
        has_lost_disk: true,
        ..former.recovery
    };
    set_continuity_id(cluster, index, 1);
    cluster.start_node(index);
    former
}

#[test]
fn superseded_process_elects_no_replica_that_lacks_a_commit() {
    for (size, needs_recovery) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut cluster = start_proven_group(size, 0);
        write_value(&mut cluster, 1, "old");
        let former = start_successor(&mut cluster, 0);
        for index in (1..size).filter(|_| needs_recovery) {
            set_continuity_id(&mut cluster, index, 1);
            cluster.restart_node(index);
        }
        wait_for_service(&mut cluster);
        let (holders, lagging) = (1..=size / 2, size / 2 + 1..size);
        lagging.clone().for_each(|index| cluster.kill_node(index));
        retry_write(&mut cluster, 1, "new");

        cluster.machines[0] = former;
        holders.clone().for_each(|index| cluster.kill_node(index));
        lagging.for_each(|index| cluster.start_node(index));
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.find_leader(), None, "size {size}");
        assert!(!cluster.get_replica(0).is_voting());

        holders.for_each(|index| cluster.start_node(index));
        retry_write(&mut cluster, 2, "later");
        assert_value(&mut cluster, 1, "new");
    }
}

#[test]
fn superseded_process_acknowledges_nothing_until_its_restart() {
    for size in [3, 5] {
        let mut cluster = start_proven_group(size, 0);
        let leader = cluster.find_leader().unwrap().1;
        let member = (leader + 1) % size;
        let former = start_successor(&mut cluster, member);
        wait_for_service(&mut cluster);
        cluster.machines[member] = former;
        cluster.run_for(5 * SECOND);
        assert_problem(&mut cluster, member, "superseded");
        assert!(cluster.get_node(member).get_status().is_superseded());

        let absent = (1..=size / 2).map(|offset| (member + offset) % size);
        absent.clone().for_each(|index| cluster.kill_node(index));
        let value = String::new();
        let token = cluster.send_request(leader, &write::Request { key: 1, value });
        cluster.run_for(5 * SECOND);
        assert_ne!(cluster.take_response::<write::Request>(token), Some(Ok(())));

        absent.for_each(|index| cluster.start_node(index));
        cluster.restart_node(member);
        wait_for_service(&mut cluster);
    }
}

#[test]
fn former_process_does_not_rejoin_after_a_recovery_with_its_successor() {
    for size in [3, 5] {
        let mut cluster = start_proven_group(size, 0);
        let member = (cluster.find_leader().unwrap().1 + 1) % size;
        let former = start_successor(&mut cluster, member);
        wait_for_service(&mut cluster);
        (0..size).for_each(|index| set_continuity_id(&mut cluster, index, 2));
        (0..size).for_each(|index| cluster.restart_node(index));
        wait_for_service(&mut cluster);
        crate::recovery::move_leadership(&mut cluster, (member + 1) % size);

        let successor = std::mem::replace(&mut cluster.machines[member], former);
        cluster.run_for(5 * SECOND);
        assert_problem(&mut cluster, member, "superseded");
        cluster.machines[member] = successor;
        cluster.run_for(5 * SECOND);
        assert!(cluster.are_all_voting(), "size {size}");
    }
}

#[test]
fn retries_of_a_slow_rejoin_do_not_supersede_their_own_process() {
    for delay in [60, 150, 280].map(|count| count * TICK) {
        let mut cluster = start_proven_group(3, 0);
        let member = (cluster.find_leader().unwrap().1 + 1) % 3;
        cluster.send_delays[member] = delay;
        cluster.machines[(member + 1) % 3].sync_latency = delay;
        start_successor(&mut cluster, member);
        wait_for_service(&mut cluster);
        for _ in 0..3000 {
            cluster.run_tick();
            assert!(cluster.are_all_voting(), "delay {delay:?}");
        }
    }
}

#[test]
fn partial_recovery_admits_its_members_although_they_ask_for_a_rejoin() {
    let setting = pavane_core::ParameterValue::Boolean(true);
    let (mut cluster, ..) = crate::start_group(5, 0, &[("recover_without_one_replica", setting)]);
    write_value(&mut cluster, 1, "kept");
    for index in 1..5 {
        cluster.machines[index].recovery = create_acceptance(&cluster);
    }
    (0..5).for_each(|index| set_continuity_id(&mut cluster, index, 1));
    (0..5).for_each(|index| cluster.kill_node(index));
    (1..5).for_each(|index| cluster.start_node(index));
    retry_write(&mut cluster, 2, "new");
    cluster.start_node(0);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 1, "kept");
}

#[test]
fn reply_that_arrives_after_a_failover_does_not_supersede_its_own_process() {
    for (seed, delay) in (0..4).flat_map(|seed| {
        (300..1300)
            .step_by(100)
            .map(move |count| (seed, count * TICK))
    }) {
        let mut cluster = start_proven_group(5, seed);
        let leader = cluster.find_leader().unwrap().1;
        let member = (leader + 1) % 5;
        set_continuity_id(&mut cluster, member, 1);
        cluster.restart_node(member);
        cluster.machines[member].sync_latency = 250 * TICK;
        let previous_end = cluster.get_replica(leader).get_last();
        cluster.run_until(5 * SECOND, |cluster| {
            cluster.get_replica(leader).get_last() > previous_end
        });
        // The others have the admitting entry. Its reply, and each later message of this leader, is late.
        cluster.send_delays[leader] = delay;
        cluster.run_for(20 * TICK);
        cluster.kill_node(leader);
        cluster.send_delays[leader] = std::time::Duration::ZERO;
        cluster.run_for(8 * SECOND);
        assert!(
            cluster.get_replica(member).is_voting(),
            "seed {seed}, delay {delay:?}"
        );
    }
}
