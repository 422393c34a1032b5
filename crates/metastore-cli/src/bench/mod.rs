//! The open-loop load generator, which verifies every answer.
//!
//! A few load threads each run an event loop over their share of the connections. One task follows
//! the global log, and one thread replays it against the answers. Setup runs on tokio.

mod connections;
mod faults;
mod generator;
mod history;
mod leases;
mod load;
mod log_reader;
mod log_relay;
mod preload;
mod recorder;
mod recovery;
mod report;
mod request_table;
mod run;
mod statistics;
mod verification;
mod verifier;
mod wire;
mod worker;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use metastore::describe_store;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

use crate::workload::Workload;
use crate::{Gateways, StoreClient};
use faults::FaultSchedule;
use history::History;
use load::{Load, compute_thread_count};
use log_reader::{LogFeed, follow_log};
use log_relay::{LogRelay, LogSubscription};
use report::Environment;
pub use report::Report;
use run::Run;
use verification::{Input, verify_inputs};
use verifier::{KeyState, Verifier};

/// The memory that a run touches before the load, for each commit per second up to `MAX_RESERVING_RATE`.
const RESERVED_BYTES_PER_RATE: usize = 2048;
const MAX_RESERVING_RATE: usize = 500_000;

/// How long setup and the log reader retry a request. It covers a cold restart.
const STORE_TIMEOUT: Duration = Duration::from_secs(120);

/// The settings of a run that are not part of its workload.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Read the keys that an earlier run or another process wrote, instead of writing them.
    #[arg(long)]
    pub reuse_keys: bool,
    /// Do not assign the workload's leases. Of several processes, only one should.
    #[arg(long)]
    pub without_leases: bool,
    /// After the load, read and verify every key.
    #[arg(long)]
    pub read_back: bool,
    /// Start the load at this time, so that several processes run together.
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<u32>,
    /// Processes with different indices draw independent requests from the same rankings.
    #[arg(long, default_value_t = 0)]
    pub process_index: u32,
    /// Offer this process's share of the rate, clients and connections.
    #[arg(long, default_value = "1")]
    pub process_count: NonZeroU32,
    /// Listen here, and forward a digest of the log to the processes that name it as --log-source.
    #[arg(long, value_name = "HOST:PORT")]
    pub serve_log: Option<String>,
    /// Take the log from the process with this --serve-log. Implies --reuse-keys and --without-leases.
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "serve_log")]
    pub log_source: Option<String>,
    /// Follow the log at this gateway, so that its pages do not delay a gateway that serves the load.
    #[arg(long, value_name = "HOST:PORT")]
    pub log_endpoint: Option<String>,
    /// The count of load threads [default: from the rate and the connection count].
    #[arg(long)]
    pub threads: Option<NonZeroU32>,
    /// The resolution of the timeline.
    #[arg(long, value_name = "MILLISECONDS", default_value = "1000")]
    pub timeline_interval: NonZeroU32,
    /// Write every request and its result to this file, as JSON lines.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

/// Preloads the keys, offers the load and verifies the answers. A fault schedule needs the cluster's
/// `data_directory`. This must run on a multi-threaded tokio runtime.
pub async fn run_bench(
    mut workload: Workload,
    gateways: Gateways,
    data_directory: Option<PathBuf>,
    options: Options,
) -> Result<Report> {
    workload.validate()?;
    workload.divide_load(options.process_count);
    let faults = FaultSchedule::new(
        &workload.faults,
        data_directory.as_deref(),
        &gateways.config,
    )?;
    let listener = match &options.serve_log {
        Some(address) => Some(
            (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on --serve-log {address}"))?,
        ),
        None => None,
    };
    let history = options
        .history
        .as_deref()
        .map(History::create)
        .transpose()?;
    raise_file_limit();
    let store = StoreClient::new(gateways.clone())
        .call(&describe_store::Request {})
        .await?;
    let run = Arc::new(Run::new(workload, store.shard_count as usize));
    let create_client = || Arc::new(StoreClient::new(gateways.clone()).with_timeout(STORE_TIMEOUT));
    let mut log_gateways = gateways.clone();
    if let Some(address) = &options.log_endpoint {
        log_gateways.addresses = vec![address.clone()];
    }
    let create_log_client =
        || Arc::new(StoreClient::new(log_gateways.clone()).with_timeout(STORE_TIMEOUT));
    let clients: Vec<_> = (0..gateways.addresses.len() * 4)
        .map(|_| create_client())
        .collect();
    let mut environment = Environment {
        thread_count: compute_thread_count(&run.workload, &options),
        ..Environment::default()
    };

    let preload_start = Instant::now();
    let (subscription, written_states, first_position) = match &options.log_source {
        Some(address) => {
            let (subscription, first_position) = (LogSubscription::connect(address, &run).await)
                .with_context(|| format!("cannot use --log-source {address}"))?;
            (Some(subscription), None, first_position)
        }
        None => {
            let (states, first_position) = write_keys(&run, &clients, &options).await?;
            (None, states, first_position)
        }
    };
    let (inputs, receiver) = channel();
    let is_stopping = Arc::new(AtomicBool::new(false));
    let log_feed = LogFeed {
        run: run.clone(),
        client: create_log_client(),
        next_position: first_position,
        relay: listener.map(|listener| LogRelay::start(listener, &run, first_position)),
        subscription,
        is_stopping: is_stopping.clone(),
    };
    let log_reader = tokio::spawn(log_feed.feed_log(inputs.clone()));
    let settle_seconds = written_states
        .as_ref()
        .map_or(0, |_| run.workload.settle_seconds);
    let states = match written_states {
        Some(states) => states,
        None => preload::read_all_keys(&run, &clients).await?,
    };
    let preload_end_position = clients[0].get_log_bounds().await?.end - 1;
    run.record_states(&states);
    run.record_position(preload_end_position);
    let verifier = Verifier::new(states, first_position - 1, preload_end_position);
    let worker_count = environment.thread_count as usize;
    let verification = std::thread::spawn(move || verify_inputs(verifier, worker_count, receiver));

    let mut other_readers = tokio::task::JoinSet::new();
    // Of several processes, the one that reads the log runs the other readers and the leases.
    let is_subscriber = options.log_source.is_some();
    for _ in (1..run.workload.log_reader_count.get()).filter(|_| !is_subscriber) {
        let (run, client, flag) = (run.clone(), create_log_client(), is_stopping.clone());
        other_readers.spawn(async move {
            let is_stopping = || flag.load(Ordering::Acquire);
            follow_log(&run, &client, preload_end_position + 1, is_stopping, drop).await
        });
    }
    let lease_totals = match &run.workload.leases {
        Some(leases) if store.storage_count > 0 && !options.without_leases && !is_subscriber => {
            Some(leases::start_leases(&run, leases, &clients[0]).await?)
        }
        _ => None,
    };

    // The first write to a page can take milliseconds on a virtual machine. The allocator keeps these
    // pages for the threads' buffers, so that their faults do not count as latency of the store.
    let reserved_bytes =
        (run.workload.rate as usize).min(MAX_RESERVING_RATE) * RESERVED_BYTES_PER_RATE;
    drop(std::hint::black_box(vec![1_u8; reserved_bytes]));
    tokio::time::sleep(Duration::from_secs(settle_seconds.into())).await;
    environment.preload_seconds = preload_start.elapsed().as_secs_f64();

    let load = Load {
        run: &run,
        gateways: &gateways,
        options: &options,
        history: history.as_ref(),
        faults: &faults,
        inputs: &inputs,
    };
    let statistics = tokio::task::block_in_place(|| load.run_threads(&mut environment))?;

    if let Some(totals) = lease_totals {
        environment.leases = Some(leases::stop_leases(totals, &clients[0]).await?);
    }
    if options.read_back {
        let min_floor = run.get_send_point().floor;
        let mut batches = preload::read_back_keys(&run, &clients);
        while let Some(answers) = batches
            .try_next()
            .await
            .context("cannot read the keys back")?
        {
            inputs.send(Input::Answers {
                worker_index: 0,
                min_floor,
                answers,
            })?;
        }
    }
    is_stopping.store(true, Ordering::Release);
    log_reader.await?;
    drop(inputs);
    let mut verification =
        tokio::task::block_in_place(|| verification.join()).expect("the verifier does not panic");
    for result in other_readers.join_all().await {
        verification.log_error = verification
            .log_error
            .or(result.err().map(|error| format!("{error:#}")));
    }
    Ok(Report::new(
        &run.workload,
        statistics,
        verification,
        environment,
    ))
}

/// Preloads, unless the keys are reused, and returns the position from which to follow the log.
/// The keys' states are known only if no other commit came between the preload's own.
async fn write_keys(
    run: &Arc<Run>,
    clients: &[Arc<StoreClient>],
    options: &Options,
) -> Result<(Option<Vec<KeyState>>, u64)> {
    let start_position = clients[0].get_log_bounds().await?.end;
    if options.reuse_keys {
        return Ok((None, start_position));
    }
    let (states, commit_count) = preload::write_all_keys(run, clients).await?;
    let end_position = clients[0].get_log_bounds().await?.end;
    Ok((
        (end_position == start_position + commit_count).then_some(states),
        end_position,
    ))
}

/// A failure shows as a clear error when the connections are opened.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
}
