//! Runs a program on production nodes, with simulated time, disks and network, until it has settled.

mod faults;
mod mechanisms;

pub use mechanisms::{Counts, Mechanism};

use crate::peer::{DELAY, Peer};
use crate::replication::lead;
use crate::services::report;
use mechanisms::Observer;
use pavane::{NodeKind, System};
use pavane_core::{Membership, Message, ParameterValue};
use pavane_semantics::program::NODE_COUNT;
use pavane_simulation::{Network, Simulation, TICK};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// The number of members of [`Peer`]. Member `m` runs on node `m`, or on nodes `2m` and `2m + 1`.
pub const MEMBER_COUNT: usize = NODE_COUNT as usize;

/// A cluster has settled once no frame has run for this long.
const SETTLING_TIME: Duration = Duration::from_secs(20);

/// The number of ticks with a running frame after which a run counts as a livelock.
const ACTIVE_TICK_LIMIT: usize = 5_000;

/// What a run consists of. Its schedule follows from `seed`.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The seed of latencies, choices and faults.
    pub seed: u64,
    /// The number of concurrent requests.
    pub client_count: usize,
    /// Whether each client then sends [`report`].
    pub has_reports: bool,
    /// Whether each member is a group of two replicas.
    pub is_replicated: bool,
    /// The number of crashes or failovers.
    pub restart_count: usize,
    /// Whether the network loses messages, and duplicates durable ones.
    pub is_lossy: bool,
    /// Whether a latency can exceed the timeouts of the programs.
    pub is_slow: bool,
    /// The parameter `Node.abandon_timeout`.
    pub abandon_timeout: Duration,
    /// Overrides of the limits of flow control.
    pub limits: Vec<(&'static str, u64)>,
    /// A planted bug: a crash loses the last synced record.
    pub loses_synced_record: bool,
    /// A planted bug: the network duplicates volatile messages.
    pub duplicates_volatile_messages: bool,
}

/// The request that a client sends next, or whose response it awaits.
struct Client {
    /// The result of `run`, once that request has ended.
    result: Option<Option<u32>>,
    /// The node index and the token of the request in progress.
    pending: Option<(usize, u64)>,
    is_finished: bool,
}

/// The nodes, the network and the clients of one run.
pub struct Cluster {
    /// How often each mechanism of the runtime acted.
    pub counts: Counts,
    /// [`Peer::list_entries`] of each deposed leader that added a record.
    pub deposed_entries: Vec<Vec<(u32, u32)>>,
    plan: Plan,
    simulation: Simulation,
    /// Each message with the index of the node that sent it.
    network: Network<(usize, Message)>,
    random: ChaCha8Rng,
    /// By member, the index of the node that last became its leader.
    leaders: Vec<usize>,
    clients: Vec<Client>,
    /// By node index.
    observers: Vec<Observer>,
    /// The number of ticks in which a frame ran, and the time of the last.
    active_tick_count: usize,
    last_activity_time: Duration,
    /// The values of `active_tick_count` at which the remaining restarts are due, the greatest first.
    restart_ticks: Vec<usize>,
}

impl Cluster {
    /// Runs `plan`. `kinds` holds `peer` and, for a replicated plan, `replica` and `majority`.
    ///
    /// # Panics
    /// If a node does, or the cluster does not settle.
    pub fn run_plan(system: &System, kinds: &[NodeKind], plan: &Plan) -> Self {
        let mut cluster = Self::start(system, kinds, plan);
        loop {
            cluster.run_tick();
            assert!(
                cluster.active_tick_count < ACTIVE_TICK_LIMIT,
                "frames still run after {ACTIVE_TICK_LIMIT} ticks of {plan:?}"
            );
            let deadlines = [
                cluster.simulation.get_next_deadline(),
                cluster.network.get_next_deadline(),
            ];
            let deadline = deadlines.into_iter().flatten().min();
            let next_tick = cluster.simulation.now + TICK;
            match deadline.filter(|&time| time < cluster.last_activity_time + SETTLING_TIME) {
                Some(time) => cluster.simulation.set_time(time.max(next_tick)),
                None if cluster.restart_ticks.is_empty() => return cluster,
                None => cluster.restart_member(),
            }
        }
    }

    fn start(system: &System, kinds: &[NodeKind], plan: &Plan) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(plan.seed);
        let group_size = 1 + usize::from(plan.is_replicated);
        let mut groups = vec![(&kinds[group_size - 1], group_size); MEMBER_COUNT];
        groups.extend(plan.is_replicated.then(|| (&kinds[2], 1)));
        let sizes = Vec::from_iter(groups.iter().map(|&(kind, size)| (kind.name, size)));
        let membership = Membership::new(system, &sizes).expect("the system has these kinds");
        let checkpoint_bytes = *[1, 256, 1 << 20]
            .choose(&mut random)
            .expect("there are sizes");
        let integers = [
            ("Node.checkpoint_bytes", checkpoint_bytes),
            ("Node.checkpoint_chunk_bytes", 32),
        ];
        let integers = integers.iter().chain(&plan.limits);
        let durations = [
            ("Node.abandon_timeout", plan.abandon_timeout),
            ("Node.retransmit_interval", DELAY / 2),
        ];
        let parameters = integers
            .map(|&(name, value)| (name, ParameterValue::Integer(value)))
            .chain(durations.map(|(name, value)| (name, ParameterValue::Duration(value))));
        let get_kind = |node_index: usize| groups[node_index / group_size].0.clone();
        let mut simulation = Simulation::start(
            membership,
            get_kind,
            parameters,
            random.random::<u32>().into(),
        );
        for machine in &mut simulation.machines {
            machine.sync_latency =
                TICK * *[0, 5, 50].choose(&mut random).expect("there are latencies");
            machine
                .node
                .as_mut()
                .expect("the node runs")
                .set_tracing(true);
        }
        let mut restart_ticks = Vec::from_iter((0..plan.restart_count).map(|_| {
            random
                .random_range(0..18_usize)
                .saturating_sub(3 * (group_size - 1))
        }));
        restart_ticks.sort_by(|left, right| right.cmp(left));
        let create_client = |_| Client {
            result: None,
            pending: None,
            is_finished: false,
        };
        let mut cluster = Self {
            counts: Counts::default(),
            deposed_entries: Vec::new(),
            plan: plan.clone(),
            network: Network::default(),
            random,
            leaders: (0..MEMBER_COUNT)
                .map(|member| member * group_size)
                .collect(),
            clients: (0..plan.client_count).map(create_client).collect(),
            observers: vec![Observer::default(); MEMBER_COUNT * group_size],
            simulation,
            active_tick_count: 0,
            last_activity_time: Duration::ZERO,
            restart_ticks,
        };
        if plan.is_replicated {
            (0..MEMBER_COUNT).for_each(|member| cluster.start_term(member));
        }
        cluster
    }

    fn start_term(&mut self, member: usize) {
        let request = lead::Request {
            group_index: member as u32,
        };
        self.simulation.send_request(self.leaders[member], &request);
    }

    fn is_serving(&self, node_index: usize) -> bool {
        let node = self.simulation.machines[node_index].node.as_ref();
        !self.plan.is_replicated || node.is_some_and(|node| node.get_leadership().is_some())
    }

    fn run_tick(&mut self) {
        while let Some((sender, message)) = self.network.take_arrival(self.simulation.now) {
            self.deliver_message(sender, message);
        }
        for (sender, message) in self.simulation.run_machines() {
            self.send_message(sender, message);
        }
        (0..self.observers.len()).for_each(|node_index| self.observe_node(node_index));
        // The delay lets a restart fall before, during or after a sync.
        if self
            .restart_ticks
            .last()
            .is_some_and(|&tick| tick <= self.active_tick_count)
            && self.leaders.iter().all(|&leader| self.is_serving(leader))
            && self.random.random_bool(0.5)
        {
            self.restart_member();
        }
        self.run_clients();
    }

    fn run_clients(&mut self) {
        let (leader, is_serving) = (self.leaders[0], self.is_serving(self.leaders[0]));
        for client in &mut self.clients {
            let token = client.pending.map(|pending| pending.1);
            if let Some(result) = token.and_then(|token| self.simulation.responses.remove(&token)) {
                let response = result
                    .ok()
                    .and_then(|payload| pavane::decode(&payload).ok());
                client.end_request(response, &self.plan);
            }
            if is_serving && client.pending.is_none() && !client.is_finished {
                let token = match client.result {
                    None => self.simulation.send_payload(leader, "run", &[]),
                    Some(response) => self
                        .simulation
                        .send_request(leader, &report::Request { response }),
                };
                client.pending = Some((leader, token));
            }
        }
    }

    /// Returns the state of `member`.
    pub fn get_peer(&mut self, member: usize) -> &Peer {
        let peer = self.simulation.get_node(self.leaders[member]).get_role();
        peer.expect("the node hosts the role")
    }

    /// Returns the response that the first client got.
    pub fn get_response(&self) -> Option<u32> {
        self.clients[0].result.flatten()
    }

    /// Returns whether a request was neither answered nor refused.
    pub fn has_pending_request(&self) -> bool {
        self.clients.iter().any(|client| !client.is_finished)
    }

    /// Describes each frame, tombstone and mailbox that remains, and each node that still retransmits.
    pub fn list_leaks(&self) -> Vec<String> {
        let mut leaks = Vec::new();
        for node in self
            .simulation
            .machines
            .iter()
            .flat_map(|machine| &machine.node)
        {
            let frames = node.list_frames();
            leaks.extend(
                frames.map(|status| {
                    format!("{} {:?} {:?}", status.part.name, status.id, status.frame)
                }),
            );
            leaks.extend(node.has_durable_work().then(|| "durable work".into()));
        }
        leaks
    }
}

impl Client {
    fn end_request(&mut self, response: Option<u32>, plan: &Plan) {
        self.is_finished = self.result.is_some() || !plan.has_reports;
        self.result.get_or_insert(response);
        self.pending = None;
    }
}
