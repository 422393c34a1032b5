//! The timers of a node, for the continuation.

use std::time::Duration;

use super::FrameTimers;

/// When the action of a [`TimerInfo`] happens on a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimerKind {
    /// A periodic procedure starts.
    Periodic,
    /// A condition procedure starts: at once, but no sooner than its interval after the previous start.
    Condition,
    /// A role sends its unacknowledged durable messages again.
    Retransmission,
    /// A `Timer`, or one key of a `Timers`, expires.
    Field,
    /// A timeout of a frame expires.
    Timeout,
    /// A `sleep` ends.
    Sleep,
    /// A frame that has had no step and no keepalive gives up.
    Abandonment,
}

/// An action that waits for a deadline.
#[derive(Clone, Copy, Debug)]
pub struct TimerInfo {
    /// An index into [`StateInfo::actions`](super::StateInfo::actions).
    pub action: usize,
    /// Identifies the timer in all states of its node.
    pub key: u64,
    /// Like `key`, but equal for frames that differ only in the ids of their instances.
    pub class: u64,
    /// What sets the deadline.
    pub kind: TimerKind,
    /// The period, or the duration with which the timer was armed, if each node has its rank.
    pub duration: Duration,
    /// The same if no node has a rank.
    pub unranked_duration: Duration,
}

impl TimerInfo {
    /// Is set in the key of a timer that is cancelled in each state without its action.
    pub const FRAME_BIT: u64 = 1 << 63;
    /// Stands for a duration that the machine does not know. A search that meets it is incomplete.
    pub const UNKNOWN_DURATION: Duration = Duration::from_nanos(u64::MAX - 1);
}

/// The timers whose deadlines a step sets.
#[derive(Clone, Debug, Default)]
pub struct ArmedTimers {
    /// The key and the range of durations of each that it starts.
    pub started: Vec<(u64, [Duration; 2])>,
    /// The key of each that gets the deadline of another one, and the key of that.
    pub moved: Vec<[u64; 2]>,
}

/// A durable frame that the interruption of a `within` or `scope` would leave to the collector.
#[derive(Clone, Debug)]
pub struct InterruptibleFrame {
    /// The hash of its id.
    pub id: u64,
    /// The elements of [`NodeTimers::interruptions`] of which one explains it.
    pub interruptions: Vec<u64>,
    /// Like an element of [`StateInfo::frames`](super::StateInfo::frames).
    pub description: String,
}

/// The timers of one state of one node.
#[derive(Clone, Debug, Default)]
pub struct NodeTimers {
    /// Those that can fire.
    pub timers: Vec<TimerInfo>,
    /// The hashes of the ids of [`StateInfo::frames`](super::StateInfo::frames).
    pub frames: Vec<u64>,
    /// The further frames that must not remain, unless an interruption explains them.
    pub interruptible_frames: Vec<InterruptibleFrame>,
    /// The indices of the actions that start a procedure which the scenario omits.
    pub omitted_actions: Vec<usize>,
    /// The hashes of each execution of a region that this node has interrupted.
    pub interruptions: Vec<u64>,
    /// For each name that this node has bound as a member of a group, a hash that counts as an interruption
    /// if one of the others does.
    pub bindings: Vec<(u64, Vec<u64>)>,
    /// Whether a frame is inside a loop, and so sends keepalives.
    pub has_loop: bool,
    /// Whether a request, or a frame that must end, waits without a deadline of its own or in a loop.
    pub has_unbounded_wait: bool,
    /// What decides when the node reclaims frames and messages.
    pub reclamation: FrameTimers,
}
