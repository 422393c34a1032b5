//! Mergesort as a recursive choreography: a worker gives each half to a worker and merges the results.

use pavane::checker::prelude::*;
use pavane::prelude::*;

choreography! {
    protocol Mergesort;

    role Worker[ordered] {}

    node worker { Worker }

    on request sort(items: Vec<i64>) -> Vec<i64> at worker: Worker {
        let sorted: Vec<i64> = call sort_items(items) at worker;
        return worker.(sorted);
    }

    procedure sort_items(items: Vec<i64>) -> Vec<i64> at worker: Worker {
        if worker.(items.len() < 2) {
            return worker.(items);
        }
        let left: Worker = worker.(get_neighbor(context, 1));
        let right: Worker = worker.(get_neighbor(context, 2));
        worker.(items[..items.len() / 2].to_vec()) -> left.half: Vec<i64>;
        worker.(items[items.len() / 2..].to_vec()) -> right.half: Vec<i64>;
        let sorted_left: Vec<i64> = call sort_items(half) at left;
        let sorted_right: Vec<i64> = call sort_items(half) at right;
        left.(sorted_left) -> worker.first: Vec<i64>;
        right.(sorted_right) -> worker.second: Vec<i64>;
        return worker.(merge_items(first, second));
    }
}

fn get_neighbor(context: &Context, distance: usize) -> Member {
    let index = context.get_index::<Worker>(context.get_member()) + distance;
    context.get_member_at::<Worker>(index % context.count_members::<Worker>())
}

fn merge_items(first: Vec<i64>, second: Vec<i64>) -> Vec<i64> {
    let mut merged = Vec::with_capacity(first.len() + second.len());
    let mut second = second.into_iter().peekable();
    for item in first {
        merged.extend(std::iter::from_fn(|| second.next_if(|other| *other < item)));
        merged.push(item);
    }
    merged.extend(second);
    merged
}

fn require_sorted(_: &mut (), observation: &Observation) -> Result<(), String> {
    let Some((mut request, sorted)) = observation.get_response::<sort::Request>() else {
        return Ok(());
    };
    request.items.sort_unstable();
    if sorted == request.items {
        Ok(())
    } else {
        Err(format!("got {sorted:?}, expected {:?}", request.items))
    }
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let scenario = Scenario::new("five-items")
        .add_nodes(nodes::worker(), [1, 3])
        .add_request(
            Target::node("worker", 0),
            sort::Request {
                items: vec![4, -1, 3, 4, 0],
            },
        )
        .add_monitor("the result is the sorted input", require_sorted)
        .expect_response("a result", |_: &sort::Request, sorted| sorted.len() == 5);
    vec![scenario]
}
