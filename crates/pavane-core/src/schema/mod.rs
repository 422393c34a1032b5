//! The structure of encoded types. A node refuses a message or frame whose types have changed, and
//! converts or refuses a stored field.
//!
//! The compiler sees only the spelling of a type. Its definition is described when a node is created:
//! a constant cannot do that, because types may be recursive.

mod conversion;
mod graph;
mod keys;
mod legacy;
mod role;
mod samples;
mod unnamed_fields;
mod versions;

pub use conversion::{Conversion, convert_stored};
pub use keys::{KeyProbe, KeyType, OpaqueKey};
pub use legacy::LegacyDifference;
pub(crate) use role::{ConsumedTypes, Mismatch, RetiredValue, StoredTypes};
pub use role::{RoleSchema, StorageConflict, StorageDescription};
pub(crate) use versions::Decisions;

use crate::timer::detect_decoded_timer;
use crate::{BootNonce, Data, RecoveryId, decode, encode_into};
use crate::{Joined, Max, Member, MemberMap, MemberSet, Min, Refusal, RefusalKind, Replies};
use graph::{Code, Kind, TypeGraph, TypeNode};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::io;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::{marker::PhantomData, ops::Range, rc::Rc, sync::Arc, sync::OnceLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A type whose encoding has a known structure. `#[pavane::data]` derives it.
///
/// A type without it counts by its spelling, its type arguments and samples of its values. Implement it for a
/// type with a hand-written encoding, and change the text that it adds whenever that encoding changes.
pub trait Schema {
    /// Adds everything that determines the meaning of the encoded bytes to `hasher`.
    fn describe_schema(hasher: &mut SchemaHasher);
}

/// Collects and hashes the descriptions of [`Schema`] types.
#[derive(Debug, Default)]
pub struct SchemaHasher {
    hash: u64,
    /// A hash of the samples of the types without a schema, or 0 if there are none.
    sample_hash: u64,
    /// The same for the samples that version 0.4.0 did not find.
    extended_sample_hash: u64,
    /// The Rust name and the node of each visited definition. The names depend on the version of
    /// rustc, so only their indices are hashed.
    definitions: Vec<(&'static str, usize)>,
    graph: TypeGraph,
    /// The nodes that the innermost description has added so far.
    children: Vec<usize>,
    /// The type parameters of the innermost definition.
    parameters: Vec<usize>,
    /// Whether the graph is for stored fields, which adds samples and previous types to it.
    is_for_storage: bool,
    /// The name of the first type whose samples contain a timer.
    timer_holder: Option<String>,
}

impl SchemaHasher {
    /// Adds `text`, such as the name of a field or the version of an encoding.
    pub fn add_text(&mut self, text: &str) {
        self.add_named(text, |_| {});
    }

    /// Calls `describe` at the first occurrence of `T`, and adds a back reference at later ones.
    pub fn add_definition<T: ?Sized>(&mut self, describe: impl FnOnce(&mut Self)) {
        let name = std::any::type_name::<T>();
        if let Some(index) = self.definitions.iter().position(|listed| listed.0 == name) {
            self.hash_text(&format!("#{index}"));
            return self.children.push(self.definitions[index].1);
        }
        let index = self.add_node(Kind::Named, CUSTOM_NAME, |_| {});
        self.graph.nodes[index].code.rust_name = name;
        self.definitions.push((name, index));
        let outer_parameters = std::mem::take(&mut self.parameters);
        self.graph.nodes[index].children = self.collect_children(describe);
        self.parameters = outer_parameters;
        self.hash_text("}");
    }

    fn for_storage() -> Self {
        Self {
            is_for_storage: true,
            ..Self::default()
        }
    }

    fn collect_children(&mut self, describe: impl FnOnce(&mut Self)) -> Vec<usize> {
        let outer_children = std::mem::take(&mut self.children);
        describe(self);
        std::mem::replace(&mut self.children, outer_children)
    }

    /// Returns the one node for all that `describe` adds.
    fn collect_node(&mut self, describe: fn(&mut Self)) -> usize {
        let children = self.collect_children(describe);
        if let [index] = children[..] {
            return index;
        }
        self.add_node(Kind::Named, CUSTOM_NAME, |hasher| {
            hasher.children = children
        });
        self.children.pop().expect("a node was added")
    }

    fn describe_type<T: Schema + ?Sized>(&mut self) -> usize {
        let index = self.collect_node(T::describe_schema);
        let rust_name = &mut self.graph.nodes[index].code.rust_name;
        if rust_name.is_empty() {
            *rust_name = std::any::type_name::<T>();
        }
        index
    }

    fn add_type<T: Schema + ?Sized>(&mut self) {
        let index = self.describe_type::<T>();
        self.children.push(index);
    }

    fn add_node(&mut self, kind: Kind, name: &str, describe: impl FnOnce(&mut Self)) -> usize {
        let (children, index) = (self.collect_children(describe), self.graph.nodes.len());
        let (name, detail, code) = (name.to_owned(), String::new(), Code::default());
        self.graph.nodes.push(TypeNode {
            kind,
            name,
            detail,
            children,
            code,
        });
        self.children.push(index);
        index
    }

    fn add_named(&mut self, name: &str, describe_arguments: fn(&mut Self)) {
        self.hash_text(name);
        self.add_node(Kind::Named, name, describe_arguments);
    }

    fn add_leaf<T: Data>(&mut self, name: &str) {
        self.add_text(name);
        self.get_last_node().code.rust_name = std::any::type_name::<T>();
        TypeProbe::<T>::add_decoder(self);
    }

    fn get_last_node(&mut self) -> &mut TypeNode {
        &mut self.graph.nodes[*self.children.last().expect("a node was added")]
    }
}

/// The interface of generated code. The `set_` methods refer to what was added last.
#[doc(hidden)]
impl SchemaHasher {
    pub fn hash_text(&mut self, text: &str) {
        self.hash = xxh3_64_with_seed(text.as_bytes(), self.hash);
    }

    pub fn add_parameter<T: Schema + ?Sized>(&mut self) {
        let index = self.describe_type::<T>();
        self.parameters.push(index);
    }

    /// Adds the type `T`, which has no schema and may contain any parameter of the definition.
    pub fn add_opaque<T: ?Sized>(&mut self, name: &str, describe_arguments: fn(&mut Self)) {
        let index = self.add_node(Kind::Opaque, name, describe_arguments);
        self.graph.nodes[index].children.extend(&self.parameters);
        self.graph.nodes[index].code.rust_name = std::any::type_name::<T>();
        let ((), has_timer) = detect_decoded_timer(|| self.add_samples(index));
        if has_timer {
            self.timer_holder.get_or_insert_with(|| name.to_owned());
        }
    }

    fn add_samples(&mut self, index: usize) {
        if self.is_for_storage {
            self.graph.nodes[index].detail = self.graph.create_sample(index);
        } else if let Some(sampler) = self.graph.find_sampler(index) {
            let (hash, extended_hash) = samples::hash_samples(sampler);
            self.sample_hash = xxh3_64_with_seed(&hash.to_le_bytes(), self.sample_hash);
            if let Some(hash) = extended_hash {
                let seed = self.extended_sample_hash ^ self.sample_hash;
                self.extended_sample_hash = xxh3_64_with_seed(&hash.to_le_bytes(), seed);
            }
        }
    }

    /// See [`SchemaHash::get_hashes`].
    fn get_hashes(&self) -> [u64; 3] {
        let sampled = self.hash ^ self.sample_hash;
        [sampled ^ self.extended_sample_hash, sampled, self.hash]
    }

    /// Adds a type that the Borsh `options` of its field encode differently.
    pub fn add_custom_encoding(&mut self, options: &str, describe: fn(&mut Self)) {
        self.add_node(Kind::Named, options, describe);
    }

    pub fn add_container(&mut self, name: &str, describe_arguments: fn(&mut Self)) {
        self.add_node(Kind::Container, name, describe_arguments);
    }

    pub fn add_field(&mut self, name: &str, describe_type: fn(&mut Self)) {
        self.add_node(Kind::Field, name, describe_type);
    }

    pub fn add_variant(&mut self, name: &str, tag: u8, describe_fields: fn(&mut Self)) {
        self.add_node(Kind::Variant, name, describe_fields);
        self.get_last_node().detail = tag.to_string();
    }

    pub fn set_definition(&mut self, name: &str, is_enum: bool) {
        let node = self.get_last_node();
        node.kind = if is_enum { Kind::Enum } else { Kind::Struct };
        name.clone_into(&mut node.name);
    }

    pub fn set_previous_name(&mut self, name: &'static str) {
        self.get_last_node().code.previous_name = Some(name);
    }

    pub fn set_default(&mut self, is_explicit: bool, encode_default: fn(&mut Vec<u8>)) {
        self.get_last_node().code.is_default_explicit = is_explicit;
        self.get_last_node().code.encode_default = Some(encode_default);
    }

    pub fn set_migration<Old: Data, New: From<Old> + Data>(&mut self, describe_old: fn(&mut Self)) {
        if !self.is_for_storage || self.get_last_node().code.migration.is_some() {
            return;
        }
        let migrate: graph::Migrator =
            |bytes, output| decode::<Old>(bytes).map(|old| encode_into(&New::from(old), output));
        // The placeholder ends the recursion if the previous type contains this one.
        self.get_last_node().code.migration = Some((0, migrate));
        let timer_holder = self.timer_holder.take();
        let previous = self.collect_node(describe_old);
        self.timer_holder = timer_holder;
        self.get_last_node().code.migration = Some((previous, migrate));
    }
}

/// The name of a type whose hand-written description has several parts.
const CUSTOM_NAME: &str = "custom";

fn decode_type<T: Data>(input: &mut &[u8], text: Option<&mut String>) -> io::Result<()> {
    let value = T::deserialize(input)?;
    if let Some(text) = text {
        *text = format!("{value:?}");
    }
    Ok(())
}

/// The hash of a list of types, which is computed once.
#[derive(Debug)]
pub struct SchemaHash {
    describe: fn(&mut SchemaHasher),
    /// The results of [`Self::get_hashes`] and [`Self::find_timer_holder`].
    summary: OnceLock<([u64; 3], Option<String>)>,
}

impl SchemaHash {
    /// Creates the hash of the types that `describe` adds.
    pub const fn new(describe: fn(&mut SchemaHasher)) -> Self {
        Self {
            describe,
            summary: OnceLock::new(),
        }
    }

    /// Returns the hash.
    #[inline]
    pub fn get(&self) -> u64 {
        self.get_hashes()[0]
    }

    /// Returns the hash, the one that version 0.4.0 stored, and the one without samples that versions 0.2.0 and 0.3.0 stored.
    #[inline]
    pub(crate) fn get_hashes(&self) -> [u64; 3] {
        self.get_summary().0
    }

    /// Returns the name of a type that contains a timer.
    pub(crate) fn find_timer_holder(&self) -> Option<&String> {
        self.get_summary().1.as_ref()
    }

    #[inline]
    fn get_summary(&self) -> &([u64; 3], Option<String>) {
        self.summary.get_or_init(|| {
            let mut hasher = SchemaHasher::default();
            (self.describe)(&mut hasher);
            (hasher.get_hashes(), hasher.timer_holder)
        })
    }
}

/// `<TypeProbe<T>>::add_type` resolves to the inherent function if `T` implements [`Schema`], and
/// otherwise to that of [`OpaqueType`]. Generated code therefore accepts the types of any crate.
pub struct TypeProbe<T: ?Sized>(PhantomData<T>);

impl<T: Schema + ?Sized> TypeProbe<T> {
    /// Adds the schema of `T`, and returns true.
    pub fn add_type(hasher: &mut SchemaHasher) -> bool {
        hasher.add_type::<T>();
        true
    }
}

impl<T: Data> TypeProbe<T> {
    /// Lets conversions copy the values of `T`.
    pub fn add_decoder(hasher: &mut SchemaHasher) {
        hasher.graph.decoders.insert(
            std::any::type_name::<T>(),
            (decode_type::<T>, |input| {
                Ok(format!("{:?}", T::deserialize_reader(input)?))
            }),
        );
    }
}

impl<T: ?Sized> TypeProbe<T> {
    /// Compiles only if `T` has no `RefCell` or the like. Such a value changes without a log record,
    /// and can be shared, which no encoding preserves.
    pub const fn reject_interior_mutability()
    where
        T: RefUnwindSafe,
    {
    }

    /// Compiles only if `T` has no `Timer` or `Timers`, whose encoding omits the deadlines.
    pub const fn reject_timers()
    where
        T: UnwindSafe,
    {
    }
}

impl<M> TypeProbe<crate::SpillSequence<M>> {
    /// Like [`DurableType::verify_durable_type`], for the one type that only a durable field may have.
    pub const fn verify_durable_type()
    where
        M: RefUnwindSafe,
    {
    }
}

/// The fallback of `TypeProbe::verify_durable_type`.
pub trait DurableType<T: ?Sized> {
    /// Like [`TypeProbe::reject_interior_mutability`], for the type of a durable field.
    fn verify_durable_type()
    where
        T: RefUnwindSafe,
    {
    }
}

impl<T: ?Sized> DurableType<T> for TypeProbe<T> {}

macro_rules! implement_containers {
    ($($name:ident<$($parameter:ident $(: $bound:path)?),*> $(, $extra:ty)?;)*) => {$(
        impl<$($parameter: Schema $(+ $bound)?),*> TypeProbe<crate::$name<$($parameter),*>> $(where $extra: Schema)? {
            /// Adds the types that a durable field of this type stores, and returns true.
            pub fn add_container(hasher: &mut SchemaHasher) -> bool {
                hasher.add_container(stringify!($name), |hasher| {
                    $(hasher.add_type::<$parameter>();)*
                    $(hasher.add_type::<$extra>();)?
                });
                true
            }
        }
    )*};
}

implement_containers! {
    Cell<T>;
    Table<K, V>;
    Sequence<T>;
    SpillSequence<M>;
    Logged<T: crate::Changeable>, T::Change;
}

/// The fallbacks of [`TypeProbe`].
pub trait OpaqueType {
    /// Adds nothing, and returns false.
    fn add_type(_hasher: &mut SchemaHasher) -> bool {
        false
    }

    /// Adds nothing, and returns false.
    fn add_container(_hasher: &mut SchemaHasher) -> bool {
        false
    }

    /// Adds nothing.
    fn add_decoder(_hasher: &mut SchemaHasher) {}
}

impl<T: ?Sized> OpaqueType for TypeProbe<T> {}

/// Types with the same text have the same encoding, given the same arguments.
macro_rules! implement_schema {
    ($($text:expr => $(<$($parameter:ident),*> $type:ty),+;)*) => {$($(
        impl<$($parameter: Schema),*> Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_named($text, |hasher| { $(hasher.add_type::<$parameter>();)* });
            }
        }
    )+)*};
}

macro_rules! implement_leaves {
    ($($type:ty),*) => { $(implement_leaves!($type => $type, stringify!($type));)* };
    ($type:ty => $decoded:ty, $text:expr) => {
        impl Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_leaf::<$decoded>($text);
            }
        }
    };
}

macro_rules! implement_tuples {
    () => {};
    ($first:ident $($rest:ident)*) => {
        implement_schema! {
            concat!("tuple ", stringify!($first)) => <$first $(, $rest)*> ($first, $($rest,)*);
        }
        implement_tuples!($($rest)*);
    };
}

macro_rules! implement_pointers {
    ($($type:ty),*) => {$(
        impl<T: Schema + ?Sized> Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_type::<T>();
            }
        }
    )*};
}

implement_leaves!(u8, u16, u32, u64, u128, usize, f32, bool);
implement_leaves!(i8, i16, i32, i64, i128, isize, f64, ());
implement_leaves!(
    BootNonce,
    Member,
    MemberSet,
    RecoveryId,
    Refusal,
    RefusalKind
);
implement_tuples!(A B C D E F G H I J K L);
implement_pointers!(Box<T>, Rc<T>, Arc<T>, &T);
implement_leaves!(String => String, "string");
implement_leaves!(str => String, "string");
implement_leaves!(bytes::Bytes => bytes::Bytes, "bytes");
implement_schema! {
    "sequence" => <T> Vec<T>, <T> VecDeque<T>, <T> [T];
    "set" => <T> BTreeSet<T>, <T> HashSet<T>;
    "map" => <K, V> BTreeMap<K, V>, <K, V> HashMap<K, V>;
    "Option" => <T> Option<T>;
    "Result" => <T, E> Result<T, E>;
    "Range" => <T> Range<T>;
    "MemberMap" => <T> MemberMap<T>;
    "Max" => <T> Max<T>;
    "Min" => <T> Min<T>;
    "Joined" => <T> Joined<T>;
    "Replies" => <T> Replies<T>;
}

impl<T: Schema, const LENGTH: usize> Schema for [T; LENGTH] {
    fn describe_schema(hasher: &mut SchemaHasher) {
        hasher.add_named(&format!("array {LENGTH}"), SchemaHasher::add_type::<T>);
    }
}
