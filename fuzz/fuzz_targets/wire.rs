//! A stream of binary packets. Every type is decoded, even those that a client then refuses.

#![no_main]

use pavane::runtime::client::WireError;
use pavane::runtime::client::codec::decode_response;
use pavane_fuzz as _;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut input = data;
    while let Ok(Some(_)) | Err(WireError::Unexpected | WireError::Rejected(_)) =
        decode_response(&mut input)
    {}
});
