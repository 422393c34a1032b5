//! A power loss after which some replicas stay down.

use crate::{SECOND, assert_value, start_group, write_value};
use pavane_core::ParameterValue;

#[test]
fn only_four_of_five_recover_and_only_with_the_setting() {
    for (size, absent_count, is_allowed) in
        [(5, 1, true), (5, 1, false), (5, 2, true), (3, 1, true)]
    {
        let parameters = [(
            "recover_without_one_replica",
            ParameterValue::Boolean(is_allowed),
        )];
        let (mut cluster, leader, follower) = start_group(size, 0, &parameters);
        // This replica must catch up before the others are admitted.
        cluster.kill_node((leader + size - 1) % size);
        write_value(&mut cluster, 1, "kept");
        (0..size).for_each(|index| cluster.kill_node(index));
        (absent_count..size).for_each(|offset| cluster.start_node((leader + offset) % size));
        cluster.run_for(3 * SECOND);
        let is_expected = (size, absent_count, is_allowed) == (5, 1, true);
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
