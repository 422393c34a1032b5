//! The rules on a workload's values that its types do not express.

use std::fmt::Display;
use std::ops::RangeInclusive;

use metastore_api::limits::{MAX_COMMIT_BYTES, MAX_KEY_BYTES, MAX_KEY_COUNT, MAX_VALUE_BYTES};

use super::value::MIN_VALUE_BYTES;
use super::{KeySpace, Operation, OperationKind, Placement, Workload};

const FORMAT_VERSION: u32 = 1;
const MAX_SECONDS: f64 = 1e6;
const MAX_TOTAL_KEY_COUNT: u32 = 2_000_000_000;

/// A field with an invalid value.
#[derive(Debug, thiserror::Error)]
#[error("`{path}` {requirement}")]
pub struct FieldError {
    /// Table keys and array indices, separated by dots.
    path: String,
    requirement: String,
}

impl FieldError {
    /// Returns the line of the field in `text`, or of its closest enclosing table if it is omitted.
    pub(super) fn find_line(&self, text: &str) -> usize {
        pavane::runtime::config::find_toml_line(text, &self.path)
    }
}

fn require(path: impl Display, is_met: bool, requirement: impl Display) -> Result<(), FieldError> {
    if is_met {
        Ok(())
    } else {
        Err(FieldError {
            path: path.to_string(),
            requirement: requirement.to_string(),
        })
    }
}

fn require_range<T: PartialOrd + Display>(
    path: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), FieldError> {
    require(
        path,
        range.contains(&value),
        format!(
            "is {value}, but must be from {} to {}",
            range.start(),
            range.end()
        ),
    )
}

impl Workload {
    /// Checks the fields' values. [`Self::parse`] calls it; call it again after changing a field.
    pub fn validate(&self) -> Result<(), FieldError> {
        require(
            "format_version",
            self.format_version == FORMAT_VERSION,
            format!("must be {FORMAT_VERSION}"),
        )?;
        require_range("rate", self.rate, 0.001..=1e8)?;
        require_range(
            "duration_seconds",
            self.duration_seconds,
            0.001..=MAX_SECONDS,
        )?;
        require_range("log_reader_count", self.log_reader_count.get(), 1..=1_000)?;
        require_range("clients.count", self.clients.count, 1..=10_000_000)?;
        require_range(
            "clients.connection_count",
            self.clients.connection_count,
            1..=self.clients.count,
        )?;
        require_range(
            "clients.request_timeout_ms",
            self.clients.request_timeout_ms,
            1..=600_000,
        )?;
        require_range(
            "clients.silence_timeout_ms",
            self.clients.silence_timeout_ms,
            10..=600_000,
        )?;
        self.validate_data()?;
        for (name, distribution) in &self.distributions {
            let path = format!("distributions.{name}");
            require_range(
                format!("{path}.zipf_exponent"),
                distribution.zipf_exponent,
                0.0..=10.0,
            )?;
            require_range(
                format!("{path}.hot_shard_fraction"),
                distribution.hot_shard_fraction,
                0.0..=1.0,
            )?;
            let interval = distribution.ranking_interval_seconds.unwrap_or(MAX_SECONDS);
            require_range(
                format!("{path}.ranking_interval_seconds"),
                interval,
                0.001..=MAX_SECONDS,
            )?;
        }
        for (index, operation) in self.operations.iter().enumerate() {
            self.validate_operation(index, operation)?;
        }
        require(
            "operations",
            self.operations
                .iter()
                .any(|operation| operation.weight > 0.0),
            "needs an operation with a positive weight",
        )?;
        if let Some(bursts) = self.bursts {
            require_range(
                "bursts.interval_seconds",
                bursts.interval_seconds,
                0.001..=MAX_SECONDS,
            )?;
            require_range(
                "bursts.duration_seconds",
                bursts.duration_seconds,
                0.0..=bursts.interval_seconds,
            )?;
            require_range("bursts.rate_factor", bursts.rate_factor, 0.001..=1_000.0)?;
        }
        if let Some(leases) = &self.leases {
            require_range("leases.count", leases.count.get(), 1..=10_000_000)?;
        }
        let mut previous_seconds = 0.0;
        for (index, fault) in self.faults.iter().enumerate() {
            require_range(
                format!("faults.{index}.at_seconds"),
                fault.at_seconds,
                previous_seconds..=MAX_SECONDS,
            )?;
            previous_seconds = fault.at_seconds;
        }
        Ok(())
    }

    fn validate_data(&self) -> Result<(), FieldError> {
        let (keys, values) = (&self.keys, &self.values);
        require_range("keys.count", keys.count, 1..=MAX_TOTAL_KEY_COUNT)?;
        require_range(
            "keys.spare_count",
            keys.spare_count,
            0..=MAX_TOTAL_KEY_COUNT - keys.count,
        )?;
        require_range("keys.group_size", keys.group_size, 1..=MAX_KEY_COUNT as u32)?;
        require(
            "keys.is_random",
            !keys.is_random || keys.group_size == 1,
            "needs a `group_size` of 1",
        )?;
        require_range("keys.min_bytes", keys.min_bytes, 0..=MAX_KEY_BYTES)?;
        require(
            "keys.prefix",
            !keys.prefix.contains(['{', '}', '!']),
            "must not contain `{`, `}` or `!`",
        )?;
        let key_length = KeySpace::new(keys).get_key_length();
        require(
            "keys.prefix",
            key_length <= MAX_KEY_BYTES,
            format!("makes keys longer than {MAX_KEY_BYTES} bytes"),
        )?;
        require_range(
            "values.min_bytes",
            values.min_bytes,
            MIN_VALUE_BYTES as u32..=MAX_VALUE_BYTES as u32,
        )?;
        require_range(
            "values.max_bytes",
            values.max_bytes,
            values.min_bytes..=MAX_VALUE_BYTES as u32,
        )?;
        require_range(
            "values.mean_bytes",
            values.get_mean_bytes(),
            values.min_bytes.into()..=values.max_bytes.into(),
        )
    }

    fn validate_operation(&self, index: usize, operation: &Operation) -> Result<(), FieldError> {
        let path = |field: &str| format!("operations.{index}.{field}");
        let is_unique = self.operations[..index]
            .iter()
            .all(|other| other.name != operation.name);
        require(
            path("name"),
            is_unique,
            format!("repeats {:?}", operation.name),
        )?;
        require_range(path("weight"), operation.weight, 0.0..=1e9)?;
        let names: Vec<_> = self.distributions.keys().collect();
        require(
            path("distribution"),
            names.contains(&&operation.distribution),
            format!(
                "is {:?}, but must be one of {names:?}",
                operation.distribution
            ),
        )?;
        let write_bytes =
            KeySpace::new(&self.keys).get_key_length() * 2 + self.values.max_bytes as usize;
        let max_key_count = match (operation.kind, operation.placement) {
            (OperationKind::Create | OperationKind::Scan, _) => 1,
            (_, Placement::Group) => self.keys.group_size,
            (_, Placement::DistinctShards) => self.keys.count,
        };
        let max_key_count =
            max_key_count.min(MAX_KEY_COUNT.min(MAX_COMMIT_BYTES / write_bytes) as u32);
        require_range(
            path("key_count"),
            operation.key_count.get(),
            1..=max_key_count,
        )?;
        require(
            path("kind"),
            operation.kind != OperationKind::FencedWrite || self.leases.is_some(),
            "needs a `[leases]` table",
        )?;
        require(
            path("kind"),
            operation.kind != OperationKind::Create || self.keys.spare_count > 0,
            "needs a positive `keys.spare_count`",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUT_WORKLOAD: &str = include_str!("../../../../protocols/metastore/workloads/put.toml");

    #[test]
    fn shipped_workloads_are_valid() {
        let directory = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../protocols/metastore/workloads"
        );
        let paths: Vec<_> = std::fs::read_dir(directory)
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .collect();
        assert!(paths.len() >= 3);
        for path in paths {
            Workload::load(&path).unwrap();
        }
    }

    #[test]
    fn derived_workload_replaces_only_its_own_fields() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("put.toml"), PUT_WORKLOAD).unwrap();
        let load_derived = |fields: &str| {
            let path = directory.path().join("derived.toml");
            std::fs::write(&path, format!("base = 'put.toml'\n{fields}")).unwrap();
            Workload::load(&path)
        };
        let values = load_derived("values.max_bytes = 300").unwrap().values;
        assert_eq!((values.min_bytes, values.max_bytes), (256, 300));
        for (fields, cause) in [
            ("values.max_bytes = 3", "line 2: `values.max_bytes` is 3"),
            ("raet = 3", "unknown field `raet`"),
        ] {
            let message = load_derived(fields).unwrap_err().to_string();
            assert!(message.contains(cause), "{message}");
        }
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        Workload::parse(&format!("\u{feff}{}", PUT_WORKLOAD.replace('\n', "\r\n"))).unwrap();
    }

    #[test]
    fn error_names_the_line_and_the_cause() {
        for (original, replacement, cause) in [
            (
                "format_version = 1",
                "format_version = 2",
                "`format_version` must be 1",
            ),
            (
                "max_bytes = 256",
                "max_bytes = 100",
                "`values.max_bytes` is 100, but must be from 256",
            ),
            ("weight = 1", "weight = nan", "`operations.0.weight` is NaN"),
            ("distribution = \"", "distribution = \"x", "must be one of"),
            ("weight = 1", "wieght = 1", "unknown field `wieght`"),
            (
                "kind = \"put\"",
                "kind = \"fenced_write\"",
                "needs a `[leases]` table",
            ),
        ] {
            let line = PUT_WORKLOAD
                .lines()
                .position(|line| line.starts_with(original))
                .unwrap()
                + 1;
            let message = Workload::parse(&PUT_WORKLOAD.replace(original, replacement))
                .unwrap_err()
                .to_string();
            assert!(
                message.contains(&format!("line {line}")) && message.contains(cause),
                "{message}"
            );
        }
    }
}
