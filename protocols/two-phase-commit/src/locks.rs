//! The locks of prepared transactions, and the commits that wait for them.
//!
//! The cut orders writes, so any number of undecided transactions may write one key, and any number
//! may have a condition on it. Only a write and a condition exclude each other. Locks are on hashes
//! of keys; a collision only causes a needless wait.

use crate::backoff::{MIN_WIDTH, compute_start_cut};
use crate::claims::{Claims, Holder};
use crate::{Attempt, Commit, Key};
use pavane::prelude::*;
use sequencer::TransactionId;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// For the id of a holder.
const RELEASED: Signal = Signal::new("locks.released");
/// For the hash of a key. Its level exceeds the marks at which the key is current.
const CURRENT: Signal = Signal::new("locks.current");
/// For the first mark of a waiter.
const UNRESERVED: Signal = Signal::new("locks.unreserved");

/// A waiter keeps new writers from the keys of its conditions only after this many waits. On a hot
/// key the first wait ends with the expected version applied, and the second with a conflict.
const UNRESERVED_WAIT_COUNT: u32 = 2;

/// The start cut of a prepared commit on one shard. It waits at no other, so every transaction may wait for it.
pub(crate) const OWN_START_CUT: u64 = u64::MAX;
/// The period of `age_hot_keys`.
pub(crate) const HOT_KEY_INTERVAL: Duration = Duration::from_millis(250);
/// The age, in that period, at which the puts on a hot key wait until its undecided writers have ended.
const DRAINING_AGE: u8 = 2;

#[pavane::data]
#[derive(Copy, PartialOrd, Ord)]
pub(crate) enum Mode {
    Write,
    Condition,
    /// On the ids of a request, so that a shard prepares one of its attempts at a time.
    Request,
}

pub(crate) type Lock = (u64, Mode);

#[inline]
fn iter_key_locks(commit: &Commit) -> impl Iterator<Item = Lock> {
    let writes = commit
        .writes
        .iter()
        .map(|write| (xxh3_64(&write.key), Mode::Write));
    let conditions = commit
        .conditions
        .iter()
        .map(|condition| (xxh3_64(&condition.key), Mode::Condition));
    writes.chain(conditions)
}

/// Returns the cost of keeping `commit` prepared and of ending it, in units of one small key.
#[inline]
pub(crate) fn compute_weight(commit: &Commit) -> usize {
    1 + commit.conditions.len() + commit.writes.len() + (commit.count_bytes() >> 10)
}

fn iter_locks(commit: &Commit) -> impl Iterator<Item = Lock> {
    iter_key_locks(commit).chain([(commit.hash_ids(), Mode::Request)])
}

fn get_conflicting_lock((hash, mode): Lock) -> Lock {
    match mode {
        Mode::Write => (hash, Mode::Condition),
        Mode::Condition => (hash, Mode::Write),
        Mode::Request => (hash, Mode::Request),
    }
}

/// Orders attempts from old to young, equally at every shard. A retry keeps its rank among other
/// requests, and precedes its own earlier attempts. An attempt on one shard has the lowest.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct Rank([u64; 5]);

impl From<&Attempt> for Rank {
    fn from(attempt: &Attempt) -> Self {
        attempt.get_part().map_or_else(Self::default, |part| {
            let (id, request_id) = (part.header.id, attempt.commit.request_id);
            Self([
                part.header.start_cut,
                request_id,
                id.request_hash,
                !id.boot_nonce,
                !id.number,
            ])
        })
    }
}

/// Separates the parts that a shard had prepared when a read arrived from those that it prepared later.
///
/// It stays valid at a later leader, which counts the parts that it restores as earlier than any mark.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct PrepareSequenceNumber(u64);

impl PrepareSequenceNumber {
    /// Follows all parts.
    pub const LATEST: Self = Self(u64::MAX - 1);
}

/// What an attempt must wait for.
#[pavane::data]
#[derive(Copy)]
pub struct Blocker {
    cause: Cause,
    /// Whether an older attempt holds or has reserved one of the locks.
    pub(crate) is_older: bool,
}

#[pavane::data]
#[derive(Copy)]
enum Cause {
    /// An undecided transaction with a condition on a written key, or with the same request ids.
    Holder(TransactionId),
    /// The undecided writers of a condition's key, which has this hash.
    Writers(u64),
    /// The reservation of a lock by the waiter that arrived at this mark.
    Reservation(Lock, PrepareSequenceNumber),
}

/// The waits of one attempt so far.
#[pavane::data]
#[derive(Copy)]
pub struct Waiter {
    wait_count: u32,
    /// Taken before its first wait, and unique among waiters.
    pub(crate) first_mark: PrepareSequenceNumber,
    last_mark: PrepareSequenceNumber,
    /// The age with which a commit on one shard reserves the keys of its conditions.
    start_cut: u64,
}

impl Waiter {
    /// Gives a commit on one shard the age of a moderately wide transaction, from the wait that first
    /// reserves its conditions. A hot key always has such waiters, and a wide transaction must not die at them.
    pub(crate) fn set_age(&mut self, attempt: &Attempt, base_cut: u64) {
        if self.wait_count == UNRESERVED_WAIT_COUNT && attempt.get_part().is_none() {
            self.start_cut = compute_start_cut(base_cut, MIN_WIDTH);
        }
    }
}

impl Default for Waiter {
    fn default() -> Self {
        Self {
            wait_count: 0,
            first_mark: PrepareSequenceNumber::LATEST,
            last_mark: PrepareSequenceNumber::LATEST,
            start_cut: 0,
        }
    }
}

/// The locks of a shard. They are rebuilt from the prepared transactions at each start.
#[pavane::data(volatile)]
#[derive(Default)]
pub struct Locks {
    /// Each held lock, with `next_mark` at the prepare of its holder.
    claims: Claims,
    /// The total weight of the holders.
    weight: usize,
    /// The locks that waiters need, by [`Waiter::first_mark`]. Later attempts do not take conflicting
    /// ones, so overlapping holders cannot starve a waiter.
    reservations: BTreeMap<(Lock, PrepareSequenceNumber), Rank>,
    next_mark: PrepareSequenceNumber,
    /// The highest mark of a holder that has committed.
    committed_mark: PrepareSequenceNumber,
    /// The hashes of the keys whose writers may have a waiter, each with the highest such mark.
    awaited_keys: BTreeMap<u64, PrepareSequenceNumber>,
    /// The hashes of the keys with prepared puts, each with the time since a transaction or a drain. A put among
    /// undecided writers is one itself, so overlapping puts would be prepared for ever (journal/hot-keys.md).
    hot_key_ages: BTreeMap<u64, u8>,
}

impl Locks {
    pub(crate) fn acquire_locks(&mut self, id: TransactionId, attempt: &Attempt) {
        self.add_holder(id, attempt, self.next_mark);
        let is_put = attempt
            .get_part()
            .is_some_and(|part| part.header.start_cut == OWN_START_CUT);
        if is_put || self.has_hot_keys() {
            for hash in attempt
                .commit
                .writes
                .iter()
                .map(|write| xxh3_64(&write.key))
            {
                let age = self
                    .hot_key_ages
                    .remove(&hash)
                    .filter(|&age| age < DRAINING_AGE);
                self.hot_key_ages
                    .extend(is_put.then_some((hash, age.unwrap_or(0))));
            }
        }
    }

    pub(crate) fn has_hot_keys(&self) -> bool {
        !self.hot_key_ages.is_empty()
    }

    pub(crate) fn age_hot_keys(&mut self) {
        (self.hot_key_ages.values_mut()).for_each(|age| *age = DRAINING_AGE.min(*age + 1));
    }

    /// Returns the writers of a draining key of `attempt`, if that is a commit on this shard alone that has
    /// not waited yet.
    pub(crate) fn find_draining_writers(
        &self,
        attempt: &Attempt,
        waiter: Waiter,
    ) -> Option<Blocker> {
        if !self.has_hot_keys() || attempt.get_part().is_some() || waiter.wait_count > 0 {
            return None;
        }
        let mut hashes = attempt
            .commit
            .writes
            .iter()
            .map(|write| xxh3_64(&write.key));
        let hash = hashes.find(|hash| self.hot_key_ages.get(hash) == Some(&DRAINING_AGE))?;
        // The part of a transaction may wait for a stopped shard.
        let mut writers = self.claims.iter_holders((hash, Mode::Write));
        let are_puts = writers.all(|(_, id)| self.get_rank(id).0[0] == OWN_START_CUT);
        are_puts.then_some(Blocker {
            cause: Cause::Writers(hash),
            is_older: false,
        })
    }

    /// Takes the locks of a part that an earlier leader prepared. A read may already have taken a mark.
    pub(crate) fn restore_locks(&mut self, id: TransactionId, attempt: &Attempt) {
        self.add_holder(id, attempt, PrepareSequenceNumber::default());
    }

    fn add_holder(&mut self, id: TransactionId, attempt: &Attempt, mark: PrepareSequenceNumber) {
        let (rank, weight) = (attempt.into(), compute_weight(&attempt.commit));
        let mut locks = SmallVec::new();
        iter_locks(&attempt.commit).for_each(|lock| locks.push(lock));
        self.claims.add_holder(Holder {
            id,
            mark,
            rank,
            weight,
            locks,
        });
        self.weight += weight;
    }

    fn get_rank(&self, id: TransactionId) -> Rank {
        (self.claims.find_holder(id))
            .expect("the transaction holds locks")
            .rank
    }

    pub(crate) fn is_holder(&self, id: TransactionId) -> bool {
        self.claims.find_holder(id).is_some()
    }

    pub(crate) fn find_weight(&self, id: TransactionId) -> Option<usize> {
        Some(self.claims.find_holder(id)?.weight)
    }

    pub(crate) fn get_weight(&self) -> usize {
        self.weight
    }

    /// Overlaps the cache misses of [`Self::release_locks`] for `decisions`.
    pub(crate) fn prefetch_decisions(&self, decisions: &[sequencer::Decision]) {
        self.claims
            .prefetch_holders(decisions.iter().map(|decision| decision.id));
    }

    pub(crate) fn release_locks(
        &mut self,
        id: TransactionId,
        is_committed: bool,
        context: &mut Context,
    ) {
        let Holder {
            mark,
            weight,
            locks,
            ..
        } = (self.claims.remove_holder(id)).expect("the transaction holds locks");
        self.weight -= weight;
        for lock in locks {
            if lock.1 == Mode::Write {
                self.notify_key(lock.0, context);
                if self.has_hot_keys() && self.claims.find_first_holder(lock).is_none() {
                    self.hot_key_ages.remove(&lock.0);
                }
            }
        }
        if is_committed {
            self.committed_mark = self.committed_mark.max(mark);
        }
        context.notify(RELEASED.with(&id));
    }

    fn notify_key(&mut self, hash: u64, context: &mut Context) {
        if let Some(&mark) = self.awaited_keys.get(&hash) {
            let end = self.get_current_end(hash);
            context.notify_level(CURRENT.with(&hash), end.0);
            if end > mark {
                self.awaited_keys.remove(&hash);
            }
        }
    }

    /// Wakes the waiters for which a commit on another key suffices. Call it in each step that commits a part.
    pub(crate) fn notify_awaited_keys(&mut self, context: &mut Context) {
        for hash in Vec::from_iter(self.awaited_keys.keys().copied()) {
            self.notify_key(hash, context);
        }
    }

    fn add_awaited_key(&mut self, key: &[u8], mark: PrepareSequenceNumber) {
        if !self.is_current(key, mark) {
            let highest = self.awaited_keys.entry(xxh3_64(key)).or_default();
            *highest = mark.max(*highest);
        }
    }

    /// Whether an undecided transaction writes a key that `commit` writes.
    pub(crate) fn has_concurrent_writer(&self, commit: &Commit) -> bool {
        let mut keys = commit.writes.iter().map(|write| &write.key);
        keys.any(|key| !self.is_current(key, PrepareSequenceNumber::LATEST))
    }

    fn take_mark(&mut self) -> PrepareSequenceNumber {
        let mark = self.next_mark;
        self.next_mark.0 += 1;
        mark
    }

    /// Returns the mark for a read of `keys`, which may already have `mark` from this or an earlier leader.
    pub(crate) fn mark_read(
        &mut self,
        keys: &[Key],
        mark: PrepareSequenceNumber,
    ) -> PrepareSequenceNumber {
        if self.are_current(keys, mark).is_ready() {
            return mark;
        }
        let mark = if mark < self.next_mark {
            mark
        } else {
            self.take_mark()
        };
        keys.iter().for_each(|key| self.add_awaited_key(key, mark));
        mark
    }

    /// Whether the shard has applied every write of `key` that had committed at `mark`.
    #[inline]
    pub(crate) fn is_current(&self, key: &[u8], mark: PrepareSequenceNumber) -> bool {
        self.claims.is_empty() || self.get_current_end(xxh3_64(key)) > mark
    }

    /// Iterates over the undecided parts that write `key`, or another key with its hash.
    pub(crate) fn iter_writers(&self, key: &[u8]) -> impl Iterator<Item = TransactionId> {
        (self.claims.iter_holders((xxh3_64(key), Mode::Write))).map(|writer| writer.1)
    }

    /// Returns the first mark at which the key with `hash` is not current.
    ///
    /// A part that was prepared after a mark committed after it, and slices apply in order. So on a
    /// busy shard no read waits for a transaction whose coordinator is slow or lost.
    #[inline]
    fn get_current_end(&self, hash: u64) -> PrepareSequenceNumber {
        let first_writer = self.claims.find_first_holder((hash, Mode::Write));
        first_writer.map_or(PrepareSequenceNumber(u64::MAX), |writer| {
            writer.0.max(self.committed_mark)
        })
    }

    fn is_hash_current(&self, hash: u64, mark: PrepareSequenceNumber) -> Condition {
        CURRENT
            .with(&hash)
            .until_level(self.get_current_end(hash).0, mark.0 + 1)
    }

    /// Holds once [`Self::is_current`] does for all `keys`, for which [`Self::mark_read`] returned `mark`.
    pub(crate) fn are_current(&self, keys: &[Key], mark: PrepareSequenceNumber) -> Condition {
        let key = keys.iter().find(|key| !self.is_current(key, mark));
        key.map_or(Condition::Ready, |key| {
            self.is_hash_current(xxh3_64(key), mark)
        })
    }

    /// Returns an undecided attempt with the ids of `attempt`.
    pub(crate) fn find_earlier_attempt(&self, attempt: &Attempt) -> Option<Blocker> {
        if self.claims.is_empty() {
            return None;
        }
        let lock = (attempt.commit.hash_ids(), Mode::Request);
        self.claims.find_first_holder(lock)?;
        self.iter_blocking_holders(lock, attempt.into()).next()
    }

    /// Returns the undecided transaction with the ids of `commit`.
    pub(crate) fn find_request_holder(&self, commit: &Commit) -> Option<TransactionId> {
        let mut holders = self.claims.iter_holders((commit.hash_ids(), Mode::Request));
        holders.next().map(|holder| holder.1)
    }

    fn iter_blocking_holders(&self, lock: Lock, rank: Rank) -> impl Iterator<Item = Blocker> {
        self.claims.iter_holders(lock).map(move |(_, id)| Blocker {
            cause: if lock.1 == Mode::Write {
                Cause::Writers(lock.0)
            } else {
                Cause::Holder(id)
            },
            is_older: self.get_rank(id) < rank,
        })
    }

    #[inline]
    fn is_reserved(&self, lock: Lock) -> bool {
        !self.reservations.is_empty()
            && (self
                .reservations
                .range((lock, PrepareSequenceNumber::default())..)
                .next())
            .is_some_and(|((other, _), _)| *other == lock)
    }

    /// Returns what keeps `attempt` from its keys. For a transaction that is an older attempt, if any is.
    pub(crate) fn find_blocker(&self, attempt: &Attempt, waiter: Waiter) -> Option<Blocker> {
        let is_taken =
            |lock| self.claims.find_first_holder(lock).is_some() || self.is_reserved(lock);
        if !iter_key_locks(&attempt.commit).any(|lock| is_taken(get_conflicting_lock(lock))) {
            return None;
        }
        let (rank, is_part) = (Rank::from(attempt), attempt.get_part().is_some());
        // A commit that is appended takes no lock, and so delays no waiter.
        let end_mark = match is_part {
            true => PrepareSequenceNumber::LATEST,
            false if self.has_concurrent_writer(&attempt.commit) => waiter.first_mark,
            false => PrepareSequenceNumber::default(),
        };
        let iter_blocking_waiters = |lock: Lock| {
            let reservations = self
                .reservations
                .range((lock, PrepareSequenceNumber::default())..(lock, end_mark));
            let preceding = reservations.filter(move |&(_, &other)| !is_part || other < rank);
            // A commit on one shard holds no lock, and waits only for earlier marks, so it forms no cycle.
            preceding.map(|(&(lock, mark), _)| Blocker {
                cause: Cause::Reservation(lock, mark),
                is_older: is_part,
            })
        };
        // A commit may name one key 10,000 times.
        let mut seen_locks = BTreeSet::new();
        let mut blockers = iter_key_locks(&attempt.commit)
            .map(get_conflicting_lock)
            .filter(|&lock| is_taken(lock) && seen_locks.insert(lock))
            .flat_map(|lock| {
                self.iter_blocking_holders(lock, rank)
                    .chain(iter_blocking_waiters(lock))
            });
        let first = blockers.next()?;
        if first.is_older || !is_part {
            return Some(first);
        }
        blockers.find(|blocker| blocker.is_older).or(Some(first))
    }

    /// Holds once `waiter` need no longer wait for `blocker`.
    pub fn is_released(&self, blocker: Blocker, waiter: Waiter) -> Condition {
        match blocker.cause {
            Cause::Holder(id) => RELEASED.with(&id).until(!self.is_holder(id)),
            Cause::Writers(hash) => self.is_hash_current(hash, waiter.last_mark),
            Cause::Reservation(lock, mark) => UNRESERVED
                .with(&mark.0)
                .until(!self.reservations.contains_key(&(lock, mark))),
        }
    }

    /// Begins a wait of `attempt`. The reservations last until [`Self::remove_waiter`].
    pub fn add_waiter(&mut self, attempt: &Attempt, waiter: &mut Waiter) {
        waiter.wait_count += 1;
        waiter.last_mark = self.take_mark();
        waiter.first_mark = waiter.first_mark.min(waiter.last_mark);
        for condition in &attempt.commit.conditions {
            self.add_awaited_key(&condition.key, waiter.last_mark);
        }
        if self.has_hot_keys() {
            (attempt.commit.writes.iter())
                .for_each(|write| self.add_awaited_key(&write.key, waiter.last_mark));
        }
        let locks = iter_key_locks(&attempt.commit)
            .filter(|lock| lock.1 == Mode::Write || waiter.wait_count > UNRESERVED_WAIT_COUNT);
        let get_rank = |mode| match (mode, attempt.get_part()) {
            (Mode::Condition, None) => Rank([waiter.start_cut, 0, 0, 0, 0]),
            _ => Rank::from(attempt),
        };
        self.reservations
            .extend(locks.map(|lock| ((lock, waiter.first_mark), get_rank(lock.1))));
    }

    /// Ends the reservations of `attempt`, if it has waited.
    pub fn remove_waiter(&mut self, attempt: &Attempt, waiter: Waiter, context: &mut Context) {
        if waiter.wait_count > 0 {
            for lock in iter_key_locks(&attempt.commit) {
                self.reservations.remove(&(lock, waiter.first_mark));
            }
            context.notify(UNRESERVED.with(&waiter.first_mark.0));
        }
    }

    /// Whether a waiting commit has reserved any lock.
    pub fn has_waiter(&self) -> bool {
        !self.reservations.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Condition, Write};
    use std::time::Instant;

    /// With a scan of the writes for each reservation, this takes a billion hashes.
    #[test]
    fn the_search_for_a_blocker_is_linear_in_the_keys() {
        let keys = Vec::from_iter((0..10_000).map(|number| Key::from(number.to_string())));
        let create_attempt = |conditions: &[Key], writes: &[Key]| {
            let commit = Commit {
                conditions: Vec::from_iter(conditions.iter().map(|key| Condition {
                    key: key.clone(),
                    version: None,
                })),
                writes: Vec::from_iter(writes.iter().map(|key| Write {
                    key: key.clone(),
                    value: None,
                })),
                ..Commit::default()
            };
            Attempt::new(commit, Action::Apply)
        };
        let mut locks = Locks::default();
        locks.acquire_locks(TransactionId::default(), &create_attempt(&keys[..1], &[]));
        for _ in 0..10 {
            locks.add_waiter(&create_attempt(&[], &keys), &mut Waiter::default());
        }
        let (attempt, start_time) = (create_attempt(&keys[1..], &keys[1..]), Instant::now());
        assert_eq!(locks.find_blocker(&attempt, Waiter::default()), None);
        assert!(start_time.elapsed() < Duration::from_secs(5));
    }
}
