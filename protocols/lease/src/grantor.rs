//! The local code of a [`Grantor`].

use crate::relay::Lease;
use crate::{Grantor, LEASE_PREFIX, Terms, Transfer};
use pavane::{Watermark, prelude::*};
use sequencer::Origin;
use two_phase_commit::{Action, Attempt, Blocker, Key, RequestError, Waiter};

/// The client id of expiries in the global log. Their request id is the expired token.
const EXPIRY_CLIENT_ID: &str = "!expiry";

/// The answer to the renewal of some leases.
#[pavane::data]
#[derive(Default)]
pub(crate) struct Renewal {
    /// Those whose token is not current, in order.
    pub stale_leases: Vec<Lease>,
    /// It may be revealed once this many entries of the shard's log have positions.
    required_count: u64,
    /// The same for `stale_leases` alone.
    pub stale_required_count: u64,
    /// Whether the shard of one of the leases has moved.
    has_foreign_key: bool,
}

impl Renewal {
    pub fn into_stale_leases(self) -> Result<Vec<Lease>, RequestError> {
        match self.has_foreign_key {
            true => Err(RequestError::WrongGroup),
            false => Ok(self.stale_leases),
        }
    }
}

/// What a shard tells a coordinator about the renewal of one lease.
#[pavane::data]
pub(crate) struct RenewalAnswer {
    pub is_current: Result<bool, RequestError>,
    /// [`Renewal::required_count`], or 0 if the shard has that cut.
    pub required_count: u64,
    pub session: Origin,
    /// Covers the positions that the shard knew.
    pub watermark: Watermark,
}

impl Grantor {
    /// Renewals are not stored, so after a start every lease gets its full time again.
    pub(crate) fn watch_leases(&mut self, context: &Context) {
        self.participant.watched_prefix = Some(LEASE_PREFIX.into());
        self.next_unwatched_key = Some(LEASE_PREFIX.into());
        self.watch_next_leases(context);
    }

    /// Starts the timers of the next `step_weight_limit` stored leases, if the leader is confirmed.
    pub(crate) fn watch_next_leases(&mut self, context: &Context) {
        let participant = &self.participant;
        let Some(start) = (self.next_unwatched_key).take_if(|_| participant.source.is_confirmed())
        else {
            return;
        };
        let limit = participant.step_weight_limit.max(1);
        let mut keys =
            participant.list_keys_from(LEASE_PREFIX.as_bytes(), &start, limit.saturating_add(1));
        if keys.len() > limit {
            self.next_unwatched_key = keys.pop();
        }
        for key in keys {
            if !self.expiry_timers.is_set(&key) {
                self.restart_timer(key, context);
            }
        }
    }

    /// Whether a later step starts the timer of the lease `key`.
    pub(crate) fn is_timer_pending(&self, key: &Key) -> bool {
        self.participant.has_gained_keys
            || self.participant.changed_keys.contains(key)
            || (self.next_unwatched_key.as_ref()).is_some_and(|next| next <= key)
    }

    /// Until the sequencer has confirmed this leader, no holder can renew, so the timer waits.
    pub(crate) fn restart_timer(&mut self, key: Key, context: &Context) {
        if !self.participant.source.is_confirmed() {
            self.participant.changed_keys.insert(key);
            return;
        }
        let is_owned = self.participant.owned_shards.contains_key(&key);
        match self.participant.get_newest(&key).filter(|_| is_owned) {
            Some((value, _)) => {
                let ttl_ms = Terms::parse_value(value).map_or(0, |terms| terms.ttl_ms);
                self.expiry_timers
                    .set(key, Duration::from_millis(ttl_ms), context);
            }
            None => self.expiry_timers.cancel(&key),
        }
    }

    /// Moves `step_weight_limit` of `leases` into `earlier`, if there are more. Returns whether it did.
    pub(crate) fn renew_last_leases(
        &mut self,
        leases: &mut Vec<Lease>,
        earlier: &mut Renewal,
        context: &Context,
    ) -> bool {
        let length = leases
            .len()
            .saturating_sub(self.participant.step_weight_limit.max(1));
        if length > 0
            && let Some(renewal) =
                self.renew_leases(&leases[length..], &Renewal::default(), context)
        {
            leases.truncate(length);
            earlier.stale_leases.extend(renewal.stale_leases);
            earlier.has_foreign_key |= renewal.has_foreign_key;
            earlier.required_count = earlier.required_count.max(renewal.required_count);
            earlier.stale_required_count = earlier
                .stale_required_count
                .max(renewal.stale_required_count);
            return true;
        }
        false
    }

    /// Restarts the timers of the `leases` whose token is current. Returns the answer for them and for
    /// `earlier`, or `None` unless the leader is confirmed.
    pub(crate) fn renew_leases(
        &mut self,
        leases: &[Lease],
        earlier: &Renewal,
        context: &Context,
    ) -> Option<Renewal> {
        if !self.participant.source.is_confirmed() {
            return None;
        }
        let mut renewal = earlier.clone();
        for (key, token) in leases {
            if !self.participant.can_read(key) {
                renewal.has_foreign_key = true;
                continue;
            }
            let is_current =
                (self.participant.get_newest(key)).is_some_and(|(_, version)| version == *token);
            let required_count = self.participant.get_required_count_of(key);
            renewal.required_count = renewal.required_count.max(required_count);
            // Until a handoff has a position, only the previous token is known.
            if is_current || required_count > self.participant.source.get_covered_count() {
                self.restart_timer(key.clone(), context);
            }
            if !is_current {
                renewal.stale_leases.push((key.clone(), *token));
                renewal.stale_required_count = renewal.stale_required_count.max(required_count);
            }
        }
        renewal.stale_leases.sort_unstable();
        Some(renewal)
    }

    /// Holds once this shard has the cut that `renewal` reveals.
    pub(crate) fn can_answer(&self, renewal: &Option<Renewal>) -> Condition {
        let required_count = renewal.as_ref().map_or(0, |renewal| renewal.required_count);
        self.participant.source.is_covered(required_count)
    }

    pub(crate) fn create_answer(
        &mut self,
        renewal: &Renewal,
        context: &mut Context,
    ) -> RenewalAnswer {
        let source = &mut self.participant.source;
        let is_covered = source.reveal_entries(renewal.required_count, context);
        RenewalAnswer {
            is_current: renewal
                .clone()
                .into_stale_leases()
                .map(|stale_leases| stale_leases.is_empty()),
            required_count: if is_covered {
                0
            } else {
                renewal.required_count
            },
            session: source.get_origin(),
            watermark: source.get_watermark(),
        }
    }

    /// Returns the deletion of the lease `key` under its current token, or under the invalid token 0.
    pub(crate) fn create_expiry(&self, key: &Key) -> Attempt {
        let token = self.participant.get_newest(key).map_or(0, |entry| entry.1);
        let expiry = Transfer {
            client_id: EXPIRY_CLIENT_ID.into(),
            request_id: token,
            key: key.clone(),
            token: Some(token),
            terms: None,
        };
        Attempt::new(expiry.to_commit(), Action::Apply)
    }

    /// Applies `expiry`, unless the lease was renewed or transferred after its timer expired, or
    /// returns what it must wait for.
    pub(crate) fn expire_lease(
        &mut self,
        key: &Key,
        expiry: &Attempt,
        waiter: Waiter,
    ) -> Option<Blocker> {
        if !self.participant.source.is_confirmed() || !self.participant.can_write(key) {
            self.participant.changed_keys.insert(key.clone());
        }
        if self.expiry_timers.is_set(key) || self.participant.changed_keys.contains(key) {
            return None;
        }
        self.participant.apply_local_commit(expiry, waiter)
    }
}
