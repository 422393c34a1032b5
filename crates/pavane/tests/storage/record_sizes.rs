//! A record grows with the changes that it holds, not with the state that surrounds them.

use crate::cluster::{Cluster, Log, get_receiver};
use pavane::Durable;
use pavane::prelude::*;

const ROW_BYTES: usize = 1000;

choreography! {
    protocol Sizes;
    role Peer[ordered] { durable received_count: Cell<u64>, is_open: bool }
    node peer { Peer }

    /// `b` buffers the rows until it is opened, and then takes one in each second.
    durable on request stream(count: u64) at a: Peer {
        let b: Peer = a.(context.get_member_at::<Peer>(1));
        a.(()) -> b._: ();
        wait b.(self.is_open);
        let mut index: u64 = a.(0);
        while a.(index < count) {
            a.{ index += 1; }
            a.(vec![1; ROW_BYTES]) -> b.row: Vec<u8>;
            b.{ *self.received_count += u64::from(row[0]); }
            sleep b.(Duration::from_secs(1));
        }
    }

    durable on request send_one() at a: Peer {
        let b: Peer = a.(context.get_member_at::<Peer>(1));
        a.(()) -> b._: ();
        b.{ *self.received_count += 1; }
    }

    durable procedure load() at a: Peer {
        wait a.(self.is_open);
    }

    durable on request join_load() at a: Peer {
        call load() at a key (0_u8);
        a.{ *self.received_count += 1; }
    }

    on request open() at a: Peer {
        a.{ self.is_open = true; }
    }
}

fn count_bytes(log: &Log) -> usize {
    log.iter().map(|record| record.1.len()).sum()
}

fn restart_cluster(cluster: Cluster) -> Cluster {
    Cluster::recover(describe_system(), nodes::peer(), cluster.logs).unwrap()
}

fn get_received_count(cluster: &mut Cluster, node_index: usize) -> u64 {
    let peer = cluster.nodes[node_index].get_role::<Peer>().unwrap();
    *peer.received_count
}

#[test]
fn a_buffered_message_is_logged_once_and_survives_restarts() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, stream::Request { count: 200 });
    cluster.deliver_messages(|_| true);
    for seconds in [50, 200] {
        cluster = restart_cluster(cluster);
        cluster.send_request(1, open::Request {});
        cluster.run_for(Duration::from_secs(seconds));
    }
    assert_eq!(get_received_count(&mut cluster, 1), 200);
    let byte_count = count_bytes(&cluster.logs[1]);
    assert!(byte_count < 200 * 3 * ROW_BYTES, "{byte_count}");
}

#[test]
fn a_message_after_a_gap_is_recorded_once_and_stays_a_duplicate() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    for _ in 0..1000 {
        cluster.send_request(0, send_one::Request {});
    }
    cluster.in_flight.pop_front();
    cluster.deliver_messages(|message| get_receiver(message) == 1);
    assert_eq!(get_received_count(&mut cluster, 1), 999);
    let byte_count = count_bytes(&cluster.logs[1]);
    assert!(byte_count < 1000 * 300, "{byte_count}");
    // The acknowledgements are lost, so the sender repeats every message.
    cluster = restart_cluster(cluster);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(get_received_count(&mut cluster, 1), 1000);
    assert!(!cluster.nodes[0].get_status().has_durable_work());
}

#[test]
fn the_callers_of_a_keyed_instance_are_logged_once_and_return_after_a_restart() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 1);
    for _ in 0..500 {
        cluster.send_request(0, join_load::Request {});
    }
    let byte_count = count_bytes(&cluster.logs[0]);
    assert!(byte_count < 500 * 600, "{byte_count}");
    cluster = restart_cluster(cluster);
    cluster.send_request(0, open::Request {});
    assert_eq!(get_received_count(&mut cluster, 0), 500);
}

/// Takes the changes of `field`, applies them to `copy`, and returns their size.
fn transfer_changes<D: Durable>(field: &mut D, copy: &mut D) -> usize {
    let mut changes = Vec::new();
    field.take_changes(&mut changes, None);
    copy.apply_changes(&changes, None).unwrap();
    assert_eq!(format!("{field:?}"), format!("{copy:?}"));
    changes.len()
}

/// A value that is no durable field keeps its changes for ever, so these bounds limit its memory too.
#[test]
fn a_table_keeps_only_the_net_change_of_each_key() {
    let (table, copy) = (&mut Table::<u32, u32>::default(), &mut Table::default());
    for key in 0..3 {
        table.insert(key, 0);
    }
    transfer_changes(table, copy);
    for value in 10..1000 {
        table.insert(0, value);
        table.remove(&1);
        table.insert(1, value);
        table.update(&2, |stored| *stored = value);
        table.insert(value, 0);
        table.retain(|&key, _| key < 3);
    }
    table.remove(&2);
    assert!(transfer_changes(table, copy) <= 32);
}

#[test]
fn a_logged_value_replaces_changes_that_outgrow_it() {
    #[pavane::data]
    #[derive(Default)]
    struct Sum(u64);

    impl Changeable for Sum {
        type Change = u64;

        fn apply_change(&mut self, change: u64) {
            self.0 += change;
        }
    }

    let (sum, copy) = (&mut Logged::<Sum>::default(), &mut Logged::default());
    for change_count in [3, 100_000, 3] {
        (0..change_count).for_each(|change| sum.apply_change(change));
        assert!(transfer_changes(sum, copy) <= 32);
    }
}

#[test]
fn a_large_logged_value_is_encoded_once_for_each_record() {
    use pavane::borsh::{BorshDeserialize, BorshSerialize};
    use std::sync::atomic::{AtomicUsize, Ordering};

    static ENCODING_COUNT: AtomicUsize = AtomicUsize::new(0);

    #[derive(Debug, Default, BorshDeserialize)]
    #[borsh(crate = "pavane::borsh")]
    struct Large;

    impl BorshSerialize for Large {
        fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
            ENCODING_COUNT.fetch_add(1, Ordering::Relaxed);
            writer.write_all(&vec![0; 1 << 20])
        }
    }

    impl Changeable for Large {
        type Change = String;

        fn apply_change(&mut self, _: String) {}
    }

    let mut logged = Logged::<Large>::default();
    for _ in 0..10 {
        (0..100).for_each(|_| logged.apply_change("a".repeat(ROW_BYTES)));
        logged.take_changes(&mut Vec::new(), None);
    }
    assert_eq!(ENCODING_COUNT.load(Ordering::Relaxed), 10);
}
