//! Combines the JSON reports of the processes of one measurement.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::report::{Environment, Report};
use super::statistics::Statistics;
use super::verification::Verification;

const FORMAT_VERSION: u32 = 1;

/// The histograms and counts of one of several processes. Unlike percentiles, they can be added.
#[derive(Deserialize, Serialize)]
pub struct Share {
    format_version: u32,
    process_index: u32,
    process_count: u32,
    statistics: Statistics,
}

impl Share {
    pub fn new(process_index: u32, process_count: u32, statistics: Statistics) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            process_index,
            process_count,
            statistics,
        }
    }
}

fn load_report(path: &Path) -> Result<(Share, Verification, Environment)> {
    #[derive(Deserialize)]
    struct Fields {
        share: Option<Share>,
    }
    let text = std::fs::read(path)?;
    let share = serde_json::from_slice::<Fields>(&text)?.share;
    let share =
        share.context("it is not from `metastore bench --json` with --process-count above 1")?;
    let version = share.format_version;
    ensure!(
        version == FORMAT_VERSION,
        "its format_version is {version}, not {FORMAT_VERSION}"
    );
    let statistics = &share.statistics;
    ensure!(statistics.shard_count > 0, "its shard_count is 0");
    Ok((
        share,
        serde_json::from_slice(&text)?,
        serde_json::from_slice(&text)?,
    ))
}

/// Returns the report of the whole measurement. `paths` must have one report of each process.
pub fn pool_reports(paths: &[PathBuf]) -> Result<Report> {
    let reports = paths.iter().map(|path| {
        load_report(path).with_context(|| format!("cannot use the report {}", path.display()))
    });
    let mut reports = reports.collect::<Result<Vec<_>>>()?;
    reports.sort_by_key(|(share, ..)| share.process_index);
    let indices: Vec<_> = reports
        .iter()
        .map(|(share, ..)| share.process_index)
        .collect();
    let mut reports = reports.into_iter();
    let (mut total, mut verification, mut environment) =
        reports.next().context("no report is named")?;
    let process_count = total.process_count;
    ensure!(
        indices.iter().copied().eq(0..process_count),
        "--process-count was {process_count}, but the reports have the process indices {indices:?}"
    );
    for (share, other_verification, other_environment) in reports {
        ensure!(
            share.process_count == process_count
                && share.statistics.has_settings_of(&total.statistics),
            "processes 0 and {} differ in their workload, duration, timeline interval or process count",
            share.process_index
        );
        total.statistics.rate += share.statistics.rate;
        total.statistics.merge(share.statistics);
        verification.merge(other_verification);
        environment.merge(other_environment);
    }
    Ok(Report::new(total.statistics, verification, environment))
}
