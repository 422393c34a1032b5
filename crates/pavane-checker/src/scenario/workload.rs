//! The requests of clients and the steps of the setup.

use std::any::type_name;
use std::sync::Arc;

use pavane_core::{Call, RequestInfo, decode, encode};

/// The nodes that may receive a request or start a procedure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub(crate) kind_name: String,
    pub(crate) group: Option<usize>,
    pub(crate) node: Option<usize>,
}

impl Target {
    /// Any node of the kind's group number `group`.
    pub fn group(kind_name: &str, group: usize) -> Self {
        Self {
            group: Some(group),
            ..kind_name.into()
        }
    }

    /// The kind's node number `node`, counted across its groups.
    pub fn node(kind_name: &str, node: usize) -> Self {
        Self {
            node: Some(node),
            ..kind_name.into()
        }
    }
}

/// Any node of the kind.
impl From<&str> for Target {
    fn from(kind_name: &str) -> Self {
        Self {
            kind_name: kind_name.to_owned(),
            group: None,
            node: None,
        }
    }
}

/// Builds an encoded request from the encoded response to the previous one.
type RequestBuilder = Arc<dyn Fn(Option<&[u8]>) -> Option<Vec<u8>> + Send + Sync>;

/// A request without its type.
#[derive(Clone)]
pub(crate) struct EncodedRequest {
    pub target: Target,
    pub name: &'static str,
    /// The path of its type. Two protocols can have requests with one `name`.
    pub type_name: &'static str,
    pub info: RequestInfo,
    /// The `type_name` of the request whose response `build` decodes.
    pub previous_name: Option<&'static str>,
    pub build: RequestBuilder,
}

impl EncodedRequest {
    fn new<C: Call>(target: Target, request: &C) -> Self {
        let payload = encode(request);
        let build = Arc::new(move |_: Option<&[u8]>| Some(payload.clone()));
        Self {
            target,
            name: C::NAME,
            type_name: type_name::<C>(),
            info: RequestInfo::of::<C>(),
            previous_name: None,
            build,
        }
    }
}

/// A sequence of requests, each sent once the previous one has ended.
#[derive(Clone, Default)]
#[must_use]
pub struct Client {
    pub(crate) requests: Vec<EncodedRequest>,
}

impl Client {
    /// Creates a client without requests.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends a request.
    pub fn send<C: Call>(mut self, target: impl Into<Target>, request: C) -> Self {
        self.requests
            .push(EncodedRequest::new(target.into(), &request));
        self
    }

    /// Appends a request that `build` derives from the response to the previous one, of type `P`.
    /// The response is `None` after a refusal or a crash. A result of `None` ends the client.
    pub fn send_after<P: Call, C: Call>(
        mut self,
        target: impl Into<Target>,
        build: impl Fn(Option<&P::Response>) -> Option<C> + Send + Sync + 'static,
    ) -> Self {
        let build = move |response: Option<&[u8]>| {
            let response = response.map(|bytes| decode(bytes).expect("a response has its type"));
            build(response.as_ref()).map(|request| encode(&request))
        };
        self.requests.push(EncodedRequest {
            target: target.into(),
            name: C::NAME,
            type_name: type_name::<C>(),
            info: RequestInfo::of::<C>(),
            previous_name: Some(type_name::<P>()),
            build: Arc::new(build),
        });
        self
    }
}

#[derive(Clone)]
pub(crate) enum SetupStep {
    Start(String, Target),
    Request(EncodedRequest),
    Settle,
    Exclude(String),
}

/// One step of the deterministic prefix of a scenario.
#[derive(Clone)]
pub struct Setup(pub(crate) SetupStep);

impl Setup {
    /// Starts a timer or condition procedure at the first node of `target` that can.
    pub fn start(procedure: &str, target: impl Into<Target>) -> Self {
        Self(SetupStep::Start(procedure.to_owned(), target.into()))
    }

    /// Sends `request` to the first node of `target` that accepts it.
    pub fn request<C: Call>(target: impl Into<Target>, request: C) -> Self {
        Self(SetupStep::Request(EncodedRequest::new(
            target.into(),
            &request,
        )))
    }

    /// Only runs until nothing is left to do.
    pub fn settle() -> Self {
        Self(SetupStep::Settle)
    }

    /// Keeps a condition procedure from starting by itself during the whole setup.
    pub fn exclude(procedure: &str) -> Self {
        Self(SetupStep::Exclude(procedure.to_owned()))
    }
}
