//! Each fixture marks the lines that must be reported with `//~ text of the message`.

use crate::{compile_source, wrap_body};
use pavane_compiler::diagnostic::Severity;
use proc_macro2::{TokenStream, TokenTree};

pub const FIXTURES: [&str; 11] = [
    include_str!("fixtures/marks.pavane"),
    include_str!("fixtures/attributes.pavane"),
    include_str!("fixtures/patterns.pavane"),
    include_str!("fixtures/timeouts.pavane"),
    include_str!("fixtures/syntax.pavane"),
    include_str!("fixtures/items.pavane"),
    include_str!("fixtures/locations.pavane"),
    include_str!("fixtures/control.pavane"),
    include_str!("fixtures/groups.pavane"),
    include_str!("fixtures/calls.pavane"),
    include_str!("fixtures/frames.pavane"),
];

#[test]
fn fixtures_report_exactly_their_marked_lines() {
    for source in FIXTURES {
        let mut diagnostics = compile_source(source).diagnostics;
        let title = source.lines().next().unwrap();
        for (line, text) in (1..).zip(source.lines()) {
            for expected in text.split("//~").skip(1).map(str::trim) {
                let index = diagnostics.iter().position(|diagnostic| {
                    diagnostic.get_line() == line && diagnostic.to_string().contains(expected)
                });
                let index = index.unwrap_or_else(|| {
                    panic!("{title}: line {line} lacks `{expected}` in {diagnostics:#?}")
                });
                diagnostics.remove(index);
            }
        }
        let unexpected = diagnostics
            .iter()
            .map(|diagnostic| (diagnostic.get_line(), &diagnostic.message));
        assert_eq!(Vec::from_iter(unexpected), [], "{title}");
    }
}

#[test]
fn a_use_item_takes_no_attribute() {
    let source =
        "protocol P; /** Documented. */ use role x::A; #[cfg(test)] use protocol x::Other;";
    let diagnostics = compile_source(source).diagnostics;
    let messages = Vec::from_iter(diagnostics.iter().map(|item| &item.message));
    assert_eq!(
        messages,
        ["the attribute `#[cfg(test)]` does not apply to a `use` item"]
    );
}

#[test]
fn a_warning_does_not_stop_the_projection() {
    let compilation = compile_source(&wrap_body(
        "let g: [C] = a.(all); g.(1) -> a.xs: u32 until majority; a.(2) -> g._: u32;",
    ));
    assert_eq!(
        Vec::from_iter(compilation.diagnostics.iter().map(|item| item.severity)),
        [Severity::Warning]
    );
    assert_eq!(compilation.projection["procedures"][0]["name"], "run");
}

#[test]
fn a_predicate_reads_only_the_replies_and_the_frame() {
    for (gather, expected) in [
        ("u32 until (xs.len() > self.limit)", "cannot read `self`"),
        (
            "u32 until (is_quorum(&xs, context))",
            "cannot read `context`",
        ),
        ("u32 until (is_quorum!(xs => self))", "cannot read `self`"),
        ("join () until (xs.is_met())", "takes no predicate"),
    ] {
        let source = wrap_body(&format!("let g: [C] = a.(all); g.(1) -> a.xs: {gather};"));
        let diagnostics = compile_source(&source).diagnostics;
        assert!(
            diagnostics
                .iter()
                .any(|item| item.message.contains(expected)),
            "{gather}"
        );
    }
}

fn collect_lines(tokens: TokenStream, name: &str, lines: &mut Vec<usize>) {
    for token in tokens {
        match token {
            TokenTree::Group(group) => collect_lines(group.stream(), name, lines),
            TokenTree::Ident(ident) if ident == name => lines.push(ident.span().start().line),
            _ => {}
        }
    }
}

#[test]
fn local_code_and_types_keep_their_lines_for_rustc() {
    let source =
        wrap_body("a.(first()) -> b.x: Second;\nwait b.(matches!(x, Third) && fourth(x));");
    let items = compile_source(&source).items;
    for (name, expected) in [("first", 2), ("Second", 2), ("Third", 3), ("fourth", 3)] {
        let mut lines = Vec::new();
        collect_lines(items.clone(), name, &mut lines);
        lines.dedup();
        assert_eq!(lines, [expected], "{name}");
    }
}
