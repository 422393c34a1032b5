//! What rustc reports for mistakes that only it can see.

use std::io::Write;
use std::process::{Command, Stdio};

/// Returns rustc's errors for `source`, compiled against the newest build of `pavane` beside this test.
pub fn compile_source(source: &str) -> String {
    let executable = std::env::current_exe().unwrap();
    let directory = executable.parent().unwrap();
    let libraries = directory.read_dir().unwrap().flatten().filter(|entry| {
        let name = entry.file_name().into_string().unwrap();
        name.starts_with("libpavane-") && name.ends_with(".rlib")
    });
    let library = libraries.max_by_key(|entry| entry.metadata().unwrap().modified().unwrap());
    let mut rustc = Command::new(std::env::var_os("RUSTC").unwrap_or("rustc".into()))
        .args([
            "-",
            "--edition=2024",
            "--crate-type=lib",
            "--emit=metadata",
            "-Awarnings",
        ])
        .args(["--out-dir", env!("CARGO_TARGET_TMPDIR")])
        .arg(format!("-Ldependency={}", directory.display()))
        .arg(format!(
            "--extern=pavane={}",
            library.unwrap().path().display()
        ))
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    rustc
        .stdin
        .take()
        .unwrap()
        .write_all(source.as_bytes())
        .unwrap();
    String::from_utf8(rustc.wait_with_output().unwrap().stderr).unwrap()
}

#[track_caller]
fn assert_one_error(attribute: &str, fields: &str, procedure: &str, expected: &str) {
    assert_one_error_within(25, attribute, fields, procedure, expected);
}

#[track_caller]
fn assert_one_error_within(
    line_limit: usize,
    attribute: &str,
    fields: &str,
    procedure: &str,
    expected: &str,
) {
    let errors = compile_source(&format!(
        "use pavane::prelude::*;
        {attribute} pub struct Order {{ pub count: u32 }}
        choreography! {{
            protocol Shop;
            role Peer {{ {fields} }}
            node peer {{ Peer }}
            {procedure}
        }}"
    ));
    assert_eq!(errors.matches("error[").count(), 1, "{errors}");
    assert!(
        errors.contains(expected) && errors.lines().count() <= line_limit,
        "{errors}"
    );
}

#[test]
fn a_missing_data_attribute_gives_one_error_that_names_it() {
    let exchange = "procedure exchange(order: Order) -> Order at a: Peer with group: [Peer] {
        a.(order) -> group.order: Order;
        group.(vec![order]) -> a.orders: Vec<Order> until all;
        emit a.(orders);
        return a.(order);
    }";
    let expected = "put `#[pavane::data]` before";
    assert_one_error("", "", exchange, expected);
    assert_one_error("", "pending: Option<Order>", exchange, expected);
    assert_one_error("", "durable orders: Table<u32, Order>", "", expected);
    assert_one_error(
        "",
        "",
        "on start begin at a: Peer { emit a.(Order { count: 1 }); }",
        expected,
    );
}

#[test]
fn a_stored_or_sent_type_without_a_derived_schema_is_an_error() {
    let borsh = "#[derive(Clone, Debug, Default, pavane::borsh::BorshSerialize, pavane::borsh::BorshDeserialize)]
        #[borsh(crate = \"pavane::borsh\")]";
    let create = "let order: Order = a.(Order::default());";
    let send = "procedure send() at a: Peer with b: Peer { a.(Order::default()) -> b._: Order; }";
    let hold = format!("procedure hold() at a: Peer {{ {create} yield a; a.{{ drop(order); }} }}");
    let key = "durable procedure pack() at a: Peer { yield a; }
        procedure ship() at a: Peer { call pack() at a key (Order::default()); }";
    for (fields, procedure) in [
        ("durable orders: Table<u8, Vec<Order>>", ""),
        ("", send),
        ("", &hold),
        ("", key),
    ] {
        assert_one_error_within(40, borsh, fields, procedure, "`Order` has no schema");
    }
    for (source, expected) in [
        (
            "#[pavane::data] struct Job(std::ops::RangeFrom<u8>);",
            "encode_as = TYPE",
        ),
        (
            "#[derive(pavane::Schema)] struct Job(u8);",
            "describes a derived encoding",
        ),
        (
            "#[derive(pavane::Schema)] #[borsh(crate = \"pavane::borsh\")] struct Job(u8);",
            "cannot find attribute `borsh`",
        ),
        (
            "#[pavane::data] struct Job(#[borsh(serialize_with = \"write\")] u8);",
            "a hand-written encoding has no schema",
        ),
    ] {
        let errors = compile_source(source);
        assert!(errors.contains(expected), "{errors}");
    }
}

#[test]
fn a_standard_type_whose_encoding_omits_state_is_an_error() {
    for (ty, replacement) in [
        ("std::ops::RangeInclusive<u32>", "pavane::InclusiveBounds"),
        ("std::net::SocketAddr", "pavane::SocketAddress"),
        ("std::net::SocketAddrV6", "pavane::UnscopedAddressV6"),
    ] {
        let field = format!("durable value: Cell<Option<{ty}>>");
        assert_one_error_within(40, "", &field, "", replacement);
        let hold = format!(
            "procedure hold() at a: Peer {{ let value: Option<{ty}> = a.(None); yield a; a.{{ drop(value); }} }}"
        );
        assert_one_error_within(40, "", "", &hold, replacement);
    }
}

#[test]
fn a_duration_across_a_step_gives_one_error_with_a_remedy() {
    let hold = "procedure hold() at a: Peer { let delay: Duration = a.(self.delay); yield a; sleep a.(delay); }";
    let field = "parameter delay: Duration = Duration::ZERO";
    assert_one_error("", field, hold, "`Duration` has no encoding");
}

#[test]
#[should_panic(expected = "use of moved value")]
fn a_variable_that_a_method_consumes_can_be_assigned_again() {
    let errors = compile_source(
        "use pavane::prelude::*;
        choreography! {
            protocol Shop;
            role Peer {}
            procedure hold() at a: Peer {
                let mut name: Option<String> = a.(None);
                emit a.(name.map(|name| name.len()));
                yield a;
                a.{ name = None; }
                emit a.(name);
            }
        }",
    );
    assert!(errors.is_empty(), "{errors}");
}

#[test]
fn a_missing_json_option_gives_one_error_that_names_it() {
    let echo = "on request echo(order: Order) -> Order at a: Peer { yield a; return a.(order); }";
    for attribute in ["", "#[pavane::data]"] {
        assert_one_error(attribute, "", echo, "put `#[pavane::data(json)]` before");
    }
}

#[test]
fn names_cannot_be_exchanged_by_renaming() {
    let [first, second] = ["B", "A"].map(|name| format!("#[pavane(renamed_from = \"{name}\")]"));
    let errors = compile_source(&format!(
        "use pavane::prelude::*;
        #[pavane::data] struct Fields {{ {first} A: u8, {second} B: u8 }}
        #[pavane::data] enum Variants {{ {first} A, {second} B }}
        choreography! {{
            protocol Shop;
            role Peer {{ {first} durable A: Cell<u8>, {second} durable B: Cell<u8> }}
        }}"
    ));
    assert_eq!(errors.matches("form a cycle").count(), 3, "{errors}");
}

#[test]
fn a_type_whose_encoding_is_incomplete_is_refused_behind_an_alias() {
    let compile_role = |fields: &str, procedure: &str| {
        compile_source(&format!(
            "use pavane::prelude::*;
            type Volume = SpillSequence<u64>;
            type Deadline = Timer;
            choreography! {{ protocol Shop; role Peer {{ {fields} }} {procedure} }}"
        ))
    };
    assert_eq!(
        compile_role("durable open: Volume, expiry: Deadline", ""),
        ""
    );
    let send =
        "procedure send(timer: Deadline) at a: Peer with b: Peer { a.(timer) -> b._: Deadline; }";
    for (fields, procedure, expected) in [
        ("durable sealed: Cell<Volume>", "", "OnlyAsDurableField"),
        ("open: Vec<Volume>", "", "OnlyAsDurableField"),
        ("durable expiry: Cell<Timer>", "", "OnlyInVolatileField"),
        (
            "durable expiries: Table<u8, Option<Deadline>>",
            "",
            "OnlyInVolatileField",
        ),
        (
            "durable expiries: Cell<Timers<u8>>",
            "",
            "OnlyInVolatileField",
        ),
        ("", send, "OnlyInVolatileField"),
    ] {
        let errors = compile_role(fields, procedure);
        assert!(errors.contains(expected), "{fields}: {errors}");
    }
}

#[test]
fn several_flattened_fields_must_deny_unknown_fields() {
    let errors = compile_source(
        "#[pavane::data(json)] struct Inner { limit: u8 }
        #[pavane::data(json)] struct Outer { #[serde(flatten)] inner: Inner, #[serde(flatten)] rest: std::collections::BTreeMap<String, u8> }
        #[pavane::data(json)] struct Open { #[serde(flatten)] rest: std::collections::BTreeMap<String, u8> }",
    );
    assert_eq!(
        errors.matches("serde ignores unknown").count(),
        1,
        "{errors}"
    );
}

#[test]
fn a_constant_of_a_pattern_must_be_in_scope() {
    let poll =
        "procedure poll() at a: Peer with group: [Peer] { group.(1) -> a._: u32 until any(TERM); }";
    assert_one_error("", "", poll, "`TERM`");
}

#[test]
fn a_label_cannot_disable_a_timeout_of_another_choreography() {
    let label = "if a.(true) { return; }";
    let cases = [
        (
            "",
            format!("{label} call library::receive() at b with a;"),
            true,
        ),
        (
            "",
            format!("{label} call middle::forward() at b with a;"),
            true,
        ),
        ("", format!("{label} call wrap() at b with a;"), true),
        ("", format!("{label} b.{{}} call wrap() at b with a;"), true),
        (
            "",
            format!("{label} par {{ call wrap() at b with a; }} and {{ b.{{}} }}"),
            true,
        ),
        ("", "if a.(true) { call wrap() at b with a; }".into(), true),
        (
            "",
            format!("{label} call library::receive_untimed() at b with a;"),
            false,
        ),
        ("", "call library::receive() at b with a;".into(), false),
        (
            "#[await_labels]",
            format!("{label} call wrap() at b with a;"),
            false,
        ),
    ];
    let procedures = String::from_iter(cases.iter().enumerate().map(
        |(index, (attribute, body, _))| {
            format!(
                "{attribute} procedure case_{index}() at a: Peer with b_{index}: Peer {{ {} }}\n",
                body.replace(" b ", &format!(" b_{index} "))
                    .replace(" b.", &format!(" b_{index}."))
            )
        },
    ));
    let errors = compile_source(&format!(
        "use pavane::prelude::*;
        pub mod library {{ use pavane::prelude::*; choreography! {{
            protocol Library;
            role Peer[] {{}}
            procedure receive() at b: Peer with a: Peer {{
                a.(1) -> b._: u32 timeout (Duration::from_secs(1)) else {{}}
            }}
            procedure receive_untimed() at b: Peer with a: Peer {{ a.(1) -> b._: u32; }}
        }} }}
        pub mod middle {{ use pavane::prelude::*; choreography! {{
            protocol Middle;
            use protocol crate::library::Library;
            use role crate::library::Peer;
            procedure forward() at b: Peer with a: Peer {{ call crate::library::receive() at b with a; }}
        }} }}
        choreography! {{
            protocol Caller;
            use protocol middle::Middle;
            use role library::Peer;
            procedure wrap() at b: Peer with a: Peer {{ call library::receive() at b with a; }}
            {procedures}
        }}"
    ));
    for (index, (_, body, is_refused)) in cases.iter().enumerate() {
        let message = format!("`b_{index}` (role `Peer`) first waits for a label");
        assert_eq!(errors.contains(&message), *is_refused, "{body}: {errors}");
    }
    let refused_count = cases.iter().filter(|case| case.2).count();
    assert_eq!(errors.matches("error[").count(), refused_count, "{errors}");
}

/// Returns the errors of `items` in a choreography, after a library with two durable procedures.
fn compile_items(items: &str) -> String {
    compile_source(&format!(
        "use pavane::prelude::*;
        macro_rules! run {{ ($($tokens:tt)*) => {{ $($tokens)* }} }}
        mod library {{
            use pavane::prelude::*;
            choreography! {{
                protocol Library;
                role Peer {{}}
                durable procedure untyped() at a: Peer {{}}
                #[key(u64)]
                durable procedure typed() at a: Peer {{}}
            }}
        }}
        choreography! {{ protocol Shop; use protocol library::Library; use role library::Peer; {items} }}"
    ))
}

#[test]
fn no_macro_lets_local_code_leave_its_step() {
    for (code, expected) in [
        ("run!(pavane::decode::<u32>(&[]).ok());", ""),
        ("vec![pavane::decode::<u32>(&[])?; 2];", "cannot leave"),
        ("run!(pavane::decode::<u32>(&[])?);", "E0277"),
        (
            "run!(if x { return Err(std::io::Error::other(\"\").into()); });",
            "E0277",
        ),
        ("run!(if x { break; });", "E0695"),
        ("run!(if x { continue; });", "E0695"),
    ] {
        let errors = compile_items(&format!(
            "on request order(x: bool) at a: Peer {{ while a.(x) {{ a.{{ {code} }} }} }}"
        ));
        assert!(
            errors.contains(expected) && errors.is_empty() == expected.is_empty(),
            "{code}: {errors}"
        );
    }
}

#[test]
fn all_keys_of_a_procedure_have_one_type() {
    for (calls, expected) in [
        ("call library::typed() at a key (1);", ""),
        ("call library::typed() at a key (x);", "E0308"),
        (
            "call library::untyped() at a key (x);",
            "needs `#[key(Type)]`",
        ),
        (
            "call own() at a key (x); call own() at a key (1_u64);",
            "E0308",
        ),
    ] {
        let errors = compile_items(&format!(
            "durable procedure own() at a: Peer {{}} on request order(x: u32) at a: Peer {{ {calls} }}"
        ));
        assert!(
            errors.contains(expected) && errors.is_empty() == expected.is_empty(),
            "{calls}: {errors}"
        );
    }
}

#[test]
fn the_duration_of_an_early_timeout_has_no_effect() {
    let compile_with = |attribute: &str, duration: &str| {
        compile_source(&format!(
            "use pavane::prelude::*;
            choreography! {{
                protocol Backoff;
                role Peer {{ parameter delay: Duration = Duration::ZERO }}
                {attribute} procedure run() at a: Peer with b: Peer {{
                    if a.(self.delay.is_zero()) {{ return; }}
                    a.(1) -> b._: u8 timeout ({duration}) else {{ return; }}
                }}
            }}"
        ))
    };
    let errors = compile_with("", "std::mem::take(&mut self.delay)");
    assert!(errors.contains("E0596"), "{errors:?}");
    assert_eq!(
        compile_with("#[await_labels]", "std::mem::take(&mut self.delay)"),
        ""
    );
    assert_eq!(
        compile_with("", "context.draw_duration(self.delay, 2 * self.delay)"),
        ""
    );
}

/// Returns rustc's errors for a request with the body `caller`. `relay` is in a second choreography, and `run`
/// in that or a third one.
fn compile_call_chain(caller: &str, relay: &str, run: &str, is_third: bool) -> String {
    let run = format!("procedure run() at a: Peer {{ {run} }}");
    let (second, third) = match is_third {
        true => ("", run.as_str()),
        false => (run.as_str(), ""),
    };
    let source = format!(
        "use pavane::prelude::*;
        choreography! {{
            protocol Third; role Peer[] {{ count: u32 }}
            {third}
        }}
        choreography! {{
            protocol Second; use protocol Third; use role Peer;
            procedure relay() at a: Peer {{ {relay} }}
            {second}
        }}
        choreography! {{
            protocol First; use protocol Second; use role Peer;
            on request start() at a: Peer {{ {caller} }}
        }}"
    );
    compile_source(&source.replace("MEMBER", "context.get_member()"))
}

#[test]
fn a_region_cannot_split_a_step_at_any_depth_of_calls_in_other_choreographies() {
    let (call, debit) = ("call run() at a;", "a.{ self.count -= 1; }");
    let send = "let c: Peer = b.(MEMBER); a.(1) -> c._: u32; yield a;";
    let branch = String::from(
        "let b: Peer = a.(MEMBER); a.(1) -> b._: u32; let c: Peer = b.(MEMBER); wait a.(self.count > 0);
        if a.(self.count > 1) { b.{ self.count -= 1; } b.(1) -> c._: u32; }
        else { b.{ self.count -= 1; } b.(2) -> c._: u32; }"
    );
    let bind = "let b: Peer = a.(MEMBER);";
    for is_third in [false, true] {
        for (relay, run, expected) in [
            (
                format!("yield a; {call}"),
                format!("{bind} {debit} {send}"),
                "must wait for a label",
            ),
            (
                format!("{debit} {call} yield a;"),
                format!("{bind} {send}"),
                "must wait for a label",
            ),
            (call.to_owned(), branch.clone(), "begins all arms"),
        ] {
            let errors = compile_call_chain("call relay() at a;", &relay, &run, is_third);
            assert_eq!(errors, "", "{run}");
            let caller = "within a.(Duration::ZERO) { call relay() at a; }";
            let errors = compile_call_chain(caller, &relay, &run, is_third);
            assert_eq!(errors.matches("error[").count(), 1, "{run}: {errors}");
            assert!(errors.contains(expected), "{errors}");
        }
    }
}

#[test]
fn a_relayed_call_continues_the_step_of_the_outermost_caller() {
    let run = "let b: Peer = a.(MEMBER); let c: Peer = b.(MEMBER); a.(1) -> c._: u32; yield a;";
    for (statement, is_refused) in [("", false), ("a.{ self.count -= 1; }", true)] {
        let caller = format!("within a.(Duration::ZERO) {{ {statement} call relay() at a; }}");
        let errors = compile_call_chain(&caller, "call run() at a;", run, true);
        assert_eq!(
            errors.contains("must wait for a label"),
            is_refused,
            "{errors}"
        );
        assert_eq!(errors.is_empty(), !is_refused, "{errors}");
    }
}

#[test]
fn a_region_can_enclose_procedures_that_call_each_other_by_their_paths() {
    let caller = "within a.(Duration::ZERO) { call relay() at a; }";
    let relay = "yield a; wait a.(self.count > 0); call self::run() at a;";
    let run = "yield a; wait a.(self.count > 0); call self::relay() at a;";
    assert_eq!(compile_call_chain(caller, relay, run, false), "");
}

#[test]
fn a_host_call_cannot_have_a_type_whose_encoding_loses_state() {
    let compile_call = |output| {
        compile_source(&format!(
            "#[pavane::data] pub struct Reserve;
            impl pavane::host::HostCall for Reserve {{ const NAME: &'static str = \"reserve\"; type Output = {output}; }}"
        ))
    };
    assert_eq!(compile_call("std::ops::Range<u8>"), "");
    for output in ["std::ops::RangeInclusive<u8>", "std::net::SocketAddr"] {
        assert!(compile_call(output).contains("has no schema"), "{output}");
    }
}

#[test]
fn a_type_whose_encoding_loses_state_cannot_leave_a_role() {
    for items in [
        "on start begin at a: Peer { emit a.(None::<TYPE>); }",
        "on start begin at a: Peer { a.{ context.emit(&None::<TYPE>); } }",
        "on start begin at a: Peer { a.{ context.set_summary(&None::<TYPE>); } }",
        "on request put(value: Option<TYPE>) at a: Peer { a.{ drop(value); } }",
        "on request get() -> Option<TYPE> at a: Peer { return a.(None); }",
        "on request get() -> Option<TYPE> at a: Peer { defer a.(|responder| responder.respond(&None, context)); }",
    ] {
        let compile_items = |ty| {
            let items = items.replace("TYPE", ty);
            compile_source(&format!(
                "use pavane::prelude::*; choreography! {{ protocol Shop; role Peer {{}} {items} }}"
            ))
        };
        assert_eq!(compile_items("std::ops::Range<u8>"), "", "{items}");
        for (ty, replacement) in [
            ("std::ops::RangeInclusive<u8>", "pavane::InclusiveBounds"),
            ("std::net::SocketAddr", "pavane::SocketAddress"),
        ] {
            let errors = compile_items(ty);
            assert!(errors.contains(replacement), "{items}, {ty}: {errors}");
        }
    }
}
