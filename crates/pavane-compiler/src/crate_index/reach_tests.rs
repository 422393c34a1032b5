//! Which edits of implicit calls and of other crates change a hash.

use super::CrateIndex;

/// Returns whether replacing `VALUE` in `files` with two numbers gives an item that `code` reaches two hashes.
fn is_edit_noticed(code: &str, files: &[(&str, &str)]) -> bool {
    let [previous, current] = ["1", "2"].map(|value| {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        for (name, text) in files {
            std::fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
            std::fs::write(root.join(name), text.replace("VALUE", value)).unwrap();
        }
        let file = root.join("app/src/lib.rs");
        let index = CrateIndex::find_crate(&file);
        let closure = format!("|self: A, size: u32| {{ {code} }}");
        index.hash_reachable_items(&file, code.parse().unwrap(), closure.parse().unwrap())
    });
    (previous.iter()).any(|(name, hash)| current.get(name).is_some_and(|other| other != hash))
}

#[test]
fn a_reachable_type_reaches_the_methods_of_foreign_traits() {
    let source = "struct Vote(u8); struct Ballot { votes: Vec<Vote> } type Round = Ballot; struct Other;
        impl PartialEq<Vote> for u8 { fn eq(&self, _: &Vote) -> bool { *self == VALUE } }
        fn create_vote() -> Vote { todo!() }
        choreography! { role Shard[] { durable rounds: Table<u64, Round>, count: u8 = 0, other: Other } }";
    for (code, expected) in [
        ("code == Vote(0)", true),
        ("code == create_vote()", true),
        ("Round::default()", true),
        ("self.rounds.contains(code)", true),
        ("self.count == u8::MAX && self.other == Other", false),
    ] {
        let files = [("app/src/lib.rs", source)];
        assert_eq!(is_edit_noticed(code, &files), expected, "{code}");
    }
}

#[test]
fn only_a_method_that_runs_without_its_name_counts_by_its_type() {
    for (source, expected) in [
        (
            "struct Vote; impl Drop for Vote { fn drop(&mut self) { VALUE } }",
            true,
        ),
        (
            "enum Vote {} impl Ord for Vote { fn cmp() { rank() } } fn rank() { VALUE }",
            true,
        ),
        (
            "define!(Vote, VALUE); macro_rules! define { ($t:ident, $v:expr) => { impl Deref for $t {} } }",
            true,
        ),
        ("struct Vote; impl Vote { fn unused() { VALUE } }", false),
        (
            "struct Vote; trait Own {} impl Own for Vote { fn unused() { VALUE } }",
            false,
        ),
        (
            "struct Vote; impl fmt::Debug for Vote { fn fmt() { VALUE } }",
            false,
        ),
        ("struct Vote; mod other;", false),
    ] {
        let other = "struct Vote; impl Ord for Vote { fn cmp() { VALUE } }";
        let files = [("app/src/lib.rs", source), ("app/src/other.rs", other)];
        assert_eq!(is_edit_noticed("Vote", &files), expected, "{source}");
    }
}

#[test]
fn a_cast_reaches_the_discriminants_of_an_enum() {
    let source = "enum Vote { No = VALUE, Yes } impl Vote { fn encode(self) -> u8 { self as u8 } }";
    for (code, expected) in [
        ("code == Vote::Yes as u8", true),
        ("code == Yes as u8", true),
        ("code == vote.encode()", true),
        ("vote == Vote::Yes", false),
    ] {
        let files = [("app/src/lib.rs", source)];
        assert_eq!(is_edit_noticed(code, &files), expected, "{code}");
    }
}

#[test]
fn a_cast_field_a_replaced_derive_and_an_inherited_import_are_noticed() {
    for (source, code) in [
        (
            "enum Vote { Yes = VALUE } choreography! { role A { vote: Cell<Vote> } }",
            "*self.vote as u8",
        ),
        (
            "struct Rank1; struct Rank2; impl Ord for RankVALUE { fn cmp() {} }",
            "Rank2",
        ),
        ("mod imports; use imports::*;", "code.is_yes()"),
    ] {
        let files = [
            ("app/Cargo.toml", "[dependencies]\ncodes.path = '../codes'"),
            ("app/src/lib.rs", source),
            ("app/src/imports.rs", "pub use codes::Code;"),
            ("codes/Cargo.toml", ""),
            (
                "codes/src/lib.rs",
                "impl Code for u8 { fn is_yes(self) { VALUE } }",
            ),
        ];
        assert!(is_edit_noticed(code, &files), "{code}");
    }
}

#[test]
fn references_reach_into_path_dependencies() {
    let codes = "pub const COMMIT: u8 = base::FIRST; pub struct Decision(u8);
        impl Decision { pub const YES: u8 = VALUE; pub fn is_commit(&self) -> bool { self.0 == VALUE } }
        pub fn is_commit_code(code: u8) -> bool { code == VALUE } pub fn is_valid() {}
        pub trait Code {} impl Code for u8 { fn is_yes(self) -> bool { self == VALUE } }";
    for (items, code, expected) in [
        ("", "matches!(code, codes::COMMIT)", true),
        ("", "code == ::codes::Decision::YES", true),
        ("use codes::*;", "code == COMMIT", true),
        ("use codes::is_commit_code as read;", "read(code)", true),
        (
            "mod types { pub use codes::Decision; }",
            "types::Decision; vote.is_commit()",
            true,
        ),
        ("use codes::Code as _;", "code.is_yes()", true),
        ("", "codes::is_valid()", false),
        ("", "codes.is_commit()", false),
    ] {
        let files = [
            (
                "Cargo.toml",
                "[workspace.dependencies]\nbase = { path = 'base' }",
            ),
            (
                "app/Cargo.toml",
                "[dependencies]\ncodes = { package = 'vote-codes', path = '../codes' }",
            ),
            ("app/src/lib.rs", items),
            (
                "codes/Cargo.toml",
                "[target.'cfg(unix)'.dependencies]\nbase.workspace = true",
            ),
            ("codes/src/lib.rs", codes),
            ("base/Cargo.toml", "[lib]\npath = 'root.rs'"),
            ("base/root.rs", "pub const FIRST: u8 = VALUE;"),
        ];
        assert_eq!(is_edit_noticed(code, &files), expected, "{items} {code}");
    }
}

#[test]
fn a_named_registry_or_git_dependency_counts_by_its_version() {
    let lock = "[[package]]\nname = 'vote-codes'\nversion = '1.0.VALUE'\nsource = 'registry+index'
        [[package]]\nname = 'time'\nversion = '1.0.0'\nsource = 'git+repository#VALUE'
        [[package]]\nname = 'pavane'\nversion = '0.VALUE.0'\nsource = 'registry+index'";
    let manifest = "[dependencies]\nvote-codes = '1'\ntime = { git = 'repository' }\npavane = '0'";
    for (items, code, expected) in [
        ("", "vote_codes::is_commit(code)", true),
        ("use time::{Date};", "Date::MIN", true),
        ("use time::*;", "is_late(code)", true),
        ("use time::Date;", "std::time::UNIX_EPOCH < time", false),
        ("use pavane::prelude::*;", "pavane::encode(code)", false),
    ] {
        let files = [
            ("Cargo.lock", lock),
            ("app/Cargo.toml", manifest),
            ("app/src/lib.rs", items),
        ];
        assert_eq!(is_edit_noticed(code, &files), expected, "{items} {code}");
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "the update is not noticed")]
fn a_registry_dependency_that_the_code_does_not_name_counts_by_its_version() {
    let files = [
        (
            "Cargo.lock",
            "[[package]]\nname = 'codes'\nversion = 'VALUE.0.0'",
        ),
        ("app/Cargo.toml", "[dependencies]\ncodes = 'VALUE'"),
        ("app/src/lib.rs", "use codes::Code as _;"),
    ];
    assert!(
        is_edit_noticed("code.is_yes()", &files),
        "the update is not noticed"
    );
}

/// `Tier::Cold` has the discriminants that it has before and after a variant is added in front of it.
const VOLUME_SOURCE: &str =
    "enum Tier { Hot, Cold = VALUE } struct Volume { tier: Tier, size: u64 }
    choreography! { role A { volume: Cell<Volume> } }";

#[test]
fn only_a_cast_reaches_the_discriminants_inside_a_field() {
    let files = [("app/Cargo.toml", ""), ("app/src/lib.rs", VOLUME_SOURCE)];
    assert!(is_edit_noticed("self.volume.tier as u64", &files));
    assert!(!is_edit_noticed(
        "self.volume.size = u64::from(size)",
        &files
    ));
}

#[test]
fn the_cast_of_an_integer_reaches_no_discriminant() {
    let files = [("app/Cargo.toml", ""), ("app/src/lib.rs", VOLUME_SOURCE)];
    assert!(
        !is_edit_noticed("self.volume.size = size as u64", &files),
        "the cast of an integer has reached `Tier`"
    );
}
