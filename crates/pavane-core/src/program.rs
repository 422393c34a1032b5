//! The contract between the compiler and the node: frames, and the static tables that describe them.
//!
//! A *part* is the projection of one procedure to one name. A *frame* is a running part.

use crate::{
    ClusterVersion, Codec, Condition, Context, JoinFunction, KeyType, Member, PartId, RequestInfo,
    RoleId, SchemaHash, TimerSource, VersionRange,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{any::Any, fmt::Debug, io, time::Duration};

/// The reason for a step.
#[derive(Clone, Copy, Debug)]
pub enum Wake<'a> {
    /// The frame was created by a trigger, a call or a spawn, or it continues after a `yield`.
    Continue,
    /// A message that [`Frame::classify`] reported as ready.
    Message {
        /// An index into [`PartInfo::points`].
        point: u16,
        /// The sending member.
        sender: Member,
        /// The loop indices at the point.
        iteration: &'a [u64],
        /// The encoded value.
        payload: &'a [u8],
    },
    /// The timeout in this slot expired, and is no longer armed.
    Timeout(u8),
    /// [`Frame::get_condition`] is ready.
    Condition,
    /// [`Frame::find_failed_scope`] returned this slot, and the children have been cancelled.
    ScopeFailed(u8),
    /// A child frame finished. The frame continues without a test of its scopes.
    Returned {
        /// The value that was passed to [`Context::call`].
        branch: u8,
        /// What the child passed to [`Context::set_result`]; empty otherwise.
        payload: &'a [u8],
    },
    /// The frame must run its cleanup blocks and return [`Wait::Done`]. The cause is a message that
    /// never came, an abandoned child, or a parent that cancelled it.
    Abandon,
}

/// What a frame waits for after a step. Armed timeouts and its condition apply in every case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Wait {
    /// A message. A frame without an armed timeout is abandoned eventually if none comes.
    Message,
    /// Its condition.
    Condition,
    /// The timeout that it armed last.
    Sleep,
    /// Nothing: other steps may run first.
    Yield,
    /// Its child frames.
    Children,
    /// The frame has ended. Its timeouts and buffered messages are discarded.
    Done,
}

/// When a frame can take a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// In its next step.
    Ready,
    /// Possibly after further steps.
    Later,
    /// In no future state.
    Never,
}

/// The progress of a join gather, for counting quorums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatherStatus {
    /// The point of the replies.
    pub point: u16,
    /// The number of further replies that completes the gather. Earlier replies change nothing
    /// but the accumulator, and no reply's sender is inspected.
    pub missing_count: usize,
}

/// One name's saved state in one instance. `role` always has the type of [`PartInfo::role`].
pub trait Frame: Debug + 'static {
    /// Runs one step. A step never consumes more than the message in `wake`.
    ///
    /// # Errors
    /// If the payload of a message does not decode. The frame and the role must be unchanged.
    fn resume(&mut self, role: &mut dyn Any, context: &mut Context, wake: Wake)
    -> io::Result<Wait>;

    /// Classifies a message. `point` is valid; `iteration` may have any length. If the result is
    /// [`Readiness::Never`], so is that of each lexicographically smaller iteration of the same length.
    fn classify(&self, point: u16, iteration: &[u64]) -> Readiness;

    /// Lists each point and iteration that [`Self::classify`] reports as ready. A part that receives in no
    /// loop may return `None`, and its mailbox is then scanned.
    fn list_ready_points(&self) -> Option<Vec<(u16, Vec<u64>)>> {
        None
    }

    /// Returns whether the frame can no longer start the child at `site` in `iteration`, which are
    /// the arguments of [`Context::call`]. Only the collector of durable frames asks.
    fn has_passed_call(&self, _site: u32, _iteration: &[u64]) -> bool {
        false
    }

    /// Returns whether the frame is blocked in a loop in which it acts.
    fn is_in_loop(&self) -> bool {
        false
    }

    /// Returns whether the frame may start a call or `par` with other names after the loop or statement
    /// that it is blocked in. With `is_iterating`, its own loop runs, and not one that it waits for.
    fn has_later_calls(&self, _is_iterating: bool) -> bool {
        false
    }

    /// Lists the names that the frame still addresses, with their parts. With `is_iterating`, it omits
    /// those that get a message from it in each iteration of its loop.
    fn list_skipped_names(&self, _is_iterating: bool) -> Vec<(PartId, crate::Name)> {
        Vec::new()
    }

    /// Evaluates the frame's `wait` condition, or whether an enclosing `scope` has failed.
    fn get_condition(&self, _role: &dyn Any, _context: &Context) -> Condition {
        Condition::Never
    }

    /// Returns the slot of the outermost failed `scope` around the call or `par` that the frame is in.
    fn find_failed_scope(&self, _role: &dyn Any, _context: &Context) -> Option<u8> {
        None
    }

    /// Stores the current values of the variables that the `par` block `branch` changes, for an
    /// interruption to see. If the frame is such a block too, returns the values for its parent.
    fn update_variables(&mut self, _branch: u8, _payload: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Returns the join gather that the frame waits in.
    fn get_gather(&self) -> Option<GatherStatus> {
        None
    }

    /// Returns the statement that the frame is blocked at, in [`ProcedureInfo::sites`].
    fn get_site(&self) -> u32;

    /// Appends the encoding that [`PartInfo::decode`] reads.
    fn encode(&self, output: &mut Vec<u8>);

    /// Like [`Self::encode`], without what only addresses messages and never repeats: the addresses of
    /// names, and the indices of loops, which it appends to `loop_indices`. The checker finds cycles by it.
    fn encode_content(&self, output: &mut Vec<u8>, _loop_indices: &mut Vec<u64>) {
        self.encode(output);
    }
}

/// Builds a frame from bytes.
pub type FrameDecoder = fn(&[u8]) -> io::Result<Box<dyn Frame>>;

/// The [`FrameDecoder`] of a frame type with a Borsh encoding.
pub fn decode_frame<F: Frame + BorshDeserialize>(bytes: &[u8]) -> io::Result<Box<dyn Frame>> {
    Ok(Box::new(crate::decode::<F>(bytes)?))
}

/// The kind of a [`SiteInfo`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteKind {
    /// A statement.
    Statement,
    /// An arm of a choice, including a timeout arm and a cleanup block.
    Branch,
}

/// A location in a choreography, for traces and coverage.
#[derive(Clone, Copy, Debug)]
pub struct SiteInfo {
    /// The kind of the site.
    pub kind: SiteKind,
    /// The line in [`ProcedureInfo::file`], from 1.
    pub line: u32,
    /// A hash of what the fingerprint covers of the statement, or 0.
    pub hash: u16,
    /// The start of the source text.
    pub text: &'static str,
}

/// The description of a procedure, or of one variant of a procedure with marks. It references no code.
#[derive(Debug)]
pub struct ProcedureInfo {
    /// The name of the protocol.
    pub protocol: &'static str,
    /// The name of the procedure.
    pub name: &'static str,
    /// The source file, as `file!()` gives it.
    pub file: &'static str,
    /// The versions in which the procedure exists.
    pub declared_versions: VersionRange,
    /// Those whose instances run this variant.
    pub versions: VersionRange,
    /// A hash of the program points, the spelling of the types, and the code that gives them a meaning.
    pub fingerprint: u64,
    /// The fingerprint that releases 0.3.0 to 0.7.0 stored, which also covers log lines.
    pub previous_fingerprint: u64,
    /// A hash of the structure of the types that its messages and frames hold.
    pub schema: SchemaHash,
    /// A hash of the structure of the type that it returns to a `call`.
    pub result_schema: SchemaHash,
    /// Whether instances that a trigger or `spawn` starts are durable.
    pub is_durable: bool,
    /// Whether a condition or timer starts its instances.
    pub is_recurring: bool,
    /// Whether it has `on upgrade`, so that its [`TriggerKind::Start`] fires only at a member's first start in its versions.
    pub is_upgrade: bool,
    /// Whether it has `#[never_shed]`, so that an overloaded role still takes its messages.
    pub is_never_shed: bool,
    /// Whether it has more than one name. Their nodes must then run one version of it, even if only its
    /// callees have messages.
    pub has_several_names: bool,
    /// Each procedure that it calls, as `Protocol::procedure`, and whether that call has a `key`.
    pub callees: &'static [(&'static str, bool)],
    /// Each procedure that it spawns, as `Protocol::procedure`.
    pub spawned_procedures: &'static [&'static str],
    /// The role of each name.
    pub roles: &'static [RoleId],
    /// Its `within` and `scope` statements.
    pub regions: &'static [RegionInfo],
    /// Whether it has a `return;`, by which a member of a group can end without telling other names.
    pub has_returns: bool,
    /// Whether it has no loop, and each name blocks at most in one receive without a guard or timeout.
    pub has_only_plain_receives: bool,
    /// Whether a name can wait for ever although every message arrives and every callee returns: after a `?`, a
    /// guard or an interruption, for a member that has returned, or for more replies than its group has members.
    pub can_leave_names_waiting: bool,
    /// The index of a part and a point, for each message that can be the first which that part takes.
    pub first_points: &'static [(u8, u16)],
    /// The statements and branches. [`Context::mark_site`] indexes this slice.
    pub sites: &'static [SiteInfo],
}

/// A `within` or `scope` statement.
#[derive(Debug)]
pub struct RegionInfo {
    /// The sites inside it, at which its interruption may leave other names waiting.
    pub sites: &'static [u32],
    /// The procedures that it calls without a `key`, as `Protocol::procedure`.
    pub callees: &'static [&'static str],
}

impl ProcedureInfo {
    /// Returns `Protocol::procedure`.
    pub fn format_name(&self) -> String {
        format!("{}::{}", self.protocol, self.name)
    }

    /// Returns the id by which the messages and stored frames of `version` refer to the part with
    /// [`PartInfo::id`] `id`.
    #[inline]
    pub fn get_wire_id(&self, id: PartId, version: ClusterVersion) -> PartId {
        id.add_schema(self.get_hash(version))
    }

    /// Returns a hash of the fingerprint, and of the types as `version` encodes them.
    #[inline]
    pub fn get_hash(&self, version: ClusterVersion) -> u64 {
        self.schema.get_in_version(version) ^ self.fingerprint
    }

    /// Returns whether instances of `version` can run any variant of the procedure.
    pub fn exists_in(&self, version: ClusterVersion) -> bool {
        self.declared_versions.contains(version)
    }

    /// Returns whether its code or its types differ between versions.
    pub(crate) fn has_marks(&self) -> bool {
        self.versions != VersionRange::ALL || !self.schema.get_marks().is_empty()
    }
}

/// What a message does when its frame does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It starts the part, through [`PartInfo::create`].
    Starts,
    /// It is dropped: its send causally follows the start of the frame, so the frame has ended.
    Follows,
    /// It is kept, because it may have overtaken the start of the frame.
    Overtakes,
}

/// One receive of a part.
#[derive(Clone, Copy, Debug)]
pub struct PointInfo {
    /// The receiving variable, or a description of the label.
    pub name: &'static str,
    /// The statement, in [`ProcedureInfo::sites`].
    pub site: u32,
    /// The sending name, and the index of its part.
    pub sender: (&'static str, u8),
    /// Whether the message carries only knowledge of a choice.
    pub is_label: bool,
    /// Whether the point is a gather. A reply that does not complete it changes only the frame's
    /// accumulator, whatever the order of the replies, and marks no site.
    pub is_gather: bool,
    /// The treatment of a message without a frame.
    pub arrival: Arrival,
    /// The codec of the whole payload, including the bindings that travel with the value.
    pub codec: Codec,
    /// The join of two payloads, if the point is a join gather.
    pub join: Option<JoinFunction>,
    /// Lists the names that travel with the value in a payload, if the point can be volatile and has any.
    pub list_names: Option<NameLister>,
}

type NameLister = fn(&[u8]) -> Vec<(PartId, crate::Name)>;

/// An expression of a procedure header. Its first argument is the role.
pub type HeaderExpression<T> = fn(&dyn Any, &Context) -> T;

/// The cause that starts a procedure.
#[derive(Clone, Copy, Debug)]
pub enum TriggerKind {
    /// `on start`.
    Start,
    /// `on request`.
    Request(RequestInfo),
    /// `on condition`, with its interval.
    Condition(HeaderExpression<Duration>),
    /// `on timer ... every`, with its period.
    Periodic(HeaderExpression<Duration>),
    /// `on timer ... from`, with access to the field in the role.
    Timer(fn(&mut dyn Any) -> &mut dyn TimerSource),
}

/// The header of a procedure that starts by itself.
#[derive(Clone, Copy, Debug)]
pub struct TriggerInfo {
    /// The cause.
    pub kind: TriggerKind,
    /// The `when` clause.
    pub guard: HeaderExpression<bool>,
    /// The maximum number of running instances.
    pub limit: HeaderExpression<usize>,
    /// Creates the initiator's frame from the encoded request or timer key; empty otherwise.
    pub create: FrameDecoder,
}

/// Appends the types of some keys. It does not access its first argument, which is the role.
pub type KeyDescriber = fn(&mut dyn Any, &mut Vec<KeyType>);

/// What a node knows about the members that can send to a frame of one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Senders {
    /// The part is the initiator's and binds all other names, so it has selected each of them.
    BoundMembers,
    /// Only the initiator sends to the part.
    Initiator,
    /// Other names bind names, or may do so in a call or `par`.
    Unknown,
}

/// The projection of one procedure to one name.
#[derive(Debug)]
pub struct PartInfo {
    /// The id of the part, without the fingerprint and the schema of its procedure.
    pub id: PartId,
    /// The procedure.
    pub procedure: &'static ProcedureInfo,
    /// The name.
    pub name: &'static str,
    /// The role of the name.
    pub role: RoleId,
    /// The receives.
    pub points: &'static [PointInfo],
    /// Whether the part receives in a loop or makes calls, so that its messages have no static bound.
    pub has_unbounded_input: bool,
    /// The senders of `points`.
    pub senders: Senders,
    /// The header, in the initiator's part of a procedure that has one.
    pub trigger: Option<TriggerInfo>,
    /// Creates a frame that is ready for every [`Arrival::Starts`] point.
    pub create: Option<fn() -> Box<dyn Frame>>,
    /// The inverse of [`Frame::encode`].
    pub decode: FrameDecoder,
    /// Adds the types of the keys of the part's calls, if it has any.
    pub describe_keys: Option<KeyDescriber>,
}

impl PartInfo {
    /// Returns the id by which the messages and stored frames of the latest version refer to the part.
    pub fn get_wire_id(&self) -> PartId {
        self.procedure.get_wire_id(self.id, ClusterVersion::LATEST)
    }

    /// Lists the ids that the part has in `version`. Release 0.1.0 stored and sent [`Self::id`], 0.2.0 added
    /// the schema, and 0.3.0 the previous fingerprint. The others are those that `legacy_types` declares.
    pub fn list_accepted_ids(&self, version: ClusterVersion) -> impl Iterator<Item = PartId> {
        let procedure = self.procedure;
        let typed_id = self.id.add_schema(procedure.schema.get_in_version(version));
        let previous_id = typed_id.add_schema(procedure.previous_fingerprint);
        let differences = procedure.schema.list_legacy_differences();
        [
            typed_id.add_schema(procedure.fingerprint),
            previous_id,
            typed_id,
            self.id,
        ]
        .into_iter()
        .chain(differences.map(move |difference| previous_id.add_schema(difference)))
    }

    /// Returns whether a message or stored frame with `id`, of an instance of `version`, belongs to this part.
    #[inline]
    pub(crate) fn accepts_id(&self, id: PartId, version: ClusterVersion) -> bool {
        self.procedure.versions.contains(version)
            && self.list_accepted_ids(version).any(|own| own == id)
    }

    /// Returns whether both parts have one position in variants of one procedure.
    pub(crate) fn is_variant_of(&self, other: &Self) -> bool {
        let (own, procedure) = (self.procedure, other.procedure);
        self.id.0 as u8 == other.id.0 as u8
            && (own.protocol, own.name) == (procedure.protocol, procedure.name)
    }
}

/// Returns `own_flags` with each callee's flags under its mask. The compiler defines the bits.
#[doc(hidden)]
pub const fn merge_timeout_flags(own_flags: u8, callees: &[(u8, u8)]) -> u8 {
    match callees {
        [] => own_flags,
        [(flags, mask), rest @ ..] => merge_timeout_flags(own_flags | (*flags & *mask), rest),
    }
}
