//! A monitor that searches for a linearization of the history (Wing and Gong, 1993).
//!
//! An operation begins when its request arrives at a node and ends when the response leaves it.
//! Every real interval contains that one, so these histories are the hardest to linearize.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Call, RefusalKind, RequestInfo, decode};

use super::{Occurrence, Scenario};

type Apply<M> = Box<dyn Fn(&mut M, &[u8], Option<&[u8]>) -> bool + Send + Sync>;

/// The sequential specification of some request procedures.
#[must_use]
pub struct SequentialModel<M> {
    initial_state: M,
    operations: BTreeMap<&'static str, (RequestInfo, Apply<M>)>,
}

/// The client and the number of its earlier requests.
type OperationId = (u32, u32);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Operation {
    name: String,
    request: Vec<u8>,
    response: Option<Vec<u8>>,
    /// The operations that were answered before this one began.
    predecessors: BTreeSet<OperationId>,
}

type History = BTreeMap<OperationId, Operation>;

impl<M: Clone> SequentialModel<M> {
    /// Creates a model without operations.
    pub fn new(initial_state: M) -> Self {
        Self {
            initial_state,
            operations: BTreeMap::new(),
        }
    }

    /// Adds the procedure `C`. `apply` performs a request on the model and returns whether the
    /// response is possible there. The response is `None` while the outcome is unknown.
    pub fn add_operation<C: Call>(
        mut self,
        apply: impl Fn(&mut M, &C, Option<&C::Response>) -> bool + Send + Sync + 'static,
    ) -> Self {
        let apply = move |state: &mut M, request: &[u8], response: Option<&[u8]>| {
            let response = response.map(|bytes| decode(bytes).expect("a response has its type"));
            apply(
                state,
                &decode(request).expect("a request has its type"),
                response.as_ref(),
            )
        };
        self.operations.insert(
            std::any::type_name::<C>(),
            (RequestInfo::of::<C>(), Box::new(apply)),
        );
        self
    }

    fn record_occurrence(&self, history: &mut History, seen: &Occurrence) -> Result<(), String> {
        let Occurrence::Request {
            client_index,
            request_index,
            name,
            payload,
            result,
        } = seen
        else {
            return Ok(());
        };
        let id = (*client_index, *request_index);
        match result {
            None => {
                let answered = history.iter().filter(|entry| entry.1.response.is_some());
                let predecessors = answered.map(|entry| *entry.0).collect();
                let (name, request) = (name.clone(), payload.clone());
                history.insert(
                    id,
                    Operation {
                        name,
                        request,
                        response: None,
                        predecessors,
                    },
                );
                return Ok(());
            }
            Some(Err(refusal)) if refusal.kind == RefusalKind::Unknown => return Ok(()),
            // Every other refusal promises that the request had no effect.
            Some(Err(_)) => drop(history.remove(&id)),
            Some(Ok(response)) => {
                history
                    .get_mut(&id)
                    .expect("a request arrives first")
                    .response = Some(response.clone());
            }
        }
        if self.can_linearize(history, &mut BTreeSet::new(), &self.initial_state) {
            return Ok(());
        }
        let operations: Vec<_> = history
            .iter()
            .map(|entry| self.describe_operation(entry))
            .collect();
        Err(format!(
            "no sequential order explains: {}",
            operations.join("; ")
        ))
    }

    fn can_linearize(
        &self,
        history: &History,
        done: &mut BTreeSet<OperationId>,
        state: &M,
    ) -> bool {
        if history
            .iter()
            .all(|(id, operation)| operation.response.is_none() || done.contains(id))
        {
            return true;
        }
        history.iter().any(|(id, operation)| {
            if !operation.predecessors.is_subset(done) || !done.insert(*id) {
                return false;
            }
            let (apply, mut state) = (&self.operations[operation.name.as_str()].1, state.clone());
            let is_found = apply(
                &mut state,
                &operation.request,
                operation.response.as_deref(),
            ) && self.can_linearize(history, done, &state);
            done.remove(id);
            is_found
        })
    }

    fn describe_operation(&self, (id, operation): (&OperationId, &Operation)) -> String {
        let info = self.operations[operation.name.as_str()].0;
        let request = (info.request_codec.describe)(&operation.request).unwrap_or_default();
        let describe = |bytes| (info.response_codec.describe)(bytes).unwrap_or_default();
        let response = operation
            .response
            .as_deref()
            .map_or("unknown".to_owned(), describe);
        format!(
            "{id:?} {} {request} -> {response}, after {:?}",
            info.name, operation.predecessors
        )
    }
}

impl Scenario {
    /// Requires that the requests of the procedures in `model` are linearizable.
    pub fn require_linearizability<M: Clone + Send + Sync + 'static>(
        self,
        model: SequentialModel<M>,
    ) -> Self {
        let model = Arc::new(model);
        let names: Vec<&str> = model.operations.keys().copied().collect();
        let procedures = Vec::from_iter(model.operations.values().map(|(info, _)| info.name));
        let subject = format!("request of `{}`", procedures.join("` or `"));
        let is_interested = move |seen: &Occurrence| matches!(seen, Occurrence::Request { name, .. } if names.contains(&name.as_str()));
        let mut scenario = self.add_filtered_monitor(
            "linearizability",
            subject,
            is_interested,
            move |history, seen| model.record_occurrence(history, seen.0),
        );
        let monitor = scenario.monitors.last_mut().expect("it was just added");
        monitor.is_linearizability = true;
        scenario
    }
}
