//! `pavane cluster status`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::broken_links::describe_broken_links;
use super::{NodeReport, NodeState};
use crate::cluster::fleet::{ControllerReport, query_controller};
use crate::cluster::start::wait_for_cluster;
use crate::cluster::survey::ClusterStatus;
use crate::cluster::{Cluster, DirectoryArgument};
use crate::output::{format_count, print_json, print_line, print_table};

/// The exit codes of `status --check`.
#[derive(Clone, Copy)]
pub enum Health {
    Healthy = 0,
    Unavailable = 1,
    Degraded = 3,
}

/// A cluster serves while each group has a leader or needs none, and a node of each group and of each other kind serves.
fn is_available(reports: &[NodeReport]) -> bool {
    let mut serving_units = BTreeMap::<_, bool>::new();
    for report in reports.iter().filter(|report| !report.is_removed()) {
        *serving_units
            .entry((&report.kind, &report.group))
            .or_default() |= report.state == NodeState::Serving && report.is_leader != Some(false);
    }
    serving_units.into_values().all(|is_serving| is_serving)
}

/// With `wait_timeout`, it first waits until all nodes serve.
pub fn run_status(
    directory: &DirectoryArgument,
    as_json: bool,
    wait_timeout: Option<Duration>,
) -> Result<Health> {
    let controller = query_controller(&directory.resolve_directory()?)?;
    let mut cluster = directory.open_cluster()?;
    let mut survey = ClusterStatus::run(&mut cluster)?;
    if let Some(timeout) = wait_timeout.filter(|_| !survey.list_problems().is_empty()) {
        wait_for_cluster(&mut cluster, timeout)?;
        survey = ClusterStatus::run(&mut cluster)?;
        survey.verify_uniformity()?;
    }
    let has_problem = !survey.list_problems().is_empty()
        || controller
            .as_ref()
            .is_some_and(|report| !report.problems.is_empty());
    let health = match (is_available(&survey.reports), has_problem) {
        (false, _) => Health::Unavailable,
        (true, true) => Health::Degraded,
        (true, false) => Health::Healthy,
    };
    print_status(&cluster, survey, controller, as_json).map(|()| health)
}

fn format_row(report: &NodeReport) -> [String; 6] {
    let replica_state = match (report.is_leader, report.is_voting) {
        (Some(true), _) => "leader",
        (_, Some(true)) if report.is_witness() => "witness",
        (_, Some(true)) => "follower",
        (_, Some(false)) => "not voting",
        (_, None) => "-",
    };
    [
        report.name.clone(),
        report.format_state(),
        replica_state.to_owned(),
        report.pid.map_or("-".to_owned(), |pid| pid.to_string()),
        report.http_address.clone(),
        report.machine.clone().unwrap_or_else(|| "-".to_owned()),
    ]
}

/// Returns the number of groups that each machine with a replica leads.
fn count_leaders(reports: &[NodeReport]) -> BTreeMap<&str, usize> {
    let mut counts = BTreeMap::new();
    for report in reports {
        if let (Some(machine), Some(is_leader)) = (report.machine.as_deref(), report.is_leader) {
            *counts.entry(machine).or_default() += usize::from(is_leader);
        }
    }
    counts
}

fn print_status(
    cluster: &Cluster,
    survey: ClusterStatus,
    controller: Option<ControllerReport>,
    as_json: bool,
) -> Result<()> {
    #[derive(Serialize)]
    struct ClusterReport<'a> {
        is_serving: bool,
        problems: &'a [String],
        broken_links: &'a [String],
        slow_machines: &'a [String],
        nodes: &'a [NodeReport],
        leaders_by_machine: BTreeMap<&'a str, usize>,
        #[serde(skip_serializing_if = "Option::is_none")]
        controller: Option<ControllerReport>,
    }

    let pending_version = crate::cluster::finalize::describe_pending_version(&survey);
    let (problems, mut reports) = (survey.list_problems(), survey.reports);
    reports.retain(|report| !report.is_removed());
    let leaders_by_machine = count_leaders(&reports);
    let broken_links = describe_broken_links(&reports);
    let slow_machines = super::slow_machines::describe_slow_machines(&reports);
    if as_json {
        return print_json(&ClusterReport {
            is_serving: problems.is_empty(),
            problems: &problems,
            broken_links: &broken_links,
            slow_machines: &slow_machines,
            nodes: &reports,
            leaders_by_machine,
            controller,
        });
    }
    let mut rows =
        vec![["NODE", "STATE", "REPLICA", "PID", "ADDRESS", "MACHINE"].map(String::from)];
    rows.extend(reports.iter().map(format_row));
    print_table(&rows)?;
    if leaders_by_machine.len() > 1 {
        let counts = leaders_by_machine
            .iter()
            .map(|(machine, count)| format!("{machine} {count}"));
        print_line(format_args!(
            "\nleaders by machine: {}",
            Vec::from_iter(counts).join(", ")
        ))?;
    }
    let serving_count = reports
        .iter()
        .filter(|report| report.state == NodeState::Serving)
        .count();
    print_line(format_args!(
        "\n{serving_count} of {} serving",
        format_count(reports.len(), "node")
    ))?;
    if reports
        .iter()
        .any(|report| report.state != NodeState::Stopped)
        && controller.as_ref().is_none_or(|report| !report.is_down)
    {
        problems.iter().try_for_each(print_line)?;
    }
    crate::cluster::removal::print_leaving_groups(&cluster.manifest)?;
    controller.map_or(Ok(()), |report| report.print_summary())?;
    broken_links
        .iter()
        .chain(&slow_machines)
        .chain(&pending_version)
        .try_for_each(print_line)?;
    crate::cluster::certificates::describe_expiry(cluster, &reports).map_or(Ok(()), print_line)?;
    for report in &reports {
        for resource in ["memory", "disk"] {
            if report.gauges.contains_key(&format!("{resource}_shortage")) {
                print_line(format_args!(
                    "node {} is short of {resource}, so its group may refuse to grow",
                    report.name
                ))?;
            }
        }
        for instance in &report.suspended_instances {
            print_line(crate::cluster::resolve::describe_suspension(
                &reports, report, instance,
            ))?;
        }
    }
    list_stuck_instances(&reports, problems.is_empty())
        .iter()
        .try_for_each(print_line)
}

/// In a serving cluster, frames are left out if no node that started their procedure is stuck in it:
/// they are what an ended instance left behind.
pub(super) fn list_stuck_instances(reports: &[NodeReport], is_serving: bool) -> Vec<String> {
    let instances = reports.iter().flat_map(|report| {
        let instances = report.stuck_instances.iter();
        instances.map(|instance| (&report.name, instance))
    });
    let stuck_procedures: BTreeSet<_> = (instances.clone())
        .filter(|(_, instance)| !instance.may_be_orphaned)
        .map(|(_, instance)| &instance.procedure)
        .collect();
    instances
        .filter(|(_, instance)| !is_serving || stuck_procedures.contains(&instance.procedure))
        .map(|(name, instance)| {
            format!(
                "node {name} has {} of {} at {}, waiting for {}",
                format_count(instance.count, "stuck instance"),
                instance.procedure,
                instance.location,
                instance.waits_for
            )
        })
        .collect()
}
