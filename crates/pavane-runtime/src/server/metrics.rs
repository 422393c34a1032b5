//! Counters and their Prometheus text form. Only the event loop touches them, so they are plain
//! integers: recording costs no atomic operation and no label lookup.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write};

use pavane_core::RefusalKind;

use super::Server;
use super::clients::stages::format_stage;
use crate::histogram::Histogram;
use crate::wire::WireVersions;

pub(super) const CONTENT_TYPE: &str = "text/plain; version=0.0.4";
const OUTCOMES: [&str; 7] = [
    "ok",
    "invalid",
    "expired",
    "overloaded",
    "unavailable",
    "unknown",
    "full",
];

#[derive(Default)]
pub(super) struct ProcedureMetrics {
    pub durations: Histogram,
    outcome_counts: [u64; OUTCOMES.len()],
}

impl ProcedureMetrics {
    #[inline]
    pub fn record_outcome(&mut self, refusal: Option<RefusalKind>) {
        let index = match refusal {
            None => 0,
            Some(RefusalKind::Invalid) => 1,
            Some(RefusalKind::Expired) => 2,
            Some(RefusalKind::Overloaded) => 3,
            Some(RefusalKind::Unavailable) => 4,
            Some(RefusalKind::Unknown) => 5,
            Some(RefusalKind::Full) => 6,
        };
        self.outcome_counts[index] += 1;
    }
}

#[derive(Default)]
pub(super) struct Metrics {
    pub sent_message_count: u64,
    pub received_message_count: u64,
    pub rejected_message_count: u64,
    pub rejected_connection_count: u64,
    pub probe_count: u64,
    pub leadership_change_count: u64,
    pub log_bytes: u64,
    /// The end of the write-ahead log when the node started.
    pub initial_log_offset: u64,
    pub sync_durations: Histogram,
    pub turn_durations: Histogram,
    pub queue_durations: Histogram,
    pub round_durations: Histogram,
}

#[derive(Default)]
struct Exposition {
    text: String,
    /// The names of the families so far, and of their histograms' series.
    names: BTreeSet<String>,
}

impl Exposition {
    fn add_family(&mut self, name: &str, kind: &str, help: &str) {
        self.names.insert(name.to_owned());
        if kind == "histogram" {
            (self.names)
                .extend(["bucket", "sum", "count"].map(|suffix| format!("{name}_{suffix}")));
        }
        _ = writeln!(
            self.text,
            "# HELP pavane_{name} {help}.\n# TYPE pavane_{name} {kind}"
        );
    }

    fn add_sample(&mut self, name: &str, labels: &[String], value: impl Display) {
        _ = match labels {
            [] => writeln!(self.text, "pavane_{name} {value}"),
            _ => writeln!(self.text, "pavane_{name}{{{}}} {value}", labels.join(",")),
        };
    }

    /// Follows all other families. A gauge whose name is taken, or is no metric name, becomes a label.
    fn add_role_gauges(&mut self, gauges: BTreeMap<&str, u64>) {
        const LABELED_FAMILY: &str = "role_gauge";
        const HELP: &str = "A gauge of the status";

        let (plain, labeled): (Vec<_>, Vec<_>) = gauges.into_iter().partition(|(name, _)| {
            name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_')
                && !["", LABELED_FAMILY].contains(name)
                && !self.names.contains(*name)
        });
        for (name, value) in plain {
            self.add_family(name, "gauge", HELP);
            self.add_sample(name, &[], value);
        }
        if !labeled.is_empty() {
            self.add_family(LABELED_FAMILY, "gauge", HELP);
        }
        for (name, value) in labeled {
            let name = (name.replace('\\', r"\\").replace('"', "\\\"")).replace('\n', r"\n");
            self.add_sample(LABELED_FAMILY, &[format!("name=\"{name}\"")], value);
        }
    }

    fn add_histogram(&mut self, name: &str, labels: &[String], histogram: &Histogram) {
        let mut total_count = 0;
        for (bound, count) in histogram.list_buckets() {
            total_count += count;
            let bound = bound.map_or("+Inf".to_owned(), |seconds| seconds.to_string());
            self.add_sample(
                &format!("{name}_bucket"),
                &[labels, &[format!("le=\"{bound}\"")]].concat(),
                total_count,
            );
        }
        self.add_sample(
            &format!("{name}_sum"),
            labels,
            histogram.get_total_seconds(),
        );
        self.add_sample(&format!("{name}_count"), labels, total_count);
    }
}

impl Server {
    /// Returns the gauges that both the status and the metrics have.
    pub(super) fn list_gauges(&self) -> BTreeMap<&'static str, u64> {
        let mut gauges = self.node.get_status().list_gauges();
        gauges.extend(
            self.shortage_monitor
                .iter()
                .flat_map(|monitor| monitor.list_gauges()),
        );
        gauges.extend(
            self.find_expiry_seconds()
                .map(|seconds| (crate::tls::EXPIRY_GAUGE, seconds)),
        );
        let lateness_ms = self.clients.lateness.lateness_ms;
        gauges.extend((lateness_ms > 0).then_some(("timer_lateness_ms", lateness_ms.into())));
        gauges
    }

    pub(super) fn format_metrics(&self) -> String {
        let (metrics, calls) = (&self.metrics, self.connections.call_counts);
        let (admission, limits) = (&self.clients.admission, &self.connections.limits);
        let mut output = Exposition::default();
        for (name, help, value) in [
            (
                "serving",
                "Whether the node serves",
                f64::from(self.is_serving()),
            ),
            (
                "leader",
                "Whether the node runs its group's replicated role",
                f64::from(self.leadership.is_some()),
            ),
            (
                "frames",
                "Frames in all roles",
                self.node.get_status().count_frames() as f64,
            ),
            (
                "pending_requests",
                "Client requests in progress",
                self.clients.get_pending_count() as f64,
            ),
            (
                "connections",
                "Open connections",
                self.connections.get_count() as f64,
            ),
            (
                "queued_requests",
                "Client requests that have not started",
                admission.get_queued_count() as f64,
            ),
            (
                "admission_window",
                "The limit on running client requests, each of which counts once more for every 2 KiB",
                admission.get_window() as f64,
            ),
            (
                "overloaded",
                "Whether the node sheds requests",
                f64::from(admission.get_shedding_count() > 0),
            ),
            (
                "overloaded_clients",
                "Clients whose requests are refused beyond their share",
                admission.get_shedding_count() as f64,
            ),
            (
                "client_input_bytes",
                "Bytes of incomplete requests",
                limits.input_bytes as f64,
            ),
            (
                "client_output_bytes",
                "Bytes of responses that clients have not read",
                limits.output_bytes as f64,
            ),
            (
                "wal_retained_bytes",
                "Bytes of the write-ahead log that compaction has not freed",
                (metrics.initial_log_offset + metrics.log_bytes)
                    .saturating_sub(self.node.get_status().get_retained_offset())
                    as f64,
            ),
            (
                "wal_deferred_bytes",
                "Bytes of the records that this follower delays while its disk is congested",
                self.storage.get_deferred_bytes() as f64,
            ),
            (
                "applied_index",
                "The last entry that the replicated role has applied",
                self.node
                    .get_port()
                    .map_or(0, |port| port.get_applied_index()) as f64,
            ),
            (
                "flush_interval_seconds",
                "The current pacing interval",
                self.connections.get_flush_interval().as_secs_f64(),
            ),
            (
                "machine_utilization",
                "The busy share of the processors, as a loaded node last measured it",
                self.connections.pacer.get_utilization(),
            ),
            (
                "lead_time_seconds",
                "How long before a leader's batch this node writes to it",
                self.connections.schedules.get_lead_time().as_secs_f64(),
            ),
        ] {
            output.add_family(name, "gauge", help);
            output.add_sample(name, &[], value);
        }
        for (name, help, value) in [
            (
                "messages_sent_total",
                "Messages sent, also to the node itself",
                metrics.sent_message_count,
            ),
            (
                "messages_received_total",
                "Messages received",
                metrics.received_message_count,
            ),
            (
                "messages_dropped_total",
                "Messages not sent because of a size limit",
                self.peers.dropped_packet_count,
            ),
            (
                "messages_rejected_total",
                "Received messages that were malformed or shed",
                metrics.rejected_message_count,
            ),
            (
                "connections_rejected_total",
                "Connections that violated the protocol",
                metrics.rejected_connection_count,
            ),
            (
                "connections_evicted_total",
                "Client connections that were ended at a limit or a timeout",
                limits.eviction_count,
            ),
            (
                "round_bypasses_total",
                "Late rounds that were sent to the surplus followers at once",
                self.connections.surplus.bypass_count,
            ),
            (
                "missed_batches_total",
                "Held writes that reached a leader after the batch that they were meant for",
                self.connections.schedules.miss_count,
            ),
            (
                "leader_probes_total",
                "Probes sent to find leaders",
                metrics.probe_count,
            ),
            (
                "leadership_changes_total",
                "Times that the node started or stopped leading",
                metrics.leadership_change_count,
            ),
            ("loop_turns_total", "Turns of the event loop", calls.waits),
            ("socket_reads_total", "Reads of sockets", calls.reads),
            (
                "socket_thread_reads_total",
                "Reads that an I/O thread made",
                calls.detached_reads,
            ),
            ("socket_writes_total", "Flushes of sockets", calls.writes),
            (
                "socket_thread_writes_total",
                "Flushes that the I/O threads made",
                calls.detached_writes,
            ),
            (
                "wal_bytes_total",
                "Bytes appended to the write-ahead log",
                metrics.log_bytes,
            ),
        ] {
            output.add_family(name, "counter", help);
            output.add_sample(name, &[], value);
        }
        for (name, help, histogram) in [
            (
                "wal_sync_seconds",
                "Time to write and sync one record",
                &metrics.sync_durations,
            ),
            (
                "queue_seconds",
                "Time for which a queued request waited to start",
                &metrics.queue_durations,
            ),
            (
                "round_seconds",
                "Time from taking a batch of the replicated role to its commit",
                &metrics.round_durations,
            ),
            (
                "turn_seconds",
                "Time from a wakeup of the event loop to its next wait",
                &metrics.turn_durations,
            ),
        ] {
            output.add_family(name, "histogram", help);
            output.add_histogram(name, &[], histogram);
        }

        output.add_family(
            "wire_connections",
            "gauge",
            "Connections by negotiated wire version",
        );
        for version in WireVersions::SUPPORTED.min..=WireVersions::SUPPORTED.max {
            let (peer_count, client_count) = self.connections.count_by_wire_version(version);
            for (kind, count) in [("peer", peer_count), ("client", client_count)] {
                let labels = [format!("kind=\"{kind}\""), format!("version=\"{version}\"")];
                output.add_sample("wire_connections", &labels, count);
            }
        }

        let list_procedures = || {
            self.clients.procedures.iter().map(|procedure| {
                (
                    format!("procedure=\"{}\"", procedure.info.name),
                    &procedure.metrics,
                )
            })
        };
        output.add_family("requests_total", "counter", "Answered client requests");
        for (label, metrics) in list_procedures() {
            for (outcome, count) in OUTCOMES.iter().zip(metrics.outcome_counts) {
                output.add_sample(
                    "requests_total",
                    &[label.clone(), format!("outcome=\"{outcome}\"")],
                    count,
                );
            }
        }
        output.add_family(
            "request_seconds",
            "histogram",
            "Time from the start of a request to its result",
        );
        for (label, metrics) in list_procedures() {
            output.add_histogram("request_seconds", &[label], &metrics.durations);
        }
        output.add_family(
            "stage_seconds",
            "histogram",
            "Time of a sampled request in one stage",
        );
        for (&(index, stage), histogram) in &self.clients.stages.histograms {
            let labels = [
                format!("procedure=\"{}\"", self.clients.procedures[index].info.name),
                format!("stage=\"{}\"", format_stage(stage)),
            ];
            output.add_histogram("stage_seconds", &labels, histogram);
        }
        output.add_family(
            "hold_seconds",
            "histogram",
            "Time for which pacing held the first output of a write",
        );
        for (kind, histogram) in ["client", "peer"]
            .iter()
            .zip(&self.connections.hold_durations)
        {
            output.add_histogram("hold_seconds", &[format!("kind=\"{kind}\"")], histogram);
        }
        output.add_role_gauges(self.list_gauges());
        output.text.trim_end().to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gauge_with_a_taken_or_invalid_name_becomes_a_label() {
        for (name, expected) in [
            ("sold_seats", "pavane_sold_seats 42"),
            ("connections", r#"pavane_role_gauge{name="connections"} 42"#),
            (
                "turn_seconds_sum",
                r#"pavane_role_gauge{name="turn_seconds_sum"} 42"#,
            ),
            ("role_gauge", r#"pavane_role_gauge{name="role_gauge"} 42"#),
            (
                "queue-length",
                r#"pavane_role_gauge{name="queue-length"} 42"#,
            ),
            ("a\"\\\nb", r#"pavane_role_gauge{name="a\"\\\nb"} 42"#),
        ] {
            let mut output = Exposition::default();
            output.add_family("connections", "gauge", "Help");
            output.add_family("turn_seconds", "histogram", "Help");
            output.add_role_gauges([(name, 42)].into());
            assert_eq!(output.text.lines().last(), Some(expected));
        }
    }
}
