//! Runs a program on production nodes, with simulated time, disks and network, until it has settled.

mod clients;
mod faults;
mod hints;
mod mechanisms;

pub use mechanisms::{Counts, Mechanism};

use crate::peer::{DELAY, Peer};
use crate::replication::lead;
use clients::Client;
use mechanisms::Observer;
use pavane::{NodeKind, System};
use pavane_checker::prelude::Disk;
use pavane_core::{Membership, Message, ParameterValue, Setup};
use pavane_semantics::program::NODE_COUNT;
use pavane_simulation::{Network, Records, Simulation, TICK};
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
    /// Whether each client then sends `report`.
    pub has_reports: bool,
    /// Whether each member is a group of two replicas.
    pub is_replicated: bool,
    /// The number of crashes or failovers.
    pub restart_count: usize,
    /// The disk after a crash, if it is not intact. The plan must not be replicated.
    pub disk_fault: Option<Disk>,
    /// Whether the nodes get varying hints.
    pub has_hints: bool,
    /// Whether the program defers its responses.
    pub has_responders: bool,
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

/// The nodes, the network and the clients of one run.
pub struct Cluster {
    /// How often each mechanism of the runtime acted.
    pub counts: Counts,
    /// [`Peer::list_entries`] of each deposed leader that added a record.
    pub deposed_entries: Vec<Vec<(u32, u32)>>,
    /// [`Peer::list_entries`] of each node just before a fault of its disk.
    pub lost_entries: Vec<Vec<(u32, u32)>>,
    /// By node index, the distinct earlier states of the disk, if the plan restores one.
    backups: Vec<Vec<Records>>,
    /// The indices of the nodes whose disk had a fault.
    reverted_nodes: Vec<usize>,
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
            let wake_times = (cluster.clients.iter().map(|client| client.wake_time))
                .chain(plan.has_hints.then_some(hints::HOLD_PERIOD))
                .filter(|&time| time > cluster.simulation.now);
            let deadline = deadlines.into_iter().flatten().chain(wake_times).min();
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
        let mut groups = vec![(&kinds[0], MEMBER_COUNT)];
        if plan.is_replicated {
            groups = vec![(&kinds[1], group_size); MEMBER_COUNT];
            groups.push((&kinds[2], 1));
        }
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
        let get_kind = |node_index: usize| groups[node_index / groups[0].1].0.clone();
        let mut simulation = Simulation::start(
            membership,
            get_kind,
            parameters,
            random.random::<u32>().into(),
        );
        for machine in &mut simulation.machines {
            machine.sync_latency =
                TICK * *[0, 5, 50].choose(&mut random).expect("there are latencies");
            // With `run_unreplicated`, the checker's groups have one node.
            let rank_count = if plan.is_replicated { 1 } else { NODE_COUNT };
            machine.rank = (plan.has_hints && random.random_bool(0.7))
                .then(|| random.random_range(0..rank_count));
            let node = machine.node.as_mut().expect("the node runs");
            node.set_tracing(true);
            if let Some(rank) = machine.rank {
                node.configure(Setup::Rank(rank));
            }
        }
        let mut restart_ticks = Vec::from_iter((0..plan.restart_count).map(|_| {
            random
                .random_range(0..18_usize)
                .saturating_sub(3 * (group_size - 1))
        }));
        restart_ticks.sort_by(|left, right| right.cmp(left));
        let mut cluster = Self {
            counts: Counts::default(),
            deposed_entries: Vec::new(),
            lost_entries: Vec::new(),
            backups: vec![Vec::new(); MEMBER_COUNT],
            reverted_nodes: Vec::new(),
            plan: plan.clone(),
            network: Network::default(),
            random,
            leaders: (0..MEMBER_COUNT)
                .map(|member| member * group_size)
                .collect(),
            clients: vec![Client::default(); plan.client_count],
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
        if self.plan.has_hints {
            (0..self.observers.len()).for_each(|node_index| self.vary_hints(node_index));
        }
        if self.plan.disk_fault == Some(Disk::Old) && !self.restart_ticks.is_empty() {
            for (backups, machine) in self.backups.iter_mut().zip(&self.simulation.machines) {
                backups.push(machine.copy_disk());
                backups.dedup();
            }
        }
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

    /// Returns the state of `member`.
    pub fn get_peer(&mut self, member: usize) -> &Peer {
        let peer = self.simulation.get_node(self.leaders[member]).get_role();
        peer.expect("the node hosts the role")
    }

    /// Lists the response that each client got.
    pub fn list_responses(&self) -> Vec<Option<u32>> {
        Vec::from_iter(self.clients.iter().map(|client| client.result.flatten()))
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
            leaks.extend(
                node.get_status()
                    .has_durable_work()
                    .then(|| "durable work".into()),
            );
        }
        leaks
    }
}
