//! A durable message that its receiver cannot decode suspends the receiving instance.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::{Resolution, Setup, Suspensions};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

const REFUSED_AMOUNT: u8 = 0;
const PANICKING_AMOUNT: u8 = 1;

#[pavane::data]
#[pavane(encode_as = u8)]
pub struct Amount(u8);

impl EncodeAs<u8> for Amount {
    fn to_encoded(&self) -> impl std::borrow::Borrow<u8> {
        self.0
    }

    fn from_encoded(value: u8) -> std::io::Result<Self> {
        assert_ne!(value, PANICKING_AMOUNT);
        match value {
            REFUSED_AMOUNT => Err(std::io::Error::other("the amount is 0")),
            _ => Ok(Self(value)),
        }
    }
}

choreography! {
    protocol Transfers;

    role Payer {}
    role Payee { durable balance: Cell<u8> }
    node bank { Payer, Payee }

    durable on request pay_at_once(value: u8) at payer: Payer {
        let payee: Payee = payer.(context.get_single_member::<Payee>());
        payer.(Amount(value)) -> payee.amount: Amount;
        payee.{ *self.balance += amount.0; }
    }

    durable on request pay_after_offer(value: u8) at payer: Payer {
        let payee: Payee = payer.(context.get_single_member::<Payee>());
        payer.(()) -> payee._: ();
        payer.(Amount(value)) -> payee.amount: Amount;
        payee.{ *self.balance += amount.0; }
    }
}

/// Delivers all messages for a minute. A panic restarts the node. Returns the number of panics.
fn run_node(cluster: &mut Cluster, suspensions: &mut Rc<Suspensions>) -> usize {
    let mut panic_count = 0;
    for _ in 0..60 {
        cluster.nodes[0].configure(Setup::Suspensions(suspensions));
        let result = catch_unwind(AssertUnwindSafe(|| {
            while let Some(message) = cluster.in_flight.pop_front() {
                _ = cluster.nodes[0].handle_message(message);
                cluster.advance_time(Duration::ZERO);
            }
            cluster.advance_time(Duration::from_secs(1));
        }));
        if result.is_err() {
            panic_count += 1;
            suspensions.suspend_running_frame("");
            *suspensions = Rc::new(Suspensions::restore(suspensions.list_stored()).unwrap());
            let logs = std::mem::take(&mut cluster.logs);
            *cluster = Cluster::recover(describe_system(), nodes::bank(), logs).unwrap();
        }
    }
    panic_count
}

fn assert_resolution_ends_instance(request: impl pavane::Call, resolution: Resolution) {
    let mut cluster = Cluster::start(describe_system(), nodes::bank(), 1);
    let suspensions = &mut Rc::default();
    cluster.send_request(0, request);
    let panic_count = run_node(&mut cluster, suspensions);
    assert!(
        panic_count <= 1,
        "the node has panicked {panic_count} times"
    );
    cluster.send_request(0, pay_at_once::Request { value: 5 });
    assert_eq!(run_node(&mut cluster, suspensions), 0);
    // Only the operator may drop the message.
    assert!(cluster.nodes[0].get_status().has_durable_work());
    let instances = suspensions.list_instances();
    assert_eq!(instances.len(), 1, "no instance is suspended");
    suspensions.resolve_instance(&instances[0].id, resolution);
    assert_eq!(run_node(&mut cluster, suspensions), 0);
    assert_eq!(suspensions.list_instances(), []);
    assert!(!cluster.nodes[0].get_status().has_durable_work());
    assert_eq!(*cluster.nodes[0].get_role::<Payee>().unwrap().balance, 5);
}

#[test]
fn resolution_drops_a_message_that_fails_to_decode() {
    for resolution in [Resolution::Abandon, Resolution::Discard] {
        let value = REFUSED_AMOUNT;
        assert_resolution_ends_instance(pay_at_once::Request { value }, resolution);
        assert_resolution_ends_instance(pay_after_offer::Request { value }, resolution);
    }
}

#[test]
fn message_whose_decoding_panics_ends_the_node_once() {
    let value = PANICKING_AMOUNT;
    assert_resolution_ends_instance(pay_at_once::Request { value }, Resolution::Discard);
    assert_resolution_ends_instance(pay_after_offer::Request { value }, Resolution::Discard);
}
