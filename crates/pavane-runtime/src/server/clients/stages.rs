//! Times the stages that a protocol names with `begin_stage`. It performs no I/O.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::histogram::Histogram;

/// One in this many requests is timed. It is prime, so that a client's cycle of requests is sampled evenly.
const SAMPLE_INTERVAL: u32 = 61;

/// The stages of one request.
pub(super) struct Trace {
    queue_duration: Duration,
    /// Each name once, in the order of its first start.
    durations: SmallVec<[(&'static str, Duration); 4]>,
    /// The running stage, as an index into `durations`. The first one starts with the request.
    stage_index: usize,
    start_time: Duration,
    stage_time: Duration,
    is_sample: bool,
}

impl Trace {
    fn end_stage(&mut self, now: Duration) {
        if let Some((_, duration)) = self.durations.get_mut(self.stage_index) {
            *duration += now - std::mem::replace(&mut self.stage_time, now);
        }
    }

    /// Returns the value of a `Server-Timing` header, for a request that has ended at `now`.
    pub fn format_header(&self, now: Duration) -> String {
        let total = ("total", now - self.start_time + self.queue_duration);
        let mut text = String::new();
        for (name, duration) in [
            &[("queue", self.queue_duration)],
            &self.durations[..],
            &[total],
        ]
        .concat()
        {
            let separator = if text.is_empty() { "" } else { ", " };
            let (name, duration_ms) = (format_stage(name), duration.as_secs_f64() * 1e3);
            _ = write!(text, "{separator}{name};dur={duration_ms:.3}");
        }
        text
    }
}

/// Returns `name` in a form that is both an HTTP token and the value of a label.
pub(in crate::server) fn format_stage(name: &str) -> String {
    match name {
        "" => "_".to_owned(),
        _ => name.replace(|c: char| !c.is_ascii_alphanumeric() && c != '-', "_"),
    }
}

#[derive(Default)]
pub(in crate::server) struct Stages {
    /// The requests until the next sample.
    countdown: u32,
    /// By token.
    traces: HashMap<u64, Trace>,
    /// By the index of the procedure, and the name of the stage.
    pub histograms: BTreeMap<(usize, &'static str), Histogram>,
}

impl Stages {
    /// Returns whether the next request is a sample for the histograms.
    #[inline]
    pub(super) fn draw_sample(&mut self) -> bool {
        self.countdown = self.countdown.checked_sub(1).unwrap_or(SAMPLE_INTERVAL - 1);
        self.countdown == SAMPLE_INTERVAL - 1
    }

    pub(super) fn begin_trace(
        &mut self,
        token: u64,
        is_sample: bool,
        queue_duration: Duration,
        now: Duration,
    ) {
        let trace = Trace {
            queue_duration,
            durations: SmallVec::new(),
            stage_index: 0,
            start_time: now,
            stage_time: now,
            is_sample,
        };
        self.traces.insert(token, trace);
    }

    pub fn begin_stage(&mut self, token: u64, name: &'static str, now: Duration) {
        let Some(trace) = self.traces.get_mut(&token) else {
            return;
        };
        trace.end_stage(now);
        let index = trace.durations.iter().position(|entry| entry.0 == name);
        trace.stage_index = index.unwrap_or(trace.durations.len());
        trace
            .durations
            .extend(index.is_none().then_some((name, Duration::ZERO)));
    }

    pub(super) fn end_trace(
        &mut self,
        token: u64,
        procedure_index: usize,
        now: Duration,
    ) -> Option<Trace> {
        let mut trace = self.traces.remove(&token)?;
        trace.end_stage(now);
        for &(name, duration) in trace.durations.iter().filter(|_| trace.is_sample) {
            let histogram = self.histograms.entry((procedure_index, name)).or_default();
            histogram.record_duration(duration);
        }
        Some(trace)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_stage_is_summed_and_first_stage_starts_with_the_request() {
        let (mut stages, ms) = (Stages::default(), Duration::from_millis);
        stages.begin_trace(7, true, ms(1), ms(10));
        for (name, time_ms) in [("send", 11), ("a \"b\"\r\n", 14), ("send", 16)] {
            stages.begin_stage(7, name, ms(time_ms));
            stages.begin_stage(8, "untraced", ms(time_ms));
        }
        assert_eq!(
            stages
                .end_trace(7, 0, ms(21))
                .unwrap()
                .format_header(ms(21)),
            "queue;dur=1.000, send;dur=9.000, a__b___;dur=2.000, total;dur=12.000"
        );
        assert_eq!(stages.histograms.len(), 2);
    }

    #[test]
    fn first_request_and_one_in_each_interval_are_samples() {
        let mut stages = Stages::default();
        let indices = (0..3 * SAMPLE_INTERVAL).filter(|_| stages.draw_sample());
        assert_eq!(
            Vec::from_iter(indices),
            [0, SAMPLE_INTERVAL, 2 * SAMPLE_INTERVAL]
        );
    }
}
