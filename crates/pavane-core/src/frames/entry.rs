//! One frame, with what the node keeps beside it.

use super::{awaited_groups::AwaitedGroups, mailbox::Mailbox, waiters::Registration};
use crate::credits::Permits;
use crate::durable_execution::pending_returns::PendingReturn;
use crate::durable_execution::step_history::StoredHashes;
use crate::durable_execution::suspension::Attribution;
use crate::{Frame, FrameId, Lineage, Message, PartInfo, Readiness, Wait};
use smallvec::SmallVec;
use std::time::Duration;

/// The slot of the timeout of the statement that a frame is blocked at. Regions use the others.
pub const STATEMENT_SLOT: u8 = 0;

#[derive(Clone, Copy)]
pub(crate) struct Timeout {
    pub slot: u8,
    pub duration: Duration,
    pub deadline: Duration,
}

/// Refers to an entry without a lookup by id. It resolves to nothing once the frame has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Handle {
    pub(super) slot: u32,
    pub(super) generation: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Child {
    pub handle: Handle,
    pub branch: u8,
    /// False for a keyed instance, which outlives its callers.
    pub is_owned: bool,
    /// Whether its return begins a step of the caller, as that of a keyed instance does once it has blocked.
    pub is_return_new_step: bool,
}

/// The state of an entry that most frames do not have.
#[derive(Default)]
pub(crate) struct Extras {
    pub mailbox: Mailbox,
    pub key: Option<Vec<u8>>,
    pub lineage: Lineage,
    /// For reports: the members to which the durable frame has last sent, by the index of their part, without
    /// those that have replied to a gather. It is not stored.
    pub receivers: Vec<(u8, crate::Member)>,
    /// The number of [`Entry::parents`] that no longer wait for this keyed instance.
    pub unlinked_count: usize,
    pub pending_return: Option<Box<PendingReturn>>,
    /// The number of the batch that first stores this instance, and the attribution of the step that created it.
    pub creator: Option<(u64, Box<Attribution>)>,
    /// Empty unless the role is replicated.
    pub stored_hashes: StoredHashes,
    /// Empty without `Fidelity::has_region_entries`.
    pub region_entries: super::region_entries::RegionEntries,
    /// The outermost caller, while the entry counts in [`super::Frames::count_pending_calls`].
    pub(super) pending_root: Option<FrameId>,
}

pub(crate) struct Entry {
    pub id: FrameId,
    pub part: &'static PartInfo,
    /// `None` while the entry only holds messages that overtook the start of the frame, and in
    /// a tombstone.
    pub frame: Option<Box<dyn Frame>>,
    pub wait: Wait,
    /// In the order of arming.
    pub timeouts: SmallVec<[Timeout; 1]>,
    pub abandon_deadline: Duration,
    /// The time of the last keepalives that the frame sent, or else of its first step.
    pub keepalive_time: Duration,
    /// The time of the last step, in whole seconds. Only status reports read it.
    pub step_time_seconds: u32,
    /// The wall-clock time at which the frame first blocked, or else `u32::MAX`. Only reports read it.
    pub start_seconds: u32,
    /// Orders the role's durable frames at a `wait` or a keyed call by the time at which they blocked.
    /// It is 0 for other frames, and in the checker.
    pub wait_sequence: u64,
    /// The frames that called this one, in that order. Only a keyed instance has several.
    pub parents: SmallVec<[Handle; 2]>,
    pub children: SmallVec<[Child; 1]>,
    pub extras: Option<Box<Extras>>,
    /// The client request that the frame answers.
    pub token: Option<u64>,
    pub permits: Permits,
    /// The trigger whose limit the frame counts against.
    pub trigger_index: Option<u16>,
    pub registration: Registration,
    pub awaited_groups: AwaitedGroups,
    /// Whether a region of the frame may have been interrupted, its loop may have missed a message, or a child may have left a tombstone,
    /// which the collector can remove before this frame ends.
    pub needs_tombstone: bool,
    pub(super) generation: u32,
    pub(super) is_addressable: bool,
}

impl Entry {
    #[inline]
    pub fn new(
        id: FrameId,
        part: &'static PartInfo,
        frame: Option<Box<dyn Frame>>,
        wait: Wait,
    ) -> Self {
        Self {
            id,
            part,
            frame,
            wait,
            timeouts: SmallVec::new(),
            abandon_deadline: Duration::MAX,
            keepalive_time: Duration::MAX,
            step_time_seconds: 0,
            start_seconds: u32::MAX,
            wait_sequence: 0,
            parents: SmallVec::new(),
            children: SmallVec::new(),
            extras: None,
            token: None,
            permits: Permits::Empty,
            trigger_index: None,
            registration: Registration::None,
            awaited_groups: AwaitedGroups::default(),
            needs_tombstone: false,
            generation: 0,
            is_addressable: false,
        }
    }

    pub fn get_extras(&mut self) -> &mut Extras {
        self.extras.get_or_insert_default()
    }

    pub fn list_mailbox(&self) -> &Mailbox {
        static EMPTY: Mailbox = Mailbox::EMPTY;
        self.extras
            .as_ref()
            .map_or(&EMPTY, |extras| &extras.mailbox)
    }

    /// Returns the id of the oldest buffered message that the frame can take now.
    pub fn find_ready_message(&self) -> Option<usize> {
        (self.extras.as_ref()?.mailbox).find_ready(self.frame.as_deref()?)
    }

    /// With `is_canonical`, the result does not depend on the order of arrival.
    pub fn copy_mailbox(&self, is_canonical: bool) -> Vec<Message> {
        let mut mailbox = self.list_mailbox().to_vec();
        if is_canonical {
            for message in &mut mailbox {
                let codec = self.part.points[usize::from(message.header.point)].codec;
                message.payload = (codec.canonicalize)(&message.payload)
                    .expect("a buffered payload decodes")
                    .into();
            }
            mailbox.sort_by_cached_key(crate::encode);
        }
        mailbox
    }

    /// Lists the members of the part at `part_index` from which the frame is known to expect an answer.
    pub fn list_receivers(&self, part_index: u8) -> impl Iterator<Item = crate::Member> {
        let receivers = self.extras.iter().flat_map(|extras| &extras.receivers);
        let members = receivers.filter(move |entry| entry.0 == part_index);
        (members.map(|entry| entry.1)).chain(self.awaited_groups.list_groups(part_index))
    }

    /// Takes over the receivers of the durable messages of a step.
    pub fn add_receivers(&mut self, step_receivers: &mut Vec<(u8, crate::Member)>) {
        let receivers = &mut self.get_extras().receivers;
        receivers.retain(|earlier| step_receivers.iter().all(|entry| entry.0 != earlier.0));
        receivers.append(step_receivers);
    }

    pub fn get_key(&self) -> Option<&Vec<u8>> {
        self.extras.as_ref()?.key.as_ref()
    }

    pub fn get_lineage(&self) -> &Lineage {
        static EMPTY: Lineage = Lineage::EMPTY;
        self.extras
            .as_ref()
            .map_or(&EMPTY, |extras| &extras.lineage)
    }

    pub fn add_lineage(&mut self, lineage: &Lineage) {
        if lineage != self.get_lineage() {
            self.get_extras().lineage.add_lineage(lineage);
        }
    }

    pub fn classify(&self, message: &Message) -> Readiness {
        let header = &message.header;
        self.frame.as_ref().map_or(Readiness::Later, |frame| {
            frame.classify(header.point, &header.iteration)
        })
    }

    /// Whether the entry only records that its durable frame has ended, so that messages are dropped.
    pub fn is_tombstone(&self) -> bool {
        self.wait == Wait::Done && self.frame.is_none()
    }

    /// Whether other names may keep sending to this durable frame, or to its calls, after its end.
    pub fn can_end_before_senders(&self) -> bool {
        let procedure = self.part.procedure;
        self.part.has_unbounded_input
            && (self.needs_tombstone || (procedure.has_returns && self.id.is_shared()))
    }

    /// Whether only abandonment ends the wait if the message never comes. The collector decides
    /// that for a durable frame.
    pub fn is_abandonable(&self) -> bool {
        matches!(self.wait, Wait::Message | Wait::Done) && self.timeouts.is_empty()
    }

    /// Whether the entry is durable, and only a further message or a child can wake it.
    pub fn is_passive(&self) -> bool {
        self.id.is_durable()
            && matches!(self.wait, Wait::Message | Wait::Children | Wait::Done)
            && self.timeouts.is_empty()
            && matches!(self.registration, Registration::None)
            && self.find_ready_message().is_none()
            && self.get_pending_return().is_none()
    }

    pub fn get_deadline(&self) -> Duration {
        self.timeouts
            .iter()
            .map(|timeout| timeout.deadline)
            .fold(self.abandon_deadline, Duration::min)
    }
}
