//! The interface through which a replicated log drives the role that it stores.

use crate::executor::RoleExecutor;
use crate::{BatchCounts, Output, Recovery};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The event of a replicated role that stops leading before it knows whether its last steps are
/// committed. The next leader may commit them, but does not emit their events again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DroppedEvents {
    /// The number of events of those steps.
    pub count: u64,
}

/// The replicated role of a node, as the roles that implement its log see it.
///
/// On a follower the log applies committed entries. On the leader it starts the role, replicates
/// the role's batches, and confirms each. Entry indices start at 1.
pub struct ReplicatedStateMachine {
    pub(crate) host: RoleExecutor,
    pub(crate) applied_index: u64,
    pub(crate) first_index: u64,
    last_batch_bytes: usize,
    pub(crate) is_start_pending: bool,
    pub(crate) is_paused: bool,
    pub(crate) worker_pool: crate::WorkerPool,
    pub(crate) local_group_count: usize,
    pub(crate) spans_machines: bool,
    has_deferred_work: bool,
    /// Why the role takes no step in this term. The log sees it as running, and transfers it.
    pub(crate) start_refusal: Option<String>,
    pub(crate) batch_counts: BatchCounts,
}

impl ReplicatedStateMachine {
    pub(crate) fn new(mut host: RoleExecutor, group_count: usize) -> Self {
        host.log.is_replicated = true;
        Self {
            host,
            applied_index: 0,
            first_index: 1,
            last_batch_bytes: 0,
            is_start_pending: false,
            is_paused: false,
            worker_pool: Default::default(),
            local_group_count: group_count.max(1),
            spans_machines: false,
            has_deferred_work: false,
            start_refusal: None,
            batch_counts: BatchCounts::default(),
        }
    }

    /// Returns the index of the last entry that the role's state contains, or 0.
    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    /// Applies the committed entry at `index`, unless it is applied already. An empty `payload`
    /// changes nothing.
    ///
    /// If entries were skipped, the role is rebuilt from nothing. `index` must then be at most the
    /// checkpoint index of some replica, which holds for the first entry of any compacted log.
    ///
    /// # Panics
    /// If the entry is new and the role is running, or if it does not match the role's fields.
    pub fn apply_entry(&mut self, index: u64, payload: &[u8]) {
        if index <= self.applied_index {
            return;
        }
        assert!(
            !self.is_running(),
            "entry {index} was applied while the replicated role was running"
        );
        self.host.invalidate_decoded_state();
        if index > self.applied_index + 1 {
            self.host.reset_storage();
        }
        if !payload.is_empty() {
            let result = self.host.apply_record(payload, index, None);
            result.unwrap_or_else(|error| panic!("cannot apply entry {index}: {error}"));
            self.detect_deferred_work();
        }
        self.applied_index = index;
    }

    /// Whether a field of the role [has deferred work](crate::Durable::has_deferred_work), all of which
    /// [`Self::start_role`] would do in one step.
    pub fn has_deferred_work(&self) -> bool {
        self.has_deferred_work
    }

    fn detect_deferred_work(&mut self) {
        self.has_deferred_work = self.host.role.state.summarize_fields().has_deferred_work;
    }

    /// Returns the number of groups with a replica on this machine, for pacing only. Without a
    /// placement it counts all groups.
    pub fn count_local_groups(&self) -> usize {
        self.local_group_count
    }

    /// Whether the group has a replica on another machine, for timing only. It is false without a placement.
    pub fn spans_machines(&self) -> bool {
        self.spans_machines
    }

    /// Calls [`crate::Durable::run_deferred_work`] on each field. After a call with `has_caught_up`, an entry
    /// that is applied before the end of the work can make it begin again.
    pub fn run_deferred_work(&mut self, has_caught_up: bool) {
        let pool = self.worker_pool;
        (self.host.role.state)
            .visit_selected(crate::storage::Selection::Active, &mut |_, _, field| {
                field.run_deferred_work(pool, has_caught_up)
            });
        if self.has_deferred_work {
            self.detect_deferred_work();
        }
    }

    /// Returns the index of the first entry that a rebuild needs. It only counts committed entries,
    /// so the log may drop those before it.
    pub fn get_checkpoint_index(&self) -> u64 {
        self.host.log.storage.get_checkpoint_position().unwrap_or(1)
    }

    /// Makes a running role write a checkpoint that replaces the applied entries, in batches that need
    /// no changes. It has no effect while another such checkpoint is in progress.
    pub fn advance_checkpoint(&mut self) {
        self.force_checkpoint(self.applied_index + 1);
    }

    /// Like [`Self::advance_checkpoint`], for the entries before `index`.
    pub(crate) fn force_checkpoint(&mut self, index: u64) {
        // A role that has not started has run no migration, so it must not write this build's types.
        let has_started = !self.is_start_pending && self.start_refusal.is_none();
        if self.is_running() && !self.is_paused && has_started {
            self.host.invalidate_decoded_state();
            self.host.force_checkpoint(index);
        }
    }

    /// Returns the index of the first entry that the log should keep: the checkpoint, or an earlier
    /// entry that the role may read again.
    pub fn get_retained_index(&self) -> u64 {
        (self.host.log.storage.retention).get_retained_index(self.get_checkpoint_index())
    }

    /// Whether the node's disk has room for a longer log.
    pub fn has_free_space(&self) -> bool {
        self.host.log.storage.retention.free_bytes != Some(0)
    }

    /// Returns the bytes of further entries that fit on the node's disk, if that is nearly full.
    pub fn get_catch_up_limit(&self) -> Option<u64> {
        self.host.log.storage.retention.get_catch_up_limit()
    }

    /// Sets whether this replica waits for a checkpoint that replaces its log, so that the leader's pass needs no space here.
    pub fn set_awaiting_checkpoint(&mut self, is_awaiting: bool) {
        self.host.log.storage.retention.is_awaiting_checkpoint = is_awaiting;
    }

    /// Whether the applied entries contain a whole checkpoint, or one whose types this build cannot open.
    pub fn has_checkpoint(&self) -> bool {
        !self.host.log.storage.is_empty() && self.host.log.storage.is_whole()
    }

    /// Stops the role and drops its state, so that the applied index returns to 0.
    pub fn reset_role(&mut self) {
        self.stop_role();
        self.host.invalidate_decoded_state();
        self.host.reset_storage();
        (self.applied_index, self.has_deferred_work) = (0, false);
    }

    /// Tells the role that the log of this node begins at `index`.
    pub fn set_first_index(&mut self, index: u64) {
        self.first_index = index;
    }

    /// Returns for how long the step that starts the role may block a leader of this build, for
    /// lengthening timeouts only. It is zero unless a migration is pending, and so in the checker.
    pub fn get_start_delay(&self) -> std::time::Duration {
        self.host.log.storage.estimate_migration_time()
    }

    /// Whether the role runs on this node.
    pub fn is_running(&self) -> bool {
        self.host.is_running
    }

    /// Returns the term in which the role runs on this node, unless it is paused.
    pub fn get_term(&self) -> Option<u64> {
        (self.is_running() && !self.is_paused).then_some(self.host.services.nonce)
    }

    /// Lets a running role take no further step or input until it stops. The log can then commit
    /// its remaining batches, so that [`Self::stop_role`] discards nothing.
    pub fn pause_role(&mut self) {
        self.is_paused = self.is_running();
        // A chunk that is already due stays in the last batch.
        self.host.log.storage.end_forced_checkpoint();
    }

    /// Whether the role is between [`Self::pause_role`] and [`Self::stop_role`].
    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Starts the role. This node leads `term`, and every entry of its log is committed and applied.
    ///
    /// # Panics
    /// If the role is running, or the applied entries contain no whole checkpoint.
    pub fn start_role(&mut self, term: u64) {
        assert!(
            !self.is_running(),
            "the replicated role was started twice, last in term {term}"
        );
        assert!(
            self.host.log.storage.is_whole(),
            "the log up to index {} holds no whole checkpoint",
            self.applied_index
        );
        self.host.invalidate_decoded_state();
        self.host.is_running = true;
        self.host.services.nonce = term;
        self.is_start_pending = true;
        self.set_recovery(Recovery {
            id: crate::RecoveryId::hash_parts(&term),
            ..Recovery::default()
        });
    }

    /// Sets the result of `Context::get_recovery`, in the step that calls [`Self::start_role`].
    /// Otherwise each term counts as a recovery.
    pub fn set_recovery(&mut self, recovery: Recovery) {
        assert!(
            self.is_start_pending,
            "set_recovery was called without start_role"
        );
        self.host.services.recovery = Some(recovery);
    }

    /// Returns what the running role last passed to `Context::set_problem`.
    pub fn get_problem(&self) -> Option<&str> {
        (self.start_refusal.as_deref()).or(self.host.services.problem.as_deref())
    }

    /// Returns the encoding of what the running role last passed to `Context::set_summary`, or no bytes.
    pub fn get_summary(&self) -> &[u8] {
        &self.host.services.summary
    }

    /// Stops the role, if it runs, drops its frames and held outputs, and undoes its changes since the
    /// last committed batch.
    ///
    /// A migration, a change of types, a split record, a replaced collection and a change of a type with
    /// [`crate::UndoMethod::Rebuild`] or without [`crate::Durable::can_undo_changes`] are irreversible. The state is then dropped, and the applied index
    /// returns to 0.
    pub fn stop_role(&mut self) {
        if !self.is_running() {
            return;
        }
        self.host.invalidate_decoded_state();
        (self.is_start_pending, self.is_paused) = (false, false);
        self.start_refusal = None;
        self.host.stop();
        if !self.host.undo_uncommitted_changes() {
            self.host.reset_storage();
            self.applied_index = 0;
        }
    }

    /// Whether the role has changes or outputs that no batch covers yet.
    pub fn has_batch(&self) -> bool {
        self.host.log.has_changes || self.host.has_unsealed_outputs() || self.host.has_fragments()
    }

    /// Returns the changes since the last batch, as the payload of a new entry, and holds the outputs
    /// so far for it. An empty payload needs no entry, but still a majority round that starts now.
    /// Changes that are too long for one entry take several batches.
    pub fn take_batch(&mut self) -> Bytes {
        assert!(
            self.is_running(),
            "a batch was taken while the replicated role was stopped"
        );
        self.host.invalidate_decoded_state();
        self.batch_counts.taken_count += 1;
        if let Some(fragment) = self.host.take_fragment() {
            return fragment;
        }
        let outputs = self.host.services.outputs.iter();
        self.batch_counts.output_count += outputs.map(Output::count_items).sum::<usize>() as u64;
        if !self.host.log.has_changes {
            self.host.seal_outputs();
            return Bytes::new();
        }
        let payload = (self.host).write_entry(self.last_batch_bytes + self.last_batch_bytes / 2);
        self.last_batch_bytes = payload.len();
        payload
    }

    /// Releases the outputs of the oldest unconfirmed batch. A majority has stored it at `index`, or,
    /// if it was empty, has confirmed this leader and holds the log up to `index`.
    ///
    /// # Panics
    /// If there is no such batch.
    pub fn commit_batch(&mut self, index: u64) {
        self.host.invalidate_decoded_state();
        self.batch_counts.committed_count += 1;
        self.host.release_oldest(index);
        self.applied_index = self.applied_index.max(index);
    }
}
