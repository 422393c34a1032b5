//! The `main` function of a node's executable.

use std::error::Error;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::Parser;
use pavane_core::{NodeKind, System};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::NonBlockingBuilder;

use crate::config::{ClusterDirectory, Topology};
use crate::control::{BuildDescription, SourceDescription};
use crate::server::{Control, Server};
use crate::{BuildRecord, NodeError};

/// Further lines are dropped while standard error blocks.
const MAX_QUEUED_LOG_LINES: usize = 1024;

/// Runs one node of a Pavane cluster until it receives SIGTERM or SIGINT.
#[derive(Parser)]
struct Arguments {
    /// The cluster's data directory, which holds cluster.json
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// The node's name in cluster.json
    #[arg(long, value_name = "NAME")]
    node: String,
    /// The least severe level to log to standard error: off, error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", env = "PAVANE_LOG", default_value = "info")]
    log_level: LevelFilter,
}

/// The other command lines of a node's executable, which `pavane cluster` runs before it installs one.
#[derive(Parser)]
#[group(required = true, multiple = false)]
struct QueryArguments {
    /// Fails unless this topology fits the protocol
    #[arg(long)]
    check_topology: Option<PathBuf>,
    /// Prints the description of the build as JSON
    #[arg(long)]
    describe_build: bool,
    /// Prints, as JSON, the statements and fields of this cluster version, which is JSON too
    #[arg(long)]
    describe_source: Option<String>,
    /// Prints the id of the build and its inputs as JSON
    #[arg(long)]
    print_build_record: bool,
    /// Prints, as JSON, the fields of the storage description in this file that the build cannot open
    #[arg(long)]
    check_storage: Option<PathBuf>,
}

fn run_query(
    system: &System,
    kind: &NodeKind,
    record_json: &str,
    query: &QueryArguments,
) -> Result<(), Box<dyn Error>> {
    if let Some(path) = &query.check_topology {
        Topology::load(path)?.validate_protocol(system)?;
    } else if let Some(path) = &query.check_storage {
        let other = serde_json::from_slice(&std::fs::read(path)?)?;
        serde_json::to_writer(std::io::stdout(), &kind.list_storage_conflicts(&other))?;
    } else if let Some(json) = &query.describe_source {
        let source = SourceDescription::new(system, kind, serde_json::from_str(json)?);
        serde_json::to_writer(std::io::stdout(), &source)?;
    } else if query.print_build_record {
        writeln!(std::io::stdout(), "{record_json}")?;
    } else {
        serde_json::to_writer(std::io::stdout(), &BuildDescription::new(system, kind))?;
    }
    Ok(())
}

/// Runs the node that the command line names (`--data-dir DIR --node NAME`), and exits the process:
/// with 0 after SIGTERM or SIGINT, with 1 after a failure, and with 2 after a usage error.
pub fn run_main(system: System, kind: NodeKind) -> ! {
    run_recorded_main(system, kind, "null")
}

/// Like [`run_main`], for an executable of `pavane build`, whose [`BuildRecord`] is `record_json`.
#[doc(hidden)]
pub fn run_recorded_main(system: System, kind: NodeKind, record_json: &str) -> ! {
    let record: Option<BuildRecord> =
        serde_json::from_str(record_json).expect("`record_json` is a build record or null");
    let system = record.map_or(system, |record| system.with_build(record.identity));
    let system = crate::build_record::identify_system(system).unwrap_or_else(|error| {
        eprintln!("cannot read this process's executable: {error}");
        std::process::exit(1)
    });
    crate::disable_huge_pages();
    crate::Allocator::delay_purging();
    if let Ok(query) = QueryArguments::try_parse() {
        let result = run_query(&system, &kind, record_json, &query)
            .inspect_err(|error| eprintln!("{error}"));
        std::process::exit(result.is_err().into());
    }
    let arguments = Arguments::parse();
    // An exit is safe during recovery. It needs a handler, since process 1 of a container has no default action.
    let is_recovering = Arc::new(AtomicBool::new(true));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, is_recovering.clone())
            .expect("the signal can be handled");
    }
    reserve_descriptors();
    // A write to a file can block for as long as the disk stalls, so the event loop makes none.
    let (log_writer, log_guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
        .finish(std::io::stderr());
    // A program that has set its own subscriber keeps it.
    _ = tracing_subscriber::fmt()
        .with_writer(log_writer)
        .with_target(false)
        .log_internal_errors(false)
        .with_max_level(arguments.log_level)
        .try_init();
    raise_file_limit();
    let stack_bytes = crate::memory::compute_stack_bytes();
    // The event loop stays on the main thread, which is the one that `/proc/PID/schedstat` describes.
    let result = stacker::grow(stack_bytes, || {
        run_node(&system, &kind, &arguments, &is_recovering)
    })
    .inspect_err(|error| tracing::error!(node = %arguments.node, "{error}"));
    drop(log_guard);
    // Exiting is much faster than freeing the state of the roles.
    std::process::exit(result.is_err().into())
}

fn run_node(
    system: &System,
    kind: &NodeKind,
    arguments: &Arguments,
    is_recovering: &AtomicBool,
) -> Result<Server, NodeError> {
    let control = Control {
        owns_process: true,
        ..Control::new()?
    };
    // Handling SIGXFSZ turns a write past the file size limit into an error with a message.
    control.waker.wake_on_signal(signal_hook::consts::SIGXFSZ)?;
    let directory = ClusterDirectory::new(&arguments.data_directory);
    directory.verify_no_legacy_manifest()?;
    let server = Server::open(
        system,
        kind,
        &directory,
        &arguments.node,
        control.clone(),
        None,
    )?;
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, control.is_stop_requested.clone())?;
        control.waker.wake_on_signal(signal)?;
    }
    is_recovering.store(false, Ordering::SeqCst);
    // The start has parsed, copied and written a manifest that lists the whole cluster.
    crate::Allocator::purge_free_pages();
    crate::memory::unmap_file_pages();
    let mut server = server.serve_until_stopped()?;
    server.record_stop();
    Ok(server)
}

/// Linux doubles the table of descriptors from 64 on. Once a process has a second thread, each doubling
/// blocks the call for a grace period of RCU, which is tens of milliseconds on a busy machine.
fn reserve_descriptors() {
    const RESERVED_COUNT: u64 = 4096;

    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit.min(RESERVED_COUNT) as i32 - 1);
}

fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the soft limit on open files");
    }
}
