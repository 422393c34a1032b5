//! The events that a node has released, and its host application has not received.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use pavane_core::Event;
use pavane_core::host_call::HostCallEvent;
use tokio::sync::Notify;
use tokio::sync::broadcast::error::RecvError;

/// The events other than host calls that an application may lag behind before it loses the oldest.
const EVENT_CAPACITY: usize = 16_384;
/// A further host call waits for its next attempt. The callers of queued ones may have ended, so nothing else bounds them.
const CALL_CAPACITY: usize = 1 << 18;

/// Each event has a sequence number, which orders both queues.
#[derive(Default)]
struct State {
    events: VecDeque<(u64, Event)>,
    calls: VecDeque<(u64, Event, Vec<u8>)>,
    call_ids: HashSet<Vec<u8>>,
    sent_count: u64,
    lost_count: u64,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct EventQueue {
    state: Mutex<State>,
    change: Notify,
}

/// Closes its queue when it is dropped.
pub(crate) struct EventSender(pub Arc<EventQueue>);

impl EventQueue {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn take_event(&self) -> Option<Result<Event, RecvError>> {
        let state = &mut *self.lock_state();
        if state.lost_count > 0 {
            return Some(Err(RecvError::Lagged(std::mem::take(
                &mut state.lost_count,
            ))));
        }
        let event_number = state.events.front().map_or(u64::MAX, |entry| entry.0);
        if state
            .calls
            .front()
            .is_some_and(|entry| entry.0 < event_number)
        {
            let (_, event, id) = state.calls.pop_front()?;
            state.call_ids.remove(&id);
            return Some(Ok(event));
        }
        let event = state.events.pop_front().map(|entry| Ok(entry.1));
        event.or(state.is_closed.then_some(Err(RecvError::Closed)))
    }

    /// There is one receiver at a time. A cancellation loses no event.
    pub async fn receive_event(&self) -> Result<Event, RecvError> {
        tokio::task::coop::consume_budget().await;
        loop {
            match self.take_event() {
                Some(result) => return result,
                None => self.change.notified().await,
            }
        }
    }
}

impl EventSender {
    /// Drops a host call if an earlier attempt of it is queued.
    pub fn send_event(&self, event: Event) {
        let call = event.decode_as::<HostCallEvent>();
        let state = &mut *self.0.lock_state();
        state.sent_count += 1;
        if let Some(HostCallEvent { id, .. }) = call {
            if state.calls.len() < CALL_CAPACITY && state.call_ids.insert(id.clone()) {
                state.calls.push_back((state.sent_count, event, id));
            }
        } else {
            if state.events.len() == EVENT_CAPACITY {
                state.events.pop_front();
                state.lost_count += 1;
            }
            state.events.push_back((state.sent_count, event));
        }
        self.0.change.notify_one();
    }
}

impl Drop for EventSender {
    fn drop(&mut self) {
        self.0.lock_state().is_closed = true;
        self.0.change.notify_one();
    }
}
