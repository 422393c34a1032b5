//! A saga (Garcia-Molina and Salem): book a seat, then a room, and release the seat if there is no room.
//!
//! The instance is durable, so the compensation runs exactly once, whichever node restarts.

use pavane::checker::prelude::*;
use pavane::prelude::*;

choreography! {
    protocol Saga;

    role Agency {}
    role Airline {
        durable seats: Table<String, ()>,
        parameter seat_count: usize = 100,
    }
    role Hotel {
        durable rooms: Table<String, ()>,
        parameter room_count: usize = 1,
    }

    node agency { Agency }
    node airline { Airline }
    node hotel { Hotel }

    durable on request book_trip(traveler: String) -> bool at agency: Agency {
        let airline: Airline = agency.(context.get_single_member::<Airline>());
        agency.(traveler.clone()) -> airline.traveler: String;
        airline.(try_reserve(&mut self.seats, self.seat_count, &traveler)) -> agency.has_seat: bool;
        if agency.(!has_seat) {
            return agency.(false);
        }

        let hotel: Hotel = agency.(context.get_single_member::<Hotel>());
        agency.(traveler) -> hotel.traveler: String;
        if hotel.(try_reserve(&mut self.rooms, self.room_count, &traveler)) {
            return agency.(true);
        }
        airline.(self.seats.remove(&traveler)) -> agency._: Option<()>;
        return agency.(false);
    }
}

/// Reserves one unit for `traveler`, who may hold only one.
fn try_reserve(reservations: &mut Table<String, ()>, capacity: usize, traveler: &str) -> bool {
    reservations.len() < capacity && reservations.insert(traveler.to_owned(), ()).is_none()
}

fn list_reservations(node: &NodeView) -> Option<Vec<String>> {
    let seats = node
        .get_role::<Airline>()
        .map(|airline| airline.seats.keys().cloned().collect());
    seats.or_else(|| {
        node.get_role::<Hotel>()
            .map(|hotel| hotel.rooms.keys().cloned().collect())
    })
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_scenario("one-room-two-travelers"),
        create_scenario("one-seat-two-travelers").set_parameter("seat_count", 1),
    ]
}

fn create_scenario(name: &str) -> Scenario {
    Scenario::new(name)
        .add_nodes(nodes::agency(), 1)
        .add_nodes(nodes::airline(), 1)
        .add_nodes(nodes::hotel(), 1)
        .add_request(
            "agency",
            book_trip::Request {
                traveler: "a".into(),
            },
        )
        .add_request(
            "agency",
            book_trip::Request {
                traveler: "b".into(),
            },
        )
        .allow_restarts("agency", 1, &[Disk::Intact])
        .allow_restarts("airline", 1, &[Disk::Intact])
        .allow_restarts("hotel", 1, &[Disk::Intact])
        .require_progress(&[])
        .add_progress_goal(
            "seats and rooms match",
            list_reservations,
            |views: &[Vec<String>]| views[0] == views[1],
        )
        .expect_response(
            "a trip is not booked",
            |_: &book_trip::Request, is_booked| !*is_booked,
        )
}
