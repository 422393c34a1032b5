//! The local code of the [`Leader`] role.

use crate::Leader;
use crate::messages::{
    Append, Ballot, Entry, EntryId, Epoch, Generations, LeaderMessage, Term, VoteRequest,
};
use crate::quorum::RoundQuorum;
use crate::replica::{AdmissionRequest, Admissions, Joiner, JoinerId};
use crate::window::Window;
use pavane::prelude::*;

/// Until its first entry is committed, a leader sends heartbeats this many times as often: the
/// group is not serving, and a follower that has caught up acknowledges only the next round.
const TAKEOVER_HEARTBEAT_FACTOR: u32 = 8;

/// While its own disk is slow, a leader waits this many sync times for a majority. Replicas that
/// share a disk stall together, and a new leader would be no faster.
const SYNC_DELAY_FACTOR: u32 = 4;
/// Bounds that wait, as a multiple of `quorum_timeout`.
const MAX_QUORUM_TIMEOUT_COUNT: u32 = 10;

/// The expiries of `stall_timer` that make a stall. A pause of the leader's own process causes one.
const STALL_TIMEOUT_COUNT: u32 = 2;

/// The state of a leader in one term.
#[pavane::data]
#[derive(Default)]
pub struct LeaderState {
    term: Term,
    epoch: Epoch,
    /// Those of the elected replica, and of each replica that has asked for admission.
    generations: Generations,
    /// Those of the elected replica, and those that this leader has begun.
    admissions: Admissions,
    /// The process of each admission that this leader has begun.
    joiner_ids: MemberMap<JoinerId>,
    /// The end of the leader's log.
    last: EntryId,
    /// The last entry that this leader has committed.
    committed: Option<EntryId>,
    window: Window,
    has_started_role: bool,
    /// Whether a rejoin waits for the next entry.
    needs_entry: bool,
    /// The number of times that `quorum_timeout` has passed since a majority last answered.
    pub(crate) quorum_timeout_count: u32,
}

/// The batches that a round confirms: those that were taken before it began.
#[pavane::data]
#[derive(Copy)]
pub struct Round {
    term: Term,
    batch_count: u64,
}

impl LeaderState {
    fn get_round(&self) -> Round {
        Round {
            term: self.term,
            batch_count: self.window.count_taken_batches(),
        }
    }

    fn is_retry(&self, joiner: &Joiner) -> bool {
        self.joiner_ids.get(joiner.member) == Some(&joiner.id)
    }

    /// A process that receives no rounds supersedes no other one, and two processes never share an admission.
    /// Until the first commit, a recovery may be about to admit `joiner`.
    fn can_admit(&self, joiner: &Joiner) -> bool {
        let admission = self.admissions.get_entry(joiner.member);
        let is_successor = joiner.previous_admission >= admission && admission <= self.last;
        joiner.term == self.term
            && self.committed.is_some()
            && (self.is_retry(joiner) || is_successor)
    }

    /// Adds a batch to the window, and returns its append.
    fn add_batch(&mut self, payload: Option<Bytes>) -> Append {
        let byte_count = payload.as_ref().map_or(0, Bytes::len);
        let append = self.create_append(payload);
        self.window.push_batch(self.last, byte_count);
        append
    }

    /// Returns the next append, which adds an entry to the log if it has a `payload`.
    fn create_append(&mut self, payload: Option<Bytes>) -> Append {
        let (term, previous) = (self.term, self.last);
        if payload.is_some() {
            self.last = previous.get_next(term);
        }
        Append {
            term,
            previous,
            entries: Vec::from_iter(payload.map(|payload| Entry { term, payload })),
            commit_index: self.committed.map_or(0, |entry| entry.index),
            is_heartbeat: false,
            is_stalled: false,
            problem: None,
            summary: Vec::new(),
        }
    }
}

impl Leader {
    fn add_status(&self, append: Append, context: &Context) -> Append {
        Append {
            is_stalled: self.stall_count == STALL_TIMEOUT_COUNT,
            problem: context.get_port().get_problem().map(String::from),
            summary: context.get_port().get_summary().to_vec(),
            ..append
        }
    }

    fn restart_quorum_timers(&mut self, context: &Context) {
        self.quorum_timer.set(self.quorum_timeout, context);
        self.set_stall_count(0, context);
    }

    /// The rest of `quorum_timeout` counts from the first expiry, so a pause does not use it up.
    pub(crate) fn handle_stall_timeout(&mut self, context: &Context) {
        if self.stall_count == 0 {
            let remaining = self.quorum_timeout.saturating_sub(self.get_stall_timeout());
            self.quorum_timer.set(remaining, context);
        }
        self.set_stall_count(self.stall_count + 1, context);
    }

    fn get_stall_timeout(&self) -> Duration {
        self.heartbeat_interval * 3 / 4
    }

    fn set_stall_count(&mut self, count: u32, context: &Context) {
        self.stall_count = count;
        if count < STALL_TIMEOUT_COUNT {
            self.stall_timer.set(self.get_stall_timeout(), context);
        }
    }

    /// Returns the term that this node leads, or 0.
    pub fn get_term(&self) -> Term {
        self.state.as_ref().map_or(0, |state| state.term)
    }

    /// Returns the last entry that this leader has committed.
    pub fn get_committed_entry(&self) -> Option<EntryId> {
        self.state.as_ref()?.committed
    }

    /// Whether this node leads the term of `entry` and has committed it.
    pub(crate) fn has_committed(&self, entry: EntryId) -> bool {
        self.get_term() == entry.term && self.get_committed_entry() >= Some(entry)
    }

    pub(crate) fn get_last_entry(&mut self) -> EntryId {
        self.get_state().last
    }

    pub(crate) fn get_epoch(&self) -> Option<Epoch> {
        Some(self.state.as_ref()?.epoch)
    }

    fn get_state(&mut self) -> &mut LeaderState {
        self.state
            .as_mut()
            .expect("the guard of the procedure requires a leader")
    }

    /// Starts to lead `ballot.term`, and returns the append of its first entry.
    pub(crate) fn begin_term(&mut self, election: VoteRequest, context: &mut Context) -> Append {
        let VoteRequest {
            ballot,
            generations,
            admissions,
        } = election;
        self.end_term(context);
        self.restart_quorum_timers(context);
        let state = self.state.insert(LeaderState {
            term: ballot.term,
            epoch: ballot.epoch,
            generations,
            admissions,
            last: ballot.last,
            ..LeaderState::default()
        });
        state.add_batch(Some(Bytes::new()))
    }

    pub(crate) fn end_term(&mut self, context: &mut Context) {
        self.state = None;
        self.heartbeat_timer.cancel();
        self.quorum_timer.cancel();
        self.stall_timer.cancel();
        self.late_round_timer.cancel();
        self.full_replicas = Default::default();
        context.get_port_mut().stop_role();
    }

    /// Whether the replicated role runs on this node in `term`, paused or not.
    pub(crate) fn is_running_role(&self, term: Term, context: &Context) -> bool {
        self.get_term() == term && context.get_port().is_running()
    }

    /// Returns the number of batches that wait for a majority.
    pub fn count_uncommitted_batches(&self) -> usize {
        (self.state.as_ref()).map_or(0, |state| state.window.count_uncommitted_batches())
    }

    /// Whether the role has no uncommitted change and no held output.
    pub(crate) fn has_committed_all(&self, context: &Context) -> bool {
        self.count_uncommitted_batches() == 0 && !context.get_port().has_batch()
    }

    /// Ends the term, and returns the ballot of a successor that has this leader's whole log.
    pub(crate) fn resign(&mut self, context: &mut Context) -> VoteRequest {
        assert!(
            !context.get_port().has_batch(),
            "a transfer would discard requests that the role has run"
        );
        let state = std::mem::take(self.get_state());
        self.end_term(context);
        self.health.record_resignation(context);
        VoteRequest {
            ballot: Ballot {
                term: state.term + 1,
                last: state.last,
                epoch: state.epoch,
            },
            generations: state.generations,
            admissions: state.admissions,
        }
    }

    pub(crate) fn get_round_timeout(&self, context: &Context) -> Duration {
        let timeout = context.get_sync_delay() * SYNC_DELAY_FACTOR;
        timeout.clamp(
            self.quorum_timeout,
            self.quorum_timeout * MAX_QUORUM_TIMEOUT_COUNT,
        )
    }

    /// Steps down, unless the disk's delay or a long append explains why no majority has answered.
    pub(crate) fn handle_quorum_timeout(&mut self, context: &mut Context) {
        let state = self.get_state();
        state.quorum_timeout_count += 1;
        let count = state.quorum_timeout_count;
        if count * self.quorum_timeout < self.get_round_timeout(context)
            || count < MAX_QUORUM_TIMEOUT_COUNT
                && context.is_sending_to_majority(self.quorum_timeout / 2)
        {
            self.quorum_timer.set(self.quorum_timeout, context);
        } else {
            self.end_term(context);
        }
    }

    /// Whether the whole log, which ends in this term, is committed and applied.
    pub(crate) fn can_start_role(&self, context: &Context) -> bool {
        self.state.as_ref().is_some_and(|state| {
            !state.has_started_role
                && state.window.is_empty()
                && context.get_port().get_applied_index() == state.last.index
                && !context.get_port().has_deferred_work()
        })
    }

    pub(crate) fn start_role(&mut self, context: &mut Context) {
        self.get_state().has_started_role = true;
        context.get_port_mut().start_role(self.get_term());
        context
            .get_port_mut()
            .set_recovery(self.get_state().epoch.into());
    }

    pub(crate) fn can_append(&self, context: &Context) -> bool {
        let port = context.get_port();
        self.state.as_ref().is_some_and(|state| {
            port.is_running()
                && state.window.has_capacity(self.window_size.max(1))
                && (port.has_batch() || state.needs_entry)
        })
    }

    pub(crate) fn get_batch_interval(&self, context: &Context) -> Duration {
        self.batch_interval.max(context.get_batch_interval())
    }

    /// Takes the role's next batch, and returns the append that replicates it.
    pub(crate) fn take_batch(&mut self, context: &mut Context) -> Append {
        context.announce_batch_interval(self.get_batch_interval(context));
        let state = self.get_state();
        let payload = context.get_port_mut().take_batch();
        let has_entry = std::mem::take(&mut state.needs_entry) || !payload.is_empty();
        let append = state.add_batch(has_entry.then_some(payload));
        self.add_status(append, context)
    }

    pub(crate) fn create_heartbeat(&mut self, context: &Context) -> Append {
        let append = Append {
            is_heartbeat: true,
            ..self.get_state().create_append(None)
        };
        self.add_status(append, context)
    }

    pub(crate) fn can_admit(&self, (_, joiner): &AdmissionRequest) -> bool {
        (self.state.as_ref())
            .is_some_and(|state| joiner.as_ref().is_none_or(|joiner| state.can_admit(joiner)))
    }

    /// Makes the next batch an entry even if it is empty, and returns its position. Its rounds carry
    /// `generations` and the admission, so the joiner's earlier process does not acknowledge it.
    pub(crate) fn request_entry(&mut self, (generations, joiner): AdmissionRequest) -> EntryId {
        let state = self.get_state();
        state.generations = generations.join(state.generations.clone());
        if let Some(joiner) = joiner {
            if state.is_retry(&joiner) {
                return state.admissions.get_entry(joiner.member);
            }
            let admission = Admissions::new(joiner.member, state.last.get_next(state.term));
            state.admissions = admission.join(state.admissions.clone());
            state.joiner_ids.insert(joiner.member, joiner.id);
        }
        state.needs_entry = true;
        state.last.get_next(state.term)
    }

    pub(crate) fn create_message(
        &mut self,
        append: Append,
        quorum: RoundQuorum,
        context: &Context,
    ) -> LeaderMessage {
        let retention = self.create_retention(quorum, context);
        let state = self.get_state();
        let processes = (state.generations.clone(), state.admissions.clone());
        (append, processes, state.epoch, retention)
    }

    pub(crate) fn begin_round(&mut self, context: &Context) -> Round {
        let factor = if self.get_committed_entry().is_none() {
            TAKEOVER_HEARTBEAT_FACTOR
        } else {
            1
        };
        self.heartbeat_timer
            .set(self.heartbeat_interval / factor, context);
        self.get_state().get_round()
    }

    /// Handles the acknowledgement of `round` by a majority, which has thus stored the entries of all its batches.
    pub(crate) fn commit_round(&mut self, round: Round, context: &mut Context) {
        let is_held = self.is_held();
        let Some(state) = self.state.as_mut().filter(|state| {
            state.term == round.term && !state.window.has_later_commit(round.batch_count)
        }) else {
            return;
        };
        state.quorum_timeout_count = 0;
        while !is_held && let Some(last) = state.window.pop_batch(round.batch_count) {
            state.committed = Some(last);
            // The replica stops the role when it learns of a later leader's commits.
            if context.get_port().is_running() {
                context.get_port_mut().commit_batch(last.index);
            }
        }
        self.restart_quorum_timers(context);
    }
}
