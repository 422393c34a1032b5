//! Lets queries share fetches of the newest cut, so that the sequencer's load does not grow with theirs.
//!
//! A query shares only a fetch that has not been sent, since an earlier cut may lack a commit that was
//! acknowledged before the query began.

use pavane::prelude::*;
use sequencer::Snapshot;
use std::collections::BTreeMap;

const FETCH_ENDED: Signal = Signal::new("snapshots.fetch_ended");
const RESULT: Signal = Signal::new("snapshots.result");

#[pavane::data]
#[derive(Default)]
struct Fetch {
    /// The queries that have yet to take the result, apart from the one that fetches it.
    waiter_count: usize,
    /// Present once the fetch has ended. It has no snapshot after a timeout.
    result: Option<Option<Snapshot>>,
}

/// How a query gets the result of the fetch with this id.
pub(crate) enum Share {
    Fetch(u64),
    Wait(u64),
}

/// The fetches of one gateway.
#[pavane::data]
#[derive(Default)]
pub struct Snapshots {
    fetches: BTreeMap<u64, Fetch>,
    unsent_id: Option<u64>,
    running_count: usize,
}

impl Snapshots {
    pub(crate) fn is_empty(&self) -> bool {
        self.fetches.is_empty() && self.running_count == 0
    }

    pub(crate) fn can_send(&self, fetch_limit: usize) -> Condition {
        FETCH_ENDED.until(self.running_count < fetch_limit.max(1))
    }

    /// Returns `None` if the query may send a fetch of its own at once.
    pub(crate) fn join_fetch(&mut self, fetch_limit: usize) -> Option<Share> {
        if let Some(id) = self.unsent_id {
            self.fetches.entry(id).or_default().waiter_count += 1;
            return Some(Share::Wait(id));
        }
        let id = self.fetches.last_key_value().map_or(0, |(id, _)| id + 1);
        (!self.can_send(fetch_limit).is_ready()).then(|| {
            self.fetches.insert(id, Fetch::default());
            Share::Fetch(*self.unsent_id.insert(id))
        })
    }

    pub(crate) fn begin_fetch(&mut self) {
        self.unsent_id = None;
        self.running_count += 1;
    }

    pub(crate) fn end_fetch(
        &mut self,
        id: Option<u64>,
        snapshot: &Option<Snapshot>,
        context: &mut Context,
    ) {
        self.running_count -= 1;
        context.notify(FETCH_ENDED);
        if let Some(id) = id
            && let Some(Fetch {
                waiter_count: waiter_count @ 1..,
                ..
            }) = self.fetches.remove(&id)
        {
            let result = Some(snapshot.clone());
            self.fetches.insert(
                id,
                Fetch {
                    waiter_count,
                    result,
                },
            );
            context.notify(RESULT.with(&id));
        }
    }

    pub(crate) fn has_result(&self, id: u64) -> Condition {
        RESULT.with(&id).until(self.fetches[&id].result.is_some())
    }

    pub(crate) fn take_result(&mut self, id: u64) -> Option<Snapshot> {
        let fetch = self.fetches.get_mut(&id)?;
        fetch.waiter_count -= 1;
        match fetch.waiter_count {
            0 => self.fetches.remove(&id)?.result?,
            _ => fetch.result.clone()?,
        }
    }
}
