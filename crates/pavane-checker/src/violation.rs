//! What a failed property reports.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The class of a [`Violation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An `assert` failed or user code panicked.
    Panic,
    /// A step did not return.
    NonTermination,
    /// User code depends on something outside its node, such as a clock or the order of a hash table.
    Nondeterminism,
    /// An invariant is false.
    Invariant,
    /// A monitor rejected an event.
    Monitor,
    /// A request can no longer be answered.
    Deadlock,
    /// A frame remains although nothing can wake it.
    LeakedFrame,
    /// The system never becomes quiescent and a request stays unanswered.
    Livelock,
    /// The fault-free continuation did not reach a progress goal.
    Progress,
    /// The join of a gather is not commutative, associative and idempotent.
    JoinLaw,
    /// A complete search never reached a `sometimes` property, or never exercised a property or a request.
    Vacuous,
    /// The setup phase of the scenario could not run.
    Setup,
    /// Something still waits at a limit of the continuation, which keeps reaching new states, or a volatile
    /// value has no encoding. It ends a search and has a trace, like a violation, but the report of the
    /// scenario is incomplete.
    Undecided,
}

impl ViolationKind {
    /// Returns whether the violation is that something does not happen.
    pub fn is_wait(self) -> bool {
        matches!(
            self,
            Self::Deadlock | Self::LeakedFrame | Self::Livelock | Self::Progress | Self::Undecided
        )
    }
}

/// A failed property.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Violation {
    /// The class.
    pub kind: ViolationKind,
    /// The name of the property and the cause.
    pub message: String,
}

impl Violation {
    /// Creates a violation.
    pub fn new(kind: ViolationKind, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { kind, message }
    }

    /// Creates the violation of a step whose repetition had other outcomes.
    pub(crate) fn report_different_runs() -> Self {
        let message = "two runs of this step gave different results; local code must \
                       depend only on its role, its variables and `context`";
        Self::new(ViolationKind::Nondeterminism, message)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            ViolationKind::Panic => "assertion or panic",
            ViolationKind::NonTermination => "non-termination",
            ViolationKind::Nondeterminism => "nondeterminism",
            ViolationKind::Invariant => "invariant violated",
            ViolationKind::Monitor => "monitor failed",
            ViolationKind::Deadlock => "deadlock",
            ViolationKind::LeakedFrame => "leaked frame",
            ViolationKind::Livelock => "livelock",
            ViolationKind::Progress => "no progress",
            ViolationKind::JoinLaw => "invalid join",
            ViolationKind::Vacuous => "never reached",
            ViolationKind::Setup => "setup failed",
            ViolationKind::Undecided => "undecided",
        };
        write!(formatter, "{kind}: {}", self.message)
    }
}
