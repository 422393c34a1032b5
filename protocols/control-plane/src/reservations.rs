//! Ends the moves that a reconciler has announced, and then abandoned.
//!
//! The replicas of a group store a move before it is decided, and no guard counts the moved one from then on. So the
//! reconciler first reserves the move here. The next reconciler revokes a reservation that it finds, which
//! prevents its late decision, and only then lets the replicas drop the move.

use pavane::prelude::*;

use crate::state::refuse_as_invalid;
use crate::{Controller, Deployment, NodeGeneration};

impl Controller {
    pub(crate) fn replace_reservation(
        &mut self,
        base_id: u64,
        moves: Vec<NodeGeneration>,
    ) -> Result<(), Refusal> {
        if base_id != self.reservation.id {
            return refuse_as_invalid("another reconciler has reserved moves in the meantime");
        }
        let reservation = &mut *self.reservation;
        reservation.id += 1;
        let abandoned_moves = std::mem::replace(&mut reservation.moves, moves);
        reservation.revoked_moves.extend(abandoned_moves);
        Ok(())
    }

    /// Removes the moves of the nodes in `names` from the reservation, which must have all of them.
    pub(crate) fn use_reservation(
        &mut self,
        names: &[String],
        deployment: &Deployment,
    ) -> Result<(), Refusal> {
        let moves = Vec::from_iter(names.iter().map(|name| NodeGeneration {
            name: name.clone(),
            generation: deployment.nodes[name].generation,
        }));
        if !moves
            .iter()
            .all(|node| self.reservation.moves.contains(node))
        {
            return refuse_as_invalid("the reservation of a move was revoked");
        }
        self.reservation.moves.retain(|node| !moves.contains(node));
        Ok(())
    }

    pub(crate) fn remove_revoked_moves(&mut self, moves: &[NodeGeneration]) {
        (self.reservation.revoked_moves).retain(|node| !moves.contains(node));
    }
}
