//! The workload file, and the keys, values and distributions that it describes.
//!
//! `docs/reference/load-generator.md` is the reference for the file's fields.

mod fault;
mod keys;
mod validation;
mod value;
mod zipf;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;

pub use fault::{Fault, FaultAction};
pub use keys::KeySpace;
pub(crate) use keys::{parse_digits, write_digits};
pub(crate) use value::mix_bits;
pub use value::{LengthTable, Nonce, append_value, verify_value};
pub use zipf::{Ranking, ZipfSampler};

/// The traffic that `metastore bench` offers.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub format_version: u32,
    #[serde(default)]
    pub seed: u64,
    /// Commit attempts per second.
    pub rate: f64,
    pub duration_seconds: f64,
    /// The idle time after a preload, in which the disks work off its writes.
    #[serde(default)]
    pub settle_seconds: u32,
    /// The readers of the global log, including the one that verification needs.
    #[serde(default = "get_one")]
    pub log_reader_count: NonZeroU32,
    #[serde(default)]
    pub clients: Clients,
    pub keys: KeyShape,
    pub values: ValueSizes,
    pub distributions: BTreeMap<String, Distribution>,
    pub operations: Vec<Operation>,
    pub bursts: Option<Bursts>,
    pub leases: Option<Leases>,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

fn get_one() -> NonZeroU32 {
    NonZeroU32::MIN
}

/// The simulated clients and their connections.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    pub count: u32,
    pub connection_count: u32,
    /// A request without an answer by then has infinite latency.
    pub request_timeout_ms: u32,
    /// A connection with requests and no response for this long is reopened.
    pub silence_timeout_ms: u32,
    /// Socket writes per second, over all connections, above which requests are coalesced.
    pub coalescing_threshold: u32,
    /// The longest time for which coalescing delays a request.
    pub max_coalescing_delay_us: u32,
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            count: 64,
            connection_count: 8,
            request_timeout_ms: 10_000,
            // Longer than a failover, during which every gateway is silent.
            silence_timeout_ms: 3_000,
            coalescing_threshold: 20_000,
            max_coalescing_delay_us: 4_000,
        }
    }
}

/// How many keys exist, and what they look like.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyShape {
    /// The preloaded keys.
    pub count: u32,
    /// Further keys that start absent, for `create` operations.
    pub spare_count: u32,
    pub prefix: String,
    /// Shorter keys are padded to this length.
    pub min_bytes: usize,
    /// This many consecutive keys share a prefix and a shard.
    pub group_size: u32,
    /// Whether all bytes after the prefix are pseudorandom, so that keys are created in no order.
    pub is_random: bool,
}

impl Default for KeyShape {
    fn default() -> Self {
        Self {
            count: 0,
            spare_count: 0,
            prefix: "bench/".into(),
            min_bytes: 0,
            group_size: 1,
            is_random: false,
        }
    }
}

/// A truncated exponential distribution of value lengths.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValueSizes {
    pub min_bytes: u32,
    pub max_bytes: u32,
    pub mean_bytes: Option<f64>,
}

impl ValueSizes {
    /// Without `mean_bytes` the distribution is uniform.
    pub fn get_mean_bytes(&self) -> f64 {
        self.mean_bytes
            .unwrap_or(f64::from(self.min_bytes).midpoint(self.max_bytes.into()))
    }
}

/// How operations choose keys. Each distribution ranks the keys independently.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Distribution {
    /// 0 is uniform.
    pub zipf_exponent: f64,
    /// How often the ranking and the hot shard change; by default never.
    pub ranking_interval_seconds: Option<f64>,
    /// The fraction of keys that are drawn from one shard.
    #[serde(default)]
    pub hot_shard_fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    /// An unconditional write.
    Put,
    /// A write conditional on the last known version of each key.
    CompareAndSet,
    /// A write of a deleted or spare key, conditional on its absence.
    Create,
    Delete,
    /// A write conditional on the last known token of a lease.
    FencedWrite,
    Read,
    /// A prefix scan of one key group.
    Scan,
}

impl OperationKind {
    pub fn is_commit(self) -> bool {
        !matches!(self, Self::Read | Self::Scan)
    }
}

/// Where the keys of one request lie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Each on another shard, as far as the cluster has shards.
    #[default]
    DistinctShards,
    /// In one key group.
    Group,
}

/// One line of the operation mix, and of the report.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operation {
    pub name: String,
    pub kind: OperationKind,
    /// Relative to the other operations. The commits' weights together make up the rate.
    pub weight: f64,
    pub distribution: String,
    #[serde(default = "get_one")]
    pub key_count: NonZeroU32,
    #[serde(default)]
    pub placement: Placement,
    /// Leaves the operation out of the overall commit percentiles.
    #[serde(default)]
    pub has_own_percentiles: bool,
}

/// Multiplies the rate by `rate_factor` for the last `duration_seconds` of each interval.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub interval_seconds: f64,
    pub duration_seconds: f64,
    pub rate_factor: f64,
}

/// Leases that the cluster's storage nodes hold during the run.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leases {
    pub count: NonZeroU32,
    pub ttl_ms: u64,
    pub handoff_interval_ms: Option<u64>,
}

fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the workload {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Replaces the fields of `base` that `overrides` has. Tables are merged, and arrays replaced.
fn merge_tables(base: &mut toml::Table, overrides: toml::Table) {
    for (name, value) in overrides {
        match (base.get_mut(&name), value) {
            (Some(toml::Value::Table(base)), toml::Value::Table(table)) => {
                merge_tables(base, table)
            }
            (_, value) => drop(base.insert(name, value)),
        }
    }
}

impl Workload {
    /// Reads and validates a workload file. It takes omitted fields from the file that `base` names.
    pub fn load(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let parse_text = || {
            let mut overrides: toml::Table = text.parse()?;
            let Some(base_name) = overrides.remove("base") else {
                return Self::parse(&text);
            };
            let base_name = base_name.as_str().context("`base` must be a file name")?;
            let mut table: toml::Table = read_text(&path.with_file_name(base_name))?
                .parse()
                .with_context(|| format!("the base {base_name} is invalid"))?;
            ensure!(
                !table.contains_key("base"),
                "the base {base_name} must not have a `base` itself"
            );
            merge_tables(&mut table, overrides);
            table.try_into::<Self>()?.validate_with_lines(&text)
        };
        parse_text().map_err(|error| anyhow!("{}: {error:#}", path.display()))
    }

    /// Parses and validates the text of a workload file without `base`. An error names its line.
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        toml::from_str::<Self>(text)?.validate_with_lines(text)
    }

    fn validate_with_lines(self, text: &str) -> Result<Self> {
        self.validate()
            .map_err(|error| anyhow!("line {}: {error}", error.find_line(text)))?;
        Ok(self)
    }

    /// Keeps the share of one of `process_count` processes: of the rate, clients and connections.
    pub fn divide_load(&mut self, process_count: NonZeroU32) {
        self.rate /= f64::from(process_count.get());
        let clients = &mut self.clients;
        for count in [
            &mut clients.count,
            &mut clients.connection_count,
            &mut clients.coalescing_threshold,
        ] {
            *count = count.div_ceil(process_count.get());
        }
    }

    /// The count of all requests per commit attempt.
    pub fn compute_requests_per_commit(&self) -> f64 {
        let weights = self
            .operations
            .iter()
            .map(|operation| (operation.kind.is_commit(), operation.weight));
        let commit_weight: f64 = weights
            .clone()
            .filter(|(is_commit, _)| *is_commit)
            .map(|(_, weight)| weight)
            .sum();
        // A mix without commits applies the rate to its reads.
        if commit_weight == 0.0 {
            1.0
        } else {
            weights.map(|(_, weight)| weight).sum::<f64>() / commit_weight
        }
    }
}
