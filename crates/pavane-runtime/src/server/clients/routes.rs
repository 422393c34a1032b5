//! Routes HTTP requests to procedures and to the administrative requests, and sends their results.

use super::{ReplyFormat, parse_json};
use crate::admin::AdminRequest;
use crate::network::{ConnectionId, Connections, Protocol};
use crate::server::Server;
use crate::server::http::{self, HttpError, JSON_CONTENT_TYPE, Parsed};
use crate::server::metrics;

/// A content type and a body.
pub(super) type HttpBody = (&'static str, Vec<u8>);

pub(super) fn send_http_result(
    connections: &mut Connections,
    connection: ConnectionId,
    result: Result<HttpBody, HttpError>,
    keep_alive: bool,
) {
    let Some(channel) = connections.prepare_output(connection) else {
        return;
    };
    match result {
        Ok((content_type, body)) => {
            http::encode_response(channel.get_output(), 200, content_type, &body, keep_alive)
        }
        Err(error) => http::encode_error(channel.get_output(), &error, keep_alive),
    }
    if !keep_alive {
        connections.finish_connection(connection, false);
    }
}

impl Server {
    /// Handles the complete requests in `input` until one has to wait, and returns their length.
    pub(in crate::server) fn handle_http_input(&mut self, id: ConnectionId, input: &[u8]) -> usize {
        let mut offset = 0;
        while let Some(connection) = self
            .connections
            .find_connection(id)
            .filter(|_| offset < input.len())
        {
            let Protocol::Http { has_sent_continue } = connection.protocol else {
                break;
            };
            if self.clients.should_pause(connection) {
                connection.is_paused = true;
                break;
            }
            match http::parse_request(&input[offset..]) {
                Ok(Parsed::Complete(request, length)) => {
                    connection.protocol = Protocol::Http {
                        has_sent_continue: false,
                    };
                    offset += length;
                    if let Some(result) = self.handle_http_request(id, &request).transpose() {
                        send_http_result(&mut self.connections, id, result, request.keep_alive);
                    }
                }
                Ok(Parsed::Incomplete { expects_continue }) => {
                    if expects_continue && !has_sent_continue {
                        connection.protocol = Protocol::Http {
                            has_sent_continue: true,
                        };
                        connection
                            .channel
                            .get_output()
                            .extend_from_slice(http::CONTINUE_RESPONSE);
                    }
                    break;
                }
                Err(error) => send_http_result(&mut self.connections, id, Err(error), false),
            }
        }
        offset
    }

    /// Returns the body of the response, or `None` if a procedure answers.
    fn handle_http_request(
        &mut self,
        connection: ConnectionId,
        request: &http::Request,
    ) -> Result<Option<HttpBody>, HttpError> {
        let path = request.path;
        let require_method = |method: &str| match request.method == method {
            true => Ok(()),
            false => Err(HttpError::new(
                405,
                format!("{path} takes {method}, not {}", request.method),
            )),
        };
        let admin_request = match path {
            "/status" => require_method("GET").map(|()| AdminRequest::GetStatus)?,
            "/partition" => require_method("POST")
                .and_then(|()| Ok(AdminRequest::SetPartition(parse_json(&request.body)?)))?,
            "/metrics" => {
                return require_method("GET")
                    .map(|()| Some((metrics::CONTENT_TYPE, self.format_metrics().into())));
            }
            _ => {
                let name = path.strip_prefix("/v1/");
                let Some(index) = self
                    .clients
                    .procedures
                    .iter()
                    .position(|procedure| Some(procedure.info.name) == name)
                else {
                    let message = format!(
                        "unknown path {path}; use /status, /metrics or /v1/PROCEDURE; {}",
                        self.clients.describe_procedures()
                    );
                    return Err(HttpError::new(404, message));
                };
                require_method("POST")?;
                let info = &self.clients.procedures[index].info;
                let body = request
                    .body
                    .strip_prefix("\u{feff}".as_bytes())
                    .unwrap_or(&request.body);
                let payload = (info.parse_json_request)(if body.is_empty() { b"{}" } else { body })
                    .map_err(|error| {
                        HttpError::new(
                            400,
                            format!("invalid parameters of `{}`: {error}", info.name),
                        )
                    })?;
                self.start_request(
                    connection,
                    ReplyFormat::Http {
                        keep_alive: request.keep_alive,
                    },
                    index,
                    &payload,
                );
                return Ok(None);
            }
        };
        Ok(Some((
            JSON_CONTENT_TYPE,
            self.handle_admin_request(admin_request)?,
        )))
    }
}
