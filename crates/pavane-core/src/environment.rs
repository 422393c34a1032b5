//! What all roles of a node share: configuration, time, randomness and observation.

use crate::context::EntryReads;
use crate::context::hints::Hints;
use crate::pacing::Pacing;
use crate::settings::Settings;
use crate::timing::Hint;
use crate::{Fidelity, Membership, Parameters, ProcedureInfo, Timing, TimingReads, TimingSample};
use bytes::{Bytes, BytesMut};
use std::{cell::Cell, io, sync::Arc, task::Poll, time::Duration};

/// The driver of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The runtime. Enabled actions run by themselves, and writes go through `take_write`.
    Production,
    /// The checker. Each action runs only through `run_action`, and syncs are immediate.
    Checked {
        /// Whether the simulated network delivers each durable message exactly once. If so, the
        /// node does not sequence, acknowledge or retransmit them, and has no flow control or collector.
        assume_reliable_delivery: bool,
    },
}

/// Read access to the synced part of the node's write-ahead log.
pub trait Disk {
    /// Reads `length` bytes at the logical `offset`. The range lies within one record.
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Like [`Self::read`], without blocking. After `Pending`, the read continues in the background.
    fn poll_read(&self, offset: u64, length: usize) -> Poll<io::Result<Bytes>> {
        Poll::Ready(self.read(offset, length))
    }

    /// Whether [`Self::take_damaged_ranges`] would return any.
    fn has_damage(&self) -> bool {
        false
    }

    /// Returns the offsets that were found unreadable since the last call, including those of each failed read.
    fn take_damaged_ranges(&self) -> Vec<std::ops::Range<u64>> {
        Vec::new()
    }

    /// Announces that a read has failed for a role that cannot repair the damage, which stops the node.
    fn record_unhandled_damage(&self) {}

    /// Returns this node's share of the free space, if it is known.
    fn get_free_bytes(&self) -> Option<u64> {
        None
    }

    /// Like [`Self::get_free_bytes`], including the reserve that it excludes.
    fn get_available_bytes(&self) -> Option<u64> {
        self.get_free_bytes()
    }

    /// Like [`Self::get_available_bytes`], if no other node on the file system writes.
    fn get_unshared_bytes(&self) -> Option<u64> {
        self.get_available_bytes()
    }

    /// Returns the disk space of the synced records from `offset` on, if it exceeds their length.
    fn count_padded_bytes(&self, _offset: u64) -> Option<u64> {
        None
    }

    /// Returns the least disk space of a record.
    fn get_min_record_bytes(&self) -> usize {
        0
    }

    /// Returns the end of the last damaged record at which a recovery would fail, or 0.
    fn get_damage_end_offset(&self) -> u64 {
        0
    }
}

/// Everything that a node needs besides its code.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The nodes of the cluster.
    pub membership: Arc<Membership>,
    /// The index of this node in `membership`.
    pub node_index: usize,
    /// Overrides, already checked by `System::validate_parameters`.
    pub parameters: Arc<Parameters>,
    /// The seed of choices and jitter in production.
    pub seed: u64,
    /// The driver.
    pub mode: Mode,
    /// Durable fields, as `Role.field`, that a mutation makes volatile. Only the checker sets it.
    pub volatile_fields: Vec<String>,
}

/// What the steps since the last `Node::take_observations` did, for the checker.
#[derive(Debug, Default)]
pub struct Observations {
    /// The executed sites, in order.
    pub sites: Vec<(&'static ProcedureInfo, u32)>,
    /// The number of options of each choice, in order.
    pub option_counts: Vec<usize>,
    /// The number of further sequences of choices that this one represents under [`crate::MemberClasses`].
    pub omitted_choice_count: u64,
    /// Whether a role has borrowed the replicated role mutably.
    pub has_port_access: bool,
    /// Whether a gather stored a reply, and its predicate would have ended it with fewer replies.
    pub has_ordered_reply: bool,
    /// The `Debug` text of each emitted event.
    pub event_texts: Vec<String>,
    /// What each frame did, in order, if `Node::set_tracing` is on.
    pub activities: Vec<crate::Activity>,
    /// The part, frame, slot and duration of each timeout that was armed.
    pub started_timeouts: Vec<(crate::PartId, crate::FrameId, u8, Duration)>,
    /// The procedure's part, the key and the duration of each `Timer` that was set.
    pub started_timers: Vec<(crate::PartId, Vec<u8>, Duration)>,
    /// Each `within` or `scope` that was left involuntarily, with its frame.
    pub interruptions: Vec<(crate::FrameId, RegionExecution)>,
    /// Each `within` or `scope` that a frame has entered in a loop.
    pub region_entries: Vec<(crate::FrameId, RegionExecution)>,
    /// The addresses that durable frames have derived for their bindings, calls and `par` blocks.
    pub derivations: Vec<Derivation>,
    /// The frames that have called `Context::watch_leader`.
    pub watching_frames: Vec<crate::FrameId>,
    /// Whether the step has called `Timer::create_timers`, whose reads do not count as its own.
    pub has_sampled_timers: bool,
    /// The procedure's part and the key of each `Timer` that has got the deadline of another one, by an
    /// assignment or a swap, and the part of that one if a procedure has it. It is `None` without `CheckedNode::mark_timers`.
    pub moved_timers: Option<Vec<MovedTimer>>,
}

/// One execution of a `within` or `scope` by a frame.
#[derive(Clone, Debug)]
pub struct RegionExecution {
    /// The procedure of the frame.
    pub procedure: &'static ProcedureInfo,
    /// The index in [`ProcedureInfo::regions`].
    pub index: u32,
    /// The indices of the enclosing loops, outermost first, up to the first that the frame no longer has.
    pub iteration: Vec<u64>,
    /// Whether the member of the frame is a replicated group, and not one node.
    pub is_replicated: bool,
}

/// An element of [`Observations::derivations`].
#[derive(Debug)]
pub struct Derivation {
    /// The binder, or the frame of the same name outside the call or block.
    pub parent: crate::FrameId,
    /// The derived address.
    pub child: crate::FrameId,
    /// Whether a member of a group has bound `child`, which is then in an instance of its own. The id of that
    /// instance can equal the parent's.
    pub is_bound_by_member: bool,
    /// The regions that `parent` is in, if it has derived `child` itself.
    pub regions: Vec<RegionExecution>,
    /// The length of [`Observations::sites`] at that time, which identifies the action.
    pub(crate) site_count: usize,
}

/// An element of [`Observations::moved_timers`].
pub type MovedTimer = (crate::PartId, Vec<u8>, Option<crate::PartId>);

/// The arena from which payloads are split, so that a small message allocates nothing.
const ARENA_BYTES: usize = 16 << 10;
const MAX_ARENA_PAYLOAD_BYTES: usize = 4 << 10;

/// The recorded value of the first duration or count of a step, which has `Timing::sample`.
const FIRST_SAMPLE: u64 = u64::MAX;

pub(crate) struct Environment {
    pub config: NodeConfig,
    pub settings: Settings,
    pub group_index: usize,
    /// The start of the turn.
    /// The latest cluster version that the node knows to be enabled.
    pub version: crate::ClusterVersion,
    pub now: Duration,
    /// See [`crate::Setup::Clock`].
    pub clock: Option<Box<dyn Fn() -> Duration>>,
    pub pacing: Pacing,
    pub hints: Hints,
    pub sync_delay: Duration,
    pub disk: Option<Box<dyn Disk>>,
    pub entry_reads: EntryReads,
    pub is_voting: Option<bool>,
    /// Set by `Context::get_port`.
    pub has_read_port: std::cell::Cell<bool>,
    pub member_classes: crate::MemberClasses,
    pub interruption: Option<&'static str>,
    /// The last `Output::Watermark` that the node has returned.
    pub watermark: crate::Watermark,
    /// The options to take in checked mode; choices past its end take option 0.
    pub choices: Vec<usize>,
    pub observations: Observations,
    /// See [`crate::Node::drain_stages`].
    pub stages: Vec<(u64, &'static str)>,
    pub is_tracing: bool,
    pub fidelity: Fidelity,
    /// In the checker, the protocol of the latest code that has got a context.
    pub protocol_name: &'static str,
    pub timing: Timing,
    pub timing_reads: std::cell::RefCell<(TimingReads, Vec<(Hint, u64)>)>,
    /// Whether a duration or count that is not among those has its minimum.
    pub has_fixed_reads: bool,
    draw_count: Cell<u64>,
    arena: BytesMut,
    scratch: Vec<u8>,
}

/// Leaves room after a long slice, so that the fields behind it do not make the buffer copy it again.
struct SlackWriter<'a>(&'a mut Vec<u8>);

impl io::Write for SlackWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.0.capacity() - self.0.len() < bytes.len() {
            self.0.reserve(bytes.len() + MAX_ARENA_PAYLOAD_BYTES);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Environment {
    /// Returns the wall-clock time, within a second. Only reports may depend on it.
    #[inline]
    pub fn get_wall_seconds(&self) -> u32 {
        (self.pacing.epoch.as_secs() + self.now.as_secs()) as u32
    }

    pub fn new(config: NodeConfig) -> Self {
        Self {
            settings: Settings::new(&config.parameters, config.mode),
            group_index: config.membership.get_group_index(config.node_index),
            version: config.membership.build_version,
            now: Duration::ZERO,
            clock: None,
            pacing: Pacing::default(),
            hints: Hints::default(),
            sync_delay: Duration::ZERO,
            disk: None,
            entry_reads: EntryReads::default(),
            is_voting: None,
            has_read_port: false.into(),
            member_classes: Default::default(),
            interruption: None,
            protocol_name: "",
            watermark: Default::default(),
            choices: Vec::new(),
            observations: Observations::default(),
            stages: Vec::new(),
            is_tracing: false,
            fidelity: Fidelity::default(),
            timing: Timing::default(),
            timing_reads: Default::default(),
            has_fixed_reads: false,
            draw_count: Cell::new(0),
            arena: BytesMut::new(),
            scratch: Vec::new(),
            config,
        }
    }

    /// Returns the current time. A pause of the process or slow code can put it far past [`Self::now`].
    pub fn read_clock(&self) -> Duration {
        (self.clock.as_ref()).map_or(self.now, |clock| clock().max(self.now))
    }

    /// Returns the time at which `duration` from the current time has passed. A zero `duration` is
    /// due in this turn.
    pub fn get_deadline(&self, duration: Duration) -> Duration {
        match duration.is_zero() {
            true => self.now,
            false => self.read_clock().saturating_add(duration),
        }
    }

    #[inline]
    pub fn is_checked(&self) -> bool {
        self.config.mode != Mode::Production
    }

    /// Whether durable messages have sequence numbers, lineages and flow control.
    #[inline]
    pub fn has_channels(&self) -> bool {
        !matches!(
            self.config.mode,
            Mode::Checked {
                assume_reliable_delivery: true
            }
        )
    }

    /// Returns the sample that replaces timing in the checker. Every value that depends on timing
    /// and that local code can read must come from it there.
    #[inline]
    pub fn read_timing_sample(&self, hint: Hint) -> Option<TimingSample> {
        self.is_checked().then(|| self.select_timing_sample(hint))
    }

    #[cold]
    fn select_timing_sample(&self, hint: Hint) -> TimingSample {
        let is_new = (self.timing_reads.borrow().1.iter()).all(|entry| entry.0 != hint);
        if is_new && self.has_fixed_reads {
            return TimingSample::Minimum;
        }
        self.timing_reads.borrow_mut().0.has_sample = true;
        if !matches!(hint, Hint::Draw(_)) {
            self.timing_reads.borrow_mut().0.has_load |=
                self.timing.sample != TimingSample::Minimum;
        } else if self.timing.has_longest_draws {
            return TimingSample::Maximum;
        }
        if self
            .timing_reads
            .borrow()
            .1
            .iter()
            .any(|entry| entry.0 != hint && entry.1 == FIRST_SAMPLE)
        {
            self.record_read(|reads| reads.has_coupled_samples = true);
            if self.fidelity.has_independent_samples {
                return TimingSample::ALL[self.select_hint_value(hint, 3) as usize];
            } else if is_new {
                self.timing_reads.borrow_mut().1.push((hint, 0));
            }
        } else {
            self.timing_reads.borrow_mut().1.push((hint, FIRST_SAMPLE));
        }
        self.timing.sample
    }

    /// Records in the checker that local code has read a value.
    #[inline]
    pub fn record_read(&self, set_flag: impl Fn(&mut TimingReads)) {
        if self.is_checked() {
            let (reads, mut read) = (
                &mut self.timing_reads.borrow_mut().0,
                TimingReads::default(),
            );
            set_flag(reads);
            if !self
                .fidelity
                .sampled_protocols
                .contains(&self.protocol_name)
            {
                set_flag(&mut read);
                reads.required.add_reads(read);
            }
        }
    }

    /// Returns the index below `value_count` that replaces `hint` in the checker.
    #[inline]
    pub fn read_hint(&self, hint: Hint, value_count: u64) -> Option<u64> {
        self.is_checked()
            .then(|| self.select_hint_value(hint, value_count))
    }

    #[cold]
    fn select_hint_value(&self, hint: Hint, value_count: u64) -> u64 {
        // Index 0 of a flag is true.
        match (self.timing.is_fault_free, hint) {
            (true, Hint::Stopping | Hint::Disconnected(_) | Hint::Damage) => return 1,
            (true, Hint::ReceivingFrom(_) | Hint::SendingToMajority | Hint::Congested(_)) => {
                return 1;
            }
            (true, Hint::Rank) | (false, _) => {}
            (true, _) => return 0,
        }
        let (reads, values) = &mut *self.timing_reads.borrow_mut();
        if let Some(&(_, value)) = values.iter().find(|entry| entry.0 == hint) {
            return value;
        }
        let weight = reads.combination_count.max(1);
        let value = match self.timing.combination {
            u64::MAX => value_count - 1,
            combination => combination / weight % value_count,
        };
        reads.combination_count = weight.saturating_mul(value_count);
        values.push((hint, value));
        value
    }

    /// Returns the index below `option_count` that the checker has set for the next choice.
    pub fn take_choice(&mut self, option_count: usize) -> usize {
        let option_counts = &mut self.observations.option_counts;
        option_counts.push(option_count);
        let choice = self.choices.get(option_counts.len() - 1);
        choice.map_or(0, |&choice| choice.min(option_count - 1))
    }

    /// Returns a pseudorandom number below `bound`.
    pub fn draw_number(&self, bound: u64) -> u64 {
        self.draw_count.set(self.draw_count.get() + 1);
        let input = [self.config.seed, self.draw_count.get()].map(u64::to_le_bytes);
        let word = xxhash_rust::xxh3::xxh3_64(input.as_flattened());
        ((u128::from(word) * u128::from(bound)) >> 64) as u64
    }

    pub fn encode_payload<T: borsh::BorshSerialize + ?Sized>(&mut self, value: &T) -> Bytes {
        // Many small writes are much cheaper on a `Vec` than on a `BytesMut`.
        self.scratch.clear();
        crate::encode_into(value, &mut SlackWriter(&mut self.scratch));
        self.take_payload()
    }

    /// Returns to the start of the arena, which is likely in the cache, if no payload uses it.
    pub fn reclaim_arena(&mut self) -> bool {
        self.arena.try_reclaim(ARENA_BYTES)
    }

    fn renew_arena(&mut self) {
        if !self.reclaim_arena() {
            self.arena = BytesMut::with_capacity(ARENA_BYTES);
        }
    }

    fn take_payload(&mut self) -> Bytes {
        let length = self.scratch.len();
        if length == 0 {
            return Bytes::new();
        } else if length > MAX_ARENA_PAYLOAD_BYTES {
            let next_scratch = Vec::with_capacity(2 * MAX_ARENA_PAYLOAD_BYTES);
            return std::mem::replace(&mut self.scratch, next_scratch).into();
        }
        if self.arena.capacity() < length {
            self.renew_arena();
        }
        self.arena.extend_from_slice(&self.scratch);
        self.arena.split().freeze()
    }
}
