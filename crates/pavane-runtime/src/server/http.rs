//! HTTP/1.1 framing. It performs no I/O, so that HTTP runs on the node's event loop and an idle
//! node needs no thread or runtime for it.

use std::borrow::Cow;
use std::io::Write;
use std::ops::Range;

use httparse::Status::{Complete, Partial};
use pavane_core::{Refusal, RefusalKind};

use crate::wire::MAX_REQUEST_BYTES;

const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 100;
pub(super) const CONTINUE_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
pub(super) const JSON_CONTENT_TYPE: &str = "application/json";

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request<'a> {
    pub method: &'a str,
    /// The target without its query.
    pub path: &'a str,
    pub body: Cow<'a, [u8]>,
    pub keep_alive: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Parsed<'a> {
    /// A request and its length in the input.
    Complete(Request<'a>, usize),
    Incomplete {
        expects_continue: bool,
    },
}

/// A status code with the refusal that becomes the response's body.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct HttpError(pub u16, pub Refusal);

impl HttpError {
    pub fn new(status: u16, message: impl Into<String>) -> Self {
        Self(status, Refusal::new(RefusalKind::Invalid, message))
    }
}

impl From<Refusal> for HttpError {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal.kind {
            RefusalKind::Invalid => 400,
            RefusalKind::Expired => 410,
            RefusalKind::Overloaded => 429,
            RefusalKind::Unavailable => 503,
            RefusalKind::Unknown => 504,
        };
        Self(status, refusal)
    }
}

fn create_size_error() -> HttpError {
    HttpError::new(
        413,
        format!("the request body exceeds the limit of {MAX_REQUEST_BYTES} bytes"),
    )
}

/// Parses the first request in `input`. After an error the connection cannot be used.
pub(super) fn parse_request(input: &[u8]) -> Result<Parsed<'_>, HttpError> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut headers);
    let head_length = match head.parse(&input[..input.len().min(MAX_HEAD_BYTES)]) {
        Ok(Complete(length)) => length,
        Ok(Partial) if input.len() < MAX_HEAD_BYTES => {
            return Ok(Parsed::Incomplete {
                expects_continue: false,
            });
        }
        Ok(Partial) => {
            return Err(HttpError::new(
                431,
                format!("the headers exceed the limit of {MAX_HEAD_BYTES} bytes"),
            ));
        }
        Err(error) => {
            return Err(HttpError::new(
                400,
                format!("malformed HTTP request: {error}"),
            ));
        }
    };
    let mut keep_alive = head.version == Some(1);
    let (mut content_length, mut is_chunked, mut expects_continue) = (None, false, false);
    for header in head.headers.iter() {
        let is_named = |name: &str| header.name.eq_ignore_ascii_case(name);
        let value = std::str::from_utf8(header.value).unwrap_or_default().trim();
        if is_named("content-length") {
            let length = value
                .parse::<u64>()
                .ok()
                .filter(|&length| content_length.is_none_or(|earlier| earlier == length));
            content_length =
                Some(length.ok_or_else(|| {
                    HttpError::new(400, format!("invalid Content-Length {value:?}"))
                })?);
        } else if is_named("transfer-encoding") {
            is_chunked = value.eq_ignore_ascii_case("chunked");
            if !is_chunked {
                return Err(HttpError::new(
                    501,
                    format!("Transfer-Encoding {value:?} is not supported"),
                ));
            }
        } else if is_named("connection") {
            keep_alive &= !value
                .split(',')
                .any(|option| option.trim().eq_ignore_ascii_case("close"));
        } else if is_named("expect") {
            expects_continue = true;
        } else if is_named("origin") {
            // Otherwise any web page that the operator opens could write to a cluster on loopback.
            return Err(HttpError::new(
                403,
                "requests from web pages (with an Origin header) are refused",
            ));
        }
    }
    let rest = &input[head_length..];
    let body = match (is_chunked, content_length.unwrap_or(0)) {
        (true, _) if content_length.is_some() => {
            return Err(HttpError::new(
                400,
                "a chunked request cannot have a Content-Length",
            ));
        }
        (true, _) => parse_chunks(rest)?.map(|(body, length)| (Cow::Owned(body), length)),
        (false, length) if length > MAX_REQUEST_BYTES as u64 => return Err(create_size_error()),
        (false, length) => rest
            .get(..length as usize)
            .map(|body| (Cow::Borrowed(body), body.len())),
    };
    let Some((body, body_length)) = body else {
        return Ok(Parsed::Incomplete { expects_continue });
    };
    let path = head
        .path
        .and_then(|target| target.split('?').next())
        .unwrap_or_default();
    let request = Request {
        method: head.method.unwrap_or_default(),
        path,
        body,
        keep_alive,
    };
    Ok(Parsed::Complete(request, head_length + body_length))
}

/// Returns the decoded body and its encoded length, which the size limit applies to.
fn parse_chunks(input: &[u8]) -> Result<Option<(Vec<u8>, usize)>, HttpError> {
    let create_error = || HttpError::new(400, "malformed chunked body");
    let limited = &input[..input.len().min(MAX_REQUEST_BYTES)];
    let mut chunks: Vec<Range<usize>> = Vec::new();
    let mut offset = 0;
    while let Complete((prefix_length, size)) =
        httparse::parse_chunk_size(&limited[offset..]).map_err(|_| create_error())?
    {
        let start = offset + prefix_length;
        if size > MAX_REQUEST_BYTES as u64 {
            return Err(create_size_error());
        }
        if size == 0 {
            let mut trailers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
            let Complete((length, _)) = httparse::parse_headers(&limited[start..], &mut trailers)
                .map_err(|_| create_error())?
            else {
                break;
            };
            return Ok(Some((
                chunks
                    .into_iter()
                    .flat_map(|chunk| &limited[chunk])
                    .copied()
                    .collect(),
                start + length,
            )));
        }
        let end = start + size as usize;
        match limited.get(end..end + 2) {
            Some(b"\r\n") => chunks.push(start..end),
            Some(_) => return Err(create_error()),
            None => break,
        }
        offset = end + 2;
    }
    if input.len() > MAX_REQUEST_BYTES {
        Err(create_size_error())
    } else {
        Ok(None)
    }
}

/// Appends a response. `body` must not end with a newline: one is added, for terminals.
pub(super) fn encode_response(
    output: &mut Vec<u8>,
    status: u16,
    content_type: &str,
    body: &[u8],
    keep_alive: bool,
) {
    let reason = match status {
        200 => "OK",
        403 => "Forbidden",
        404 => "Not Found",
        405 => "Method Not Allowed",
        410 => "Gone",
        413 => "Content Too Large",
        429 => "Too Many Requests",
        431 => "Request Header Fields Too Large",
        500 => "Internal Server Error",
        501 => "Not Implemented",
        503 => "Service Unavailable",
        504 => "Gateway Timeout",
        _ => "Bad Request",
    };
    let connection = if keep_alive {
        ""
    } else {
        "Connection: close\r\n"
    };
    let length = body.len() + 1;
    write!(output, "HTTP/1.1 {status} {reason}\r\nContent-Type: {content_type}\r\nContent-Length: {length}\r\n{connection}\r\n")
        .expect("a Vec accepts every write");
    output.extend_from_slice(body);
    output.push(b'\n');
}

/// Appends a response whose body is `{"kind": ..., "message": ...}`.
pub(super) fn encode_error(
    output: &mut Vec<u8>,
    HttpError(status, refusal): &HttpError,
    keep_alive: bool,
) {
    let body = serde_json::to_vec(refusal).expect("a refusal has a JSON form");
    encode_response(output, *status, JSON_CONTENT_TYPE, &body, keep_alive);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PLAIN: &[u8] = b"POST /v1/put?x=1 HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello";
    const CHUNKED: &[u8] = b"POST /v1/put HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3;x\r\nllo\r\n0\r\nA: b\r\n\r\n";

    #[test]
    fn request_is_complete_exactly_at_its_last_byte() {
        for input in [PLAIN, CHUNKED] {
            for length in 0..input.len() {
                assert_eq!(
                    parse_request(&input[..length]),
                    Ok(Parsed::Incomplete {
                        expects_continue: false
                    })
                );
            }
            let expected = Request {
                method: "POST",
                path: "/v1/put",
                body: b"hello".into(),
                keep_alive: true,
            };
            assert_eq!(
                parse_request(&[input, PLAIN].concat()),
                Ok(Parsed::Complete(expected, input.len()))
            );
        }
    }

    #[test]
    fn invalid_requests_get_their_status_codes() {
        let long_header = format!("A: {}\r\n\r\n", "a".repeat(MAX_HEAD_BYTES));
        for (rest, expected_status) in [
            ("Content-Length: -1\r\n\r\n", 400),
            ("Content-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
            (
                "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
                400,
            ),
            ("Transfer-Encoding: chunked\r\n\r\n1\r\nabcd", 400),
            ("Origin: null\r\n\r\n", 403),
            ("Content-Length: 16777217\r\n\r\n", 413),
            (
                "Transfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n",
                413,
            ),
            (&long_header, 431),
            ("Transfer-Encoding: gzip\r\n\r\n", 501),
        ] {
            let input = format!("POST / HTTP/1.1\r\n{rest}");
            assert_eq!(
                parse_request(input.as_bytes()).unwrap_err().0,
                expected_status,
                "{rest:?}"
            );
        }
    }

    proptest! {
        #[test]
        fn mutated_request_stays_within_its_input(
            original in prop::sample::select(vec![PLAIN, CHUNKED]),
            mutations in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let mut input = original.to_vec();
            for (index, byte) in mutations {
                *index.get_mut(&mut input) = byte;
            }
            if let Ok(Parsed::Complete(request, length)) = parse_request(&input) {
                prop_assert!(request.body.len() < length && length <= input.len());
            }
        }
    }
}
