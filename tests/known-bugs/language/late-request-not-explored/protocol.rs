//! A client reserves a seat, and cancels the reservation if it gets no answer.

use pavane::checker::prelude::*;
use pavane::prelude::*;

choreography! {
    protocol Booking;

    role Venue { durable is_reserved: Cell<bool>, durable was_cancelled: Cell<bool> }

    node venue { Venue }

    /// The planted bug: it does not test `was_cancelled`.
    on request reserve() at venue: Venue {
        // CONTROL_YIELD
        venue.{ *self.is_reserved = true; }
    }

    on request cancel() at venue: Venue {
        venue.{ *self.is_reserved = false; *self.was_cancelled = true; }
    }

    on request get_state() -> (bool, bool) at venue: Venue {
        return venue.((*self.is_reserved, *self.was_cancelled));
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let client = Client::new()
        .send("venue", reserve::Request {})
        .send_after::<reserve::Request, _>("venue", |response| response.is_none().then_some(cancel::Request {}));
    vec![
        Scenario::new("cancellation")
            .add_nodes(nodes::venue(), 1)
            .add_client(client)
            .allow_losses(UNLIMITED)
            .allow_restarts("venue", 2, &[Disk::Intact])
            .add_node_invariant("a cancelled seat is free", |node| {
                node.get_role::<Venue>().is_none_or(|venue| !(*venue.was_cancelled && *venue.is_reserved))
            }),
    ]
}
