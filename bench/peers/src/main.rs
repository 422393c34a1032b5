//! Compares Pavane's metadata store with etcd and ZooKeeper: three replicas each, on loopback, with
//! syncs on, under one load generator. Each measurement starts a new cluster, and the systems alternate.

mod driver;
mod etcd;
mod process;
mod programs;
mod store;
mod zookeeper;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use metastore_cli::workload::Workload;
use serde::Serialize;

use driver::{Driver, Puts};
use process::Cluster;
use programs::Programs;

const PRELOAD_OUTSTANDING_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum System {
    Pavane,
    Etcd,
    Zookeeper,
    /// The replicated log alone, with registers as its role.
    ProjectedLog,
    /// Its steady state, written without the compiler.
    HandWrittenLog,
}

impl System {
    /// Returns the name of its node executables, if it runs on Pavane.
    fn get_program_name(self) -> Option<&'static str> {
        match self {
            Self::Pavane => Some("metastore"),
            Self::ProjectedLog => Some("projected-log"),
            Self::HandWrittenLog => Some("hand-written-log"),
            Self::Etcd | Self::Zookeeper => None,
        }
    }
}

/// Compares Pavane's metadata store with etcd and ZooKeeper.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "pavane,etcd,zookeeper")]
    systems: Vec<System>,
    /// How many times each system is started and measured.
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// The length of each measurement, in seconds.
    #[arg(long, default_value_t = 10)]
    duration: u64,
    /// Unmeasured load of the same kind before each measurement, in seconds. The JVM needs it, and so
    /// does Pavane's log, which prepares its next segments for the recent size of its batches.
    #[arg(long, default_value_t = 10)]
    warmup: u64,
    /// The counts of outstanding puts to measure. 1 gives the unloaded latency.
    #[arg(long, value_delimiter = ',', default_value = "4096,1024,1", value_parser = clap::value_parser!(u16).range(1..))]
    outstanding: Vec<u16>,
    /// The count of connections, each with its own thread.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// The ids of the metadata store's puts. The values other than the default test its memory.
    #[arg(long, default_value = "connection")]
    identity: store::Identity,
    /// Where the clusters store their data. It must be on a disk, not in memory.
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/target/data"))]
    data_dir: PathBuf,
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../../protocols/metastore/workloads/put.toml"))]
    workload: PathBuf,
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../../protocols/metastore/topologies/single.toml"))]
    topology: PathBuf,
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../hand-written-log/topology.toml"))]
    log_topology: PathBuf,
    /// The cargo profile of Pavane's nodes.
    #[arg(long, default_value = "release")]
    profile: String,
    /// Where Pavane's executables are put.
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/target/programs"))]
    programs_dir: PathBuf,
    /// Uses the executables that an earlier run put there, for example from another commit.
    #[arg(long)]
    no_build: bool,
    /// The directory of `etcd` and `etcdctl` [default: install them with micromamba].
    #[arg(long)]
    etcd_dir: Option<PathBuf>,
    /// [default: Debian's package, installed if it is missing]
    #[arg(long)]
    zookeeper_class_path: Option<PathBuf>,
    /// Print one JSON object per measurement.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Measurement {
    round: u32,
    system: System,
    outstanding_count: u16,
    puts_per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    server_cpu_us_per_put: f64,
    max_resident_mib: u64,
}

fn start_cluster(arguments: &Arguments, system: System, data_directory: &Path) -> Result<Cluster> {
    let programs = Programs(arguments.programs_dir.clone());
    let name = system.get_program_name().unwrap_or_default();
    match system {
        System::Pavane => programs.start_cluster(
            name,
            &arguments.topology,
            data_directory,
            arguments.identity.get_codec_factory(),
        ),
        System::ProjectedLog | System::HandWrittenLog => programs.start_cluster(
            name,
            &arguments.log_topology,
            data_directory,
            store::create_write_codec,
        ),
        System::Etcd => {
            let prefix = Path::new(env!("CARGO_MANIFEST_DIR")).join("target/etcd");
            let directory = arguments
                .etcd_dir
                .clone()
                .map_or_else(|| etcd::install_etcd(&prefix), Ok)?;
            etcd::start_cluster(&directory, data_directory)
        }
        System::Zookeeper => {
            let class_path = arguments
                .zookeeper_class_path
                .clone()
                .map_or_else(zookeeper::install_zookeeper, Ok)?;
            zookeeper::start_cluster(&class_path, data_directory)
        }
    }
}

fn measure_system(
    arguments: &Arguments,
    puts: &Puts,
    round: u32,
    system: System,
    data_directory: &Path,
) -> Result<()> {
    let cluster = start_cluster(arguments, system, data_directory)?;
    let driver = Driver {
        addresses: &cluster.addresses,
        create_codec: cluster.create_codec,
        puts,
        connection_count: arguments.connections.into(),
    };
    driver.preload_keys(PRELOAD_OUTSTANDING_COUNT)?;
    for &outstanding_count in &arguments.outstanding {
        driver.measure_puts(
            outstanding_count.into(),
            Duration::from_secs(arguments.warmup),
        )?;
        let (start, start_cpu_time) = (Instant::now(), cluster.read_cpu_time()?);
        let latencies = driver.measure_puts(
            outstanding_count.into(),
            Duration::from_secs(arguments.duration),
        )?;
        let (elapsed, cpu_time) = (start.elapsed(), cluster.read_cpu_time()? - start_cpu_time);
        let measurement = Measurement {
            round,
            system,
            outstanding_count,
            puts_per_second: latencies.len() as f64 / elapsed.as_secs_f64(),
            p50_ms: latencies.value_at_quantile(0.5) as f64 / 1e3,
            p99_ms: latencies.value_at_quantile(0.99) as f64 / 1e3,
            server_cpu_us_per_put: cpu_time.as_secs_f64() * 1e6 / latencies.len() as f64,
            max_resident_mib: cluster.read_max_resident_mib()?,
        };
        if arguments.json {
            println!("{}", serde_json::to_string(&measurement)?);
        } else {
            let Measurement {
                puts_per_second,
                p50_ms,
                p99_ms,
                server_cpu_us_per_put,
                max_resident_mib,
                ..
            } = measurement;
            println!(
                "| {round} | {system:?} | {outstanding_count} | {puts_per_second:.0} | {p50_ms:.3} | {p99_ms:.3} | {server_cpu_us_per_put:.1} | {max_resident_mib} |"
            );
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let puts = Puts::new(&Workload::load(&arguments.workload)?)?;
    std::fs::create_dir_all(&arguments.data_dir)?;
    let programs = Programs(std::path::absolute(&arguments.programs_dir)?);
    let names = arguments
        .systems
        .iter()
        .filter_map(|system| system.get_program_name());
    for name in names.filter(|_| !arguments.no_build) {
        programs.build_system(name, &arguments.profile)?;
    }
    if !arguments.json {
        println!(
            "| Round | System | Outstanding | Puts/s | p50 (ms) | p99 (ms) | Server CPU per put (µs) | Largest process (MiB) |"
        );
        println!("|---|---|---|---|---|---|---|---|");
    }
    for round in 1..=arguments.rounds {
        for &system in &arguments.systems {
            let directory = tempfile::tempdir_in(std::path::absolute(&arguments.data_dir)?)?;
            measure_system(&arguments, &puts, round, system, directory.path()).with_context(
                || {
                    format!(
                        "{system:?} failed; its logs are in {}",
                        directory.keep().display()
                    )
                },
            )?;
        }
    }
    if arguments.identity == store::Identity::Counter {
        eprintln!("{:?} new clients were refused", store::REFUSED_CLIENT_COUNT);
    }
    Ok(())
}
