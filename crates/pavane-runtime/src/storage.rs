//! Recovery from the write-ahead log, and the thread that appends to it.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use pavane_core::{Node, Write};
use pavane_wal::{Directory, Options, Writer};

use crate::NodeError;
use crate::config::{DiskHistory, ProgressUpdate};
use crate::log_disk::LogDisk;
use crate::network::Waker;
use crate::replica_group::ReplicaGroup;
use crate::salvage::find_log_end;
use crate::unhandled_damage;

/// After a longer sync the next one is never inline, so that a slow disk does not block the node.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(20);

/// Replays the `directory` at `path` into a node from `create_node`, and starts that
/// node. `group` is given if it can supply all its data. Otherwise corruption is an error.
/// A node with the only copy of some data is not started if that is lost, unless `allow_lost_disk`.
pub(crate) fn recover_node(
    path: &Path,
    directory: Directory,
    group: Option<ReplicaGroup>,
    allow_lost_disk: bool,
    sharing_count: usize,
    history: &mut DiskHistory,
    create_node: impl Fn() -> Node,
) -> Result<(Node, Writer), NodeError> {
    let is_replica = group.is_some();
    // Its log may belong to a history that a restore has discarded since, and would then never be replaced.
    if is_replica && history.is_left_behind() {
        let destination = directory.set_aside_outdated_files()?;
        tracing::warn!(destination = %destination.display(), "set aside the log from before a move; rejoining with an empty disk");
    }
    let create_error = |error| NodeError::Recovery {
        path: path.to_owned(),
        error,
    };
    let replay_log = |starts_at_checkpoint, history: &mut DiskHistory| -> Result<_, NodeError> {
        let mut node = create_node();
        let mut recovery = directory.recover(Options {
            starts_at_checkpoint,
            copies_metadata: is_replica,
            ..Options::default()
        })?;
        while let Some((offset, record)) = recovery.read_record()? {
            node.recover(offset, &record).map_err(create_error)?;
            recovery.copy_missing_metadata(|| node.list_payload_ranges(offset))?;
        }
        let damaged_ranges = recovery.take_damaged_ranges();
        let writer = recovery.finish()?;
        let disk = LogDisk::new(
            writer.create_reader(),
            path.to_owned(),
            sharing_count,
            damaged_ranges,
        )?;
        node.set_disk(Box::new(disk));
        let recovery = history.record_start(writer.get_end_offset())?;
        // A log decides itself whether its other replicas still have the data.
        let has_lost_data = recovery.has_lost_disk
            && !recovery.accepts_loss
            && !allow_lost_disk
            && (node.get_port().is_none() || history.has_unreplicated_data());
        if !has_lost_data && !history.is_exported() {
            node.start_after_recovery(rand::random(), recovery)
                .map_err(create_error)?;
        }
        Ok((node, writer))
    };
    let Some(mut group) = group else {
        return replay_log(false, history).map_err(|error| match error {
            NodeError::Storage(error) if error.is_corruption() => NodeError::Corrupt(error),
            error => error,
        });
    };
    unhandled_damage::replace_marked_log(path, &directory, &mut group)?;
    // After a failed write of a marker, `history` no longer describes the disk. After any other error, the
    // replay of the whole log decides.
    if let result @ (Ok(_) | Err(NodeError::Config(_))) = replay_log(true, history) {
        return result;
    }
    let error = match replay_log(false, history) {
        Err(NodeError::Storage(error)) if error.is_corruption() => error,
        // A transient failure, which several machines may share, must not cost their logs.
        Err(NodeError::Storage(first)) if first.is_unreadable() => {
            match replay_log(false, history) {
                Err(NodeError::Storage(error)) if error.to_string() == first.to_string() => {
                    if !group.wait_for_complete_majority() {
                        return Err(NodeError::Unreadable(error));
                    }
                    error
                }
                result => return result,
            }
        }
        result => return result,
    };
    if let Some(end) = find_log_end(&directory, history, create_node()) {
        history.save_lost_log_end(end)?;
    }
    let destination = directory.set_aside_files()?;
    tracing::error!(%error, destination = %destination.display(), "set corrupt files aside; rejoining with an empty disk");
    replay_log(false, history)
}

struct Append {
    write: Write,
    payload_ranges: Vec<Range<u64>>,
    retained_offset: u64,
    checkpoint_offset: u64,
    progress_update: Option<ProgressUpdate>,
}

impl Append {
    fn write_record(self, writer: &Mutex<Writer>) -> Result<Completion, NodeError> {
        let start = Instant::now();
        let mut writer = writer.lock().map_err(|_| NodeError::Panicked)?;
        writer.delete_prefix(self.retained_offset);
        writer.set_checkpoint(self.checkpoint_offset);
        let end_offset =
            writer.append_record(self.write.offset, &self.write.bytes, &self.payload_ranges)?;
        (self.progress_update).map_or(Ok(()), ProgressUpdate::store_record)?;
        Ok(Completion {
            byte_count: self.write.bytes.len(),
            duration: start.elapsed(),
            end_offset,
        })
    }
}

/// A record that is on disk.
pub(crate) struct Completion {
    pub byte_count: usize,
    pub duration: Duration,
    end_offset: u64,
}

/// Appends one record at a time. Changes that the node makes during a sync form the next record,
/// which is group commit.
pub(crate) struct Storage {
    writer: Arc<Mutex<Writer>>,
    pub reader: pavane_wal::Reader,
    /// The least offset that a backup has yet to read.
    pub pinned_offset: Option<u64>,
    history: DiskHistory,
    /// Whether no replica has this node's data. A log whose last sectors are lost looks like one with a torn
    /// write, so such a node syncs its progress record after each append (journal/entry-repair.md).
    has_only_copy: bool,
    appends: Option<mpsc::SyncSender<Append>>,
    completions: mpsc::Receiver<Result<Completion, NodeError>>,
    thread: Option<JoinHandle<()>>,
    /// The record that the next poll writes on the calling thread.
    inline_append: Option<Append>,
    is_writing: bool,
    /// Whether the node was a voting replica when its changes were last taken.
    was_voting: bool,
    /// Whether it was then a replica that does not vote, and whose other roles store nothing.
    was_joining: bool,
    /// The start of the latest record.
    write_start: Instant,
    last_duration: Duration,
}

impl Storage {
    pub fn spawn(
        writer: Writer,
        history: DiskHistory,
        has_only_copy: bool,
        waker: Waker,
    ) -> io::Result<Self> {
        let reader = writer.create_reader();
        let writer = Arc::new(Mutex::new(writer));
        let thread_writer = writer.clone();
        let (appends, append_receiver) = mpsc::sync_channel::<Append>(1);
        let (completion_sender, completions) = mpsc::sync_channel(1);
        let append_records = move || {
            for append in append_receiver {
                _ = completion_sender.send(append.write_record(&thread_writer));
                waker.wake_loop();
            }
        };
        let thread = std::thread::Builder::new()
            .name("wal-writer".to_owned())
            .spawn(append_records)?;
        Ok(Self {
            writer,
            reader,
            pinned_offset: None,
            history,
            has_only_copy,
            appends: Some(appends),
            completions,
            thread: Some(thread),
            inline_append: None,
            is_writing: false,
            was_voting: false,
            was_joining: false,
            write_start: Instant::now(),
            last_duration: Duration::ZERO,
        })
    }

    /// Tells `node` about the record that has been synced since the last call, if any. It blocks
    /// if [`Self::has_inline_record`].
    pub fn poll_completion(&mut self, node: &mut Node) -> Result<Option<Completion>, NodeError> {
        let completion = match self.inline_append.take() {
            Some(append) => append.write_record(&self.writer)?,
            None => match self.completions.try_recv() {
                Ok(result) => result?,
                Err(mpsc::TryRecvError::Empty) => {
                    if let Ok(mut writer) = self.writer.try_lock() {
                        writer.poll_failure()?;
                    }
                    return self.update_history().map(|()| None);
                }
                Err(mpsc::TryRecvError::Disconnected) => return Err(NodeError::Panicked),
            },
        };
        self.complete_record(node, &completion)?;
        Ok(Some(completion))
    }

    /// Blocks until all changes of `node` are synced.
    pub fn sync_changes(&mut self, node: &mut Node) -> Result<(), NodeError> {
        self.poll_completion(node)?;
        loop {
            self.submit_changes(node, 0);
            if !self.is_writing {
                return Ok(());
            }
            let result = self.completions.recv().map_err(|_| NodeError::Panicked)?;
            self.complete_record(node, &result?)?;
        }
    }

    fn complete_record(
        &mut self,
        node: &mut Node,
        completion: &Completion,
    ) -> Result<(), NodeError> {
        self.is_writing = false;
        self.last_duration = completion.duration;
        self.history
            .record_sync(completion.end_offset, self.was_joining)?;
        self.update_history()?;
        node.handle_synced(completion.end_offset);
        Ok(())
    }

    fn update_history(&mut self) -> Result<(), NodeError> {
        self.history.poll_rename();
        if self.was_voting && !self.is_writing {
            self.history.mark_voting()?;
        }
        Ok(())
    }

    /// See [`DiskHistory::record_stop`].
    pub fn record_stop(&mut self) {
        self.history.record_stop();
    }

    pub fn get_history(&self) -> &DiskHistory {
        &self.history
    }

    /// See [`DiskHistory::is_incomplete`].
    pub fn is_incomplete(&self) -> bool {
        self.history.is_incomplete()
    }

    /// Starts writing the changes of `node`, unless a record is in progress. A record of at most
    /// `max_inline_bytes` is left to [`Self::poll_completion`] while the disk is fast.
    pub fn submit_changes(&mut self, node: &mut Node, max_inline_bytes: usize) {
        if self.is_writing {
            return;
        }
        self.was_voting = node.get_voting() == Some(true) && node.get_port().is_some();
        self.was_joining =
            node.get_voting() == Some(false) && !self.history.has_unreplicated_data();
        // Read before `take_write`, so that they depend on synced records only.
        let retained_offset =
            (node.get_retained_offset()).min(self.pinned_offset.unwrap_or(u64::MAX));
        let checkpoint_offset = node.get_checkpoint_offset();
        let Some(write) = node.take_write() else {
            return;
        };
        self.is_writing = true;
        self.write_start = Instant::now();
        let end_offset = write.offset + write.bytes.len() as u64;
        let append = Append {
            progress_update: (self.has_only_copy)
                .then(|| self.history.prepare_progress_update(end_offset))
                .flatten(),
            payload_ranges: node.list_payload_ranges(write.offset),
            write,
            retained_offset,
            checkpoint_offset,
        };
        if append.write.bytes.len() <= max_inline_bytes && self.last_duration <= SLOW_SYNC_DURATION
        {
            self.inline_append = Some(append);
        } else if let Some(appends) = &self.appends {
            // If the thread has ended, the next poll reports it.
            _ = appends.send(append);
        }
    }

    /// Returns the duration of the last sync, or of the one in progress if that is longer.
    pub fn get_sync_delay(&self) -> Duration {
        match self.is_writing {
            true => self.last_duration.max(self.write_start.elapsed()),
            false => self.last_duration,
        }
    }

    pub fn has_inline_record(&self) -> bool {
        self.inline_append.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }
}

impl Drop for Storage {
    /// Waits for the record in progress, and releases the data directory.
    fn drop(&mut self) {
        self.appends = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
