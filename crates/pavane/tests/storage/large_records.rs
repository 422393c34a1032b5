//! The entries of a replicated role, with a log that the test controls.

use crate::cluster::Cluster;
use pavane::__private::Setup;
use pavane::bytes::Bytes;
use pavane::{Call, decode};

/// Defines a build whose log commits only on request, and whose replicated role is `Store`.
macro_rules! define_replica {
    ($name:ident { $($role:tt)* } $write:expr, $count:expr) => {
        mod $name {
            use pavane::bytes::Bytes;
            use pavane::prelude::*;

            const WRITE: fn(&mut Store, String) = $write;
            pub const COUNT: fn(&Store) -> usize = $count;

            choreography! {
                protocol Build;
                role Log { last_index: u64, start_delay_ms: u128 }
                $($role)*
                node replica { Log, replicated Store }

                on request write(length: usize) at store: Store {
                    emit store.(length);
                    store.{ WRITE(self, "a".repeat(length)); }
                }

                /// Applies `entries`, and then starts the role.
                on request lead(entries: Vec<Vec<u8>>) at log: Log {
                    log.{
                        let port = context.get_port_mut();
                        for entry in entries {
                            self.last_index += 1;
                            port.apply_entry(self.last_index, &entry);
                        }
                        self.start_delay_ms = port.get_start_delay().as_millis();
                        port.start_role(1);
                    }
                }

                on request request_entries(index: u64) at store: Store {
                    store.{ context.request_entries(index); }
                }

                /// Supplies `entries`, and returns the bytes of the changes that the role gets for them.
                on request supply(entries: Vec<Vec<u8>>) -> usize at log: Log {
                    log.{ context.supply_entries(entries.into_iter().map(Bytes::from).collect()); }
                    return log.(context.take_entry_changes("Store.rows").1.iter().map(Bytes::len).sum());
                }

                on request step_down() at log: Log {
                    log.{ context.get_port_mut().stop_role(); }
                }

                /// Commits one entry, and returns it with the index of the checkpoint.
                on request commit() -> (Vec<u8>, u64) at log: Log {
                    return log.({
                        let port = context.get_port_mut();
                        let entry: Bytes = port.take_batch();
                        self.last_index += u64::from(!entry.is_empty());
                        port.commit_batch(self.last_index);
                        (entry.into(), port.get_checkpoint_index())
                    });
                }
            }

            /// Starts a leader on `entries`.
            pub fn start_leader(entries: &[Vec<u8>]) -> super::Cluster {
                let mut cluster = super::Cluster::start(describe_system(), nodes::replica(), 1);
                cluster.send_request(0, lead::Request { entries: entries.to_vec() });
                cluster
            }
        }
    };
}

define_replica!(table {
    role Store { durable rows: Table<usize, String> }
} |store, row| _ = store.rows.insert(store.rows.len(), row), |store| store.rows.len());

define_replica!(sequence {
    #[pavane(migrate(rows: Table<usize, String> => |store, rows| {
        rows.values().for_each(|row| _ = store.rows.push(row.clone()))
    }))]
    role Store { durable rows: Sequence<String> }
} |store, row| _ = store.rows.push(row), |store| store.rows.len());

fn call_node<C: Call>(cluster: &mut Cluster, request: C) -> Bytes {
    cluster.responses.clear();
    cluster.send_request(0, request);
    cluster.responses.remove(0).unwrap()
}

/// Commits all batches. Returns their entries, and the index of the checkpoint.
fn commit_entries(cluster: &mut Cluster) -> (Vec<Vec<u8>>, u64) {
    let mut entries = Vec::new();
    loop {
        let response = call_node(cluster, table::commit::Request {});
        match decode::<(Vec<u8>, u64)>(&response).unwrap() {
            (entry, checkpoint_index) if entry.is_empty() => return (entries, checkpoint_index),
            (entry, _) => entries.push(entry),
        }
    }
}

#[test]
fn a_large_migration_is_split_into_entries_and_takes_effect_once() {
    let mut cluster = table::start_leader(&[]);
    for _ in 0..10 {
        cluster.send_request(0, table::write::Request { length: 4 << 20 });
    }
    let mut log = commit_entries(&mut cluster).0;
    assert_eq!((table::COUNT)(cluster.nodes[0].get_role().unwrap()), 10);
    let count_rows = |log: &[Vec<u8>]| {
        (sequence::COUNT)(sequence::start_leader(log).nodes[0].get_role().unwrap())
    };

    let get_delay_ms = |log: &[Vec<u8>]| {
        let node = &mut sequence::start_leader(log).nodes[0];
        node.get_role::<sequence::Log>().unwrap().start_delay_ms
    };
    assert!(get_delay_ms(&log) > 4000);

    // The first leader fails after two entries of its migration.
    let entries = commit_entries(&mut sequence::start_leader(&log)).0;
    assert!(entries.iter().all(|entry| entry.len() < 5 << 20));
    log.extend_from_slice(&entries[..2]);
    let mut cluster = sequence::start_leader(&log);
    let first_index = log.len() as u64 + 1;
    log.extend(commit_entries(&mut cluster).0);
    assert_eq!((count_rows(&log), get_delay_ms(&log)), (10, 0));

    let mut checkpoint_index = 1;
    while checkpoint_index == 1 {
        cluster.send_request(0, sequence::write::Request { length: 1 << 20 });
        let entries;
        (entries, checkpoint_index) = commit_entries(&mut cluster);
        log.extend(entries);
    }
    assert_eq!(checkpoint_index, first_index);
    // A compacted log may begin inside the failed attempt.
    let expected = (sequence::COUNT)(cluster.nodes[0].get_role().unwrap());
    assert_eq!(count_rows(&log[first_index as usize - 2..]), expected);
}

#[test]
fn a_replica_that_a_slow_migration_has_deposed_waits_for_that_of_its_successor() {
    let mut cluster = table::start_leader(&[]);
    cluster.send_request(0, table::write::Request { length: 1 });
    let entries = commit_entries(&mut cluster).0;
    let mut cluster = Cluster::start(sequence::describe_system(), sequence::nodes::replica(), 1);
    // A minute passes between any two readings of the clock.
    let minutes = std::cell::Cell::new(0);
    cluster.nodes[0].configure(Setup::Clock(Box::new(move || {
        std::time::Duration::from_mins(minutes.replace(minutes.get() + 1))
    })));
    cluster.send_request(
        0,
        sequence::lead::Request {
            entries: entries.clone(),
        },
    );
    cluster.send_request(0, sequence::step_down::Request {});
    cluster.send_request(0, sequence::lead::Request { entries });
    let delay_ms = cluster.nodes[0]
        .get_role::<sequence::Log>()
        .unwrap()
        .start_delay_ms;
    assert!(delay_ms > 60_000, "the replica waits {delay_ms} ms");
}

#[test]
fn a_role_reads_the_changes_of_a_split_record_with_its_last_fragment() {
    let mut cluster = table::start_leader(&[]);
    cluster.send_request(0, table::write::Request { length: 17 << 20 });
    let mut cluster = sequence::start_leader(&commit_entries(&mut cluster).0);
    let fragments = commit_entries(&mut cluster).0;
    // The log has the end of one attempt, the start of another, and a whole one.
    let log = [&fragments[3..], &fragments[..2], &fragments].concat();
    let mut lengths = Vec::new();
    for (entries, index) in log.chunks(2).zip((1..).step_by(2)) {
        cluster.send_request(0, sequence::request_entries::Request { index });
        let response = call_node(
            &mut cluster,
            sequence::supply::Request {
                entries: entries.to_vec(),
            },
        );
        lengths.push(decode::<usize>(&response).unwrap());
    }
    assert_eq!(lengths.pop().unwrap() >> 20, 17);
    assert!(lengths.iter().all(|&length| length == 0), "{lengths:?}");
}

#[test]
fn a_leader_that_steps_down_reports_its_uncommitted_events() {
    let mut cluster = table::start_leader(&[]);
    for _ in 0..2 {
        cluster.send_request(0, table::write::Request { length: 1 });
    }
    let node = &mut cluster.nodes[0];
    let mut requests = node.list_requests().iter();
    let index = requests.position(|info| info.name == table::step_down::Request::NAME);
    node.handle_request(0, index.unwrap(), &[]);
    let events = std::iter::from_fn(|| node.poll_output()).filter_map(|output| match output {
        pavane::__private::Output::Event(event) => Some(format!("{event:?}")),
        _ => None,
    });
    let events = Vec::from_iter(events);
    assert!(
        events.len() == 1 && events[0].contains("DroppedEvents"),
        "{events:?}"
    );
}

macro_rules! define_single_node {
    ($name:ident { $($role:tt)* } $write:expr) => {
        mod $name {
            use pavane::prelude::*;

            const WRITE: fn(&mut Store, String) = $write;

            choreography! {
                protocol Build;
                $($role)*
                node store { Store }

                on request write(length: usize) -> usize at store: Store {
                    store.{ WRITE(self, "a".repeat(length)); }
                    return store.(self.rows.len());
                }
            }

            pub fn recover_node(log: &[(u64, Vec<u8>)]) -> super::Cluster {
                super::Cluster::recover(describe_system(), nodes::store(), vec![log.to_vec()]).unwrap()
            }
        }
    };
}

define_single_node!(single_table {
    role Store { durable rows: Table<usize, String> }
} |store, row| _ = store.rows.insert(store.rows.len(), row));

define_single_node!(single_sequence {
    #[pavane(migrate(rows: Table<usize, String> => |store, rows| {
        rows.values().for_each(|row| _ = store.rows.push(row.clone()))
    }))]
    role Store { durable rows: Sequence<String> }
} |store, row| _ = store.rows.push(row));

#[test]
fn a_large_migration_of_an_unreplicated_role_is_split_into_records() {
    let mut cluster = single_table::recover_node(&[]);
    for _ in 0..6 {
        cluster.send_request(0, single_table::write::Request { length: 4 << 20 });
    }
    // Adds a row. Returns the row count, and the log at the moment of the response.
    let write_row = |log: &[(u64, Vec<u8>)]| {
        let mut cluster = single_sequence::recover_node(log);
        cluster.send_request(0, single_sequence::write::Request { length: 1 });
        while cluster.responses.is_empty() {
            cluster.advance_time(std::time::Duration::ZERO);
        }
        let row_count: usize = decode(&cluster.responses.remove(0).unwrap()).unwrap();
        let (mut log, offset) = (
            cluster.logs.remove(0),
            cluster.nodes[0].get_status().get_retained_offset(),
        );
        let longest_length = log.iter().map(|record| record.1.len()).max().unwrap();
        assert!(
            longest_length < 16 << 20,
            "a record has {longest_length} bytes"
        );
        log.retain(|(start, bytes)| start + bytes.len() as u64 > offset);
        (row_count, log)
    };
    // The node crashes after the first record of its migration.
    let mut log = single_sequence::recover_node(&cluster.logs[0])
        .logs
        .remove(0);
    for expected in 7..10 {
        let row_count;
        (row_count, log) = write_row(&log);
        assert_eq!(row_count, expected);
    }
    // The checkpoint that begins in the split record replaces all earlier records.
    let mut cluster = single_sequence::recover_node(&log);
    let (first_offset, mut expected) = (cluster.nodes[0].get_status().get_retained_offset(), 10);
    while cluster.nodes[0].get_status().get_retained_offset() == first_offset {
        cluster.send_request(0, single_sequence::write::Request { length: 2 << 20 });
        expected += 1;
    }
    let (row_count, log) = write_row(&cluster.logs[0]);
    assert_eq!((row_count, write_row(&log).0), (expected, expected + 1));
}

#[test]
fn an_idle_role_completes_the_checkpoint_that_follows_a_change_of_types() {
    let mut cluster = table::start_leader(&[]);
    for _ in 0..12 {
        cluster.send_request(0, table::write::Request { length: 1 << 20 });
    }
    let (entries, _) = commit_entries(&mut cluster);
    let (_, checkpoint_index) = commit_entries(&mut sequence::start_leader(&entries));
    assert!(checkpoint_index > entries.len() as u64);
}
