//! Migrations whose records exceed 32 bits. Run them with `--ignored --test-threads 1`.

use crate::cluster::Cluster;
use pavane::EncodeAs;
use std::{borrow::Borrow, io};

macro_rules! define_build {
    ($name:ident { $($role:tt)* }) => {
        mod $name {
            use pavane::prelude::*;

            choreography! {
                protocol Build;
                $($role)*
                node store { Store }
            }
        }
    };
}

const ROW_BYTES: usize = 1 << 20;

/// Its encoding repeats the byte.
#[derive(Debug, pavane::Schema)]
#[pavane(encode_as = Vec<u8>)]
pub struct Row(u8);

impl EncodeAs<Vec<u8>> for Row {
    fn to_encoded(&self) -> impl Borrow<Vec<u8>> {
        vec![self.0; ROW_BYTES]
    }

    fn from_encoded(value: Vec<u8>) -> io::Result<Self> {
        Ok(Self(value[0]))
    }
}

define_build!(original {
    role Store { durable row_count: Cell<usize> }
    on request write(row_count: usize) at store: Store { store.{ *self.row_count = row_count; } }
});

define_build!(in_memory {
    #[pavane(migrate(row_count: Cell<usize> => |store, row_count| {
        (0..*row_count).for_each(|index| _ = store.rows.push(super::Row(index as u8)))
    }))]
    role Store { durable rows: Sequence<super::Row> }
});

define_build!(spilled {
    #[pavane(migrate(row_count: Cell<usize> => |store, row_count| {
        let row = Bytes::from(vec![7; super::ROW_BYTES]);
        (0..*row_count).for_each(|_| _ = store.rows.push((), row.clone()))
    }))]
    role Store { durable rows: SpillSequence<()> }
});

fn write_row_count(row_count: usize) -> Vec<crate::cluster::Log> {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::store(), 1);
    cluster.send_request(0, original::write::Request { row_count });
    cluster.logs
}

#[test]
#[ignore = "needs 9 GiB of memory"]
fn a_migration_changes_over_4_gib_of_one_field() {
    let recover = |logs| {
        Cluster::recover(
            in_memory::describe_system(),
            in_memory::nodes::store(),
            logs,
        )
        .unwrap()
    };
    let mut cluster = recover(write_row_count(4_100));
    (0..1_100).for_each(|_| cluster.advance_time(std::time::Duration::ZERO));
    let logs = std::mem::take(&mut cluster.logs);
    assert!(logs[0].last().unwrap().0 > 4 << 30);
    let record_count = logs[0].len();
    let mut cluster = recover(logs);
    // A second migration would write again.
    assert_eq!(cluster.logs[0].len(), record_count);
    let rows = &cluster.nodes[0]
        .get_role::<in_memory::Store>()
        .unwrap()
        .rows;
    assert_eq!(rows.get_range(), 0..4_100);
    assert!(
        rows.iter_from(0)
            .zip(0_usize..)
            .all(|(row, index)| row.0 == index as u8)
    );
}

#[test]
#[ignore = "needs 3 GiB of memory"]
#[should_panic(expected = "move the payloads in several steps")]
fn a_migration_of_over_2_gib_into_a_spill_sequence_names_its_remedy() {
    let logs = write_row_count(2_050);
    _ = Cluster::recover(spilled::describe_system(), spilled::nodes::store(), logs);
}
