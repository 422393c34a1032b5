//! The order in which a shard lets all gateways send their largest commits.
//!
//! A reservation affects no outcome. If one is lost or expires early, the shard may only shed messages.

use crate::Shard;
use pavane::prelude::*;

/// A reservation expires after this multiple of `wait_timeout` without a request of its gateway.
const EXPIRY_FACTOR: u32 = 3;

/// The boot nonce of a gateway, and its ticket.
pub type ReservationId = (u64, u64);

choreography! {
    protocol Reserving;
    use role crate::Gateway;
    use role crate::Shard;

    /// Asks a shard to reserve `byte_count` bytes, and returns whether it has. A repeated call keeps its
    /// index in the queue.
    procedure reserve_bytes(shard_index: usize, ticket: u64, byte_count: usize) -> bool at gateway: Gateway {
        let shard: Shard = gateway.(context.get_member_at::<Shard>(shard_index));
        gateway.((create_id(ticket, context), byte_count)) -> shard.request: (ReservationId, usize);
        shard.{ self.queue_reservation(request, context); }
        wait shard.(self.is_reserved(request.0)) timeout (self.grantor.participant.wait_timeout) else {}
        shard.(self.is_reserved(request.0)) -> gateway.is_reserved: bool
            timeout (self.coordinator.reply_timeout * 2) else { return gateway.(false); }
        return gateway.(is_reserved);
    }

    /// Ends one reservation.
    #[never_shed]
    on condition release_bytes at gateway: Gateway when (!self.large_commits.ended_reservations.is_empty()) {
        let ended: (usize, u64) = gateway.(self.large_commits.ended_reservations.pop().expect("the guard holds"));
        let shard: Shard = gateway.(context.get_member_at::<Shard>(ended.0));
        gateway.(create_id(ended.1, context)) -> shard.id: ReservationId;
        shard.{ self.remove_reservation(id); }
    }

    on timer expire_reservation(id: ReservationId) at shard: Shard from self.reservation_timers {
        shard.{ self.remove_reservation(id); }
    }
}

fn create_id(ticket: u64, context: &Context) -> ReservationId {
    (context.get_boot_nonce().to_bits(), ticket)
}

impl Shard {
    fn queue_reservation(&mut self, reservation: (ReservationId, usize), context: &Context) {
        if !self.reservations.contains(&reservation) {
            self.reservations.push(reservation);
        }
        let lifetime = self.grantor.participant.wait_timeout * EXPIRY_FACTOR;
        self.reservation_timers
            .set(reservation.0, lifetime, context);
    }

    /// Whether `id` is the first reservation, or fits `large_commit_bytes` with those before it.
    pub(crate) fn is_reserved(&self, id: ReservationId) -> bool {
        let mut total_bytes = 0;
        let mut granted =
            (self.reservations.iter().enumerate()).take_while(|(index, reservation)| {
                total_bytes += reservation.1;
                *index == 0 || total_bytes <= self.large_commit_bytes
            });
        granted.any(|(_, reservation)| reservation.0 == id)
    }

    fn remove_reservation(&mut self, id: ReservationId) {
        self.reservations.retain(|reservation| reservation.0 != id);
        self.reservation_timers.cancel(&id);
    }
}
