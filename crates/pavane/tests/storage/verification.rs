//! The checker reports state that a real node would keep or lose differently.

use pavane::borsh::{BorshDeserialize, BorshSerialize};
use pavane::checker::prelude::*;
use pavane::checker::run::CheckArguments;
use pavane::prelude::*;
use pavane::{Call, NodeKind, System, decode, encode_into};
use std::{borrow::Borrow, io};

/// Its encoding omits the field.
#[pavane::data]
#[derive(Default)]
#[pavane(encode_as = ())]
pub struct Cached {
    cache: Option<u8>,
}

impl EncodeAs<()> for Cached {
    fn to_encoded(&self) -> impl Borrow<()> {
        &()
    }

    fn from_encoded((): ()) -> io::Result<Self> {
        Ok(Self::default())
    }
}

/// Its encoding drops the high byte.
#[pavane::data]
#[derive(Default)]
#[pavane(encode_as = u8)]
pub struct Truncated(u16);

impl EncodeAs<u8> for Truncated {
    fn to_encoded(&self) -> impl Borrow<u8> {
        self.0 as u8
    }

    fn from_encoded(value: u8) -> io::Result<Self> {
        Ok(Self(value.into()))
    }
}

/// A durable type whose changes omit `values[1]`, whose chunks omit `values[2]`, and whose undo is empty.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Custom {
    values: [u8; 3],
    #[borsh(skip)]
    is_changed: bool,
    identity: pavane::ValueIdentity,
}

impl Custom {
    fn set_value(&mut self, index: usize) {
        (self.values[index], self.is_changed) = (1, true);
    }
}

impl DurableSchema for Custom {
    type Records = ((u8, u8),);
}

impl Durable for Custom {
    fn get_identity(&mut self) -> &mut pavane::ValueIdentity {
        &mut self.identity
    }

    fn has_changes(&self) -> bool {
        self.is_changed
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        self.is_changed = false;
        encode_into(&(self.values[0], self.values[2]), output);
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        (self.values[0], self.values[2]) = decode(changes)?;
        Ok(())
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into(&(self.values[0], self.values[1]), output);
        true
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        (self.values[0], self.values[1]) = decode(chunk)?;
        Ok(())
    }

    fn get_undo_method(&self) -> pavane::UndoMethod {
        pavane::UndoMethod::Inverse
    }

    fn apply_undo(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

/// A phased counter whose chunk adds to the changes that precede it.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Phased {
    count: u8,
    phase: u8,
    #[borsh(skip)]
    is_changed: bool,
    identity: pavane::ValueIdentity,
}

impl DurableSchema for Phased {
    type Records = (u8,);
}

impl Durable for Phased {
    fn get_identity(&mut self) -> &mut pavane::ValueIdentity {
        &mut self.identity
    }

    fn has_changes(&self) -> bool {
        self.is_changed
    }

    fn take_changes(&mut self, _: &mut Vec<u8>, _: Option<u64>) {
        self.is_changed = false;
    }

    fn apply_changes(&mut self, _: &[u8], _: Option<u64>) -> io::Result<()> {
        self.count += 1;
        Ok(())
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        output.push(if self.phase == 7 { self.count } else { 0 });
        true
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.count += chunk[0];
        Ok(())
    }

    fn get_phased_bytes(&self) -> Option<u64> {
        Some(1)
    }

    fn set_phase(&mut self, phase: u8) {
        self.phase = phase;
    }
}

choreography! {
    protocol Defects;

    role Server {
        cached: Cached,
        truncated: Truncated,
        durable stored: Table<u8, Cached>,
        durable custom: Custom,
        durable phased: Phased,
    }

    node server { Server }

    on request run(defect: String) at a: Server {
        a.{
            match defect.as_str() {
                "skipped" => self.cached.cache = Some(1),
                "truncated" => self.truncated.0 = 256,
                "skipped in a table" => drop(self.stored.insert(1, Cached { cache: Some(1) })),
                "unreported" => self.custom.values[0] = 2,
                "omitted from changes" => self.custom.set_value(1),
                "omitted from chunks" => self.custom.set_value(2),
                "phased" => (self.phased.count, self.phased.is_changed) = (1, true),
                "replaced" => self.custom = Custom::default(),
                _ => self.custom.set_value(0),
            }
        }
    }

    on request send() at a: Server {
        let b: Server = a.(context.get_member());
        a.(Truncated(256)) -> b._: Truncated;
    }

    on request hold() -> Option<u8> at a: Server {
        let held: Cached = a.(Cached { cache: Some(1) });
        sleep a.(Duration::from_secs(1));
        return a.(held.cache);
    }
}

pub fn create_scenario<C: Call>(kind: NodeKind, requests: impl IntoIterator<Item = C>) -> Scenario {
    let send = |client: Client, request| client.send(kind.name, request);
    let client = requests.into_iter().fold(Client::new(), send);
    Scenario::new(C::NAME).add_nodes(kind, 1).add_client(client)
}

/// Returns the message of the violation that the checker finds.
pub fn find_violation(system: System, scenario: Scenario) -> Option<String> {
    let arguments = CheckArguments {
        threads: Some(2),
        quiet: true,
        trace_directory: Some(env!("CARGO_TARGET_TMPDIR").into()),
        ..CheckArguments::default()
    };
    let checker = Checker::new("storage", system, &[scenario]);
    let report = checker
        .check_scenarios(&arguments, |_| {})
        .unwrap()
        .remove(0);
    report.violation.map(|violation| violation.message)
}

fn find_defect(defect: &str) -> Option<String> {
    let requests = ["none", defect].map(|defect| run::Request {
        defect: defect.into(),
    });
    let scenario = create_scenario(nodes::server(), requests);
    find_violation(describe_system(), scenario)
}

#[test]
fn state_outside_the_encoding_or_the_log_is_a_violation() {
    assert_eq!(find_defect("none"), None);
    let cases = [
        ("skipped", "`Server.cached` has state outside its encoding"),
        (
            "truncated",
            "it is Truncated(256), but decodes as Truncated(0)",
        ),
        (
            "skipped in a table",
            "`Server.stored` has state outside its encoding",
        ),
        ("unreported", "it logged no change"),
        ("phased", "a checkpoint pass during which it changed"),
        ("replaced", "`Server.custom` another value"),
        (
            "omitted from changes",
            "a restart from its logged changes gives",
        ),
        (
            "omitted from chunks",
            "a restart from a checkpoint pass gives",
        ),
    ];
    for (defect, expected) in cases {
        let message = find_defect(defect).unwrap_or_default();
        assert!(message.contains(expected), "{defect}: {message}");
    }
}

#[test]
fn a_variable_with_state_outside_its_encoding_is_a_violation() {
    let scenario = create_scenario(nodes::server(), [hold::Request {}]);
    let message = find_violation(describe_system(), scenario).unwrap_or_default();
    assert!(
        message.contains("`a` in `hold` has state outside its encoding"),
        "{message}"
    );
}

#[test]
fn a_message_with_state_outside_its_encoding_is_a_violation() {
    let scenario = create_scenario(nodes::server(), [send::Request {}]);
    let message = find_violation(describe_system(), scenario).unwrap_or_default();
    assert!(
        message.contains("`a` in `send` has state outside its encoding"),
        "{message}"
    );
}

#[test]
fn replacements_of_library_types_pass() {
    use crate::changes::{OPERATION_COUNT, apply, describe_system, nodes};
    let operations = (0..OPERATION_COUNT).flat_map(|operation| [0, operation]);
    let requests = operations.map(|operation| apply::Request { operation });
    let scenario = create_scenario(nodes::owner(), requests);
    assert_eq!(find_violation(describe_system(), scenario), None);
}

mod replicated {
    use pavane::prelude::*;

    choreography! {
        protocol WrongUndo;

        role Log {}
        role Store { durable custom: super::Custom }
        node replica { Log, replicated Store }

        on start lead at log: Log {
            log.{ context.get_port_mut().start_role(1); }
        }

        on request write() at store: Store {
            store.{ self.custom.set_value(0); }
        }
    }
}

#[test]
fn undo_that_gives_another_value_is_a_violation() {
    let scenario = create_scenario(
        replicated::nodes::replica(),
        [replicated::write::Request {}],
    );
    let message = find_violation(replicated::describe_system(), scenario).unwrap();
    assert!(message.contains("undoing its changes gives"), "{message}");
}
