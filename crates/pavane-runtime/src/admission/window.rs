//! The limit on the cost of running requests: the peak rate of completions times a target latency.
//!
//! By Little's law it binds only while the latency exceeds the target, as BBR's window does (Cardwell et
//! al., 2016). The target is twice the unloaded latency, plus a delay. That delay is `max_delay`, unless the
//! [`DelaySearch`] reduces it.

use std::time::Duration;

use super::TIMEOUT_DIVISOR;
use super::delay_search::DelaySearch;

/// The least window at the full delay. It lets an idle node take a burst.
const MIN_COST: f64 = 2048.0;
/// The time constants of the means, and of the decay of the peak rate.
const MEAN_SECONDS: f64 = 0.2;
const PEAK_SECONDS: f64 = 1.0;
/// A running request is overtaken at this multiple of the latency. A time as long without a success is a stall.
const OVERTAKEN_FACTOR: f64 = 4.0;
const MIN_STALL_SECONDS: f64 = 0.05;
/// From this multiple of `max_delay` on, a stall grows the window with the following time constant. The running
/// requests may wait for one that has yet to start.
const GROWTH_DELAY_FACTOR: f64 = 5.0;
const GROWTH_SECONDS: f64 = 1.0;
/// The mean timeout counts others as these. One client's short timeouts must not close the window for all.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// A latency above the target has no cause in the window if it keeps this fraction while the rate falls to the second.
const INELASTIC_FRACTIONS: (f64, f64) = (0.85, 0.7);

/// What has happened between two updates.
#[derive(Default)]
pub(super) struct Sample {
    offered_cost: u64,
    /// The sums of these times, weighted by cost.
    timeout_us: u64,
    latency_us: u64,
    success_cost: u64,
    /// The cost that has left the window by succeeding, or by being overtaken.
    pub departed_cost: u64,
    /// Whether a request was refused on arrival.
    pub has_excess: bool,
    /// The following hold at its end.
    pub running_cost: u64,
    pub queued_cost: u64,
    pub light_rate: f64,
    pub is_shedding: bool,
}

impl Sample {
    #[inline]
    pub fn record_arrival(&mut self, cost: u64, timeout: Duration) {
        self.offered_cost += cost;
        self.timeout_us += cost * timeout.clamp(MIN_TIMEOUT, MAX_TIMEOUT).as_micros() as u64;
    }

    #[inline]
    pub fn record_success(&mut self, cost: u64, latency: Duration) {
        self.success_cost += cost;
        self.latency_us += cost * latency.as_micros() as u64;
    }

    fn get_latency(&self) -> Option<f64> {
        (self.success_cost > 0).then(|| self.latency_us as f64 / self.success_cost as f64 / 1e6)
    }
}

/// Times are in seconds, and rates in cost per second.
pub(super) struct Window {
    pub limit: u64,
    max_delay: f64,
    target: f64,
    mean_timeout: f64,
    latency: f64,
    /// The latency while little runs.
    base_latency: Option<f64>,
    /// The highest latency and peak rate since the latency has exceeded the target.
    excess_maxima: Option<(f64, f64)>,
    inelastic_seconds: f64,
    offered_rate: f64,
    success_rate: f64,
    rate: f64,
    peak_rate: f64,
    /// For how long requests have run without a success.
    silent_seconds: f64,
    search: DelaySearch,
}

impl Window {
    pub fn new(max_delay: Duration) -> Self {
        Self {
            limit: MIN_COST as u64,
            max_delay: max_delay.as_secs_f64().min(u32::MAX.into()),
            target: 0.0,
            mean_timeout: MAX_TIMEOUT.as_secs_f64(),
            latency: 0.0,
            base_latency: None,
            excess_maxima: None,
            inelastic_seconds: 0.0,
            offered_rate: 0.0,
            success_rate: 0.0,
            rate: 0.0,
            peak_rate: 0.0,
            silent_seconds: 0.0,
            search: DelaySearch::default(),
        }
    }

    /// Returns the mean latency of the recent successes.
    pub fn get_latency(&self) -> Duration {
        Duration::from_secs_f64(self.latency)
    }

    /// Returns the age from which a running request is overtaken, if any request has succeeded in `sample`.
    pub fn get_overtaken_age(&self, sample: &Sample) -> Option<Duration> {
        let latency = sample.get_latency()?.max(self.latency);
        Some(Duration::from_secs_f64(
            self.target.max(latency * OVERTAKEN_FACTOR),
        ))
    }

    /// Returns whether `sample` says anything about the capacity, which it does not during a stall.
    pub fn record_progress(&mut self, elapsed: Duration, sample: &Sample) -> bool {
        self.silent_seconds = match sample.success_cost == 0 && sample.running_cost > 0 {
            true => self.silent_seconds + elapsed.as_secs_f64(),
            false => 0.0,
        };
        if self.silent_seconds > self.max_delay * GROWTH_DELAY_FACTOR {
            let factor = 1.0 + elapsed.as_secs_f64() / GROWTH_SECONDS;
            self.limit = (self.limit as f64 * factor) as u64;
        }
        self.silent_seconds
            <= MIN_STALL_SECONDS
                .max(self.latency * OVERTAKEN_FACTOR)
                .min(self.target)
    }

    pub fn update_limit(&mut self, elapsed: Duration, sample: &Sample) {
        let seconds = elapsed.as_secs_f64();
        self.update_means(seconds, sample);
        let base_latency = self.base_latency.unwrap_or_default();
        let max_target = match self.mean_timeout < 0.9 * MAX_TIMEOUT.as_secs_f64() {
            true => self.mean_timeout / f64::from(TIMEOUT_DIVISOR),
            false => f64::INFINITY,
        };
        let delay = self.max_delay.min(max_target);
        let excess_fraction = (self.latency - 2.0 * base_latency) / delay;
        (self.search).update_search(
            seconds,
            sample,
            self.latency,
            excess_fraction,
            self.offered_rate,
        );
        let (fraction, rate) = self.search.get_reduction().unwrap_or((1.0, self.peak_rate));
        self.target = base_latency + base_latency.min(max_target) + delay * fraction;
        self.limit = (rate * self.target).max(MIN_COST * fraction) as u64;
    }

    fn update_means(&mut self, seconds: f64, sample: &Sample) {
        let gain = seconds / MEAN_SECONDS;
        let update_rate =
            |rate: &mut f64, cost: u64| *rate += gain * (cost as f64 / seconds - *rate);
        update_rate(&mut self.offered_rate, sample.offered_cost);
        update_rate(&mut self.success_rate, sample.success_cost);
        update_rate(&mut self.rate, sample.departed_cost);
        self.peak_rate = (self.rate).max(self.peak_rate * (1.0 - seconds / PEAK_SECONDS));
        // Each mean weighs a sample by its part of the rate.
        let get_weight = |cost: u64, rate: f64| (cost as f64 / MEAN_SECONDS / rate).min(1.0);
        if let Some(timeout_us) = sample.timeout_us.checked_div(sample.offered_cost) {
            self.mean_timeout += get_weight(sample.offered_cost, self.offered_rate)
                * (timeout_us as f64 / 1e6 - self.mean_timeout);
        }
        let Some(latency) = sample.get_latency() else {
            return;
        };
        self.latency +=
            get_weight(sample.success_cost, self.success_rate) * (latency - self.latency);
        self.update_base_latency(gain);
    }

    fn update_base_latency(&mut self, gain: f64) {
        let (max_latency, max_rate) = self.excess_maxima.unwrap_or_default();
        let (max_latency, max_rate) = (max_latency.max(self.latency), max_rate.max(self.peak_rate));
        let is_excessive = self.search.get_reduction().is_none() && self.latency > self.target;
        self.excess_maxima = is_excessive.then_some((max_latency, max_rate));
        let is_inelastic = self.latency > max_latency * INELASTIC_FRACTIONS.0
            && self.peak_rate < max_rate * INELASTIC_FRACTIONS.1;
        self.inelastic_seconds = match is_excessive && is_inelastic {
            true => self.inelastic_seconds + gain * MEAN_SECONDS,
            false => 0.0,
        };
        let is_least = self.search.get_reduction().is_none() && self.limit <= MIN_COST as u64;
        let base_latency = self.base_latency.get_or_insert(self.latency);
        // A smaller window shows in the latency only after that long.
        if self.latency < *base_latency
            || self.inelastic_seconds > self.latency
            || is_least && is_excessive
        {
            *base_latency = self.latency;
        } else if is_least {
            *base_latency += gain / 2.0 * (self.latency - *base_latency);
        }
    }
}
