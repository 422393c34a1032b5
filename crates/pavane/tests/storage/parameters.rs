//! The parameters of a request, as a client sends them.

use crate::cluster::Cluster;
use pavane::__private::RequestInfo;
use pavane::prelude::*;

#[pavane::data(json)]
pub struct Options {
    limit: Option<u8>,
}

#[pavane::data(json)]
#[serde(tag = "kind")]
pub enum Tagged {
    Clear,
    Set {
        options: Option<Options>,
    },
    Wrap(Options),
    #[serde(skip)]
    Internal,
}

#[pavane::data(json)]
#[serde(untagged)]
pub enum Untagged {
    Set { limit: Option<u8> },
}

#[pavane::data(json)]
#[serde(deny_unknown_fields)]
pub struct Flattened {
    #[serde(flatten)]
    options: Options,
}

#[pavane::data(json)]
pub struct Command {
    id: u8,
    #[serde(flatten)]
    operation: Option<Tagged>,
}

#[pavane::data(json)]
pub struct Query {
    #[serde(flatten)]
    options: Options,
}

#[pavane::data(json)]
pub enum Filter {
    All,
    Not(Box<Filter>),
}

#[pavane::data]
#[derive(pavane::serde::Serialize, pavane::serde::Deserialize)]
#[serde(crate = "pavane::serde", tag = "kind")]
pub enum Derived {
    Clear,
    Set {
        #[serde(alias = "expected", skip_serializing_if = "Option::is_none")]
        if_value: Option<u8>,
        #[serde(alias = "then")]
        next: Option<Box<Derived>>,
    },
}

choreography! {
    protocol Parameters;
    role Server {}
    node server { Server }

    on request apply(_a: Option<Tagged>, _b: Option<Untagged>, _c: Option<Flattened>, _d: Option<Command>, _e: Option<Query>) at server: Server {}

    on request select(_filter: Filter) at server: Server {}

    on request write_map(_operations: std::collections::BTreeMap<String, Derived>) at server: Server {}

    on request write(_operations: Vec<Derived>) at server: Server {}
}

#[test]
fn an_unknown_field_is_refused_after_many_entries_with_an_alias() {
    let entries = String::from_iter(
        (0..200).map(|index| format!(r#""{index}": {{"kind": "Set", "expected": 1}},"#)),
    );
    let json =
        format!(r#"{{"_operations": {{{entries} "last": {{"kind": "Set", "if_vlaue": 1}}}}}}"#);
    let error =
        (RequestInfo::of::<write_map::Request>().parse_json_request)(json.as_bytes()).unwrap_err();
    assert_eq!(
        error.to_string(),
        "unknown field `_operations.last.if_vlaue`"
    );
}

#[test]
fn a_type_that_derives_serde_by_hand_refuses_unknown_fields() {
    let parse_json = RequestInfo::of::<write::Request>().parse_json_request;
    for (operation, unknown_path) in [
        (r#""Set", "if_value": 1"#, None),
        (r#""Set", "if_value": null"#, None),
        (r#""Set", "expected": 1, "then": {"kind": "Clear"}"#, None),
        (r#""Set", "if_vlaue": 1"#, Some("if_vlaue")),
        (r#""Clear", "if_value": null"#, Some("if_value")),
        (
            r#""Set", "then": {"kind": "Clear", "limit": 1}"#,
            Some("then.limit"),
        ),
    ] {
        let others = r#"{"kind": "Set", "if_value": null},"#.repeat(1000);
        let json = format!(r#"{{"_operations": [{others} {{"kind": {operation}}}]}}"#);
        let error = parse_json(json.as_bytes()).err();
        let expected = unknown_path.map(|path| format!("unknown field `_operations.1000.{path}`"));
        assert_eq!(error.map(|error| error.to_string()), expected);
    }
}

#[test]
fn an_unknown_field_is_refused_in_each_representation() {
    let parse_json = RequestInfo::of::<apply::Request>().parse_json_request;
    for json in [
        r#"{"_a": {"kind": "Set", "options": null EXTRA}}"#,
        r#"{"_a": {"kind": "Set", "options": {"limit": 1 EXTRA}}}"#,
        r#"{"_a": {"kind": "Wrap", "limit": 1 EXTRA}}"#,
        r#"{"_a": {"kind": "Clear" EXTRA}}"#,
        r#"{"_b": {"limit": 1 EXTRA}}"#,
        r#"{"_c": {"limit": 1 EXTRA}}"#,
        r#"{"_d": {"id": 1, "kind": "Wrap", "limit": 1 EXTRA}}"#,
        r#"{"_d": {"id": 1 EXTRA}}"#,
        r#"{"_e": {"limit": 1 EXTRA}}"#,
    ] {
        parse_json(json.replace("EXTRA", "").as_bytes()).unwrap();
        let misspelled = json.replace("EXTRA", r#", "limt": 1"#);
        assert!(parse_json(misspelled.as_bytes()).is_err(), "{misspelled}");
    }
}

#[test]
fn a_request_that_is_nested_too_deeply_is_refused() {
    let send_requests = || {
        let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
        for depth in [16_000_000, 10_000] {
            // `Not` is the byte 1, and `All` the byte 0.
            cluster.nodes[0].handle_request(0, 1, &[vec![1; depth], vec![0]].concat());
            cluster.advance_time(Duration::ZERO);
        }
        let responses = cluster.responses.into_iter();
        Vec::from_iter(responses.map(|response| response.err().map(|refusal| refusal.kind)))
    };
    let thread = std::thread::Builder::new().stack_size(128 << 20);
    let refusals = thread.spawn(send_requests).unwrap().join().unwrap();
    assert_eq!(refusals, [Some(RefusalKind::Invalid), None]);
}

#[test]
fn the_fingerprint_of_a_request_covers_its_protocol_and_the_order_of_its_parameters() {
    macro_rules! define_transfer {
        ($name:ident $protocol:ident $($parameter:ident)*) => {
            mod $name {
                pavane::choreography! {
                    protocol $protocol;
                    role Server {}
                    on request transfer($($parameter: u64),*) at server: Server {}
                }
            }
        };
    }
    define_transfer!(original Bank _payer _payee);
    define_transfer!(copy Bank _payer _payee);
    define_transfer!(reordered Bank _payee _payer);
    define_transfer!(foreign Library _payer _payee);
    use pavane::Call;
    let expected = original::transfer::Request::get_fingerprint();
    assert_eq!(copy::transfer::Request::get_fingerprint(), expected);
    assert_ne!(reordered::transfer::Request::get_fingerprint(), expected);
    assert_ne!(foreign::transfer::Request::get_fingerprint(), expected);
}
