//! A role may have more durable fields than the mask of its changed fields has bits.

use crate::cluster::Cluster;
use pavane::prelude::*;

const BANK_COUNT: usize = 9;
const FIELD_COUNT: usize = 8 * BANK_COUNT;

macro_rules! define_protocol {
    ($($bank:ident: $role:ident),*) => {
        choreography! {
            protocol Banks;

            $(role $role {
                durable a: Cell<u8>, durable b: Cell<u8>, durable c: Cell<u8>, durable d: Cell<u8>,
                durable e: Cell<u8>, durable f: Cell<u8>, durable g: Cell<u8>, durable h: Cell<u8>,
            })*

            role Owner { $(include $bank: $role,)* }

            node owner { Owner }

            on request increment_field(index: usize, is_replaced: bool) at owner: Owner {
                owner.{ self.increment_field(index, is_replaced); }
            }
        }

        impl Owner {
            fn increment_field(&mut self, index: usize, is_replaced: bool) {
                let banks: [_; BANK_COUNT] = [$({
                    let $role { a, b, c, d, e, f, g, h, .. } = &mut self.$bank;
                    [a, b, c, d, e, f, g, h]
                }),*];
                let field = banks.into_iter().flatten().nth(index).unwrap();
                match is_replaced {
                    true => *field = Cell::new(**field + 1),
                    false => **field += 1,
                }
            }
        }
    };
}

define_protocol!(
    bank_0: Bank0, bank_1: Bank1, bank_2: Bank2, bank_3: Bank3, bank_4: Bank4,
    bank_5: Bank5, bank_6: Bank6, bank_7: Bank7, bank_8: Bank8
);

#[test]
fn restart_keeps_the_change_of_each_field() {
    let mut cluster = Cluster::start(describe_system(), nodes::owner(), 1);
    for index in 0..FIELD_COUNT {
        for is_replaced in [false, true] {
            let previous_state = cluster.nodes[0].describe_state();
            cluster.send_request(0, increment_field::Request { index, is_replaced });
            let expected_state = cluster.nodes[0].describe_state();
            assert_ne!(expected_state, previous_state);
            let mut restarted =
                Cluster::recover(describe_system(), nodes::owner(), cluster.logs.clone()).unwrap();
            assert_eq!(
                restarted.nodes[0].describe_state(),
                expected_state,
                "field {index}"
            );
        }
    }
}
