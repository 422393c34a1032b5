//! The schemas of the standard library's types and of Pavane's. Their names are part of the stored format.

use super::{DurableSchema, Schema, SchemaHasher, TypeProbe};
use crate::standard_types::{CompleteEncoding, InclusiveBounds, SocketAddress, UnscopedAddressV6};
use crate::{BootNonce, ByteString, Data, RecoveryId, Responder, Timer, Timers};
use crate::{Cell, Changeable, Logged, Sequence, SpillSequence, Table};
use crate::{Joined, Max, Member, MemberMap, MemberSet, Min, Refusal, RefusalKind, Replies};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, LinkedList, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::num::{NonZeroI8, NonZeroI16, NonZeroI32, NonZeroI64, NonZeroI128};
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32, NonZeroU64, NonZeroU128, NonZeroUsize};
use std::ops::{Range, RangeInclusive};
use std::{borrow::Cow, marker::PhantomData, rc::Rc, sync::Arc};

/// Types with the same name have the same encoding, given the same arguments.
macro_rules! implement_generic {
    ($name:expr => <$($parameter:ident),* $(; $ignored:ident)?> $type:ty) => {
        impl<$($parameter: Schema,)* $($ignored)?> Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_named($name, |_hasher| { $(_hasher.add_type::<$parameter>();)* });
            }
        }
    };
}

macro_rules! implement_generics {
    ($($name:literal => $(<$($parameter:ident),* $(; $ignored:ident)?> $type:ty),+;)*) => {
        const GENERIC_NAMES: &[&str] = &[$($name),*];
        $($(implement_generic!($name => <$($parameter),* $(; $ignored)?> $type);)+)*
    };
}

macro_rules! implement_leaves {
    ($($type:ty),*; $($name:literal => $($alias:ty as $decoded:ty),+;)*) => {
        const LEAF_NAMES: &[&str] = &[$(stringify!($type),)* $($name),*];
        $(implement_leaves!(@$type, $type, stringify!($type));)*
        $($(implement_leaves!(@$alias, $decoded, $name);)+)*
    };
    (@$type:ty, $decoded:ty, $name:expr) => {
        impl Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_leaf::<$decoded>($name);
            }
        }
    };
}

macro_rules! implement_tuples {
    () => {};
    ($first:ident $($rest:ident)*) => {
        implement_generic!(concat!("tuple ", stringify!($first)) => <$first $(, $rest)*> ($first, $($rest,)*));
        implement_tuples!($($rest)*);
    };
}

macro_rules! implement_pointers {
    ($($type:ty $(: $bound:ident)?),*) => {$(
        impl<T: Schema + ?Sized $(+ $bound)?> Schema for $type {
            fn describe_schema(hasher: &mut SchemaHasher) {
                hasher.add_type::<T>();
            }
        }
    )*};
}

macro_rules! implement_containers {
    ($($name:ident<$($parameter:ident $(: $bound:path)?),*> $(, $extra:ty)?;)*) => {$(
        impl<$($parameter: Schema + Data $(+ $bound)?),*> DurableSchema for $name<$($parameter),*> $(where $extra: Schema)? {
            type Records = ($($parameter,)* $($extra)?);

            fn describe_records(hasher: &mut SchemaHasher) {
                hasher.add_container(stringify!($name), |hasher| {
                    $(add_stored_type::<$parameter>(hasher);)*
                    $(add_stored_type::<$extra>(hasher);)?
                });
            }
        }
    )*};
}

/// The bound never holds. Its lifetime defers the error to the code that needs the schema.
macro_rules! refuse_types {
    ($(<$($parameter:ident)?> $type:ty),*) => {$(
        impl<$($parameter)?> Schema for $type where for<'a> Self: CompleteEncoding {
            fn describe_schema(_: &mut SchemaHasher) {}
        }
    )*};
}

fn add_stored_type<T: Schema + Data>(hasher: &mut SchemaHasher) {
    TypeProbe::<T>::add_decoder(hasher);
    hasher.add_type::<T>();
}

implement_leaves! {
    u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64, bool, (),
    NonZeroU8, NonZeroU16, NonZeroU32, NonZeroU64, NonZeroU128, NonZeroUsize,
    NonZeroI8, NonZeroI16, NonZeroI32, NonZeroI64, NonZeroI128,
    IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4,
    BootNonce, Member, MemberSet, RecoveryId, Refusal, RefusalKind, Timer;
    "SocketAddr" => SocketAddress as SocketAddress;
    "SocketAddrV6" => UnscopedAddressV6 as UnscopedAddressV6;
    "string" => String as String, str as String;
    "bytes" => bytes::Bytes as bytes::Bytes, ByteString as ByteString;
}
refuse_types!(<> SocketAddr, <> SocketAddrV6, <T> RangeInclusive<T>);
implement_tuples!(A B C D E F G H I J K L);
implement_pointers!(Box<T>, Rc<T>, Arc<T>, &T, Cow<'_, T>: ToOwned);
implement_generics! {
    "sequence" => <T> Vec<T>, <T> VecDeque<T>, <T> LinkedList<T>, <T> [T];
    "set" => <T> BTreeSet<T>, <T; S> HashSet<T, S>;
    "map" => <K, V> BTreeMap<K, V>, <K, V; S> HashMap<K, V, S>;
    "Option" => <T> Option<T>;
    "Result" => <T, E> Result<T, E>;
    "Range" => <T> Range<T>;
    "RangeInclusive" => <T> InclusiveBounds<T>;
    "PhantomData" => <; T> PhantomData<T>;
    "MemberMap" => <T> MemberMap<T>;
    "Max" => <T> Max<T>;
    "Min" => <T> Min<T>;
    "Joined" => <T> Joined<T>;
    "EncodedList" => <T> crate::EncodedList<T>;
    "Replies" => <T> Replies<T>;
    "Responder" => <; T> Responder<T>;
    "Timers" => <K> Timers<K>;
    "Cell" => <T> Cell<T>;
    "Table" => <K, V> Table<K, V>;
    "Sequence" => <T> Sequence<T>;
    "Logged" => <T> Logged<T>;
}
implement_containers! {
    Cell<T>;
    Table<K, V>;
    Sequence<T>;
    SpillSequence<M>;
    Logged<T: Changeable>, T::Change;
}

impl<T: Schema, const LENGTH: usize> Schema for [T; LENGTH] {
    fn describe_schema(hasher: &mut SchemaHasher) {
        hasher.add_named(&format!("array {LENGTH}"), SchemaHasher::add_type::<T>);
    }
}

/// Returns whether a type of this module has `name`.
pub(super) fn is_library_name(name: &str) -> bool {
    LEAF_NAMES.contains(&name)
        || GENERIC_NAMES.contains(&name)
        || matches!(name.split_once(' '), Some(("tuple" | "array", _)))
}
