//! The local code of the [`Leader`] role.

use crate::Leader;
use crate::messages::{Append, Entry, Epoch, Generations, Position, Term, VoteRequest};
use pavane::prelude::*;

/// Until its first entry is committed, a leader sends heartbeats this many times as often: the
/// group is not serving, and a follower that has caught up acknowledges only the next round.
const TAKEOVER_HEARTBEAT_FACTOR: u32 = 8;

/// While its own disk is slow, a leader waits this many sync times for a majority. Replicas that
/// share a disk stall together, and a new leader would only add the load of a rebuild.
const SYNC_DELAY_FACTOR: u32 = 4;
/// Bounds that wait, as a multiple of `quorum_timeout`.
const MAX_QUORUM_TIMEOUT_COUNT: u32 = 10;

/// The state of a leader in one term. At most one batch is uncommitted.
#[pavane::data]
#[derive(Default)]
pub struct Tenure {
    term: Term,
    epoch: Epoch,
    /// Those of the elected replica, and of each replica that has asked for admission.
    generations: Generations,
    /// The end of the leader's log.
    last: Position,
    /// The last entry that this leader has committed.
    committed: Option<Position>,
    /// The number of batches that the role has produced.
    batch_count: u64,
    /// Whether the last batch, or the first entry, still needs a majority.
    is_batch_pending: bool,
    has_started_role: bool,
    /// Whether a rejoin waits for the next entry.
    needs_entry: bool,
    /// The number of times that `quorum_timeout` has passed since a majority last answered.
    quorum_timeout_count: u32,
}

/// The batch that a round confirms: the last one that was taken before the round began.
#[pavane::data]
#[derive(Copy)]
pub struct Round {
    term: Term,
    batch_count: u64,
}

impl Tenure {
    fn get_round(&self) -> Round {
        Round {
            term: self.term,
            batch_count: self.batch_count,
        }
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
            problem: None,
        }
    }
}

fn add_problem(append: Append, context: &Context) -> Append {
    let problem = context.get_port().get_problem().map(String::from);
    Append { problem, ..append }
}

impl Leader {
    /// Returns the term that this node leads, or 0.
    pub fn get_term(&self) -> Term {
        self.tenure.as_ref().map_or(0, |tenure| tenure.term)
    }

    /// Returns the last entry that this leader has committed.
    pub fn get_committed_entry(&self) -> Option<Position> {
        self.tenure.as_ref()?.committed
    }

    /// Whether this node leads the term of `entry` and has committed it.
    pub(crate) fn has_committed(&self, entry: Position) -> bool {
        self.get_term() == entry.term && self.get_committed_entry() >= Some(entry)
    }

    /// Returns what a rejoining replica must know before it votes, once `entry` is committed.
    pub(crate) fn create_admission(&self, entry: Position) -> Option<Min<(Position, Epoch)>> {
        let epoch = self.tenure.as_ref()?.epoch;
        self.has_committed(entry).then_some(Min((entry, epoch)))
    }

    fn get_tenure(&mut self) -> &mut Tenure {
        self.tenure
            .as_mut()
            .expect("the guard of the procedure requires a tenure")
    }

    /// Starts to lead `ballot.term`, and returns the append of its first entry.
    pub(crate) fn begin_tenure(&mut self, election: VoteRequest, context: &mut Context) -> Append {
        let VoteRequest {
            ballot,
            generations,
        } = election;
        self.end_tenure(context);
        self.quorum_timer.set(self.quorum_timeout, context);
        let tenure = self.tenure.insert(Tenure {
            term: ballot.term,
            epoch: ballot.epoch,
            generations,
            last: ballot.last,
            is_batch_pending: true,
            ..Tenure::default()
        });
        tenure.create_append(Some(Bytes::new()))
    }

    pub(crate) fn end_tenure(&mut self, context: &mut Context) {
        self.tenure = None;
        self.heartbeat_timer.cancel();
        self.quorum_timer.cancel();
        context.get_port_mut().stop_role();
    }

    pub(crate) fn get_round_timeout(&self, context: &Context) -> Duration {
        let timeout = context.get_sync_delay() * SYNC_DELAY_FACTOR;
        timeout.clamp(
            self.quorum_timeout,
            self.quorum_timeout * MAX_QUORUM_TIMEOUT_COUNT,
        )
    }

    /// Steps down, unless the disk's delay explains why no majority has answered.
    pub(crate) fn handle_quorum_timeout(&mut self, context: &mut Context) {
        let tenure = self.get_tenure();
        tenure.quorum_timeout_count += 1;
        if tenure.quorum_timeout_count * self.quorum_timeout < self.get_round_timeout(context) {
            self.quorum_timer.set(self.quorum_timeout, context);
        } else {
            self.end_tenure(context);
        }
    }

    /// Whether the whole log, which ends in this term, is committed and applied.
    pub(crate) fn can_start_role(&self, context: &Context) -> bool {
        self.tenure.as_ref().is_some_and(|tenure| {
            !tenure.has_started_role
                && !tenure.is_batch_pending
                && context.get_port().get_applied_index() == tenure.last.index
        })
    }

    pub(crate) fn start_role(&mut self, context: &mut Context) {
        self.get_tenure().has_started_role = true;
        context.get_port_mut().start_role(self.get_term());
        context
            .get_port_mut()
            .set_recovery(self.get_tenure().epoch.into());
    }

    pub(crate) fn can_append(&self, context: &Context) -> bool {
        let port = context.get_port();
        self.tenure.as_ref().is_some_and(|tenure| {
            port.is_running()
                && !tenure.is_batch_pending
                && (port.has_batch() || tenure.needs_entry)
        })
    }

    pub(crate) fn get_batch_interval(&self, context: &Context) -> Duration {
        self.batch_interval.max(context.get_batch_interval())
    }

    /// Takes the role's next batch, and returns the append that replicates it.
    pub(crate) fn take_batch(&mut self, context: &mut Context) -> Append {
        context.announce_batch_interval(self.get_batch_interval(context));
        let tenure = self.get_tenure();
        tenure.batch_count += 1;
        tenure.is_batch_pending = true;
        let payload = context.get_port_mut().take_batch();
        let has_entry = std::mem::take(&mut tenure.needs_entry) || !payload.is_empty();
        add_problem(tenure.create_append(has_entry.then_some(payload)), context)
    }

    pub(crate) fn create_heartbeat(&mut self, context: &Context) -> Append {
        add_problem(self.get_tenure().create_append(None), context)
    }

    /// Makes the next batch an entry even if it is empty, and returns its position. Its rounds carry
    /// `generations`, so the joiner's earlier process does not acknowledge it.
    pub(crate) fn request_entry(&mut self, generations: Generations) -> Position {
        let tenure = self.get_tenure();
        tenure.generations = generations.join(tenure.generations.clone());
        tenure.needs_entry = true;
        tenure.last.get_next(tenure.term)
    }

    pub(crate) fn add_generations(&mut self, append: Append) -> (Append, Generations) {
        (append, self.get_tenure().generations.clone())
    }

    pub(crate) fn begin_round(&mut self, context: &Context) -> Round {
        let factor = if self.get_committed_entry().is_none() {
            TAKEOVER_HEARTBEAT_FACTOR
        } else {
            1
        };
        self.heartbeat_timer
            .set(self.heartbeat_interval / factor, context);
        self.get_tenure().get_round()
    }

    /// Handles the acknowledgement of `round` by a majority.
    pub(crate) fn commit_round(&mut self, round: Round, context: &mut Context) {
        let Some(tenure) = self
            .tenure
            .as_mut()
            .filter(|tenure| tenure.get_round() == round)
        else {
            return;
        };
        self.quorum_timer.set(self.quorum_timeout, context);
        tenure.quorum_timeout_count = 0;
        if std::mem::take(&mut tenure.is_batch_pending) {
            tenure.committed = Some(tenure.last);
            // The replica stops the role when it learns of a later leader's commits.
            if context.get_port().is_running() {
                context.get_port_mut().commit_batch(tenure.last.index);
            }
        }
    }
}
