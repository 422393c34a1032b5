//! Holds all durable roles at one instant, and streams what they had stored by then.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use pavane_runtime::backup::{BackupConnection, HeldData, ImageChunk, Source};
use pavane_runtime::config::NodeEntry;
use pavane_runtime::control::ControlClient;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

use super::index::create_private_file;
use super::pins::Pins;

/// The longest delay of a commit, unless the nodes take over half of it to answer.
const HOLD_TIMEOUT: Duration = Duration::from_millis(150);
/// The time for which the command waits for a node before and after the hold.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The time for which the nodes of a source may refuse a chunk, after which the attempt fails.
const STREAM_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The chunks in transit.
const MAX_CHUNK_COUNT: usize = 16;

/// One file of a backup, and the nodes that can supply it.
pub struct SourcePlan<'a> {
    pub source: Source,
    pub path: PathBuf,
    /// The leader, or the unreplicated node.
    pub holder: &'a NodeEntry,
    pub followers: Vec<&'a NodeEntry>,
}

struct OpenSource {
    source: Source,
    holder_name: String,
    /// The holder's is the last, so that the stream prefers a follower.
    connections: Vec<BackupConnection>,
}

/// One attempt at a backup.
pub struct Transfer {
    client: ControlClient,
    backup_id: u64,
    node_count: usize,
}

impl OpenSource {
    async fn call_holder<T>(
        &mut self,
        duration: Duration,
        call: impl AsyncFnOnce(&mut BackupConnection, Source) -> io::Result<T>,
    ) -> Result<T> {
        let connection = self.connections.last_mut().expect("a source has a holder");
        let result = timeout(duration, call(connection, self.source)).await;
        (result
            .unwrap_or_else(|_| Err(io::Error::other(format!("no answer within {duration:.0?}")))))
        .with_context(|| format!("node `{}`", self.holder_name))
    }

    /// Asks each node in turn, and leaves the one that has answered first in line.
    async fn export_chunk(
        &mut self,
        backup_id: u64,
        data: &HeldData,
        cursor: Option<u64>,
    ) -> Result<(u64, ImageChunk)> {
        let mut deadline = Instant::now() + STREAM_TIMEOUT;
        loop {
            let cause = match self.connections[0]
                .export_chunk(backup_id, data, cursor)
                .await
            {
                Ok((end, ImageChunk::Records(_, records)))
                    if records.is_empty() && end < data.get_end() =>
                {
                    io::Error::other("its last record is not synced")
                }
                Ok(chunk) => return Ok(chunk),
                Err(error) => error,
            };
            // Only a refusal leaves the connection usable.
            match cause.kind() {
                io::ErrorKind::Other => self.connections.rotate_left(1),
                _ => {
                    self.connections.remove(0);
                    deadline = Instant::now() + STREAM_TIMEOUT;
                }
            }
            ensure!(
                Instant::now() < deadline && !self.connections.is_empty(),
                "cannot read the data of node `{}`: {cause}",
                self.holder_name
            );
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn write_file(
        mut self,
        mut file: File,
        backup_id: u64,
        data: HeldData,
        permits: Arc<Semaphore>,
        record_chunk: impl Fn(bool),
    ) -> Result<()> {
        let mut cursor = None;
        while cursor != Some(data.get_end()) {
            let _permit = permits.acquire().await?;
            let (end, chunk) = self.export_chunk(backup_id, &data, cursor).await?;
            // Unsynced gigabytes would later stall the logs of the nodes that share this disk.
            block_in_place(|| chunk.write_frame(&mut file).and_then(|()| file.sync_all()))
                .context("cannot write to the backup")?;
            cursor = Some(end);
            record_chunk(end == data.get_end());
        }
        Ok(())
    }
}

impl Transfer {
    pub fn new(client: ControlClient, node_count: usize) -> Self {
        let backup_id = RandomState::new().hash_one(());
        Self {
            client,
            backup_id,
            node_count,
        }
    }

    async fn open_node(&self, node: &NodeEntry, source: Source) -> Result<BackupConnection> {
        let open = async {
            let mut connection = BackupConnection::connect(&self.client, &node.address).await?;
            if source == Source::Entries {
                connection.pin_entries(self.backup_id).await?;
            }
            io::Result::Ok(connection)
        };
        (timeout(REQUEST_TIMEOUT, open).await)
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(|error| anyhow!("node `{}`: {error}", node.name))
    }

    async fn open_source(&self, plan: &SourcePlan<'_>) -> Result<OpenSource> {
        let nodes = plan.followers.iter().chain([&plan.holder]);
        let mut results = join_all(nodes.map(|node| self.open_node(node, plan.source))).await;
        let holder = results.pop().expect("a source has a holder")?;
        Ok(OpenSource {
            source: plan.source,
            holder_name: plan.holder.name.clone(),
            connections: results.into_iter().flatten().chain([holder]).collect(),
        })
    }

    /// Each hold begins before the first confirmation is sent, and lasts until its own, so all overlap.
    async fn hold_sources(&self, sources: &mut [OpenSource]) -> Result<(Vec<HeldData>, Duration)> {
        let (hold_id, node_count) = (self.backup_id, self.node_count);
        // A node that does not answer or serve must not cost the others a hold.
        let probe_time = Instant::now();
        let probe = async |node: &mut BackupConnection, _| node.probe_node(node_count).await;
        try_join_all(
            sources
                .iter_mut()
                .map(|source| source.call_holder(REQUEST_TIMEOUT, probe)),
        )
        .await?;

        let (duration, hold_time) = (HOLD_TIMEOUT.max(2 * probe_time.elapsed()), Instant::now());
        let hold = async |node: &mut BackupConnection, source| {
            node.hold_source(source, hold_id, duration, node_count)
                .await
        };
        let holds = join_all(
            sources
                .iter_mut()
                .map(|source| source.call_holder(duration, hold)),
        )
        .await;
        // This also ends the other holds after one has failed.
        let confirm =
            async |node: &mut BackupConnection, source| node.confirm_hold(source, hold_id).await;
        let confirmations = join_all(
            sources
                .iter_mut()
                .map(|source| source.call_holder(REQUEST_TIMEOUT, confirm)),
        )
        .await;
        let data = Result::from_iter(holds)?;
        Result::<()>::from_iter(confirmations)?;
        Ok((data, hold_time.elapsed()))
    }

    /// Writes the file of each of `plans` under `root`, and returns the time from the first hold to the last confirmation.
    pub async fn run(&self, plans: &[SourcePlan<'_>], root: &Path) -> Result<Duration> {
        let pins = Arc::new(Pins::new(self.backup_id, plans.len()));
        let attempt = self.write_files(plans, root, &pins);
        pins.keep_during(&self.client, plans, attempt).await
    }

    async fn write_files(
        &self,
        plans: &[SourcePlan<'_>],
        root: &Path,
        pins: &Arc<Pins>,
    ) -> Result<Duration> {
        let mut sources = try_join_all(plans.iter().map(|plan| self.open_source(plan))).await?;
        let (held_data, hold_duration) = self.hold_sources(&mut sources).await?;
        let export = async |node: &mut BackupConnection, _| node.export_suspensions().await;
        let suspensions = try_join_all(
            sources
                .iter_mut()
                .map(|source| source.call_holder(REQUEST_TIMEOUT, export)),
        )
        .await?;
        let (mut tasks, permits) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_CHUNK_COUNT)));
        for (index, (source, data)) in sources.into_iter().zip(held_data).enumerate() {
            let mut file = create_private_file(&root.join(&plans[index].path))?;
            (suspensions[index].iter()).try_for_each(|chunk| chunk.write_frame(&mut file))?;
            let pins = pins.clone();
            let record_chunk = move |is_last| pins.record_chunk(index, is_last);
            tasks.spawn(source.write_file(
                file,
                self.backup_id,
                data,
                permits.clone(),
                record_chunk,
            ));
        }
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        Ok(hold_duration)
    }
}
