//! How one shard applies given slices, restores its parts and aborts them, with one part in each step.

use super::lock_table::{Access, create_part, list_keys};
use super::{INTACT, nodes};
use crate::{Attempt, Participant, PrepareSequenceNumber, Reply, Waiter};
use pavane::checker::prelude::*;
use pavane::prelude::*;
use sequencer::{Decision, Run, Sequencer, Slice, TransactionId};

choreography! {
    protocol SliceSteps;
    use protocol crate::TwoPhaseCommit;

    /// A shard whose slices come from requests.
    role SliceReceiver {
        include shard: crate::Participant,
    }

    on request prepare_access(access: Access, base_cut: u64) at receiver: SliceReceiver {
        let admission: (Attempt, Option<Reply>) =
            call crate::admit_attempt(access.create_attempt(context.get_member(), base_cut)) at receiver;
        receiver.{ self.shard.prepare_part(admission.0, admission.1, context); }
    }

    /// Delivers slices, each as the numbers of its committed parts and its abort floor.
    on request deliver_slices(slices: Vec<(Vec<u64>, u64)>) at receiver: SliceReceiver {
        receiver.{
            self.shard.source.inbox.extend(create_slices(slices));
            run_measured_step(&mut self.shard, |shard| shard.apply_slices(context));
            let counts = count_work(&self.shard);
            self.shard.apply_slices(context);
            assert_eq!(count_work(&self.shard), counts, "one turn takes two steps of the backlog");
        }
    }

    /// It replaces `continue_backlog`.
    on condition measure_backlog at receiver: SliceReceiver when (self.shard.passes.has_backlog) {
        receiver.{ run_measured_step(&mut self.shard, |shard| shard.run_bounded_step(context)); }
    }

    on request await_keys(keys: String) at receiver: SliceReceiver {
        let mark: PrepareSequenceNumber = receiver.(self.shard.locks.mark_read(&list_keys(&keys), PrepareSequenceNumber::LATEST));
        wait receiver.(self.shard.locks.are_current(&list_keys(&keys), mark));
    }

    on request abort_access(number: u64) at receiver: SliceReceiver {
        receiver.{
            let counts = count_work(&self.shard);
            self.shard.abort_part(create_id(number), context.get_single_member::<Sequencer>(), context);
            assert_eq!(count_work(&self.shard), counts, "another coordinator aborts the part");
            self.shard.abort_part(create_id(number), context.get_member(), context);
        }
    }

    /// Tries a local commit on `key` whose condition is `version`, and which must have no effect.
    on request fail_local_commit(key: String, version: Option<u64>) at receiver: SliceReceiver {
        receiver.{
            let access = Access { is_part: false, ..create_part(100, &key, &key) };
            let mut attempt = access.create_attempt(context.get_member(), 0);
            attempt.commit.conditions[0].version = version;
            self.shard.apply_local_commit(&attempt, Waiter::default());
            assert_eq!(self.shard.counters.progress.count, 0, "{attempt:?} is appended");
        }
    }
}

pub(super) fn create_id(number: u64) -> TransactionId {
    TransactionId {
        number,
        ..TransactionId::default()
    }
}

fn create_slices(slices: Vec<(Vec<u64>, u64)>) -> impl Iterator<Item = Slice> {
    let mut positions = 1..;
    slices
        .into_iter()
        .zip(1..)
        .map(move |((numbers, abort_floor), cut)| {
            let create_decision = |(number, position)| Decision {
                id: create_id(number),
                position,
                version: position,
            };
            Slice {
                cut,
                previous_cut: cut - 1,
                run: Run::default(),
                byte_count: 0,
                decisions: numbers
                    .into_iter()
                    .zip(&mut positions)
                    .map(create_decision)
                    .collect(),
                abort_floor,
                first_position: 1,
            }
        })
}

/// Counts the slices that wait, the parts, and the parts that hold their locks.
fn count_work(shard: &Participant) -> [usize; 3] {
    let parts = shard.store.get_parts();
    let holders = parts.keys().filter(|&&id| shard.locks.is_holder(id));
    [shard.source.inbox.len(), parts.len(), holders.count()]
}

fn run_measured_step(shard: &mut Participant, run: impl FnOnce(&mut Participant)) {
    let old_counts = count_work(shard);
    run(shard);
    let counts = count_work(shard);
    assert!(
        old_counts
            .iter()
            .zip(counts)
            .all(|(old, new)| old.abs_diff(new) <= 1),
        "a step exceeds `step_weight_limit`: its slices, parts and holders go from {old_counts:?} to {counts:?}"
    );
}

/// Returns the numbers of the prepared parts and the last applied position, once the shard serves.
fn get_progress(node: &NodeView) -> Option<(Vec<u64>, u64)> {
    let shard = node
        .get_role::<Participant>()
        .filter(|shard| shard.source.is_serving())?;
    let numbers = shard.store.get_parts().keys().map(|id| id.number);
    Some((numbers.collect(), shard.counters.transaction_position))
}

fn create_prepare(number: u64, key: &str, base_cut: u64) -> prepare_access::Request {
    prepare_access::Request {
        access: create_part(number, "", key),
        base_cut,
    }
}

/// A read waits for part 1, and part 5 is prepared after its arrival.
fn create_scenario(name: &str) -> Scenario {
    let prepare = |number, key, base_cut| {
        Setup::request("slice_receiver", create_prepare(number, key, base_cut))
    };
    Scenario::new(name)
        .limit_other_starts(0)
        .limit_other_timeouts(0)
        .set_parameter("trusts_disks", true)
        .set_parameter("step_weight_limit", 1)
        .add_nodes(nodes::slice_receiver(), 1)
        .add_nodes(nodes::sequencer(), 1)
        .assume_contract("the sequencer can send these slices")
        .limit_starts("continue_backlog", 0)
        .add_setup(prepare(1, "a", 0))
        .add_setup(prepare(2, "b", 1))
        .add_setup(prepare(3, "c", 0))
        .add_setup(prepare(4, "d", 2))
        .add_setup(Setup::request(
            "slice_receiver",
            await_keys::Request { keys: "a".into() },
        ))
        .add_setup(prepare(5, "e", 0))
        .add_setup(prepare(6, "f", 0))
}

fn create_slice_scenario(name: &str, committed: [u64; 2]) -> Scenario {
    let slices = vec![
        (vec![], 0),
        (vec![], 0),
        (committed.into(), 0),
        (vec![], 1),
        (vec![], 2),
    ];
    create_scenario(name)
        .add_request("slice_receiver", deliver_slices::Request { slices })
        .add_request("slice_receiver", create_prepare(0, "g", 1))
        .require_progress(&[])
        .add_progress_goal(
            "two parts commit, and only the one at the abort floor remains",
            get_progress,
            |views| views == [(vec![4], 2)],
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    let fail_commit = |key: &str, version| {
        Setup::request(
            "slice_receiver",
            fail_local_commit::Request {
                key: key.into(),
                version,
            },
        )
    };
    vec![
        create_slice_scenario("slice-releases-read", [5, 3]),
        create_slice_scenario("deferred-decision-releases-read", [3, 5]),
        create_scenario("abort-during-restoration")
            .add_setup(fail_commit("a", None))
            .add_setup(fail_commit("z", Some(1)))
            .add_request("slice_receiver", abort_access::Request { number: 3 })
            .allow_restarts("slice_receiver", 1, INTACT)
            .expect_node("a shard has restored one of its parts", |node| {
                node.get_role()
                    .is_some_and(|shard| count_work(shard) == [0, 6, 1])
            }),
    ]
}
