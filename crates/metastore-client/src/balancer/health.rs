//! What a client knows about one gateway.

/// The limit of one probe's lag, so that no fewer than three probes move traffic.
pub const MAX_LAG: f64 = 4.0;
const LAG_GAIN: f64 = 1.0 / 32.0;
const LAG_DECAY_US: f64 = 4e6;
/// Above this mean lag, a gateway loses three quarters of its traffic, or all after a lag of `MAX_LAG`.
const SLOW_LAG: f64 = 0.35;
/// Below this one, it regains traffic.
const HEALTHY_LAG: f64 = 0.12;
const MIN_WEIGHT: f64 = 0.05;
const WEIGHT_PER_US: f64 = 0.2e-6;
/// A gateway counts as refusing for this long after a refusal.
const REFUSAL_PERIOD_US: u64 = 300_000;
const MIN_SILENCE_US: u64 = 100_000;
/// A gateway stalls if its timer lateness exceeds twice that of the median gateway by this. It then gets no traffic
/// until it has lost half of that margin.
const LATENESS_MARGIN_MS: u64 = 8;
const LATENESS_TIMEOUT_US: u64 = 5_000_000;
/// A gateway that stalls keeps its traffic while its mean lag is below this: the others are slower still.
const FAST_LAG: f64 = -0.1;

#[derive(Clone, Default)]
pub struct Health {
    /// The fraction of its traffic that goes to other gateways because it is slow.
    diverted_fraction: f64,
    /// The moving average of its lag in probes.
    lag: f64,
    lag_time_us: u64,
    diversion_time_us: u64,
    /// It gets only probes until it answers one.
    is_down: bool,
    /// It lost to a hedge or a retry, or took twice as long as the other gateway in its last probe.
    needs_probe: bool,
    failure_time_us: Option<u64>,
    answer_time_us: u64,
    /// When any request was last repeated here.
    pub repeat_time_us: u64,
    refusal_end_us: u64,
    /// It is down unless it answers any request by then.
    silence_deadline_us: Option<u64>,
    /// The timer lateness that it has last reported, and when.
    lateness: (u32, u64),
    is_stalling: bool,
}

impl Health {
    /// Returns the fraction of its traffic that it keeps.
    pub fn get_weight(&self) -> f64 {
        if self.is_down {
            0.0
        } else {
            1.0 - self.diverted_fraction
        }
    }

    pub fn is_down(&self) -> bool {
        self.is_down
    }

    pub fn is_degraded(&self) -> bool {
        self.get_weight() < 1.0
    }

    pub fn is_suspected(&self) -> bool {
        self.needs_probe || self.lag > HEALTHY_LAG
    }

    pub fn is_refusing(&self, now_us: u64) -> bool {
        now_us < self.refusal_end_us
    }

    pub fn is_silent(&self, now_us: u64) -> bool {
        self.silence_deadline_us
            .is_some_and(|deadline_us| now_us >= deadline_us)
    }

    /// Whether it is down, and has neither failed nor got a repeated request after `time_us`.
    pub fn is_untried_since(&self, time_us: u64) -> bool {
        self.is_down && self.repeat_time_us <= time_us && !self.has_failed_since(time_us)
    }

    pub fn has_failed_since(&self, time_us: u64) -> bool {
        self.failure_time_us > Some(time_us)
    }

    pub fn record_answer(&mut self, now_us: u64) {
        (self.answer_time_us, self.is_down, self.silence_deadline_us) = (now_us, false, None);
    }

    pub fn record_lateness(&mut self, lateness_ms: u32, now_us: u64) {
        self.lateness = (lateness_ms, now_us);
    }

    pub fn get_lateness_ms(&self, now_us: u64) -> u64 {
        u64::from(self.lateness.0) * u64::from(now_us < self.lateness.1 + LATENESS_TIMEOUT_US)
    }

    /// Compares its timer lateness with `median_ms`. Returns whether it loses traffic.
    pub fn compare_lateness(&mut self, median_ms: u64, now_us: u64) -> bool {
        let limit_ms = 2 * median_ms + (LATENESS_MARGIN_MS >> u8::from(self.is_stalling));
        self.is_stalling = self.get_lateness_ms(now_us) >= limit_ms && self.lag > FAST_LAG;
        self.is_stalling && std::mem::replace(&mut self.diverted_fraction, 1.0) < 1.0
    }

    pub fn record_refusal(&mut self, now_us: u64) {
        self.refusal_end_us = now_us + REFUSAL_PERIOD_US;
    }

    /// Records that another gateway answered a request that this one got at `send_time_us`.
    pub fn record_overtaking(&mut self, send_time_us: u64, now_us: u64) {
        if self.answer_time_us <= send_time_us && !self.is_down {
            // After a stall of the whole store, gateways resume further apart the longer it was.
            let silence_us = now_us.saturating_sub(send_time_us).max(MIN_SILENCE_US);
            self.silence_deadline_us.get_or_insert(now_us + silence_us);
        }
    }

    /// Makes the next request a probe.
    pub fn mark_suspected(&mut self) {
        self.needs_probe = true;
    }

    /// Returns whether it was up.
    pub fn mark_down(&mut self, now_us: u64) -> bool {
        (self.failure_time_us, self.silence_deadline_us) = (Some(now_us), None);
        !std::mem::replace(&mut self.is_down, true)
    }

    /// Records its `lag` in the probe that began at `start_us`. Returns whether it loses traffic.
    pub fn record_lag(&mut self, lag: f64, start_us: u64, now_us: u64) -> bool {
        if self.is_down || start_us < self.diversion_time_us {
            return false;
        }
        let elapsed_us = (now_us - std::mem::replace(&mut self.lag_time_us, now_us)) as f64;
        self.lag *= (-elapsed_us / LAG_DECAY_US).exp();
        // Probes against a slow gateway must not build up credit that hides a later fault.
        self.lag = (self.lag + LAG_GAIN * (lag - self.lag)).max(-HEALTHY_LAG);
        self.needs_probe = lag >= 1.0;
        let weight = self.get_weight();
        if self.lag > SLOW_LAG {
            self.diverted_fraction = if lag >= MAX_LAG || weight / 4.0 < MIN_WEIGHT {
                1.0
            } else {
                1.0 - weight / 4.0
            };
            (self.lag, self.diversion_time_us) = (SLOW_LAG.midpoint(HEALTHY_LAG), now_us);
            return weight > 0.0;
        }
        if self.lag < HEALTHY_LAG && lag < SLOW_LAG && !self.is_stalling {
            self.diverted_fraction = (self.diverted_fraction - elapsed_us * WEIGHT_PER_US).max(0.0);
        }
        false
    }
}
