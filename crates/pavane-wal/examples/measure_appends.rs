//! Measures synced appends of several logs on one disk, for each way to allocate segments.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::Parser;
use pavane_wal::{Allocation, Directory, Identity, Options, Result};

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 32)]
    log_count: usize,
    #[arg(long, default_value_t = 4000)]
    batch_bytes: usize,
    /// The batches that each log appends.
    #[arg(long, default_value_t = 2000)]
    batch_count: usize,
    /// Deletes all but this many bytes of each log, so that segments are recycled.
    #[arg(long, default_value_t = u64::MAX)]
    retained_bytes: u64,
}

fn measure_log(
    path: &Path,
    allocation: Allocation,
    arguments: &Arguments,
) -> Result<Vec<Duration>> {
    let identity = Identity {
        cluster: "measurement".into(),
        node: "node".into(),
    };
    let options = Options {
        allocation,
        ..Options::default()
    };
    let mut writer = Directory::lock(path, identity)?
        .recover(options)?
        .finish()?;
    let record: Vec<u8> = rand::random_iter().take(arguments.batch_bytes).collect();
    let mut latencies = Vec::new();
    for _ in 0..arguments.batch_count {
        let start_time = Instant::now();
        let end_offset = writer.append(writer.get_end_offset(), &[&record])?;
        latencies.push(start_time.elapsed());
        writer.delete_prefix(end_offset.saturating_sub(arguments.retained_bytes));
    }
    Ok(latencies)
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let arguments = &Arguments::parse();
    for allocation in [
        Allocation::Prewrite,
        Allocation::Reserve,
        Allocation::Adaptive,
    ] {
        let directory = tempfile::tempdir_in(&arguments.directory)?;
        let start_time = Instant::now();
        let results: Result<Vec<_>> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..arguments.log_count)
                .map(|index| directory.path().join(index.to_string()))
                .map(|path| scope.spawn(move || measure_log(&path, allocation, arguments)))
                .collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a writer panicked"))
                .collect()
        });
        let mut latencies = results?.concat();
        let syncs_per_second = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
        latencies.sort();
        println!(
            "{allocation:?}: {syncs_per_second:.0} syncs/s, {:.0} MB/s, p50 {:.2?}, p99 {:.2?}",
            syncs_per_second * arguments.batch_bytes as f64 / 1e6,
            latencies[latencies.len() / 2],
            latencies[latencies.len() * 99 / 100],
        );
    }
    Ok(())
}
