//! The local code of a [`Grantor`].

use crate::{Grantor, LEASE_PREFIX, Terms, Transfer};
use pavane::prelude::*;
use two_phase_commit::{Key, Status};

/// The client id of expiries in the global log. Their request id is the expired token.
const EXPIRY_CLIENT_ID: &str = "!expiry";

impl Grantor {
    /// Renewals are not stored, so after a start every lease gets its full time again.
    pub(crate) fn watch_leases(&mut self, context: &Context) {
        self.participant.watched_prefix = Some(LEASE_PREFIX.into());
        for key in self.participant.list_keys(LEASE_PREFIX.as_bytes()) {
            self.restart_timer(key, context);
        }
    }

    /// While the shard does not serve, no holder can renew, so the timer waits.
    pub(crate) fn restart_timer(&mut self, key: Key, context: &Context) {
        if !self.participant.source.is_serving() {
            self.participant.changed_keys.insert(key);
            return;
        }
        match self.participant.get_newest(&key) {
            Some((value, _)) => {
                let ttl_ms = Terms::parse_value(value).map_or(0, |terms| terms.ttl_ms);
                self.expiry_timers
                    .set(key, Duration::from_millis(ttl_ms), context);
            }
            None => self.expiry_timers.cancel(&key),
        }
    }

    /// Returns whether `token` is current. The answer waits until the key's version has a position.
    pub(crate) fn renew_lease(&mut self, key: &Key, token: u64, context: &Context) -> Status<bool> {
        if !self.participant.source.is_serving() {
            return Status::Unconfirmed;
        }
        let is_current = self
            .participant
            .get_newest(key)
            .is_some_and(|(_, version)| version == token);
        if is_current {
            self.restart_timer(key.clone(), context);
        }
        self.participant.require_position_of(key, is_current)
    }

    pub(crate) fn continue_renewal(
        &mut self,
        key: &Key,
        token: u64,
        status: Status<bool>,
        context: &Context,
    ) -> Status<bool> {
        match status {
            Status::Unconfirmed => self.renew_lease(key, token, context),
            _ => status.confirm_coverage(),
        }
    }

    /// Deletes the lease, unless it was renewed or transferred after its timer expired.
    pub(crate) fn expire_lease(&mut self, key: &Key) -> Status<bool> {
        let is_extended =
            self.expiry_timers.is_set(key) || self.participant.changed_keys.contains(key);
        let Some((_, token)) = self.participant.get_newest(key).filter(|_| !is_extended) else {
            return Status::Done(false);
        };
        let (client_id, key) = (EXPIRY_CLIENT_ID.into(), key.clone());
        let expiry = Transfer {
            client_id,
            request_id: token,
            key,
            token: Some(token),
            terms: None,
        };
        self.participant.apply_local_commit(expiry.to_commit())
    }
}
