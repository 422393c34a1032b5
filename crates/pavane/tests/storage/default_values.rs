//! Fields that still have their initial value.

use crate::cluster::Cluster;

macro_rules! define_build {
    ($name:ident { $($role:tt)* }) => {
        mod $name {
            use pavane::prelude::*;

            choreography! {
                protocol Build;
                $($role)*
                node store { Store }
                on request write() at store: Store { store.{ *self.total += 1; } }
            }
        }
    };
}

define_build!(original { role Store { durable total: Cell<usize>, durable rows: Table<u8, u8> } });
define_build!(merged {
    #[pavane(migrate(rows: Table<u8, u8> => |store, rows| *store.total = 100 * *store.total + rows.len()))]
    role Store { durable total: Cell<usize> }
});

#[test]
fn the_migration_of_a_field_that_was_never_written_runs_once() {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::store(), 1);
    cluster.send_request(0, original::write::Request {});
    for _ in 0..2 {
        cluster = Cluster::recover(
            merged::describe_system(),
            merged::nodes::store(),
            cluster.logs,
        )
        .unwrap();
        assert_eq!(
            *cluster.nodes[0].get_role::<merged::Store>().unwrap().total,
            100
        );
    }
}

mod replicated {
    pavane::choreography! {
        protocol Build;
        role Log {}
        role Store { mean: f64 = f64::NAN }
        node replica { Log, replicated Store }

        on request lead() at log: Log { log.{ context.get_port_mut().start_role(1); } }
        on request step_down() at log: Log { log.{ context.get_port_mut().stop_role(); } }
        on request measure() at store: Store { store.{ self.mean = 1.0; } }
    }
}

#[test]
fn a_leader_that_steps_down_resets_a_field_to_a_value_without_an_encoding() {
    use replicated::*;
    let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
    cluster.send_request(0, lead::Request {});
    cluster.send_request(0, measure::Request {});
    cluster.send_request(0, step_down::Request {});
    cluster.send_request(0, lead::Request {});
    assert!(cluster.nodes[0].get_role::<Store>().unwrap().mean.is_nan());
}
