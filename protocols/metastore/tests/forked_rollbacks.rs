//! A group returns to disks with an uncommitted entry, which a later leader had replaced by one of equal size.

use metastore::{Write, commit, describe_system, nodes, verify_history};
use pavane_core::Membership;
use pavane_simulation::{Records, Simulation};
use sequencer::HistoryStatus;
use std::{ops::Range, time::Duration};

const SHARD: Range<usize> = 0..3;
const SEQUENCER: Range<usize> = 3..6;
const GATEWAY: usize = 6;

/// One shard and the sequencer on the replicated log.
struct Cluster {
    simulation: Simulation,
    /// The node whose messages to other nodes are lost.
    muted_node: Option<usize>,
}

impl Cluster {
    fn start() -> Self {
        let groups = [("shard", 3), ("sequencer", 3), ("gateway", 1)];
        let membership = Membership::new(&describe_system(), &groups).unwrap();
        let get_kind = |index| match index {
            GATEWAY => nodes::gateway(),
            _ if SHARD.contains(&index) => nodes::shard(),
            _ => nodes::sequencer(),
        };
        let simulation = Simulation::start(membership, get_kind, [], 0);
        let mut cluster = Self {
            simulation,
            muted_node: None,
        };
        cluster.run_ticks(2000);
        cluster
    }

    fn find_leader(&self, mut group: Range<usize>) -> Option<usize> {
        group.find(|&index| {
            let node = self.simulation.machines[index].node.as_ref();
            node.is_some_and(|node| node.get_leadership().is_some())
        })
    }

    fn run_ticks(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            self.simulation.advance_clock();
            for (sender, message) in self.simulation.run_machines() {
                let member = message.header.receiver;
                let receiver = (member.get_node_index()).or_else(|| {
                    self.find_leader([SHARD, SEQUENCER][member.get_group_index()?].clone())
                });
                if let Some(index) = receiver
                    && (index == sender || self.muted_node != Some(sender))
                    && self.simulation.machines[index].node.is_some()
                {
                    self.simulation.machines[index].inbox.push_back(message);
                }
            }
        }
    }

    fn send_put(&mut self, request_id: u64) -> u64 {
        let request = commit::Request {
            client_id: "client".into(),
            request_id,
            conditions: Vec::new(),
            writes: vec![Write {
                key: "key".into(),
                value: Some(request_id.to_string().into()),
            }],
        };
        self.simulation.send_request(GATEWAY, &request)
    }

    fn commit_put(&mut self, request_id: u64) {
        let token = self.send_put(request_id);
        self.run_ticks(1000);
        self.simulation
            .take_response::<commit::Request>(token)
            .unwrap()
            .unwrap();
    }

    fn copy_disks(&self) -> Vec<Records> {
        Vec::from_iter(
            self.simulation
                .machines
                .iter()
                .map(|machine| machine.copy_disk()),
        )
    }

    /// Mutes the leader of `group` at `tick_count` after a put, and returns the disks of that time. Its successor
    /// then commits another put.
    fn replace_entry(&mut self, group: Range<usize>, tick_count: u32) -> Vec<Records> {
        self.commit_put(1);
        let leader = self.find_leader(group).unwrap();
        self.send_put(2);
        self.run_ticks(tick_count);
        self.muted_node = Some(leader);
        self.run_ticks(30);
        let disks = self.copy_disks();
        self.simulation.kill_node(leader);
        self.simulation.restart_node(GATEWAY);
        self.muted_node = None;
        let token = self.send_put(3);
        self.run_ticks(3000);
        self.simulation
            .take_response::<commit::Request>(token)
            .unwrap()
            .unwrap();
        disks
    }

    /// Restarts all nodes, and those of `group` on their `disks`. Returns the problem of the gateway.
    fn roll_back_group(&mut self, group: Range<usize>, disks: &[Records]) -> String {
        (0..=GATEWAY).for_each(|index| self.simulation.kill_node(index));
        group.for_each(|index| self.simulation.machines[index].replace_disk(disks[index].clone()));
        let start_time = Duration::from_secs(3600) + self.simulation.now;
        for index in 0..=GATEWAY {
            let machine = &mut self.simulation.machines[index];
            machine.inbox.clear();
            machine.recovery.start_time_ms = start_time.as_millis() as u64;
            self.simulation.start_node(index);
        }
        self.run_ticks(3000);
        self.simulation
            .get_node(GATEWAY)
            .get_problem()
            .unwrap_or_default()
            .to_owned()
    }
}

fn assert_rollback_is_refused(group: Range<usize>, expected: &str) {
    // One of these ticks precedes the append of the entry, with no other round open.
    for tick_count in 0..8 {
        let mut cluster = Cluster::start();
        let disks = cluster.replace_entry(group.clone(), tick_count);
        let problem = cluster.roll_back_group(group.clone(), &disks);
        assert!(
            problem.contains(expected),
            "after {tick_count} ticks, problem is {problem:?}"
        );
        let problem = cluster.roll_back_group(0..0, &[]);
        assert!(
            problem.contains(expected),
            "after a restart, problem is {problem:?}"
        );

        for machine in &mut cluster.simulation.machines {
            let recovery = &mut machine.recovery;
            recovery.accepts_loss = true;
            (recovery.operator_time_ms, recovery.restore_time_ms) =
                (recovery.start_time_ms, recovery.start_time_ms);
        }
        assert_eq!(cluster.roll_back_group(0..0, &[]), "");
        cluster.commit_put(4);
    }
}

#[test]
fn shard_with_a_replaced_entry_is_refused_until_the_loss_is_accepted() {
    assert_rollback_is_refused(SHARD, "is behind the sequencer");
}

#[test]
fn sequencer_with_a_replaced_cut_is_refused_until_the_loss_is_accepted() {
    assert_rollback_is_refused(SEQUENCER, "the sequencer is behind");
}

#[test]
fn current_disks_serve_after_a_failover() {
    for group in [SHARD, SEQUENCER] {
        let mut cluster = Cluster::start();
        cluster.replace_entry(group, 0);
        for request_id in [4, 5] {
            assert_eq!(cluster.roll_back_group(0..0, &[]), "");
            cluster.commit_put(request_id);
        }
    }
}

/// A watermark has no term, so it does not tell the replaced cut from its replacement.
#[test]
#[should_panic(expected = "the lost commit is intact")]
fn client_detects_a_rollback_of_all_disks_to_a_replaced_cut() {
    for tick_count in 0..8 {
        let mut cluster = Cluster::start();
        let disks = cluster.replace_entry(SEQUENCER, tick_count);
        let watermarks = Vec::from_iter(cluster.simulation.watermarks.values().copied());
        cluster.roll_back_group(0..GATEWAY, &disks);
        let token =
            (cluster.simulation).send_request(GATEWAY, &verify_history::Request { watermarks });
        cluster.run_ticks(1000);
        let response = cluster
            .simulation
            .take_response::<verify_history::Request>(token);
        assert!(
            response.unwrap().unwrap().status != HistoryStatus::Intact,
            "the lost commit is intact"
        );
    }
}
