//! The checked program: names are resolved, and each statement is split into actions of one name.

use crate::ast;
use proc_macro2::Span;
use std::collections::{BTreeMap, HashMap};
use syn::{Expr, Ident, Pat, Path, Type};

macro_rules! define_ids {
    ($($(#[$attribute:meta])* $id:ident => $field:ident: $element:ty,)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
        pub(crate) struct $id(pub usize);

        impl std::ops::Index<$id> for Procedure {
            type Output = $element;

            fn index(&self, id: $id) -> &$element {
                &self.$field[id.0]
            }
        }

        impl std::ops::IndexMut<$id> for Procedure {
            fn index_mut(&mut self, id: $id) -> &mut $element {
                &mut self.$field[id.0]
            }
        }
    )*};
}

define_ids! {
    NameId => names: Name,
    VariableId => variables: Variable,
    MessageId => messages: Message,
    ActionId => actions: Action,
    RegionId => regions: Region,
    SiteId => sites: Site,
    BodyId => bodies: Body,
}

/// Identifies a loop within a procedure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct LoopId(pub usize);

/// The greatest number of parts of one procedure. A part id has eight bits for the index.
pub const MAX_PART_COUNT: usize = 256;

/// A checked procedure.
#[derive(Clone)]
pub(crate) struct Procedure {
    /// The header. Its body is empty.
    pub header: ast::Procedure,
    pub names: Vec<Name>,
    pub variables: Vec<Variable>,
    pub messages: Vec<Message>,
    pub actions: Vec<Action>,
    pub regions: Vec<Region>,
    /// Whether it has a `return;` without a value.
    pub has_returns: bool,
    pub has_loops: bool,
    /// The type that every `key` of a call of this procedure must have.
    pub key_type: Option<Type>,
    pub sites: Vec<Site>,
    /// The procedure's own body, then the blocks of its `par` statements.
    pub bodies: Vec<Body>,
    /// The first timeout of the acting name inside each call and `par` that has one.
    pub inner_timeouts: HashMap<ActionId, InnerTimeout>,
    /// The callees of other choreographies at which each call and `par` can block first.
    pub external_callees: HashMap<ActionId, ExternalCallees>,
}

/// By a callee's spelling and participant index: its path, and the [`timeout_flags`] that apply to
/// the caller if the callee has them.
pub(crate) type ExternalCallees = BTreeMap<(String, usize), (Path, u8)>;

/// The bits of the constant that describes a participant's first timeout to other choreographies.
pub(crate) mod timeout_flags {
    /// Its first action has a timeout.
    pub const IMMEDIATE: u8 = 1;
    /// It first blocks at a receive with a timeout, from another participant.
    pub const RECEIVE: u8 = 2;
    /// That receive is its first action.
    pub const IMMEDIATE_RECEIVE: u8 = 4;
    pub const ALL: u8 = IMMEDIATE | RECEIVE | IMMEDIATE_RECEIVE;
}

/// A timeout that no blocking action precedes inside its call or `par` block.
#[derive(Clone)]
pub(crate) struct InnerTimeout {
    /// `None` if the name acts before the timeout, or if the caller cannot evaluate the duration.
    pub duration: Option<Code>,
    /// The sender of the message that the timeout waits for, if the caller has a name for it.
    pub sender: Option<NameId>,
}

impl Procedure {
    pub const ROOT_BODY: BodyId = BodyId(0);
    pub const INITIATOR: NameId = NameId(0);
    pub const HEADER_SITE: SiteId = SiteId(0);

    pub fn add_action(&mut self, action: Action) -> ActionId {
        self.actions.push(action);
        ActionId(self.actions.len() - 1)
    }

    pub fn add_message(&mut self, message: Message) -> MessageId {
        self.messages.push(message);
        MessageId(self.messages.len() - 1)
    }

    /// Returns the variable that stands for `variable` after merging.
    pub fn resolve_variable(&self, mut variable: VariableId) -> VariableId {
        while let Some(replacement) = self[variable].merged_into {
            variable = replacement;
        }
        variable
    }

    /// Returns whether there is a separate `name` for each member of `owner`.
    pub fn is_inside(&self, name: NameId, owner: NameId) -> bool {
        self[name].groups.starts_with(&self[owner].groups)
    }

    /// Returns how many frames of `receiver` correspond to one frame of `sender`, if `sender` can
    /// address them.
    pub fn get_fanout(&self, sender: NameId, receiver: NameId) -> Option<Fanout> {
        let (outer, inner) = (&self[sender].groups, &self[receiver].groups);
        if outer == inner {
            Some(Fanout::One)
        } else if inner.split_last() == Some((&receiver, outer)) {
            Some(Fanout::Group)
        } else {
            None
        }
    }

    /// Returns whether `holder` sees `name` as a set of members.
    pub fn is_group_for(&self, name: NameId, holder: NameId) -> bool {
        self[name].is_group && !self[holder].groups.contains(&name)
    }

    /// Returns "`name` (role `Role`)", for diagnostics.
    pub fn describe_name(&self, name: NameId) -> String {
        let name = &self[name];
        format!("`{}` (role `{}`)", name.ident, name.get_role_name())
    }

    /// Returns whether some instance may be durable. A called procedure is as durable as its caller.
    pub fn can_be_durable(&self) -> bool {
        self.header.is_durable || matches!(self.header.trigger, ast::Trigger::Call)
    }

    /// Returns whether some instance may be volatile.
    pub fn can_be_volatile(&self) -> bool {
        !self.header.is_durable || matches!(self.header.trigger, ast::Trigger::Call)
    }

    /// Returns whether `action` sends or receives a message that the projection added.
    pub fn is_inserted(&self, action: ActionId) -> bool {
        use MessageKind::{Activation, Binding, Label};
        matches!(self[action].kind, ActionKind::Send { message, .. } | ActionKind::Receive { message, .. }
            if matches!(self[message].kind, Label | Activation | Binding))
    }

    /// Returns the duration of the timeout, `sleep` or `within` that `action` starts.
    pub fn get_duration(&self, action: ActionId) -> Option<&Code> {
        match &self[action].kind {
            &ActionKind::Enter(region) => match &self[region].kind {
                RegionKind::Within { duration } => Some(duration),
                RegionKind::Scope { .. } => None,
            },
            ActionKind::Call(_) | ActionKind::Par(_) => {
                self.inner_timeouts.get(&action)?.duration.as_ref()
            }
            kind => kind.get_timeout(),
        }
    }

    /// Returns the sender that `action` waits for with a timeout, possibly inside a call or `par`.
    pub fn get_timed_sender(&self, action: ActionId) -> Option<NameId> {
        match &self[action].kind {
            ActionKind::Call(_) | ActionKind::Par(_) => self.inner_timeouts.get(&action)?.sender,
            kind => kind
                .get_timeout()
                .and(kind.get_received_message())
                .map(|message| self[message].sender),
        }
    }

    /// Returns whether `action` has a timeout or enters a `within`.
    pub fn has_deadline(&self, action: ActionId) -> bool {
        self.get_duration(action).is_some() && !matches!(self[action].kind, ActionKind::Sleep(_))
    }

    /// Returns whether `#[name]` precedes the procedure.
    pub fn has_attribute(&self, name: &str) -> bool {
        let mut attributes = self.header.attributes.iter();
        attributes.any(|attribute| attribute.path().is_ident(name))
    }

    /// Returns whether `#[allow(lint)]` precedes the procedure.
    pub fn is_allowed(&self, lint: &str) -> bool {
        self.header.attributes.iter().any(|attribute| {
            let argument = attribute.parse_args::<Ident>();
            attribute.path().is_ident("allow") && argument.is_ok_and(|argument| argument == lint)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fanout {
    One,
    Group,
}

#[derive(Clone)]
pub(crate) struct Name {
    pub ident: Ident,
    pub role: Path,
    pub is_group: bool,
    /// The groups for each of whose members this name has a frame, outermost first. It ends with
    /// the name itself if that is a group.
    pub groups: Vec<NameId>,
}

impl Name {
    pub fn get_role_name(&self) -> &Ident {
        get_last_ident(&self.role)
    }
}

pub(crate) fn get_last_ident(path: &Path) -> &Ident {
    &path.segments.last().expect("a path has a segment").ident
}

#[derive(Clone)]
pub(crate) struct Variable {
    pub ident: Ident,
    pub owner: NameId,
    pub is_mutable: bool,
    pub ty: Option<Type>,
    /// The variable that replaces this one, because their declarations were merged.
    pub merged_into: Option<VariableId>,
}

#[derive(Clone)]
pub(crate) struct Message {
    pub sender: NameId,
    pub receiver: NameId,
    pub kind: MessageKind,
    pub ty: Type,
    /// The receiving variable, or a description of the label.
    pub name: String,
    pub site: SiteId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageKind {
    Value,
    Reply {
        is_join: bool,
    },
    /// Tells the receiver which arm was taken.
    Label,
    /// Starts a part whose first action is not a receive that can start it.
    Activation,
    /// Carries a binding to a name that needs it and that no other message would bring it to.
    Binding,
}

#[derive(Clone)]
pub(crate) struct Site {
    pub span: Span,
    pub is_branch: bool,
    pub text: String,
}

/// Statements that run in frames of their own: a procedure, or one block of a `par`.
#[derive(Clone, Default)]
pub(crate) struct Body {
    /// The names that are active at entry.
    pub participants: Vec<NameId>,
    /// The variables that are defined at entry.
    pub parameters: Vec<VariableId>,
    /// The variables that a `par` block returns to its parent.
    pub results: Vec<VariableId>,
    /// The mutable parameters of a `par` block that outlive a region around it. The block copies
    /// them to its parent after each step.
    pub published_variables: Vec<VariableId>,
    /// Distinguishes the frame addresses of a `par` block.
    pub ordinal: u32,
    pub statements: Vec<Statement>,
}

/// A `within` or `scope` block.
#[derive(Clone)]
pub(crate) struct Region {
    pub owner: NameId,
    pub kind: RegionKind,
    /// The [`ActionKind::Arm`] at each way out of the block. The first is the interruption.
    pub exits: Vec<ActionId>,
    /// The enclosing regions of the same owner, outermost first.
    pub enclosing_regions: Vec<RegionId>,
}

#[derive(Clone)]
pub(crate) enum RegionKind {
    Within {
        duration: Code,
    },
    Scope {
        condition: Code,
        cleanup: Option<ActionId>,
    },
}

#[derive(Clone)]
pub(crate) enum Statement {
    Action(ActionId),
    /// `action` selects one arm. Each arm starts with an [`ActionKind::Arm`].
    Choice {
        action: ActionId,
        arms: Vec<Vec<Statement>>,
    },
    /// `action` enters `body`; `interruption` runs if the block is left involuntarily.
    Region {
        action: ActionId,
        body: Vec<Statement>,
        interruption: Vec<Statement>,
    },
    Loop {
        id: LoopId,
        body: Vec<Statement>,
    },
    /// A statement whose control flow differs between the members of a group. Names that are not
    /// inside `owner` skip it.
    PerMember {
        owner: NameId,
        statement: Box<Statement>,
    },
    Jump(Jump),
}

impl Statement {
    /// Returns the action that the statement is, or that selects among its blocks.
    pub fn get_action(&self) -> Option<ActionId> {
        match self {
            Self::Action(action) | Self::Choice { action, .. } | Self::Region { action, .. } => {
                Some(*action)
            }
            _ => None,
        }
    }

    pub fn list_blocks(&self) -> Vec<&[Self]> {
        match self {
            Self::Action(_) | Self::Jump(_) => Vec::new(),
            Self::Choice { arms, .. } => arms.iter().map(Vec::as_slice).collect(),
            Self::Region {
                body, interruption, ..
            } => vec![body, interruption],
            Self::Loop { body, .. } => vec![body],
            Self::PerMember { statement, .. } => vec![std::slice::from_ref(statement)],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Jump {
    Break(LoopId),
    Continue(LoopId),
    Return,
}

/// Rust code with the variables and names that it mentions.
#[derive(Clone)]
pub(crate) struct Code {
    pub expression: Expr,
    pub variables: Vec<VariableId>,
    pub names: Vec<NameId>,
}

/// Something that one name does.
#[derive(Clone)]
pub(crate) struct Action {
    pub name: NameId,
    pub site: SiteId,
    pub kind: ActionKind,
    /// The sites of the identical actions that were merged into this one.
    pub merged_sites: Vec<SiteId>,
}

#[derive(Clone)]
pub(crate) enum ActionKind {
    /// Runs code without blocking.
    Local(Effect, Code),
    Bind {
        name: NameId,
        value: Code,
        ordinal: u32,
    },
    Send {
        message: MessageId,
        /// `None` for a label.
        value: Option<Code>,
        /// The closure parameter of a scatter.
        member: Option<Pat>,
        is_optional: bool,
    },
    /// With a timeout, its arms are the timeout and the arrival.
    Receive {
        message: MessageId,
        variable: Option<VariableId>,
        guard: Option<Code>,
        timeout: Option<Code>,
    },
    Gather {
        message: MessageId,
        variable: VariableId,
        thresholds: Vec<Threshold>,
        timeout: Option<Code>,
    },
    /// `if` is a branch without patterns.
    Branch {
        value: Code,
        patterns: Vec<Pattern>,
    },
    /// With a timeout, its arms are the timeout and the condition.
    Wait {
        condition: Code,
        timeout: Option<Code>,
    },
    Sleep(Code),
    Yield,
    Call(Call),
    Spawn {
        path: Path,
        arguments: Vec<Code>,
    },
    Par(Vec<BodyId>),
    Enter(RegionId),
    Leave(RegionId),
    /// The start of an arm, or a way out of a region. Its name can send labels here.
    Arm {
        is_choice: bool,
    },
}

/// What a local action does with the value of its code.
#[derive(Clone)]
pub(crate) enum Effect {
    Run,
    Let(Option<VariableId>, Option<Type>),
    Choose(Option<VariableId>, Option<Type>),
    Emit,
    Return,
    Refuse,
    /// The value is a closure, which takes the responder of the request.
    Defer,
}

#[derive(Clone)]
pub(crate) struct Threshold {
    pub quorum: Quorum,
    pub pattern: Option<Pat>,
}

#[derive(Clone)]
pub(crate) enum Quorum {
    All,
    Majority,
    Any,
    Count(Box<Code>),
    /// Its variables exclude the accumulator.
    Predicate(Box<Code>),
}

#[derive(Clone)]
pub(crate) struct Pattern {
    /// `None` for the `else` of an `if let`.
    pub pattern: Option<Pat>,
    pub guard: Option<Code>,
    pub variables: Vec<VariableId>,
}

/// One participant's share of a `call`.
#[derive(Clone)]
pub(crate) struct Call {
    pub path: Path,
    pub participants: Vec<NameId>,
    /// The index of the acting name in `participants`.
    pub index: usize,
    pub arguments: Vec<Code>,
    pub key: Option<Code>,
    /// Whether the callee must have a key type, because it may be in another choreography.
    pub needs_key_type: bool,
    pub result: Option<VariableId>,
    pub ordinal: u32,
}

impl Procedure {
    /// Returns whether one frame of the initiator binds all other names, and passes none to a child frame.
    pub fn is_bound_by_initiator(&self) -> bool {
        self[Self::ROOT_BODY].participants == [Self::INITIATOR]
            && self.actions.iter().all(|action| match &action.kind {
                ActionKind::Bind { .. } => action.name == Self::INITIATOR,
                ActionKind::Call(call) => call.participants.len() == 1,
                ActionKind::Par(_) => false,
                _ => true,
            })
    }

    /// Returns the field of `ProcedureInfo` with this name.
    pub fn has_only_plain_receives(&self) -> bool {
        let mut receivers = std::collections::BTreeSet::new();
        let is_plain = |action: &Action| match action.kind {
            ActionKind::Receive {
                guard: None,
                timeout: None,
                ..
            } => receivers.insert(action.name),
            ref kind => !kind.can_block(),
        };
        !self.has_loops && self.regions.is_empty() && self.actions.iter().all(is_plain)
    }

    /// Returns the field of `ProcedureInfo` with this name.
    pub fn can_leave_names_waiting(&self) -> bool {
        let can_omit_message = |action: &Action| match &action.kind {
            ActionKind::Send { is_optional, .. } => *is_optional,
            ActionKind::Receive { guard, .. } => guard.is_some(),
            // The last member's reply ends any other gather.
            ActionKind::Gather {
                message, timeout, ..
            } => self[*message].kind == MessageKind::Reply { is_join: true } && timeout.is_none(),
            _ => false,
        };
        self.has_returns || !self.regions.is_empty() || self.actions.iter().any(can_omit_message)
    }
}

impl ActionKind {
    /// Lists the code of the action.
    pub fn list_code(&self) -> Vec<&Code> {
        match self {
            Self::Local(_, code) | Self::Bind { value: code, .. } | Self::Sleep(code) => vec![code],
            Self::Send { value, .. } => value.iter().collect(),
            Self::Receive { guard, timeout, .. } => guard.iter().chain(timeout).collect(),
            Self::Gather {
                thresholds,
                timeout,
                ..
            } => list_counts(thresholds)
                .chain(list_predicates(thresholds))
                .chain(timeout)
                .collect(),
            Self::Branch { value, patterns } => {
                let guards = patterns.iter().filter_map(|arm| arm.guard.as_ref());
                std::iter::once(value).chain(guards).collect()
            }
            Self::Wait { condition, timeout } => {
                std::iter::once(condition).chain(timeout).collect()
            }
            Self::Call(call) => call.arguments.iter().chain(&call.key).collect(),
            Self::Spawn { arguments, .. } => arguments.iter().collect(),
            Self::Yield | Self::Par(_) | Self::Enter(_) | Self::Leave(_) | Self::Arm { .. } => {
                Vec::new()
            }
        }
    }

    /// Lists the patterns of a branch or a gather.
    pub fn list_patterns(&self) -> Vec<&Pat> {
        match self {
            Self::Branch { patterns, .. } => patterns.iter().flat_map(|arm| &arm.pattern).collect(),
            Self::Gather { thresholds, .. } => thresholds
                .iter()
                .flat_map(|threshold| &threshold.pattern)
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Returns whether the action sets the result, which must happen in the last step of its frame.
    pub fn sets_result(&self) -> bool {
        matches!(self, Self::Local(Effect::Return | Effect::Refuse, _))
    }

    /// Returns whether the action can end a step.
    pub fn can_block(&self) -> bool {
        matches!(
            self,
            Self::Receive { .. }
                | Self::Gather { .. }
                | Self::Wait { .. }
                | Self::Sleep(_)
                | Self::Yield
                | Self::Call(_)
                | Self::Par(_)
        )
    }

    /// Returns whether the action waits for anything but time.
    pub fn can_block_indefinitely(&self) -> bool {
        self.can_block() && !matches!(self, Self::Sleep(_) | Self::Yield)
    }

    /// Returns the duration after which the action stops blocking.
    pub fn get_timeout(&self) -> Option<&Code> {
        match self {
            Self::Receive { timeout, .. }
            | Self::Gather { timeout, .. }
            | Self::Wait { timeout, .. } => timeout.as_ref(),
            Self::Sleep(duration) => Some(duration),
            _ => None,
        }
    }

    /// Returns the variable that the action declares.
    pub fn get_declared_variable(&self) -> Option<VariableId> {
        match self {
            Self::Local(Effect::Let(variable, _) | Effect::Choose(variable, _), _)
            | Self::Receive { variable, .. } => *variable,
            Self::Gather { variable, .. } => Some(*variable),
            Self::Call(call) => call.result,
            _ => None,
        }
    }

    /// Returns the message that the action receives.
    pub fn get_received_message(&self) -> Option<MessageId> {
        match self {
            Self::Receive { message, .. } | Self::Gather { message, .. } => Some(*message),
            _ => None,
        }
    }
}

/// Lists the `k` of each `count(k)`.
pub(crate) fn list_counts(thresholds: &[Threshold]) -> impl Iterator<Item = &Code> {
    thresholds
        .iter()
        .filter_map(|threshold| match &threshold.quorum {
            Quorum::Count(count) => Some(&**count),
            _ => None,
        })
}

/// Lists the code of each `(predicate)`.
pub(crate) fn list_predicates(thresholds: &[Threshold]) -> impl Iterator<Item = &Code> {
    thresholds
        .iter()
        .filter_map(|threshold| match &threshold.quorum {
            Quorum::Predicate(predicate) => Some(&**predicate),
            _ => None,
        })
}

impl RegionKind {
    /// Returns the duration or the condition.
    pub fn get_code(&self) -> &Code {
        match self {
            Self::Within { duration: code }
            | Self::Scope {
                condition: code, ..
            } => code,
        }
    }
}
