//! The order in which a shard lets all gateways send their largest commits.
//!
//! A reservation affects no outcome. If one is lost or expires early, the shard may only shed messages.

use crate::Shard;
use pavane::prelude::*;

/// A reservation expires after this multiple of `wait_timeout` without a request of its gateway.
const EXPIRY_FACTOR: u32 = 3;

/// For a [`ReservationId`]. Evaluating every waiting reservation in each round would take a shard's processor.
const GRANTED: Signal = Signal::new("shard.reservation_granted");

/// The boot nonce of a gateway, and its ticket.
pub type ReservationId = (u64, u64);

/// The part of one commit on one shard.
#[pavane::data]
#[derive(Copy)]
pub struct Reservation {
    id: ReservationId,
    gateway: Member,
    byte_count: usize,
    /// Whether the commit has further shards, for which it may wait.
    is_transaction: bool,
}

choreography! {
    protocol Reserving;
    use role crate::Gateway;
    use role crate::Shard;

    /// Asks a shard to reserve `byte_count` bytes, and returns whether it has. A repeated call keeps its
    /// index in the queue.
    procedure reserve_bytes(shard_index: usize, ticket: u64, byte_count: usize) -> bool at gateway: Gateway {
        let shard: Shard = gateway.(context.get_member_at::<Shard>(shard_index));
        let is_transaction: bool = gateway.(self.large_commits.is_transaction(ticket));
        gateway.(Reservation { id: create_id(ticket, context), gateway, byte_count, is_transaction }) -> shard.request: Reservation;
        shard.{ self.queue_reservation(request, context); }
        wait shard.(GRANTED.with(&request.id).until(self.is_reserved(request)))
            timeout (self.grantor.participant.wait_timeout) else {}
        shard.(self.is_reserved(request)) -> gateway.is_reserved: bool
            timeout (self.coordinator.reply_timeout * 2) else { return gateway.(false); }
        return gateway.(is_reserved);
    }

    /// Ends one reservation.
    #[never_shed]
    on condition release_bytes at gateway: Gateway when (!self.large_commits.ended_reservations.is_empty()) {
        let ended: (usize, u64) = gateway.(self.large_commits.ended_reservations.pop().expect("the guard holds"));
        let shard: Shard = gateway.(context.get_member_at::<Shard>(ended.0));
        gateway.(create_id(ended.1, context)) -> shard.id: ReservationId;
        shard.{ self.remove_reservation(id, context); }
    }

    /// While a reservation waits, ends those of the gateways' processes that do not answer.
    on timer probe_gateways at shard: Shard every (self.grantor.participant.wait_timeout / 8) when (self.has_waiting_reservation()) {
        let probed: Vec<Reservation> = shard.(self.reservations.clone());
        let gateways: [Gateway] = shard.(probed.iter().map(|reservation| reservation.gateway).collect());
        shard.(()) -> gateways._: ();
        // The timeout starts after the round for which those messages wait.
        let echo: Shard = shard.(shard);
        shard.(()) -> echo._: ();
        echo.(()) -> shard._: ();
        gateways.(context.get_boot_nonce().to_bits()) -> shard.nonces: u64
            until all or timeout (self.grantor.participant.wait_timeout);
        shard.{
            for Reservation { id, gateway, .. } in probed {
                if nonces.get(gateway) != Some(&id.0) { self.remove_reservation(id, context); }
            }
        }
    }

    on timer expire_reservation(id: ReservationId) at shard: Shard from self.reservation_timers {
        shard.{ self.remove_reservation(id, context); }
    }
}

fn create_id(ticket: u64, context: &Context) -> ReservationId {
    (context.get_boot_nonce().to_bits(), ticket)
}

impl Shard {
    fn queue_reservation(&mut self, reservation: Reservation, context: &mut Context) {
        if !self.reservations.contains(&reservation) {
            self.reservations.push(reservation);
            // An earlier call may still wait, although its reservation has expired.
            context.notify(GRANTED.with(&reservation.id));
        }
        let lifetime = self.grantor.participant.wait_timeout * EXPIRY_FACTOR;
        self.reservation_timers
            .set(reservation.id, lifetime, context);
    }

    /// Iterates over the first reservation of one kind, and those that fit `large_commit_bytes` with it.
    fn iter_granted(&self, is_transaction: bool) -> impl Iterator<Item = &Reservation> {
        let mut total_bytes = 0;
        let queue =
            (self.reservations.iter()).filter(move |other| other.is_transaction == is_transaction);
        let granted = queue.enumerate().take_while(move |(index, reservation)| {
            total_bytes += reservation.byte_count;
            *index == 0 || total_bytes <= self.large_commit_bytes
        });
        granted.map(|(_, reservation)| reservation)
    }

    fn has_waiting_reservation(&self) -> bool {
        self.iter_granted(false).count() + self.iter_granted(true).count() < self.reservations.len()
    }

    fn is_reserved(&self, request: Reservation) -> bool {
        self.iter_granted(request.is_transaction)
            .any(|reservation| *reservation == request)
    }

    fn remove_reservation(&mut self, id: ReservationId, context: &mut Context) {
        self.reservation_timers.cancel(&id);
        let Some(index) = self.reservations.iter().position(|other| other.id == id) else {
            return;
        };
        let is_transaction = self.reservations[index].is_transaction;
        let granted_count = self
            .iter_granted(is_transaction)
            .filter(|other| other.id != id)
            .count();
        self.reservations.retain(|reservation| reservation.id != id);
        for reservation in self.iter_granted(is_transaction).skip(granted_count) {
            context.notify(GRANTED.with(&reservation.id));
        }
    }
}
