//! The syntax tree of a choreography. Local code, types and patterns stay `syn` values.

pub use crate::versions::{Numbering, Versions};
use proc_macro2::Span;
use syn::{Attribute, Expr, Ident, Lifetime, Pat, Path, Type};

/// The contents of one `choreography!` block.
#[derive(Clone, Debug)]
pub struct Choreography {
    /// The attributes of the `protocol` item.
    pub attributes: Vec<Attribute>,
    /// The name in `protocol Name;`.
    pub name: Ident,
    /// The argument of `#[version(N)]`, or 1.
    pub version: u16,
    /// The paths in `use protocol path;`.
    pub used_protocols: Vec<Path>,
    /// The paths in `use role path;`.
    pub used_roles: Vec<Path>,
    /// The path in `use requests path;`: the module whose `requests!` block defines the requests.
    pub request_module: Option<Path>,
    /// The declared roles.
    pub roles: Vec<Role>,
    /// The declared node kinds.
    pub nodes: Vec<NodeKind>,
    /// The procedures, in source order.
    pub procedures: Vec<Procedure>,
}

/// `role Name { fields }`.
#[derive(Clone, Debug)]
pub struct Role {
    /// The attributes, which the generated struct receives.
    pub attributes: Vec<Attribute>,
    /// The name of the role and of its struct.
    pub name: Ident,
    /// How many members the role has.
    pub cardinality: Cardinality,
    /// The fields, in source order.
    pub fields: Vec<Field>,
}

/// How many members a role has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cardinality {
    /// `role R`.
    Single,
    /// `role R[]`.
    Family,
    /// `role R[ordered]`.
    Ordered,
}

/// One field of a role.
#[derive(Clone, Debug)]
pub struct Field {
    /// The attributes, which the generated field receives.
    pub attributes: Vec<Attribute>,
    /// The versions that store the field.
    pub versions: Versions,
    /// The keyword before the name.
    pub kind: FieldKind,
    /// The name of the field.
    pub name: Ident,
    /// The type of the field.
    pub ty: Type,
    /// The expression after `=`.
    pub initializer: Option<Expr>,
}

/// The keyword before the name of a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldKind {
    /// No keyword.
    Volatile,
    /// `durable`.
    Durable,
    /// `parameter`.
    Parameter,
    /// `include`.
    Include,
}

/// `node name { Role, replicated Role }`.
#[derive(Clone, Debug)]
pub struct NodeKind {
    /// The attributes, which the generated function receives.
    pub attributes: Vec<Attribute>,
    /// The name of the node kind.
    pub name: Ident,
    /// The hosted roles.
    pub roles: Vec<HostedRole>,
}

/// One role of a node kind.
#[derive(Clone, Debug)]
pub struct HostedRole {
    /// Whether `replicated` precedes the role.
    pub is_replicated: bool,
    /// The role.
    pub role: Path,
}

/// A procedure with its header.
#[derive(Clone, Debug)]
pub struct Procedure {
    /// The attributes before the header.
    pub attributes: Vec<Attribute>,
    /// The versions in which instances start.
    pub versions: Versions,
    /// Whether the header has `on upgrade`, which is a [`Trigger::Start`] that fires once.
    pub is_upgrade: bool,
    /// Whether `durable` precedes the header.
    pub is_durable: bool,
    /// What starts an instance.
    pub trigger: Trigger,
    /// The name of the procedure.
    pub name: Ident,
    /// The type after `->`.
    pub result: Option<Type>,
    /// The initiator with the procedure's parameters, then the names after `with`.
    pub participants: Vec<Participant>,
    /// The expression after `when`.
    pub guard: Option<Expr>,
    /// The expression after `limit`.
    pub limit: Option<Expr>,
    /// The statements.
    pub body: Block,
}

/// What starts an instance of a procedure.
#[derive(Clone, Debug)]
pub enum Trigger {
    /// `on request`.
    Request,
    /// `on start`.
    Start,
    /// `on condition`.
    Condition {
        /// The expression after `interval`.
        interval: Option<Expr>,
    },
    /// `on timer ... every (period)`.
    Periodic {
        /// The expression after `every`.
        period: Expr,
    },
    /// `on timer ... from self.field`.
    Timer {
        /// The expression after `from`.
        field: Expr,
    },
    /// `procedure`: started by `call` or `spawn`.
    Call,
}

/// A name that is bound when a procedure starts.
#[derive(Clone, Debug)]
pub struct Participant {
    /// The name and its role.
    pub binding: Binding,
    /// The parameters that are located at this name.
    pub parameters: Vec<Parameter>,
}

/// `name: Role` or `name: [Role]`.
#[derive(Clone, Debug)]
pub struct Binding {
    /// The bound name.
    pub name: Ident,
    /// The role of its members.
    pub role: Path,
    /// Whether the role is in brackets.
    pub is_group: bool,
}

/// `[mut] name: Type` in a header.
#[derive(Clone, Debug)]
pub struct Parameter {
    /// The attributes, which the field of a request receives.
    pub attributes: Vec<Attribute>,
    /// The declared variable. It always has a type.
    pub variable: Declaration,
}

/// The declaration of a variable.
#[derive(Clone, Debug)]
pub struct Declaration {
    /// The name, or `None` for `_`.
    pub name: Option<Ident>,
    /// Whether `mut` precedes the name.
    pub is_mutable: bool,
    /// The type annotation.
    pub ty: Option<Type>,
}

/// `name.(expression)` or `name.{ statements }`.
#[derive(Clone, Debug)]
pub struct Located {
    /// The name at which the code runs.
    pub name: Ident,
    /// The code.
    pub expression: Expr,
}

/// Statements in braces.
#[derive(Clone, Debug, Default)]
pub struct Block {
    /// The statements, in source order.
    pub statements: Vec<Statement>,
}

/// A statement with its position.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The span of the first token.
    pub span: Span,
    /// The versions of the instances that run it.
    pub versions: Versions,
    /// The statement.
    pub kind: StatementKind,
    /// The span of a `?` after local code, a `let` or a `call`.
    pub propagation: Option<Span>,
}

/// The statements of the language. `docs/reference/language.md` gives their meaning.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
#[allow(
    clippy::large_enum_variant,
    reason = "most variants hold several expressions"
)]
pub enum StatementKind {
    /// `a.{ ... }`.
    Local(Located),
    /// `let variable = value;`. It binds a name instead if the type is a role or `[Role]`.
    Let {
        variable: Declaration,
        value: Located,
    },
    /// `let variable = choose options;`.
    Choose {
        variable: Declaration,
        options: Located,
    },
    /// A send, multicast or scatter.
    Send(Send),
    /// A gather.
    Gather(Gather),
    /// `if condition { then_block } else { else_block }`, or `if let pattern = condition ...`.
    If {
        pattern: Option<Pat>,
        condition: Located,
        then_block: Block,
        else_block: Block,
    },
    /// `match value { arms }`.
    Match { value: Located, arms: Vec<MatchArm> },
    /// `label: while condition { body }`, or `while let pattern = condition ...`.
    While {
        label: Option<Lifetime>,
        pattern: Option<Pat>,
        condition: Located,
        body: Block,
    },
    /// `label: loop { body }`.
    Loop {
        label: Option<Lifetime>,
        body: Block,
    },
    /// `break label;`.
    Break(Option<Lifetime>),
    /// `continue label;`.
    Continue(Option<Lifetime>),
    /// `wait condition timeout (duration) else { ... };`.
    Wait {
        condition: Located,
        timeout: Option<Timeout>,
    },
    /// `sleep duration;`.
    Sleep(Located),
    /// `yield name;`.
    Yield(Ident),
    /// `within duration { body } else { else_block }`.
    Within {
        duration: Located,
        body: Block,
        else_block: Block,
    },
    /// `scope condition { body } cleanup { cleanup }`.
    Scope {
        condition: Located,
        body: Block,
        cleanup: Option<Expr>,
    },
    /// `par { ... } and { ... }`.
    Par(Vec<Block>),
    /// `let result = call ...;`.
    Call {
        result: Option<Declaration>,
        call: Call,
    },
    /// `spawn ...;`.
    Spawn(Call),
    /// `emit event;`.
    Emit(Located),
    /// `assert name.(condition, message...);`.
    Assert {
        condition: Located,
        message: Vec<Expr>,
    },
    /// `return value;`.
    Return(Option<Located>),
    /// `refuse refusal;`.
    Refuse(Located),
    /// `defer name.(|responder| code);`.
    Defer(Located),
}

/// `a.(value)? -> receiver.variable: T when (guard) timeout (duration) else { ... }`.
#[derive(Clone, Debug)]
pub struct Send {
    /// The sender and the value. A closure makes the send a scatter.
    pub value: Located,
    /// Whether `?` follows the value.
    pub is_optional: bool,
    /// The receiving name.
    pub receiver: Ident,
    /// The variable at the receiver. Its type is the type of the message.
    pub variable: Declaration,
    /// The expression after `when`.
    pub guard: Option<Expr>,
    /// The receiver's timeout.
    pub timeout: Option<Timeout>,
}

/// `g.(value)? -> receiver.variable: join T until thresholds`.
#[derive(Clone, Debug)]
pub struct Gather {
    /// The group and the reply of each member.
    pub value: Located,
    /// Whether `?` follows the value.
    pub is_optional: bool,
    /// The gathering name.
    pub receiver: Ident,
    /// The variable at the receiver. Its type is the type of one reply.
    pub variable: Declaration,
    /// Whether `join` precedes the type.
    pub is_join: bool,
    /// The thresholds other than `timeout`.
    pub thresholds: Vec<Threshold>,
    /// The duration of the `timeout` threshold.
    pub timeout: Option<Expr>,
}

/// One condition that ends a gather.
#[derive(Clone, Debug)]
pub struct Threshold {
    /// The span of the keyword.
    pub span: Span,
    /// How many replies are required.
    pub quorum: Quorum,
    /// Counts only the replies that match.
    pub pattern: Option<Pat>,
}

/// The replies that a threshold requires.
#[derive(Clone, Debug)]
pub enum Quorum {
    /// `all`.
    All,
    /// `majority`.
    Majority,
    /// `any`.
    Any,
    /// `count(k)`.
    Count(Box<Expr>),
    /// `(predicate)`, which reads the replies so far in the gather's variable.
    Predicate(Box<Expr>),
}

/// `timeout (duration) else { block }`.
#[derive(Clone, Debug)]
pub struct Timeout {
    /// The span of the keyword.
    pub span: Span,
    /// The duration.
    pub duration: Expr,
    /// The statements that run after the timeout.
    pub block: Block,
}

/// `pattern if guard => body`.
#[derive(Clone, Debug)]
pub struct MatchArm {
    /// The pattern.
    pub pattern: Pat,
    /// The expression after `if`.
    pub guard: Option<Expr>,
    /// The statements.
    pub body: Block,
}

/// `path(arguments) at a with b(arguments) key (key)`.
#[derive(Clone, Debug)]
pub struct Call {
    /// The called procedure.
    pub path: Path,
    /// The name after `at` with the procedure's arguments, then the names after `with`.
    pub participants: Vec<CallParticipant>,
    /// The expression after `key`.
    pub key: Option<Expr>,
}

/// A name that takes part in a call.
#[derive(Clone, Debug)]
pub struct CallParticipant {
    /// The name in the caller.
    pub name: Ident,
    /// The arguments, which are evaluated at that name.
    pub arguments: Vec<Expr>,
}
