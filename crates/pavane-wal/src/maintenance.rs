//! The thread that prepares and recycles segments, so that an append changes no metadata.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::directory::LockedDirectory;
use crate::error::IoContext;
use crate::manifest::{LogStart, MANIFEST_NAME, Manifest};
use crate::metadata::{MetadataFile, get_metadata_path};
use crate::segment::{Segment, get_segment_path};
use crate::{Error, Options, Result};

/// Free files are kept up to the number of live segments plus this count: a checkpoint frees about
/// half of the log at once, and the log then grows back to the same size.
const EXTRA_FREE_SEGMENT_COUNT: u64 = 2;
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
const NO_SEQUENCE: u64 = u64::MAX;

/// The queue is bounded by the segment count: each segment causes a few commands.
pub(crate) enum Command {
    PrepareSegment {
        sector_count: u32,
        prewrite: bool,
    },
    MoveStart(LogStart),
    SetCheckpoint(Range<u64>),
    DeleteFreeFiles,
    /// Reports that all earlier commands have succeeded.
    Confirm(Sender<()>),
    /// `first_unsynced_sequence` has changed from [`NO_SEQUENCE`].
    ScheduleMetadataSync,
}

struct Worker {
    directory: Arc<LockedDirectory>,
    manifest: Manifest,
    free_paths: Vec<PathBuf>,
    options: Options,
    /// The first segment whose metadata file has unsynced frames.
    first_unsynced_sequence: Arc<AtomicU64>,
    metadata_sync_time: Option<Instant>,
}

/// A segment has a metadata file only with [`crate::Options::copies_metadata`].
fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Deletes the segment at `path` and its metadata file.
pub(crate) fn delete_segment(path: &Path) -> Result<()> {
    let metadata_path = get_metadata_path(path);
    ignore_missing_file(fs::remove_file(&metadata_path)).add_context("delete", &metadata_path)?;
    fs::remove_file(path).add_context("delete", path)
}

impl Worker {
    fn run_commands(
        &mut self,
        commands: Receiver<Command>,
        results: &Sender<Result<Segment>>,
    ) -> Result<()> {
        self.delete_excess_files()?;
        loop {
            let timeout = (self.metadata_sync_time).map_or(VERIFICATION_INTERVAL, |time| {
                VERIFICATION_INTERVAL.min(time.saturating_duration_since(Instant::now()))
            });
            let received = match self.manifest.get_sequences().is_empty() {
                true => commands.recv().map_err(RecvTimeoutError::from),
                false => commands.recv_timeout(timeout),
            };
            self.verify_files()?;
            let command = match received {
                Ok(command) => command,
                Err(RecvTimeoutError::Timeout) => {
                    self.sync_due_metadata()?;
                    continue;
                }
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            match command {
                Command::PrepareSegment {
                    sector_count,
                    prewrite,
                } => {
                    let segment = self.prepare_segment(sector_count, prewrite)?;
                    results
                        .send(Ok(segment))
                        .expect("the receiver outlives the thread");
                }
                Command::MoveStart(start) => self.move_start(start)?,
                Command::Confirm(sender) => _ = sender.send(()),
                Command::DeleteFreeFiles => {
                    (self.free_paths.drain(..)).try_for_each(|path| delete_segment(&path))?
                }
                Command::SetCheckpoint(checkpoint) => {
                    self.manifest.checkpoint = checkpoint;
                    self.manifest.store(&self.directory)?;
                }
                Command::ScheduleMetadataSync => {
                    self.metadata_sync_time =
                        Some(Instant::now() + self.options.metadata_sync_interval)
                }
            }
        }
    }

    fn sync_due_metadata(&mut self) -> Result<()> {
        if (self
            .metadata_sync_time
            .take_if(|time| *time <= Instant::now()))
        .is_none()
        {
            return Ok(());
        }
        let first_sequence = (self.first_unsynced_sequence).swap(NO_SEQUENCE, Ordering::SeqCst);
        for sequence in first_sequence.max(self.manifest.start.sequence)..self.manifest.end_sequence
        {
            let path = get_metadata_path(&get_segment_path(&self.directory.path, sequence));
            ignore_missing_file(fs::File::open(&path).and_then(|file| file.sync_data()))
                .add_context("sync", &path)?;
        }
        Ok(())
    }

    /// A log that could not be recovered must acknowledge no more records.
    fn verify_files(&self) -> Result<()> {
        let directory = &self.directory.path;
        let sequences = self.manifest.get_sequences();
        let mut paths = (sequences.map(|sequence| get_segment_path(directory, sequence)))
            .chain([directory.join(MANIFEST_NAME)]);
        paths.try_for_each(
            |path| match path.try_exists().add_context("inspect", &path)? {
                true => Ok(()),
                false => Err(Error::new_deletion(&path)),
            },
        )
    }

    fn prepare_segment(&mut self, sector_count: u32, prewrite: bool) -> Result<Segment> {
        let directory = &self.directory.path;
        let sequence = self.manifest.end_sequence;
        let destination = get_segment_path(directory, sequence);
        if self.free_paths.contains(&destination) {
            self.free_paths.retain(|path| *path != destination);
        } else if let Some(path) = self.free_paths.pop() {
            let metadata_path = get_metadata_path(&path);
            ignore_missing_file(fs::rename(&metadata_path, get_metadata_path(&destination)))
                .add_context("rename", &metadata_path)?;
            fs::rename(&path, destination).add_context("rename", &path)?;
        }
        let mut segment = Segment::create(
            directory,
            self.manifest.log_id,
            sequence,
            sector_count,
            prewrite,
        )?;
        if self.options.copies_metadata {
            segment.metadata = Some(MetadataFile::create(&segment, self.manifest.log_id)?);
        }
        // The file must be durable before the manifest lists it.
        self.directory.sync_entries()?;
        self.manifest.end_sequence += 1;
        self.manifest.store(&self.directory)?;
        Ok(segment)
    }

    fn move_start(&mut self, start: LogStart) -> Result<()> {
        let freed_sequences = self.manifest.start.sequence..start.sequence;
        self.manifest.start = start;
        self.manifest.store(&self.directory)?;
        self.free_paths.extend(
            freed_sequences.map(|sequence| get_segment_path(&self.directory.path, sequence)),
        );
        self.delete_excess_files()
    }

    fn delete_excess_files(&mut self) -> Result<()> {
        let max_free_count =
            self.manifest.end_sequence - self.manifest.start.sequence + EXTRA_FREE_SEGMENT_COUNT;
        let excess_count = self
            .free_paths
            .len()
            .saturating_sub(max_free_count as usize);
        (self.free_paths.drain(..excess_count)).try_for_each(|path| delete_segment(&path))
    }
}

/// The writer's handle to the thread. Dropping it waits for the queued commands.
pub(crate) struct Maintenance {
    commands: Option<Sender<Command>>,
    results: Receiver<Result<Segment>>,
    thread: Option<JoinHandle<()>>,
    first_unsynced_sequence: Arc<AtomicU64>,
}

impl Maintenance {
    pub fn spawn(
        directory: Arc<LockedDirectory>,
        manifest: Manifest,
        options: Options,
    ) -> Result<Self> {
        let first_unsynced_sequence = Arc::new(AtomicU64::new(NO_SEQUENCE));
        let (commands, command_receiver) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        // Deleting them would make the file system discard their blocks, which delays every sync.
        let mut files = directory.list_segments()?;
        files.retain(|(sequence, _)| !manifest.get_sequences().contains(sequence));
        let mut worker = Worker {
            directory: directory.clone(),
            manifest,
            options,
            first_unsynced_sequence: first_unsynced_sequence.clone(),
            metadata_sync_time: None,
            free_paths: files.into_iter().map(|(_, path)| path).collect(),
        };
        let thread = thread::Builder::new()
            .name("wal-maintenance".into())
            .spawn(move || {
                if let Err(error) = worker.run_commands(command_receiver, &result_sender) {
                    result_sender
                        .send(Err(error))
                        .expect("the receiver outlives the thread");
                }
            })
            .add_context("start the maintenance thread of", &directory.path)?;
        Ok(Self {
            commands: Some(commands),
            results,
            thread: Some(thread),
            first_unsynced_sequence,
        })
    }

    /// Call it after a write to the metadata file of segment `sequence`.
    pub fn schedule_metadata_sync(&self, sequence: u64) {
        if (self.first_unsynced_sequence).fetch_min(sequence, Ordering::SeqCst) == NO_SEQUENCE {
            self.send_command(Command::ScheduleMetadataSync);
        }
    }

    pub fn send_command(&self, command: Command) {
        // The thread exits only after a failure, which `take_segment` reports.
        let _ = self
            .commands
            .as_ref()
            .expect("set until drop")
            .send(command);
    }

    /// Blocks until the queued commands have run, and returns the failure of any.
    pub fn wait_for_commands(&self) -> Result<()> {
        let (sender, receiver) = mpsc::channel();
        self.send_command(Command::Confirm(sender));
        let has_failed = receiver.recv().is_err();
        while has_failed && self.take_segment(true)?.is_some() {}
        Ok(())
    }

    /// Returns the failure with which the thread has exited, if it has. A prepared segment may precede it.
    pub fn poll_failure(&self) -> Result<()> {
        while self.thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.take_segment(true)?;
        }
        Ok(())
    }

    /// Returns the prepared segment, or the failure of any command.
    pub fn take_segment(&self, should_wait: bool) -> Result<Option<Segment>> {
        let received = if should_wait {
            self.results.recv().map_err(TryRecvError::from)
        } else {
            self.results.try_recv()
        };
        match received {
            Ok(result) => result.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Error::Poisoned {
                cause: "the maintenance thread panicked".into(),
            }),
        }
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.commands = None;
        if let Some(thread) = self.thread.take() {
            // A panic was already printed, and must not become a second one here.
            let _ = thread.join();
        }
    }
}
