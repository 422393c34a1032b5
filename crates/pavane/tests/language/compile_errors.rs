//! What rustc reports for mistakes that only it can see.

use std::io::Write;
use std::process::{Command, Stdio};

/// Returns rustc's errors for `source`, compiled against the newest build of `pavane` beside this test.
fn compile_source(source: &str) -> String {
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
        errors.contains(expected) && errors.lines().count() <= 25,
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
fn a_missing_json_option_gives_one_error_that_names_it() {
    let echo = "on request echo(order: Order) -> Order at a: Peer { yield a; return a.(order); }";
    for attribute in ["", "#[pavane::data]"] {
        assert_one_error(attribute, "", echo, "put `#[pavane::data(json)]` before");
    }
}

#[test]
fn a_constant_of_a_pattern_must_be_in_scope() {
    let poll =
        "procedure poll() at a: Peer with group: [Peer] { group.(1) -> a._: u32 until any(TERM); }";
    assert_one_error("", "", poll, "`TERM`");
}
