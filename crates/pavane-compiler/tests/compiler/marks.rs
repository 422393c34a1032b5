//! The variants that marks give a procedure, and the edits that need no mark.

use crate::compile_source;

const BODY: [&str; 9] = [
    "let mut total: u32 = a.(0);",
    "a.{ self.begin(total); }",
    "a.(total) -> b.x: u32;",
    "if b.(x > 0) {",
    "b.{ self.commit(x); }",
    "} else { b.{ self.abort(); } }",
    "b.(x) -> a.y: u32;",
    "a.{ self.end(y); }",
    "a.{ total += y; }",
];

fn wrap_versions(body: &str) -> String {
    format!(
        "#[version(3)] protocol P; role A {{}} role B {{}} procedure other() at a: A {{ yield a; }}
         procedure run() at a: A with b: B {{\n{body}\n}}"
    )
}

/// Lists the values of the field `name` in each emitted `ProcedureInfo` of `run`.
fn list_values(body: &str, name: &str) -> Vec<String> {
    let compilation = compile_source(&wrap_versions(body));
    assert!(
        compilation.diagnostics.is_empty(),
        "{body}: {:?}",
        compilation.diagnostics
    );
    let text = compilation.items.to_string();
    assert_eq!(text.matches("name : \"other\"").count(), 1);
    let get_value = |info: &str| {
        let value = info.split_once(&format!(", {name} : ")).unwrap().1;
        value.split_once(' ').unwrap().0.to_owned()
    };
    text.split("name : \"run\"")
        .skip(1)
        .map(get_value)
        .collect()
}

#[test]
fn each_variant_has_the_fingerprint_of_the_source_without_the_other_versions() {
    let (base, first, second) = (BODY.join("\n"), "a.(1) -> b._: u8;", "yield b;");
    let marked = format!("{base} #[until(3)] {first} #[since(2)] {{ {second} }}");
    let expected = [
        format!("{base} {first}"),
        format!("{base} {first} {second}"),
        format!("{base} {second}"),
    ];
    let expected = expected
        .map(|body| list_values(&body, "fingerprint"))
        .concat();
    assert_eq!(list_values(&marked, "fingerprint"), expected);
    let unaffected = format!("{base} #[since(3)] {second}");
    assert_eq!(list_values(&unaffected, "fingerprint").len(), 2);
}

#[test]
fn log_line_changes_no_fingerprint() {
    let expected = list_values(&BODY.join("\n"), "fingerprint");
    let mut edits = Vec::new();
    for (index, line) in [
        (1, "a.{ tracing::info!(total, \"started\"); }"),
        (3, "b.(eprintln!(\"{x}\"));"),
        (4, "b.{ log::debug!(\"{}\", self.name); }"),
        (9, "a.{ println!(\"{y} {total}\") }"),
    ] {
        let mut lines = BODY.to_vec();
        lines.insert(index, line);
        edits.push(lines.join("\n"));
    }
    for (old, new) in [
        (
            "self.commit(x);",
            "warn!(\"committing {x}\"); self.commit(x);",
        ),
        ("self.end(y);", "self.end(y); info!(\"{total}\");"),
        ("a.(total) ->", "a.{ debug!(\"sending\"); total } ->"),
    ] {
        edits.push(BODY.join("\n").replace(old, new));
    }
    // The last edit adds braces, which count.
    let with_braces = BODY.join("\n").replace("a.(total) ->", "a.{ total } ->");
    assert_eq!(
        list_values(&edits.pop().unwrap(), "fingerprint"),
        list_values(&with_braces, "fingerprint")
    );
    for edit in edits {
        assert_eq!(list_values(&edit, "fingerprint"), expected, "{edit}");
        assert_ne!(
            list_values(&edit, "previous_fingerprint"),
            expected,
            "{edit}"
        );
    }
}

#[test]
fn log_line_that_changes_a_frame_changes_the_fingerprint() {
    let edit = format!("{} yield b; b.{{ info!(\"{{x}}\"); }}", BODY.join("\n"));
    let without_variable = edit.replace("{x}", "");
    assert_ne!(
        list_values(&edit, "fingerprint"),
        list_values(&without_variable, "fingerprint")
    );
}

#[test]
fn invalid_mark_is_reported() {
    for (body, expected) in [
        ("#[since(1)] yield a;", "expected a version from 2"),
        ("#[since(3)] #[until(2)] yield a;", "exists in no version"),
        (
            "#[until(2)] loop { #[since(2)] yield a; }",
            "exists in no version",
        ),
        (
            "#[since(2)] yield a; #[since(pavane = 2)] yield a;",
            "cannot be combined",
        ),
        ("#[inline] yield a;", "takes only `#[since]` and `#[until]`"),
    ] {
        let diagnostics = compile_source(&wrap_versions(body)).diagnostics;
        assert!(
            diagnostics
                .iter()
                .any(|item| item.message.contains(expected)),
            "{body}: {diagnostics:?}"
        );
    }
    for item in [
        "#[since(2)] role A {}",
        "role A { #[since(2)] volatile: u8 }",
    ] {
        let diagnostics = compile_source(&format!("#[version(2)] protocol P; {item}")).diagnostics;
        assert!(
            diagnostics[0]
                .message
                .contains("only a procedure, a statement or"),
            "{item}"
        );
    }
}
