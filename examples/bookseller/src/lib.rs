//! The two-buyer protocol of Honda, Yoshida and Carbone, "Multiparty Asynchronous Session Types".

use pavane::checker::prelude::*;
use pavane::prelude::*;

const DELIVERY_DAYS: u32 = 3;

/// The outcome of a purchase.
#[pavane::data(json)]
pub enum Purchase {
    /// The book is ordered.
    Ordered {
        /// The time until it arrives.
        delivery_days: u32,
    },
    /// The second buyer cannot pay the remainder.
    Declined,
    /// The seller has no such book.
    Unavailable,
}

choreography! {
    protocol Bookseller;

    role Buyer[ordered] {
        /// The most that this buyer adds to another's purchase.
        parameter budget: u32 = 30,
    }
    role Seller {
        durable sold_count: Cell<u32>,
    }

    node buyer { Buyer }
    node seller { Seller }

    on request buy(title: String, contribution: u32) -> Purchase at first: Buyer {
        let seller: Seller = first.(context.get_single_member::<Seller>());
        let second: Buyer = first.(get_other_buyer(context));
        first.(title) -> seller.title: String;
        seller.(find_price(&title)) -> first.price: Option<u32>;
        if let Some(price) = first.(price) {
            first.(price.saturating_sub(contribution)) -> second.remainder: u32;
            if second.(remainder <= self.budget) {
                second.(()) -> seller._: ();
                seller.{ *self.sold_count += 1; }
                seller.(DELIVERY_DAYS) -> first.delivery_days: u32;
                return first.(Purchase::Ordered { delivery_days });
            }
            return first.(Purchase::Declined);
        }
        return first.(Purchase::Unavailable);
    }
}

fn get_other_buyer(context: &Context) -> Member {
    let next_index = context.get_index::<Buyer>(context.get_member()) + 1;
    context.get_member_at::<Buyer>(next_index % context.count_members::<Buyer>())
}

fn find_price(title: &str) -> Option<u32> {
    (title == "Types and Programming Languages").then_some(80)
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let create_request = |title: &str, contribution| buy::Request {
        title: title.into(),
        contribution,
    };
    let scenario = Scenario::new("three-purchases")
        .add_nodes(nodes::buyer(), 2)
        .add_nodes(nodes::seller(), 1)
        .add_request(
            "buyer",
            create_request("Types and Programming Languages", 50),
        )
        .add_request(
            "buyer",
            create_request("Types and Programming Languages", 49),
        )
        .add_request("buyer", create_request("Unwritten", 100))
        .add_node_invariant("only the affordable order is sold", |node| {
            node.get_role::<Seller>()
                .is_none_or(|seller| *seller.sold_count <= 1)
        })
        .expect_response("an order", |_: &buy::Request, purchase| {
            matches!(purchase, Purchase::Ordered { .. })
        })
        .expect_response("a decline", |_: &buy::Request, purchase| {
            *purchase == Purchase::Declined
        });
    vec![scenario]
}
