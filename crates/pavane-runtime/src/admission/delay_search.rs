//! Reduces the window's delay while a client saturates the cluster beside light ones.
//!
//! That client then waits in its own queue, and not in the leaders' with the others. A service that
//! batches needs some delay for its full rate, so this searches for the least that keeps about 90% of it.

use std::ops::Range;

use super::window::Sample;

/// A reduction protects light clients that together start this cost per second.
const MIN_LIGHT_RATE: f64 = 20.0;
/// It is called for while a client is refused, or this fraction of the delay is in use.
const CONGESTED_FRACTION: f64 = 0.125;
/// Each step measures the rate for this long, and for this multiple of the latency.
const STEP_SECONDS: f64 = 0.15;
const STEP_LATENCY_FACTOR: f64 = 2.0;
/// The rate is the capacity once it has grown by less than this factor in a step. A reduction
/// before that would keep a new client below the rate that the cluster can give it.
const SATURATED_GROWTH_FACTOR: f64 = 1.05;
/// The delay decreases while the rate is above these fractions of the capacity, and increases below them.
const RATE_FRACTIONS: Range<f64> = 0.87..0.95;
const DECREASE_FACTOR: f64 = 0.6;
const INCREASE_FACTOR: f64 = 1.25;
const MIN_FRACTION: f64 = 1.0 / 64.0;
/// The weight of a higher rate in the capacity. A maximum would take the peaks of a noisy rate.
const CAPACITY_GAIN: f64 = 0.125;
/// A reduction is the cause of refusals, or of a backlog that grows by this factor, unless the offered rate exceeds
/// the capacity by `OVERLOAD_FACTOR`. The search is then suspended for a time that doubles.
const BACKLOG_FACTOR: f64 = 1.25;
const OVERLOAD_FACTOR: f64 = 1.1;
const SUSPENSION_SECONDS: Range<f64> = 2.0..64.0;

/// Rates are in cost per second.
#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Idle,
    /// With the rate of the previous step.
    Measuring(f64),
    Reducing {
        fraction: f64,
        capacity: f64,
        /// The running and queued cost when the reduction began.
        backlog_cost: f64,
    },
    /// With the remaining seconds.
    Suspended(f64),
}

#[derive(Default)]
pub(super) struct DelaySearch {
    state: State,
    /// The time and the departed cost of the current step.
    step_seconds: f64,
    step_cost: f64,
    suspension_seconds: f64,
}

impl DelaySearch {
    /// Returns the fraction of the delay to use, and the capacity.
    pub fn get_reduction(&self) -> Option<(f64, f64)> {
        match self.state {
            State::Reducing {
                fraction, capacity, ..
            } => Some((fraction, capacity)),
            _ => None,
        }
    }

    /// Returns the rate of the step, if `sample` ends it.
    fn extend_step(&mut self, seconds: f64, sample: &Sample, latency: f64) -> Option<f64> {
        self.step_seconds += seconds;
        self.step_cost += sample.departed_cost as f64;
        (self.step_seconds >= STEP_SECONDS + STEP_LATENCY_FACTOR * latency)
            .then(|| std::mem::take(&mut self.step_cost) / std::mem::take(&mut self.step_seconds))
    }

    /// `used_fraction` is the part of the full delay that `latency` includes.
    pub fn update_search(
        &mut self,
        seconds: f64,
        sample: &Sample,
        latency: f64,
        used_fraction: f64,
        offered_rate: f64,
    ) {
        let is_congested = used_fraction > CONGESTED_FRACTION || sample.is_shedding;
        let cost = (sample.running_cost + sample.queued_cost) as f64;
        let rate = self.extend_step(seconds, sample, latency);
        self.state = match (self.state, rate) {
            (State::Suspended(remaining), _) if remaining > 0.0 => {
                State::Suspended(remaining - seconds)
            }
            _ if sample.light_rate < MIN_LIGHT_RATE => State::Idle,
            (
                State::Reducing {
                    capacity,
                    backlog_cost,
                    ..
                },
                _,
            ) if offered_rate < capacity * OVERLOAD_FACTOR
                && (sample.has_excess || cost > backlog_cost * BACKLOG_FACTOR) =>
            {
                self.suspension_seconds = (2.0 * self.suspension_seconds)
                    .clamp(SUSPENSION_SECONDS.start, SUSPENSION_SECONDS.end);
                State::Suspended(self.suspension_seconds)
            }
            (
                State::Reducing {
                    fraction,
                    capacity,
                    backlog_cost,
                },
                Some(rate),
            ) => {
                if offered_rate > capacity * OVERLOAD_FACTOR {
                    self.suspension_seconds = 0.0;
                }
                let capacity = capacity + CAPACITY_GAIN * (rate - capacity).max(0.0);
                let fraction = match rate / capacity {
                    ratio if ratio < RATE_FRACTIONS.start => fraction * INCREASE_FACTOR,
                    ratio if ratio < RATE_FRACTIONS.end => fraction,
                    _ => MIN_FRACTION.max(fraction * DECREASE_FACTOR),
                };
                match fraction < 1.0 {
                    true => State::Reducing {
                        fraction,
                        capacity,
                        backlog_cost,
                    },
                    false => State::Idle,
                }
            }
            (State::Reducing { .. }, None) => self.state,
            _ if !is_congested => State::Idle,
            (State::Measuring(previous), Some(rate))
                if rate < previous * SATURATED_GROWTH_FACTOR =>
            {
                State::Reducing {
                    fraction: (used_fraction.min(1.0) * DECREASE_FACTOR).max(MIN_FRACTION),
                    capacity: rate.midpoint(previous),
                    backlog_cost: cost,
                }
            }
            (_, Some(rate)) => State::Measuring(rate),
            (state, None) => state,
        };
    }
}
