//! The sequential specification of one lease that does not expire.

use crate::{
    LeaseDescription, LeaseResponse, acquire_lease, assign_leases, get_lease, hand_off_lease,
    release_lease, renew_lease,
};
use pavane::checker::prelude::*;
use two_phase_commit::ByteString;

/// Each method returns whether `response` is possible. It is `None` if the client does not know it.
#[derive(Clone, Default)]
pub struct LeaseModel {
    /// The client that holds the lease, and its token if a response has revealed it.
    grant: Option<(ByteString, Option<u64>)>,
    /// The highest token that a response has revealed.
    last_token: u64,
    /// Whether the lease has been free or transferred since `last_token` was granted.
    is_last_token_stale: bool,
    /// Whether storage nodes transfer the lease by themselves while no client holds it.
    is_assigned: bool,
}

impl LeaseModel {
    /// `None` stands for a lease that no client holds.
    fn is_current(&self, token: Option<u64>) -> bool {
        self.grant.as_ref().map(|grant| grant.1) == token.map(Some)
    }

    fn record_new_token(&mut self, token: u64) -> bool {
        self.is_last_token_stale = false;
        token > std::mem::replace(&mut self.last_token, token)
    }

    fn apply_transfer(
        &mut self,
        token: Option<u64>,
        holder: Option<&ByteString>,
        response: Option<&LeaseResponse>,
    ) -> bool {
        if !self.is_current(token) {
            return matches!(response, None | Some(LeaseResponse::Conflict));
        }
        let new_token = match (response, holder) {
            (Some(&LeaseResponse::Granted { token }), Some(_)) => Some(token),
            (Some(LeaseResponse::Released), None) | (None, _) => None,
            (Some(LeaseResponse::Conflict), _) => return token.is_none() && self.is_assigned,
            _ => return false,
        };
        self.grant = holder.map(|holder| (holder.clone(), new_token));
        self.is_last_token_stale = true;
        new_token.is_none_or(|token| self.record_new_token(token))
    }

    fn apply_read(&mut self, lease: Option<&LeaseDescription>) -> bool {
        let Some(lease) = lease else {
            self.is_last_token_stale = true;
            return self.grant.is_none();
        };
        let Some((holder, token)) = &mut self.grant else {
            let is_unchanged = lease.token == self.last_token && !self.is_last_token_stale;
            return self.is_assigned && (is_unchanged || self.record_new_token(lease.token));
        };
        *holder == lease.holder
            && match token.replace(lease.token) {
                Some(token) => token == lease.token,
                None => self.record_new_token(lease.token),
            }
    }
}

pub fn create_model() -> SequentialModel<LeaseModel> {
    SequentialModel::new(LeaseModel::default())
        .add_operation(|model, request: &acquire_lease::Request, response| {
            model.apply_transfer(None, Some(&request.holder), response)
        })
        .add_operation(|model, request: &hand_off_lease::Request, response| {
            model.apply_transfer(Some(request.token), Some(&request.holder), response)
        })
        .add_operation(|model, request: &release_lease::Request, response| {
            model.apply_transfer(Some(request.token), None, response)
        })
        .add_operation(|model, &renew_lease::Request { token, .. }, response| {
            let expected = match model.is_current(Some(token)) {
                true => LeaseResponse::Granted { token },
                false => LeaseResponse::Conflict,
            };
            response.is_none_or(|response| *response == expected)
        })
        .add_operation(|model, _: &get_lease::Request, response| {
            response.is_none_or(|lease| model.apply_read(lease.as_ref()))
        })
        .add_operation(|model, _: &assign_leases::Request, _| {
            model.is_assigned = true;
            true
        })
}
