//! Monitors: folds over the events, requests and responses of an execution.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Call, Data, Event, Refusal, RefusalKind, decode, encode};

use super::Scenario;
use crate::lookups::{LookupKind, evaluate_property, record_lookup};

/// Something that monitors can see.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Occurrence {
    Event(Event),
    /// A request arrives at a node, or ends.
    Request {
        client_index: u32,
        /// The number of earlier requests of the client.
        request_index: u32,
        /// The path of its type.
        name: String,
        payload: Vec<u8>,
        /// `None` when it arrives. A crash of its node ends it with an `Unknown` refusal.
        result: Option<Result<Vec<u8>, Refusal>>,
    },
    /// Only the zone of the observer reads it.
    Timers(crate::system::TimerChange),
}

impl Occurrence {
    /// Whether a request ends with a result, or with a refusal other than `Unknown`.
    fn has_known_outcome(&self) -> bool {
        let is_unknown = |refusal: &Refusal| refusal.kind == RefusalKind::Unknown;
        matches!(self, Self::Request { result: Some(result), .. } if !result.as_ref().is_err_and(is_unknown))
    }
}

/// One event, or the arrival or the end of one request.
pub struct Observation<'a>(pub(crate) &'a Occurrence);

impl Observation<'_> {
    /// Returns the event if it has the type `E`.
    pub fn get_event<E: Data>(&self) -> Option<E> {
        let event = match self.0 {
            Occurrence::Event(event) => event.decode_as(),
            Occurrence::Request { .. } | Occurrence::Timers(_) => None,
        };
        record_lookup(LookupKind::Event, std::any::type_name::<E>(), event)
    }

    /// Returns the request if one of type `C` arrives at a node.
    pub fn get_request<C: Call>(&self) -> Option<C> {
        self.decode_request()
            .filter(|_| self.get_result().is_none())
    }

    /// Returns the request and its response if one of type `C` is answered.
    pub fn get_response<C: Call>(&self) -> Option<(C, C::Response)> {
        let request = self.decode_request().filter(|_| self.0.has_known_outcome());
        let request = record_lookup(LookupKind::Outcome, C::NAME, request)?;
        let response = self.get_result()?.as_ref().ok()?;
        Some((request, decode(response).expect("a response has its type")))
    }

    /// Returns the request and its refusal if one of type `C` is refused, or its node crashes.
    pub fn get_refusal<C: Call>(&self) -> Option<(C, Refusal)> {
        Some((self.decode_request()?, self.get_result()?.clone().err()?))
    }

    /// Returns the client of a request or response, numbered in the order of the scenario. The
    /// requests of the setup belong to one further client.
    pub fn get_client_index(&self) -> Option<usize> {
        let Occurrence::Request { client_index, .. } = self.0 else {
            return None;
        };
        Some(*client_index as usize)
    }

    fn get_result(&self) -> Option<&Result<Vec<u8>, Refusal>> {
        let Occurrence::Request { result, .. } = self.0 else {
            return None;
        };
        result.as_ref()
    }

    fn decode_request<C: Call>(&self) -> Option<C> {
        let request = match self.0 {
            Occurrence::Request { name, payload, .. } if name == std::any::type_name::<C>() => {
                Some(decode(payload).expect("a request has its type"))
            }
            _ => None,
        };
        record_lookup(LookupKind::Request, C::NAME, request)
    }
}

type Fold = Arc<dyn Fn(&[u8], &Observation<'_>) -> Result<Vec<u8>, String> + Send + Sync>;

/// A monitor without the type of its state.
#[derive(Clone)]
pub(crate) struct Monitor {
    pub name: String,
    /// What `is_interested` accepts, for the report that nothing did.
    pub subject: String,
    /// Whether [`Scenario::require_linearizability`] added it.
    pub is_linearizability: bool,
    pub initial_state: Vec<u8>,
    /// Whether the monitor reads an occurrence. One that no monitor reads is not a visible step.
    pub is_interested: Arc<dyn Fn(&Occurrence) -> bool + Send + Sync>,
    pub observe: Fold,
    pub codec: pavane_core::Codec,
}

impl Scenario {
    /// Folds every event, request and response into a state. `Err` is a violation.
    pub fn add_monitor<M: Data + Default>(
        self,
        name: &str,
        observe: impl Fn(&mut M, &Observation<'_>) -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        self.add_filtered_monitor(
            name,
            "event or request".to_owned(),
            |seen| !matches!(seen, Occurrence::Timers(_)),
            observe,
        )
    }

    /// Folds the events of type `E` into a state. `Err` is a violation.
    pub fn add_event_monitor<M: Data + Default, E: Data>(
        self,
        name: &str,
        observe: impl Fn(&mut M, &E) -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        let is_interested = |seen: &Occurrence| Observation(seen).get_event::<E>().is_some();
        let subject = format!("event of type `{}`", std::any::type_name::<E>());
        self.add_filtered_monitor(name, subject, is_interested, move |state, seen| {
            observe(
                state,
                &seen
                    .get_event()
                    .expect("the monitor sees only its own type"),
            )
        })
    }

    pub(super) fn add_filtered_monitor<M: Data + Default>(
        mut self,
        name: &str,
        subject: String,
        is_interested: impl Fn(&Occurrence) -> bool + Send + Sync + 'static,
        observe: impl Fn(&mut M, &Observation<'_>) -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        let property_name = name.to_owned();
        let observe = move |bytes: &[u8], seen: &Observation<'_>| {
            let mut state = decode(bytes).expect("a monitor decodes its own state");
            evaluate_property(&property_name, || observe(&mut state, seen)).map(|()| encode(&state))
        };
        self.monitors.push(Monitor {
            name: name.to_owned(),
            subject,
            is_linearizability: false,
            initial_state: encode(&M::default()),
            is_interested: Arc::new(is_interested),
            observe: Arc::new(observe),
            codec: pavane_core::Codec::of::<M>(),
        });
        self
    }
}
