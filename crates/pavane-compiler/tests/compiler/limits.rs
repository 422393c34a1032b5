//! Inputs at and past each stated limit.

use crate::{compile_source, wrap_body};
use pavane_compiler::MAX_PART_COUNT;
use pavane_compiler::parse::{MAX_EXPRESSION_DEPTH, MAX_NESTING_DEPTH};

/// Compiles on a stack of the size that rustc gives a macro, and returns the messages.
fn list_messages(body: String) -> Vec<String> {
    let compile = move || {
        let diagnostics = compile_source(&wrap_body(&body)).diagnostics;
        diagnostics
            .into_iter()
            .map(|diagnostic| diagnostic.message)
            .collect()
    };
    std::thread::Builder::new()
        .stack_size(8 << 20)
        .spawn(compile)
        .unwrap()
        .join()
        .unwrap()
}

#[track_caller]
fn assert_refused(body: String, expected: &str) {
    let messages = list_messages(body);
    assert!(
        messages
            .first()
            .is_some_and(|message| message.contains(expected)),
        "{messages:?}"
    );
}

fn nest_blocks(opening: &str, depth: usize) -> String {
    format!(
        "{} a.(1) -> b._: u32; {}",
        opening.repeat(depth),
        "}".repeat(depth)
    )
}

#[test]
fn blocks_nest_up_to_the_limit() {
    for opening in ["if a.(x) {", "while b.(x) {"] {
        assert_eq!(
            list_messages(nest_blocks(opening, MAX_NESTING_DEPTH - 2)),
            [""; 0]
        );
        assert_refused(
            nest_blocks(opening, MAX_NESTING_DEPTH),
            "nested more than 64 deep",
        );
    }
    assert_refused(nest_blocks("loop {", 5_000), "nested more than 64 deep");
    assert_refused(
        "if a.(x) {} else ".repeat(MAX_NESTING_DEPTH + 1) + "if a.(x) {}",
        "chained operations",
    );
}

#[test]
fn chains_without_brackets_are_bounded() {
    for link in [
        "!",
        "- ",
        "& ",
        "x + ",
        "x = ",
        "x.f() + ",
        "|x, y| ",
        "|| ",
        "return ",
        "if x {} else ",
        "x > ",
        "x as u8 + ",
    ] {
        let create_body = |count| format!("a.{{ let _ = || {} {{ x }}; }}", link.repeat(count));
        assert_refused(create_body(5_000), "chained operations");
        let messages = list_messages(create_body(MAX_EXPRESSION_DEPTH / 4));
        assert!(
            messages
                .iter()
                .all(|message| !message.contains("chained operations")),
            "{link}"
        );
    }
    let create_type = |count| {
        format!(
            "a.(x) -> b._: {}u8{};",
            "Pair<u8, ".repeat(count),
            ">".repeat(count)
        )
    };
    assert_eq!(
        list_messages(create_type(MAX_EXPRESSION_DEPTH - 10)),
        [""; 0]
    );
    assert_refused(create_type(5_000), "chained operations");
}

#[test]
fn long_flat_code_is_not_mistaken_for_nesting() {
    for body in [
        format!("a.{{ match x {{ {} }} }}", "1 | 2 => x < y,".repeat(2_000)),
        format!(
            "a.{{ struct S {{ {} }} }}",
            "field: Vec<Option<u8>>,".repeat(2_000)
        ),
        format!("a.([{}]);", "-x.y(),".repeat(2_000)),
        "/// A comment.\n".repeat(2_000) + &"if a.(x) {} 'label: while a.(x) {}".repeat(500),
    ] {
        assert_eq!(list_messages(body), [""; 0]);
    }
}

#[test]
fn the_number_of_names_is_bounded() {
    let create_body = |count| "let n: C = a.(member); a.(1) -> n._: u32;".repeat(count);
    assert_eq!(list_messages(create_body(MAX_PART_COUNT - 3)), [""; 0]);
    assert_refused(create_body(MAX_PART_COUNT - 2), "more than 256 names");
}

#[test]
fn more_bindings_than_rounds_are_added_together() {
    // Each `n` needs a binding message that brings it the later `m`.
    let pair =
        "let n: C = a.(member); a.(1) -> n._: u32; let m: C = a.(member); n.(1) -> m._: u32;";
    let compilation = compile_source(&wrap_body(&pair.repeat(80)));
    assert_eq!(compilation.projection["procedures"][0]["binding_count"], 80);
}

#[test]
fn the_product_of_names_and_statements_is_bounded() {
    let names = "let n: C = a.(member); a.(1) -> n._: u32;".repeat(250);
    let body = names + &"a.(1) -> b._: u32;".repeat(7_000);
    assert_refused(body, "takes more than 3000000 steps");
}

#[test]
fn the_product_of_live_variables_and_statements_is_bounded() {
    let repeat_line = |line: &str| {
        String::from_iter((0..2_000).map(|index| line.replace('#', &index.to_string())))
    };
    let body = repeat_line("a.(1) -> b.x#: u32;") + &repeat_line("emit b.(x#);");
    assert_refused(body, "takes more than 3000000 steps");
}
