//! Summarizes the nodes that are slower than their peers.
//!
//! A role reports that with a pair of gauges, `slow_METRIC` and `peer_METRIC`. A node without a group has
//! no such peers, so its timer lateness is compared here with that of the median node of its kind.

use std::collections::BTreeMap;

use super::NodeReport;
use crate::cluster::summarize_items;

/// Formats `value` in the unit with which the name of `metric` ends. Returns the rest of that name too.
fn format_value(metric: &str, value: u64) -> (&str, String) {
    match metric.rsplit_once('_') {
        Some((name, "us")) => (name, format!("{:.1} ms", value as f64 / 1e3)),
        Some((name, "permille")) => (name, format!("{:.1}%", value as f64 / 10.0)),
        _ => (metric, value.to_string()),
    }
}

/// Returns the gauges that describe `lateness_ms` as slow, by the rule with which clients leave a node.
fn compare_lateness(lateness_ms: u64, median_ms: u64) -> Option<[(String, u64); 2]> {
    (lateness_ms >= 2 * median_ms + 8).then(|| {
        [("slow", lateness_ms), ("peer", median_ms)]
            .map(|(prefix, value_ms)| (format!("{prefix}_timer_lateness_us"), value_ms * 1000))
    })
}

/// Returns one line for each machine and metric, with the highest value among its nodes.
pub fn describe_slow_machines(reports: &[NodeReport]) -> Vec<String> {
    let get_lateness_ms =
        |report: &NodeReport| report.gauges.get("timer_lateness_ms").copied().unwrap_or(0);
    let mut values_by_kind = BTreeMap::<_, Vec<_>>::new();
    for report in reports.iter().filter(|report| report.has_answered()) {
        values_by_kind
            .entry(&report.kind)
            .or_default()
            .push(get_lateness_ms(report));
    }
    values_by_kind
        .values_mut()
        .for_each(|values| values.sort_unstable());
    let gauges = Vec::from_iter(reports.iter().map(|report| {
        let values = values_by_kind
            .get(&report.kind)
            .filter(|_| report.group.is_none());
        let median_ms = values.map(|values| values[(values.len() - 1) / 2]);
        let evidence =
            median_ms.and_then(|median_ms| compare_lateness(get_lateness_ms(report), median_ms));
        BTreeMap::from_iter(
            (report.gauges.clone().into_iter()).chain(evidence.into_iter().flatten()),
        )
    }));
    let nodes = reports.iter().zip(&gauges);
    describe_nodes(nodes.map(|(report, gauges)| (&*report.name, report.machine.as_deref(), gauges)))
}

fn describe_nodes<'a>(
    nodes: impl Iterator<Item = (&'a str, Option<&'a str>, &'a BTreeMap<String, u64>)>,
) -> Vec<String> {
    let mut findings = BTreeMap::<_, ((u64, u64), Vec<String>)>::new();
    for (name, machine, gauges) in nodes {
        let subject = machine.map_or(("node", name), |machine| ("machine", machine));
        for (gauge, &value) in gauges {
            if let Some(metric) = gauge.strip_prefix("slow_")
                && let Some(&peer_value) = gauges.get(&format!("peer_{metric}"))
            {
                let (values, names) = findings.entry((subject, metric)).or_default();
                *values = (value, peer_value).max(*values);
                names.push(name.to_owned());
            }
        }
    }
    let lines = findings
        .into_iter()
        .map(|(((noun, subject), metric), (values, names))| {
            let (name, value) = format_value(metric, values.0);
            format!(
                "{noun} {subject} is slow: its {} is {value} against {} at the peers of {}",
                name.replace('_', " "),
                format_value(metric, values.1).1,
                summarize_items(names.into_iter(), ", "),
            )
        });
    lines.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_is_named_once_for_each_metric_with_its_worst_value() {
        let create_gauges = |metric: &str, value| {
            let gauges = [
                (format!("slow_{metric}"), value),
                (format!("peer_{metric}"), 200),
            ];
            BTreeMap::from_iter(gauges.into_iter().chain([("slow_calls".to_owned(), 1)]))
        };
        let nodes = [
            ("a", create_gauges("round_trip_us", 12_000)),
            ("b", create_gauges("round_trip_us", 24_000)),
            ("c", create_gauges("steal_permille", 690)),
        ];
        assert_eq!(
            describe_nodes(
                nodes
                    .iter()
                    .map(|(name, gauges)| (*name, Some("m1"), gauges))
            ),
            [
                "machine m1 is slow: its round trip is 24.0 ms against 0.2 ms at the peers of a, b",
                "machine m1 is slow: its steal is 69.0% against 20.0% at the peers of c"
            ]
        );
    }
}
