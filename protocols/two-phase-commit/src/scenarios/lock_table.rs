//! Who waits, who retries and who goes first at one shard with two keys.
//!
//! Requests call the shard's `admit_attempt`, and then stand for the cut: they commit or abort their parts
//! at any time. No timeout fires within the budgets, so one that the continuation needs is a deadlock.

use super::nodes;
use super::slices::create_id;
use crate::{
    Action, Attempt, Commit, Condition, Header, Key, Part, PrepareSequenceNumber, Reply, Write,
};
use pavane::checker::prelude::*;
use pavane::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// An attempt that requires some keys to be absent and deletes others, so no condition fails.
#[pavane::data(json)]
pub struct Access {
    /// Unique. A lower one is older.
    pub number: u64,
    /// One character for each key.
    pub conditions: String,
    pub writes: String,
    /// Whether it belongs to a transaction on several shards.
    pub is_part: bool,
}

impl Access {
    fn writes_any(&self, keys: &str) -> bool {
        self.writes.chars().any(|key| keys.contains(key))
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.writes_any(&other.conditions) || other.writes_any(&self.conditions)
    }

    /// Whether a wait of `other` for this attempt's locks could close a cycle.
    fn is_older(&self, other: &Self) -> bool {
        other.is_part && self.number < other.number
    }

    pub(super) fn create_attempt(&self, coordinator: Member, base_cut: u64) -> Attempt {
        let commit = Commit {
            client_id: "client".into(),
            request_id: self.number,
            conditions: Vec::from_iter(
                list_keys(&self.conditions)
                    .into_iter()
                    .map(|key| Condition { key, version: None }),
            ),
            writes: Vec::from_iter(
                list_keys(&self.writes)
                    .into_iter()
                    .map(|key| Write { key, value: None }),
            ),
        };
        let part = Part {
            write_indices: Vec::new(),
            is_home: true,
            header: Header {
                id: create_id(self.number),
                coordinator,
                base_cut,
                start_cut: self.number,
            },
            content_hash: commit.hash_content(),
        };
        Attempt::new(
            commit,
            if self.is_part {
                Action::Prepare(part)
            } else {
                Action::Apply
            },
        )
    }
}

pub(super) fn list_keys(names: &str) -> Vec<Key> {
    names.chars().map(|name| name.to_string().into()).collect()
}

/// What a read knows of the parts, by their numbers.
#[pavane::data]
pub struct PendingRead {
    keys: String,
    mark: PrepareSequenceNumber,
    /// Those that were prepared at its arrival.
    earlier_parts: BTreeSet<u64>,
    has_later_commit: bool,
}

choreography! {
    protocol LockTable;
    use protocol crate::TwoPhaseCommit;

    role Arbiter {
        include shard: crate::Participant,
        /// The prepared parts, by number.
        holders: BTreeMap<u64, Access>,
        /// The attempts in `admit_attempt`, each with whether it had a reason to wait at its arrival.
        waiters: BTreeMap<u64, (Access, bool)>,
        reads: BTreeMap<u64, PendingRead>,
    }

    /// Returns whether `access` is admitted. A part stays prepared until `decide_part` ends it.
    on request run_access(access: Access) -> bool at arbiter: Arbiter {
        arbiter.{ self.waiters.insert(access.number, (access.clone(), self.may_wait(&access))); }
        let admission: (Attempt, Option<Reply>) =
            call crate::admit_attempt(access.create_attempt(context.get_member(), 0)) at arbiter;
        let is_admitted: bool = arbiter.(admission.1.is_none());
        arbiter.{ self.apply_admission(access, admission, context); }
        return arbiter.(is_admitted);
    }

    on request read_access(number: u64, keys: String) at arbiter: Arbiter {
        let mark: PrepareSequenceNumber = arbiter.(self.begin_read(number, &keys));
        if arbiter.(mark != PrepareSequenceNumber::LATEST) {
            // A gateway repeats a read of a batch with its mark.
            yield arbiter;
            let mark: PrepareSequenceNumber = arbiter.(self.shard.locks.mark_read(&list_keys(&keys), mark));
            arbiter.{ self.reads.entry(number).and_modify(|read| read.mark = mark); }
            wait arbiter.(self.shard.locks.are_current(&list_keys(&keys), mark));
        }
        assert arbiter.(!self.must_wait(&self.reads[&number]));
        arbiter.{ self.reads.remove(&number); }
    }

    on condition decide_part at arbiter: Arbiter when (!self.holders.is_empty()) {
        arbiter.{
            let numbers = Vec::from_iter(self.holders.keys().copied());
            let number = numbers[context.choose(numbers.len())];
            self.end_holder(number, context.choose(2) == 0, context);
        }
    }

    on request commit_access(number: u64) at arbiter: Arbiter {
        arbiter.{ self.end_holder(number, true, context); }
    }
}

impl Arbiter {
    fn iter_waiters(&self) -> impl Iterator<Item = &Access> {
        self.waiters.values().map(|waiter| &waiter.0)
    }

    /// Whether a waiter that writes a key of the conditions of the part `access` must go first.
    fn has_preceding_writer(&self, access: &Access) -> bool {
        let mut waiters = self.iter_waiters().filter(|_| access.is_part);
        waiters.any(|other| {
            other.writes_any(&access.conditions) && (!other.is_part || other.is_older(access))
        })
    }

    fn has_writer(&self, access: &Access) -> bool {
        self.holders
            .values()
            .any(|other| other.writes_any(&access.writes))
    }

    fn may_wait(&self, access: &Access) -> bool {
        let iter_conflicts = || {
            self.holders
                .values()
                .filter(|other| other.conflicts_with(access))
        };
        let must_be_prepared = !access.is_part && self.has_writer(access);
        let is_behind_waiter = must_be_prepared
            && self
                .iter_waiters()
                .any(|other| other.conflicts_with(access));
        let must_retry = iter_conflicts().any(|other| other.is_older(access))
            || self.has_preceding_writer(access);
        (iter_conflicts().next().is_some() || is_behind_waiter) && !must_retry
    }

    fn apply_admission(
        &mut self,
        access: Access,
        admission: (Attempt, Option<Reply>),
        context: &mut Context,
    ) {
        self.waiters.remove(&access.number);
        if let Some(reply) = admission.1 {
            assert_eq!(reply, Reply::Busy, "{access:?} is not admitted");
            let mut others = self.holders.values().chain(self.iter_waiters());
            assert!(
                access.is_part
                    && others.any(|other| other.conflicts_with(&access)
                        && (!other.is_part || other.is_older(&access))),
                "{access:?} must retry, but conflicts with no older attempt"
            );
            return;
        }
        assert!(
            !self
                .holders
                .values()
                .any(|other| other.conflicts_with(&access)),
            "{access:?} is admitted beside a conflicting part"
        );
        assert!(
            !self.has_preceding_writer(&access),
            "{access:?} overtakes an older write"
        );
        // Otherwise a commit on one shard would be appended before a writer that the cut orders first.
        assert_eq!(
            self.shard.locks.has_concurrent_writer(&admission.0.commit),
            self.has_writer(&access)
        );
        if access.is_part {
            self.shard.store_part(admission.0, context);
            self.holders.insert(access.number, access);
        }
    }

    /// Releases the locks as a slice does. The store keeps no commit, which merges the orders of decisions.
    fn end_holder(&mut self, number: u64, is_committed: bool, context: &mut Context) {
        self.holders.remove(&number);
        let id = create_id(number);
        let shard = &mut self.shard;
        shard.locks.release_locks(id, is_committed, context);
        shard.store.abort_part(id);
        shard.prepare_timers.cancel(&id);
        if is_committed {
            shard.locks.notify_awaited_keys(context);
            for read in self.reads.values_mut() {
                read.has_later_commit |= !read.earlier_parts.contains(&number);
            }
        }
    }

    fn must_wait(&self, read: &PendingRead) -> bool {
        let mut parts = read
            .earlier_parts
            .iter()
            .filter_map(|number| self.holders.get(number));
        !read.has_later_commit && parts.any(|part| part.writes_any(&read.keys))
    }

    fn begin_read(&mut self, number: u64, keys: &str) -> PrepareSequenceNumber {
        let earlier_parts = self.holders.keys().copied().collect();
        let mark = self
            .shard
            .locks
            .mark_read(&list_keys(keys), PrepareSequenceNumber::LATEST);
        self.reads.insert(
            number,
            PendingRead {
                keys: keys.to_owned(),
                mark,
                earlier_parts,
                has_later_commit: false,
            },
        );
        mark
    }

    fn are_reads_blocked_exactly(&self) -> bool {
        self.reads.values().all(|read| {
            self.shard
                .locks
                .are_current(&list_keys(&read.keys), read.mark)
                .is_ready()
                != self.must_wait(read)
        })
    }
}

pub(super) fn create_part(number: u64, conditions: &str, writes: &str) -> Access {
    Access {
        number,
        conditions: conditions.into(),
        writes: writes.into(),
        is_part: true,
    }
}

fn create_single(number: u64, conditions: &str, writes: &str) -> Access {
    Access {
        is_part: false,
        ..create_part(number, conditions, writes)
    }
}

fn create_read(number: u64, keys: &str) -> read_access::Request {
    read_access::Request {
        number,
        keys: keys.to_owned(),
    }
}

fn create_scenario<const COUNT: usize>(name: &str, accesses: [Access; COUNT]) -> Scenario {
    let count_bytes = |locks: &crate::Locks| pavane::borsh::object_length(locks).ok();
    let scenario = Scenario::new(name)
        .limit_other_starts(0)
        .limit_other_timeouts(0)
        .set_parameter("trusts_disks", true)
        .add_nodes(nodes::arbiter(), 1)
        .add_nodes(nodes::sequencer(), 1)
        .assume_contract("a cut may decide each prepared part at any time")
        .add_node_invariant(
            "an attempt waits only after a conflict, and a part for no older one",
            |node| {
                node.get_role::<Arbiter>()
                    .is_none_or(|arbiter| arbiter.waiters.values().all(|waiter| waiter.1))
            },
        )
        .add_node_invariant(
            "a read waits exactly for the writes that may be acknowledged",
            |node| {
                node.get_role()
                    .is_none_or(Arbiter::are_reads_blocked_exactly)
            },
        )
        .add_node_invariant("an idle shard keeps nothing about locks", move |node| {
            node.get_role::<Arbiter>().is_none_or(|arbiter| {
                arbiter.holders.len() + arbiter.waiters.len() > 0
                    || count_bytes(&arbiter.shard.locks) == count_bytes(&Default::default())
                        && arbiter.shard.locks.get_weight() == 0
                        && !arbiter.shard.locks.has_waiter()
            })
        });
    accesses.into_iter().fold(scenario, |scenario, access| {
        scenario.add_request("arbiter", run_access::Request { access })
    })
}

/// The setup leaves `waiter`, which has a condition on `a`, in its third wait for overlapping writers.
fn create_reservation_scenario(name: &str, waiter: Access) -> Scenario {
    let number = waiter.number;
    let write = |number| {
        Setup::request(
            "arbiter",
            run_access::Request {
                access: create_part(number, "", "a"),
            },
        )
    };
    let commit = |number| Setup::request("arbiter", commit_access::Request { number });
    create_scenario(name, [create_part(2004, "", "a"), create_part(1, "", "a")])
        .add_setup(Setup::exclude("decide_part"))
        .add_setup(write(2001))
        .add_setup(Setup::request(
            "arbiter",
            run_access::Request { access: waiter },
        ))
        .add_setup(write(2002))
        .add_setup(commit(2001))
        .add_setup(write(2003))
        .add_setup(commit(2002))
        .add_monitor(
            "only a much older writer overtakes a reserved condition",
            move |is_served: &mut bool, observation: &Observation| {
                match observation
                    .get_response::<run_access::Request>()
                    .map(|(request, is_admitted)| (request.access.number, is_admitted))
                {
                    Some((2004, true)) if !*is_served => {
                        return Err("a younger writer is first".into());
                    }
                    Some((1, false)) => return Err("the oldest writer must retry".into()),
                    Some((other, _)) => *is_served |= other == number,
                    None => {}
                }
                Ok(())
            },
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_scenario(
            "crossed-locks",
            [
                create_part(1, "a", "b"),
                create_part(2, "b", "a"),
                create_part(3, "a", "a"),
            ],
        ),
        // The middle one meets an older and a younger holder, in either order of the keys.
        create_scenario(
            "older-and-younger-holder",
            [
                create_part(1, "", "b"),
                create_part(2, "ab", ""),
                create_part(3, "", "a"),
            ],
        ),
        create_scenario(
            "write-among-conditions",
            [
                create_part(1, "a", ""),
                create_part(2, "", "a"),
                create_part(3, "a", ""),
                create_part(4, "a", ""),
            ],
        ),
        create_scenario(
            "single-among-parts",
            [
                create_part(1, "a", "b"),
                create_part(2, "a", ""),
                create_single(3, "", "a"),
                create_single(4, "a", "bc"),
            ],
        ),
        create_scenario(
            "reads-of-two-keys",
            [
                create_part(1, "", "a"),
                create_part(2, "", "b"),
                create_part(3, "", "a"),
            ],
        )
        .add_request("arbiter", create_read(1, "ab")),
        create_scenario(
            "two-reads-of-one-key",
            [create_part(1, "", "a"), create_part(2, "", "a")],
        )
        .add_request("arbiter", create_read(1, "a"))
        .add_request("arbiter", create_read(2, "a")),
        create_reservation_scenario("reserved-part", create_part(2000, "a", "")),
        create_reservation_scenario("reserved-single", create_single(2000, "a", "")),
    ]
}
