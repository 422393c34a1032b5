//! Requests to a simulated store, which must answer each. A tag selects the gateway and procedure.

#![no_main]

use std::time::Duration;

use pavane_fuzz::cluster::{Cluster, GATEWAYS};
use pavane_fuzz::split_elements;

const MAX_REQUEST_COUNT: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(60);

fn wait_for_responses(cluster: &mut Cluster, response_count: usize) {
    let deadline = cluster.now + TIMEOUT;
    while cluster.responses.len() < response_count {
        assert!(cluster.now < deadline, "a request has no response");
        cluster.run_tick();
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut cluster = Cluster::start(0, &[]);
    let mut request_count = 0;
    for (tag, payload) in split_elements(data).take(MAX_REQUEST_COUNT) {
        let (request_index, gateway_index, is_concurrent) = (tag & 0x3f, tag >> 6 & 1, tag >= 0x80);
        if !is_concurrent {
            wait_for_responses(&mut cluster, request_count);
        }
        let gateway = cluster.get_node(GATEWAYS[gateway_index]);
        let request_index = request_index % gateway.list_requests().len();
        gateway.handle_request(request_count as u64, request_index, payload);
        request_count += 1;
    }
    wait_for_responses(&mut cluster, request_count);
});
