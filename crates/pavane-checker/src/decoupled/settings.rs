//! The switches of one pass of the search.

use crate::machine::{Machine, ObservedFeatures};
use crate::search::Reductions;
use std::ops::{Deref, DerefMut};

/// The reductions of a pass. `journal/decoupled-search.md` has the gain of each.
#[derive(Clone, Debug)]
pub struct Settings {
    reductions: Reductions,
    /// The receives whose messages are not kept after they are answered.
    pub consumed_points: Vec<u64>,
    /// All that a step may observe, as far as the omission of inert steps is concerned.
    pub features: ObservedFeatures,
    /// An unsound variant that the differential tests must detect.
    #[cfg(test)]
    pub defect: Option<Defect>,
}

impl Settings {
    pub fn new(reductions: Reductions) -> Self {
        Self {
            reductions,
            consumed_points: Vec::new(),
            features: ObservedFeatures::default(),
            #[cfg(test)]
            defect: None,
        }
    }

    /// Turns off what `fallback` names, and returns the cause for the report.
    pub fn apply_fallback(&mut self, fallback: Fallback, machine: &dyn Machine) -> String {
        match fallback {
            Fallback::SentReplies => {
                self.held_replies = false;
                "a gather reply arrives twice, crosses merged groups or outlives the setup".into()
            }
            Fallback::SentMessages => {
                self.held_messages = false;
                "a member sends one message twice without a global step".into()
            }
            Fallback::NamedHolders => {
                self.held_messages = false;
                "a receiver distinguishes the senders of held messages".into()
            }
            Fallback::ConcreteIds => {
                self.symmetry = false;
                "the id of a replica occurs outside its group".into()
            }
            Fallback::ObservedEnds => {
                self.features = self.features.unite(machine.get_observed_features());
                "a step reads its nonce or is refused at a limit, so fewer steps are inert".into()
            }
            Fallback::DeposedLeaders => {
                self.separate_leaders = false;
                "a deposed leader may fail, or has too many states to be checked by itself".into()
            }
            Fallback::ConsumedMessages(point) => {
                self.consumed_points.push(point);
                let site = machine
                    .list_sites()
                    .into_iter()
                    .find(|site| site.id == point);
                let location = site.map_or_else(|| "a receive".into(), |site| site.location);
                format!("an answered message to {location} can have an effect later")
            }
        }
    }
}

/// What the next pass must do without, because this one refuted an assumption.
#[derive(Clone, Copy, Debug)]
pub enum Fallback {
    /// A reply can arrive twice or was in flight after the setup, so replies cannot be held.
    SentReplies,
    /// A configuration would hold two copies of a message that is no gather reply.
    SentMessages,
    /// So many named members hold messages that the orders of the deliveries would multiply the states.
    NamedHolders,
    /// The id of a replica left its merged group, so the group cannot permute its nodes.
    ConcreteIds,
    /// A step has observed more than [`Settings::features`].
    ObservedEnds,
    /// A deposed leader is not safe under every order of its messages.
    DeposedLeaders,
    /// A message to this receive could have an effect a second time.
    ConsumedMessages(u64),
}

impl Deref for Settings {
    type Target = Reductions;

    fn deref(&self) -> &Reductions {
        &self.reductions
    }
}

impl DerefMut for Settings {
    fn deref_mut(&mut self) -> &mut Reductions {
        &mut self.reductions
    }
}

/// A planted mistake.
#[cfg(test)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Dominance compares only the states of two configurations.
    IgnoredItems,
    /// A counted quorum need not contain the values whose join it has.
    MissingWitnesses,
    /// A map gather never times out with some of its replies.
    MissingPartialTimeouts,
    /// A message is dropped as soon as its destination is not ready for it.
    EarlyMessageDrop,
    /// An anonymous member keeps the representative's id when it is named.
    MissingRename,
    /// Quorum constraints count as satisfiable without a check.
    IgnoredConstraints,
    /// An answered message is assumed to have no effect, without a check.
    UncheckedAnswers,
    /// An optional end needs no quorum.
    UnconditionalEnds,
    /// A later reply counts toward an optional end that something has already depended on.
    LateMarks,
    /// The optional end stands for the global one even if it lacks a later reply.
    StaleMarks,
    /// One member can supply all replies of a pool.
    UncountedPools,
    /// The replies of a map gather need not have the least number of each value.
    MissingMinimums,
    /// One state of the receiver decides which numbers of replies have equal results in all.
    SampledPartitions,
    /// A state with more spent budgets subsumes one with fewer.
    ReversedBudgets,
    /// The deposed leaders are omitted, and never checked.
    UncheckedLeaders,
}

/// Whether the settings plant the named [`Defect`]. Constant outside tests.
macro_rules! has_defect {
    ($model:expr, $defect:ident) => {{
        #[cfg(test)]
        let is_planted = $model.settings.defect == Some(super::settings::Defect::$defect);
        #[cfg(not(test))]
        let is_planted = false;
        is_planted
    }};
}
pub(super) use has_defect;
