//! HTTP/1.1 by hyper, over buffers instead of a socket. The node's event loop polls each session,
//! so HTTP needs no thread, no asynchronous runtime and no system call of its own.

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use bytes::{Buf, Bytes};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{self, HeaderValue};
use hyper::rt::ReadBufCursor;
use hyper::server::conn::http1;
use hyper::{HeaderMap, StatusCode};
use pavane_core::{Refusal, RefusalKind};

/// JSON takes up to six bytes for one byte of a string. The encoded request has its own limit.
const MAX_BODY_BYTES: usize = 64 << 20;

const MAX_HEAD_BYTES: usize = 16 << 10;
pub(crate) const JSON_CONTENT_TYPE: &str = "application/json";

pub(crate) type Request = hyper::Request<Vec<u8>>;
pub(crate) type Response = hyper::Response<Full<Bytes>>;

/// A status code with the refusal that becomes the response's body.
#[derive(Debug)]
pub(crate) struct HttpError(pub StatusCode, pub Refusal);

impl HttpError {
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        Self(status, Refusal::new(RefusalKind::Invalid, message))
    }

    fn format_body(&self) -> String {
        serde_json::to_string(&self.1).expect("a refusal has a JSON form")
    }

    pub fn into_response(self) -> Response {
        let mut response = create_response(JSON_CONTENT_TYPE, self.format_body().into());
        *response.status_mut() = self.0;
        if self.0 == StatusCode::PAYLOAD_TOO_LARGE {
            // The name in RFC 9110.
            let reason = hyper::ext::ReasonPhrase::from_static(b"Content Too Large");
            response.extensions_mut().insert(reason);
        }
        response
    }

    /// Appends the last response of a connection. hyper cannot answer a request whose headers are
    /// incomplete, and gives no cause for malformed ones.
    pub fn encode_final_response(&self, output: &mut Vec<u8>) {
        let body = self.format_body();
        let (status, length) = (self.0, body.len() + 1);
        _ = writeln!(
            output,
            "HTTP/1.1 {status}\r\nContent-Type: {JSON_CONTENT_TYPE}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n{body}"
        );
    }
}

impl From<Refusal> for HttpError {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal.kind {
            RefusalKind::Invalid => StatusCode::BAD_REQUEST,
            RefusalKind::Expired => StatusCode::GONE,
            RefusalKind::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            RefusalKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            RefusalKind::Full => StatusCode::INSUFFICIENT_STORAGE,
            RefusalKind::Unknown => StatusCode::GATEWAY_TIMEOUT,
        };
        Self(status, refusal)
    }
}

/// Returns a 200 response. `body` must not end with a newline: one is added, for terminals.
pub(crate) fn create_response(content_type: &'static str, mut body: Vec<u8>) -> Response {
    body.push(b'\n');
    let mut response = Response::new(body.into());
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// What the event loop and hyper's connection pass to each other.
#[derive(Default)]
struct Buffers {
    input: Bytes,
    output: Vec<u8>,
    /// The part of the current request's body that has arrived.
    body: Vec<u8>,
    request: Option<Request>,
    response: Option<Response>,
}

#[derive(Clone, Default)]
struct SharedBuffers(Rc<RefCell<Buffers>>);

impl hyper::rt::Read for SharedBuffers {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context,
        mut cursor: ReadBufCursor,
    ) -> Poll<io::Result<()>> {
        let input = &mut self.0.borrow_mut().input;
        if input.is_empty() {
            // This frees the allocation. No waker is needed, since new input is followed by a poll.
            *input = Bytes::new();
            return Poll::Pending;
        }
        let length = input.len().min(cursor.remaining());
        cursor.put_slice(&input[..length]);
        input.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl hyper::rt::Write for SharedBuffers {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(self.0.borrow_mut().output.write(bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Poll::Ready(self.0.borrow_mut().output.write_vectored(slices))
    }

    /// Otherwise hyper copies each body into a buffer that never shrinks.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl SharedBuffers {
    async fn serve_request(
        self,
        request: hyper::Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let (head, body) = request.into_parts();
        let result = self.read_body(&head.headers, body).await;
        let body = std::mem::take(&mut self.0.borrow_mut().body);
        if let Err(error) = result {
            let mut response = error.into_response();
            let headers = response.headers_mut();
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
            return Ok(response);
        }
        self.0.borrow_mut().request = Some(Request::from_parts(head, body));
        let take_response = || self.0.borrow_mut().response.take();
        Ok(poll_fn(|_| take_response().map_or(Poll::Pending, Poll::Ready)).await)
    }

    async fn read_body(&self, headers: &HeaderMap, mut body: Incoming) -> Result<(), HttpError> {
        validate_headers(headers)?;
        loop {
            let received_bytes = self.0.borrow().body.len() as u64;
            if body.size_hint().lower().saturating_add(received_bytes) > MAX_BODY_BYTES as u64 {
                return Err(HttpError::new(
                    StatusCode::PAYLOAD_TOO_LARGE,
                    format!("the request body exceeds the limit of {MAX_BODY_BYTES} bytes"),
                ));
            }
            let Some(frame) = body.frame().await else {
                return Ok(());
            };
            if let Some(data) = frame.map_err(convert_error)?.data_ref() {
                self.0.borrow_mut().body.extend_from_slice(data);
            }
        }
    }
}

/// Appends the only response to a client whose requests are not read.
pub(crate) fn encode_forbidden_response(output: &mut Vec<u8>, message: &str) {
    let body = serde_json::json!({ "kind": "invalid", "message": message }).to_string() + "\n";
    let head = "HTTP/1.1 403 Forbidden\r\ncontent-type: application/json\r\nconnection: close";
    output.extend(format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).bytes());
}

fn validate_headers(headers: &HeaderMap) -> Result<(), HttpError> {
    for (name, value) in headers {
        if name == header::ORIGIN {
            // Otherwise any web page that the operator opens could write to a cluster on loopback.
            return Err(HttpError::new(
                StatusCode::FORBIDDEN,
                "requests from web pages (with an Origin header) are refused",
            ));
        }
        if name == header::TRANSFER_ENCODING && !value.as_bytes().eq_ignore_ascii_case(b"chunked") {
            return Err(HttpError::new(
                StatusCode::NOT_IMPLEMENTED,
                format!("Transfer-Encoding {value:?} is not supported"),
            ));
        }
    }
    Ok(())
}

/// Returns whether a `Prefer` header (RFC 7240) lists `server-timing`.
fn prefers_timing(headers: &HeaderMap) -> bool {
    let values = headers.get_all("prefer").into_iter();
    (values.flat_map(|value| value.as_bytes().split(|&byte| byte == b','))).any(|preference| {
        preference
            .trim_ascii()
            .eq_ignore_ascii_case(b"server-timing")
    })
}

fn convert_error(error: hyper::Error) -> HttpError {
    if error.is_parse_too_large() {
        return HttpError::new(
            StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            format!("the headers exceed the limit of {MAX_HEAD_BYTES} bytes or 100 fields"),
        );
    }
    let cause = std::error::Error::source(&error).unwrap_or(&error);
    HttpError::new(
        StatusCode::BAD_REQUEST,
        format!("malformed HTTP request: {cause}"),
    )
}

/// Records that hyper asks for another poll.
#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// The HTTP state of one connection. It has at most one request without a response.
pub(crate) struct Session {
    /// `None` once the last response is written.
    connection: Option<Pin<Box<dyn Future<Output = hyper::Result<()>>>>>,
    buffers: SharedBuffers,
    wake_flag: Arc<WakeFlag>,
    /// Present if the current request prefers a `Server-Timing` header, and empty until it has ended.
    pub server_timing: Option<String>,
}

impl Session {
    pub fn new() -> Self {
        let buffers = SharedBuffers::default();
        let service = hyper::service::service_fn({
            let buffers = buffers.clone();
            move |request| buffers.clone().serve_request(request)
        });
        let connection = http1::Builder::new()
            .half_close(true)
            .title_case_headers(true)
            .auto_date_header(false)
            .header_read_timeout(None)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(buffers.clone(), service);
        Self {
            connection: Some(Box::pin(connection)),
            buffers,
            wake_flag: Arc::default(),
            server_timing: None,
        }
    }

    /// Returns the next request, if `input` completes it or it was complete before. Interim
    /// responses, and those to malformed requests, are appended to `output`.
    pub fn receive_request(&mut self, input: &[u8], output: &mut Vec<u8>) -> Option<Request> {
        if !input.is_empty() {
            let buffered = &mut self.buffers.0.borrow_mut().input;
            *buffered = [buffered, input].concat().into();
        }
        self.poll_connection(output);
        let request = self.buffers.0.borrow_mut().request.take()?;
        self.server_timing = prefers_timing(request.headers()).then(String::new);
        Some(request)
    }

    /// Appends the response to the last request to `output`.
    pub fn send_response(&mut self, mut response: Response, output: &mut Vec<u8>) {
        if let Some(text) = self.server_timing.take().filter(|text| !text.is_empty()) {
            let value = HeaderValue::try_from(text).expect("the names of stages are tokens");
            response.headers_mut().insert("server-timing", value);
        }
        self.buffers.0.borrow_mut().response = Some(response);
        self.poll_connection(output);
    }

    /// Returns whether a pipelined request is complete without further input.
    pub fn has_request(&self) -> bool {
        self.buffers.0.borrow().request.is_some()
    }

    pub fn is_closed(&self) -> bool {
        self.connection.is_none()
    }

    /// Returns the buffered input, apart from at most `MAX_HEAD_BYTES` inside hyper.
    pub fn get_buffered_bytes(&self) -> usize {
        let buffers = self.buffers.0.borrow();
        let request = buffers.request.as_ref();
        buffers.input.len() + buffers.body.len() + request.map_or(0, |request| request.body().len())
    }

    fn poll_connection(&mut self, output: &mut Vec<u8>) {
        let Some(connection) = &mut self.connection else {
            return;
        };
        let (start, waker) = (output.len(), Waker::from(self.wake_flag.clone()));
        std::mem::swap(output, &mut self.buffers.0.borrow_mut().output);
        // hyper wakes itself only after progress, so the input bounds this loop.
        let result = loop {
            self.wake_flag.0.store(false, Ordering::Relaxed);
            let result = connection.as_mut().poll(&mut Context::from_waker(&waker));
            if result.is_ready() || !self.wake_flag.0.load(Ordering::Relaxed) {
                break result;
            }
        };
        std::mem::swap(output, &mut self.buffers.0.borrow_mut().output);
        let Poll::Ready(result) = result else {
            return;
        };
        self.connection = None;
        if let Some(error) = result.err().filter(hyper::Error::is_parse) {
            // Only hyper's own response has no body. One that names the cause replaces it.
            let written = &output[start..];
            if written.ends_with(b"Content-Length: 0\r\n\r\n")
                && let Some(offset) = written.windows(5).rposition(|text| text == b"HTTP/")
            {
                output.truncate(start + offset);
            }
            convert_error(error).encode_final_response(output);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &[u8] = b"POST /v1/put?x=1 HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello";
    const CHUNKED: &[u8] = b"POST http://a/v1/put HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3;x\r\nllo\r\n0\r\nA: b\r\n\r\n";

    #[test]
    fn request_is_complete_exactly_at_its_last_byte() {
        let (mut session, mut output) = (Session::new(), Vec::new());
        for input in [PLAIN, CHUNKED, PLAIN] {
            let (&last_byte, bytes) = input.split_last().unwrap();
            for &byte in bytes {
                assert!(session.receive_request(&[byte], &mut output).is_none());
            }
            let request = session.receive_request(&[last_byte], &mut output).unwrap();
            assert_eq!(request.uri().path(), "/v1/put");
            assert_eq!(request.body(), b"hello");
            session.send_response(create_response("a/b", Vec::new()), &mut output);
            assert_eq!(session.get_buffered_bytes(), 0);
        }
    }

    #[test]
    fn body_may_have_six_bytes_for_each_byte_of_ten_thousand_long_keys() {
        let length = 10_000 * (6 * 1024 + 4);
        let input = format!(
            "POST / HTTP/1.1\r\nContent-Length: {length}\r\n\r\n{}",
            "a".repeat(length)
        );
        let (mut session, mut output) = (Session::new(), Vec::new());
        let mut chunks = input.as_bytes().chunks(1 << 16);
        let request = chunks.find_map(|chunk| session.receive_request(chunk, &mut output));
        assert_eq!(request.unwrap().body().len(), length);
    }

    #[test]
    fn pipelined_request_is_complete_after_the_previous_response() {
        let (mut session, mut output) = (Session::new(), Vec::new());
        let mut input = [PLAIN, CHUNKED].concat().repeat(500);
        for index in 0..1000 {
            let request = session.receive_request(&std::mem::take(&mut input), &mut output);
            assert_eq!(request.unwrap().body(), b"hello");
            session.send_response(create_response("a/b", Vec::new()), &mut output);
            assert_eq!(session.has_request(), index < 999);
        }
    }

    #[test]
    fn invalid_requests_get_their_status_codes_and_causes() {
        let long_header = format!("A: {}\r\n\r\n", "a".repeat(2 * MAX_HEAD_BYTES));
        let chunked = "Transfer-Encoding: chunked\r\n\r\n";
        let long_chunk = format!("{chunked}8000000\r\n{}", "a".repeat(MAX_BODY_BYTES + 1));
        for (rest, expected_status) in [
            ("Content-Length: -1\r\n\r\n", "400"),
            ("Content-Length: +1\r\n\r\na", "400"),
            ("Content-Length: 1\r\nContent-Length: 2\r\n\r\n", "400"),
            (&format!("{chunked}1\r\nabcd"), "400"),
            ("Origin: null\r\n\r\n", "403"),
            ("Content-Length: 67108865\r\n\r\n", "413"),
            (&long_chunk, "413"),
            (&long_header, "431"),
            ("Transfer-Encoding: gzip, chunked\r\n\r\n", "501"),
        ] {
            let (mut session, mut output) = (Session::new(), Vec::new());
            let input = format!("POST / HTTP/1.1\r\n{rest}");
            let request = session.receive_request(input.as_bytes(), &mut output);
            let output = String::from_utf8(output).unwrap();
            assert!(request.is_none() && session.is_closed(), "{output}");
            assert_eq!(&output[9..12], expected_status, "{output}");
            let (_, body) = output.split_once("\r\n\r\n").unwrap();
            serde_json::from_str::<Refusal>(body).unwrap();
        }
    }
}
