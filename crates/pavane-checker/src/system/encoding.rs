//! The encodings of node states and messages, and access to a decoded node.

use std::cell::RefCell;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::exposure::find_event_codec;
use pavane_core::host_call::HostCallEvent;
use pavane_core::{
    CheckedNode, Codec, Fidelity, Member, Message, Mode, NodeConfig, SegmentLengths, decode,
    encode, rename_members,
};

use super::SystemMachine;
use super::armed_timers::ArmedDurations;
use super::failover::Leadership;
use super::frame_history::FrameHistory;
use crate::machine::Item;
use crate::scenario::Occurrence;

/// A request on its way to a node, or accepted and unanswered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct ClientRequest {
    pub client_index: u32,
    pub request_index: u32,
    pub payload: Vec<u8>,
}

impl ClientRequest {
    /// Marks the `request_index` of a retry, which therefore has no successor in its client.
    pub const RETRY_BIT: u32 = 1 << 31;

    pub fn get_token(&self) -> u64 {
        u64::from(self.client_index) << 32 | u64::from(self.request_index)
    }
}

/// What the checker keeps in front of the state of a [`CheckedNode`].
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StateHeader {
    /// Outside a variant, the boot nonce is this number plus one, which keeps the nodes symmetric. It omits
    /// the restarts that have kept an unused nonce.
    pub restart_count: u32,
    /// Whether something other than a counted instance depends on that nonce, if a restart can keep it.
    pub has_used_nonce: bool,
    /// The backups since the last restart, if restarts are limited per node.
    pub backup_count: u16,
    /// The latest restarts that kept an id of the recovery: failovers, or those with a proven disk.
    pub kept_recovery_count: u16,
    /// Sorted.
    pub pending_requests: Vec<ClientRequest>,
    pub leadership: Leadership,
    /// The states of the replaced processes of the node, by generation.
    pub old_processes: Vec<Vec<u8>>,
    pub process_kind: ProcessKind,
    /// What it has sent with [`Transmission::Unlimited`] since its start; sorted by encoding.
    pub unlimited_messages: Vec<Message>,
    /// The disks from before the end of the setup, while the node can restart with an old one. They
    /// are in the state, so that only nodes with the same history count as symmetric.
    pub setup_disks: Vec<Vec<u8>>,
    /// Empty unless the search decides deadlocks.
    pub durations: ArmedDurations,
    pub history: FrameHistory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum ProcessKind {
    #[default]
    Ordinary,
    /// One of [`StateHeader::old_processes`]. It never restarts.
    Replaced,
    /// This is in the state, so that a witness and a full replica never count as symmetric.
    Witness,
}

impl StateHeader {
    pub fn split_state(mut state: &[u8]) -> (Self, &[u8]) {
        (
            Self::deserialize(&mut state).expect("a state begins with its header"),
            state,
        )
    }

    pub fn encode_state(&self, node: &mut CheckedNode) -> Vec<u8> {
        let mut bytes = encode(self);
        node.encode_state(&mut bytes);
        bytes
    }
}

/// Why a message is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Transmission {
    First,
    Repeated,
    /// It stands for all retransmissions of a deferred message, or for the answers to them. It is
    /// never lost, and arrives once the receiver would no longer defer it.
    Persistent,
    /// It stands for any number of copies, so it stays in flight and need never arrive.
    Unlimited,
}

/// A message of the simulated network.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Envelope {
    Message {
        message: Message,
        /// For a message that dies with its node, the restart count at which it was sent.
        local_restart_count: Option<u32>,
        transmission: Transmission,
    },
    Request(ClientRequest),
    Restore {
        node: Member,
        disk: Vec<u8>,
    },
    /// A request whose client has given it up.
    LateRequest(ClientRequest),
    /// A request that a node has refused, and that its client repeats until one accepts it.
    RepeatedRequest(ClientRequest),
    /// A request that has ended without progress. No node receives it, but the continuation retries it.
    RefusedRequest(ClientRequest),
    /// A call that the host of `node` has received. Its delivery is its completion.
    HostCall {
        node: Member,
        /// The call is lost once the node has another count.
        restart_count: Option<u32>,
        call: HostCallEvent,
    },
    /// Tells `node` that `group` has a new leader.
    LeaderChange {
        node: Member,
        group: Member,
    },
}

impl Envelope {
    pub fn decode_message(bytes: &[u8]) -> Self {
        decode(bytes).expect("the checker encoded this message")
    }

    /// Encodes the first transmission of a message that outlives its sender.
    pub fn encode_remote(message: Message) -> Vec<u8> {
        encode(&Self::Message {
            message,
            local_restart_count: None,
            transmission: Transmission::First,
        })
    }

    pub fn into_message(self) -> Option<Message> {
        match self {
            Self::Message { message, .. } => Some(message),
            _ => None,
        }
    }
}

/// A node, and its encoded state if that is known.
type CachedNode = (CheckedNode, Option<(Vec<u8>, SegmentLengths)>);

thread_local! {
    /// The id of the last machine on this thread, and its nodes. A node cannot move between threads.
    static NODES: RefCell<(u64, BTreeMap<usize, Box<CachedNode>>)> = RefCell::default();
}

impl SystemMachine {
    /// Lends this thread's node number `index` to `visit`. A panic drops the node.
    fn visit_cached_node<R>(&self, index: usize, visit: impl FnOnce(&mut CachedNode) -> R) -> R {
        let cached = NODES.with_borrow_mut(|(machine_id, nodes)| {
            if std::mem::replace(machine_id, self.id) != self.id {
                nodes.clear();
            }
            nodes.remove(&index)
        });
        let mut cached = cached.unwrap_or_else(|| Box::new((self.create_node(index), None)));
        let result = visit(&mut cached);
        NODES.with_borrow_mut(|(_, nodes)| nodes.insert(index, cached));
        result
    }

    fn create_node(&self, node_index: usize) -> CheckedNode {
        let config = NodeConfig {
            membership: self.plan.membership.clone(),
            node_index,
            parameters: self.parameters.clone(),
            seed: 0,
            mode: Mode::Checked {
                assume_reliable_delivery: self.plan.duplicate_budgets.is_none(),
            },
            volatile_fields: self.volatile_fields.clone(),
        };
        let mut node = CheckedNode::from(pavane_core::Node::new(
            &self.plan.get_group(node_index).0,
            config,
        ));
        let is_variant = self.scenario.variant_index > 0;
        node.set_fidelity(Fidelity {
            has_independent_samples: self.scenario.has_independent_samples(),
            has_entries: is_variant || self.scenario.has_archived_entries,
            has_member_names: self.scenario.get_asymmetric_variant_index() > 0,
            sampled_protocols: self.scenario.sampled_protocols,
            has_durable_durations: self.plan.has_durations,
            has_region_entries: self.plan.layout.tracks_interruptions,
            has_awaited_groups: !self.plan.group_clients.is_empty(),
        });
        node
    }

    /// Lends a node with an unspecified state to `visit`.
    pub(super) fn visit_scratch_node<R>(
        &self,
        index: usize,
        visit: impl FnOnce(&mut CheckedNode) -> R,
    ) -> R {
        self.visit_cached_node(index, |(node, loaded)| {
            *loaded = None;
            visit(node)
        })
    }

    /// Lends the node in `state` to `visit`, which may change it.
    pub(super) fn modify_node<R>(
        &self,
        index: usize,
        state: &[u8],
        visit: impl FnOnce(StateHeader, &mut CheckedNode) -> R,
    ) -> R {
        self.visit_cached_node(index, |(node, loaded)| {
            let (header, body) = StateHeader::split_state(state);
            if loaded.take().is_none_or(|loaded| loaded.0 != body) {
                node.decode_state(body)
                    .expect("a node decodes its own state");
            }
            visit(header, node)
        })
    }

    /// Like [`Self::modify_node`] for a `visit` that changes nothing, which saves the next decoding.
    pub(super) fn read_node<R>(
        &self,
        index: usize,
        state: &[u8],
        visit: impl FnOnce(StateHeader, &mut CheckedNode) -> R,
    ) -> R {
        self.read_segments(index, state, |header, node, _| visit(header, node))
    }

    /// Like [`Self::read_node`], with the lengths of the segments with which `state` ends.
    pub(super) fn read_segments<R>(
        &self,
        index: usize,
        state: &[u8],
        visit: impl FnOnce(StateHeader, &mut CheckedNode, &SegmentLengths) -> R,
    ) -> R {
        self.visit_cached_node(index, |(node, loaded)| {
            let (header, body) = StateHeader::split_state(state);
            loaded.take_if(|loaded| loaded.0 != body);
            let (_, lengths) = loaded.get_or_insert_with(|| {
                let lengths = node.decode_state(body);
                (
                    body.to_vec(),
                    lengths.expect("a node decodes its own state"),
                )
            });
            visit(header, node, lengths)
        })
    }

    /// Renames the ids in the bytes, then decodes and encodes them, which sorts sets and maps.
    pub(super) fn rename_bytes(&self, item: Item<'_>, permutation: &[usize]) -> Vec<u8> {
        let mut bytes = item.get_bytes().to_vec();
        rename_members(&mut bytes, |member| match member.get_node_index() {
            Some(node) => Member::from_node(permutation[node]),
            None => member,
        });
        match item {
            Item::State(node, _) => self.canonicalize_state(permutation[node], &bytes),
            Item::Message(_) => {
                encode(&self.canonicalize_envelope(Envelope::decode_message(&bytes)))
            }
            Item::Event(_) => bytes,
            Item::Observer(_) => {
                let states: Vec<Vec<u8>> =
                    decode(&bytes).expect("the checker encoded the observer");
                let zone = states.get(self.scenario.monitors.len()).cloned();
                let states = self
                    .scenario
                    .monitors
                    .iter()
                    .zip(&states)
                    .map(|(monitor, state)| {
                        (monitor.codec.canonicalize)(state)
                            .expect("a monitor decodes its own state")
                    });
                encode(&Vec::from_iter(states.chain(zone)))
            }
        }
    }

    /// Decodes and encodes the values in an event, request or response.
    pub(super) fn canonicalize_occurrence(&self, bytes: &[u8]) -> Vec<u8> {
        let canonicalize_value = |codec: Option<Codec>, value: &[u8]| {
            let result = codec.and_then(|codec| (codec.canonicalize)(value).ok());
            result.unwrap_or_else(|| value.to_vec())
        };
        let mut occurrence = decode(bytes).expect("the checker encoded the event");
        match &mut occurrence {
            Occurrence::Event(event) => {
                let codec = find_event_codec(&event.type_name);
                event.payload = canonicalize_value(codec, &event.payload).into();
            }
            Occurrence::Request {
                name,
                payload,
                result,
                ..
            } => {
                let mut requests = self.clients.iter().flatten();
                let info = (requests.find(|request| request.type_name == name))
                    .map(|request| &request.info);
                *payload = canonicalize_value(info.map(|info| info.request_codec), payload);
                if let Some(Ok(response)) = result {
                    *response = canonicalize_value(info.map(|info| info.response_codec), response);
                }
            }
            Occurrence::Timers(_) => {}
        }
        encode(&occurrence)
    }

    fn canonicalize_state(&self, index: usize, state: &[u8]) -> Vec<u8> {
        let mut header = StateHeader::split_state(state).0;
        for process in &mut header.old_processes {
            *process = self.canonicalize_state(index, process);
        }
        if let Leadership::Successor(leaders) = &mut header.leadership {
            for deposed in leaders {
                deposed.state = self.canonicalize_state(index, &deposed.state);
                self.canonicalize_messages(&mut deposed.received);
                self.canonicalize_messages(&mut deposed.late_copies);
            }
        }
        self.canonicalize_messages(&mut header.unlimited_messages);
        header.durations.sort_keys();
        header.history.sort_frames();
        for disk in &mut header.setup_disks {
            *disk = self.canonicalize_disk(index, disk);
        }
        self.modify_node(index, state, |_, node| header.encode_state(node))
    }

    fn canonicalize_messages(&self, messages: &mut [Message]) {
        for message in &mut *messages {
            self.canonicalize_message(message);
        }
        messages.sort_by_cached_key(encode);
    }

    fn canonicalize_message(&self, message: &mut Message) {
        if let Some((_, point)) = self.find_point(message) {
            let payload = (point.codec.canonicalize)(&message.payload);
            message.payload = payload.map_or(message.payload.clone(), Into::into);
        }
    }

    fn canonicalize_envelope(&self, mut envelope: Envelope) -> Envelope {
        match &mut envelope {
            Envelope::Message { message, .. } => self.canonicalize_message(message),
            Envelope::Request(_)
            | Envelope::LateRequest(_)
            | Envelope::RepeatedRequest(_)
            | Envelope::HostCall { .. }
            | Envelope::LeaderChange { .. }
            | Envelope::RefusedRequest(_) => {}
            Envelope::Restore { node, disk } => {
                let index = node.get_node_index().expect("a disk belongs to a node");
                *disk = self.canonicalize_disk(index, disk);
            }
        }
        envelope
    }
}
