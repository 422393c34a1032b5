//! How references resolve among the modules of one crate.

use super::*;

#[test]
fn references_reach_methods_aliases_and_macros_in_other_files() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    for (name, text) in [
        ("lib.rs", "mod codes; mod protocol; #[cfg(test)] mod tests { fn decode() { unused() } }"),
        ("protocol/mod.rs", "use crate::codes::decode as read_code; fn unused() {}"),
        ("codes.rs", "mod inner; pub fn decode(code: u8) -> Vote { Vote::check(TIMEOUT); code.into() }"),
        ("codes/inner.rs", "#[path = \"../votes.rs\"] mod other; macro_rules! yes { () => { YES } }"),
        ("votes.rs", "include!(\"constants.rs\"); impl From<u8> for Vote { fn from(_: u8) -> Self { yes!() } }
            impl Vote { fn check(_: Duration) {} fn unused(&self) {} }"),
        ("constants.rs", "define! { const YES: Vote = Vote(1); } const TIMEOUT: Duration = Duration::ZERO;"),
    ] {
        std::fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
        std::fs::write(root.join(name), text).unwrap();
    }
    let file = root.join("protocol/mod.rs");
    let index = CrateIndex::find_crate(&file);
    let hashes = index.hash_reachable_items(&file, quote!(read_code(self.unused)), quote!());
    let expected = [
        "<Vote as From<u8>>::from",
        "Vote::check",
        "YES",
        "decode",
        "define",
        "read_code",
        "yes",
    ];
    assert_eq!(Vec::from_iter(hashes.into_keys()), expected);
}

#[test]
fn an_edit_that_selects_other_code_changes_a_hash_that_both_builds_have() {
    let hash_source = |source: String| {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().canonicalize().unwrap().join("lib.rs");
        std::fs::write(&file, source).unwrap();
        let index = CrateIndex::find_crate(&file);
        index.hash_reachable_items(&file, quote!(read()), quote!())
    };
    let modules = "mod a { fn get() { 1 } } mod b { fn get() { 2 } }";
    for (common, old, new) in [
        (
            "fn read() { a::get() - b::get() }",
            modules,
            "mod a { fn get() { 2 } } mod b { fn get() { 1 } }",
        ),
        (
            modules,
            "use a::get; fn read() { get() }",
            "use b::get; fn read() { get() }",
        ),
        (
            "trait T { fn get(&self) {} } fn read() { S.get() }",
            "impl T for S {}",
            "impl T for S { fn get(&self) { 1 } }",
        ),
        (
            r#"fn read() { format!("{CODE}") }"#,
            "const CODE: u8 = 1;",
            "const CODE: u8 = 2;",
        ),
    ] {
        let [previous, current] = [old, new].map(|text| hash_source(format!("{common} {text}")));
        assert!(
            previous
                .iter()
                .any(|(name, hash)| current.get(name).is_some_and(|other| other != hash)),
            "{new}"
        );
    }
}

/// Returns the hashes that `read(self.policy)` reaches in the crate `app` of `files`.
fn hash_files(files: &[(&str, &str)]) -> BTreeMap<String, u32> {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    for (name, text) in files {
        std::fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
        std::fs::write(root.join(name), text).unwrap();
    }
    let file = root.join("app/src/lib.rs");
    CrateIndex::find_crate(&file).hash_reachable_items(&file, quote!(read(self.policy)), quote!())
}

#[test]
fn the_type_of_a_field_counts_by_its_reached_methods() {
    let [original, equal, edited] = ["Policy", "Rule", "Quorum"].map(|name| {
        let source = "struct Policy; struct Rule; struct Quorum;
            impl Policy { fn check(&self) { Policy == 1 } }
            impl Rule { fn check(&self) { Rule == 1 } }
            impl Quorum { fn check(&self) { Quorum == 2 } }
            fn read() { value.check() }
            choreography! { role A { durable policy: Cell<TYPE> } }";
        let hashes = hash_files(&[("app/src/lib.rs", &source.replace("TYPE", name))]);
        hashes[&format!("methods of {name} in policy")]
    });
    assert_eq!(original, equal);
    assert_ne!(original, edited);
}

#[test]
fn a_migration_counts_only_if_the_code_reaches_its_source_type() {
    for (code, expected) in [("u64::from(1)", false), ("Policy::from(PolicyV1)", true)] {
        let source = "struct PolicyV1; #[pavane(migrate_from = PolicyV1)] struct Policy;
            impl From<PolicyV1> for Policy { fn from(_: PolicyV1) -> Self { Self } }
            fn read() { CODE }
            choreography! { role A { durable policy: Cell<Policy> } }";
        let hashes = hash_files(&[("app/src/lib.rs", &source.replace("CODE", code))]);
        assert_eq!(
            hashes.keys().any(|name| name.contains("PolicyV1")),
            expected,
            "{code}"
        );
    }
}

const FEATURE_READER: &str = "pub fn read() { cfg!(feature = \"strict\") }";

#[test]
fn a_feature_counts_if_it_selects_reached_code() {
    for (source, expected) in [
        (FEATURE_READER, true),
        ("fn read() { CFG return 1; }", true),
        ("CFG fn read() {}", true),
        ("CFG mod strict { fn read() {} }", true),
        ("CFG use strict::read;", true),
        (
            "fn read() { Vote == 1 } struct Vote; CFG impl PartialEq for Vote { fn eq() {} }",
            true,
        ),
        (
            "CFG mod strict { fn check() {} } fn read() { feature = \"strict\" }",
            false,
        ),
    ] {
        let source = source.replace("CFG", "#[cfg(not(feature = \"strict\"))]");
        let hashes = hash_files(&[("app/src/lib.rs", &source)]);
        assert_eq!(hashes.contains_key("feature strict"), expected, "{source}");
    }
}

#[test]
fn an_included_file_counts_by_its_contents() {
    let source = "fn read() { CODES } const CODES: &str = include_str!(\"../codes.txt\");";
    let [previous, current] = ["1", "2"].map(|text| {
        hash_files(&[("app/src/lib.rs", source), ("app/codes.txt", text)])["file ../codes.txt"]
    });
    assert_ne!(previous, current);
}

/// An open bug. It is expected to fail: `cfg!` tests only the features of the crate that is compiled.
#[test]
#[should_panic(expected = "no hash covers the feature of `codes`")]
fn a_feature_of_a_dependency_counts_if_it_selects_reached_code() {
    let hashes = hash_files(&[
        ("app/Cargo.toml", "[dependencies]\ncodes.path = '../codes'"),
        ("app/src/lib.rs", "use codes::read;"),
        ("codes/Cargo.toml", ""),
        ("codes/src/lib.rs", FEATURE_READER),
    ]);
    assert!(hashes.contains_key("read"));
    assert!(
        hashes.keys().any(|name| name.starts_with(FEATURE_PREFIX)),
        "no hash covers the feature of `codes`"
    );
}
