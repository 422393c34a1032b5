//! Two node kinds can serve requests of one name, from different protocols.

use pavane::checker::prelude::*;
use pavane::checker::system::SystemMachine;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

mod library {
    use pavane::prelude::*;

    choreography! {
        protocol Configuration;

        role Registry {}

        on request write(value: u64) -> u64 at registry: Registry {
            return registry.(value + 1);
        }

        on request get() -> String at registry: Registry {
            return registry.(String::new());
        }
    }
}

choreography! {
    protocol Banking;
    use protocol library::Configuration;
    use role library::Registry;

    role Bank {}

    node bank { Bank }
    node registry { Registry }

    on request write(value: u64) -> u64 at bank: Bank {
        return bank.(value);
    }

    on request get() -> u64 at bank: Bank {
        return bank.(0);
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("names")
        .add_nodes(nodes::bank(), 1)
        .add_nodes(nodes::registry(), 1)
        .add_request("registry", library::write::Request { value: 1 })
}

#[test]
fn a_property_sees_only_the_requests_of_its_own_type() {
    let model = SequentialModel::new(()).add_operation(|_, request: &write::Request, response| {
        response.is_none_or(|&response| response == request.value)
    });
    let monitored = create_scenario().add_monitor("echo", |_: &mut (), seen| match seen
        .get_response::<write::Request>(
    ) {
        Some((request, response)) if response != request.value => Err(response.to_string()),
        _ => Ok(()),
    });
    for scenario in [monitored, create_scenario().require_linearizability(model)] {
        assert_fails(describe_system(), scenario.clone(), ViolationKind::Vacuous);
        assert_passes(
            describe_system(),
            scenario.add_request("bank", write::Request { value: 1 }),
        );
    }
}

#[test]
fn each_result_is_decoded_as_its_own_type() {
    let scenario = create_scenario()
        .add_request("bank", get::Request {})
        .add_request("registry", library::get::Request {});
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_workload_cannot_use_the_request_of_another_protocol() {
    let mismatched = Client::new()
        .send("bank", write::Request { value: 1 })
        .send_after::<library::write::Request, _>("bank", |_| Some(write::Request { value: 2 }));
    for client in [
        Client::new().send("registry", write::Request { value: 1 }),
        mismatched,
    ] {
        let scenario = create_scenario().add_client(client);
        assert!(SystemMachine::new(&describe_system(), &scenario, &[]).is_err());
    }
}

#[test]
fn an_unexercised_request_is_not_excused_by_its_namesake() {
    let create_client = || Client::new().send("bank", write::Request { value: 1 });
    let scenario = create_scenario()
        .add_client(create_client().send_after::<write::Request, get::Request>("bank", |_| None))
        .add_client(
            create_client()
                .send_after::<write::Request, library::get::Request>("registry", |_| None),
        );
    for name in ["get", "Banking.get"] {
        let scenario = scenario.clone().allow_unexercised(name);
        assert_fails(describe_system(), scenario, ViolationKind::Vacuous);
    }
    let scenario = scenario.allow_unexercised("Banking.get");
    assert_passes(
        describe_system(),
        scenario.allow_unexercised("Configuration.get"),
    );
}
