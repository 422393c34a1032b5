//! An operator who keeps moving shards, beside the faults.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use metastore_api::{list_shards, move_shard};
use metastore_client::{Gateways, StoreClient};
use rand::prelude::*;

use crate::client::Run;
use crate::settings::TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Moves one shard after another. Each move must end at its target.
#[tokio::main(flavor = "current_thread")]
pub async fn move_shards(run: &Run, is_stopping: &AtomicBool) {
    let client = StoreClient::new(Gateways::load(run.cluster.get_directory()).unwrap())
        .with_timeout(TIMEOUT);
    let mut random = StdRng::seed_from_u64(run.settings.seed);
    while !is_stopping.load(Ordering::Relaxed) {
        let shards = client.call(&list_shards::Request {}).await.unwrap();
        let (current, group_count) = (
            shards.choose(&mut random).unwrap(),
            run.cluster.count_shards() as u32,
        );
        let (shard, group) = (
            current.shard,
            (current.group + random.random_range(1..group_count)) % group_count,
        );
        client
            .call(&move_shard::Request {
                shard,
                group,
                epoch: Some(current.epoch),
            })
            .await
            .unwrap();
        let wait_for_end = async {
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                let moved = client
                    .call(&list_shards::Request {})
                    .await
                    .unwrap()
                    .swap_remove(shard as usize);
                if moved.running_move.is_none() {
                    return (moved.group, moved.epoch);
                }
            }
        };
        assert_eq!(
            tokio::time::timeout(TIMEOUT, wait_for_end).await,
            Ok((group, current.epoch + 1))
        );
        run.recorder.add_count("progress: moves of shards", 1);
    }
}
