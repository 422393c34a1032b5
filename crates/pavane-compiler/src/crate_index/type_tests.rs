//! Which edits of types change a hash, and which of those that a stored type allows do not.

use super::CrateIndex;
use std::collections::BTreeMap;
use std::path::Path;

const SOURCE: &str = "
    #[pavane::data] #[derive(Default, PartialOrd, Ord)] enum Tier { Hot, #[default] Cold }
    #[pavane::data] enum Mode { Read, Write }
    type Size = u32;
    #[pavane::data] #[derive(PartialOrd)] struct Volume { tier: Tier, size: Size, mode: Mode }
    impl Volume {
        fn get_size(&self) -> Size { self.size }
        fn get_tier(&self) -> Tier { self.tier }
        fn encode_size(&self) -> u64 { self.size as u64 }
        fn encode_tier(&self) -> u64 { self.tier as u64 }
    }
    struct Entry<Size> { size: Size }
    type Level = Tier;
    type Volumes = Vec<Volume>;
    type Slot = u8;
    type LoggedVolume = Logged<Volume>;
    impl Changeable for Volume { fn apply_change(&mut self, _: ()) { self.size += 1 } }
    const LIMIT: u16 = 7;
    #[derive(PartialOrd)] enum Phase { Prepared, Committed }
    #[derive(PartialOrd)] enum Grade { Low = 1, High = 5 }
    #[derive(PartialOrd)] struct Ballot { term: u8, rank: u8 }
    #[derive(PartialOrd)] enum Vote { Yes { round: u8, voter: u8 } }
    struct Point { row: u8, column: u8 }
    #[derive(PartialOrd)] struct Priority(u8);
    fn widen_size(size: u16) -> u64 { size as u64 }
    fn encode_level(size: Level) -> u64 { size as u64 }
    macro_rules! encode { ($value:expr) => { $value as u8 } }
    macro_rules! reverse { ($ty:ty) => { impl PartialOrd for $ty { fn partial_cmp() {} } } }
    macro_rules! reverse_all { ($($ty:ty),*) => { $(reverse!($ty);)* } }
    macro_rules! define { ($item:item) => { #[derive(Default, PartialOrd)] $item } }
    define! { enum Stage { #[default] First, Last } }
    macro_rules! define_kind { ($($variants:tt)*) => { #[derive(Default)] enum Kind { $($variants)* } } }
    define_kind!(#[default] Repair, Backup);
    macro_rules! define_ordered { ($name:ident $body:tt) => { #[derive(PartialOrd)] enum $name { $body } } }
    define_ordered!(Season { Spring, Autumn });
    define_ordered!(Region { North(Zone), South });
    macro_rules! define_scale { ($name:ident: $($variant:ident)<*) => { #[derive(PartialOrd)] enum $name { $($variant),* } } }
    define_scale!(Severity: Minor < Major);
    define_scale!(Urgency: Routine < Critical);
    macro_rules! define_modes { ($name:ident: $first:ident $(| $other:ident)*) => { #[derive(Default)] enum $name { #[default] $first, $($other),* } } }
    define_modes!(Consistency: Eventual | Strong);
    choreography! { role D { durable urgency: Cell<Urgency>, durable consistency: Cell<Consistency> } }
    #[derive(PartialOrd)] enum Zone { Inner, Outer }
    choreography! { role C { durable region: Cell<Region> } }
    choreography! { role A { durable volume: Cell<Volume>, durable volumes: Table<Tier, Volume> } }";

/// Returns whether replacing `old` with `new` in [`SOURCE`], which is in `source_file`, changes a hash that
/// `hash_items` returns for both builds.
fn is_hash_changed(
    source_file: &str,
    (old, new): (&str, &str),
    hash_items: impl Fn(&CrateIndex, &Path) -> BTreeMap<String, u32>,
) -> bool {
    assert!(SOURCE.contains(old), "{old}");
    let [previous, current] = [SOURCE.to_owned(), SOURCE.replace(old, new)].map(|source| {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        for (name, text) in [
            ("app/Cargo.toml", "[dependencies]\ntypes.path = '../types'"),
            (
                "app/src/lib.rs",
                "use types::*; choreography! { role B { durable ballot: Cell<Ballot> } }",
            ),
            ("types/Cargo.toml", ""),
            (source_file, &source),
        ] {
            std::fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
            std::fs::write(root.join(name), text).unwrap();
        }
        let file = root.join("app/src/lib.rs");
        hash_items(&CrateIndex::find_crate(&file), &file)
    });
    (previous.iter()).any(|(name, hash)| current.get(name).is_some_and(|other| other != hash))
}

fn is_noticed_in_file(source_file: &str, code: &str, edit: (&str, &str)) -> bool {
    let code = format!("self.volume; {code}");
    let closure = format!("|self: A, size: u16, offset: u64, untyped| {{ {code} }}");
    is_hash_changed(source_file, edit, |index, file| {
        index.hash_reachable_items(file, code.parse().unwrap(), closure.parse().unwrap())
    })
}

fn is_noticed(code: &str, edit: (&str, &str)) -> bool {
    is_noticed_in_file("app/src/lib.rs", code, edit)
}

const INSERTED_TIER: (&str, &str) = ("Hot, ", "Hot, Warm, ");
const REORDERED_TIERS: (&str, &str) = ("Hot, #[default] Cold", "#[default] Cold, Hot");
const REORDERED_PHASES: (&str, &str) = ("Prepared, Committed", "Committed, Prepared");
const REORDERED_BALLOT: (&str, &str) = ("term: u8, rank: u8", "rank: u8, term: u8");
const WIDENED_SIZE: (&str, &str) = ("Size = u32", "Size = u64");

#[test]
fn the_cast_of_another_declared_type_allows_an_inserted_variant() {
    for code in [
        "size as u64",
        "self.volumes.update(&Tier::Hot, |volume| volume.size = size as u32)",
        "self.volume.size as u64",
        "self.volumes[&Tier::Hot].size as u64",
        "self.volume.get_size() as u64",
        "self.volume.encode_size()",
        "self.volume.mode as u8",
        "self.volumes.len() as u64",
        "(size.min(LIMIT) + 1) as u64 as usize",
        "(self.volume.tier == Tier::Hot) as u8",
        "LIMIT as u64 + u8::MAX as u64 + widen_size(size) as u64",
        "let volume = &self.volume; let total = volume.size; total as u64",
        "assert!(size as u64 > 0); <u8 as Default>::default()",
    ] {
        assert!(!is_noticed(code, INSERTED_TIER), "{code}");
    }
}

#[test]
fn the_cast_of_an_enum_or_of_an_unknown_type_notices_an_inserted_variant() {
    for code in [
        "self.volume.tier as u8",
        "self.volumes[&Tier::Hot].tier as u8 as u64",
        "self.volume.get_tier() as u8",
        "self.volume.encode_tier()",
        "encode_level(untyped)",
        "untyped as u8",
        "let size = self.volume.tier; size as u8",
        "self.volumes.keys().map(|size| *size as u8)",
        "for &size in self.volumes.keys() { size as u8; }",
        "match untyped { Some(size) => size as u8 }",
        "let Volume { tier: size, .. } = untyped; size as u8",
        "declare!(size); size as u8",
        "matches!(untyped, Some(size) if size as u8 == 1)",
        "encode!(self.volume.tier)",
        "format!(\"{}\", self.volume.tier as u8)",
        "let entry: Entry<Tier> = untyped; entry.size as u8",
        "LIMIT as u8; const LIMIT: Tier = Tier::Cold;",
        "let widen_size = |_| Tier::Cold; widen_size(1) as u8",
        "types::widen_size(size) as u8",
    ] {
        assert!(is_noticed(code, INSERTED_TIER), "{code}");
    }
}

#[test]
fn an_edit_that_changes_a_derived_method_or_an_alias_is_noticed() {
    let derived_priority = "#[derive(PartialOrd)] struct Priority(u8);";
    for (code, edit) in [
        ("", ("Hot, #[default] Cold", "#[default] Hot, Cold")),
        ("", ("#[default] Cold", "Cold, #[default] Frozen")),
        (
            "",
            (
                "#[default] Cold",
                "#[pavane(renamed_from = \"Cold\")] Cool, #[default] Frozen",
            ),
        ),
        (
            "Stage",
            ("#[default] First, Last", "First, #[default] Last"),
        ),
        (
            "Stage",
            ("#[default] First, Last", "Last, #[default] First"),
        ),
        (
            "Kind",
            (
                "#[default] Repair, Backup",
                "Repair, Backup, #[default] Audit",
            ),
        ),
        ("Season", ("Spring, Autumn", "Autumn, Spring")),
        ("size as Slot", ("Slot = u8", "Slot = u16")),
        ("let slot: Slot = size as _;", ("Slot = u8", "Slot = u16")),
        ("offset as Size", WIDENED_SIZE),
        ("untyped == Size::MAX", WIDENED_SIZE),
        ("Size::try_from(offset)", WIDENED_SIZE),
        (
            "|point: Point| point.row.wrapping_add(1)",
            ("row: u8", "row: u16"),
        ),
        ("Phase", REORDERED_PHASES),
        ("Grade", ("Low = 1", "Low = 9")),
        ("Ballot", REORDERED_BALLOT),
        ("Vote", ("round: u8, voter: u8", "voter: u8, round: u8")),
        ("self.volume.tier > untyped", REORDERED_TIERS),
        ("untyped >= Some(Tier::Hot)", REORDERED_TIERS),
        (
            "(size, *self.volume).cmp(&untyped); (1, *self.volume) < (2, untyped)",
            REORDERED_TIERS,
        ),
        ("self.volume.get_tier().max(untyped)", REORDERED_TIERS),
        (
            "Priority",
            (derived_priority, "struct Priority(u8); reverse!(Priority);"),
        ),
        (
            "Priority",
            (
                derived_priority,
                "struct Priority(u8); reverse_all!(Priority);",
            ),
        ),
        (
            "Priority",
            (
                derived_priority,
                "struct Priority(u8); types::order!(Priority);",
            ),
        ),
    ] {
        assert!(is_noticed(code, edit), "{code}: {edit:?}");
    }
}

#[test]
fn the_edits_that_a_stored_type_allows_change_no_hash() {
    let code = "let volumes: Volumes = untyped;
        self.volumes.insert(Tier::default(), untyped);
        self.volume.size = Size::from(size) + size as Size;
        self.volume.get_size() > 0 && self.volume.tier == Tier::Hot";
    for edit in [
        INSERTED_TIER,
        REORDERED_TIERS,
        WIDENED_SIZE,
        ("tier: Tier, size: Size", "size: Size, tier: Tier"),
        ("tier: Tier, ", "tier: Tier, owner: Option<u8>, "),
        (
            "#[default] Cold",
            "#[default] #[pavane(renamed_from = \"Cold\")] Cool",
        ),
        (
            "enum Mode { Read",
            "#[derive(Default, PartialOrd)] enum Mode { #[default] Read",
        ),
        ("Mode", "Access"),
        (
            "type Slot",
            "thread_local! { static MODE: Mode = Mode::Read } type Slot",
        ),
    ] {
        assert!(!is_noticed(code, edit), "{edit:?}");
    }
    assert!(!is_noticed(
        "Region",
        ("North(Zone), South", "South, North(Zone)")
    ));
    assert!(!is_noticed("Zone", ("Inner, Outer", "Outer, Inner")));
    assert!(!is_noticed(
        "|point: Point| point.row + 1",
        ("row: u8", "row: u16")
    ));
    assert!(!is_noticed("Level::Hot", ("Tier", "Class")));
}

#[test]
fn an_edit_that_keeps_the_order_of_existing_members_changes_no_hash() {
    for (code, edit) in [
        ("self.volume.tier > Tier::Hot", INSERTED_TIER),
        ("Phase", ("Prepared, ", "Started, Prepared, Voted, ")),
        ("Grade", ("Low = 1, High = 5", "High = 7, Low = 2")),
        ("Ballot", ("term: u8, ", "term: u8, epoch: Option<u8>, ")),
        ("Point", ("row: u8, column: u8", "column: u8, row: u8")),
        ("Stage", ("First, Last", "First, Second, Last")),
    ] {
        assert!(!is_noticed(code, edit), "{code}: {edit:?}");
    }
}

#[test]
fn a_type_of_a_path_dependency_counts_like_one_of_the_crate() {
    for (code, edit, expected) in [
        ("Phase", REORDERED_PHASES, true),
        ("size as Slot", ("Slot = u8", "Slot = u16"), true),
        ("offset as Size", WIDENED_SIZE, true),
        ("size as Size", WIDENED_SIZE, false),
        ("Tier::Cold as u8", INSERTED_TIER, true),
        ("Tier::Cold; size as u8", INSERTED_TIER, false),
        ("self.ballot", REORDERED_BALLOT, false),
        (
            "self.ballot.term.saturating_add(1)",
            ("term: u8", "term: u16"),
            false,
        ),
        (
            "let ballot: Ballot = untyped; ballot > untyped",
            REORDERED_BALLOT,
            true,
        ),
    ] {
        let is_noticed = is_noticed_in_file("types/src/lib.rs", code, edit);
        assert_eq!(is_noticed, expected, "{code}: {edit:?}");
    }
}

#[test]
fn a_replay_reaches_a_logged_type_behind_an_alias_or_in_a_path_dependency() {
    for source_file in ["app/src/lib.rs", "types/src/lib.rs"] {
        for (ty, field_type) in [("Volume", "Logged<Volume>"), ("", "LoggedVolume")] {
            for (edit, expected) in [
                (("#[default] Cold", "Cold, #[default] Frozen"), true),
                (("size += 1", "size += 2"), true),
                (INSERTED_TIER, false),
            ] {
                let is_noticed = is_hash_changed(source_file, edit, |index, file| {
                    index.hash_replay_code(file, ty, &syn::parse_str(field_type).unwrap())
                });
                assert_eq!(is_noticed, expected, "{source_file} {field_type} {edit:?}");
            }
        }
    }
}

#[test]
fn a_sort_notices_the_reordering_of_a_stored_type() {
    let code = "let mut tiers: Vec<Tier> = untyped; tiers.sort(); tiers[0] == Tier::Hot";
    assert!(is_noticed(&code.replace("==", ">"), REORDERED_TIERS));
    assert!(
        is_noticed(code, REORDERED_TIERS),
        "no hash covers the order that `sort` reads"
    );
}

#[test]
fn an_iteration_notices_the_reordering_of_a_stored_type() {
    let code = "let tiers: BTreeSet<Tier> = untyped; tiers.into_iter().next() == Some(Tier::Hot)";
    assert!(is_noticed(&code.replace("==", ">"), REORDERED_TIERS));
    assert!(
        is_noticed(code, REORDERED_TIERS),
        "no hash covers the order that the iteration reads"
    );
}

#[test]
fn a_comparison_notices_the_reordering_of_a_type_that_a_macro_builds() {
    let reordered_seasons = ("Spring, Autumn", "Autumn, Spring");
    assert!(is_noticed("untyped > Season::Spring", reordered_seasons));
    let reordered_severities = ("Minor < Major", "Major < Minor");
    assert!(
        is_noticed("untyped > Severity::Minor", reordered_severities),
        "no hash covers the order of `Severity`"
    );
}

#[test]
fn only_code_that_reads_the_order_of_a_stored_type_notices_its_reordering() {
    for code in [
        "for (_, volume) in &self.volumes { untyped.push(volume.size) }",
        "self.volumes.values().map(|volume| volume.size).next()",
        "self.volumes.values().next().max(untyped)",
        "self.volumes.first_key_value()",
        "self.volumes.range(untyped..).count()",
        "self.volumes.keys().copied().max()",
        "self.volumes.values().map(|volume| volume.tier).min()",
        "untyped.sort_by_key(|volume| Reverse((volume.get_tier(), 1)))",
        "untyped.sort_by(|first, second| first.tier.cmp(&second.tier))",
        "let mut pairs: Vec<(Tier, u8)> = untyped; pairs.sort_unstable()",
    ] {
        assert!(is_noticed(code, REORDERED_TIERS), "{code}");
        assert!(!is_noticed(code, INSERTED_TIER), "{code}");
    }
    for code in [
        "self.volumes.values().map(|volume| volume.size).sum::<u32>()",
        "self.volumes.values().map(|volume| volume.size).max()",
        "self.volumes.keys().any(|tier| *tier == Tier::Hot)",
        "untyped.sort_by_key(|volume| volume.size)",
        "let volumes: Volumes = untyped; volumes.iter().next()",
        "let volumes: BTreeMap<u64, Volume> = untyped; volumes.values().next()",
    ] {
        assert!(!is_noticed(code, REORDERED_TIERS), "{code}");
    }
}

#[test]
fn a_stored_type_that_a_macro_builds_counts_only_by_a_compared_order() {
    let reordering = ("Routine < Critical", "Critical < Routine");
    assert!(is_noticed("untyped > Urgency::Routine", reordering));
    assert!(!is_noticed("untyped == Urgency::Routine", reordering));
    assert!(!is_noticed(
        "untyped > Urgency::Routine",
        ("Routine <", "Routine < Elevated <")
    ));
}

#[test]
fn only_code_that_reads_the_width_of_a_stored_integer_notices_its_widening() {
    for (code, expected) in [
        ("self.volume.size.wrapping_mul(31)", true),
        (
            "let total = self.volume.get_size(); total.to_le_bytes()",
            true,
        ),
        ("untyped.map(|volume| volume.size.rotate_left(5))", true),
        ("self.volume.size + 1; offset.wrapping_add(1)", false),
    ] {
        assert_eq!(is_noticed(code, WIDENED_SIZE), expected, "{code}");
    }
}

#[test]
fn a_renamed_variant_keeps_its_order_and_its_discriminant() {
    let variant = "#[pavane(renamed_from = \"Hot\")] Fast";
    for code in ["self.volume.tier > untyped", "self.volume.tier as u8"] {
        for (variants, expected) in [
            (format!("{variant}, #[default] Cold"), false),
            (format!("#[default] Cold, {variant}"), true),
        ] {
            assert_eq!(
                is_noticed(code, (REORDERED_TIERS.0, &variants)),
                expected,
                "{code}"
            );
        }
    }
}

/// An open bug. It is expected to fail: no declaration gives the type of `tier`.
#[test]
#[should_panic(expected = "no hash covers the order of the operand")]
fn an_operand_without_a_declared_type_notices_the_reordering_of_a_stored_type() {
    let code = "self.volumes.keys().any(|tier| *tier > untyped)";
    assert!(is_noticed(
        &code.replace("|tier|", "|tier: &Tier|"),
        REORDERED_TIERS
    ));
    assert!(
        is_noticed(code, REORDERED_TIERS),
        "no hash covers the order of the operand"
    );
}

/// An open bug. It is expected to fail: a widening may raise the limit of an integer.
#[test]
#[should_panic(expected = "no hash covers the limit of `checked_add`")]
fn a_checked_addition_notices_the_widening_of_a_stored_integer() {
    let code = "self.volume.size.checked_add(untyped).is_some()";
    assert!(
        is_noticed(code, WIDENED_SIZE),
        "no hash covers the limit of `checked_add`"
    );
}

/// An open bug. It is expected to fail: the index does not expand macros.
#[test]
#[should_panic(expected = "no hash covers the default of `Consistency`")]
fn the_default_of_a_stored_type_that_a_macro_builds_is_noticed() {
    let edit = ("Eventual |", "Causal | Eventual |");
    assert!(
        is_noticed("Consistency::default()", edit),
        "no hash covers the default of `Consistency`"
    );
}
