//! A family of protocols on real nodes. A seed selects the requests, the faults and each function of local code.

use std::time::Duration;

use pavane::{CreditLimit, CreditPool, prelude::*};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::scenario::{Client, Disk, NodeView, Observation, Scenario, Setup, Target};

const TIMEOUT: Duration = Duration::from_secs(1);
const POOL: CreditPool = CreditPool::new("waits");

/// A join that depends on the order of its operands.
#[pavane::data]
pub struct First(Option<u8>);

impl Join for First {
    fn join(self, _: Self) -> Self {
        self
    }
}

#[pavane::data]
pub struct Decision(u8);

choreography! {
    protocol Family;

    role Front {
        parameter seed: u64 = 0,
        durable saved: Cell<u8>,
        cached: u8,
        durable favorite: Cell<Option<Member>>,
    }
    role Voter[] {
        parameter seed: u64 = 0,
        durable saved: Cell<u8>,
        cached: u8,
        durable first_nonce: Cell<Option<BootNonce>>,
    }
    role Counter {
        parameter seed: u64 = 0,
        durable saved: Cell<u8>,
    }
    role Log {}

    node front { Front }
    node voter { Voter }
    node counter { Log, replicated Counter }

    /// Makes one voter differ from the others.
    on request select_favorite() at front: Front {
        let voter: Voter = front.(context.choose_member(&context.list_members::<Voter>()));
        front.{ self.favorite.set(Some(voter)); }
        voter.{ self.saved.set(1); }
    }

    on request poll_majority(value: u8) at front: Front {
        let voters: [Voter] = front.(context.list_members::<Voter>());
        front.(value) -> voters.value: u8;
        voters.(self.vote(value, context)) -> front.votes: Option<u8> until majority(Some(_)) or timeout (TIMEOUT);
        if let Some(decision) = front.(self.decide(&votes)) {
            emit front.(Decision(decision));
        }
    }

    on request poll_predicate(value: u8) at front: Front {
        let voters: [Voter] = front.(context.list_members::<Voter>());
        let selector: (u64, Option<Member>) = front.((self.seed, *self.favorite));
        front.(value) -> voters.value: u8;
        voters.(self.vote(value, context)) -> front.votes: Option<u8>
            until (is_quorum(&votes, selector)) or timeout (TIMEOUT);
        front.{ self.decide(&votes); }
    }

    /// The frame keeps the replies, and reads their senders in a later step.
    on request poll_slowly(value: u8) at front: Front {
        let voters: [Voter] = front.(context.list_members::<Voter>());
        voters.(self.vote(0, context)) -> front.votes: Option<u8> until any;
        yield front;
        front.{ self.cached = value + u8::from(self.favorite.is_some_and(|member| votes.get(member).is_some())); }
    }

    /// Two requests can wait at one receive, and the first reply must reach the first.
    durable on request fetch(value: u8) at front: Front {
        let voter: Voter = front.(self.get_favorite());
        front.(value) -> voter.value: u8;
        voter.(self.vote(value, context)) -> front.vote: Option<u8> timeout (TIMEOUT) else { return; }
        front.{ self.update((value, vote)); }
    }

    on request run_limited() at front: Front limit (1) {
        front.{ self.cached = (self.cached + 1).min(2); }
        wait front.(false) timeout (TIMEOUT) else {}
    }

    on request hold_permit() at front: Front {
        front.(context.try_acquire_permit(POOL, CreditLimit::new(1), &[self.get_favorite()], 0).map_err(|_| create_refusal()))?;
        front.{ self.cached = (self.cached + 1).min(2); }
        sleep front.(TIMEOUT);
    }

    on request hold_key() at front: Front {
        call count_call() at front key (0_u8);
    }

    #[key(u8)]
    durable procedure count_call() at front: Front {
        front.{ self.cached = (self.cached + 1).min(2); }
        sleep front.(TIMEOUT);
    }

    on timer tick at front: Front every (TIMEOUT) {
        front.{ self.cached = (self.cached + 1).min(2); }
        sleep front.(TIMEOUT);
    }

    on request compare_nonce() at front: Front {
        let voter: Voter = front.(self.get_favorite());
        voter.{
            let nonce = context.get_boot_nonce();
            self.saved.set(u8::from(*self.first_nonce.get_or_insert(nonce) != nonce) + 1);
        }
    }

    /// The voter sends to itself in an instance of the front.
    on request relay() at front: Front {
        let voter: Voter = front.(self.get_favorite());
        voter.{ self.cached = 1; }
        let peer: Voter = voter.(context.get_member());
        peer.{ self.saved.set(2 - self.cached.min(1) * 2); }
    }

    on request increment(value: u8) at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.({ *self.saved += 1; *self.saved }) -> front.count: u8 timeout (TIMEOUT) else { return; }
        let reader: Counter = front.(context.get_single_member::<Counter>());
        front.(count) -> reader.count: u8;
        reader.{ assert!(self.seed.is_multiple_of(2) || count <= *self.saved, "the reader is stale"); }
        front.{ self.update((value, count)); }
    }
}

/// Whether no code of the protocol depends on the order of members.
pub fn is_symmetric(seed: u64) -> bool {
    !seed.is_multiple_of(3)
}

fn create_refusal() -> Refusal {
    Refusal::new(RefusalKind::Unavailable, "no credit")
}

/// A pseudorandom function of `input`, below `bound`.
fn draw_number(seed: u64, input: impl pavane_core::borsh::BorshSerialize, bound: u8) -> u8 {
    (xxh3_64(&pavane::encode(&(seed, input))) % u64::from(bound)) as u8
}

fn is_quorum(votes: &Replies<Option<u8>>, (seed, favorite): (u64, Option<Member>)) -> bool {
    match draw_number(seed, "predicate", 4) {
        0 => favorite.is_some_and(|member| votes.get(member).is_some()),
        1 => votes.has_any(None) || votes.len() == 2,
        // This one is not monotone.
        _ => !votes.is_empty() && draw_number(seed, votes.list_sorted_values(), 2) == 0,
    }
}

impl Front {
    fn get_favorite(&self) -> Member {
        self.favorite.expect("the setup selects a favorite")
    }

    /// Changes a field for half of the inputs, and then returns its value.
    fn update(&mut self, input: impl pavane_core::borsh::BorshSerialize) -> Option<u8> {
        match draw_number(self.seed, (input, *self.saved, self.cached), 8) {
            value @ 0..2 => self.cached = value + 1,
            value @ 2..4 => self.saved.set(value - 1),
            _ => return None,
        }
        Some(self.cached + *self.saved)
    }

    fn decide(&mut self, votes: &Replies<Option<u8>>) -> Option<u8> {
        match draw_number(self.seed, "decision", 6) {
            0 => self.update(votes.get(self.get_favorite())),
            1 => self.update(votes.join_values(|&vote| Max(vote)).map(|vote| vote.0)),
            2 => self.update(votes.list_sorted_values()),
            3 => self.update(votes.count_values(Option::is_some) > usize::from(self.cached)),
            4 => self.update((votes.has_any(Some(0)), votes.has_any(None))),
            _ => {
                let is_ordered = !is_symmetric(self.seed);
                self.update(votes.join_values(|&vote| First(vote.filter(|_| is_ordered))))
            }
        }
    }
}

impl Voter {
    fn vote(&mut self, value: u8, context: &mut Context) -> Option<u8> {
        let choice = context.choose(1 + usize::from(draw_number(self.seed, "choice", 3) == 0));
        let number = draw_number(
            self.seed,
            (value, *self.saved, self.cached, choice as u8),
            12,
        );
        match number / 3 {
            0 => self.saved.set(value),
            1 => self.cached = value,
            _ => {}
        }
        (number % 3).checked_sub(1)
    }
}

fn get_fields(node: &NodeView) -> Option<(u8, u8)> {
    let front = node
        .get_role::<Front>()
        .map(|role| (*role.saved, role.cached));
    let voter = node
        .get_role::<Voter>()
        .map(|role| (*role.saved, role.cached));
    (front.or(voter)).or(node.get_role::<Counter>().map(|role| (*role.saved, 0)))
}

fn add_request(client: Client, procedure_index: usize, value: u8) -> Client {
    match procedure_index {
        0..3 => client.send("front", poll_majority::Request { value }),
        3..5 => client.send("front", poll_predicate::Request { value }),
        5 => client.send("front", poll_slowly::Request { value }),
        6 => client.send("front", fetch::Request { value }),
        7 => client.send("front", run_limited::Request {}),
        8 => client.send("front", hold_permit::Request {}),
        9 => client.send("front", hold_key::Request {}),
        10 => client.send("front", compare_nonce::Request {}),
        11 => client.send("front", relay::Request {}),
        _ => client.send("front", increment::Request { value }),
    }
}

pub fn create_scenario(seed: u64) -> Scenario {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let first_index = random.random_range(0..13);
    let second_index = if random.random() {
        first_index
    } else {
        random.random_range(0..13)
    };
    let has_two_gathers = first_index.max(second_index) < 6;
    let has_second_request = !has_two_gathers || random.random();
    let voter_count = match first_index.min(second_index) {
        6.. => 1,
        _ if has_two_gathers && has_second_request => 2,
        _ => 3,
    };
    let mut scenario = Scenario::new("family")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::voter(), voter_count)
        .set_parameter("seed", seed)
        .add_setup(Setup::request(
            Target::node("front", 0),
            select_favorite::Request {},
        ))
        .limit_timeouts(random.random_range(0..2))
        .limit_abandonments(random.random_range(0..2))
        .limit_starts("tick", if random.random_ratio(1, 8) { 2 } else { 0 })
        .allow_deadlock()
        .expect_views("fields", get_fields, |views| views.contains(&(2, 2)))
        .expect_refusal("a refusal", |_: &poll_majority::Request, _| true);
    let first = add_request(Client::new(), first_index, 1);
    scenario = match (has_second_request, random.random_ratio(1, 4)) {
        (false, _) => scenario.add_client(first),
        (true, true) => scenario.add_client(add_request(first, second_index, 2)),
        (true, false) => {
            scenario
                .add_client(first)
                .add_client(add_request(Client::new(), second_index, 2))
        }
    };
    if first_index.max(second_index) == 12 {
        scenario = (scenario
            .add_nodes(nodes::counter(), 1)
            .run_unreplicated("counter"))
        .allow_restarts("counter", random.random_range(1..3), &[Disk::Intact]);
    } else if let Some(kind_name) = [None, Some("front"), Some("voter"), Some("voter")]
        .choose(&mut random)
        .copied()
        .flatten()
    {
        // A front without its disk has no favorite.
        let is_empty = kind_name == "voter" && random.random_ratio(1, 6);
        let disks = [if is_empty { Disk::Empty } else { Disk::Intact }];
        let restart_limit = random.random_range(1..=if voter_count == 1 { 2 } else { 1 });
        scenario = scenario.allow_restarts(kind_name, restart_limit, &disks);
    }
    match random.random_range(0..4) {
        0 => scenario.add_event_monitor("decisions", move |sum: &mut u8, decision: &Decision| {
            *sum += decision.0;
            (*sum != draw_number(seed, "sum", 8))
                .then_some(())
                .ok_or(format!("the sum is {sum}"))
        }),
        1 => scenario.add_monitor("refusals", |count: &mut u8, observation: &Observation| {
            *count += u8::from(
                observation
                    .get_refusal::<poll_majority::Request>()
                    .is_some(),
            );
            Ok(())
        }),
        _ => scenario,
    }
}
