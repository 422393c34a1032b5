//! The commands that list and move shards.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use metastore_api::{MovePhase, ShardDescription, list_shards, move_range};
use metastore_client::StoreClient;

use crate::output::{print_error, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

fn format_shard(description: &ShardDescription) -> String {
    let ShardDescription {
        shard,
        first,
        last,
        group,
        epoch,
        running_move,
        load,
    } = description;
    let progress = running_move.map(|running| {
        let (source, target) = (running.source_group, running.target_group);
        match running.phase {
            MovePhase::Copying => format!(
                "; moving to group {target}, {} items copied",
                running.copied_item_count
            ),
            MovePhase::Released => {
                format!("; released by group {source}, waiting for group {target}")
            }
            MovePhase::Cancelled => format!("; move cancelled, waiting for group {target}"),
        }
    });
    let load = load
        .as_ref()
        .filter(|load| load.operations_per_second > 0)
        .map(|load| {
            let tag = load.hottest_tag.as_ref().map(|tag| {
                format!(
                    ", of which {} on {tag:?}",
                    load.hottest_tag_operations_per_second
                )
            });
            format!(
                "; {} operations/s{}",
                load.operations_per_second,
                tag.unwrap_or_default()
            )
        });
    format!(
        "shard {shard}: group {group}, epoch {epoch}{}; hashes {first:016x} to {last:016x}{}",
        progress.unwrap_or_default(),
        load.unwrap_or_default()
    )
}

fn print_shard(description: &ShardDescription, is_json: bool) -> Result<()> {
    let line = if is_json {
        serde_json::to_vec(description)?
    } else {
        format_shard(description).into()
    };
    print_line(line).map(drop)
}

pub async fn print_shards(client: &StoreClient, is_json: bool) -> Result<()> {
    let shards = client.call(&list_shards::Request {}).await?;
    shards
        .iter()
        .try_for_each(|shard| print_shard(shard, is_json))
}

/// What a command moves.
#[derive(Clone, Copy)]
pub enum Selection {
    Shard(u32),
    /// The lowest and the highest hash.
    Range(u64, u64),
}

async fn list_overlapping_shards(
    client: &StoreClient,
    first: u64,
    last: u64,
) -> Result<Vec<ShardDescription>> {
    let mut shards = client.call(&list_shards::Request {}).await?;
    shards.retain(|shard| shard.first <= last && first <= shard.last);
    Ok(shards)
}

/// Returns the bounds of the moved hashes. The request names those, since a split renumbers the shards.
async fn start_move(client: &StoreClient, selection: Selection, group: u32) -> Result<(u64, u64)> {
    let (first, last) = match selection {
        Selection::Range(first, last) => (first, last),
        Selection::Shard(shard) => {
            let shards = client.call(&list_shards::Request {}).await?;
            let found = shards.get(shard as usize).with_context(|| {
                format!(
                    "shard is {shard}, but the store has {} shards, from index 0",
                    shards.len()
                )
            })?;
            (found.first, found.last)
        }
    };
    let shards = list_overlapping_shards(client, first, last).await?;
    let epoch = shards.iter().map(|shard| shard.epoch).max();
    client
        .call(&move_range::Request {
            first,
            last,
            group,
            epoch,
        })
        .await?;
    Ok((first, last))
}

/// Returns false if the move has ended, and some hashes are at another group than the requested one.
pub async fn run_move(
    client: &StoreClient,
    selection: Selection,
    group: u32,
    is_waiting: bool,
    is_json: bool,
) -> Result<bool> {
    let (first, last) = start_move(client, selection, group).await?;
    let mut progress_time = Instant::now();
    loop {
        let shards = (list_overlapping_shards(client, first, last).await)
            .context("the move continues, and `metastore shards` shows its progress")?;
        let moving_shard = shards.iter().find(|shard| shard.running_move.is_some());
        let Some(shard) = moving_shard.filter(|_| is_waiting) else {
            shards
                .iter()
                .try_for_each(|shard| print_shard(shard, is_json))?;
            return Ok(moving_shard.is_some() || shards.iter().all(|shard| shard.group == group));
        };
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            print_error(format_args!("{}", format_shard(shard)));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
