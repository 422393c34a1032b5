//! A system in which one name or id would stand for two things has no membership, so no node of it starts.

use pavane::__private::Membership;
use pavane::System;

#[track_caller]
fn assert_refused(system: System, expected: &str) {
    let error = Membership::new(&system, &[]).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

/// Defines a module with one choreography.
macro_rules! define_module {
    ($name:ident { $($item:tt)* }) => {
        #[allow(dead_code)]
        pub mod $name {
            pavane::choreography! { $($item)* }
        }
    };
}

define_module!(library {
    protocol Library;
    role Server { durable value: pavane::Cell<u64> }
    on request write(value: u64) at a: Server { a.{ *self.value = value; } }
});

define_module!(second_library {
    protocol Library;
    role Cache {}
});

#[test]
fn a_role_cannot_be_included_twice() {
    define_module!(direct {
        protocol Direct;
        role Ledger { durable total: pavane::Cell<u64> }
        role Bank { include checking: Ledger, include savings: Ledger }
        node bank { Bank }
    });
    define_module!(diamond {
        protocol Diamond;
        role Ledger { durable total: pavane::Cell<u64> }
        role Checking { include ledger: Ledger }
        role Savings { include ledger: Ledger }
        role Bank { include checking: Checking, include savings: Savings }
        node bank { Bank }
    });
    for system in [direct::describe_system(), diamond::describe_system()] {
        assert_refused(system, "role `Bank` includes `Ledger` twice");
    }
}

#[test]
fn a_hosted_role_cannot_share_its_name() {
    define_module!(both_hosted {
        protocol Both;
        role Server {}
        node own { Server }
        node other { crate::names::library::Server }
    });
    define_module!(one_hosted {
        protocol One;
        use protocol crate::names::library::Library;
        role Server {}
        node own { Server }
    });
    for system in [
        both_hosted::describe_system(),
        one_hosted::describe_system(),
    ] {
        assert_refused(system, "names::library::Server`");
    }
}

#[test]
fn two_protocols_cannot_share_a_name() {
    define_module!(both_used {
        protocol Both;
        use protocol crate::names::library::Library;
        use protocol crate::names::second_library::Library;
        node server { crate::names::library::Server }
    });
    let expected = "names::second_library::Library` have the same name";
    assert_refused(both_used::describe_system(), expected);
}

#[test]
fn two_procedures_cannot_share_a_hash() {
    define_module!(colliding {
        protocol Accounts;
        role Desk {}
        node desk { Desk }
        on start grant_voucher at a: Desk { yield a; }
        on start drain_batch at a: Desk { yield a; }
    });
    let expected = "`Accounts::grant_voucher` and `Accounts::drain_batch` have the same hash";
    assert_refused(colliding::describe_system(), expected);
}

#[test]
fn two_requests_can_share_a_name_only_in_different_node_kinds() {
    macro_rules! define_bank {
        ($name:ident $($node:tt)*) => {
            define_module!($name {
                protocol Bank;
                use protocol crate::names::library::Library;
                use role crate::names::library::Server;
                role Account { balance: u64 }
                $($node)*
                on request write(value: u64) at a: Account { a.{ self.balance = value; } }
            });
        };
    }
    define_bank!(together node server { Server, Account });
    define_bank!(apart node server { Server } node account { Account });
    let expected = "node kind `server` has the requests `Bank::write` and `Library::write`";
    assert_refused(together::describe_system(), expected);
    Membership::new(&apart::describe_system(), &[]).unwrap();
}

#[test]
fn two_roles_of_a_node_cannot_include_one_with_a_request() {
    define_module!(callers {
        protocol Callers;
        use protocol pavane::host::HostCalls;
        role Writer { include host: pavane::host::HostCaller }
        role Scrubber { include host: pavane::host::HostCaller }
        node server { Writer, Scrubber }
    });
    assert_refused(callers::describe_system(), "`Writer` and `Scrubber`");
}

#[test]
fn two_roles_of_a_node_cannot_include_one_with_a_procedure() {
    define_module!(retrying {
        protocol Retrying;
        role Retry {}
        role Reader { include retry: Retry }
        role Writer { include retry: Retry }
        node server { Reader, Writer }
        procedure back_off() at a: Retry { yield a; }
    });
    assert_refused(
        retrying::describe_system(),
        "a role of the procedure `back_off`",
    );
}
