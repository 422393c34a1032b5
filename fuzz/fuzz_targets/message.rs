//! The payload of each message between the store's nodes. The first byte selects its type.

#![no_main]

use std::sync::LazyLock;

use pavane_core::Codec;

static CODECS: LazyLock<Vec<Codec>> = LazyLock::new(pavane_fuzz::list_message_codecs);

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Some((&index, payload)) = data.split_first() {
        let canonicalize = CODECS[usize::from(index) % CODECS.len()].canonicalize;
        if let Ok(canonical) = canonicalize(payload) {
            assert_eq!(canonicalize(&canonical).unwrap(), canonical);
        }
    }
});
