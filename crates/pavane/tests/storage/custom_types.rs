//! A node uses a `Durable` type of the user only in the ways that the checker has tested.

use crate::cluster::{Cluster, Log};
use crate::verification::{create_scenario, find_violation};
use pavane::borsh::{BorshDeserialize, BorshSerialize};
use pavane::prelude::*;
use pavane::{Call, Changeable, UndoMethod, ValueIdentity, decode, encode, encode_into};
use std::{collections::BTreeMap, io, ops::Bound};

/// The variants of [`Rows`].
const PLAIN: u8 = 0;
/// `Default` puts a row, which leaves a pending change.
const PENDING_DEFAULT: u8 = 1;
/// It has `UndoMethod::Snapshot`.
const SNAPSHOT: u8 = 2;
/// It has `UndoMethod::Inverse`, and its undo removes no row.
const WRONG_INVERSE: u8 = 3;
/// Its chunks omit each row after their first.
const WRONG_CHUNKS: u8 = 4;
/// It has the default of `PENDING_DEFAULT`, and writes no chunk for that value.
const OMITTED_DEFAULT: u8 = 5;
/// It has `can_batch_changes`, and its `take_changes` and `apply_changes` assign to `self`.
const BATCHED: u8 = 6;

/// A key, and its value or its removal.
type Change = (u8, Option<u8>);

/// A map that lists its insertions before its removals, and ends a pass with an empty chunk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Rows<const VARIANT: u8> {
    values: BTreeMap<u8, u8>,
    #[borsh(skip)]
    changes: Vec<Change>,
    #[borsh(skip)]
    is_undo_recorded: bool,
    #[borsh(skip)]
    identity: ValueIdentity,
}

impl<const VARIANT: u8> Default for Rows<VARIANT> {
    fn default() -> Self {
        let mut rows = Self::from_values(BTreeMap::new());
        if matches!(VARIANT, PENDING_DEFAULT | OMITTED_DEFAULT) {
            rows.put_row((0, Some(10)));
        }
        rows
    }
}

impl<const VARIANT: u8> Rows<VARIANT> {
    fn from_values(values: BTreeMap<u8, u8>) -> Self {
        Self {
            values,
            changes: Vec::new(),
            is_undo_recorded: false,
            identity: ValueIdentity::default(),
        }
    }

    fn put_row(&mut self, change: Change) {
        self.changes.push(change);
        self.apply_chunk(&encode(&change)).unwrap();
    }
}

impl<const VARIANT: u8> DurableSchema for Rows<VARIANT> {
    type Records = (Change,);
}

impl<const VARIANT: u8> Durable for Rows<VARIANT> {
    fn get_identity(&mut self) -> &mut ValueIdentity {
        &mut self.identity
    }

    fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        self.changes.sort_by_key(|change| change.1.is_none());
        (self.changes.drain(..)).for_each(|change| encode_into(&change, output));
        if VARIANT == BATCHED {
            *self = Self::from_values(self.values.clone());
        }
    }

    fn can_batch_changes(&self) -> bool {
        VARIANT == BATCHED
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        if VARIANT == BATCHED {
            *self = Self::from_values(self.values.clone());
        }
        self.apply_chunk(changes)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        if VARIANT == OMITTED_DEFAULT && self.values == Self::default().values {
            return true;
        }
        let start = (cursor.first().copied()).map_or(Bound::Unbounded, Bound::Excluded);
        let (start_length, mut rows) = (output.len(), self.values.range((start, Bound::Unbounded)));
        while output.len() < start_length + byte_limit {
            let Some((&key, &value)) = rows.next() else {
                return true;
            };
            if VARIANT != WRONG_CHUNKS || output.len() == start_length {
                encode_into(&(key, Some(value)), output);
            }
            *cursor = vec![key];
        }
        output.len() == start_length
    }

    fn apply_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        while !chunk.is_empty() {
            let (key, value) = Change::deserialize(&mut chunk)?;
            self.values.remove(&key);
            self.values.extend(value.map(|value| (key, value)));
        }
        Ok(())
    }

    fn get_undo_method(&self) -> UndoMethod {
        match VARIANT {
            SNAPSHOT => UndoMethod::Snapshot,
            WRONG_INVERSE => UndoMethod::Inverse,
            _ => UndoMethod::Rebuild,
        }
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        self.is_undo_recorded = is_enabled;
    }

    fn apply_undo(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

/// Defines a node kind `single`, and a kind `replica` whose log a test drives.
macro_rules! define_registry {
    ($name:ident, $rows:ty) => {
        #[allow(dead_code)]
        mod $name {
            use super::*;

            choreography! {
                protocol Registry;

                role Log {}
                role Store { durable banner: Cell<String>, durable rows: $rows }
                node single { Store }
                node replica { Log, replicated Store }

                on request put(change: Change) at store: Store {
                    store.{ self.rows.put_row(change); }
                }

                on request set_banner(length: usize) at store: Store {
                    store.{ *self.banner = "b".repeat(length); }
                }

                on request lead(term: u64) at log: Log {
                    log.{ context.get_port_mut().start_role(term); }
                }

                on request commit(index: u64) -> Vec<u8> at log: Log {
                    let entry = log.(context.get_port_mut().take_batch().into());
                    log.{ context.get_port_mut().commit_batch(index); }
                    return log.(entry);
                }

                on request step_down() at log: Log {
                    log.{ context.get_port_mut().stop_role(); }
                }
            }

            pub fn start_node(log: crate::cluster::Log) -> Cluster {
                Cluster::recover(describe_system(), nodes::single(), vec![log]).unwrap()
            }

            pub fn get_rows(cluster: &mut Cluster) -> &$rows {
                &cluster.nodes[0].get_role::<Store>().unwrap().rows
            }
        }
    };
}

define_registry!(plain, Rows<PLAIN>);
define_registry!(pending_default, Rows<PENDING_DEFAULT>);
define_registry!(omitted_default, Rows<OMITTED_DEFAULT>);
define_registry!(snapshot, Rows<SNAPSHOT>);
define_registry!(wrong_inverse, Rows<WRONG_INVERSE>);
define_registry!(wrong_chunks, Rows<WRONG_CHUNKS>);
define_registry!(wrapped, Wrapper);

#[test]
fn checkpoint_holds_a_field_that_follows_an_oversized_chunk() {
    let mut cluster = plain::start_node(Log::new());
    let change = (1, Some(1));
    cluster.send_request(0, plain::put::Request { change });
    let first_offset = cluster.nodes[0].get_status().get_checkpoint_offset();
    // A chunk has at most 4 MiB.
    while cluster.nodes[0].get_status().get_checkpoint_offset() == first_offset {
        cluster.send_request(0, plain::set_banner::Request { length: 5 << 20 });
    }
    let (offset, mut log) = (
        cluster.nodes[0].get_status().get_checkpoint_offset(),
        cluster.logs.remove(0),
    );
    log.retain(|record| record.0 >= offset);
    assert_eq!(
        plain::get_rows(&mut plain::start_node(log)).values,
        [(1, 1)].into()
    );
}

#[test]
fn pending_change_of_a_default_value_overwrites_no_write() {
    use pending_default::{get_rows, put, start_node};
    let mut cluster = start_node(Log::new());
    cluster.send_request(
        0,
        put::Request {
            change: (0, Some(20)),
        },
    );
    for _ in 0..2 {
        cluster = start_node(cluster.logs.remove(0));
        assert_eq!(get_rows(&mut cluster).values, [(0, 20)].into());
        cluster.send_request(0, put::Request { change: (1, None) });
    }
}

#[test]
fn build_with_another_default_refuses_the_stored_value() {
    let mut cluster = pending_default::start_node(Log::new());
    cluster.send_request(0, pending_default::put::Request { change: (1, None) });
    let result = Cluster::recover(
        plain::describe_system(),
        plain::nodes::single(),
        cluster.logs,
    );
    let error = result.err().expect("the stored value has changed");
    assert!(error.to_string().contains("another `Default`"), "{error}");

    let (old, new) = (plain::nodes::single(), pending_default::nodes::single());
    assert_eq!(new.list_storage_conflicts(&old.describe_storage()).len(), 1);
    let same_default = snapshot::nodes::single();
    assert_eq!(
        same_default.list_storage_conflicts(&old.describe_storage()),
        []
    );
}

#[test]
fn another_default_without_chunks_does_not_change_a_stored_value() {
    let mut cluster = omitted_default::start_node(Log::new());
    cluster.send_request(0, omitted_default::put::Request { change: (1, None) });
    let (system, kind) = (plain::describe_system(), plain::nodes::single());
    match Cluster::recover(system, kind, cluster.logs) {
        Ok(mut cluster) => assert_eq!(
            plain::get_rows(&mut cluster).values,
            [(0, 10)].into(),
            "the stored value has changed"
        ),
        Err(error) => assert!(error.to_string().contains("another `Default`"), "{error}"),
    }
}

/// Defines a build whose custom type has `$padding` in its encoding, but not in its records.
macro_rules! define_padded {
    ($name:ident, $padding:ty $(, $attribute:meta)?) => {
        define_build!($name { use super::Padded; } {
            $(#[$attribute])?
            role Store { durable rows: Padded<$padding> }
        } |store, key| store.rows.0.put_row((key, Some(1))));
    };
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Padded<T>(Rows<PLAIN>, T);

impl<T> DurableSchema for Padded<T> {
    type Records = (Change,);
}

impl<T: pavane::Data> Durable for Padded<T> {
    fn get_identity(&mut self) -> &mut ValueIdentity {
        self.0.get_identity()
    }

    fn has_changes(&self) -> bool {
        self.0.has_changes()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, offset: Option<u64>) {
        self.0.take_changes(output, offset);
    }

    fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()> {
        self.0.apply_changes(changes, offset)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.0.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.0.apply_chunk(chunk)
    }
}

define_padded!(unpadded, ());
define_padded!(undeclared, u8);
define_padded!(declared, u8, pavane(legacy_types(0xc940e3b1)));
define_padded!(edited_again, u16, pavane(legacy_types(0xc940e3b1)));

#[test]
fn another_encoding_of_the_default_needs_its_own_declaration() {
    let log = &mut Log::new();
    unpadded::run(log, &[1]).unwrap();
    let error = undeclared::run(log, &[]).unwrap_err();
    assert!(error.contains("legacy_types(0xc940e3b1)"), "{error}");
    let error = edited_again::run(log, &[]).unwrap_err();
    assert!(error.contains("another `Default`"), "{error}");
    let fields = declared::run(log, &[]).unwrap();
    assert!(fields.contains("{1: 1}"), "{fields}");
    assert_eq!(undeclared::run(log, &[]), Ok(fields));
}

/// Defines a build whose request `write` selects one way to give `rows` another value.
macro_rules! define_assignments {
    ($name:ident, $variant:ident) => {
        define_build!($name { use super::{$variant, Rows}; } {
            role Store { durable rows: Rows<$variant>, durable other: Rows<$variant>, saved: Rows<$variant> }
        } |store, operation| match operation {
            0 => store.rows.put_row((0, Some(1))),
            1 => {
                let mut copy = store.rows.clone();
                copy.put_row((1, Some(1)));
                store.rows = copy;
            }
            2 => {
                let mut rows = std::mem::take(&mut store.rows);
                rows.put_row((2, Some(1)));
                store.rows = rows;
            }
            3 => store.saved = store.rows.clone(),
            4 => store.rows = Rows::from_values([(4, 1)].into()),
            5 => drop(std::mem::take(&mut store.rows)),
            6 => std::mem::swap(&mut store.rows, &mut store.other),
            7 => store.rows = store.saved.clone(),
            8 => {
                store.rows = Rows::default();
                store.rows.put_row((8, Some(1)));
            }
            _ => *store = pavane::Role::create(&Default::default()),
        });
    };
}

define_assignments!(unbatched, PLAIN);
define_assignments!(batched, BATCHED);

#[test]
fn assignment_to_a_field_of_a_custom_type_is_refused() {
    for run in [unbatched::run, batched::run] {
        for operation in 4..=9 {
            let result = std::panic::catch_unwind(|| run(&mut Log::new(), &[3, 0, operation]));
            let payload = result.expect_err("the assignment is neither stored nor refused");
            let message = payload.downcast::<String>().unwrap();
            assert!(
                message.contains("`Store.rows` another value"),
                "operation {operation}: {message}"
            );
        }
    }
}

#[test]
fn assignment_of_the_changed_current_value_is_stored() {
    for run in [unbatched::run, batched::run] {
        let log = &mut Log::new();
        run(log, &[0, 1]).unwrap();
        let fields = run(log, &[2]).unwrap();
        assert!(fields.contains("{0: 1, 1: 1, 2: 1}"), "{fields}");
        assert_eq!(run(log, &[]), Ok(fields));
    }
}

/// Its identity is that of a type of the library.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct WrappedTable(Table<u8, u8>);

impl DurableSchema for WrappedTable {
    type Records = (u8,);
}

impl Durable for WrappedTable {
    fn get_identity(&mut self) -> &mut ValueIdentity {
        self.0.get_identity()
    }

    fn has_changes(&self) -> bool {
        self.0.has_changes()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, offset: Option<u64>) {
        self.0.take_changes(output, offset);
    }

    fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()> {
        self.0.apply_changes(changes, offset)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.0.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.0.apply_chunk(chunk)
    }
}

define_build!(table_wrapper { use super::WrappedTable; } {
    role Store { durable rows: WrappedTable, durable table: Table<u8, u8>, saved: WrappedTable }
} |store, operation| match operation {
    0..=2 => {
        store.rows.0.insert(operation, 1);
        let mut copy = store.rows.clone();
        copy.0.insert(operation + 10, 1);
        store.rows = copy;
    }
    3 => store.saved = store.rows.clone(),
    4 => store.table = store.rows.0.clone(),
    5 => store.rows = store.saved.clone(),
    _ => store.rows.0 = store.table.clone(),
});

#[test]
fn assignment_of_a_current_clone_of_a_wrapped_table_is_stored() {
    let log = &mut Log::new();
    table_wrapper::run(log, &[0, 1]).unwrap();
    let fields = table_wrapper::run(log, &[2, 4]).unwrap();
    let rows = "{0: 1, 1: 1, 2: 1, 10: 1, 11: 1, 12: 1}";
    assert_eq!(fields.matches(rows).count(), 2, "{fields}");
    assert_eq!(table_wrapper::run(log, &[]), Ok(fields));
}

#[test]
fn assignment_of_another_clone_to_a_wrapped_table_is_refused() {
    for operations in [[3, 0, 5], [0, 4, 6]] {
        table_wrapper::run(&mut Log::new(), &operations[..2]).unwrap();
        let result = std::panic::catch_unwind(|| table_wrapper::run(&mut Log::new(), &operations));
        let payload = result.expect_err("the assignment is not refused");
        let message = payload.downcast::<String>().unwrap();
        assert!(
            message.contains("`Store.rows` another value"),
            "{operations:?}: {message}"
        );
    }
}

#[test]
fn changes_of_several_steps_in_one_record_keep_their_order() {
    let mut cluster = plain::start_node(Log::new());
    let mut requests = cluster.nodes[0].list_requests().iter();
    let index = requests.position(|info| info.name == plain::put::Request::NAME);
    cluster.nodes[0].handle_request(1, index.unwrap(), &encode::<Change>(&(1, None)));
    cluster.send_request(
        0,
        plain::put::Request {
            change: (1, Some(1)),
        },
    );
    let mut cluster = plain::start_node(cluster.logs.remove(0));
    assert_eq!(plain::get_rows(&mut cluster).values, [(1, 1)].into());
}

#[test]
fn snapshot_undo_starts_from_a_default_value() {
    use snapshot::{commit, describe_system, get_rows, lead, nodes, put, step_down};
    let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
    cluster.send_request(0, lead::Request { term: 1 });
    cluster.send_request(
        0,
        put::Request {
            change: (1, Some(1)),
        },
    );
    cluster.send_request(0, commit::Request { index: 1 });
    cluster.send_request(
        0,
        put::Request {
            change: (2, Some(2)),
        },
    );
    cluster.send_request(0, step_down::Request {});
    assert_eq!(get_rows(&mut cluster).values, [(1, 1)].into());
}

#[test]
fn undo_is_verified_without_the_log() {
    macro_rules! check_puts {
        ($name:ident) => {{
            let puts = [1, 2].map(|key| $name::put::Request {
                change: (key, Some(1)),
            });
            let scenario = create_scenario($name::nodes::replica(), puts);
            find_violation(
                $name::describe_system(),
                scenario.run_unreplicated("replica"),
            )
        }};
    }
    assert_eq!(check_puts!(snapshot), None);
    let message = check_puts!(wrong_inverse).unwrap_or_default();
    assert!(message.contains("undoing its changes gives"), "{message}");
}

#[test]
fn chunk_of_several_rows_is_verified() {
    use wrong_chunks::{describe_system, nodes, put};
    let puts = [1, 2].map(|key| put::Request {
        change: (key, Some(1)),
    });
    let scenario = create_scenario(nodes::single(), puts);
    let message = find_violation(describe_system(), scenario).unwrap_or_default();
    assert!(message.contains("a checkpoint pass gives"), "{message}");
}

define_build!(table {} {
    role Store { durable entries: Table<u8, u8> }
} |store, key| _ = store.entries.insert(key, 1));

macro_rules! define_migration {
    ($name:ident, $migrate:expr) => {
        define_build!($name {
            use super::{PLAIN, Rows};

            const MIGRATE: fn(&mut Store, Table<u8, u8>) = $migrate;
        } {
            #[pavane(migrate(entries: Table<u8, u8> => MIGRATE))]
            role Store { durable rows: Rows<PLAIN> }
        } |store, key| store.rows.put_row((key, Some(1))));
    };
}

define_migration!(assigned, |store, entries| store.rows =
    Rows::from_values((*entries).clone()));
define_migration!(assigned_and_changed, |store, entries| {
    store.rows = Rows::from_values((*entries).clone());
    store.rows.put_row((9, Some(1)));
});
define_migration!(inserted, |store, entries| {
    (entries.iter()).for_each(|(&key, &value)| store.rows.put_row((key, Some(value))))
});

#[test]
fn migration_whose_changes_do_not_rebuild_its_result_is_refused() {
    let log = &mut Log::new();
    table::run(log, &[1, 2]).unwrap();
    for run in [assigned::run, assigned_and_changed::run] {
        let error = run(log, &[]).unwrap_err();
        assert!(
            error.contains("a migration has given `Store.rows`"),
            "{error}"
        );
    }
    let fields = inserted::run(log, &[]).unwrap();
    assert!(fields.contains("{1: 1, 2: 1}"), "{fields}");
    assert_eq!(inserted::run(log, &[]), Ok(fields));
}

#[pavane::data]
#[derive(Default)]
pub struct Text(Vec<u8>);

impl Changeable for Text {
    type Change = u8;

    fn apply_change(&mut self, byte: u8) {
        self.0.resize(self.0.len().max(10_000), 0);
        self.0.push(byte);
    }
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Wrapper(Logged<Text>);

impl Wrapper {
    fn put_row(&mut self, change: Change) {
        self.0.apply_change(change.0);
    }
}

impl DurableSchema for Wrapper {
    type Records = (Text,);
}

impl Durable for Wrapper {
    fn get_identity(&mut self) -> &mut ValueIdentity {
        self.0.get_identity()
    }

    fn has_changes(&self) -> bool {
        self.0.has_changes()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, offset: Option<u64>) {
        self.0.take_changes(output, offset);
    }

    fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()> {
        self.0.apply_changes(changes, offset)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.0.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.0.apply_chunk(chunk)
    }

    fn begin_rebuild(&mut self) {
        self.0.begin_rebuild();
    }
}

/// In between, another build may have written a checkpoint with another encoding of the value.
#[test]
fn returning_leader_logs_a_wrapped_value_whole() {
    use wrapped::{commit, describe_system, lead, nodes, put, step_down};
    let (mut cluster, mut indices) = (Cluster::start(describe_system(), nodes::replica(), 1), 1..);
    for term in [1, 2] {
        cluster.send_request(0, lead::Request { term });
        for (is_whole, index) in [true, false].into_iter().zip(&mut indices) {
            cluster.send_request(0, put::Request { change: (1, None) });
            cluster.responses.clear();
            cluster.send_request(0, commit::Request { index });
            let entry: Vec<u8> = decode(cluster.responses[0].as_ref().unwrap()).unwrap();
            assert_eq!(entry.len() > 10_000, is_whole, "entry {index}");
        }
        cluster.send_request(0, step_down::Request {});
    }
}
