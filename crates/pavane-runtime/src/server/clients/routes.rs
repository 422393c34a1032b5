//! Routes HTTP requests to procedures and to the administrative requests, and sends their results.

use std::time::Duration;

use hyper::StatusCode;
use hyper::header::{ALLOW, CONNECTION, HeaderValue};
use pavane_core::{Refusal, RefusalKind, RequestInfo, Watermark};

use super::converter::{self, Conversion, ConversionResult};
use super::parse_json;
use crate::admin::AdminRequest;
use crate::network::http::{HttpError, JSON_CONTENT_TYPE, Request, Response, create_response};
use crate::network::{ConnectionId, Connections};
use crate::server::{Server, metrics};
use crate::wire::hash_client_name;

/// A node kind follows it.
const NODES_PREFIX: &str = "/nodes/";

#[derive(Clone, Copy)]
enum Route {
    Status,
    Nodes,
    Metrics,
    Partition,
    Procedure(usize),
}

impl Route {
    fn get_allowed_methods(self) -> &'static str {
        match self {
            Self::Status | Self::Nodes | Self::Metrics => "GET, HEAD",
            Self::Partition | Self::Procedure(_) => "POST",
        }
    }
}

fn parse_parameters(info: &RequestInfo, body: &[u8]) -> ConversionResult {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    (info.parse_json_request)(if body.is_empty() { b"{}" } else { body }).map_err(|error| {
        let message = format!("invalid parameters of `{}`: {error}", info.name);
        HttpError::new(StatusCode::BAD_REQUEST, message)
    })
}

fn parse_timeout(request: &Request) -> Result<Duration, HttpError> {
    let Some(value) = request.headers().get("pavane-timeout-ms") else {
        return Ok(Duration::MAX);
    };
    let timeout_ms = value.to_str().ok().and_then(|text| text.parse().ok());
    timeout_ms.map(Duration::from_millis).ok_or_else(|| {
        let message = format!("`Pavane-Timeout-Ms` is {value:?}, but must be a whole number");
        HttpError::new(StatusCode::BAD_REQUEST, message)
    })
}

pub(super) fn format_result(info: &RequestInfo, payload: &[u8]) -> ConversionResult {
    (info.format_json_response)(payload).map_err(|error| {
        let message = format!("the result of `{}` has no JSON form: {error}", info.name);
        HttpError(
            StatusCode::INTERNAL_SERVER_ERROR,
            Refusal::new(RefusalKind::Unknown, message),
        )
    })
}

pub(super) fn send_json_result(
    connections: &mut Connections,
    id: ConnectionId,
    json: ConversionResult,
    watermark: Watermark,
) {
    let mut response = json.map(|json| create_response(JSON_CONTENT_TYPE, json));
    if let (Ok(response), false) = (&mut response, watermark.is_none()) {
        let value = HeaderValue::try_from(watermark.to_string());
        let headers = response.headers_mut();
        headers.insert("pavane-watermark", value.expect("a watermark is ASCII"));
    }
    send_http_response(
        connections,
        id,
        response.unwrap_or_else(HttpError::into_response),
    );
}

fn send_http_response(connections: &mut Connections, id: ConnectionId, mut response: Response) {
    let Some(connection) = connections.find_connection(id) else {
        return;
    };
    let Some(session) = &mut connection.http else {
        return;
    };
    if connection.lateness_ms > 0 {
        (response.headers_mut()).insert("pavane-lateness-ms", connection.lateness_ms.into());
    }
    session.send_response(response, connection.channel.get_output());
    // The flush resumes the connection, which then takes the pipelined request.
    connection.is_paused |= session.has_request() || session.get_buffered_bytes() > 0;
    if session.is_closed() {
        connections.finish_connection(id, false);
    }
    connections.prepare_output(id);
}

impl Server {
    /// Passes `input` to the connection's session, and handles its next request.
    pub(in crate::server) fn handle_http_input(&mut self, id: ConnectionId, input: &[u8]) {
        let Some(connection) = self.connections.find_connection(id) else {
            return;
        };
        let Some(session) = &mut connection.http else {
            return;
        };
        if let Some(request) = session.receive_request(input, connection.channel.get_output()) {
            connection.has_new_request = true;
            if let Some(result) = self.handle_http_request(id, request).transpose() {
                let response = result.unwrap_or_else(HttpError::into_response);
                send_http_response(&mut self.connections, id, response);
            }
        } else if session.is_closed() {
            self.connections.finish_connection(id, false);
        }
    }

    fn receive_body(
        &mut self,
        id: ConnectionId,
        procedure_index: usize,
        body: Vec<u8>,
    ) -> Result<(), HttpError> {
        let info = self.clients.procedures[procedure_index].info;
        if body.len() < converter::MIN_INPUT_BYTES {
            self.receive_http_request(id, procedure_index, &parse_parameters(&info, &body)?);
        } else if let Some(connection) = self.connections.find_connection(id) {
            let conversion = Conversion {
                connection: id,
                procedure_index,
                is_request: true,
                input_bytes: body.len(),
                watermark: Watermark::default(),
            };
            let result = self
                .clients
                .converter
                .queue_conversion(conversion, move || parse_parameters(&info, &body));
            let metrics = &mut self.clients.procedures[procedure_index].metrics;
            result.inspect_err(|refusal| metrics.record_outcome(Some(refusal.kind)))?;
            connection.pending_count += 1;
        }
        Ok(())
    }

    /// Continues the requests whose parameters or results have been converted.
    pub(in crate::server) fn handle_conversions(&mut self) {
        for _ in 0..converter::MAX_RESULTS_PER_TURN {
            let Some((conversion, result)) = self.clients.converter.take_result() else {
                return;
            };
            let (id, index) = (conversion.connection, conversion.procedure_index);
            if let (true, Ok(payload)) = (conversion.is_request, &result) {
                if let Some(connection) = self.connections.find_connection(id) {
                    connection.pending_count -= 1;
                    self.clients.begin_read(self.now, Duration::ZERO);
                    self.receive_http_request(id, index, payload);
                    // This clears `has_new_request`, which would exempt the next read from its timeout.
                    self.connections.record_input(id, false, 0);
                }
                continue;
            }
            let result =
                result.and_then(
                    |json| match self.connections.reserve_output(id, json.len()) {
                        true => Ok(json),
                        false => Err(super::create_output_refusal().into()),
                    },
                );
            let refusal = result.as_ref().err().map(|error| error.1.kind);
            if self.clients.procedures[index].end_request(&mut self.connections, id, refusal) {
                send_json_result(&mut self.connections, id, result, conversion.watermark);
            }
        }
        self.control.waker.wake_loop();
    }

    fn find_route(&self, path: &str) -> Result<Route, HttpError> {
        match path {
            "/status" => return Ok(Route::Status),
            "/metrics" => return Ok(Route::Metrics),
            "/partition" => return Ok(Route::Partition),
            _ if path.starts_with(NODES_PREFIX) => return Ok(Route::Nodes),
            _ => {}
        }
        let (name, mut procedures) = (path.strip_prefix("/v1/"), self.clients.procedures.iter());
        let index = procedures.position(|procedure| Some(procedure.info.name) == name);
        index.map(Route::Procedure).ok_or_else(|| {
            let message = format!(
                "unknown path {path}; use /status, /metrics or /v1/PROCEDURE; {}",
                self.clients.describe_procedures()
            );
            HttpError::new(StatusCode::NOT_FOUND, message)
        })
    }

    /// The client may have further addresses, at which its own cluster still listens.
    fn verify_cluster_id(&self, request: &Request) -> Result<(), Refusal> {
        match request.headers().get("pavane-cluster-id") {
            Some(expected) if *expected != self.cluster_id.to_string() => Err(Refusal::new(
                RefusalKind::Unavailable,
                format!(
                    "node `{}` belongs to cluster {}, not to cluster {expected:?}",
                    self.entry.name, self.cluster_id
                ),
            )),
            _ => Ok(()),
        }
    }

    /// Returns the response, or `None` if a procedure answers.
    fn handle_http_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
    ) -> Result<Option<Response>, HttpError> {
        let (method, path, body) = (request.method(), request.uri().path(), request.body());
        self.verify_cluster_id(&request)?;
        let route = self.find_route(path)?;
        let allowed_methods = route.get_allowed_methods();
        if !allowed_methods
            .split(',')
            .any(|allowed| allowed.trim_start() == method)
        {
            let message = format!("{path} takes {allowed_methods}, not {method}");
            let mut response =
                HttpError::new(StatusCode::METHOD_NOT_ALLOWED, message).into_response();
            let headers = response.headers_mut();
            headers.insert(ALLOW, HeaderValue::from_static(allowed_methods));
            return Ok(Some(response));
        }
        let admin_request = match route {
            Route::Status => AdminRequest::GetStatus,
            Route::Nodes => AdminRequest::ListNodes(path[NODES_PREFIX.len()..].to_owned()),
            Route::Partition => AdminRequest::SetPartition(parse_json(body)?),
            Route::Metrics => {
                let text = self.format_metrics();
                return Ok(Some(create_response(metrics::CONTENT_TYPE, text.into())));
            }
            Route::Procedure(index) => {
                if let Err(refusal) = self.connections.admit_client(connection) {
                    let mut response = HttpError::from(refusal).into_response();
                    (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
                    return Ok(Some(response));
                }
                let timeout = parse_timeout(&request)?;
                if let Some(connection) = self.connections.find_connection(connection) {
                    let name = request.headers().get("pavane-client");
                    let name_hash = name.map(|name| hash_client_name(name.as_bytes()));
                    self.clients.identify_client(connection, name_hash);
                    connection.timeout = timeout;
                }
                self.receive_body(connection, index, request.into_body())?;
                return Ok(None);
            }
        };
        let json = self.handle_admin_request(admin_request)?;
        Ok(Some(create_response(JSON_CONTENT_TYPE, json)))
    }
}
