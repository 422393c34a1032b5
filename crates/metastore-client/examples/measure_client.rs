//! Prints the calls a second of one `StoreClient`, for bench/measure_interfaces.py.
//!
//! Usage: `measure_client DATA_DIRECTORY put|read VALUE_BYTES TASK_COUNT`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use metastore_api::{Key, Write};
use metastore_client::{Gateways, StoreClient};

const DURATION: Duration = Duration::from_secs(2);

async fn count_calls(client: Arc<StoreClient>, write: Write, is_put: bool) -> Result<u32> {
    let (start, mut call_count) = (Instant::now(), 0);
    while start.elapsed() < DURATION {
        if is_put || call_count == 0 {
            client
                .commit_writes(Vec::new(), vec![write.clone()])
                .await?;
        } else {
            client.read_keys(vec![write.key.clone()]).await?;
        }
        call_count += 1;
    }
    Ok(call_count)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, directory, operation, value_bytes, task_count] = &Vec::from_iter(std::env::args())[..]
    else {
        bail!("usage: measure_client DATA_DIRECTORY put|read VALUE_BYTES TASK_COUNT");
    };
    let client = Arc::new(StoreClient::new(Gateways::load(directory.as_ref())?));
    let (start, mut tasks) = (Instant::now(), tokio::task::JoinSet::new());
    for index in 0..task_count.parse::<u32>()? {
        let write = Write {
            key: Key::from(format!("rust/{index}")),
            value: Some(vec![b'x'; value_bytes.parse()?].into()),
        };
        tasks.spawn(count_calls(client.clone(), write, operation == "put"));
    }
    let call_count: u32 = tasks.join_all().await.into_iter().sum::<Result<_>>()?;
    println!("{}", f64::from(call_count) / start.elapsed().as_secs_f64());
    Ok(())
}
