//! Server processes: starting, measuring and stopping them.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::driver::CodecFactory;

pub const REPLICA_COUNT: usize = 3;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A running system. Dropping it stops its processes.
pub struct Cluster {
    /// Where clients connect: a peer's leader, or Pavane's gateways.
    pub addresses: Vec<SocketAddr>,
    pub process_ids: Vec<u32>,
    pub create_codec: CodecFactory,
    pub _guard: Box<dyn std::any::Any>,
}

impl Cluster {
    pub fn from_servers(
        servers: Vec<Server>,
        leader_address: SocketAddr,
        create_codec: CodecFactory,
    ) -> Self {
        let process_ids = servers.iter().map(|server| server.0.id()).collect();
        Self {
            addresses: vec![leader_address],
            process_ids,
            create_codec,
            _guard: Box::new(servers),
        }
    }

    /// Returns the resident memory of the largest server process, in MiB.
    pub fn read_max_resident_mib(&self) -> Result<u64> {
        let mut max_page_count = 0;
        for process_id in &self.process_ids {
            let sizes = std::fs::read_to_string(format!("/proc/{process_id}/statm"))?;
            let field = sizes
                .split(' ')
                .nth(1)
                .context("/proc/PID/statm is too short")?;
            max_page_count = field.parse::<u64>()?.max(max_page_count);
        }
        Ok((max_page_count * rustix::param::page_size() as u64) >> 20)
    }

    /// Sums the user and system time of all threads of all server processes.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        /// The index of `utime` in `/proc/PID/stat`, counted from the field after the command name.
        const USER_TIME_INDEX: usize = 11;
        let mut tick_count = 0;
        for process_id in &self.process_ids {
            let status = std::fs::read_to_string(format!("/proc/{process_id}/stat"))
                .with_context(|| format!("server process {process_id} has ended"))?;
            let (_, fields) = status
                .rsplit_once(')')
                .context("/proc/PID/stat has no command name")?;
            for field in fields.split_whitespace().skip(USER_TIME_INDEX).take(2) {
                tick_count += field.parse::<u64>()?;
            }
        }
        Ok(Duration::from_secs_f64(
            tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
        ))
    }
}

/// A child process that is killed on drop.
pub struct Server(Child);

impl Server {
    pub fn spawn(command: &mut Command, log_path: &Path) -> Result<Self> {
        let log = File::create(log_path)?;
        let child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        Ok(Self(
            child.with_context(|| format!("cannot start {command:?}"))?,
        ))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Both fail only if the process has already been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs `command` to its end and returns its standard output.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command
        .output()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

/// Returns `N` unused loopback addresses for each replica.
pub fn allocate_addresses<const N: usize>() -> Result<Vec<[SocketAddr; N]>> {
    let listeners = (0..N * REPLICA_COUNT)
        .map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))
        .collect::<Result<Vec<_>, _>>()?;
    let addresses = listeners
        .iter()
        .map(TcpListener::local_addr)
        .collect::<Result<Vec<_>, _>>()?;
    Ok(addresses.as_chunks().0.to_vec())
}

/// Polls `addresses` until `is_leader` holds for one.
pub fn wait_for_leader(
    addresses: &[SocketAddr],
    is_leader: impl Fn(SocketAddr) -> Result<bool>,
) -> Result<SocketAddr> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        if let Some(&address) = addresses
            .iter()
            .find(|&&address| is_leader(address).unwrap_or(false))
        {
            return Ok(address);
        }
        ensure!(
            Instant::now() < deadline,
            "none of {addresses:?} became the leader within {START_TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}
