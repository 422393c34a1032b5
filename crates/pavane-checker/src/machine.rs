//! The interface between a system under test and the engines: bytes in, bytes out.
//!
//! A system is a set of nodes, a multiset of messages in flight, shared budgets and one observer
//! that folds events. Clients are not nodes: a request is a message, and the step that answers it
//! sends the client's next one. Every method is a pure function.

mod frames;
mod timers;

use std::time::Duration;

pub use self::frames::{Content, ContentPart, FrameTimers, Keepalives, MessageAddress};
pub use self::timers::{ArmedTimers, InterruptibleFrame, NodeTimers, TimerInfo, TimerKind};
use crate::violation::Violation;

/// The number of budgets that can have a limit above zero. They come first in [`Layout::budgets`].
pub const COUNTED_BUDGET_LIMIT: usize = 16;

/// A set of indices into [`Layout::budgets`]. A step spends one unit of each.
pub type BudgetMask = u64;

/// A set of indices into [`Layout::goals`].
pub type GoalMask = u64;

/// A set of the clusters on which a fault-free continuation runs. Bit 0 is the one in which a node's
/// rank is its index in its group, and bit 1 the one without a placement.
pub type PlacementMask = u8;

/// Both bits of a [`PlacementMask`].
pub const ALL_PLACEMENTS: PlacementMask = 0b11;

/// A further bit of a [`PlacementMask`], for the clusters that measure no delay and no load.
pub const IDLE_CLUSTER: PlacementMask = 0b100;

/// What is constant during an exploration.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// The nodes, by index.
    pub nodes: Vec<NodeLayout>,
    /// At most 64 shared budgets.
    pub budgets: Vec<Budget>,
    /// The names of at most 64 `sometimes` properties.
    pub goals: Vec<String>,
    /// The properties over views, in the order of [`StateInfo::views`].
    pub view_properties: Vec<ViewProperty>,
    /// Whether deadlocks, leaked frames and livelocks are violations.
    pub checks_quiescence: bool,
    /// Whether requests must be answered even if a budget cut a procedure off.
    pub requires_progress: bool,
    /// The virtual time without progress that is a violation although the run does not repeat itself.
    pub progress_deadline: Option<Duration>,
    /// The budgets of the timer procedures that the scenario does not limit itself.
    pub default_start_budgets: BudgetMask,
    /// Whether [`Machine::can_timer_expire`] restricts the actions.
    pub has_clock: bool,
    /// Whether a state can have [`NodeTimers::interruptible_frames`].
    pub tracks_interruptions: bool,
}

impl Layout {
    /// Returns whether the pair invariant `property` relates the nodes `left` and `right`.
    #[inline]
    pub(crate) fn is_constrained_pair(&self, property: usize, left: usize, right: usize) -> bool {
        left != right
            && (self.view_properties[property].kind == ViewPropertyKind::Pair
                || self.nodes[left].group == self.nodes[right].group)
    }
}

/// One node of a [`Layout`].
#[derive(Clone, Debug, Default)]
pub struct NodeLayout {
    /// The name in traces.
    pub name: String,
    /// The index of the node's group, unique across kinds.
    pub group: usize,
    /// Nodes of one class are interchangeable. `None` excludes the node from symmetry.
    pub symmetry_class: Option<usize>,
    /// The class of a node of an `ordered` family, which holds only while no code reads its index.
    pub indexed_class: Option<usize>,
}

/// A limit on the number of steps of one kind in an execution.
#[derive(Clone, Debug)]
pub struct Budget {
    /// The name in reports.
    pub name: String,
    /// The largest number of steps.
    pub limit: u16,
}

/// A predicate over the views of several nodes.
#[derive(Clone, Debug)]
pub struct ViewProperty {
    /// The name in reports.
    pub name: String,
    /// The views that the predicate receives and what its result means.
    pub kind: ViewPropertyKind,
}

/// How a [`ViewProperty`] is evaluated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewPropertyKind {
    /// An invariant over each ordered pair of distinct nodes.
    Pair,
    /// An invariant over each ordered pair of distinct nodes of one group.
    GroupPair,
    /// An invariant over all views.
    Global,
    /// A `sometimes` property over all views, with its index in [`Layout::goals`].
    Goal(usize),
    /// A predicate over all views that the fault-free continuation must reach.
    Progress,
}

impl ViewPropertyKind {
    /// Returns whether the predicate receives the views of two nodes.
    pub fn is_pairwise(self) -> bool {
        matches!(self, Self::Pair | Self::GroupPair)
    }
}

/// The encoded state in which an exploration begins.
#[derive(Clone, Debug, Default)]
pub struct InitialState {
    /// The state of each node.
    pub nodes: Vec<Vec<u8>>,
    /// The messages in flight.
    pub messages: Vec<Vec<u8>>,
    /// The state of the observer.
    pub observer: Vec<u8>,
    /// The coverage sites that the start of the nodes and the setup reached.
    pub sites: Vec<u64>,
    /// The `sometimes` properties that those steps satisfy.
    pub goals: GoalMask,
    /// The events that the observer has read.
    pub events: Vec<Vec<u8>>,
}

/// The cause of a step that needs no message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ActionKind {
    /// Happens eventually: a woken frame, a `yield`, an unbudgeted condition procedure.
    Internal,
    /// The start of a timer procedure or of a budgeted condition procedure.
    Start {
        /// Whether the fault-free continuation starts it.
        is_fair: bool,
    },
    /// A start or wake that may never happen, because it needs a certain rank or a flag of a fault,
    /// or stands for any number of starts.
    Hinted,
    /// A timeout of a frame.
    Timeout,
    /// A volatile frame gives up a receive.
    Abandon,
    /// The start of a sweep for unreachable durable frames.
    Collect,
    /// A crash and restart with an intact or empty disk, or a permanent failure.
    Restart,
    /// Leaves the roles unchanged and outputs one [`MessageKind::Restore`] with the current disk.
    /// Its change of the state can only disable further backups.
    Backup,
}

/// A step that a node can take without a message, if the budgets allow it.
#[derive(Clone, Debug)]
pub struct ActionInfo {
    /// The cause.
    pub kind: ActionKind,
    /// The budgets that it spends.
    pub budgets: BudgetMask,
    /// The gather whose replies the step can read; see [`Outcome::is_partial`].
    pub gather: Option<u64>,
}

/// What the engines need to know about one state of one node.
#[derive(Clone, Debug, Default)]
pub struct StateInfo {
    /// The actions, in an order that depends only on the state.
    pub actions: Vec<ActionInfo>,
    /// The node's view for each of [`Layout::view_properties`].
    pub views: Vec<Option<Vec<u8>>>,
    /// The `sometimes` properties that this state satisfies.
    pub goals: GoalMask,
    /// The property that this state violates by itself.
    pub violation: Option<Violation>,
    /// The number of requests that the node accepted and has not answered.
    pub pending_request_count: usize,
    /// Descriptions of the frames that must not remain at quiescence.
    pub frames: Vec<String>,
}

/// The purpose of a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MessageKind {
    /// Protocol traffic between two nodes. Only this kind counts as in flight.
    #[default]
    Network,
    /// A message of a node to itself, an acknowledgement or a retransmission.
    Uncounted,
    /// A client request.
    Request,
    /// A request that its client has given up. Its delivery need never happen.
    LateRequest,
    /// An earlier disk of the destination. Its delivery is a restart, and need never happen.
    Restore,
    /// Any number of copies of a message. Its delivery sends it again, and need never happen.
    Unlimited,
}

impl MessageKind {
    /// Returns whether a client has sent the message.
    pub fn is_request(self) -> bool {
        matches!(self, Self::Request | Self::LateRequest)
    }

    /// Returns whether a state with such a message in flight can be quiescent.
    pub fn is_optional(self) -> bool {
        matches!(self, Self::LateRequest | Self::Restore | Self::Unlimited)
    }
}

/// What the engines need to know about one message.
#[derive(Clone, Debug, Default)]
pub struct MessageInfo {
    /// The purpose.
    pub kind: MessageKind,
    /// The nodes of which exactly one can receive it.
    pub destinations: Vec<usize>,
    /// The gather at the destination that it replies to; see [`Outcome::is_partial`].
    pub gather: Option<u64>,
    /// The budgets that its loss spends, or `None` if it cannot be lost.
    pub loss_budgets: Option<BudgetMask>,
    /// The budgets that its duplication spends, or `None` if it cannot be duplicated.
    pub duplicate_budgets: Option<BudgetMask>,
}

/// Whether a node can receive a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It can now.
    Ready,
    /// It cannot now, but possibly in a later state.
    Later,
    /// It cannot in any state that is reachable from this one.
    Never,
}

/// The cause of a step at one node.
#[derive(Clone, Copy, Debug)]
pub enum NodeInput<'a> {
    /// An index into [`StateInfo::actions`].
    Action(usize),
    /// A message that is [`Readiness::Ready`].
    Message(&'a [u8]),
}

/// One possible result of a step.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The next state of the node.
    pub state: Vec<u8>,
    /// The lengths of the parts with which `state` ends, if the machine has such parts.
    pub segment_lengths: pavane_core::SegmentLengths,
    /// The messages that the step sent.
    pub messages: Vec<Vec<u8>>,
    /// The events that the observer reads, in order.
    pub events: Vec<Vec<u8>>,
    /// The `sometimes` properties that the step satisfies.
    pub goals: GoalMask,
    /// The failure of the step. The other fields are then meaningless.
    pub violation: Option<Violation>,
    /// The step only stored a reply in the gather [`MessageInfo::gather`]. It commutes with every
    /// step of the node that belongs to another gather or to none, and with other partial steps.
    pub is_partial: bool,
    /// Whether the outcome can depend on who sent the replies of a map gather. An outcome that
    /// [`Self::is_partial`] stores them in any case.
    pub reads_senders: bool,
    /// The placements under which a node without faults never has this outcome.
    pub excluded_placements: PlacementMask,
    /// The coverage sites that the step reached.
    pub sites: Vec<u64>,
    /// What a trace prints besides the messages and the state changes.
    pub notes: Vec<String>,
    /// What each frame did, if the machine traces that.
    pub activities: Vec<pavane_core::Activity>,
}

/// The means by which a step can tell that a frame has ended or that its node has restarted.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct ObservedFeatures {
    /// Code has read its boot nonce, its recovery or its term.
    pub has_nonces: bool,
    /// A request was refused as overloaded, as at the `limit` of its procedure.
    pub has_limits: bool,
}

impl ObservedFeatures {
    /// Returns the features of both.
    pub fn unite(self, other: Self) -> Self {
        Self {
            has_nonces: self.has_nonces || other.has_nonces,
            has_limits: self.has_limits || other.has_limits,
        }
    }
}

/// The result of showing one event to the observer.
#[derive(Clone, Debug, Default)]
pub struct ObserverOutcome {
    /// The next state of the observer.
    pub observer: Vec<u8>,
    /// The property that the event violates.
    pub violation: Option<Violation>,
}

/// An encoded value that can contain node ids.
#[derive(Clone, Copy, Debug)]
pub enum Item<'a> {
    /// The state of the node with this index.
    State(usize, &'a [u8]),
    /// A message.
    Message(&'a [u8]),
    /// An event.
    Event(&'a [u8]),
    /// The state of the observer.
    Observer(&'a [u8]),
}

impl<'a> Item<'a> {
    /// Returns the encoding.
    pub fn get_bytes(self) -> &'a [u8] {
        let (Self::State(_, bytes)
        | Self::Message(bytes)
        | Self::Event(bytes)
        | Self::Observer(bytes)) = self;
        bytes
    }
}

/// A statement, branch or crash point of the program.
#[derive(Clone, Debug)]
pub struct Site {
    /// The value in [`Outcome::sites`].
    pub id: u64,
    /// The kind of site, such as `statement`.
    pub kind: &'static str,
    /// The source file, as `file!()` gives it.
    pub file: &'static str,
    /// The line, from 1.
    pub line: u32,
    /// The file and line.
    pub location: String,
    /// The procedure and name that it belongs to.
    pub description: String,
}

impl From<Site> for pavane_html::Site {
    fn from(site: Site) -> Self {
        Self {
            kind: site.kind,
            file: site.file,
            line: site.line,
            location: site.location,
            description: site.description,
        }
    }
}

/// A system under test. Equal states must have equal encodings.
pub trait Machine: Send + Sync {
    /// Returns the constants.
    fn get_layout(&self) -> &Layout;

    /// Returns the state after the setup.
    fn create_initial_state(&self) -> Result<InitialState, Violation>;

    /// Describes `state` of `node`.
    fn inspect_state(&self, node: usize, state: &[u8]) -> StateInfo;

    /// Describes `message`.
    fn inspect_message(&self, message: &[u8]) -> MessageInfo;

    /// Returns whether `node`, a destination of `message`, can receive it in `state`.
    fn classify_message(&self, node: usize, state: &[u8], message: &[u8]) -> Readiness;

    /// Runs one step and returns one outcome for each sequence of choices, at least one.
    fn run_input(&self, node: usize, state: &[u8], input: NodeInput<'_>) -> Vec<Outcome>;

    /// Shows `event` to the observer.
    fn observe_event(&self, observer: &[u8], event: &[u8]) -> ObserverOutcome;

    /// Evaluates the element `property` of [`Layout::view_properties`].
    fn evaluate_views(&self, property: usize, views: &[&[u8]]) -> bool;

    /// Lists at least the nodes whose ids occur in `item`, in any order, repeats allowed.
    fn list_mentions(&self, item: Item<'_>) -> Vec<usize>;

    /// Replaces each node id `i` by `permutation[i]`, which must be in the same symmetry class.
    /// The state of node `i` becomes a state of node `permutation[i]`.
    fn rename_item(&self, item: Item<'_>, permutation: &[usize]) -> Vec<u8>;

    /// Sorts the sets and maps of an `event` whose ids were renamed.
    fn canonicalize_event(&self, event: Vec<u8>) -> Vec<u8> {
        event
    }

    /// Like [`Machine::canonicalize_event`], for a `view` of `property`.
    fn canonicalize_view(&self, _property: usize, view: Vec<u8>) -> Vec<u8> {
        view
    }

    /// Returns the receive that `message` is addressed to, as a [`Site::id`], and a number that tells
    /// its executions by one frame apart.
    fn identify_receive(&self, _message: &[u8]) -> (u64, u64) {
        (0, 0)
    }

    /// Returns whether `refusal` makes its client retry `late_request`, which no node has received.
    fn is_refusal_of(&self, _refusal: &[u8], _late_request: &[u8]) -> bool {
        false
    }

    /// Returns the index of the client of a [`MessageKind::Request`], and its index in that client.
    fn identify_request(&self, _message: &[u8]) -> Option<(u32, u32)> {
        None
    }

    /// Returns the protocol of the request at `request_index` of a client. The setup is the last client.
    fn find_request_protocol(&self, _client_index: usize, _request_index: usize) -> Option<&str> {
        None
    }

    /// Returns the request that repeats `message`, if that records a refusal which is no progress.
    fn create_retry(&self, _message: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Hashes the frame that waits for `reply` in `state`. In states with one hash, the same replies
    /// are [`Outcome::is_partial`].
    fn identify_gather(&self, _node: usize, state: &[u8], _reply: &[u8]) -> u128 {
        xxhash_rust::xxh3::xxh3_128(state)
    }

    /// Returns the state after `replies`, unless one of them is not [`Outcome::is_partial`].
    fn store_replies(&self, node: usize, state: &[u8], replies: &[&[u8]]) -> Option<Vec<u8>> {
        replies.iter().try_fold(state.to_vec(), |state, reply| {
            let [outcome] =
                <[_; 1]>::try_from(self.run_input(node, &state, NodeInput::Message(reply))).ok()?;
            outcome.is_partial.then_some(outcome.state)
        })
    }

    /// Returns `reply` with its receiver as the sender, if it replies to a join gather: one that ends
    /// after a fixed number of replies, sees only their join, and ignores them at a timeout. Every
    /// reply but the last must be [`Outcome::is_partial`].
    fn remove_sender(&self, _reply: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Returns `reply` with the node `sender` as its sender, or else its receiver, if it replies to a gather
    /// without a join. Only an outcome that [`Outcome::reads_senders`] can tell those apart.
    fn replace_sender(&self, _reply: &[u8], _sender: Option<usize>) -> Option<Vec<u8>> {
        None
    }

    /// Returns what the steps so far have observed. It only grows.
    fn get_observed_features(&self) -> ObservedFeatures {
        ObservedFeatures::default()
    }

    /// Whether `source` can take every sequence of steps that `target`, its successor, can take, with the
    /// same messages, events, views and violations. It assumes that no step observes more than `features`.
    fn can_simulate(
        &self,
        _node: usize,
        _source: &[u8],
        _target: &[u8],
        _features: ObservedFeatures,
    ) -> bool {
        false
    }

    /// Returns `state` after each of its deposed leaders has stopped, and their states. Those can only fail, and
    /// the last action of each stops it. Returns `None` if there is none, or if a client can observe one.
    fn split_deposed_leaders(
        &self,
        _node: usize,
        _state: &[u8],
    ) -> Option<(Vec<u8>, Vec<Vec<u8>>)> {
        None
    }

    /// Returns a key of which one deposed leader takes at most one message in an execution, if there is one.
    fn identify_delivery(&self, _message: &[u8]) -> Option<u128> {
        None
    }

    /// Joins two results of [`Machine::remove_sender`] for one gather into a third.
    fn join_replies(&self, _left: &[u8], _right: &[u8]) -> Vec<u8> {
        unreachable!("this machine has no join gathers")
    }

    /// Returns the frames that a keepalive for the frame with `key` keeps from being abandoned in `state`,
    /// and how it is passed on. See [`FrameTimers::frame_keys`].
    fn trace_keepalive(&self, _node: usize, _state: &[u8], _key: u64) -> (Vec<u64>, Keepalives) {
        Default::default()
    }

    /// Returns the address of `message`, if a node drops it when it waits for too long.
    fn find_address(&self, _message: &[u8]) -> Option<MessageAddress> {
        None
    }

    /// Lists the actions of `state` that wait for a deadline.
    fn list_timers(&self, _node: usize, _state: &[u8]) -> NodeTimers {
        NodeTimers::default()
    }

    /// Returns whether the timer `key` of `node` can be the next to expire, after the events that led to
    /// `observer`. The step of a timer that this can block is not mandatory, and emits an event.
    fn can_timer_expire(&self, _observer: &[u8], _node: usize, _key: u64) -> bool {
        true
    }

    /// Returns the node and the key of a timer that must expire first, unless [`Machine::can_timer_expire`] holds.
    fn find_blocking_timer(&self, _observer: &[u8], _node: u32, _key: u64) -> Option<(u32, u64)> {
        None
    }

    /// Lists the key and the range of durations of each timer that `input` arms under `placement`, on the
    /// way from `state` to `next_state`.
    fn list_armed_timers(
        &self,
        _node: usize,
        _state: &[u8],
        _input: NodeInput<'_>,
        _next_state: &[u8],
        _placement: PlacementMask,
    ) -> ArmedTimers {
        ArmedTimers::default()
    }

    /// Returns those results of [`Machine::run_input`] that an idle node has under `placement`, each with
    /// its [`Machine::list_armed_timers`], if the machine can omit the others.
    fn run_idle_input(
        &self,
        _node: usize,
        _state: &[u8],
        _input: NodeInput<'_>,
        _placement: PlacementMask,
    ) -> Option<Vec<(Outcome, ArmedTimers)>> {
        None
    }

    /// Hashes a state or a message in parts, without the ids of instances, which never repeat.
    fn split_content(&self, item: Item<'_>) -> Content {
        Content {
            shared: xxhash_rust::xxh3::xxh3_128(item.get_bytes()),
            parts: Vec::new(),
        }
    }

    /// Lists the values of [`NodeLayout::group`] whose nodes replicate a role.
    fn list_replicated_groups(&self) -> Vec<usize> {
        Vec::new()
    }

    /// Prints `item`. A state has one `name: value` line for each field and frame.
    fn describe_item(&self, item: Item<'_>) -> String {
        format!("value: {:?}", item.get_bytes())
    }

    /// Prints the element `action` of [`StateInfo::actions`].
    fn describe_action(&self, _node: usize, _state: &[u8], action: usize) -> String {
        format!("action {action}")
    }

    /// Checks the laws that the machine promises about the messages that a search has seen.
    fn check_messages(&self, _messages: &mut dyn Iterator<Item = &[u8]>) -> Result<(), Violation> {
        Ok(())
    }

    /// Describes what the machine has omitted or could not verify, so that a search cannot pass.
    fn find_exceeded_limit(
        &self,
        _peak_in_flight: usize,
        _messages: &mut dyn Iterator<Item = &[u8]>,
    ) -> Option<String> {
        None
    }

    /// Makes [`Machine::find_exceeded_limit`] return `description`, unless it has another one.
    fn record_omission(&self, _description: String) {}

    /// Encodes what the machine has recorded about the inputs that user code has read.
    fn export_reads(&self) -> Vec<u8> {
        Vec::new()
    }

    /// Adds a result of [`Machine::export_reads`], for steps that this machine will not run again.
    fn import_reads(&self, _reads: &[u8]) {}

    /// Describes what may make the states infinite, and what to change.
    fn list_unbounded_causes(&self) -> Vec<String> {
        Vec::new()
    }

    /// Lists all coverage sites.
    fn list_sites(&self) -> Vec<Site> {
        Vec::new()
    }
}
