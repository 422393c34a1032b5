//! Leader election on a unidirectional ring (Chang and Roberts). The highest priority wins.

use pavane::checker::prelude::*;
use pavane::prelude::*;

const ELECTED: Signal = Signal::new("elected");

choreography! {
    protocol ChangRoberts;

    role Process[ordered] {
        is_participant: bool,
        leader: Option<u64>,
    }

    node process { Process }

    /// Starts an election unless one has reached this process, and returns the winner's priority.
    on request elect() -> u64 at process: Process {
        if process.(!std::mem::replace(&mut self.is_participant, true)) {
            spawn nominate(get_priority(context)) at process;
        }
        wait process.(ELECTED.until(self.leader.is_some()));
        return process.(self.leader.unwrap_or_default());
    }

    procedure nominate(candidate: u64) at sender: Process {
        let receiver: Process = sender.(get_successor(context));
        sender.(candidate) -> receiver.candidate: u64;
        let was_participant = receiver.(std::mem::replace(&mut self.is_participant, true));
        if receiver.(candidate == get_priority(context)) {
            spawn announce(candidate) at receiver;
        } else if receiver.(candidate > get_priority(context) || !was_participant) {
            spawn nominate(candidate.max(get_priority(context))) at receiver;
        }
    }

    procedure announce(leader: u64) at sender: Process {
        let receiver: Process = sender.(get_successor(context));
        sender.(leader) -> receiver.leader: u64;
        if receiver.(self.leader.replace(leader).is_none()) {
            receiver.{ context.notify(ELECTED); }
            spawn announce(leader) at receiver;
        }
    }
}

fn get_successor(context: &Context) -> Member {
    let next_index = context.get_index::<Process>(context.get_member()) + 1;
    context.get_member_at::<Process>(next_index % context.count_members::<Process>())
}

/// Distinct for each process, and not in ring order.
fn get_priority(context: &Context) -> u64 {
    (context.get_index::<Process>(context.get_member()) as u16)
        .reverse_bits()
        .into()
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let highest_priority = u64::from(3u16.reverse_bits());
    let scenario = Scenario::new("three-initiators")
        .add_nodes(nodes::process(), 5)
        .add_request("process", elect::Request {})
        .add_request("process", elect::Request {})
        .add_request("process", elect::Request {})
        .add_node_invariant("the highest priority wins", move |node| {
            node.get_role::<Process>()
                .and_then(|process| process.leader)
                .is_none_or(|leader| leader == highest_priority)
        })
        .expect_response("a leader", move |_: &elect::Request, leader| {
            *leader == highest_priority
        });
    vec![scenario]
}
