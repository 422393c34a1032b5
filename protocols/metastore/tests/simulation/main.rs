//! The store's requests on simulated time: what depends on clocks, sizes or long histories.

mod batching;
mod cluster;
mod history;
mod leases;
mod requests;

use metastore::{Condition, Write, commit};

fn create_put(request_id: u64, pairs: &[(&str, &str)]) -> commit::Request {
    let writes = pairs.iter().map(|&(key, value)| Write {
        key: key.into(),
        value: Some(value.into()),
    });
    commit::Request {
        client_id: "client".into(),
        request_id,
        conditions: Vec::new(),
        writes: writes.collect(),
    }
}

fn add_condition(
    request: commit::Request,
    key: metastore::Key,
    version: Option<u64>,
) -> commit::Request {
    commit::Request {
        conditions: vec![Condition { key, version }],
        ..request
    }
}
