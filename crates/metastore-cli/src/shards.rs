//! The commands that list and move shards.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use metastore_api::{MovePhase, ShardDescription, list_shards, move_shard};
use metastore_client::StoreClient;

use crate::output::{print_error, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

fn format_shard(description: &ShardDescription) -> String {
    let ShardDescription {
        shard,
        group,
        epoch,
        running_move,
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
    format!(
        "shard {shard}: group {group}, epoch {epoch}{}",
        progress.unwrap_or_default()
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

/// Returns false if the move has ended, and the shard is at another group than the requested one.
pub async fn run_move(
    client: &StoreClient,
    shard: u32,
    group: u32,
    is_waiting: bool,
    is_json: bool,
) -> Result<bool> {
    let shards = client.call(&list_shards::Request {}).await?;
    let epoch = shards.get(shard as usize).map(|current| current.epoch);
    let request = move_shard::Request {
        shard,
        group,
        epoch,
    };
    client.call(&request).await?;
    let mut progress_time = Instant::now();
    loop {
        let shards = (client.call(&list_shards::Request {}).await)
            .context("the move continues, and `metastore shards` shows its progress")?;
        let shard = shards
            .get(request.shard as usize)
            .context("the number of shards has changed")?;
        if shard.running_move.is_none() || !is_waiting {
            print_shard(shard, is_json)?;
            return Ok(shard.running_move.is_some() || shard.group == request.group);
        }
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            print_error(format_args!("{}", format_shard(shard)));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
