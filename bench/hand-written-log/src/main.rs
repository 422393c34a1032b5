//! The steady state of `replicated_log::register`, written as message handlers without the compiler.
//!
//! It shares the transport, the write-ahead log and the batches, window and pacing of the projected log. A round has no
//! instance, gather, timeout or timer: the leader counts acknowledgements in a field. The first
//! replica leads for ever, so there is no election, heartbeat or catch-up, and the disks must be empty.

mod handler;

use std::collections::VecDeque;

use handler::{Handler, Trigger, create_part, create_trigger, implement_role};
use pavane_core::bytes::Bytes;
use pavane_core::{
    Context, Family, GroupName, HostedRole, KindInfo, Member, Name, NodeKind, PartInfo, Protocol,
    ProtocolInfo, RequestInfo, Role, SpillSequence, System, Table, TriggerKind,
};
use replicated_log::register::write;

#[global_allocator]
static ALLOCATOR: pavane_runtime::Allocator = pavane_runtime::Allocator;

const TERM: u64 = 1;
/// The default `window_size` of the projected log.
const WINDOW_SIZE: usize = 16;

#[derive(Default)]
struct Register {
    values: Table<u32, String>,
}

#[derive(Default)]
struct Replica {
    /// The term and payload of each entry, from index 1.
    log: SpillSequence<u64>,
}

#[derive(Default)]
struct Leader {
    /// The addresses of the replicas. `None` on a follower.
    replicas: Option<GroupName>,
    last_index: u64,
    /// The acknowledgements that each uncommitted entry still needs, oldest first.
    missing_counts: VecDeque<usize>,
}

impl Leader {
    fn get_commit_index(&self) -> u64 {
        self.last_index - self.missing_counts.len() as u64
    }
}

implement_role!(Register, Family::Single, durable values, parts [WRITE]);
implement_role!(Replica, Family::Unordered, durable log, parts [APPEND]);
implement_role!(Leader, Family::Unordered, parts [START, SEND_BATCH, ACKNOWLEDGE]);

struct Write;
static WRITE: PartInfo = create_trigger::<Write>(
    "write",
    TriggerKind::Request(RequestInfo::of::<write::Request>()),
);

impl Trigger for Write {
    type Role = Register;
    type Input = write::Request;

    fn run(register: &mut Register, request: write::Request, context: &mut Context) {
        register.values.insert(request.key, request.value);
        context.set_result(&());
    }
}

struct Start;
static START: PartInfo = create_trigger::<Start>("start", TriggerKind::Start);

impl Trigger for Start {
    type Role = Leader;
    type Input = ();

    fn run(leader: &mut Leader, (): (), context: &mut Context) {
        context.set_voting(true);
        let replicas = context.bind_group(context.list_group(), 0, &[]);
        if replicas.list_names().next().map(|name| name.member) == Some(context.get_member()) {
            leader.replicas = Some(replicas);
            context.get_port_mut().start_role(TERM);
        }
    }
}

/// The term, index and payload of an entry, and the commit index.
type Entry = (u64, u64, Bytes, u64);

struct SendBatch;
static SEND_BATCH: PartInfo = create_trigger::<SendBatch>(
    "send_batch",
    TriggerKind::Condition(|_, context| context.align_interval(context.get_batch_interval())),
);

impl Trigger for SendBatch {
    type Role = Leader;
    type Input = ();

    fn is_enabled(leader: &Leader, context: &Context) -> bool {
        leader.replicas.is_some()
            && leader.missing_counts.len() < WINDOW_SIZE
            && context.get_port().has_batch()
    }

    fn run(leader: &mut Leader, (): (), context: &mut Context) {
        let replicas = leader.replicas.as_ref().expect("this node leads");
        leader.last_index += 1;
        leader
            .missing_counts
            .push_back(replicas.members.len() / 2 + 1);
        context.announce_batch_interval(context.get_batch_interval());
        let entry: Entry = (
            TERM,
            leader.last_index,
            context.get_port_mut().take_batch(),
            leader.get_commit_index(),
        );
        context.multicast(replicas, APPEND.id, 0, &[], &entry);
    }
}

struct Append;
static APPEND: PartInfo = create_part::<Append>("append");

impl Handler for Append {
    type Role = Replica;
    type Message = Entry;

    fn handle(
        replica: &mut Replica,
        sender: Member,
        (term, index, payload, commit_index): Entry,
        context: &mut Context,
    ) {
        let log = &mut replica.log;
        if index == 1 {
            log.reset(1);
        }
        // A replica that dropped out would make this log look faster than it is.
        assert_eq!(index, log.get_range().end, "an append was lost");
        log.push(term, payload);

        // The node holds this message until the entry is synced.
        let leader = Name {
            member: sender,
            ..context.get_name()
        };
        context.send(leader, ACKNOWLEDGE.id, 0, &[], &index);

        for index in context.get_port().get_applied_index() + 1..=commit_index {
            let payload = log
                .read_payload(index, context)
                .expect("the entry is retained");
            context.get_port_mut().apply_entry(index, &payload);
        }
        log.drop_prefix(context.get_port().get_checkpoint_index());
    }
}

struct Acknowledge;
static ACKNOWLEDGE: PartInfo = create_part::<Acknowledge>("acknowledge");

impl Handler for Acknowledge {
    type Role = Leader;
    type Message = u64;

    fn handle(leader: &mut Leader, _: Member, index: u64, context: &mut Context) {
        let Some(offset) = index.checked_sub(leader.get_commit_index() + 1) else {
            return;
        };
        leader.missing_counts[offset as usize] -= 1;
        // Each replica acknowledges in order, so only the oldest entry can reach its majority.
        if leader
            .missing_counts
            .pop_front_if(|count| *count == 0)
            .is_some()
        {
            context.get_port_mut().commit_batch(index);
        }
    }
}

struct HandWrittenLog;

impl Protocol for HandWrittenLog {
    const INFO: ProtocolInfo = ProtocolInfo {
        name: handler::PROTOCOL_NAME,
        declaration: pavane_core::Declaration::of::<Self>(module_path!()),
        roles: &[],
        requests: &[],
        uses: &[],
        version: 1,
        procedures: &[],
        earlier_procedures: &[],
        projection_json: "null",
    };

    /// Each role lists its own parts.
    fn register_parts<R: Role>(_: &mut Vec<&'static PartInfo>) {}
}

static KINDS: [KindInfo; 1] = [KindInfo {
    name: "replica",
    is_optional: false,
    is_scalable: false,
    is_removable: false,
    roles: &[
        HostedRole {
            info: Leader::INFO,
            is_replicated: false,
        },
        HostedRole {
            info: Replica::INFO,
            is_replicated: false,
        },
        HostedRole {
            info: Register::INFO,
            is_replicated: true,
        },
    ],
}];

fn main() {
    let system = System {
        protocol: HandWrittenLog::INFO,
        kinds: &KINDS,
        build: None,
    };
    let kind = NodeKind::new("replica")
        .add_role::<HandWrittenLog, Leader>(false)
        .add_role::<HandWrittenLog, Replica>(false)
        .add_role::<HandWrittenLog, Register>(true);
    pavane_runtime::run_main(system, kind)
}
