//! Runs projected programs on real nodes, in every order, and compares the set of their outcomes
//! with the one that the global program has.

/// The hashing of code does not expand this macro, so it indexes each of the files like a separate crate.
macro_rules! declare_isolated_modules {
    ($($name:ident),*) => { $(mod $name;)* };
}

declare_isolated_modules!(logged_migrations);

#[macro_use]
mod case;
mod atomic_calls;
mod cluster;
mod excluded_members;
mod explorer;

mod builds;
mod call_sites;
mod calls;
mod cases;
mod collection;
mod compile_errors;
mod declared_requests;
mod drains;
mod durable_timeouts;
mod elections;
mod endless_loops;
mod fairness;
mod flow;
mod former_promises;
mod gathers;
mod group_loops;
mod host_calls;
mod identifiers;
mod interruptions;
mod items;
mod keepalives;
mod keyed_retries;
mod keys;
mod labels;
mod large_rounds;
mod large_tables;
mod local_code;
mod logged_orders;
mod logged_values;
mod mailboxes;
mod marked_storage;
mod marks;
mod own_names;
mod pending_returns;
mod permits;
mod recovered_order;
mod redeployment;
mod responders;
mod results;
mod retransmission;
mod scheduling;
mod scoped_calls;
mod stale_suspensions;
mod statements;
mod stored_keys;
mod stragglers;
mod suspensions;
mod timeouts;
mod undecodable_messages;
mod versions;
mod wait_order;
