//! Each change of a stored type is converted or refused with the difference.

use pavane::{Data, EncodeAs, Schema, convert_stored};
use std::{borrow::Borrow, collections::BTreeMap, io, time::Duration};

/// Defines the modules `old` and `new`, each with `#[pavane::data]` on its items.
macro_rules! define_versions {
    ($($module:ident { $($item:item)* })*) => {$(
        mod $module { $(#[pavane::data] $item)* }
    )*};
}

#[track_caller]
fn assert_converts<New: Data + Schema + PartialEq>(old: impl Data + Schema, expected: New) {
    assert_eq!(convert_stored::<_, New>(&old).unwrap(), expected);
}

#[track_caller]
fn assert_refused<New: Data + Schema>(old: impl Data + Schema, expected: &str) {
    let error = convert_stored::<_, New>(&old).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn fields_are_matched_by_name_inside_each_container() {
    define_versions! {
        old { #[derive(PartialOrd, Ord, Copy)] pub struct Pair { pub a: u8, pub b: i8 } }
        new { #[derive(PartialOrd, Ord, Copy)] pub struct Renamed { pub b: i64, pub a: u16 } }
    }
    fn nest<T: Copy + Ord + Data + Schema>(x: T) -> impl Data + Schema + PartialEq {
        let results: [Result<T, T>; 2] = [Ok(x), Err(x)];
        (
            vec![Some(x), None],
            results,
            BTreeMap::from([(x, Box::new(x))]),
            x..x,
            "text".to_owned(),
        )
    }
    assert_converts(
        nest(old::Pair { a: 200, b: -3 }),
        nest(new::Renamed { a: 200, b: -3 }),
    );
}

#[test]
fn contents_of_nested_collections_are_converted() {
    define_versions! {
        old { #[derive(Copy, Default)] pub struct Job { pub size: u8 } }
        new { #[derive(Copy, Default)] pub struct Job { pub owner: Option<u8>, pub size: u8 } }
    }
    fn nest<T: Copy + Default + Data + Schema>(job: T) -> impl Data + Schema {
        let (mut sequence, mut table) = (pavane::Sequence::default(), pavane::Table::default());
        let (mut cell, mut replies) = (pavane::Cell::default(), pavane::Replies::new(3));
        sequence.push(job);
        table.insert(7_u8, job);
        *cell = job;
        replies.add_reply(pavane::Member::from_bits(0), job);
        let joined: pavane::Joined<T> =
            pavane::decode(&pavane::encode(&(Some(job), 2_u32))).unwrap();
        (
            sequence,
            table,
            cell,
            replies,
            joined,
            pavane::InclusiveBounds {
                start: job,
                end: job,
            },
        )
    }
    fn assert_same_encoding<New: Data + Schema>(old: impl Data + Schema, expected: New) {
        let converted = convert_stored::<_, New>(&old).unwrap();
        assert_eq!(pavane::encode(&converted), pavane::encode(&expected));
    }
    assert_same_encoding(
        nest(old::Job { size: 9 }),
        nest(new::Job {
            owner: None,
            size: 9,
        }),
    );
}

#[test]
fn variants_of_a_generic_recursive_type_are_matched_by_name() {
    define_versions! {
        old { pub enum Tree<T> { Leaf(T), Branch { size: u8, children: Vec<Tree<T>> } } }
        new {
            pub enum Tree<T> {
                Empty,
                Branch { children: Vec<Tree<T>>, #[pavane(renamed_from = "size")] count: u8 },
                #[pavane(renamed_from = "Leaf")] Value(#[pavane(added = 9)] u8, T),
            }
        }
    }
    assert_converts(
        old::Tree::Branch {
            size: 1,
            children: vec![old::Tree::Leaf(5_u8)],
        },
        new::Tree::Branch {
            count: 1,
            children: vec![new::Tree::Value(9, 5_u32)],
        },
    );
    assert_refused::<old::Tree<u8>>(
        new::Tree::Value(1, 1_u8),
        "`Tree` lacks the stored variant `Empty`",
    );
}

#[test]
fn explicit_discriminants_may_change() {
    define_versions! {
        old { #[borsh(use_discriminant = true)] pub enum Level { Low = 5, High } }
        new { pub enum Level { High, Low } }
    }
    assert_converts(
        [old::Level::Low, old::Level::High],
        [new::Level::Low, new::Level::High],
    );
}

#[test]
fn options_after_the_path_of_borsh_are_in_the_schema() {
    use pavane::borsh::{BorshDeserialize, BorshSerialize};

    #[derive(Debug, BorshSerialize, BorshDeserialize, Schema)]
    #[borsh(crate = "pavane::borsh", use_discriminant = true)]
    enum Stored {
        Open = 1,
        Paid = 2,
        Refunded = 3,
    }
    #[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize, Schema)]
    #[borsh(crate = "pavane::borsh", use_discriminant = true)]
    enum Reordered {
        Open = 1,
        Refunded = 3,
        Paid = 2,
    }
    assert_converts(Stored::Paid, Reordered::Paid);

    // Version 0.5.0 stored this schema for `Stored` too.
    #[pavane::data]
    enum Indexed {
        Open,
        Paid,
        Refunded,
    }
    assert_refused::<Stored>(Indexed::Paid, "legacy_types");
}

#[test]
fn stored_indices_are_not_trusted_for_any_spelling_of_use_discriminant() {
    use pavane::borsh::{BorshDeserialize, BorshSerialize};

    // The schema that version 0.5.0 stored for `#[borsh(crate = "..", use_discriminant = true)]`.
    // Its byte 1 then meant `Open`.
    #[pavane::data]
    enum Indexed {
        Open,
        Paid,
    }
    #[derive(Debug, BorshSerialize, BorshDeserialize, Schema)]
    #[borsh(use_discriminant = true, crate = "pavane::borsh")]
    enum Reordered {
        Open = 1,
        Paid = 2,
    }
    #[pavane::data]
    #[borsh(use_discriminant = true)]
    enum Split {
        Open = 1,
        Paid = 2,
    }
    assert_refused::<Reordered>(Indexed::Paid, "legacy_types");
    assert_refused::<Split>(Indexed::Paid, "legacy_types");

    // The other declaration that the error names.
    #[pavane::data]
    #[borsh(use_discriminant = true)]
    #[pavane(migrate_from = Indexed)]
    enum Migrated {
        Open = 1,
        Paid = 2,
    }
    impl From<Indexed> for Migrated {
        fn from(old: Indexed) -> Self {
            match old {
                Indexed::Open => Self::Open,
                Indexed::Paid => Self::Paid,
            }
        }
    }
    assert_converts(Indexed::Paid, Migrated::Paid);
}

#[test]
fn no_value_is_guessed_or_dropped() {
    define_versions! {
        old { pub struct Item { pub price: u32 } }
        new {
            pub struct Marked { #[pavane(added)] pub tags: Vec<String>, pub note: Option<u8>, pub price: u32 }
            pub struct Unmarked { pub price: u32, pub count: u32 }
            pub struct Renamed { pub cost: u32 }
            pub struct Retyped { pub price: i32 }
        }
    }
    let item = || old::Item { price: 7 };
    assert_converts(
        item(),
        new::Marked {
            tags: Vec::new(),
            note: None,
            price: 7,
        },
    );
    assert_refused::<new::Unmarked>(item(), "lacks field `count` of `Unmarked`; mark it");
    assert_refused::<new::Renamed>(item(), "lacks the stored field `price`");
    assert_refused::<new::Retyped>(
        item(),
        "in field `price` of `Retyped`, the stored type is `u32`, and this build has `i32`",
    );
}

#[test]
fn exchanged_types_with_one_structure_are_refused() {
    define_versions! { ids { pub struct User(pub u8); pub struct Order(pub u8); } }
    assert_refused::<(ids::Order, ids::User)>(
        (ids::User(1), ids::Order(2)),
        "is struct `User`, and this build has struct `Order`",
    );
}

#[test]
fn migrations_form_a_chain() {
    define_versions! {
        price {
            pub struct First { pub euros: u8 }
            #[pavane(migrate_from = First)] pub struct Second { pub cents: u32 }
            #[pavane(migrate_from = Second)] pub struct Third { pub text: String }
        }
    }
    use price::{First, Second, Third};
    impl From<First> for Second {
        fn from(old: First) -> Self {
            Self {
                cents: u32::from(old.euros) * 100,
            }
        }
    }
    impl From<Second> for Third {
        fn from(old: Second) -> Self {
            Self {
                text: format!("{} ct", old.cents),
            }
        }
    }
    let expected = || {
        vec![Third {
            text: "300 ct".into(),
        }]
    };
    assert_converts(vec![First { euros: 3 }], expected());
    assert_converts(vec![Second { cents: 300 }], expected());
    assert_converts(expected(), expected());
}

#[test]
fn a_foreign_type_has_the_schema_of_the_type_that_encodes_it() {
    define_versions! {
        old { pub struct Parts { pub nanoseconds: u32, pub seconds: u32 } }
        new { pub struct Parts { pub seconds: u64, pub nanoseconds: u32 } }
    }
    #[pavane::data]
    #[pavane(encode_as = new::Parts)]
    struct Timeout(Duration);

    impl EncodeAs<new::Parts> for Timeout {
        fn to_encoded(&self) -> impl Borrow<new::Parts> {
            new::Parts {
                seconds: self.0.as_secs(),
                nanoseconds: self.0.subsec_nanos(),
            }
        }

        fn from_encoded(value: new::Parts) -> io::Result<Self> {
            let is_valid = value.nanoseconds < 1_000_000_000;
            let timeout = is_valid.then(|| Self(Duration::new(value.seconds, value.nanoseconds)));
            timeout.ok_or_else(|| io::Error::other("`nanoseconds` exceeds one second"))
        }
    }

    let create_stored = |nanoseconds| {
        vec![old::Parts {
            nanoseconds,
            seconds: 2,
        }]
    };
    let expected = vec![Timeout(Duration::new(2, 5))];
    assert_converts(create_stored(5), expected.clone());
    assert_converts(expected.clone(), expected);
    assert_refused::<Vec<Timeout>>(create_stored(u32::MAX), "exceeds one second");
    assert_refused::<Timeout>(
        7_u64,
        "the stored type is `u64`, and this build has struct `Parts`",
    );
}

#[test]
fn a_generic_type_is_encoded_through_a_reference() {
    #[pavane::data]
    #[pavane(encode_as = Vec<T>)]
    struct Stack<T>(Vec<T>);

    impl<T> EncodeAs<Vec<T>> for Stack<T> {
        fn to_encoded(&self) -> impl Borrow<Vec<T>> {
            &self.0
        }

        fn from_encoded(value: Vec<T>) -> io::Result<Self> {
            Ok(Self(value))
        }
    }

    assert_converts(Stack(vec![1_u8, 2]), Stack(vec![1_u32, 2]));
}

#[test]
fn added_unnamed_fields_are_matched_only_if_one_assignment_fits() {
    define_versions! {
        old { pub struct Account(pub u64, #[pavane(added)] pub u64); }
        new {
            pub struct Ambiguous(pub u64, #[pavane(added = 5)] pub u64, #[pavane(added)] pub u64);
            pub struct Typed(pub u64, #[pavane(added)] pub bool, #[pavane(added)] pub u64);
            pub struct Plain(pub u64, pub u64);
            pub struct Inserted(pub u64, #[pavane(added = 5)] pub u64, pub u64);
        }
    }
    let old = || old::Account(100, 70);
    assert_refused::<new::Ambiguous>(old(), "which of the unnamed fields");
    assert_converts(old(), new::Typed(100, false, 70));
    assert_converts(old(), new::Plain(100, 70));
    assert_converts(old(), new::Inserted(100, 5, 70));
}
