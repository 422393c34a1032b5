//! No receive that the projection inserts lies between two accesses of one step to the role's state.

use crate::compile_source;
use pavane_compiler::Compilation;

const REQUEST_HEADER: &str = "on request run() at a: A { let b: B = a.(member);";
const PROCEDURE_HEADER: &str = "procedure run() at a: A with b: B {";
/// [`PROCEDURE_HEADER`], with a caller that accesses the state before or after its call.
const CALLER_HEADERS: [&str; 2] = [
    "on request start() at a: A { let b: B = a.(member); a.{ read(); } call run() at a with b; }
     procedure run() at a: A with b: B {",
    "on request start() at a: A { let b: B = a.(member); call run() at a with b; a.{ write(); } }
     procedure run() at a: A with b: B {",
];

fn compile_body(header: &str, body: &str) -> Compilation {
    compile_source(&format!(
        "protocol P; role A {{}} role B {{}} role C[] {{}} {header} {body} }}"
    ))
}

/// Returns the text of each state of `a`, with the steps that start from it.
fn list_states(header: &str, body: &str) -> Vec<String> {
    let compilation = compile_body(header, body);
    let diagnostics = &compilation.diagnostics;
    assert!(diagnostics.is_empty(), "{body}: {diagnostics:?}");
    let program = compilation.projection["roles"][0]["program"].as_str();
    let states = program.unwrap().split("\n  state ").skip(1);
    states.map(str::to_owned).collect()
}

/// Requires each step of `a` that has `first` to reach `second` before it can end.
#[track_caller]
fn assert_atomic(header: &str, body: &str, first: &str, second: &str) {
    let states = list_states(header, body);
    let suffixes = states.iter().flat_map(|state| state.split(first).skip(1));
    let suffixes = Vec::from_iter(suffixes);
    assert!(!suffixes.is_empty(), "{body}: {states:#?}");
    for suffix in suffixes {
        let step = suffix.split("end step in Receive").next().unwrap();
        assert!(step.contains(second), "{body}: {states:#?}");
    }
}

#[track_caller]
fn assert_refused(header: &str, body: &str) {
    let diagnostics = compile_body(header, body).diagnostics;
    let texts = Vec::from_iter(diagnostics.iter().map(ToString::to_string));
    assert!(
        matches!(&texts[..], [text] if text.contains("would split the atomic step") && text.contains("`yield a;`")),
        "{body}: {texts:?}"
    );
}

#[test]
fn an_identical_statement_stays_with_the_rest_of_its_step() {
    for (first, text) in [
        ("let x: u32 = a.(self.read());", "self.read()"),
        (
            "let x: u32 = a.(self.read()); a.(1) -> b._: u32;",
            "self.read()",
        ),
        ("let x = a.(parse());", "parse()"),
        ("let x: &str = a.(trim());", "trim()"),
    ] {
        let arms = format!(
            "if b.(c) {{ {first} a.(write(x, self.p)) -> b._: u32; a.{{ finish(1); }} }}
             else {{ {first} a.(write(x, self.q)) -> b._: u32; a.{{ finish(2); }} }}"
        );
        let nested = format!("if b.(d) {{ {arms} }} else {{ {arms} }}");
        for header in [REQUEST_HEADER, PROCEDURE_HEADER] {
            assert_atomic(header, &arms, text, "finish");
            assert_atomic(header, &nested, text, "finish");
        }
    }
}

#[test]
fn a_step_continues_after_the_arm_that_ends_with_an_identical_statement() {
    let body =
        "if b.(c) { a.{ read(); } a.{ write(1); } return; } else { a.{ read(); } } a.{ write(2); }";
    assert_atomic(REQUEST_HEADER, body, "read()", "write(");
}

#[test]
fn an_identical_wait_or_call_stays_behind_the_label() {
    for first in ["wait a.(self.is_free);", "call other::check() at a;"] {
        let body = format!(
            "a.(1) -> b._: u32; if b.(c) {{ {first} a.{{ take(1); }} }} else {{ {first} a.{{ take(2); }} }}"
        );
        let states = list_states(REQUEST_HEADER, &body);
        assert!(states[1].starts_with("Receive"), "{states:#?}");
        assert_eq!(states.concat().matches("on label").count(), 2);
    }
}

#[test]
fn the_same_question_mark_statement_can_begin_both_arms() {
    let first = "let x: u32 = a.(parse())?;";
    let body = format!(
        "a.{{ self.count += 1; }}
         if b.(c) {{ {first} a.{{ keep(x); }} }} else {{ {first} a.{{ keep(x + 1); }} }}"
    );
    assert_atomic(REQUEST_HEADER, &body, "parse()", "is_err");
}

#[test]
fn an_identical_statement_still_moves_if_no_other_step_can_observe_the_label() {
    for first in ["let x: u32 = a.(1);", "a.{ read(); } yield a;"] {
        let body = format!(
            "if b.(c) {{ {first} a.{{ write(1); }} }} else {{ {first} a.{{ write(2); }} }}"
        );
        let states = list_states(REQUEST_HEADER, &body);
        assert!(
            states[0].contains("let x") || states[0].contains("read()"),
            "{states:#?}"
        );
    }
}

#[test]
fn a_send_stays_in_one_step_with_a_later_access() {
    let send = "a.(1) -> b.request: u32;";
    for body in [
        format!("if b.(c) {{ {send} a.{{ write(1); }} }} else {{ {send} a.{{ write(2); }} }}"),
        format!("{send} let c: C = b.(member); a.{{ write(1); }} a.(1) -> c._: u32;"),
    ] {
        assert_atomic(REQUEST_HEADER, &body, "send request", "write(");
    }
}

#[test]
fn a_step_may_end_between_a_request_and_the_binding_that_answers_it() {
    let body = "a.(1) -> b.key: u32; let c: C = b.(find_owner(key)); a.(self.read()) -> c._: u32;";
    assert!(list_states(REQUEST_HEADER, body)[1].contains("on binding"));
}

#[test]
fn a_binding_is_received_after_the_step() {
    for rest in [
        "a.{ write(x); }",
        "b.{ log(); } a.(1) -> b._: u32; let y: u32 = a.(x + 1); a.{ write(y); }",
        "if a.(x > 0) { a.{ write(x); } }",
    ] {
        let body = format!(
            "let x: u32 = a.(self.read()); let c: C = b.(member); {rest} a.(x) -> c._: u32;"
        );
        assert_atomic(REQUEST_HEADER, &body, "self.read()", "write(");
    }
}

#[test]
fn a_label_that_only_an_activation_needs_splits_no_step() {
    for rest in [
        "a.{ write(x); }",
        "a.(check(x))?; a.{ write(x); }",
        "a.{ write(x); } refuse a.(self.describe());",
    ] {
        let body = format!(
            "let c: C = a.(member); let x: u32 = a.(self.read()); if b.(y) {{ c.{{ audit(); }} }} {rest}"
        );
        assert_atomic(REQUEST_HEADER, &body, "self.read()", "write(");
    }
}

#[test]
fn a_split_without_a_repair_is_an_error_until_a_yield_ends_the_step() {
    for (header, template) in [
        // The step uses the binding.
        (
            REQUEST_HEADER,
            "a.{ read(); } YIELD let c: C = b.(member); a.(1) -> c._: u32; a.{ write(); }",
        ),
        // The identical statement can be atomic with the one before or the one after it, but not with both.
        (
            REQUEST_HEADER,
            "a.{ read(); } YIELD if b.(c) { a.{ write(); } a.{ count(); } } else { a.{ write(); } }",
        ),
        // The receiver of a send could react before the rest of the step.
        (
            REQUEST_HEADER,
            "let d: B = a.(member); a.(1) -> d._: u32; YIELD let c: C = b.(member); a.(self.record()) -> c._: u32;",
        ),
        // A result that both arms share cannot move, because `a` must first start `c`.
        (
            "on request run() -> u32 at a: A { let b: B = a.(member);",
            "let c: C = a.(member); let x: u32 = a.(self.read()); YIELD
             if b.(y) { c.{ audit(); } return a.(self.write(x)); } else { return a.(self.write(x)); }",
        ),
        // The receiver of the caller's send takes part only in another call.
        (
            "on request start() at a: A {
                 let b: B = a.(member); let d: B = a.(member); a.(1) -> d._: u32;
                 call run() at a with b; call other::log() at a with d;
             }
             procedure run() at a: A with b: B {",
            "YIELD let c: C = b.(member); a.(self.record()) -> c._: u32; yield a;",
        ),
        // Identical statements that begin with a binding cannot move either.
        (
            REQUEST_HEADER,
            "let x: u32 = a.(self.read()); YIELD
             if b.(y) { let c: C = a.(member); a.(x) -> c._: u32; a.{ write(x); } b.{ log(); } }
             else { let c: C = a.(member); a.(x) -> c._: u32; a.{ write(x); } }",
        ),
        // The next iteration continues the step.
        (
            REQUEST_HEADER,
            "loop { YIELD let c: C = b.(member); a.(self.next) -> c._: u32; }",
        ),
        // So does the caller, before the call and after the return.
        (
            CALLER_HEADERS[0],
            "YIELD let c: C = b.(member); a.(self.read()) -> c._: u32; c.(1) -> a._: u32;",
        ),
        (
            CALLER_HEADERS[1],
            "yield a; a.{ read(); } YIELD let c: C = b.(member); a.(1) -> c._: u32;",
        ),
        // And the statements around a `par`.
        (
            REQUEST_HEADER,
            "a.{ read(); } par { YIELD let c: C = b.(member); a.(self.read()) -> c._: u32; } and { b.{ log(); } }",
        ),
        // A guard belongs to the first step.
        (
            "on condition run at a: A when (self.has_item) { let b: B = a.(member);",
            "YIELD let c: C = b.(member); a.(self.take_item()) -> c._: u32;",
        ),
        // An interruption would skip the send.
        (
            REQUEST_HEADER,
            "within a.(DELAY) { let d: B = a.(member); a.{ debit(); } YIELD let c: C = d.(member); a.(1) -> c._: u32; yield a; }",
        ),
    ] {
        assert_refused(header, &template.replace("YIELD", ""));
        list_states(header, &template.replace("YIELD", "yield a;"));
    }
}

/// Returns the flags that the first participant of the first procedure in `items` exports.
fn get_first_flags(items: &str) -> &str {
    let (_, suffix) = items.split_once("u64 , flags : ").unwrap();
    suffix.split_once(" ,").unwrap().0
}

#[test]
fn a_procedure_exports_which_steps_of_other_callers_it_would_split() {
    let binding = "let c: C = b.(member);";
    for (body, expected_flags) in [
        (
            format!("{binding} a.(self.read()) -> c._: u32; yield a;"),
            0b1_0101,
        ),
        (
            format!("yield a; a.{{ read(); }} {binding} a.(1) -> c._: u32;"),
            0b1_1101_1110,
        ),
        (format!("{binding} a.(1) -> c._: u32;"), 0b1_0100),
        (format!("yield a; {binding} a.(1) -> c._: u32;"), 0),
    ] {
        let items = compile_body(PROCEDURE_HEADER, &body).items.to_string();
        let expected = format!("{expected_flags}u16");
        assert_eq!(get_first_flags(&items), expected, "{body}");
    }
    let call = "call other::run() at a;";
    for (body, expected_flag) in [
        (format!("a.{{ read(); }} {call}"), Some("1u16")),
        (format!("within a.(DELAY) {{ {call} }}"), Some("8u16")),
        (format!("{call} a.{{ write(); }}"), Some("2u16")),
        (
            format!("a.{{ read(); }} {call} a.{{ write(); }}"),
            Some("4u16"),
        ),
        (format!("a.{{ read(); }} yield a; {call}"), None),
    ] {
        let items = compile_body(REQUEST_HEADER, &body).items.to_string();
        let suffix = items.split_once("run :: get_split_info_0 () . has_split (");
        assert_eq!(suffix.map(|(_, text)| &text[..4]), expected_flag, "{body}");
    }
}

#[test]
fn the_step_after_a_round_trip_stays_whole() {
    let body = "a.(1) -> b.key: u32; let c: C = b.(find_owner(key));
        let x: u32 = a.(self.read()); a.(x) -> c._: u32; a.{ write(x); }";
    assert_atomic(REQUEST_HEADER, body, "self.read()", "write(");
}

#[test]
fn identical_branches_of_the_name_do_not_hide_a_split() {
    for (first_arm, second_arm, rest) in [
        ("let y: u32 = a.(add(x))?; a.{ write(y); }", None, ""),
        ("if a.(x > 0) { a.{ write(x); } }", None, ""),
        ("if a.(x == 0) { return; } a.{ write(x); }", None, ""),
        (
            "if a.(x > 0) { a.{ one(); } }",
            Some("if a.(x > 0) { a.{ two(); } }"),
            "a.{ write(x); }",
        ),
        ("par { a.{ write(x); } } and { a.{ count(); } }", None, ""),
    ] {
        let second_arm = second_arm.unwrap_or(first_arm);
        let body = format!(
            "let x: u32 = a.(self.read());
            if b.(z) {{ {first_arm} b.{{ one(); }} }} else {{ {second_arm} b.{{ two(); }} }} {rest}"
        );
        match compile_body(REQUEST_HEADER, &body).diagnostics.is_empty() {
            true => assert_atomic(REQUEST_HEADER, &body, "self.read()", "write("),
            false => assert_refused(REQUEST_HEADER, &body),
        }
    }
}

#[test]
fn nested_choices_and_blocks_that_begin_alike_do_not_hide_a_split() {
    let [first, second, third] =
        ["one", "two", "three"].map(|name| format!("if a.(x > 9) {{ a.{{ {name}(); }} return; }}"));
    let chain = format!("if b.(y) {{ {first} }} else if b.(z) {{ {second} }} else {{ {third} }}");
    for choice in [
        chain.clone(),
        "if b.(y) { par { b.{ one(); } a.{ store(x); } } and { a.{ log(); } } } else { par { b.{ two(); } a.{ store(x); } } and { a.{ log(); } } }".to_owned(),
        format!("if b.(w) {{ if a.(x > 0) {{ {chain} }} else {{ a.{{ one(); }} }} }} else {{ if a.(x > 0) {{ {first} }} else {{ a.{{ two(); }} }} }}"),
        "if b.(y) { par { a.{ store(x); } } and { a.{ one(); } } } else { par { a.{ store(x); } } and { a.{ two(); } } }".to_owned(),
    ] {
        assert_refused(REQUEST_HEADER, &format!("let x: u32 = a.(self.read()); {choice} a.{{ write(x); }}"));
    }
}

#[test]
fn a_choice_that_decides_each_later_access_still_ends_the_step() {
    let body = "let x: u32 = a.(self.read());
        if b.(z) { let y: u32 = a.(add(x))?; a.{ one(y); } } else { let y: u32 = a.(add(x))?; a.{ two(y); } }";
    assert!(list_states(REQUEST_HEADER, body).concat().contains("two("));
}

#[test]
fn a_cleanup_after_a_timeout_and_a_format_string_access_the_state() {
    let rest = "let c: C = b.(member); a.(self.read()) -> c.x: u32; a.{ write(); }";
    for start in [
        "within a.(DELAY) { scope a.(true) { wait a.(false); } cleanup { release(); } return; }",
        r#"let text: String = a.(format!("{self:?}"));"#,
    ] {
        assert_refused(REQUEST_HEADER, &format!("{start} {rest}"));
    }
}

#[test]
fn a_region_of_a_caller_cannot_interrupt_a_step_of_its_callee() {
    let body = "a.{ debit(); } let c: C = b.(member); a.(1) -> c._: u32; c.(()) -> a._: ();";
    for (region, caller) in [
        ("if a.(true)", "call run() at a with b;"),
        ("within a.(DELAY)", "call run() at a with b;"),
        ("scope a.(self.is_open)", "call relay() at a with b;"),
        (
            "within a.(DELAY)",
            "par { call relay() at a with b; } and { a.{ log(); } }",
        ),
    ] {
        let header = format!(
            "on request start() at a: A {{ {region} {{ let b: B = a.(member); {caller} }} }}
            procedure relay() at a: A with b: B {{ yield a; call run() at a with b; }} {PROCEDURE_HEADER}"
        );
        match region.starts_with("if") {
            true => _ = list_states(&header, body),
            false => assert_refused(&header, body),
        }
    }
    let body = format!(
        "within a.(DELAY) {{ let b: B = a.(member); par {{ {body} }} and {{ a.{{ log(); }} }} }}"
    );
    assert_refused("on request run() at a: A {", &body);
}

#[test]
fn a_procedure_exports_the_steps_of_its_blocks_that_a_region_would_interrupt() {
    let block = "yield a; a.{ debit(); } let c: C = b.(member); a.(1) -> c._: u32; yield a;";
    let body = format!("yield a; par {{ {block} }} and {{ b.{{ log(); }} }}");
    let items = compile_body(PROCEDURE_HEADER, &body).items.to_string();
    assert_eq!(get_first_flags(&items), "408u16");
}

/// Without a region, `debit` moves before the label.
const DEBIT_BRANCH: &str =
    "let a: A = b.(member); b.(1) -> a._: u32; let c: C = a.(member); wait b.(is_open);
    if b.(y) { a.{ debit(); } a.(1) -> c._: u32; } else { a.{ debit(); } a.(2) -> c._: u32; }";

#[test]
fn a_merged_statement_stays_with_a_send_that_the_region_of_the_chooser_can_skip() {
    for (header, body) in [
        ("on request run() at b: B {", "within b.(DELAY) { BRANCH }"),
        (
            "on request run() at b: B {",
            "scope b.(is_open) { par { BRANCH } and { b.{ log(); } } }",
        ),
        // The chooser waits for the name that is interrupted.
        (
            "on request run() at d: B {",
            "within d.(DELAY) { let b: B = d.(member); wait d.(is_open); d.(1) -> b._: u32; BRANCH }",
        ),
        (
            "on request start() at b: B { within b.(DELAY) { call relay() at b; } }
            procedure relay() at b: B { call run() at b; } procedure run() at b: B {",
            "BRANCH",
        ),
    ] {
        assert_atomic(
            header,
            &body.replace("BRANCH", DEBIT_BRANCH),
            "debit(",
            "send _",
        );
    }
    let states = list_states("on request run() at b: B {", DEBIT_BRANCH);
    assert_eq!(states.concat().matches("debit(").count(), 1);
}

#[test]
fn a_merged_statement_between_an_access_and_a_send_that_a_region_can_skip_is_an_error() {
    let branch = DEBIT_BRANCH.replace("wait b.", "a.{ read(); } YIELD wait b.");
    let (header, body) = (
        "on request run() at b: B {",
        format!("within b.(DELAY) {{ {branch} }}"),
    );
    assert_refused(header, &body.replace("YIELD", ""));
    assert_atomic(
        header,
        &body.replace("YIELD", "yield a;"),
        "debit(",
        "send _",
    );
}

#[test]
fn identical_jumps_out_of_a_region_do_not_hide_a_split() {
    for region in ["within a.(DELAY)", "scope a.(is_open)"] {
        let body = format!(
            "loop {{ {region} {{
                let b: B = a.(member); a.{{ read(); }} if b.(y) {{ break; }} else {{ b.{{ log(); }} break; }}
            }} }} a.{{ write(); }}"
        );
        assert_refused(REQUEST_HEADER, &body);
        list_states(REQUEST_HEADER, &body.replace("if b.", "yield a; if b."));
    }
    let body = "loop {
        within a.(DELAY) { let b: B = a.(member); a.{ read(); } if b.(y) { break; } else { break; } }
    } a.{ write(); }";
    assert_refused(REQUEST_HEADER, body);
}

#[test]
fn only_the_first_action_in_a_par_decides_whether_a_choice_ends_the_step() {
    let write = "if let Some(y) = a.(x.checked_add(1)) { a.{ write(y); } }";
    let create_par = |block: &str| format!("par {{ {block} }} and {{ b.{{ log(); }} }}");
    let create_body = |first: &str, second: &str| {
        format!("let x: u32 = a.(self.read()); if b.(z) {{ {first} }} else {{ {second} }}")
    };
    for first_arm in [
        create_par(&write.replace("write(y); }", "write(y); } a.{ count(); }")),
        create_par(&format!("let w: u32 = b.(1); b.{{ keep(w); }} {write}")),
        create_par(&create_par(write)),
        format!("par {{ b.(1) -> a._: u32; }} and {{ {write} }}"),
        write.to_owned(),
    ] {
        assert_refused(REQUEST_HEADER, &create_body(&first_arm, &create_par(write)));
    }
    for [first, second] in [
        ["a.{ one(x); }", "a.{ two(x); }"],
        [
            "b.(1) -> a._: u32; a.{ one(x); }",
            "b.(2) -> a._: u32; a.{ one(x); }",
        ],
    ] {
        list_states(
            REQUEST_HEADER,
            &create_body(&create_par(first), &create_par(second)),
        );
    }
}

#[test]
fn identical_bindings_of_the_chooser_do_not_hide_a_split() {
    for rest in ["a.(1) -> c._: u32; a.{ write(x); }", "a.{ write(x, c); }"] {
        let arm = format!("let c: C = b.(member); {rest}");
        let body = format!("let x: u32 = a.(self.read()); if b.(z) {{ {arm} }} else {{ {arm} }}");
        assert_refused(REQUEST_HEADER, &body);
        list_states(REQUEST_HEADER, &body.replacen("b.(member)", "b.(other)", 1));
    }
}

#[test]
fn an_interruption_runs_the_cleanups_of_calls_and_blocks_in_the_step_of_its_else() {
    let rest = "let c: C = b.(member); a.(1) -> c._: u32; a.{ write(); }";
    let create_body = |statement| format!("within a.(DELAY) {{ {statement} }} else {{ {rest} }}");
    for statement in [
        "call other::hold() at a;",
        "par { scope a.(true) { wait a.(false); } cleanup { release(); } } and { yield a; }",
    ] {
        assert_refused(REQUEST_HEADER, &create_body(statement));
    }
    for statement in [
        "call other::hold() at a key (0_u8);",
        "wait a.(false);",
        "par { wait a.(x); } and { wait a.(y); }",
    ] {
        list_states(REQUEST_HEADER, &create_body(statement));
    }
}

#[test]
fn an_argument_that_reads_the_state_is_an_access_before_the_callee() {
    let body = "let c: C = b.(member); a.(1) -> c._: u32; a.{ write(x); }";
    let create_header = |argument| {
        format!(
            "on request start() at a: A {{ let b: B = a.(member); call run({argument}) at a with b; }}
            procedure run(x: u32) at a: A with b: B {{"
        )
    };
    assert_refused(&create_header("self.read()"), body);
    list_states(&create_header("1"), body);
    let items = compile_body(REQUEST_HEADER, "call other::run(self.read()) at a;").items;
    assert!(items.to_string().contains("has_split (1u16)"));
}

#[test]
fn a_send_to_the_other_participant_is_an_access_before_the_binding_of_a_third_name() {
    let create_body = |binder| {
        format!(
            "let d: B = a.(member); let c: C = {binder}.(member); a.(self.read()) -> c._: u32; yield a;"
        )
    };
    let start = "on request start() at a: A { let b: B = a.(member); a.(1) -> b._: u32;";
    let callee_header = format!("{start} call run() at a with b; }} {PROCEDURE_HEADER}");
    let create_par = |binder| format!("par {{ {} }} and {{ b.{{ log(); }} }}", create_body(binder));
    assert_refused(&callee_header, &create_body("d"));
    assert_refused(start, &create_par("d"));
    list_states(&callee_header, &create_body("b"));
    list_states(start, &create_par("b"));
}

#[test]
fn a_later_block_that_overtakes_a_binding_is_an_earlier_access() {
    let first = "let c: C = b.(member); a.(1) -> c._: u32;";
    for (rest, second, after, is_refused) in [
        ("", "let x: u32 = a.(self.read());", "a.{ write(x); }", true),
        ("a.{ debit(); }", "a.{ credit(); }", "", true),
        (
            "",
            "let d: B = a.(member); a.(1) -> d._: u32;",
            "a.{ write(); }",
            true,
        ),
        ("", "a.(1) -> b._: u32;", "a.{ write(); }", false),
        ("", "a.{ credit(); }", "", false),
        ("a.{ debit(); }", "yield a; a.{ credit(); }", "", false),
    ] {
        let body = format!("par {{ {first} {rest} }} and {{ {second} }} {after}");
        match is_refused {
            true => assert_refused(REQUEST_HEADER, &body),
            false => _ = list_states(REQUEST_HEADER, &body),
        }
    }
}

#[test]
fn a_send_of_a_later_block_is_exempt_only_if_its_receiver_sends_the_binding() {
    let header = format!("{REQUEST_HEADER} let d: B = a.(member); yield a;");
    let binding = "let c: C = b.(member); a.(1) -> c._: u32;";
    for (first, receiver, after) in [
        (format!("{binding} d.{{ log(); }}"), "d", "a.{ write(); }"),
        (format!("{binding} a.{{ debit(); }} a.(1) -> d._: u32;"), "d", ""),
        // The first block has two participants, but a name that it binds sends the binding.
        (
            "let e: B = a.(member); let c: C = e.(member); a.(self.read()) -> c._: u32; b.{ log(); }".to_owned(),
            "b",
            "",
        ),
    ] {
        let body = format!("par {{ YIELD {first} }} and {{ a.(2) -> {receiver}._: u32; }} {after}");
        assert_refused(&header, &body.replace("YIELD", ""));
        let body = body.replace("YIELD", "yield a;");
        list_states(&header, &body.replace("a.{ write", "yield a; a.{ write"));
    }
}

#[test]
fn a_send_of_a_later_block_to_the_binder_does_not_overtake_an_access_of_the_first() {
    for rest in [
        "a.(1) -> c._: u32; a.{ write(); }",
        "a.(self.read()) -> c._: u32;",
    ] {
        let create_body = |statement| {
            format!(
                "par {{ {statement} let c: C = b.(member); {rest} }} and {{ a.(2) -> b._: u32; }}"
            )
        };
        assert_refused(REQUEST_HEADER, &create_body(""));
        list_states(REQUEST_HEADER, &create_body("yield a;"));
    }
}

#[test]
fn the_entry_of_a_scope_with_a_cleanup_is_an_earlier_access() {
    let block = "let c: C = b.(member); a.(1) -> c._: u32; a.{ reserve(); } wait a.(is_done);";
    let callee =
        format!("procedure hold() at a: A with b: B {{ {block} }} on request run() at a: A {{");
    for (header, rest) in [
        ("on request run() at a: A {", block),
        (&callee, "call hold() at a with b;"),
    ] {
        let body = format!("scope a.(self.is_open) {{ let b: B = a.(member); {rest} }}");
        list_states(header, &body);
        assert_refused(header, &format!("{body} cleanup {{ release(); }}"));
    }
}

#[test]
fn the_region_of_another_name_cannot_skip_the_send_of_a_step() {
    let start = "let a: A = b.(member); b.(1) -> a._: u32; wait b.(is_open);";
    let create_body = |step: &str| format!("within b.(DELAY) {{ {start} {step} }}");
    let create_branch = |arm| format!("if b.(y) {{ {arm} c.{{ log(); }} }} else {{ {arm} }}");
    let (header, send) = (
        "on request run() at b: B {",
        "let c: C = b.(member); a.(1) -> c._: u32;",
    );
    for step in [
        "let x: u32 = a.(self.read()); let c: C = b.(member); a.{ debit(x); } a.(1) -> c._: u32;"
            .to_owned(),
        format!("a.{{ debit(); }} {send}"),
        format!(
            "a.{{ debit(); }} {}",
            create_branch("let c: C = a.(member); a.(1) -> c._: u32;")
        ),
    ] {
        assert_refused(header, &create_body(&step));
        list_states(header, &format!("{start} {step}"));
    }
    let callee = format!("procedure pay() at a: A with b: B {{ {send} }} {header}");
    assert_refused(
        &callee,
        &create_body("a.{ debit(); } call pay() at a with b;"),
    );
    let branch = create_branch("a.{ debit(); } let c: C = a.(member); c.{ credit(); }");
    assert_atomic(header, &create_body(&branch), "debit(", "send ");
}

#[test]
fn the_next_iteration_does_not_hide_a_split() {
    let create_body = |last| {
        format!(
            "loop {{ a.{{ write(); }} yield a; a.{{ read(); }} if b.(y) {{ break; }} }} a.{{ {last}(); }}"
        )
    };
    assert_refused(REQUEST_HEADER, &create_body("write"));
    list_states(REQUEST_HEADER, &create_body("finish"));
}
