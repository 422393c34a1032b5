//! A stream of HTTP requests, and the JSON parameters of the store's procedures.

#![no_main]

use std::sync::LazyLock;

use pavane::runtime::client as wire;
use pavane_core::RequestInfo;
use pavane_fuzz::cluster::{Cluster, GATEWAYS};

// The parser is private to the runtime, and the target does not use the responses.
#[allow(dead_code)]
#[path = "../../crates/pavane-runtime/src/server/http.rs"]
mod http;

static PROCEDURES: LazyLock<Vec<RequestInfo>> = LazyLock::new(|| {
    let mut cluster = Cluster::start(0, &[]);
    cluster.get_node(GATEWAYS[0]).list_requests().to_vec()
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut input = data;
    while let Ok(http::Parsed::Complete(request, length)) = http::parse_request(input) {
        let name = request.path.strip_prefix("/v1/");
        if let Some(procedure) = PROCEDURES.iter().find(|info| Some(info.name) == name)
            && let Ok(payload) = (procedure.parse_json_request)(&request.body)
        {
            (procedure.request_codec.canonicalize)(&payload).unwrap();
        }
        input = &input[length..];
    }
});
