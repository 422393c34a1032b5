//! A stream of HTTP requests, and the JSON parameters of the store's procedures.

#![no_main]

use std::sync::LazyLock;

use pavane_core::RequestInfo;
use pavane_fuzz::cluster::{Cluster, GATEWAYS};

// The session is private to the runtime.
#[allow(dead_code)]
#[path = "../../crates/pavane-runtime/src/network/http.rs"]
mod http;

static PROCEDURES: LazyLock<Vec<RequestInfo>> = LazyLock::new(|| {
    let mut cluster = Cluster::start(0, &[]);
    cluster.get_node(GATEWAYS[0]).list_requests().to_vec()
});

fn parse_parameters(request: &http::Request) {
    let name = request.uri().path().strip_prefix("/v1/");
    if let Some(procedure) = PROCEDURES.iter().find(|info| Some(info.name) == name)
        && let Ok(payload) = (procedure.parse_json_request)(request.body())
    {
        (procedure.request_codec.canonicalize)(&payload).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for read_length in [1 + data.len() % 61, usize::MAX] {
        let (mut session, mut output) = (http::Session::new(), Vec::new());
        for mut input in data.chunks(read_length) {
            while let Some(request) = session.receive_request(input, &mut output) {
                input = &[];
                parse_parameters(&request);
                let response = http::create_response(http::JSON_CONTENT_TYPE, request.into_body());
                let length = output.len();
                session.send_response(response, &mut output);
                assert!(output[length..].starts_with(b"HTTP/1."));
            }
            assert!(session.get_buffered_bytes() <= data.len());
        }
    }
});
