//! What the runtime observes about the process, its machine and its peers. A hint may be wrong, so
//! it is not part of the state, and the checker tries several values in each step that reads one.

use crate::timing::Hint;
use crate::{Context, Member, Shortage, TimingSample};
use std::collections::BTreeMap;
use std::time::Duration;

/// How much a replica's machine has recently delayed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MachinePressure {
    /// The part of the demanded CPU time that the hypervisor withheld.
    pub steal_permille: u32,
    /// The part of the time in which a runnable thread waited for a CPU.
    pub contention_permille: u32,
    /// The part of the TCP segments to or from its group that were retransmitted, unless the other end is the cause.
    pub retransmission_permille: u32,
    /// The delay with which a sleeping thread has repeatedly woken: by steal, throttling, contention or pauses.
    pub timer_lateness_us: u32,
    /// The part of the time in which its own event loop was busy.
    pub busy_permille: u32,
}

/// How far a replica's copy of its group's log extends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogProgress {
    /// The last entry that the replica has accepted, which may not be synced yet.
    pub last_index: u64,
    /// The last entry that it knows to be committed.
    pub commit_index: u64,
}

#[derive(Default)]
pub(crate) struct Hints {
    pub log_progress: LogProgress,
    pub rank: Option<u32>,
    pub is_stopping: bool,
    pub is_superseded: bool,
    /// Whether this build lacked a stored procedure when the node was last elected.
    pub is_outdated: bool,
    pub busy_time: Duration,
    /// See [`Context::pin_leader`].
    pub pin_end_time: Duration,
    /// When the node last started a write.
    pub write_time: Duration,
    pub notice: Option<String>,
    pub pressure: MachinePressure,
    pub shortage: Shortage,
    /// See [`crate::Setup::DiskLimit`].
    pub disk_limit_bytes: Option<u64>,
    /// The nodes of this group whose connection has failed since their last message.
    pub disconnected_peers: Vec<Member>,
    /// When a long message from each node of this group, and one to it, has last advanced.
    pub receive_times: BTreeMap<usize, Duration>,
    pub send_times: BTreeMap<usize, Duration>,
    /// The indices of the nodes for which much output is queued.
    pub congested_nodes: Vec<usize>,
}

impl Context<'_> {
    /// Tells the runtime that the log has accepted an append of its leader. While its group commits
    /// without it, a follower's writes may yield to those of other nodes on a congested disk.
    pub fn announce_log_progress(&mut self, progress: LogProgress) {
        self.environment.hints.log_progress = progress;
    }

    /// Tells the runtime that another process runs this node. This one then sends nothing to other nodes, which would
    /// otherwise answer on its connections instead of those of the other process.
    pub fn announce_supersession(&mut self) {
        self.environment.hints.is_superseded = true;
    }

    /// A guard may only delay a step, so the timing with which the checker lists steps gives true.
    pub(super) fn read_flag(&self, hint: Hint, value: bool) -> bool {
        let index = self.environment.read_hint(hint, 2);
        if index == Some(0) {
            (self.environment).record_read(|reads| reads.has_fault_flag = true);
        }
        index.map_or(value, |index| index == 0)
    }

    fn read_number(&self, hint: Hint, value: u32, maximum: u32) -> u32 {
        match self.environment.read_timing_sample(hint) {
            None => value,
            Some(TimingSample::Minimum) => 0,
            Some(TimingSample::Maximum) => maximum,
            Some(TimingSample::Intermediate) => maximum * 3 / 7,
        }
    }

    /// Returns this node's rank in its group, from 0, if the cluster has a placement. The nodes of
    /// each rank are spread over the machines and failure domains.
    pub fn get_rank(&self) -> Option<u32> {
        let environment = &self.environment;
        let group_size = self.count_group_nodes() as u64;
        match environment.read_hint(Hint::Rank, group_size + 1) {
            Some(index) => {
                let rank = (index < group_size).then_some(index as u32);
                environment.record_read(|reads| reads.rank = Some(rank));
                rank
            }
            None => environment.hints.rank,
        }
    }

    /// Returns the number of nodes in this node's group.
    pub fn get_group_size(&self) -> usize {
        self.environment.record_read(|reads| reads.has_group = true);
        self.count_group_nodes()
    }

    fn count_group_nodes(&self) -> usize {
        let groups = self.environment.config.membership.list_groups();
        groups[self.environment.group_index].nodes.len()
    }

    /// Whether this process was asked to stop, or must be replaced by another build before it leads.
    pub fn is_stopping(&self) -> bool {
        let hints = &self.environment.hints;
        self.read_flag(Hint::Stopping, hints.is_stopping || hints.is_outdated)
    }

    /// Whether the connection to `member`, a node of this group, has failed since its last message.
    pub fn is_disconnected(&self, member: Member) -> bool {
        let peers = &self.environment.hints.disconnected_peers;
        self.read_flag(Hint::Disconnected(member), peers.contains(&member))
    }

    /// Whether a part of a long message from `member`, a node of this group, has arrived within `max_age`.
    /// Its later messages wait behind that one. It is false until the link to another node of the group, if
    /// there is one, has been slow too.
    pub fn is_receiving_from(&self, member: Member, max_age: Duration) -> bool {
        let times = &self.environment.hints.receive_times;
        let time = member.get_node_index().and_then(|index| times.get(&index));
        let is_recent = time.is_some_and(|&time| self.environment.now <= time + max_age);
        self.read_flag(Hint::ReceivingFrom(member), is_recent)
    }

    /// Whether the nodes that have confirmed a part of a long message from this one within `max_age` form
    /// a majority of the group with it.
    pub fn is_sending_to_majority(&self, max_age: Duration) -> bool {
        let times = self.environment.hints.send_times.values();
        let count = times
            .filter(|&&time| self.environment.now <= time + max_age)
            .count();
        self.read_flag(
            Hint::SendingToMajority,
            count > 0 && count >= self.get_group_size() / 2,
        )
    }

    /// Whether a message to the node `member` would wait behind a MiB or more that its link has not taken.
    /// A role that then holds back long replies keeps its short ones fast.
    #[inline]
    pub fn is_congested(&self, member: Member) -> bool {
        let nodes = &self.environment.hints.congested_nodes;
        let is_listed = (member.get_node_index()).is_some_and(|index| nodes.contains(&index));
        self.environment.settings.reports_shortages
            && self.read_flag(Hint::Congested(member), is_listed)
    }

    /// Keeps this node from transferring its leadership for `duration`, unless it stops. A replicated role calls it while
    /// a successor could not serve. It has no effect in the checker.
    pub fn pin_leader(&mut self, duration: Duration) {
        if !self.environment.is_checked() {
            self.environment.hints.pin_end_time = self.environment.now + duration;
        }
    }

    /// Whether a call of [`Self::pin_leader`] is in effect.
    pub fn is_leader_pinned(&self) -> bool {
        !self.environment.is_checked() && self.environment.now < self.environment.hints.pin_end_time
    }

    /// Returns the total time for which this node has waited for input. The difference of two results
    /// is a delay without the part that the node's own load caused.
    pub fn get_idle_time(&self) -> Duration {
        let environment = &self.environment;
        match environment.read_timing_sample(Hint::IdleTime) {
            Some(sample) => sample.select_duration(Duration::ZERO, Duration::from_secs(60)),
            None => environment.now.saturating_sub(environment.hints.busy_time),
        }
    }

    /// Like [`Self::get_sync_delay`], but zero if the last sync ended more than `max_age` ago.
    pub fn get_recent_sync_delay(&self, max_age: Duration) -> Duration {
        let environment = &self.environment;
        let end_time = environment.hints.write_time + environment.sync_delay;
        let delay = self.get_sync_delay();
        let is_recent = match environment.read_timing_sample(Hint::SyncAge) {
            Some(sample) => sample != TimingSample::Minimum,
            None => environment.now.saturating_sub(end_time) <= max_age,
        };
        delay * u32::from(is_recent)
    }

    /// Returns the number of outputs in all batches of this node's replicated role. It wraps around.
    pub fn get_output_count(&self) -> u32 {
        self.read_number(
            Hint::OutputCount,
            self.get_port().batch_counts.output_count as u32,
            1000,
        )
    }

    /// Writes `text` to the node's log. Of several in one turn of the event loop, only the last is written.
    pub fn log_notice(&mut self, text: String) {
        self.environment.hints.notice = Some(text);
    }

    /// Returns for how long this turn of the event loop has run, so that a long task can continue in a later one.
    pub fn get_turn_duration(&self) -> Duration {
        let environment = &self.environment;
        match environment.read_timing_sample(Hint::TurnDuration) {
            Some(sample) => sample.select_duration(Duration::ZERO, Duration::from_secs(1)),
            None => environment.read_clock() - environment.now,
        }
    }

    /// Returns the highest shortage among the running replicas of this node's group. A role that
    /// stops growing at [`ShortageLevel::Low`](crate::ShortageLevel::Low) exhausts none of them.
    #[inline]
    pub fn get_shortage(&self) -> Shortage {
        let environment = &self.environment;
        if !environment.settings.reports_shortages {
            return Shortage::default();
        }
        match environment.read_hint(Hint::Shortage, Shortage::SAMPLES.len() as u64) {
            Some(index) => Shortage::SAMPLES[index as usize],
            None => environment.hints.shortage,
        }
    }

    /// Returns the pressure on this node's machine. It is zero if the whole group is on one machine.
    pub fn get_machine_pressure(&self) -> MachinePressure {
        let pressure = self.environment.hints.pressure;
        MachinePressure {
            steal_permille: self.read_number(Hint::Pressure(0), pressure.steal_permille, 1000),
            contention_permille: self.read_number(
                Hint::Pressure(1),
                pressure.contention_permille,
                1000,
            ),
            retransmission_permille: self.read_number(
                Hint::Pressure(2),
                pressure.retransmission_permille,
                1000,
            ),
            // These share the samples of the related counters. Each further hint would triple the variants of a step.
            timer_lateness_us: self.read_number(
                Hint::Pressure(0),
                pressure.timer_lateness_us,
                1_000_000,
            ),
            busy_permille: self.read_number(Hint::Pressure(1), pressure.busy_permille, 1000),
        }
    }
}
