//! The store on the replicated log: when a leader's process dies, no request waits for a timeout.

use crate::{add_condition, create_put};
use metastore::{CommitResponse, Key, commit, describe_system, nodes, read};
use pavane_core::{Input, Member, Membership, Message, Setup};
use pavane_simulation::Simulation;
use rand::{Rng, SeedableRng, seq::index::sample};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, ops::Range, time::Duration};

const SHARD: usize = 0;
const SEQUENCER: usize = 2;
const GATEWAY: usize = 9;
const KEY_COUNT: usize = 600;
const MAX_LATENCY: Duration = Duration::from_millis(250);

fn list_replicas(group: usize) -> Range<usize> {
    3 * group..3 * group + 3
}

/// Routes messages as the runtime does: those to a group without a leader are held for the next one.
struct Cluster {
    simulation: Simulation,
    random: ChaCha8Rng,
    leaders: [Option<usize>; 3],
    /// For each group, with the index of the sender.
    held_messages: [Vec<(usize, Message)>; 3],
    /// The start time of each running request by its token, and the request if it is a commit.
    requests: BTreeMap<u64, (Duration, Option<commit::Request>)>,
    versions: BTreeMap<Key, u64>,
    max_latency: Duration,
}

impl Cluster {
    fn start(seed: u64) -> Self {
        let groups = [("shard", 3), ("shard", 3), ("sequencer", 3), ("gateway", 1)];
        let membership = Membership::new(&describe_system(), &groups).unwrap();
        let create_kind = move |node_index: usize| match groups[node_index / 3].0 {
            "shard" => nodes::shard(),
            "sequencer" => nodes::sequencer(),
            _ => nodes::gateway(),
        };
        let mut cluster = Self {
            simulation: Simulation::start(membership, create_kind, [], seed),
            random: ChaCha8Rng::seed_from_u64(seed),
            leaders: Default::default(),
            held_messages: Default::default(),
            requests: BTreeMap::new(),
            versions: BTreeMap::new(),
            max_latency: Duration::ZERO,
        };
        for index in 0..GATEWAY {
            cluster.simulation.machines[index].rank = Some(index as u32 % 3);
            cluster
                .simulation
                .get_node(index)
                .configure(Setup::Rank(index as u32 % 3));
        }
        cluster.run_tick();
        while cluster
            .simulation
            .get_node(GATEWAY)
            .get_status()
            .get_problem()
            .is_some()
        {
            cluster.run_tick();
        }
        cluster
    }

    fn kill_leader(&mut self, group: usize) {
        let leader = self.leaders[group].take().unwrap();
        self.simulation.kill_node(leader);
        self.hold_group(group, true);
        // The end of a connection follows the messages that it has carried.
        self.run_tick();
        for index in list_replicas(group).filter(|&index| index != leader) {
            self.simulation
                .get_node(index)
                .handle_input(Input::Disconnection(leader));
        }
    }

    fn hold_group(&mut self, group: usize, is_held: bool) {
        (self.simulation.get_node(GATEWAY)).handle_input(Input::GroupHold {
            group_index: group,
            is_held,
        });
    }

    fn announce_leader(&mut self, group: usize) {
        let machines = &mut self.simulation.machines;
        let leader = list_replicas(group).find(|&index| {
            (machines[index].node.as_ref()).is_some_and(|node| node.get_leadership().is_some())
        });
        if std::mem::replace(&mut self.leaders[group], leader) != leader
            && let Some(leader) = leader
        {
            let messages = std::mem::take(&mut self.held_messages[group]);
            for (index, machine) in machines.iter_mut().enumerate() {
                let own_messages = messages.iter().filter(|entry| entry.0 == index);
                let headers = Vec::from_iter(own_messages.map(|entry| entry.1.header.clone()));
                if let Some(node) = &mut machine.node {
                    node.handle_input(Input::LeaderChange {
                        group: Member::from_group(group),
                        delivered_headers: &headers,
                    });
                }
            }
            (machines[leader].inbox).extend(messages.into_iter().map(|entry| entry.1));
            self.hold_group(group, false);
        }
    }

    fn run_tick(&mut self) {
        assert!(
            self.simulation.now < Duration::from_secs(30),
            "the cluster does not answer"
        );
        self.simulation.advance_clock();
        for (sender, message) in self.simulation.run_machines() {
            let member = message.header.receiver;
            let group = member.get_group_index();
            match group.map_or(member.get_node_index(), |group| self.leaders[group]) {
                Some(index) => self.simulation.machines[index].inbox.push_back(message),
                None => self.held_messages[group.unwrap()].push((sender, message)),
            }
        }
        (0..self.leaders.len()).for_each(|group| self.announce_leader(group));
        while let Some(&token) = self.simulation.responses.keys().next() {
            self.record_response(token);
        }
    }

    fn record_response(&mut self, token: u64) {
        let (start_time, request) = self.requests.remove(&token).unwrap();
        self.max_latency = self.max_latency.max(self.simulation.now - start_time);
        let Some(request) = request else {
            let response = self.simulation.take_response::<read::Request>(token);
            return assert!(matches!(response, Some(Ok(_))), "{response:?}");
        };
        let response = self.simulation.take_response::<commit::Request>(token);
        if let CommitResponse::Committed { version, .. } = response.unwrap().unwrap() {
            (self.versions).extend(request.writes.into_iter().map(|write| (write.key, version)));
        }
    }

    /// Sends a read, or a commit of up to `max_key_count` keys, which may have conditions.
    fn send_request(&mut self, max_key_count: usize) {
        let key_count = self.random.random_range(1..=max_key_count);
        let indices = sample(&mut self.random, KEY_COUNT, key_count);
        let keys = Vec::from_iter(indices.iter().map(|index| index.to_string()));
        let request = self.random.random_bool(0.75).then(|| {
            let writes = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "value")));
            let mut request = create_put(self.simulation.allocate_number(), &writes);
            if self.random.random_bool(0.5) {
                for key in keys.iter().map(|key| Key::from(key.as_str())) {
                    let version = self.versions.get(&key).copied();
                    request = add_condition(request, key, version);
                }
            }
            request
        });
        let keys = vec![keys[0].as_str().into()];
        let token = match &request {
            Some(request) => self.simulation.send_request(GATEWAY, request),
            None => self
                .simulation
                .send_request(GATEWAY, &read::Request { keys }),
        };
        self.requests.insert(token, (self.simulation.now, request));
    }

    fn run_load(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            (0..2).for_each(|_| self.send_request(2));
            self.run_tick();
        }
    }
}

/// Calls `run_trial` with a new cluster and each seed, and then waits for all responses.
fn assert_latency_is_bounded(run_trial: impl Fn(&mut Cluster, u64)) {
    let latencies = Vec::from_iter((0..24).map(|seed| {
        let mut cluster = Cluster::start(seed);
        run_trial(&mut cluster, seed);
        while !cluster.requests.is_empty() {
            cluster.run_tick();
        }
        cluster.max_latency
    }));
    println!("the worst latency of each seed: {latencies:?}");
    assert!(latencies.iter().all(|&latency| latency <= MAX_LATENCY));
}

fn assert_loaded_latency_is_bounded(group: usize) {
    assert_latency_is_bounded(|cluster, _| {
        cluster.run_load(100);
        cluster.kill_leader(group);
        cluster.run_load(300);
    });
}

/// No later cut or report replaces a lost one.
fn assert_idle_latency_is_bounded(group: usize) {
    assert_latency_is_bounded(|cluster, seed| {
        (0..4).for_each(|_| cluster.send_request(1 + seed as usize % 2));
        (0..seed / 2).for_each(|_| cluster.run_tick());
        cluster.kill_leader(group);
    });
}

#[test]
fn loaded_shard_fails_over_without_a_timeout() {
    assert_loaded_latency_is_bounded(SHARD);
}

#[test]
fn loaded_sequencer_fails_over_without_a_timeout() {
    assert_loaded_latency_is_bounded(SEQUENCER);
}

#[test]
fn idle_shard_fails_over_without_a_timeout() {
    assert_idle_latency_is_bounded(SHARD);
}

#[test]
fn idle_sequencer_fails_over_without_a_timeout() {
    assert_idle_latency_is_bounded(SEQUENCER);
}
