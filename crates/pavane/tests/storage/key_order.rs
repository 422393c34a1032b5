//! A build continues the checkpoint pass of another only if it orders the keys of the table equally.

use crate::cluster::{Cluster, Log};
use pavane::__private::{ParameterValue, Parameters};

const ROW_COUNT: u32 = 1_000;

macro_rules! define_build {
    ($name:ident, $get_rank:expr) => {
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            pub struct Key(u32);

            impl Ord for Key {
                fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                    let get_rank: fn(u32) -> u32 = $get_rank;
                    get_rank(self.0).cmp(&get_rank(other.0))
                }
            }

            impl PartialOrd for Key {
                fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                    Some(self.cmp(other))
                }
            }

            choreography! {
                protocol Rows;
                role Store { durable rows: Table<Key, ()>, durable write_count: Cell<u64> }
                node store { Store }

                on request write(row_count: u32) at store: Store {
                    store.{
                        (0..row_count).for_each(|index| _ = self.rows.insert(Key(index), ()));
                        *self.write_count += 1;
                    }
                }
            }

            pub fn recover(log: super::Log) -> (super::Cluster, usize) {
                let mut cluster = super::recover(describe_system(), nodes::store(), log);
                let row_count = cluster.nodes[0].get_role::<Store>().unwrap().rows.len();
                (cluster, row_count)
            }
        }
    };
}

define_build!(ascending, |key| key);
define_build!(descending, |key| !key);
define_build!(one_moved, |key| if key == 900 { 5 } else { 2 * key });

fn recover(system: pavane::System, kind: pavane::NodeKind, log: Log) -> Cluster {
    let values = [
        ("Node.checkpoint_bytes", 1_000),
        ("Node.checkpoint_chunk_bytes", 100),
    ];
    let values = values.map(|(name, value)| (name.into(), ParameterValue::Integer(value)));
    Cluster::recover_with_parameters(system, kind, vec![log], Parameters(values.into())).unwrap()
}

/// Stops `ascending` inside a pass, and lets another build write until it has a checkpoint. Returns
/// the number of those writes, and that of the rows in the checkpoint.
fn complete_checkpoint(recover: fn(Log) -> (Cluster, usize)) -> (usize, usize) {
    let mut cluster = ascending::recover(Log::new()).0;
    for row_count in std::iter::once(ROW_COUNT).chain([0; 30]) {
        cluster.send_request(0, ascending::write::Request { row_count });
    }
    let (mut cluster, mut write_count) = (recover(cluster.logs.remove(0)).0, 0);
    while cluster.nodes[0].get_status().get_retained_offset() == 0 {
        cluster.send_request(0, ascending::write::Request { row_count: 0 });
        write_count += 1;
    }
    let mut log = cluster.logs.remove(0);
    log.retain(|record| record.0 >= cluster.nodes[0].get_status().get_retained_offset());
    (write_count, recover(log).1)
}

#[test]
fn a_checkpoint_keeps_every_row_after_an_edit_of_the_key_order() {
    for recover in [descending::recover, one_moved::recover] {
        assert_eq!(complete_checkpoint(recover).1, ROW_COUNT as usize);
    }
}

#[test]
fn a_build_with_the_same_key_order_continues_the_pass() {
    // A chunk holds 20 rows.
    assert_eq!(
        complete_checkpoint(ascending::recover),
        (20, ROW_COUNT as usize)
    );
}
