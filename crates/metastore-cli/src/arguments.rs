//! The command line.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use clap::builder::{OsStringValueParser, TypedValueParser};
use clap::{Arg, ArgAction, Args, Parser, Subcommand};
use metastore_api::{ByteString, Condition, Write};
use metastore_cli::bench;
use metastore_cli::workload::Fault;

/// The client and the load generator of the metadata store.
///
/// Exit codes: 0 success; 1 conflict, absent key or violation; 2 error; 3 incomplete verification.
#[derive(Parser)]
#[command(name = "metastore", version, disable_help_flag = true)]
// Subcommands have no `-h`: a key or value that starts with it would print the help and exit with 0.
#[command(args = [
    Arg::new("summary").short('h').action(ArgAction::HelpShort).help("Print a summary of the help"),
    Arg::new("help").long("help").action(ArgAction::Help).global(true).help("Print help"),
])]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub connection: ConnectionArguments,
    /// Print JSON.
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// The cluster's directory, as given to `pavane cluster up`.
    #[arg(long, global = true, value_name = "DIR", env = "METASTORE_DATA_DIR")]
    pub data_dir: Option<PathBuf>,
    /// The gateways' addresses, separated by commas. They replace those of --data-dir.
    #[arg(
        long,
        global = true,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = pavane::runtime::config::parse_address,
        env = "METASTORE_ENDPOINTS"
    )]
    pub endpoints: Vec<String>,
    /// Uses only the given gateways, and does not ask them for the others.
    #[arg(long, global = true)]
    pub no_discovery: bool,
    /// The directory of ca.pem, client.pem and client.key.
    #[arg(long, global = true, value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,
    /// How long to retry a request.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 30)]
    pub timeout: u32,
    /// With --request-id: repeating a command with the same ids applies it once [default: random].
    #[arg(long, global = true, requires = "request_id")]
    pub client_id: Option<String>,
    /// The request ids of one client id must increase.
    #[arg(long, global = true, requires = "client_id")]
    pub request_id: Option<u64>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Write a key.
    Put {
        key: ByteArgument,
        value: ByteArgument,
        /// Write only if the key has this version.
        #[arg(long, value_name = "VERSION", conflicts_with = "if_absent")]
        if_version: Option<u64>,
        /// Write only if the key is absent.
        #[arg(long)]
        if_absent: bool,
    },
    /// Print the values of keys, from one point of the log.
    Get {
        #[arg(required = true)]
        keys: Vec<ByteArgument>,
    },
    /// Delete a key.
    Delete {
        key: ByteArgument,
        /// Delete only if the key has this version.
        #[arg(long, value_name = "VERSION")]
        if_version: Option<u64>,
    },
    /// List the keys with a prefix, with their versions and values.
    Scan {
        #[arg(default_value = "")]
        prefix: ByteArgument,
        /// Start after this key.
        #[arg(long, value_name = "KEY")]
        after: Option<ByteArgument>,
        /// Print at most this many keys.
        #[arg(long)]
        limit: Option<u64>,
    },
    /// Apply several writes atomically, on any shards.
    Commit(CommitArguments),
    /// Print the global log.
    Log {
        /// The first position [default: the oldest retained one].
        #[arg(long, value_name = "POSITION")]
        from: Option<u64>,
        /// Print at most this many entries.
        #[arg(long)]
        limit: Option<u64>,
        /// Keep printing new entries.
        #[arg(long)]
        follow: bool,
    },
    /// Acquire, renew, hand off, release or show a lease.
    #[command(subcommand)]
    Lease(LeaseCommand),
    /// List the shards, with their hashes, groups and loads, and the moves in progress.
    Shards,
    /// Move a shard to another group while the store serves, and wait for the end.
    ///
    /// The move continues if this command ends. To cancel it, name the group that still owns the shard.
    MoveShard {
        /// The index of the shard, as `shards` prints it.
        shard: u32,
        /// The index of the group: 3 for `shard-3`.
        group: u32,
        /// Return once the move has started.
        #[arg(long)]
        no_wait: bool,
    },
    /// Like `move-shard`, for a range of hashes that one group owns. It splits the shards at those bounds.
    MoveRange {
        /// The lowest hash, as `shards` prints it.
        #[arg(value_parser = metastore_api::json_hash::parse_hash)]
        first: u64,
        /// The highest hash.
        #[arg(value_parser = metastore_api::json_hash::parse_hash)]
        last: u64,
        /// The index of the group: 3 for `shard-3`.
        group: u32,
        /// Return once the move has started.
        #[arg(long)]
        no_wait: bool,
    },
    /// Preload a workload's keys, offer its open-loop load, and verify every answer.
    Bench(BenchArguments),
    /// Combine the JSON reports of the `bench` processes of one measurement.
    Pool {
        #[arg(required = true, value_name = "FILE")]
        reports: Vec<PathBuf>,
    },
}

#[derive(Args)]
pub struct CommitArguments {
    /// Write a key. The first `=` ends the key.
    #[arg(long, value_name = "KEY=VALUE", value_parser = OsStringValueParser::new().try_map(parse_write))]
    pub put: Vec<Write>,
    /// Delete a key.
    #[arg(long, value_name = "KEY")]
    pub delete: Vec<ByteArgument>,
    /// Require a key to have a version.
    #[arg(long, value_name = "KEY=VERSION", value_parser = OsStringValueParser::new().try_map(parse_condition))]
    pub if_version: Vec<Condition>,
    /// Require a key to be absent.
    #[arg(long, value_name = "KEY")]
    pub if_absent: Vec<ByteArgument>,
    /// Require a lease to have a fencing token.
    #[arg(long, value_name = "NAME=TOKEN", value_parser = OsStringValueParser::new().try_map(parse_condition))]
    pub if_lease: Vec<Condition>,
}

#[derive(Subcommand)]
pub enum LeaseCommand {
    /// Take a free lease, and print its fencing token.
    Acquire {
        name: ByteArgument,
        #[command(flatten)]
        grant: GrantArguments,
    },
    /// Restart the lease's time to live. The token stays the same.
    Renew { name: ByteArgument, token: u64 },
    /// Pass the lease to another holder, and print the new token.
    HandOff {
        name: ByteArgument,
        token: u64,
        #[command(flatten)]
        grant: GrantArguments,
    },
    /// Free the lease.
    Release { name: ByteArgument, token: u64 },
    /// Print the lease's holder, token and time to live.
    Get { name: ByteArgument },
}

#[derive(Args)]
pub struct GrantArguments {
    /// The name of the new holder.
    #[arg(long)]
    pub holder: ByteArgument,
    /// The time after which the lease expires unless it is renewed.
    #[arg(long, default_value_t = 10_000)]
    pub ttl_ms: u64,
}

#[derive(Args)]
pub struct BenchArguments {
    /// The workload file.
    #[arg(long, value_name = "FILE")]
    pub workload: PathBuf,
    /// Commit attempts per second; the rest of the mix scales with it [default: the workload's].
    #[arg(long)]
    pub rate: Option<f64>,
    /// [default: the workload's]
    #[arg(long, value_name = "SECONDS")]
    pub duration: Option<f64>,
    /// The count of preloaded keys [default: the workload's].
    #[arg(long)]
    pub key_count: Option<u32>,
    /// [default: the workload's]
    #[arg(long)]
    pub seed: Option<u64>,
    /// A step of the fault schedule, such as `20:kill:leader:shard-0`. Repeat it for several
    /// [default: the workload's].
    #[arg(long, value_name = "SECONDS:ACTION:NODES")]
    pub fault: Vec<Fault>,
    /// The longest time for which a request waits to share a socket write [default: the workload's].
    #[arg(long, value_name = "MICROSECONDS")]
    pub max_coalescing_delay: Option<u32>,
    #[command(flatten)]
    pub options: bench::Options,
}

/// The bytes of an argument, which need not be UTF-8.
#[derive(Clone)]
pub struct ByteArgument(ByteString);

impl From<OsString> for ByteArgument {
    fn from(argument: OsString) -> Self {
        Self(argument.as_bytes().into())
    }
}

impl From<ByteArgument> for ByteString {
    fn from(argument: ByteArgument) -> Self {
        argument.0
    }
}

fn parse_write(argument: OsString) -> Result<Write, String> {
    let bytes = argument.as_bytes();
    let index = bytes
        .iter()
        .position(|&byte| byte == b'=')
        .ok_or("expected `=` after the key")?;
    Ok(Write {
        key: bytes[..index].into(),
        value: Some(bytes[index + 1..].into()),
    })
}

fn parse_condition(argument: OsString) -> Result<Condition, String> {
    let bytes = argument.as_bytes();
    let index = bytes
        .iter()
        .rposition(|&byte| byte == b'=')
        .ok_or("expected `=` before the number")?;
    let version = String::from_utf8_lossy(&bytes[index + 1..]);
    let version = version
        .parse()
        .map_err(|error| format!("{version:?} is not a version: {error}"))?;
    Ok(Condition {
        key: bytes[..index].into(),
        version: Some(version),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_that_starts_like_the_help_flag_is_no_success() {
        let get_exit_code = |line: &str| {
            let result = Arguments::try_parse_from(format!("metastore {line}").split(' '));
            result.err().map(|error| error.exit_code())
        };
        for line in [
            "put key -hQ3x",
            "put key -h",
            "get -hQ",
            "delete -hQ",
            "lease get -hQ",
        ] {
            assert_eq!(get_exit_code(line), Some(2), "{line}");
        }
        for line in ["-h", "--help", "put --help", "lease get --help"] {
            assert_eq!(get_exit_code(line), Some(0), "{line}");
        }
        assert_eq!(get_exit_code("put -- key -hQ3x"), None);
    }
}
