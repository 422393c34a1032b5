//! Builds with different durable fields take turns on one log.

use crate::cluster::{Cluster, Log};
use pavane::NodeKind;

/// Defines a build whose request `write` runs `$write` on the role.
macro_rules! define_build {
    ($name:ident { $($item:item)* } { $($role:tt)* } $write:expr) => {
        mod $name {
            use pavane::prelude::*;

            $($item)*

            const WRITE: fn(&mut Store, u8) = $write;

            choreography! {
                protocol Build;
                $($role)*
                node store { Store }

                on request write(value: u8) at a: Store {
                    a.{ WRITE(self, value); }
                }
            }

            /// Starts on `log`, writes `values`, and returns the fields.
            pub fn run(log: &mut super::Log, values: &[u8]) -> Result<String, String> {
                let cluster = super::Cluster::recover(describe_system(), nodes::store(), vec![log.clone()]);
                let mut cluster = cluster.map_err(|error| error.to_string())?;
                for &value in values {
                    cluster.send_request(0, write::Request { value });
                }
                *log = cluster.logs.remove(0);
                let fields = cluster.nodes[0].describe_state().into_iter();
                Ok(Vec::from_iter(fields.map(|field| field.1)).join("; "))
            }
        }
    };
}

/// Defines a build with `Item` in each durable type of the library.
macro_rules! define_containers {
    ($name:ident $fields:tt) => {
        define_build!($name {
            #[pavane::data]
            #[derive(Default, Copy, PartialOrd, Ord)]
            pub struct Item $fields

            impl Changeable for Item {
                type Change = Item;

                fn apply_change(&mut self, change: Item) {
                    self.a += change.a;
                }
            }

            type Queue = Sequence<Item>;
        } {
            role Store {
                durable cell: Cell<Item>,
                durable table: Table<Item, Item>,
                durable queue: Queue,
                durable spilled: SpillSequence<Item>,
                durable logged: Logged<Item>,
            }
        } |store, a| {
            let item = Item { a, ..Item::default() };
            *store.cell = item;
            store.table.insert(item, item);
            store.queue.push(item);
            store.spilled.push(item, "payload".into());
            store.logged.apply_change(item);
        });
    };
}

define_containers!(original { a: u8, b: u8 });
define_containers!(reordered { b: u8, a: u8 });
define_containers!(extended {
    #[pavane(added = 5)]
    c: u32,
    a: u8,
    b: u8
});

#[test]
fn each_durable_type_opens_reordered_and_added_fields() {
    let log = &mut Log::new();
    let fields = original::run(log, &[7]).unwrap();
    assert_eq!(
        reordered::run(log, &[]),
        Ok(fields.replace("a: 7, b: 0", "b: 0, a: 7"))
    );
    assert_eq!(
        extended::run(log, &[]),
        Ok(fields.replace("a: 7", "c: 5, a: 7"))
    );
}

#[test]
fn builds_may_alternate_until_one_stores_a_field_that_the_other_lacks() {
    let (log, expected) = (&mut Log::new(), original::run(&mut Log::new(), &[1, 2, 3]));
    original::run(log, &[1]).unwrap();
    reordered::run(log, &[2]).unwrap();
    assert_eq!(original::run(log, &[3]), expected);
    for start in 0..log.len() {
        assert_eq!(original::run(&mut log[start..].to_vec(), &[]), expected);
    }
    extended::run(log, &[4]).unwrap();
    let error = original::run(log, &[]).unwrap_err();
    assert!(
        error.starts_with(
            "cannot open the stored field `Store.cell`: `Item` lacks the stored field `c`"
        ),
        "{error}"
    );
}

define_build!(list {} {
    role Store { durable items: Cell<Vec<u8>>, durable total: Cell<u8> }
} |store, value| {
    store.items.push(value);
    *store.total += value;
});

define_build!(migrating {
    fn migrate_items(store: &mut Store, items: Cell<Vec<u8>>) {
        items.iter().for_each(|&item| _ = store.items.push(item));
    }
} {
    #[pavane(migrate(items: Cell<Vec<u8>> => migrate_items))]
    role Store {
        durable items: Sequence<u8>,
        #[pavane(renamed_from = "total")]
        durable sum: Cell<u8>,
    }
} |store, value| _ = store.items.push(value));

define_build!(sequence {} {
    role Store { durable items: Sequence<u8>, durable sum: Cell<u8> }
} |store, value| _ = store.items.push(value));

#[test]
fn a_migration_of_a_field_runs_once_and_can_then_be_deleted() {
    let log = &mut Log::new();
    list::run(log, &[4, 5]).unwrap();
    let error = sequence::run(log, &[]).unwrap_err();
    assert!(
        error.contains("the stored type is `Cell<sequence>`, and this build has `Sequence<u8>`"),
        "{error}"
    );
    for run in [migrating::run, migrating::run, sequence::run] {
        assert_eq!(run(log, &[]).unwrap(), "{0: 4, 1: 5}; 9");
    }
    assert!(list::run(log, &[]).is_err());
}

#[test]
fn the_conflicts_between_builds_are_known_without_data() {
    let list_fields = |new: NodeKind, old: NodeKind| {
        let conflicts = new.list_storage_conflicts(&old.describe_storage());
        Vec::from_iter(
            conflicts
                .into_iter()
                .map(|conflict| (conflict.field, conflict.is_unknown)),
        )
    };
    assert_eq!(
        list_fields(migrating::nodes::store(), list::nodes::store()),
        []
    );
    assert_eq!(
        list_fields(sequence::nodes::store(), list::nodes::store()),
        [("Store.items".into(), false), ("Store.total".into(), true)]
    );
}

/// Returns the log in which version 0.2.0 stored `changes` to the field `name`.
fn create_log_without_schema(name: &str, changes: &[u8]) -> Log {
    let (version, genesis_section, changes_section) = (2_u8, 0_u8, 1_u8);
    let record = pavane::encode(&(version, genesis_section, changes_section, name, changes));
    vec![(0, pavane::encode(&("Store", record)))]
}

#[test]
fn data_without_a_schema_gets_one_when_it_is_opened() {
    let log = &mut create_log_without_schema("Store.cell", &[7, 1]);
    assert!(
        original::run(log, &[])
            .unwrap()
            .starts_with("Item { a: 7, b: 1 }")
    );
    assert!(
        reordered::run(log, &[])
            .unwrap()
            .starts_with("Item { b: 1, a: 7 }")
    );
}

#[test]
fn data_without_a_schema_precedes_each_declared_change() {
    let log = &mut create_log_without_schema("Store.cell", &[7, 1]);
    assert!(
        extended::run(log, &[])
            .unwrap()
            .starts_with("Item { c: 5, a: 7, b: 1 }")
    );
    let log = &mut create_log_without_schema("Store.items", &pavane::encode(&vec![6_u8]));
    for run in [migrating::run, migrating::run, sequence::run] {
        assert_eq!(run(log, &[]).unwrap(), "{0: 6}; 0");
    }
}

define_build!(spilled {} {
    role Store { durable blobs: SpillSequence<u8> }
} |store, value| _ = store.blobs.push(value, vec![value; 1 << 20].into()));

define_build!(archived {} {
    #[pavane(migrate(blobs: SpillSequence<u8> => |store, blobs| store.archive = blobs))]
    role Store { durable archive: SpillSequence<u8> }
} |_, _| ());

#[test]
fn the_payloads_of_a_migrated_field_are_retained() {
    use pavane::__private::{Membership, Mode, Node, NodeConfig};
    let log = &mut Log::new();
    spilled::run(log, &[1; 10]).unwrap();
    let membership = Membership::new(&archived::describe_system(), &[("store", 1)]).unwrap();
    let config = NodeConfig {
        membership: membership.into(),
        node_index: 0,
        parameters: Default::default(),
        seed: 0,
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    };
    let mut node = Node::new(&archived::nodes::store(), config);
    for (offset, record) in &*log {
        node.recover(*offset, record).unwrap();
    }
    node.start(1).unwrap();
    // The runtime compacts the log with the first write, before that is synced.
    node.take_write().unwrap();
    let second_offset = log[1].0;
    assert!(node.get_status().get_checkpoint_offset() > second_offset);
    assert!(node.get_status().get_retained_offset() < second_offset);
    archived::run(log, &[]).unwrap();
}
