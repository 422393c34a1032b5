//! Choreographies whose local code is a small expression language over `u32`.

/// The number of nodes. Each is a member of the only role.
pub const NODE_COUNT: u32 = 4;

/// The greatest number of iterations of a loop, and the greatest depth of calls.
pub const REPETITION_LIMIT: usize = 4;

/// The values below this bound match the pattern of a [`Threshold`].
pub const PATTERN_BOUND: u32 = DIGEST_BOUND / 2;

const DIGEST_BOUND: u32 = 1_000_000;

/// A name, numbered within its procedure.
pub type Name = usize;

/// A variable, numbered within its procedure.
pub type Variable = usize;

/// A sequence of statements.
pub type Block = Vec<Statement>;

/// A protocol with one request.
#[derive(Clone, Debug)]
pub struct Program {
    /// Whether the instances are durable.
    pub is_durable: bool,
    /// Whether the procedures have `#[await_labels]`.
    pub awaits_labels: bool,
    /// The first serves the request, at node 0.
    pub procedures: Vec<Procedure>,
}

/// A procedure.
#[derive(Clone, Debug)]
pub struct Procedure {
    /// Whether each of the names 0, 1, ... is a group. Name `n` has one parameter, variable `n`.
    pub group_flags: Vec<bool>,
    /// Whether it returns a value.
    pub has_result: bool,
    /// The statements.
    pub body: Block,
}

/// Local code.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Expression {
    /// A literal.
    Constant(u32),
    /// The value of a variable.
    Variable(Variable),
    /// [`compute_digest`] of `inputs` plus a choice below `option_count`. It logs `tag` and the value.
    Logged {
        tag: u32,
        inputs: Vec<Variable>,
        option_count: u32,
    },
    /// Evaluates `inner` and increments `counter`. The value is 0 once `counter` exceeds `limit`.
    Limited {
        counter: Variable,
        limit: u32,
        inner: Box<Expression>,
    },
}

/// A statement of `docs/reference/language.md`.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Statement {
    /// Evaluates `value` at `name`.
    Local {
        name: Name,
        target: Target,
        value: Expression,
    },
    /// Binds `name` to the node `value` modulo [`NODE_COUNT`], or to the nodes in the mask `value`.
    Bind {
        name: Name,
        is_group: bool,
        binder: Name,
        value: Expression,
    },
    /// Sends or multicasts. A scatter adds the receiver's node index to the value. With `has_guard`
    /// the receiver discards multiples of 3. `timeout` is the block of the receiver's timeout.
    Send {
        transfer: Transfer,
        is_scatter: bool,
        has_guard: bool,
        timeout: Option<Block>,
    },
    /// Gathers. The variable is [`summarize_replies`] of the replies, or with `is_join` their maximum.
    Gather {
        transfer: Transfer,
        is_join: bool,
        thresholds: Vec<Threshold>,
        has_timeout: bool,
    },
    /// Runs the element of `arms` at `value` modulo their number.
    Branch {
        decider: Name,
        value: Expression,
        arms: Vec<Block>,
    },
    /// Repeats `body`. If `owner` is a group, each member runs the loop for itself.
    Loop {
        label: usize,
        owner: Name,
        body: Block,
    },
    /// Leaves the loop with this label.
    Break(usize),
    /// Starts the next iteration of the loop with this label.
    Continue(usize),
    /// Ends the procedure, with a value at name 0.
    Return(Option<Expression>),
    /// `sleep` if `is_sleep`, otherwise `yield`.
    Pause { name: Name, is_sleep: bool },
    /// Waits until `variable` is odd, and runs `timeout` if it is even.
    Wait {
        name: Name,
        variable: Variable,
        timeout: Block,
    },
    /// `scope` if `is_scope`, otherwise `within`. `handler` is its `cleanup` or `else` block.
    Region {
        owner: Name,
        is_scope: bool,
        body: Block,
        handler: Block,
    },
    /// `par`.
    Par(Vec<Block>),
    /// Calls, or with `is_spawn` spawns, `procedure` with one argument at each name.
    Call {
        procedure: usize,
        arguments: Vec<(Name, Expression)>,
        result: Option<Variable>,
        is_spawn: bool,
    },
}

/// Where a [`Statement::Local`] stores its value.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// Nowhere.
    Discard,
    /// In a new variable.
    Declare {
        /// The variable.
        variable: Variable,
        /// Whether it is declared `mut`.
        is_mutable: bool,
    },
    /// In an existing variable.
    Assign(Variable),
}

/// `sender.(value) -> receiver.variable`.
#[derive(Clone, Debug)]
pub struct Transfer {
    /// The sending name.
    pub sender: Name,
    /// The value.
    pub value: Expression,
    /// Whether even values are withheld, with `?`.
    pub is_optional: bool,
    /// The receiving name.
    pub receiver: Name,
    /// The variable at the receiver, or `None` for `_`.
    pub variable: Option<Variable>,
}

/// One condition that ends a gather.
#[derive(Clone, Copy, Debug)]
pub struct Threshold {
    /// The required number of replies.
    pub quorum: Quorum,
    /// Whether only the replies below [`PATTERN_BOUND`] count.
    pub has_pattern: bool,
}

/// The replies that a [`Threshold`] requires.
#[derive(Clone, Copy, Debug)]
pub enum Quorum {
    /// One from each member.
    All,
    /// One from more than half of the members.
    Majority,
    /// This many.
    Count(usize),
    /// A predicate: the sum of the weights, `value % 3`, is in this inclusive range. With a small
    /// maximum, a further reply can make it false again.
    Weight(u32, u32),
}

/// Hashes the operands of an [`Expression::Logged`], so that a wrong input changes its value.
pub fn compute_digest(tag: u32, node: u32, inputs: &[u32]) -> u32 {
    let mix = |hash: u64, &word: &u32| {
        let hash = (hash ^ u64::from(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        hash ^ hash >> 29
    };
    ([tag, node].iter().chain(inputs).fold(1, mix) % u64::from(DIGEST_BOUND)) as u32
}

/// Hashes the replies of a gather, each with the node of its sender, in any order.
pub fn summarize_replies(replies: impl IntoIterator<Item = (u32, u32)>) -> u32 {
    let digests = replies.into_iter();
    digests
        .map(|(node, value)| compute_digest(0, node, &[value]))
        .sum()
}
