//! Requires the programs to use every form in the compiler's syntax tree.
//!
//! A form is a field with one of its values, such as `Send.guard = Some`. The expected forms come
//! from the source of `ast.rs`, so a new statement kind or clause fails the test until it is generated.

use super::{emit_extended_choreography, print_extended_program};
use pavane_compiler::{diagnostic::Diagnostics, parse::parse_choreography};
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use std::collections::{BTreeMap, BTreeSet};
use syn::{Fields, Item};

/// The number of seeds within which every form must occur.
const SEED_LIMIT: u64 = 1_000;

/// The choreographies that are part of every program.
const SHARED_SOURCES: [&str; 4] = [
    include_str!("../peer.rs"),
    include_str!("../replication.rs"),
    include_str!("../services.rs"),
    include_str!("../storage.rs"),
];

fn list_declared_forms(source: &str) -> BTreeSet<String> {
    let mut owners = Vec::<(String, Fields)>::new();
    let mut values = BTreeMap::<String, Vec<String>>::from([
        ("Option".into(), vec!["Some".into(), "None".into()]),
        ("bool".into(), vec!["true".into(), "false".into()]),
        ("Vec".into(), vec!["[..]".into()]),
    ]);
    for item in syn::parse_file(source).unwrap().items {
        match item {
            Item::Struct(item) => owners.push((item.ident.to_string(), item.fields)),
            Item::Enum(item) => {
                for variant in item.variants {
                    let name = variant.ident.to_string();
                    values
                        .entry(item.ident.to_string())
                        .or_default()
                        .push(name.clone());
                    owners.push((name, variant.fields));
                }
            }
            _ => {}
        }
    }
    let mut forms = BTreeSet::new();
    for (owner, fields) in &owners {
        for (field, member) in fields.iter().zip(fields.members()) {
            let type_name = field.ty.to_token_stream().into_iter().next().unwrap();
            for value in values.get(&type_name.to_string()).into_iter().flatten() {
                forms.insert(format!("{owner}.{} = {value}", member.to_token_stream()));
            }
        }
    }
    forms
}

fn is_punctuation(token: &TokenTree, expected: char) -> bool {
    matches!(token, TokenTree::Punct(punctuation) if punctuation.as_char() == expected)
}

/// Removes the forms that occur in `tokens`, the `Debug` text of a syntax tree.
fn remove_printed_forms(tokens: &[TokenTree], forms: &mut BTreeSet<String>) {
    for (index, token) in tokens.iter().enumerate() {
        let TokenTree::Group(group) = token else {
            continue;
        };
        let owner = match &tokens[..index] {
            // Only the types of `syn` print a path, such as `Expr::If`.
            [.., first, second, _] if is_punctuation(first, ':') && is_punctuation(second, ':') => {
                continue;
            }
            preceding => preceding
                .last()
                .map(TokenTree::to_string)
                .unwrap_or_default(),
        };
        let contents = Vec::from_iter(group.stream());
        for (position, field) in contents
            .split(|token| is_punctuation(token, ','))
            .enumerate()
        {
            let (name, value) = match field {
                [name, colon, value, ..] if is_punctuation(colon, ':') => (name.to_string(), value),
                [value, ..] => (position.to_string(), value),
                [] => continue,
            };
            let value = match value {
                TokenTree::Group(list)
                    if list.delimiter() == Delimiter::Bracket && !list.stream().is_empty() =>
                {
                    "[..]".into()
                }
                other => other.to_string(),
            };
            forms.remove(&format!("{owner}.{name} = {value}"));
        }
        remove_printed_forms(&contents, forms);
    }
}

fn remove_used_forms(choreography: TokenStream, forms: &mut BTreeSet<String>) {
    let tree = parse_choreography(choreography, &mut Diagnostics::default()).unwrap();
    let tokens: TokenStream = format!("{tree:?}").parse().unwrap();
    remove_printed_forms(&Vec::from_iter(tokens), forms);
}

#[test]
fn programs_use_every_form_of_the_syntax_tree() {
    let mut forms = list_declared_forms(include_str!("../../../pavane-compiler/src/ast.rs"));
    for form in [
        "Statement.kind = Defer",
        "Procedure.limit = Some",
        "Break.0 = None",
    ] {
        assert!(forms.contains(form), "`{form}` is not among {forms:?}");
    }
    // `use requests` only moves the struct of a request to another crate. No projection reads it.
    assert!(forms.remove("Choreography.request_module = Some"));
    for source in SHARED_SOURCES {
        for item in syn::parse_file(source).unwrap().items {
            if let Item::Macro(item) = item {
                remove_used_forms(item.mac.tokens, &mut forms);
            }
        }
    }
    for seed in 0..SEED_LIMIT {
        let mut remaining = forms.clone();
        remove_used_forms(
            print_extended_program(seed).parse().unwrap(),
            &mut remaining,
        );
        if remaining != forms && emit_extended_choreography(seed).is_some() {
            forms = remaining;
        }
        if forms.is_empty() {
            return;
        }
    }
    panic!("no valid program of {SEED_LIMIT} seeds uses {forms:#?}");
}

#[test]
fn tested_endings_share_a_return_and_a_refusal_and_time_out_early_in_a_loop() {
    let programs = Vec::from_iter(
        crate::source::TESTED_ENDING_SEEDS
            .filter(|&seed| emit_extended_choreography(seed).is_some())
            .map(print_extended_program),
    );
    for keyword in ["return n0", "refuse n0"] {
        let is_shared = |program: &String| {
            let mut results = program.lines().rev().filter(|line| line.contains(keyword));
            results
                .next()
                .is_some_and(|last| results.next() == Some(last))
        };
        assert!(programs.iter().any(is_shared), "no arms share `{keyword}`");
    }
    let has_timed_loop = |program: &String| {
        let compilation =
            pavane_compiler::compile_choreography(program.parse().unwrap(), Default::default());
        ["loop {", "while "]
            .iter()
            .any(|keyword| program.contains(keyword))
            && compilation.projection.to_string().contains("early timeout")
    };
    assert!(programs.iter().any(has_timed_loop));
}
