//! What the checker explores and what must hold. `docs/reference/scenarios.md` is the manual.

mod linearizability;
mod monitors;
mod properties;
mod workload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use pavane_arguments::Suite;
use pavane_core::exposure::hide_exposure;
use pavane_core::host_call::{HostCall, HostCallEvent};
use pavane_core::{Call, GroupChange, NodeKind, ParameterValue, Parameters, Recovery};

pub use self::linearizability::SequentialModel;
pub use self::monitors::Observation;
pub(crate) use self::monitors::{Monitor, Occurrence};
pub use self::properties::NodeView;
pub(crate) use self::properties::{Goal, NodeInvariant, ViewCheck};
pub use self::workload::{Client, Setup, Target};
pub(crate) use self::workload::{EncodedRequest, SetupStep};
use crate::search::Engine;

/// A budget without a limit.
pub const UNLIMITED: usize = usize::MAX;

/// The index of the variant that keeps the nonces, the member names and the symmetry of the main search.
pub(crate) const SYMMETRIC_VARIANT_INDEX: u16 = u16::MAX;
/// Set in the index of a variant after the first if it has independent timing values too.
pub(crate) const INDEPENDENT_SAMPLES_BIT: u16 = 1 << 15;

/// The disk with which a node restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Everything that was synced.
    Intact,
    /// The same, and the node keeps its [`Recovery::continuity_id`], as after a restart without a reboot.
    Proven,
    /// Any earlier state of the disk, also from before the setup, with and without
    /// [`Recovery::has_lost_disk`].
    Old,
    /// Nothing.
    Empty,
    /// Nothing, on another machine, as after `pavane cluster move`. The old process keeps running.
    Replaced,
}

/// One group size, or several that each give a scenario.
pub struct Sizes(Vec<usize>);

impl From<usize> for Sizes {
    fn from(size: usize) -> Self {
        Self(vec![size])
    }
}

impl<const N: usize> From<[usize; N]> for Sizes {
    fn from(sizes: [usize; N]) -> Self {
        Self(sizes.into())
    }
}

impl From<Vec<usize>> for Sizes {
    fn from(sizes: Vec<usize>) -> Self {
        Self(sizes)
    }
}

impl From<std::ops::RangeInclusive<usize>> for Sizes {
    fn from(sizes: std::ops::RangeInclusive<usize>) -> Self {
        Self(sizes.collect())
    }
}

/// A value for [`Scenario::set_parameter`].
pub trait IntoParameter {
    /// Converts the value.
    fn into_parameter(self) -> ParameterValue;
}

macro_rules! implement_integer_parameter {
    ($($integer:ty),*) => {$(
        impl IntoParameter for $integer {
            fn into_parameter(self) -> ParameterValue {
                ParameterValue::Integer(self.try_into().expect("a parameter is not negative"))
            }
        }
    )*};
}

implement_integer_parameter!(u8, u16, u32, u64, usize, i32, i64);

impl IntoParameter for bool {
    fn into_parameter(self) -> ParameterValue {
        ParameterValue::Boolean(self)
    }
}

impl IntoParameter for Duration {
    fn into_parameter(self) -> ParameterValue {
        ParameterValue::Duration(self)
    }
}

#[derive(Clone)]
pub(crate) struct NodeGroups {
    pub kind: NodeKind,
    pub group_count: usize,
    pub sizes: Vec<usize>,
    /// Whether [`Scenario::add_groups`] has stated that the topology has groups of this size.
    pub is_stated: bool,
}

#[derive(Clone)]
pub(crate) struct Restarts {
    pub kind_name: String,
    pub limit: usize,
    pub is_per_node: bool,
    pub disks: Vec<Disk>,
}

type RecoveryMapping = Arc<dyn Fn(u32, Recovery) -> Vec<Recovery> + Send + Sync>;

/// Lists the encoding and the description of each possible result of a call.
type HostResults = Arc<dyn Fn(&HostCallEvent) -> Vec<(Vec<u8>, String)> + Send + Sync>;

/// The limits of a scenario, by name.
#[derive(Clone, Default)]
pub(crate) struct Limits {
    pub starts: Vec<(String, usize)>,
    pub other_starts: Option<usize>,
    pub other_timeouts: Option<usize>,
    /// The protocols whose timers and timeouts have the default limit 0.
    pub untimed_protocols: std::collections::BTreeSet<&'static str>,
    /// The procedures that no continuation starts.
    pub omitted_procedures: std::collections::BTreeSet<String>,
    /// Pairs of procedures of which the second does not start at a node while the first can.
    pub timer_orders: Vec<(String, String)>,
    pub timeouts: Option<usize>,
    pub procedure_timeouts: Vec<(String, usize)>,
    pub abandonments: Option<usize>,
    pub collections: Option<usize>,
    pub restarts: Vec<Restarts>,
    pub total_restarts: Option<usize>,
    /// By the name of the kind.
    pub permanent_failures: BTreeMap<String, usize>,
    pub duplicates: Option<usize>,
    pub losses: Option<usize>,
}

/// The `sometimes` properties and the sites that a search has reached.
#[derive(Clone, Default)]
pub(crate) struct Coverage {
    pub goals: crate::machine::GoalMask,
    pub sites: Vec<u64>,
}

/// Nodes, a workload, budgets and properties.
#[derive(Clone, Default)]
#[must_use]
pub struct Scenario {
    pub(crate) name: String,
    /// The name before a list of sizes was expanded.
    pub(crate) base_name: String,
    pub(crate) suite: Suite,
    pub(crate) engine: Option<Engine>,
    /// The number of schedules and the length of each.
    pub(crate) random_schedules: Option<(usize, usize)>,
    pub(crate) groups: Vec<NodeGroups>,
    pub(crate) unreplicated_kinds: Vec<String>,
    pub(crate) contracts: Vec<String>,
    pub(crate) parameters: Parameters,
    pub(crate) setup: Vec<SetupStep>,
    /// The invariants that apply only from the end of the setup.
    pub(crate) deferred_invariants: Vec<String>,
    pub(crate) clients: Vec<Client>,
    pub(crate) limits: Limits,
    pub(crate) drift_limit: Option<crate::system::DriftLimit>,
    /// By [`HostCall::NAME`].
    pub(crate) host_results: BTreeMap<&'static str, HostResults>,
    /// The argument of [`Self::map_recoveries`] for each kind.
    pub(crate) recovery_mappings: BTreeMap<String, RecoveryMapping>,
    /// The argument of [`Self::set_witnesses`] for each kind.
    pub(crate) witness_counts: BTreeMap<String, usize>,
    /// By the name of a kind, and the number of one of its groups.
    pub(crate) group_changes: BTreeMap<(String, usize), GroupChange>,
    pub(crate) node_invariants: Vec<NodeInvariant>,
    pub(crate) view_checks: Vec<ViewCheck>,
    pub(crate) monitors: Vec<Monitor>,
    pub(crate) goals: Vec<(String, Goal)>,
    pub(crate) waiting_procedures: Vec<String>,
    /// The properties and procedures that [`Self::allow_unexercised`] names.
    pub(crate) unexercised_names: Vec<String>,
    pub(crate) allows_deadlock: bool,
    pub(crate) has_archived_entries: bool,
    /// `None` requires the variants that the reads of the code need.
    pub(crate) required_variant_count: Option<u16>,
    pub(crate) sampled_protocols: &'static [&'static str],
    /// The variant that a machine runs, or 0 for the main search.
    pub(crate) variant_index: u16,
    /// The outcome that a machine takes at each step of the setup that has several.
    pub(crate) setup_choices: Vec<usize>,
    pub(crate) setup_members: crate::system::SetupMembers,
    /// Whether a new leader sends notices, in place of the default budget of timeouts.
    pub(crate) has_leader_notices: bool,
    /// What the searches from other ends of the setup have reached.
    pub(crate) earlier_coverage: Coverage,
    /// Whether the states hold no durations, because the engine runs no continuation, or a trace has none.
    pub(crate) omits_durations: bool,
    /// What a replay uses in their place.
    pub(crate) durations: Arc<crate::system::DurationTable>,
    /// See [`crate::search::Reductions::step_memo`].
    pub(crate) has_step_memo: bool,
    pub(crate) id_reductions: crate::system::IdReductions,
    #[cfg(test)]
    pub(crate) defect: Option<crate::system::Defect>,
    /// The procedures that [`Self::allow_refusals`] names.
    pub(crate) refusing_procedures: Vec<String>,
    /// Whether it is a part of a scenario that could not finish, and so need not exercise the properties.
    pub(crate) is_smaller_bound: bool,
    /// Replaces each greater limit of a budget, unless that is unlimited.
    pub(crate) budget_limit: Option<u16>,
    /// The number of states at which an optional search, such as that of a variant, stops.
    pub(crate) state_limit: Option<u64>,
    /// Whether the only frames that must end are the initiators which the collector would end.
    pub(crate) is_collector_probe: bool,
    /// The procedures that the fault-free continuation starts, if progress is required.
    pub(crate) fair_procedures: Option<Vec<String>>,
    pub(crate) are_all_procedures_fair: bool,
    pub(crate) progress_deadline: Option<std::time::Duration>,
}

impl Scenario {
    /// Creates a scenario of the quick suite without nodes or faults.
    pub fn new(name: impl Into<String>) -> Self {
        let name = name.into();
        Self {
            base_name: name.clone(),
            name,
            ..Self::default()
        }
    }

    /// Returns the name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Sets the first suite that runs the scenario.
    pub fn set_suite(mut self, suite: Suite) -> Self {
        self.suite = suite;
        self
    }

    /// Sets the engine that runs unless `--engine` names another.
    pub fn set_engine(mut self, engine: Engine) -> Self {
        self.engine = Some(engine);
        self
    }

    /// Runs `schedule_count` seeded random schedules of at most `step_limit` steps, not a search.
    pub fn set_random_schedules(mut self, schedule_count: usize, step_limit: usize) -> Self {
        self.random_schedules = Some((schedule_count, step_limit));
        self.set_engine(Engine::Random)
    }

    /// Adds one group of nodes. Several sizes expand to one scenario each, named `name-SIZE`. A kind
    /// without a replicated role needs [`Self::add_groups`] if its code reads its group.
    pub fn add_nodes(self, kind: NodeKind, size: impl Into<Sizes>) -> Self {
        self.push_groups(kind, 1, size.into(), false)
    }

    /// Adds `group_count` groups of nodes, like `count` and `replicas` in a topology.
    pub fn add_groups(self, kind: NodeKind, group_count: usize, size: impl Into<Sizes>) -> Self {
        self.push_groups(kind, group_count, size.into(), true)
    }

    /// Makes the last `count` nodes of each group of the kind witnesses, like `witnesses` in a topology.
    pub fn set_witnesses(mut self, kind_name: &str, count: usize) -> Self {
        self.witness_counts.insert(kind_name.to_owned(), count);
        self
    }

    /// Makes the group `number` of the kind one that was added to the cluster, is leaving, or is retired. All nodes know
    /// that from the start. The nodes of a retired group still run.
    pub fn set_group_change(mut self, kind_name: &str, number: usize, change: GroupChange) -> Self {
        (self.group_changes).insert((kind_name.to_owned(), number), change);
        self
    }

    fn push_groups(
        mut self,
        kind: NodeKind,
        group_count: usize,
        size: Sizes,
        is_stated: bool,
    ) -> Self {
        self.groups.push(NodeGroups {
            kind,
            group_count,
            sizes: size.0,
            is_stated,
        });
        self
    }

    /// Overrides the parameter `field` or `Role.field`.
    pub fn set_parameter(mut self, name: &str, value: impl IntoParameter) -> Self {
        self.parameters
            .0
            .insert(name.to_owned(), value.into_parameter());
        self
    }

    /// Runs the replicated role of the kind without the log. Each of its groups must have one node. A restart
    /// of that node is a failover, after which each deposed leader still runs. The default is 1 failover.
    pub fn run_unreplicated(mut self, kind_name: &str) -> Self {
        self.unreplicated_kinds.push(kind_name.to_owned());
        self.assume_contract(format!(
            "the log of `{kind_name}` makes its replicated role behave as one role that crashes \
             and restarts with its disk intact, in a higher term, beside its deposed leaders"
        ))
    }

    /// Marks the result as compositional: it relies on `contract`, which another scenario checks.
    pub fn assume_contract(mut self, contract: impl Into<String>) -> Self {
        self.contracts.push(contract.into());
        self
    }

    /// Appends a step to the deterministic prefix.
    pub fn add_setup(mut self, step: Setup) -> Self {
        self.setup.push(step.0);
        self
    }

    /// Applies the invariant `name` only from the end of the setup, which establishes it.
    pub fn defer_invariant(mut self, name: &str) -> Self {
        self.deferred_invariants.push(name.to_owned());
        self
    }

    /// Adds a client with one request.
    pub fn add_request<C: Call>(self, target: impl Into<Target>, request: C) -> Self {
        self.add_client(Client::new().send(target, request))
    }

    /// Adds a client. Clients are concurrent.
    pub fn add_client(mut self, client: Client) -> Self {
        self.clients.push(client);
        self
    }

    /// Bounds the starts of a timer or condition procedure. The default is 1 for a timer, and no limit for a condition.
    pub fn limit_starts(mut self, procedure: &str, limit: usize) -> Self {
        self.limits.starts.retain(|entry| entry.0 != procedure);
        self.limits.starts.push((procedure.to_owned(), limit));
        self.limits.omitted_procedures.remove(procedure);
        self
    }

    /// Bounds the starts of all timers that [`Self::limit_starts`] does not name, together. The result names those that never start.
    pub fn limit_other_starts(mut self, limit: usize) -> Self {
        self.limits.other_starts = Some(limit);
        self
    }

    /// Makes 0 the default limit of the timers and timeouts of `protocol`, which other scenarios check.
    pub fn omit_timers_in(mut self, protocol: &'static str) -> Self {
        self.limits.untimed_protocols.insert(protocol);
        self
    }

    /// Like `limit_starts(procedure, 0)`, but it does not start during a wait either. The result names this assumption.
    pub fn omit_procedure(self, procedure: &str) -> Self {
        let mut scenario = self.limit_starts(procedure, 0);
        (scenario.limits.omitted_procedures).insert(procedure.to_owned());
        scenario
    }

    /// Declares that, on each node, the deadline of the timer procedure `earlier` precedes that of
    /// `later`: `later` does not start while `earlier` can. The result names this assumption.
    pub fn order_timers(mut self, earlier: &str, later: &str) -> Self {
        self.limits
            .timer_orders
            .push((earlier.to_owned(), later.to_owned()));
        self.assume_contract(format!(
            "on each node, the deadline of `{earlier}` precedes that of `{later}`"
        ))
    }

    /// Fires timers only in the orders that real time allows, if the rate of each node's clock is within
    /// `1 ± rate_error` and a node handles an expired timer within `expiry_delay`. The result names this
    /// assumption. Messages still take any time. `docs/guide/time-and-io.md` lists the timers that this covers.
    pub fn limit_clock_drift(mut self, rate_error: f64, expiry_delay: Duration) -> Self {
        self.drift_limit = Some(crate::system::DriftLimit {
            rate_error,
            expiry_delay,
        });
        self.assume_contract(format!(
            "the rate of each clock is within 1 ± {rate_error}, and no pause delays an expired timer by more than {expiry_delay:?}"
        ))
    }

    /// Lets the host answer each call of `C` with any element of `list_results`, after any delay.
    pub fn set_host_results<C: HostCall>(
        mut self,
        list_results: impl Fn(&C) -> Vec<C::Output> + Send + Sync + 'static,
    ) -> Self {
        let encode_results = move |call: &HostCallEvent| {
            let arguments: C = call.decode_as().expect("the call has the name of `C`");
            let encode_result = |output| {
                let text =
                    hide_exposure(|| format!("the host answers {arguments:?} with {output:?}"));
                (pavane_core::encode(&output), text)
            };
            list_results(&arguments)
                .into_iter()
                .map(encode_result)
                .collect()
        };
        self.host_results.insert(C::NAME, Arc::new(encode_results));
        self
    }

    /// Bounds the timeouts of all procedures together.
    pub fn limit_timeouts(mut self, limit: usize) -> Self {
        self.limits.timeouts = Some(limit);
        self
    }

    /// Bounds the timeouts of one procedure. They also count toward the total, if one is set.
    pub fn limit_timeouts_in(mut self, procedure: &str, limit: usize) -> Self {
        self.limits
            .procedure_timeouts
            .retain(|entry| entry.0 != procedure);
        self.limits
            .procedure_timeouts
            .push((procedure.to_owned(), limit));
        self
    }

    /// Bounds the timeouts for which the scenario has no other budget. The default is 1. Unlike [`Self::limit_timeouts`],
    /// it leaves those that a change of leader expires.
    pub fn limit_other_timeouts(mut self, limit: usize) -> Self {
        self.limits.other_timeouts = Some(limit);
        self
    }

    /// Bounds the volatile frames that give up a receive without a timeout, because their peer is
    /// slower than `abandon_timeout`. The default is 1.
    pub fn limit_abandonments(mut self, limit: usize) -> Self {
        self.limits.abandonments = Some(limit);
        self
    }

    /// Bounds the sweeps of the collector of durable frames. The default is 1 if a sample of
    /// schedules leaves the initiator of an instance unreachable, and 0 otherwise.
    pub fn limit_collections(mut self, limit: usize) -> Self {
        self.limits.collections = Some(limit);
        self
    }

    /// Lets replicated roles read old entries of their logs in the main search, not only in its variants.
    pub fn allow_archived_entries(mut self) -> Self {
        self.has_archived_entries = true;
        self
    }

    /// Searches `count` variants whatever their size. Each has other boot nonces, independent timing
    /// values, archived entries and no symmetry. Only a small scenario gets further ones, so 0 accepts
    /// samples. By default, a pass needs every variant that the reads of the code call for.
    pub fn require_variants(mut self, count: u16) -> Self {
        self.required_variant_count = Some(count);
        self
    }

    /// Like `require_variants(0)`, unless the scenario has set a count. Both accept a sample of the members that a
    /// large setup chooses.
    pub fn allow_sampled_variants(mut self) -> Self {
        self.required_variant_count.get_or_insert(0);
        self
    }

    /// Requires no variant for the reads of the protocols with `names`, which other scenarios check.
    /// If that omits a variant, the result is compositional.
    pub fn allow_sampled_protocols(mut self, names: &'static [&'static str]) -> Self {
        self.sampled_protocols = names;
        self
    }

    /// Returns the number of the variant if each node has its own nonces and name, and otherwise 0.
    pub(crate) fn get_asymmetric_variant_index(&self) -> u16 {
        match self.variant_index {
            SYMMETRIC_VARIANT_INDEX => 0,
            index => index & !INDEPENDENT_SAMPLES_BIT,
        }
    }

    /// Whether the durations that one step reads vary independently.
    pub(crate) fn has_independent_samples(&self) -> bool {
        self.variant_index == 1 || self.variant_index & INDEPENDENT_SAMPLES_BIT != 0
    }

    /// Allows `limit` crashes in total among the nodes of the kind, each with one of `disks`.
    pub fn allow_restarts(self, kind_name: &str, limit: usize, disks: &[Disk]) -> Self {
        self.add_restarts(kind_name, limit, disks, false)
    }

    /// Allows `limit` crashes of each node of the kind, each with one of `disks`.
    pub fn allow_restarts_per_node(self, kind_name: &str, limit: usize, disks: &[Disk]) -> Self {
        self.add_restarts(kind_name, limit, disks, true)
    }

    /// Replaces the [`Recovery`] of each start of a node of the kind, to check what follows
    /// `pavane cluster accept-loss` or `restore`. `map_recovery` also gets the node's restart count. A
    /// restart explores every element of its result, and the first start takes the first.
    pub fn map_recoveries(
        mut self,
        kind_name: &str,
        map_recovery: impl Fn(u32, Recovery) -> Vec<Recovery> + Send + Sync + 'static,
    ) -> Self {
        self.recovery_mappings
            .insert(kind_name.to_owned(), Arc::new(map_recovery));
        self
    }

    /// Bounds the restarts and failovers of all kinds together. Each also counts toward the limit of its kind.
    pub fn limit_restarts(mut self, limit: usize) -> Self {
        self.limits.total_restarts = Some(limit);
        self
    }

    fn add_restarts(
        mut self,
        kind_name: &str,
        limit: usize,
        disks: &[Disk],
        is_per_node: bool,
    ) -> Self {
        let (kind_name, disks) = (kind_name.to_owned(), disks.to_vec());
        self.limits
            .restarts
            .retain(|restarts| restarts.kind_name != kind_name);
        self.limits.restarts.push(Restarts {
            kind_name,
            limit,
            is_per_node,
            disks,
        });
        self
    }

    /// Allows `limit` duplications or retransmissions of durable messages. The default is 1 if a
    /// node can restart with a disk that is not intact, and 0 otherwise.
    pub fn allow_duplicates(mut self, limit: usize) -> Self {
        self.limits.duplicates = Some(limit);
        self
    }

    /// Allows the network to drop `limit` messages. The default is 2 if a node can restart or
    /// `Node.backlog_bytes` is set, and 0 otherwise.
    pub fn allow_losses(mut self, limit: usize) -> Self {
        self.limits.losses = Some(limit);
        self
    }

    /// Lets frames of `procedure` remain at quiescence.
    pub fn allow_waiting_frames(mut self, procedure: &str) -> Self {
        self.waiting_procedures.push(procedure.to_owned());
        self
    }

    /// Turns off the checks for deadlocks, leaked frames and livelocks.
    pub fn allow_deadlock(mut self) -> Self {
        self.allows_deadlock = true;
        self
    }

    /// Lets the check pass although the invariant or monitor `name` never applies, or no node ever
    /// accepts a request of the procedure `name`.
    pub fn allow_unexercised(mut self, name: &str) -> Self {
        self.unexercised_names.push(name.to_owned());
        self
    }

    /// Returns the scenario of the second search that follows if a leader can change, for tests of the engines.
    #[doc(hidden)]
    pub fn enable_leader_notices(mut self) -> Self {
        self.has_leader_notices = true;
        self
    }

    /// Lets any refusal of a request of `procedure` count as progress, so that it is not retried.
    pub fn allow_refusals(mut self, procedure: &str) -> Self {
        self.refusing_procedures.push(procedure.to_owned());
        self
    }

    /// Requires that every request succeeds once faults stop and `procedures` start fairly. One that is
    /// refused, other than as `Invalid` or `Expired`, must succeed when it is retried.
    pub fn require_progress(mut self, procedures: &[&str]) -> Self {
        let names = procedures.iter().map(|&name| name.to_owned());
        self.fair_procedures.get_or_insert_default().extend(names);
        self
    }

    /// Like [`Self::require_progress`] with every timer and condition procedure, as on a cluster.
    pub fn require_progress_with_all_procedures(mut self) -> Self {
        self.are_all_procedures_fair = true;
        self.require_progress(&[])
    }

    /// Lets any `count` nodes of the kind die or be cut off for good, at any step, and requires progress
    /// from the others. A client retries at the remaining nodes of its target.
    pub fn allow_permanent_failures(mut self, kind_name: &str, count: usize) -> Self {
        self.limits
            .permanent_failures
            .insert(kind_name.to_owned(), count);
        self.require_progress(&[])
    }

    /// Sets the virtual time without progress that is a violation in a run whose states never repeat,
    /// as with growing terms. The default is 10 minutes.
    pub fn set_progress_deadline(mut self, deadline: std::time::Duration) -> Self {
        self.progress_deadline = Some(deadline);
        self
    }

    pub(crate) fn verify_sizes(&self) -> Result<(), String> {
        match self.groups.iter().find(|groups| groups.sizes.is_empty()) {
            Some(groups) => Err(format!(
                "scenario `{}` has an empty list of sizes for the kind `{}`",
                self.name, groups.kind.name
            )),
            None => Ok(()),
        }
    }

    /// Returns one scenario for each combination of sizes. A group without a size stays, and is invalid.
    pub fn expand_sizes(&self) -> Vec<Self> {
        let Some(index) = self.groups.iter().position(|groups| groups.sizes.len() > 1) else {
            return vec![self.clone()];
        };
        let fix_size = |&size: &usize| {
            let mut scenario = self.clone();
            scenario.name = format!("{}-{size}", self.name);
            scenario.groups[index].sizes = vec![size];
            scenario.expand_sizes()
        };
        self.groups[index].sizes.iter().flat_map(fix_size).collect()
    }
}
