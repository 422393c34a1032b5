//! An acceptance of a loss covers one start of one replica.

use crate::cluster::Cluster;
use crate::recovery::{
    assert_problem, copy_disks, create_acceptance, restart_group, restart_on_disk,
    wait_for_service, write_values,
};
use crate::{SECOND, assert_value, start_group};
use pavane::Recovery;
use pavane_simulation::Records;

/// Restarts each node of `indices` on its element of `disks`, without an operator's command.
fn restart_nodes(cluster: &mut Cluster, indices: [usize; 2], disks: &[Records; 3]) {
    for index in indices {
        let recovery = Recovery {
            has_lost_disk: disks[index].is_empty(),
            ..Recovery::default()
        };
        restart_on_disk(cluster, index, &disks[index], recovery);
    }
}

#[test]
fn replica_that_has_served_since_its_acceptance_accepts_no_later_loss() {
    let (mut cluster, ..) = start_group(3, 0, &[]);
    write_values(&mut cluster, 1, "a");
    let (disks, acceptance) = (copy_disks(&cluster), create_acceptance(&cluster));
    restart_group(&mut cluster, &disks, [acceptance; 3]);
    wait_for_service(&mut cluster);

    let (_, leader) = cluster.find_leader().unwrap();
    let (lagging, majority) = ((leader + 1) % 3, [leader, (leader + 2) % 3]);
    let links = majority.map(|index| [(index, lagging), (lagging, index)]);
    cluster.cut_links.extend(links.concat());
    write_values(&mut cluster, 1, "b");
    let disks = copy_disks(&cluster);
    restart_nodes(&mut cluster, majority, &Default::default());
    cluster.cut_links.clear();
    cluster.run_for(20 * SECOND);
    assert_eq!(
        cluster.find_leader(),
        None,
        "the group serves without an acknowledged write"
    );
    assert_problem(&mut cluster, leader, "its stored data is lost");

    restart_nodes(&mut cluster, majority, &disks);
    wait_for_service(&mut cluster);
    assert_value(&mut cluster, 0, &"b".repeat(40));
}
