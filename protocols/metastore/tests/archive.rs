//! The part of the global log that replicated shards serve from their disks.

use metastore::{
    CommitResponse, LogEntry, Write, commit, describe_system, move_shard, nodes, read, read_log,
};
use pavane::{Call, Refusal, RefusalKind};
use pavane_core::{Input, Member, Membership, Message, ParameterValue};
use pavane_simulation::{Records, Simulation, TICK};
use std::{collections::BTreeMap, ops::Range, time::Duration};

const SECOND: Duration = Duration::from_secs(1);
/// The nodes of two shards, and of the sequencer.
const GROUPS: [Range<usize>; 3] = [0..3, 3..6, 6..9];
const GATEWAY: usize = 9;

struct Cluster {
    simulation: Simulation,
    expected: BTreeMap<u64, LogEntry>,
    /// The nodes whose messages to the shards go to `withheld_messages`, each with the index of its receiver.
    withheld_senders: Range<usize>,
    withheld_messages: Vec<(usize, Message)>,
}

impl Cluster {
    /// Starts a cluster that has about 40 commits in memory, and makes checkpoints all the time.
    fn start(parameters: &[(&str, ParameterValue)]) -> Self {
        let groups = [("shard", 3), ("shard", 3), ("sequencer", 3), ("gateway", 1)];
        let membership = Membership::new(&describe_system(), &groups).unwrap();
        let get_kind = |index| match index {
            ..6 => nodes::shard(),
            GATEWAY => nodes::gateway(),
            _ => nodes::sequencer(),
        };
        let defaults = [("min_retained_bytes", 20_000), ("checkpoint_bytes", 20_000)]
            .map(|(name, value)| (name, ParameterValue::Integer(value)));
        let parameters = defaults.into_iter().chain(parameters.iter().copied());
        let mut cluster = Self {
            simulation: Simulation::start(membership, get_kind, parameters, 0),
            expected: BTreeMap::new(),
            withheld_senders: 0..0,
            withheld_messages: Vec::new(),
        };
        cluster.run_for(2 * SECOND);
        cluster
    }

    fn find_leader(&self, group_index: usize) -> Option<usize> {
        GROUPS[group_index].clone().find(|&index| {
            let node = self.simulation.machines[index].node.as_ref();
            node.is_some_and(|node| node.get_leadership().is_some())
        })
    }

    fn run_tick(&mut self) {
        self.simulation.advance_clock();
        for (sender, message) in self.simulation.run_machines() {
            let receiver = message.header.receiver;
            let node_index = (receiver.get_node_index())
                .or_else(|| self.find_leader(receiver.get_group_index()?));
            if let Some(index) = node_index.filter(|&index| index < GROUPS[2].start)
                && self.withheld_senders.contains(&sender)
            {
                self.withheld_messages.push((index, message));
            } else if let Some(machine) =
                node_index.map(|index| &mut self.simulation.machines[index])
                && machine.node.is_some()
            {
                machine.inbox.push_back(message);
            }
        }
    }

    fn deliver_messages(&mut self, messages: Vec<(usize, Message)>) {
        for (index, message) in messages {
            self.simulation.machines[index].inbox.push_back(message);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_tick());
    }

    fn wait_for_response<C: Call>(&mut self, token: u64) -> Result<C::Response, Refusal> {
        let deadline = self.simulation.now + 60 * SECOND;
        while !self.simulation.responses.contains_key(&token) {
            assert!(
                self.simulation.now < deadline,
                "`{}` has no response",
                C::NAME
            );
            self.run_tick();
        }
        self.simulation.take_response::<C>(token).unwrap()
    }

    /// Commits puts, deletions and transactions, one in each tick. `interrupt` runs while some are undecided.
    fn run_commits(&mut self, count: usize, interrupt: impl FnOnce(&mut Self)) {
        let send_commit = |_| {
            let number = self.simulation.allocate_number();
            let create_write = |index| Write {
                key: format!("key/{}", (number + index * 7) % 20).into(),
                value: (!number.is_multiple_of(11)).then(|| format!("{number:300}").into()),
            };
            let request = commit::Request {
                client_id: number.to_string().into(),
                request_id: 1,
                conditions: Vec::new(),
                writes: (0..=number % 3).map(create_write).collect(),
            };
            self.run_tick();
            (self.simulation.send_request(GATEWAY, &request), request)
        };
        let requests = Vec::from_iter((0..count).map(send_commit));
        interrupt(self);
        for (token, request) in requests {
            let response = self.wait_for_response::<commit::Request>(token);
            let Ok(CommitResponse::Committed { position, version }) = response else {
                panic!("{response:?}");
            };
            let commit::Request {
                client_id,
                request_id,
                writes,
                ..
            } = request;
            self.expected.insert(
                position,
                LogEntry {
                    position,
                    client_id,
                    request_id,
                    version,
                    writes,
                },
            );
        }
    }

    /// Restarts a replica, and returns once it votes again.
    fn restart_replica(&mut self, node_index: usize, is_disk_emptied: bool) {
        self.simulation.kill_node(node_index);
        if is_disk_emptied {
            self.simulation.machines[node_index].replace_disk(Records::new());
        }
        self.simulation.start_node(node_index);
        self.run_for(2 * SECOND);
        assert_eq!(
            self.simulation
                .get_node(node_index)
                .get_status()
                .get_voting(),
            Some(true)
        );
        self.simulation
            .get_node(GATEWAY)
            .handle_input(Input::LeaderChange {
                group: Member::from_group(node_index / 3),
                delivered_headers: &[],
            });
    }

    fn read_page(&mut self, from: u64) -> Result<metastore::LogResponse, Refusal> {
        let token = self
            .simulation
            .send_request(GATEWAY, &read_log::Request { from, limit: 333 });
        self.wait_for_response::<read_log::Request>(token)
    }

    /// Verifies that exactly the log from its published start on is readable, and returns that start.
    fn verify_log(&mut self) -> u64 {
        let bounds = self.read_page(u64::MAX).unwrap();
        assert_eq!(bounds.next_position, self.expected.len() as u64 + 1);
        let mut position = bounds.first_position;
        if position > 1 {
            assert_eq!(
                self.read_page(position - 1).unwrap_err().kind,
                RefusalKind::Expired
            );
        }
        while position < bounds.next_position {
            let entries = self.read_page(position).unwrap().entries;
            assert!(!entries.is_empty());
            for entry in entries {
                assert_eq!(entry, self.expected[&position]);
                position += 1;
            }
        }
        bounds.first_position
    }

    fn count_disk_bytes(&self) -> usize {
        self.simulation.machines[0]
            .copy_disk()
            .values()
            .map(|record| record.len())
            .sum()
    }
}

#[test]
fn the_log_on_disk_survives_failovers_emptied_replicas_and_a_cold_restart() {
    let mut cluster = Cluster::start(&[("min_outcome_count", ParameterValue::Integer(1))]);
    for node_index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 0] {
        cluster.run_commits(1000, |cluster| {
            cluster.restart_replica(node_index, node_index < 3)
        });
    }
    let port = cluster.simulation.get_node(0).get_port().unwrap();
    assert!(port.get_checkpoint_index() > 100, "no entry was compacted");
    assert_eq!(cluster.verify_log(), 1);

    (0..=GATEWAY).for_each(|node_index| cluster.simulation.restart_node(node_index));
    cluster.run_for(3 * SECOND);
    cluster.run_commits(100, |_| ());
    assert_eq!(cluster.verify_log(), 1);
}

#[test]
fn the_log_on_disk_is_limited_by_age_and_by_size() {
    for limit in [
        ("log_retention", ParameterValue::Duration(2 * SECOND)),
        ("retained_bytes", ParameterValue::Integer(1 << 20)),
    ] {
        let mut cluster =
            Cluster::start(&[limit, ("outcome_window", ParameterValue::Integer(256))]);
        cluster.run_commits(5000, |_| ());
        let disk_bytes = cluster.count_disk_bytes();
        cluster.run_commits(15_300, |_| ());
        assert!(cluster.count_disk_bytes() < 2 * disk_bytes);
        let retained_count = 20_301 - cluster.verify_log();
        assert!(
            (500..5000).contains(&retained_count),
            "{limit:?}: {retained_count}"
        );

        // Age never drops the last `min_retained_bytes`.
        cluster.run_for(5 * SECOND);
        let retained_count = 20_301 - cluster.verify_log();
        assert_eq!(
            (30..100).contains(&retained_count),
            limit.0 == "log_retention",
            "{retained_count}"
        );
    }
}

#[test]
fn a_full_disk_shortens_the_log_and_its_published_start() {
    let mut cluster = Cluster::start(&[("outcome_window", ParameterValue::Integer(256))]);
    cluster.run_commits(3000, |_| ());
    assert_eq!(cluster.verify_log(), 1);
    let disk_bytes = cluster.count_disk_bytes();
    for machine in &mut cluster.simulation.machines[GROUPS[0].clone()] {
        machine.set_free_bytes(1 << 20);
    }
    cluster.run_commits(1000, |_| ());
    cluster.run_for(5 * SECOND);
    assert!(cluster.count_disk_bytes() < disk_bytes / 2);
    assert!((2000..3980).contains(&cluster.verify_log()));
}

fn create_put(request_id: u64, value: &str) -> commit::Request {
    commit::Request {
        client_id: "client".into(),
        request_id,
        conditions: Vec::new(),
        writes: vec![Write {
            key: "key".into(),
            value: Some(value.into()),
        }],
    }
}

#[test]
fn more_readers_than_the_queue_of_spans_takes_are_served() {
    let mut cluster = Cluster::start(&[]);
    // Each commit fills a span of the same shard.
    let value = "x".repeat(256 << 10);
    for request_id in 1..=300 {
        let request = create_put(request_id, &value);
        let token = cluster.simulation.send_request(GATEWAY, &request);
        cluster.wait_for_response::<commit::Request>(token).unwrap();
    }
    let tokens = Vec::from_iter((1..=300).map(|from| {
        let request = read_log::Request { from, limit: 1 };
        (from, cluster.simulation.send_request(GATEWAY, &request))
    }));
    for (from, token) in tokens {
        let page = cluster
            .wait_for_response::<read_log::Request>(token)
            .unwrap();
        assert_eq!(page.entries[0].request_id, from);
    }
}

/// A release before 0.3.0 had no archive either.
#[test]
fn the_commits_before_the_start_of_the_archive_are_retained_as_long_as_its_first() {
    let mut previous = Cluster::start(&[("retained_bytes", ParameterValue::Integer(20_000))]);
    previous.run_commits(20, |_| ());
    let mut cluster = Cluster::start(&[("log_retention", ParameterValue::Duration(10 * SECOND))]);
    cluster.expected = previous.expected;
    for (index, machine) in previous.simulation.machines.iter().enumerate() {
        cluster.simulation.kill_node(index);
        cluster.simulation.machines[index].replace_disk(machine.copy_disk());
    }
    // The client ids must differ from those of the previous cluster.
    let last_number = previous.simulation.allocate_number();
    while cluster.simulation.allocate_number() < last_number {}
    (0..=GATEWAY).for_each(|node_index| cluster.simulation.start_node(node_index));
    cluster.run_for(3 * SECOND);
    cluster.run_commits(300, |cluster| cluster.restart_replica(0, true));
    assert_eq!(cluster.verify_log(), 1);

    cluster.run_for(15 * SECOND);
    assert!(cluster.verify_log() > 250);
}

#[test]
fn the_gauge_of_the_first_position_includes_the_log_on_disk() {
    let mut cluster = Cluster::start(&[]);
    cluster.run_commits(300, |_| ());
    assert_eq!(cluster.verify_log(), 1);
    let leader = cluster.find_leader(2).unwrap();
    let gauges = cluster
        .simulation
        .get_node(leader)
        .get_status()
        .list_gauges();
    assert_eq!(gauges["global_log_first_position"], 1);
}

/// The later reader's wait for a slice times out, so it applies none. It then waits for the spans that the
/// earlier reader has requested, and the slice arrives in that time.
#[test]
fn a_page_has_the_entry_of_a_slice_that_arrives_while_the_archive_loads() {
    const COMMIT_COUNT: u64 = 3001;
    let wait_timeout = 50 * TICK;
    let mut cluster = Cluster::start(&[
        ("wait_timeout", ParameterValue::Duration(wait_timeout)),
        ("inbox_timeout", ParameterValue::Duration(SECOND)),
    ]);
    let commit_puts = |cluster: &mut Cluster, request_ids: Range<u64>| {
        for request_id in request_ids {
            let request = create_put(request_id, "value");
            cluster.simulation.send_request(GATEWAY, &request);
        }
        cluster.run_for(20 * TICK);
    };
    for start in (1..COMMIT_COUNT).step_by(100) {
        commit_puts(&mut cluster, start..start + 100);
        // Each second ends a span.
        cluster.run_for(SECOND);
    }
    cluster.run_for(2 * SECOND);

    let read = read_log::Request {
        from: 1,
        limit: 10_000,
    };
    cluster.withheld_senders = GATEWAY..GATEWAY + 1;
    cluster.simulation.send_request(GATEWAY, &read);
    cluster.run_for(20 * TICK);
    cluster.withheld_senders = GROUPS[2].clone();
    let earlier_query = std::mem::take(&mut cluster.withheld_messages);
    commit_puts(&mut cluster, COMMIT_COUNT..COMMIT_COUNT + 1);
    let token = cluster.simulation.send_request(GATEWAY, &read);
    cluster.run_for(wait_timeout);
    cluster.deliver_messages(earlier_query);
    cluster.run_for(10 * TICK);
    cluster.withheld_senders = 0..0;
    let slices = std::mem::take(&mut cluster.withheld_messages);
    cluster.deliver_messages(slices);
    let page = cluster.wait_for_response::<read_log::Request>(token);
    assert_eq!(page.unwrap().entries.len() as u64, COMMIT_COUNT);
}

/// Group 1 logs more than the limit of one shard, and less than that of two.
#[test]
fn the_log_of_a_shard_stays_within_the_size_limit_after_that_shard_has_left() {
    let mut cluster = Cluster::start(&[("retained_bytes", ParameterValue::Integer(1 << 20))]);
    let move_and_commit = |cluster: &mut Cluster, group, commit_count| {
        let request = move_shard::Request {
            shard: 0,
            group,
            epoch: None,
        };
        let token = cluster.simulation.send_request(GATEWAY, &request);
        (cluster.wait_for_response::<move_shard::Request>(token)).unwrap();
        cluster.run_for(SECOND);
        cluster.run_commits(commit_count, |_| ());
        cluster.run_for(2 * SECOND);
        cluster.read_page(u64::MAX).unwrap().first_position
    };
    assert_eq!(move_and_commit(&mut cluster, 1, 500), 1);
    assert_eq!(move_and_commit(&mut cluster, 0, 0), 1);
}

/// Returns the longest latency of the reads of a large value, while a log reader has four pages in flight.
fn measure_read_latency(is_reader_lagging: bool) -> Duration {
    /// The number of commits that fill a page.
    const PAGE_LENGTH: u64 = 16;

    // The rate that other readers leave on a saturated leader.
    let reply_rate = ("reply_bytes_per_second", ParameterValue::Integer(64 << 20));
    let mut cluster = Cluster::start(&[reply_rate]);
    let value = "x".repeat(256 << 10);
    for request_id in 1..=4 * PAGE_LENGTH {
        let request = create_put(request_id, &value);
        let token = cluster.simulation.send_request(GATEWAY, &request);
        cluster.wait_for_response::<commit::Request>(token).unwrap();
    }
    let start_position = 1 + if is_reader_lagging {
        0
    } else {
        4 * PAGE_LENGTH
    };
    let page_tokens = Vec::from_iter((0..4).map(|page_index| {
        let request = read_log::Request {
            from: start_position + page_index * PAGE_LENGTH,
            limit: PAGE_LENGTH as _,
        };
        cluster.simulation.send_request(GATEWAY, &request)
    }));
    let mut max_latency = Duration::ZERO;
    for token in page_tokens {
        while !cluster.simulation.responses.contains_key(&token) {
            let (keys, start_time) = (vec!["key".into()], cluster.simulation.now);
            let token = (cluster.simulation).send_request(GATEWAY, &read::Request { keys });
            cluster.wait_for_response::<read::Request>(token).unwrap();
            max_latency = max_latency.max(cluster.simulation.now - start_time);
        }
        let page = cluster.wait_for_response::<read_log::Request>(token);
        assert_eq!(page.unwrap().entries.is_empty(), !is_reader_lagging);
    }
    max_latency
}

/// An open bug: only the leader loads and sends the pages of the archive, within the `reply_bytes_per_second` of all
/// its readers. The simulation has no processor or disk time, so it shows a delay and no refusal.
#[test]
#[should_panic(expected = "the lagging reader has delayed a read")]
fn a_lagging_log_reader_delays_no_read_of_another_client() {
    let [control_latency, latency] = [false, true].map(measure_read_latency);
    assert!(
        latency <= 2 * control_latency,
        "the lagging reader has delayed a read from {control_latency:?} to {latency:?}"
    );
}
