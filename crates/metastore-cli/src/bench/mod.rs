//! The open-loop load generator, which verifies every answer.
//!
//! A few load threads each run an event loop over their share of the connections. One task follows
//! the global log, and one thread replays it against the answers. Setup runs on tokio.

mod connections;
mod faults;
mod generator;
mod group;
mod history;
mod leases;
mod load;
mod log_reader;
mod log_relay;
mod pool;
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
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use metastore_api::describe_store;
use pavane::runtime::config::parse_address;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

use crate::workload::{Workload, mix_bits};
use faults::FaultSchedule;
use group::Group;
use history::History;
use load::{Load, compute_thread_count, split_range};
use log_reader::{LogFeed, follow_log, measure_log_lag};
use log_relay::{LogRelay, LogSubscription, compute_key_fingerprint};
use metastore_client::{Gateways, StoreClient};
use pool::Share;
pub use pool::pool_reports;
use report::Environment;
pub use report::Report;
use run::{Run, RunId};
use verification::{Input, verify_inputs};
use verifier::{KeyState, Verifier, Violations};

/// The memory that a run touches before the load, for each commit per second up to `MAX_RESERVING_RATE`.
const RESERVED_BYTES_PER_RATE: usize = 2048;
const MAX_RESERVING_RATE: usize = 500_000;

/// Each has a connection to every gateway.
const PRELOAD_CLIENT_COUNT: usize = 4;

/// How long setup and the log reader retry a request. It covers a cold restart.
const STORE_TIMEOUT: Duration = Duration::from_secs(120);

/// How long the storage nodes may take to report after the load. A fault may have stopped some.
const LEASE_REPORT_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// The address at which process 0 listens. The processes share the preload, the leases and the
    /// log reader, and start together.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address, conflicts_with_all = ["serve_log", "log_source"])]
    pub coordinator: Option<String>,
    /// Process 0 only follows the log and assigns the leases, and the others share the whole load.
    #[arg(long, requires = "coordinator")]
    pub dedicated_coordinator: bool,
    /// Listen here, and forward a digest of the log to the processes that name it as --log-source.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub serve_log: Option<String>,
    /// Take the log from the process with this --serve-log. Implies --reuse-keys and --without-leases.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address, conflicts_with = "serve_log")]
    pub log_source: Option<String>,
    /// Follow the log at these gateways, separated by commas, while they are healthy, and send them no load.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    pub log_endpoint: Vec<String>,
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
    mut gateways: Gateways,
    data_directory: Option<PathBuf>,
    options: Options,
) -> Result<Report> {
    pavane::runtime::disable_huge_pages();
    workload.validate()?;
    let load_process_count = options.process_count.get() - u32::from(options.dedicated_coordinator);
    workload.divide_load(
        NonZeroU32::new(load_process_count)
            .context("--dedicated-coordinator needs a --process-count of at least 2")?,
    );
    let faults = FaultSchedule::new(
        &workload.faults,
        data_directory.as_deref(),
        &gateways.config,
    )?;
    let (process_index, process_count) = (options.process_index, options.process_count.get());
    let (listen_address, log_source) = match &options.coordinator {
        Some(address) if process_index == 0 => (Some(address), None),
        Some(address) => (None, Some(address)),
        None => (options.serve_log.as_ref(), options.log_source.as_ref()),
    };
    let listener = match listen_address {
        Some(address) => Some(
            (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on {address}"))?,
        ),
        None => None,
    };
    let mut group = (form_group(&workload, &options, listener.as_ref()).await)
        .context("cannot use --coordinator")?;
    let lease_ids = group.exchange_messages(RunId::generate().0.into()).await?;
    let history = options
        .history
        .as_deref()
        .map(History::create)
        .transpose()?;
    raise_file_limit();
    let store = StoreClient::new(gateways.clone())
        .with_discovery(false)
        .call(&describe_store::Request {})
        .await?;
    let lease_id = RunId(lease_ids[0][..].try_into()?);
    let run = Arc::new(Run::with_lease_id(
        workload,
        store.group_count as usize,
        lease_id,
    ));
    let own_keys = match options.coordinator {
        Some(_) => split_range(run.keys.get_total_count(), process_index, process_count),
        None => 0..run.keys.get_total_count(),
    };
    let mut log_gateways = gateways.clone();
    (log_gateways.addresses).retain(|address| !options.log_endpoint.contains(address));
    if !log_gateways.addresses.is_empty() {
        gateways = log_gateways.clone();
    }
    let log_indices =
        Vec::from_iter((log_gateways.addresses.len()..).take(options.log_endpoint.len()));
    log_gateways
        .addresses
        .extend_from_slice(&options.log_endpoint);
    let create_client = || {
        Arc::new(
            StoreClient::new(gateways.clone())
                .with_timeout(STORE_TIMEOUT)
                .with_round_robin(Vec::new()),
        )
    };
    let create_log_client = || {
        let client = StoreClient::new(log_gateways.clone()).with_timeout(STORE_TIMEOUT);
        Arc::new(client.with_round_robin(log_indices.clone()))
    };
    let clients: Vec<_> = (0..PRELOAD_CLIENT_COUNT).map(|_| create_client()).collect();
    let mut environment = Environment {
        thread_count: compute_thread_count(&run.workload, &options),
        ..Environment::default()
    };

    let preload_start = Instant::now();
    let (written_states, mut first_position) = match options.log_source {
        Some(_) => (WrittenStates::None, 0),
        None => write_keys(&run, &clients, &options, &mut group, own_keys.clone()).await?,
    };
    let relay = listener.map(|listener| LogRelay::start(listener, &run, first_position));
    let mut subscription = None;
    if let Some(address) = log_source {
        let (source, position) =
            (LogSubscription::connect(address, &run, options.coordinator.is_some()).await)
                .with_context(|| format!("cannot take the log from {address}"))?;
        (subscription, first_position) = (Some(source), position);
    }
    // A process uses the states that others read, so its log must start before their reads.
    group.wait_for_all().await?;
    let (inputs, receiver) = channel();
    let is_stopping = Arc::new(AtomicBool::new(false));
    let log_feed = LogFeed {
        run: run.clone(),
        client: create_log_client(),
        next_position: first_position,
        relay,
        subscription,
        is_stopping: is_stopping.clone(),
    };
    let log_reader = tokio::spawn(log_feed.feed_log(inputs.clone()));
    let read_keys = || preload::read_keys(&run, &clients, own_keys.clone());
    let (mut settle_seconds, mut preload_violations) = (0, Violations::default());
    let states = match written_states {
        WrittenStates::None => read_keys().await?,
        WrittenStates::Current(states) => {
            settle_seconds = run.workload.settle_seconds;
            states
        }
        WrittenStates::Acknowledged(acknowledged, start_position) => {
            let states = read_keys().await?;
            preload_violations = preload::find_lost_writes(
                &run,
                &clients[0],
                own_keys.start,
                start_position,
                &acknowledged,
                &states,
            )
            .await?;
            states
        }
    };
    let states = preload::exchange_states(&run, &mut group, states).await?;
    let preload_end_position = clients[0].get_log_bounds().await?.end - 1;
    run.record_states(&states);
    run.record_position(preload_end_position);
    let verifier = Verifier::new(states, first_position - 1, preload_end_position);
    let worker_count = environment.thread_count as usize;
    let verification = std::thread::spawn(move || verify_inputs(verifier, worker_count, receiver));

    let mut other_readers = tokio::task::JoinSet::new();
    // Of several processes, the one that reads the log runs the other readers and the leases.
    let is_subscriber = log_source.is_some();
    for _ in (1..run.workload.log_reader_count.get()).filter(|_| !is_subscriber) {
        let (client, flag) = (create_log_client(), is_stopping.clone());
        other_readers.spawn(async move {
            let is_stopping = || flag.load(Ordering::Acquire);
            follow_log(
                &client,
                preload_end_position + 1,
                is_stopping,
                |_, _| (),
                drop,
            )
            .await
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
        near_gateways: &gateways.list_local_gateways().await,
        options: &options,
        history: history.as_ref(),
        faults: &faults,
        inputs: &inputs,
    };
    let log_lag = tokio::spawn(measure_log_lag(run.clone(), is_stopping.clone()));
    let statistics =
        tokio::task::block_in_place(|| load.run_threads(&mut environment, &mut group))?;

    if let Some(totals) = &lease_totals {
        let client = StoreClient::new(gateways.clone())
            .with_timeout(LEASE_REPORT_TIMEOUT)
            .with_discovery(false);
        leases::stop_leases(&run, totals, &client, &mut environment).await;
    }
    // A failure must not discard the violations of the load.
    let mut read_back_error = None;
    if options.read_back {
        let min_floor = run.get_send_point().floor;
        let mut batches = preload::read_back_keys(&run, &clients, own_keys);
        while read_back_error.is_none()
            && let Some(batch) = batches.next().await
        {
            match batch {
                Ok(answers) => inputs.send(Input::Answers {
                    worker_index: 0,
                    min_floor,
                    answers,
                })?,
                Err(error) => {
                    read_back_error = Some(format!("cannot read the keys back: {error:#}"))
                }
            }
        }
    }
    is_stopping.store(true, Ordering::Release);
    (environment.log_lag_mean_ms, environment.log_lag_max_ms) = log_lag.await?;
    log_reader.await?;
    environment.expired_lease_count =
        lease_totals.and_then(|totals| leases::count_expired_leases(&run, &totals));
    drop(inputs);
    let mut verification =
        tokio::task::block_in_place(|| verification.join()).expect("the verifier does not panic");
    for result in other_readers.join_all().await {
        verification.log_error = verification
            .log_error
            .or(result.err().map(|error| format!("{error:#}")));
    }
    verification.log_error = verification.log_error.or(read_back_error);
    verification.violations.merge(preload_violations);
    let share =
        (process_count > 1).then(|| Share::new(process_index, process_count, statistics.clone()));
    Ok(Report {
        share,
        ..Report::new(statistics, verification, environment)
    })
}

/// Connects the processes that name one `--coordinator`. Process 0 has the `listener`.
async fn form_group(
    workload: &Workload,
    options: &Options,
    listener: Option<&TcpListener>,
) -> Result<Group> {
    let Some(address) = &options.coordinator else {
        return Ok(Group::Coordinator(Vec::new()));
    };
    let (index, count) = (options.process_index, options.process_count.get());
    ensure!(
        index < count,
        "--process-index {index} is not below --process-count {count}"
    );
    let settings = [
        count.into(),
        options.reuse_keys.into(),
        options.dedicated_coordinator.into(),
        workload.duration_seconds.to_bits(),
        workload
            .leases
            .as_ref()
            .map_or(0, |leases| leases.count.get().into()),
    ];
    let fingerprint = (settings.into_iter())
        .fold(compute_key_fingerprint(workload), |hash, number: u64| {
            mix_bits(!hash ^ number)
        });
    match listener {
        Some(listener) => Group::accept_members(listener, count, fingerprint).await,
        None => Group::join_coordinator(address, index, count, fingerprint).await,
    }
}

/// The states that the preload has given this process's keys.
enum WrittenStates {
    None,
    /// The log has grown by exactly the preload's commits.
    Current(Vec<KeyState>),
    /// From this position on, the log has further commits, or lacks some.
    Acknowledged(Vec<KeyState>, u64),
}

/// Preloads, unless the keys are reused, and returns the position from which to follow the log.
async fn write_keys(
    run: &Arc<Run>,
    clients: &[Arc<StoreClient>],
    options: &Options,
    group: &mut Group,
    keys: Range<u32>,
) -> Result<(WrittenStates, u64)> {
    let start_position = group
        .exchange_numbers(clients[0].get_log_bounds().await?.end)
        .await?[0];
    if options.reuse_keys {
        return Ok((WrittenStates::None, start_position));
    }
    let (states, commit_count) = preload::write_keys(run, clients, keys).await?;
    let commit_count: u64 = group.exchange_numbers(commit_count).await?.iter().sum();
    let end_position = group
        .exchange_numbers(clients[0].get_log_bounds().await?.end)
        .await?[0];
    let states = match end_position == start_position + commit_count {
        true => WrittenStates::Current(states),
        false => WrittenStates::Acknowledged(states, start_position),
    };
    Ok((states, end_position))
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
