//! The description of a projection: who learns of each choice, what frames hold, and fingerprints.

use crate::{compile_source, wrap_body};
use serde_json::{Value, json};

fn project_body(body: &str) -> Value {
    let compilation = compile_source(&wrap_body(body));
    assert!(
        compilation.diagnostics.is_empty(),
        "{:?}",
        compilation.diagnostics
    );
    compilation.projection
}

fn get_program(projection: &Value, role_index: usize) -> &str {
    projection["roles"][role_index]["program"].as_str().unwrap()
}

#[test]
fn choices_list_who_learns_of_each_arm_and_how() {
    let projection = project_body(
        "let late: C = a.(member);
         if a.(ready) { a.(1) -> b._: u32; a.(1) -> late._: u32; c.{ first(); } } else { a.(2) -> b._: u32; }",
    );
    let describe =
        |name: &str, role: &str, by: &str| json!({ "name": name, "role": role, "by": by });
    let expected = json!([{
        "procedure": "run", "line": 3, "text": "if a.(ready)", "decider": "a",
        "arms": [
            { "text": "true", "informed": [describe("b", "B", "message"), describe("c", "C", "label"), describe("late", "C", "start")] },
            { "text": "false", "informed": [describe("b", "B", "message"), describe("c", "C", "label")] },
        ],
    }]);
    assert_eq!(projection["choices"], expected);
}

#[test]
fn a_request_with_a_reply_in_each_arm_costs_no_extra_message() {
    let projection = project_body(
        "let server: B = a.(member);
         a.(1) -> server.x: u32;
         wait server.(self.is_ready);
         match server.(x) {
             0 => { server.(()) -> a._: () timeout (DELAY) else { return; } }
             _ => { server.(x) -> a.y: u32 timeout (DELAY) else { return; } a.{ keep(y); } }
         }",
    );
    let counts = ["label_count", "activation_count", "binding_count"]
        .map(|key| &projection["procedures"][0][key]);
    assert_eq!(counts, [0, 0, 0]);
}

#[test]
fn arms_with_identical_choices_of_another_name_cost_no_label() {
    let arm = "while b.(self.is_busy) { if c.(x) { b.{ count(); } } }";
    let count_labels = |body: &str| project_body(body)["procedures"][0]["label_count"].clone();
    assert_eq!(
        count_labels(&format!("if a.(ready) {{ {arm} }} else {{ {arm} }}")),
        count_labels(arm)
    );
}

#[test]
fn an_identical_return_moves_before_the_branch_unless_the_initiator_would_then_block() {
    let count_labels = |statement: &str| {
        let source = format!(
            "protocol P; role A {{}} procedure run() -> u32 at a: A with b: A {{
                 let c: A = a.(member);
                 if b.(x) {{ {statement} return a.(1); }} else {{ return a.(1); }}
             }}"
        );
        let projection = compile_source(&source).projection;
        let program = get_program(&projection, 0).to_owned();
        let initiator = program.split("run at b").next().unwrap();
        (
            initiator.matches("on label").count(),
            initiator.matches("return a.(1)").count(),
        )
    };
    assert_eq!(count_labels("b.{ commit(); }"), (0, 1));
    assert_eq!(count_labels("c.(1) -> b._: u32;"), (2, 2));
}

#[test]
fn a_program_shows_its_steps_and_holds_only_live_values() {
    let projection = project_body(
        "a.(1) -> b.used_once: u32;
         let kept: u32 = b.(used_once);
         while b.(self.is_busy) { sleep b.(DELAY); }
         b.(kept) -> a._: u32;",
    );
    let expected = "\
run at b
  state Start(name a)
    on continue
      end step in Receive1
  state Receive1(name a)
    on used_once#0 from a
      let kept = b.(used_once)
      go to join 5
  state Sleep2(kept, name a)
    on timeout
      go to join 5
  join 5
    while b.(self.is_busy)
      true =>
        sleep b.(DELAY)
        start timeout
        end step in Sleep2
      false =>
    send _#0 to a
    end frame
";
    assert_eq!(get_program(&projection, 1), expected);
}

#[test]
fn a_binding_travels_only_towards_its_use() {
    let projection = project_body(
        "let last: C = a.(member); a.(1) -> b._: u32; a.(1) -> c._: u32; c.(1) -> last._: u32;",
    );
    let program = get_program(&projection, 0);
    assert!(program.contains("send _#0 to b\n"), "{program}");
    assert!(
        program.contains("send _#0 (with name last) to c\n"),
        "{program}"
    );
}

#[test]
fn the_diagram_nests_choices_and_loops_and_dots_labels() {
    let projection =
        project_body("while a.(x < 3) { a.(1) -> b.item: u32; if b.(y) { b.{ count(); } } }");
    let expected = "\
sequenceDiagram
    participant A_a as a: A
    participant B_b as b: B
    participant C_c as c: C
    Note over A_a: procedure run
    loop
        alt while a.(x #60; 3) =#62; true
            A_a->>B_b: item
        else false
            A_a-->>B_b: label
            Note over A_a: break
        end
    end
";
    assert_eq!(projection["mermaid"], expected);
}

#[test]
fn a_fingerprint_covers_points_and_types_but_not_formatting() {
    let get_fingerprint = |body: &str| project_body(body)["procedures"][0]["fingerprint"].clone();
    let original =
        get_fingerprint("a.(1) -> b.x: u32; if b.(x > 0) { yield b; } b.(x) -> a._: u32;");
    // Stored frames carry this value, so a change to the compiler must not alter it by accident.
    assert_eq!(original, "403e45a90aad4c49");
    for equivalent in [
        "\n\n// comment\na.(1) -> b.x: u32;\nif b.(x > 0) {\nyield b;\n}\nb.(x) -> a._: u32;",
        "emit a.(7); a.(1)->b.x:u32; if b.(x>0) { /** Pauses. */ yield b; } else {} b.(x) -> a._: u32;",
    ] {
        assert_eq!(get_fingerprint(equivalent), original, "{equivalent}");
    }
    for changed in [
        "a.(1) -> b.x: u64; if b.(x > 0) { yield b; } b.(x) -> a._: u32;",
        "a.(1) -> b.x: u32; if b.(x > 0) {} else { yield b; } b.(x) -> a._: u32;",
        "a.(1) -> b.x: u32; if b.(x > 0) { yield b; } b.(0) -> a._: u32;",
        "a.(1) -> b.x: u32; if b.(x > 0) { yield b; } b.(x) -> c._: u32;",
        "a.(1) -> b.x: u32; if b.(x > 0) { yield b; yield b; } b.(x) -> a._: u32;",
    ] {
        assert_ne!(get_fingerprint(changed), original, "{changed}");
    }
}

#[test]
fn a_fingerprint_covers_the_code_that_gives_a_label_message_or_frame_its_meaning() {
    let original = "let mut ok: bool = a.(vote());
        a.{ ok &= is_open(); }
        a.(from) -> b.debit: u32; a.(to) -> b.credit: u32 when (is_new) timeout (SHORT) else { return; }
        b.{ transfer(debit, credit); }
        if a.(ok) { b.{ commit(1); } } else { b.{ abort(); } }
        match a.(kind) { 1 if urgent => { c.{ first(); } } _ => { c.{ second(); } } }
        let g: [C] = a.(members);
        g.(ready) -> a.votes: bool until any(true);
        scope a.(is_leader) { wait a.(is_synced); }
        call other::settle(left, right) at a;
        spawn other::audit() at a;";
    let get_fingerprint = |body: &str| project_body(body)["procedures"][0]["fingerprint"].clone();
    let expected = get_fingerprint(original);
    for (old, new, is_compatible) in [
        (
            "a.(ok) { b.{ commit(1); } } else { b.{ abort(); } }",
            "a.(!ok) { b.{ abort(); } } else { b.{ commit(1); } }",
            false,
        ),
        (
            "commit(1); } } else { b.{ abort();",
            "abort(); } } else { b.{ commit(1);",
            false,
        ),
        ("(vote())", "(!vote())", false),
        ("ok &=", "ok ^=", false),
        (
            "(from) -> b.debit: u32; a.(to)",
            "(to) -> b.debit: u32; a.(from)",
            false,
        ),
        ("is_new", "!is_new", false),
        ("1 if", "2 if", false),
        ("urgent", "!urgent", false),
        ("members", "others", false),
        ("any(true)", "any(false)", false),
        ("any(true)", "majority(true)", false),
        ("is_leader", "is_follower", false),
        ("is_synced", "is_written", false),
        ("left, right", "right, left", false),
        ("settle", "refund", false),
        ("audit", "purge", false),
        ("commit(1)", "commit(\n1, // One.\n)", true),
        ("SHORT", "LONG", true),
        ("transfer(", "transfer_checked(", true),
    ] {
        assert!(original.contains(old), "{old}");
        let fingerprint = get_fingerprint(&original.replace(old, new));
        assert_eq!(fingerprint == expected, is_compatible, "{new}");
    }
}

#[test]
fn every_identifier_in_a_repetition_keeps_its_variable_in_the_frame() {
    // Stored frames of earlier versions hold `owner`, although the code only names a field.
    let projection =
        project_body("let owner: u32 = a.(1); yield a; a.{ keep(vec![Slot { owner: 0 }; 2]); }");
    assert!(get_program(&projection, 0).contains("Yield1(owner)"));
}

#[test]
fn a_fingerprint_distinguishes_exchanged_blocks() {
    let get_fingerprint = |body: &str| project_body(body)["procedures"][0]["fingerprint"].clone();
    for template in [
        "a.{ FIRST; } yield a; a.{ SECOND; }",
        // The condition is unchanged if the body of its method is inverted.
        "if a.(self.decide()) { b.{ FIRST; } } else { b.{ SECOND; } }",
    ] {
        let fill_template =
            |first, second| template.replace("FIRST", first).replace("SECOND", second);
        assert_ne!(
            get_fingerprint(&fill_template("self.debit()", "self.credit()")),
            get_fingerprint(&fill_template("self.credit()", "self.debit()")),
            "{template}"
        );
    }
}
