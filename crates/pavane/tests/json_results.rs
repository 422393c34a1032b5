//! The results of a request, as an HTTP client gets them.

use pavane::__private::RequestInfo;

#[pavane::data(json)]
struct Update {
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<Option<u8>>,
}

impl pavane::Call for Update {
    type Response = Self;
    const NAME: &'static str = "update";

    fn get_fingerprint() -> u64 {
        0
    }
}

#[test]
fn a_field_that_omits_none_may_be_some_null() {
    let response = pavane::encode(&Update { limit: Some(None) });
    let json = (RequestInfo::of::<Update>().format_json_response)(&response);
    assert_eq!(json.unwrap(), br#"{"limit":null}"#);
}
