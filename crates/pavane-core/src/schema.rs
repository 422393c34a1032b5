//! The structure of encoded types, so that a node refuses the bytes of a type that has changed.
//!
//! The compiler sees only the spelling of a type. Its definition is hashed when a node is created:
//! a constant cannot do that, because types may be recursive.

use crate::{Joined, Max, Member, MemberMap, MemberSet, Min, Refusal, RefusalKind, Replies};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::{marker::PhantomData, ops::Range, rc::Rc, sync::Arc, sync::OnceLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A type whose encoding has a known structure. `#[pavane::data]` derives it.
///
/// A type without it counts by its spelling and its type arguments. Implement it for a type with a
/// hand-written encoding, and change the text that it adds whenever that encoding changes.
pub trait Schema {
    /// Adds everything that determines the meaning of the encoded bytes to `hasher`.
    fn describe_schema(hasher: &mut SchemaHasher);
}

/// Hashes the descriptions of [`Schema`] types.
#[derive(Debug, Default)]
pub struct SchemaHasher {
    hash: u64,
    /// The Rust names of the visited definitions. They depend on the version of rustc, so only
    /// their indices are hashed.
    definitions: Vec<&'static str>,
}

impl SchemaHasher {
    /// Adds `text`, such as the name of a field or the version of an encoding.
    pub fn add_text(&mut self, text: &str) {
        self.hash = xxh3_64_with_seed(text.as_bytes(), self.hash);
    }

    /// Calls `describe` at the first occurrence of `T`, and adds a back reference at later ones.
    pub fn add_definition<T: ?Sized>(&mut self, describe: impl FnOnce(&mut Self)) {
        let name = std::any::type_name::<T>();
        match self.definitions.iter().position(|listed| *listed == name) {
            Some(index) => self.add_text(&format!("#{index}")),
            None => {
                self.definitions.push(name);
                describe(self);
                self.add_text("}");
            }
        }
    }
}

/// The hash of a list of types, which is computed once.
#[derive(Debug)]
pub struct SchemaHash {
    describe: fn(&mut SchemaHasher),
    hash: OnceLock<u64>,
}

impl SchemaHash {
    /// Creates the hash of the types that `describe` adds.
    pub const fn new(describe: fn(&mut SchemaHasher)) -> Self {
        Self {
            describe,
            hash: OnceLock::new(),
        }
    }

    /// Returns the hash.
    #[inline]
    pub fn get(&self) -> u64 {
        *self.hash.get_or_init(|| {
            let mut hasher = SchemaHasher::default();
            (self.describe)(&mut hasher);
            hasher.hash
        })
    }
}

/// `<TypeProbe<T>>::add_type` resolves to the inherent function if `T` implements [`Schema`], and
/// otherwise to that of [`OpaqueType`]. Generated code therefore accepts the types of any crate.
pub struct TypeProbe<T: ?Sized>(PhantomData<T>);

impl<T: Schema + ?Sized> TypeProbe<T> {
    /// Adds the schema of `T`, and returns true.
    pub fn add_type(hasher: &mut SchemaHasher) -> bool {
        T::describe_schema(hasher);
        true
    }
}

/// The fallback of [`TypeProbe`].
pub trait OpaqueType {
    /// Adds nothing, and returns false.
    fn add_type(_hasher: &mut SchemaHasher) -> bool {
        false
    }
}

impl<T: ?Sized> OpaqueType for TypeProbe<T> {}

/// Types with the same text have the same encoding, given the same arguments.
macro_rules! implement_schema {
    ($($text:expr => $(<$($parameter:ident),*> $type:ty),+;)*) => {$($(
        impl<$($parameter: Schema),*> Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_text($text);
                $($parameter::describe_schema(hasher);)*
            }
        }
    )+)*};
}

macro_rules! implement_leaves {
    ($($type:ty),*) => { implement_schema! { $(stringify!($type) => <> $type;)* } };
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
                T::describe_schema(hasher);
            }
        }
    )*};
}

implement_leaves!(u8, u16, u32, u64, u128, usize, f32, bool);
implement_leaves!(i8, i16, i32, i64, i128, isize, f64, ());
implement_leaves!(Member, MemberSet, Refusal, RefusalKind);
implement_tuples!(A B C D E F G H I J K L);
implement_pointers!(Box<T>, Rc<T>, Arc<T>);
implement_schema! {
    "string" => <> String, <> str;
    "bytes" => <> bytes::Bytes;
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
        hasher.add_text(&format!("array {LENGTH}"));
        T::describe_schema(hasher);
    }
}
