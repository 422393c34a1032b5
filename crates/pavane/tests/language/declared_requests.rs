//! Requests that a `requests!` block defines apart from the roles.

use pavane::Call;

use crate::compile_errors::compile_source;

mod api {
    pavane::requests! {
        protocol Shop;
        request order(#[serde(default)] count: u32, name: String) -> u32;
        request ping();
    }
}

mod declared {
    pavane::choreography! {
        protocol Shop;
        use requests super::api;
        role Server {}
        on request order(count: u32, name: String) -> u32 at server: Server { return server.(count + name.len() as u32); }
        on request ping() at server: Server {}
    }
}

mod inline {
    pavane::choreography! {
        protocol Shop;
        role Server {}
        on request order(count: u32, name: String) -> u32 at server: Server { return server.(count + name.len() as u32); }
    }
}

#[test]
fn declared_request_has_its_attributes_and_the_fingerprint_of_an_inline_one() {
    let request: api::order::Request =
        serde_json::from_str::<declared::order::Request>(r#"{"name": "a"}"#).unwrap();
    assert_eq!((request.count, &*request.name), (0, "a"));
    assert_eq!(
        api::order::Request::get_fingerprint(),
        inline::order::Request::get_fingerprint()
    );
}

#[test]
fn header_must_equal_its_declaration() {
    for (header, expected) in [
        ("order(a: u32, b: u32) -> u8", ""),
        (
            "order(b: u32, a: u32) -> u8",
            "differ from those in its `requests!` block",
        ),
        (
            "order(a: u32, b: u32) -> u16",
            "differ from those in its `requests!` block",
        ),
        ("count(a: Count) -> u8", "mismatched types"),
        (
            "order(#[serde(default)] a: u32, b: u32) -> u8",
            "does not apply to this parameter",
        ),
        ("other() -> u8", "unresolved import"),
    ] {
        let errors = compile_source(&format!(
            "pub type Count = u64;
            pub mod api {{
                pub type Count = u32;
                pavane::requests! {{ protocol Shop; request order(a: u32, b: u32) -> u8; request count(a: Count) -> u8; }}
            }}
            pavane::choreography! {{
                protocol Shop;
                use requests api;
                role Server {{}}
                on request {header} at server: Server {{ return server.(0); }}
            }}"
        ));
        assert!(
            errors.contains(expected) && errors.is_empty() == expected.is_empty(),
            "{header}: {errors}"
        );
    }
}
