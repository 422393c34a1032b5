//! What the replies to a gather do to its accumulator.
//!
//! Which replies end a gather depends only on the waiting frame. One *probe* state for each frame
//! answers that reply by reply. Every other state receives a whole sequence at once, because the
//! states in between would outnumber all others.

use super::interner::Interner;
use super::locals::LocalId;
use super::model::{LOCAL_LABEL, Model, SessionId};
use super::moves::{Fact, Move, MoveList, Moves};
use super::optional_ends::OptionalEnd;
use super::settings::Fallback;
use crate::machine::{BudgetMask, Readiness};
use crate::semantics::Input;
use crate::transitions::{EncodedState, Memo, MessageId, catch_panic};
use std::collections::BTreeMap;

/// An interned list of replies to one gather.
pub type SequenceId = u32;

/// The last step of a gather, after replies that only fill its accumulator.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub enum GatherEnd {
    /// The delivery of the last reply of the sequence.
    Reply,
    /// An action that reads the accumulator.
    Timeout,
}

/// The replies that one member can contribute.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Offer {
    pub replies: Vec<MessageId>,
    /// Whether the member of the previous offer is interchangeable with this one.
    pub has_twin: bool,
}

/// One way to end a gather: pairs of an offer and one of its replies, in the order of delivery.
pub type Subset = (Vec<(usize, usize)>, GatherEnd);

/// The tables behind the gather methods of [`Model`].
pub struct Accumulators {
    pub sequences: Interner<Vec<MessageId>>,
    probes_by_frame: Memo<(SessionId, u128), LocalId>,
    subsets: Memo<(LocalId, Vec<Offer>, bool), Vec<Subset>>,
    missing_counts: Memo<(LocalId, MessageId), Option<u8>>,
    joins: Memo<(MessageId, MessageId), MessageId>,
    uniform_sequences: Memo<OptionalEnd, SequenceId>,
}

impl Accumulators {
    pub fn new() -> Self {
        Self {
            sequences: Interner::default(),
            probes_by_frame: Memo::new(0),
            subsets: Memo::new(12),
            missing_counts: Memo::new(16),
            joins: Memo::new(10),
            uniform_sequences: Memo::new(14),
        }
    }
}

impl Model<'_> {
    pub fn join_values(&self, left: MessageId, right: MessageId) -> MessageId {
        let compute_join = || {
            let [left_bytes, right_bytes] =
                [left, right].map(|value| &self.transitions.get_message(value).bytes);
            match catch_panic(|| {
                self.transitions
                    .get_machine()
                    .join_replies(left_bytes, right_bytes)
            }) {
                Ok(bytes) => self.transitions.intern_message(&bytes),
                Err(violation) => {
                    self.progress.request_stop(format!(
                        "a join failed: {violation}; run with --disable counted-quorums for a trace"
                    ));
                    left
                }
            }
        };
        *self
            .accumulators
            .joins
            .get_or_insert(&(left, right), compute_join)
            .1
    }

    /// Returns `count` copies of `value`. The join is idempotent, so they stand for the replies of
    /// any quorum with that join.
    pub fn get_sequence(&self, end: OptionalEnd) -> SequenceId {
        let Accumulators {
            sequences,
            uniform_sequences,
            ..
        } = &self.accumulators;
        let intern = || sequences.intern_value(vec![end.value; end.count.into()]);
        *uniform_sequences.get_or_insert(&end, intern).1
    }

    fn is_ready(&self, state: LocalId, reply: MessageId) -> bool {
        self.classify_message(state, reply) == Readiness::Ready
    }

    /// Returns the probe of the frame that waits for replies to `session`, if `state` has one.
    pub fn find_probe(&self, state: LocalId, session: SessionId) -> Option<LocalId> {
        let find_probe = || {
            let frame = self.visit_node_state(state, |state| {
                let reply = &self.transitions.get_message(session).bytes;
                self.transitions
                    .get_machine()
                    .identify_gather(state.node, state.bytes, reply)
            });
            *self
                .accumulators
                .probes_by_frame
                .get_or_insert(&(session, frame), || state)
                .1
        };
        let probe = self.get_fact(state, Fact::Probe(session), || {
            match self.is_ready(state, session) {
                true => find_probe(),
                false => LocalId::MAX,
            }
        });
        (probe != LocalId::MAX).then_some(probe)
    }

    /// Lists the budgets of the actions of `state` that can read the accumulator of `session`.
    pub fn list_timeout_budgets(
        &self,
        state: LocalId,
        session: SessionId,
    ) -> impl Iterator<Item = BudgetMask> {
        let gather = self.transitions.get_message(session).info.gather;
        let actions = self.get_info(state).actions.iter();
        actions
            .filter(move |action| action.1 == gather)
            .map(|action| action.0)
    }

    /// Returns the probe after `reply`, if its delivery only fills the accumulator.
    pub fn store_reply(&self, probe: LocalId, reply: MessageId) -> Option<LocalId> {
        let mut moves = self.list_delivery_moves(probe, reply);
        let next = moves.next().filter(|_| moves.next().is_none())?;
        (next.is_partial && next.label == LOCAL_LABEL).then_some(next.state)
    }

    pub fn is_last_reply(&self, probe: LocalId, reply: MessageId) -> bool {
        self.is_ready(probe, reply) && self.store_reply(probe, reply).is_none()
    }

    /// Returns the number of replies that the join gather of `value` lacks.
    pub fn count_missing_replies(&self, probe: LocalId, value: MessageId) -> Option<u8> {
        let count = || {
            let probes =
                std::iter::successors(Some(probe), |&probe| self.store_reply(probe, value));
            let mut probes = probes.take(self.members.count_members());
            Some(probes.position(|probe| self.is_last_reply(probe, value))? as u8 + 1)
        };
        *self
            .accumulators
            .missing_counts
            .get_or_insert(&(probe, value), count)
            .1
    }

    /// Lists the subsets of `offers` that end the gather, up to the exchange of twins.
    pub fn list_subsets(&self, probe: LocalId, offers: Vec<Offer>, has_timeout: bool) -> &[Subset] {
        let key = (probe, offers, has_timeout);
        let enumerate = || {
            let mut enumeration = Enumeration {
                model: self,
                offers: &key.1,
                has_timeout,
                choices: Vec::new(),
                subsets: BTreeMap::new(),
            };
            enumeration.extend_choices(probe);
            enumeration.subsets.into_values().collect()
        };
        self.accumulators.subsets.get_or_insert(&key, enumerate).1
    }

    /// Lists the moves that end a gather, after the replies before them were stored.
    pub fn list_gather_moves(
        &self,
        state: LocalId,
        sequence: SequenceId,
        end: GatherEnd,
    ) -> Moves<'_> {
        self.get_moves(state, Fact::Gather(sequence, end), || {
            let replies = self.accumulators.sequences.get_value(sequence);
            self.create_gather_moves(state, replies, end)
                .unwrap_or_default()
        })
    }

    fn create_gather_moves(
        &self,
        state: LocalId,
        replies: &[MessageId],
        end: GatherEnd,
    ) -> Option<MoveList> {
        let last = *replies.last()?;
        let stored = &replies[..replies.len() - usize::from(end == GatherEnd::Reply)];
        let probe = self.find_probe(state, self.get_session(last))?;
        let probe = stored
            .iter()
            .try_fold(probe, |probe, &reply| self.store_reply(probe, reply))?;
        (end == GatherEnd::Timeout || self.is_last_reply(probe, last)).then_some(())?;
        let bytes = self.store_replies(state, stored)?;
        let filled = EncodedState::new(self.members.get_node(self.get_member(state)), &bytes);
        if end == GatherEnd::Timeout {
            let gather = self.transitions.get_message(last).info.gather;
            let actions = self.transitions.inspect_encoded(filled).actions.into_iter();
            let timeouts = actions
                .enumerate()
                .filter(|(_, action)| action.gather == gather);
            let moves = timeouts.flat_map(|(index, action)| {
                self.create_node_moves(state, filled, Input::Action(index as u32), action.budgets)
            });
            return Some(moves.collect());
        }
        (self.transitions.classify_encoded(filled, last) == Readiness::Ready).then_some(())?;
        let moves = self.create_node_moves(state, filled, Input::Deliver(last), 0);
        // Counting discards the other replies, so nothing may take them afterwards.
        let takes_more = |next: Move| {
            !next.is_inert
                && !self.labels.get_value(next.label).is_violation
                && self.is_ready(next.state, last)
        };
        if self.get_join_value(last).is_some() && self.iterate_moves(&moves).any(takes_more) {
            self.request_fallback(Fallback::SentReplies);
        }
        Some(moves)
    }

    /// Returns the encoding of `state` after `replies`, which its probe has stored.
    fn store_replies(&self, state: LocalId, replies: &[MessageId]) -> Option<Vec<u8>> {
        let transitions = self.transitions;
        let replies: Vec<_> = replies
            .iter()
            .map(|&reply| &*transitions.get_message(reply).bytes)
            .collect();
        let stored = self.visit_node_state(state, |state| {
            transitions.run_guarded(!state.fingerprint, |machine| {
                machine.store_replies(state.node, state.bytes, &replies)
            })
        });
        let stored = stored.ok().flatten();
        if stored.is_none() {
            self.request_fallback(Fallback::SentReplies);
        }
        stored
    }
}

struct Enumeration<'e, 'a> {
    model: &'e Model<'a>,
    offers: &'e [Offer],
    has_timeout: bool,
    /// The index of the stored reply of each offer so far. Twins have descending choices.
    choices: Vec<Option<usize>>,
    /// The result of a gather is unordered, so one order of each subset suffices.
    subsets: BTreeMap<Subset, Subset>,
}

impl Enumeration<'_, '_> {
    /// Visits the completions of `choices`, all of which `probe` has stored.
    fn extend_choices(&mut self, probe: LocalId) {
        let Some(offer) = self.offers.get(self.choices.len()) else {
            return self.end_gather(probe);
        };
        let twin_choice = self.choices.last().copied().filter(|_| offer.has_twin);
        let options = (0..offer.replies.len()).map(Some).chain([None]);
        for choice in
            options.filter(|&choice| twin_choice.is_none_or(|twin_choice| choice <= twin_choice))
        {
            let next = choice.map_or(Some(probe), |index| {
                self.model.store_reply(probe, offer.replies[index])
            });
            if let Some(next) = next.filter(|_| !self.model.is_stopped()) {
                self.choices.push(choice);
                self.extend_choices(next);
                self.choices.pop();
            }
        }
    }

    fn end_gather(&mut self, probe: LocalId) {
        let stored: Vec<_> = self
            .choices
            .iter()
            .enumerate()
            .filter_map(|(offer, choice)| Some((offer, (*choice)?)))
            .collect();
        if self.has_timeout && !stored.is_empty() {
            self.add_subset(stored.clone(), GatherEnd::Timeout);
        }
        for (index, offer) in self.offers.iter().enumerate() {
            if self.choices[index].is_some() || offer.has_twin && self.choices[index - 1].is_none()
            {
                continue;
            }
            for (choice, &reply) in offer.replies.iter().enumerate() {
                if self.model.is_last_reply(probe, reply) {
                    self.add_subset([&stored[..], &[(index, choice)]].concat(), GatherEnd::Reply);
                }
            }
        }
    }

    fn add_subset(&mut self, pairs: Vec<(usize, usize)>, end: GatherEnd) {
        let find_first_twin = |offer: usize| {
            self.offers[..=offer]
                .iter()
                .rposition(|offer| !offer.has_twin)
                .unwrap_or(0)
        };
        let mut key: Vec<_> = pairs
            .iter()
            .map(|&(offer, choice)| (find_first_twin(offer), choice))
            .collect();
        key.sort_unstable();
        self.subsets.entry((key, end)).or_insert((pairs, end));
    }
}
