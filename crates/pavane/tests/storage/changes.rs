//! Each way in which safe Rust can change a durable field survives a restart.

use crate::cluster::{Cluster, Log};
use pavane::__private::{ParameterValue, Parameters};
use pavane::prelude::*;

#[pavane::data]
#[derive(Default)]
pub struct Sum(u64);

impl Changeable for Sum {
    type Change = u8;

    fn apply_change(&mut self, change: u8) {
        self.0 += u64::from(change);
    }
}

choreography! {
    protocol Moves;

    role Included {
        durable count: Cell<u8>,
    }

    role Owner {
        include included: Included,
        durable jobs: Table<u8, u8>,
        durable archive: Table<u8, u8>,
        durable left: Cell<u8>,
        durable right: Cell<u8>,
        durable queue: Sequence<u8>,
        durable payloads: SpillSequence<u8>,
        durable old_payloads: SpillSequence<u8>,
        durable sum: Logged<Sum>,
        spare: Table<u8, u8>,
    }

    node owner { Owner }

    on request apply(operation: u8) at a: Owner {
        a.{ self.apply_operation(operation); }
    }

    on request move_through_message() at a: Owner {
        let b: Owner = a.(context.get_member());
        let jobs: Table<u8, u8> = a.(std::mem::take(&mut self.jobs));
        a.(jobs) -> b.jobs: Table<u8, u8>;
        b.{ self.archive = jobs.clone(); }
    }
}

pub const OPERATION_COUNT: u8 = 13;

impl Owner {
    fn apply_operation(&mut self, operation: u8) {
        match operation {
            0 => {
                *self.left = self.left.wrapping_add(1);
                *self.included.count = *self.left;
                self.jobs.insert(*self.left, 1);
                self.queue.push(*self.left);
                self.payloads.push(*self.left, vec![*self.left; 3].into());
                self.sum.apply_change(1);
            }
            1 => drop(std::mem::take(&mut self.jobs)),
            2 => std::mem::swap(&mut self.jobs, &mut self.archive),
            3 => self.archive = self.jobs.clone(),
            4 => self.jobs.clone_from(&self.archive),
            5 => std::mem::swap(&mut self.jobs, &mut self.spare),
            6 => std::mem::swap(&mut self.left, &mut self.right),
            7 => self.right = std::mem::replace(&mut self.left, Cell::new(9)),
            8 => self.queue = Sequence::default(),
            9 => std::mem::swap(&mut self.payloads, &mut self.old_payloads),
            10 => self.sum = Logged::default(),
            11 => {
                self.included = Included {
                    count: Cell::new(7),
                }
            }
            _ => drop(self.archive.remove(&1)),
        }
    }
}

fn describe_durable_fields(cluster: &mut Cluster) -> Vec<(String, String)> {
    let mut fields = cluster.nodes[0].describe_state();
    fields.retain(|field| field.0 != "Owner.spare");
    fields
}

fn recover_owner(log: Log, checkpoint_bytes: u64) -> Cluster {
    let values = [
        ("checkpoint_bytes", checkpoint_bytes),
        ("checkpoint_chunk_bytes", 4),
        ("checkpoint_ratio", 0),
    ];
    let values = values.map(|(name, value)| (name.into(), ParameterValue::Integer(value)));
    let parameters = Parameters(values.into());
    Cluster::recover_with_parameters(describe_system(), nodes::owner(), vec![log], parameters)
        .unwrap()
}

#[track_caller]
fn assert_restart_keeps_fields(cluster: &mut Cluster, history: &[u8]) {
    let retained_offset = cluster.nodes[0].get_status().get_retained_offset();
    cluster.logs[0].retain(|(offset, record)| offset + record.len() as u64 > retained_offset);
    let mut restarted = recover_owner(cluster.logs[0].clone(), 1 << 20);
    let expected = describe_durable_fields(cluster);
    assert_eq!(
        describe_durable_fields(&mut restarted),
        expected,
        "after {history:?}"
    );
}

#[test]
fn each_replacement_of_a_field_survives_a_restart() {
    for operation in 0..OPERATION_COUNT {
        let mut cluster = recover_owner(Log::new(), 1 << 20);
        let history = [0, 0, operation, 0, operation];
        for (index, &operation) in history.iter().enumerate() {
            cluster.send_request(0, apply::Request { operation });
            assert_restart_keeps_fields(&mut cluster, &history[..=index]);
        }
    }
}

#[test]
fn replacements_during_checkpoint_passes_survive_a_restart() {
    for seed in 0..20_u64 {
        let (mut cluster, mut history, mut state) =
            (recover_owner(Log::new(), 100), Vec::new(), seed);
        for _ in 0..60 {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1_442_695_040_888_963_407);
            let operation = ((state >> 40) % 20).saturating_sub(7) as u8;
            history.push(operation);
            cluster.send_request(0, apply::Request { operation });
            assert_restart_keeps_fields(&mut cluster, &history);
        }
    }
}

#[test]
fn a_value_that_moves_through_a_variable_and_a_message_survives_a_restart() {
    let mut cluster = recover_owner(Log::new(), 1 << 20);
    cluster.send_request(0, apply::Request { operation: 0 });
    cluster.send_request(0, move_through_message::Request {});
    cluster.deliver_messages(|_| true);
    let owner = cluster.nodes[0].get_role::<Owner>().unwrap();
    assert_eq!((owner.jobs.len(), owner.archive.get(&1)), (0, Some(&1)));
    assert_restart_keeps_fields(&mut cluster, &[]);
}
