//! Summarizes the replicas that are slower than their peers.
//!
//! A role reports that with a pair of gauges, `slow_METRIC` and `peer_METRIC`.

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

/// Returns one line for each machine and metric, with the highest value among its nodes.
pub fn describe_slow_machines(reports: &[NodeReport]) -> Vec<String> {
    let nodes = reports.iter();
    describe_nodes(nodes.map(|report| (&*report.name, report.machine.as_deref(), &report.gauges)))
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
