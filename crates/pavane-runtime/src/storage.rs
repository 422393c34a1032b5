//! Recovery from the write-ahead log, and the thread that appends to it.

use std::io;
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pavane_core::{Disk, Node, Write};
use pavane_wal::{Directory, Identity, Options, Reader, Writer};

use crate::NodeError;
use crate::network::Waker;

struct LogDisk(Reader);

impl Disk for LogDisk {
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.0.read_range(offset, length).map_err(io::Error::other)
    }
}

/// Locks the data directory at `path`, replays it into a node from `create_node`, and starts that
/// node. If the data is corrupt and `is_replica`, the files are set aside and the node starts empty.
pub(crate) fn recover_node(
    path: &Path,
    identity: Identity,
    is_replica: bool,
    create_node: impl Fn() -> Node,
) -> Result<(Node, Writer), NodeError> {
    let directory = Directory::lock(path, identity)?;
    let create_error = |error| NodeError::Recovery {
        path: path.to_owned(),
        error,
    };
    let replay_log = || -> Result<_, NodeError> {
        let mut node = create_node();
        let mut recovery = directory.recover(Options::default())?;
        while let Some((offset, record)) = recovery.read_record()? {
            node.recover(offset, &record).map_err(create_error)?;
        }
        let writer = recovery.finish()?;
        node.set_disk(Box::new(LogDisk(writer.create_reader())));
        node.start(rand::random()).map_err(create_error)?;
        Ok((node, writer))
    };
    match replay_log() {
        Err(NodeError::Storage(error)) if error.is_corruption() => {
            if !is_replica {
                return Err(NodeError::Corrupt(error));
            }
            let destination = directory.set_aside_files()?;
            tracing::error!(%error, destination = %destination.display(), "set corrupt files aside; rejoining with an empty disk");
            replay_log()
        }
        result => result,
    }
}

struct Append {
    write: Write,
    retained_offset: u64,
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
    appends: Option<mpsc::SyncSender<Append>>,
    completions: mpsc::Receiver<pavane_wal::Result<Completion>>,
    thread: Option<JoinHandle<()>>,
    is_writing: bool,
}

impl Storage {
    pub fn spawn(mut writer: Writer, waker: Waker) -> io::Result<Self> {
        let (appends, append_receiver) = mpsc::sync_channel::<Append>(1);
        let (completion_sender, completions) = mpsc::sync_channel(1);
        let append_records = move || {
            for Append {
                write,
                retained_offset,
            } in append_receiver
            {
                let start = Instant::now();
                writer.delete_prefix(retained_offset);
                let result = writer.append(write.offset, &[&write.bytes]);
                let byte_count = write.bytes.len();
                _ = completion_sender.send(result.map(|end_offset| Completion {
                    byte_count,
                    duration: start.elapsed(),
                    end_offset,
                }));
                waker.wake_loop();
            }
        };
        let thread = std::thread::Builder::new()
            .name("wal-writer".to_owned())
            .spawn(append_records)?;
        Ok(Self {
            appends: Some(appends),
            completions,
            thread: Some(thread),
            is_writing: false,
        })
    }

    /// Tells `node` about the record that has been synced since the last call, if any.
    pub fn poll_completion(&mut self, node: &mut Node) -> Result<Option<Completion>, NodeError> {
        let completion = match self.completions.try_recv() {
            Ok(result) => result?,
            Err(mpsc::TryRecvError::Empty) => return Ok(None),
            Err(mpsc::TryRecvError::Disconnected) => return Err(NodeError::Panicked),
        };
        self.is_writing = false;
        node.handle_synced(completion.end_offset);
        Ok(Some(completion))
    }

    /// Starts writing the changes of `node`, unless a record is in progress.
    pub fn submit_changes(&mut self, node: &mut Node) {
        if self.is_writing {
            return;
        }
        // Read before `take_write`, so that it depends on synced records only.
        let retained_offset = node.get_retained_offset();
        if let (Some(write), Some(appends)) = (node.take_write(), &self.appends) {
            self.is_writing = appends
                .send(Append {
                    write,
                    retained_offset,
                })
                .is_ok();
        }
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
