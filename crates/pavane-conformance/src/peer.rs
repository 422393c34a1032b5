//! The role and the local code of the random programs.

pub use pavane::prelude::*;
use pavane_semantics::program::{NODE_COUNT, compute_digest, summarize_replies};
use xxhash_rust::xxh3::xxh3_64;

/// Every duration. The checker fires timeouts in every order.
pub const DELAY: Duration = Duration::from_secs(1);

/// One evaluation of [`Peer::log`].
#[pavane::data]
pub struct Record {
    /// A hash of the id of the frame.
    pub frame: u64,
    /// The tag of the expression.
    pub tag: u32,
    /// Its value.
    pub value: u32,
}

choreography! {
    protocol Peers;

    /// Gives the members indices. A program whose nodes host [`Peer`] itself is symmetric.
    role OrderedPeer[ordered] {
        /// The state.
        include peer: Peer,
    }

    /// The role of every name.
    role Peer[] {
        /// What the frames of this node evaluated. It is written in the same step as they are.
        durable records: Sequence<Record>,
        /// Whether the condition of every `scope` has failed.
        is_closed: bool,
        /// The fields that only the [extended](crate::extension) programs use.
        include storage: crate::storage::Storage,
        /// The flags that `wait` statements read.
        durable flags: Table<u32, ()>,
        /// The flags that a timer procedure sets.
        flag_timers: Timers<u32>,
        /// The flags that a condition procedure sets.
        pending_flags: Vec<u32>,
        /// The deferred requests, each with its result.
        responders: Vec<(Responder<u32>, u32)>,
        /// A timer without a key.
        alarm: Timer,
        /// The number of `sleep` statements of an extended program that ended since the start.
        sleep_count: usize,
        /// The value of [`hash_entries`] at which the node panics, or 0 for none.
        parameter forbidden_hash: u64 = 0,
    }
}

impl Peer {
    /// Evaluates an `Expression::Logged`.
    pub fn log(
        &mut self,
        context: &mut Context,
        tag: u32,
        inputs: &[&dyn Input],
        option_count: usize,
    ) -> u32 {
        let inputs = Vec::from_iter(inputs.iter().map(|input| input.to_number(context)));
        let digest = compute_digest(tag, get_node(context.get_member(), context), &inputs);
        let value = digest + context.choose(option_count) as u32;
        let frame = xxh3_64(&pavane::encode(&context.get_name().frame));
        self.records.push(Record { frame, tag, value });
        assert!(
            self.forbidden_hash == 0 || hash_entries(&self.list_entries()) != self.forbidden_hash,
            "{FORBIDDEN_HASH_MESSAGE}"
        );
        value
    }

    /// Lists the tag and value of each record. Frame ids are omitted, because they hold boot nonces.
    pub fn list_entries(&self) -> Vec<(u32, u32)> {
        let records = self.records.iter_from(0);
        records.map(|record| (record.tag, record.value)).collect()
    }
}

/// Hashes a result of [`Peer::list_entries`].
pub fn hash_entries(entries: &[(u32, u32)]) -> u64 {
    xxh3_64(&pavane::encode(entries))
}

/// The message of the panic at `forbidden_hash`.
pub const FORBIDDEN_HASH_MESSAGE: &str = "the records have the forbidden hash";

/// The type of a variable.
pub trait Input {
    /// Returns the value that the variable has in the reference semantics.
    fn to_number(&self, context: &Context) -> u32;
}

impl Input for u32 {
    fn to_number(&self, _: &Context) -> u32 {
        *self
    }
}

impl Input for Replies<u32> {
    fn to_number(&self, context: &Context) -> u32 {
        let replies = self.map_values(|member, value| (get_node(member, context), *value));
        summarize_replies(replies.list_sorted_values().into_iter().copied())
    }
}

impl<T: Input + Join> Input for Joined<T> {
    fn to_number(&self, context: &Context) -> u32 {
        self.get_value().map_or(0, |value| value.to_number(context))
    }
}

impl Input for Max<u32> {
    fn to_number(&self, _: &Context) -> u32 {
        self.0
    }
}

impl Input for Min<u32> {
    fn to_number(&self, _: &Context) -> u32 {
        self.0
    }
}

impl Input for () {
    fn to_number(&self, _: &Context) -> u32 {
        1
    }
}

impl<T: Input> Input for Option<T> {
    fn to_number(&self, context: &Context) -> u32 {
        self.as_ref().map_or(1, |value| value.to_number(context))
    }
}

impl<A: Input, B: Input> Input for (A, B) {
    fn to_number(&self, context: &Context) -> u32 {
        self.0.to_number(context) + self.1.to_number(context)
    }
}

/// Evaluates an `Expression::Limited`.
pub fn limit_value(value: u32, counter: &mut u32, limit: u32) -> u32 {
    *counter += 1;
    if *counter > limit { 0 } else { value }
}

/// Returns `value` if it is odd.
pub fn keep_odd(value: u32) -> Option<u32> {
    (value % 2 == 1).then_some(value)
}

fn is_symmetric(context: &Context) -> bool {
    context.count_members::<OrderedPeer>() == 0
}

/// Returns the node index of `member`, or 0 in a symmetric program.
pub fn get_node(member: Member, context: &Context) -> u32 {
    match is_symmetric(context) {
        true => 0,
        false => context.get_index::<OrderedPeer>(member) as u32,
    }
}

/// Returns the member at `value` modulo the number of nodes, as [`list_peers`] counts them.
pub fn get_peer(value: u32, context: &mut Context) -> Member {
    let members = list_peers(1 << (value % NODE_COUNT), context);
    members.get_single().expect("the mask has one bit")
}

/// Returns the members whose bits are set in `mask`. In a symmetric program, bit 0 is this member,
/// and each further bit chooses another.
pub fn list_peers(mask: u32, context: &mut Context) -> MemberSet {
    let mut members = MemberSet::new();
    for node in (0..NODE_COUNT as usize).filter(|node| mask >> node & 1 == 1) {
        members.insert(match (is_symmetric(context), node) {
            (false, _) => context.get_member_at::<OrderedPeer>(node),
            (true, 0) => context.get_member(),
            (true, _) => {
                let others = context.list_members::<Peer>().exclude(context.get_member());
                context.choose_member(&others.select_members(|other| !members.contains(other)))
            }
        });
    }
    members
}
