//! Chooses gateways, and decides when to retry and to hedge. It does no I/O and reads no clock.
//!
//! A gateway is judged only against others, by the same request or by the timer lateness that each
//! reports, so a slowdown of the whole
//! store moves no traffic. journal/gateway-selection.md explains the rules and the constants, and
//! clients/python/metastore_client.py repeats them. All times are in microseconds.

mod health;
#[cfg(test)]
mod retry_cases;
#[cfg(test)]
mod tests;

use foldhash::HashMap;

use health::{Health, MAX_LAG};

/// A probe sends one request to two gateways at once. Probes are at least this far apart.
const PROBE_INTERVAL_US: u64 = 5_000;
const COSTLY_PROBE_INTERVAL_US: u64 = 250_000;
const REQUESTS_PER_PROBE: u32 = 64;
const MAX_PROBE_COUNT: usize = 256;
const PROBE_TIMEOUT_US: u64 = 5_000_000;
/// Added to the latency that a lag is relative to, so that scheduling noise is no lag.
const LAG_SLACK_US: f64 = 3_000.0;

/// A hedge costs one token, and so does a retry at a gateway that is refusing requests.
const TOKENS_PER_ANSWER: f64 = 0.02;
const TOKENS_PER_US: f64 = 4e-6;
const INITIAL_TOKENS: f64 = 8.0;
const MAX_TOKENS: f64 = 100.0;
/// The cost of any other retry. Each answer pays for two, so a backlog drains at a growing rate.
const RETRY_COST: f64 = 0.01;

const INITIAL_HEDGE_DELAY_US: u64 = 200_000;
const MIN_HEDGE_DELAY_US: u64 = 10_000;
const MAX_HEDGE_DELAY_US: u64 = 3_000_000;
const LATENCY_SAMPLE_COUNT: f64 = 1024.0;
const MIN_BACKOFF_US: u64 = 2_000;
const MAX_BACKOFF_US: u64 = 250_000;
/// The least time between two decisions about a request that is waiting.
const POLL_INTERVAL_US: u64 = 20_000;
/// While all gateways refuse, the requests that lack a token ask again in turn, this far apart. Their
/// polling would otherwise take most of an overloaded client's time.
const OVERLOAD_POLL_GAP_US: u64 = 25;
const MAX_OVERLOAD_POLL_DELAY_US: u64 = 5_000_000;

/// What a concurrent duplicate of a request does to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Duplication {
    #[default]
    Cheap,
    /// It has a large response, or competes with the original for locks.
    Costly,
    /// It reaches every storage node, so it is sent only after the longest hedge delay.
    Harmful,
}

/// The attempts of one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attempts {
    first_time_us: u64,
    /// When the last attempt was sent, or refused.
    last_time_us: u64,
    first_gateway: u16,
    last_gateway: u16,
    repeat_count: u8,
    is_refused: bool,
    duplication: Duplication,
}

impl Attempts {
    /// Returns the gateway of the last attempt.
    pub fn get_gateway(&self) -> usize {
        self.last_gateway.into()
    }

    /// Notes that `gateway` gave no result. Returns whether the request now needs a retry.
    pub fn mark_refused(&mut self, gateway: usize, now_us: u64) -> bool {
        let is_last = gateway == self.get_gateway() && !self.is_refused;
        if is_last {
            (self.is_refused, self.last_time_us) = (true, now_us);
        }
        is_last
    }
}

/// What to do about a request that has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Send it to this gateway, because the last attempt failed.
    Retry(usize),
    /// Send it to this gateway too, because the last attempt is late.
    Hedge(usize),
    /// Ask again at this time.
    Wait(u64),
}

#[derive(Clone, Copy, PartialEq)]
enum ProbeResult {
    Pending,
    Refused,
    Answered { latency_us: f64 },
}

struct Probe {
    start_us: u64,
    gateways: [usize; 2],
    results: [ProbeResult; 2],
}

/// The policy of one client. Gateways are indices, and the caller gives each request an id.
pub struct Balancer {
    gateways: Vec<Health>,
    home_gateways: Vec<usize>,
    max_weight: f64,
    probes: HashMap<u64, Probe>,
    probe_time_us: u64,
    unprobed_count: u32,
    tokens: f64,
    /// The latest turn that `OVERLOAD_POLL_GAP_US` has given a request.
    overload_poll_time_us: u64,
    update_time_us: u64,
    sample_count: f64,
    mean_latency_us: f64,
    latency_deviation_us: f64,
    random_state: u64,
    /// How often traffic was moved away from a gateway.
    pub move_count: u64,
}

fn convert_to_fraction(hash: u64) -> f64 {
    (hash >> 40) as f64 / (1 << 24) as f64
}

/// The wyrand mixing function.
#[inline]
pub fn mix_bits(state: u64) -> u64 {
    let product = u128::from(state) * u128::from(state ^ 0x8bb8_4b93_962e_acc9);
    (product >> 64) as u64 ^ product as u64
}

impl Balancer {
    /// The `near_gateways`, if there are any, get all requests while they are healthy.
    pub fn new(gateway_count: usize, near_gateways: &[usize], seed: u64) -> Self {
        Self {
            gateways: vec![Health::default(); gateway_count],
            home_gateways: match near_gateways {
                [] => (0..gateway_count).collect(),
                _ => near_gateways.to_vec(),
            },
            max_weight: 1.0,
            probes: HashMap::default(),
            probe_time_us: 0,
            unprobed_count: 0,
            tokens: INITIAL_TOKENS,
            overload_poll_time_us: 0,
            update_time_us: 0,
            sample_count: 0.0,
            mean_latency_us: 0.0,
            latency_deviation_us: 0.0,
            random_state: seed,
            move_count: 0,
        }
    }

    /// Grows to `gateway_count` gateways, and resets the health of `moved_gateways`. No added one becomes a home gateway.
    pub fn update_gateways(&mut self, gateway_count: usize, moved_gateways: &[usize]) {
        assert!(
            gateway_count >= self.gateways.len(),
            "attempts refer to gateways by index"
        );
        self.gateways.resize_with(gateway_count, Health::default);
        for &gateway in moved_gateways {
            self.gateways[gateway] = Health::default();
        }
        self.update_max_weight();
    }

    /// Returns the gateway of the requests with `affinity` while all gateways are healthy.
    pub fn get_home_gateway(&self, affinity: u32) -> usize {
        self.home_gateways[affinity as usize % self.home_gateways.len()]
    }

    /// Each affinity has its own sequence of candidates, so the traffic of a gateway spreads evenly.
    fn choose_gateway(&self, affinity: u32) -> usize {
        let mut gateway = self.get_home_gateway(affinity);
        let mut hash = u64::from(affinity);
        for _ in 0..8 * self.gateways.len() {
            hash = mix_bits(hash.wrapping_add(0x2d35_8dcc_aa6c_78a5));
            if convert_to_fraction(hash) * self.max_weight < self.gateways[gateway].get_weight() {
                return gateway;
            }
            gateway = hash as u32 as usize % self.gateways.len();
        }
        self.get_home_gateway(affinity)
    }

    /// Returns one of the gateways with the lowest rank, at random.
    fn draw_gateway<Rank: Ord>(&mut self, get_rank: impl Fn(usize, &Health) -> Rank) -> usize {
        let candidates = self.gateways.iter().enumerate();
        let best = candidates.min_by_key(|&(index, health)| {
            self.random_state = self.random_state.wrapping_add(0x2d35_8dcc_aa6c_78a5);
            (get_rank(index, health), mix_bits(self.random_state))
        });
        best.expect("there is a gateway").0
    }

    /// Chooses the first gateway of a request. Requests with one `affinity` share a gateway.
    pub fn start_request(
        &mut self,
        affinity: u32,
        duplication: Duplication,
        now_us: u64,
    ) -> Attempts {
        self.update_state(now_us);
        self.unprobed_count = self.unprobed_count.saturating_add(1);
        let gateway = self.choose_gateway(affinity) as u16;
        Attempts {
            first_time_us: now_us,
            last_time_us: now_us,
            first_gateway: gateway,
            last_gateway: gateway,
            duplication,
            ..Attempts::default()
        }
    }

    /// Returns a second gateway to which the new request `id` must be sent at once, if any.
    pub fn start_probe(&mut self, id: u64, attempts: &Attempts) -> Option<usize> {
        let (first, now_us) = (attempts.get_gateway(), attempts.first_time_us);
        let interval_us = match attempts.duplication {
            Duplication::Cheap => PROBE_INTERVAL_US,
            Duplication::Costly => COSTLY_PROBE_INTERVAL_US,
            Duplication::Harmful => return None,
        };
        let elapsed_us = now_us.saturating_sub(self.probe_time_us);
        if elapsed_us < interval_us
            || self.gateways.len() == 1
            || self.probes.len() >= MAX_PROBE_COUNT
        {
            return None;
        }
        // A client with few requests spends tokens to confirm a suspicion or a recovery sooner.
        let is_regular = self.unprobed_count >= REQUESTS_PER_PROBE;
        let is_suspected = self.gateways[first].is_suspected();
        let is_recovery_due = elapsed_us >= 2 * COSTLY_PROBE_INTERVAL_US
            && self.gateways.iter().any(Health::is_degraded);
        if !(is_regular || ((is_suspected || is_recovery_due) && self.spend_tokens(1.0))) {
            return None;
        }
        (self.probe_time_us, self.unprobed_count) = (now_us, 0);
        let prefers_degraded = is_recovery_due || mix_bits(self.random_state).is_multiple_of(4);
        let second = self.draw_gateway(|index, health| {
            let is_unsuitable = if prefers_degraded {
                !health.is_degraded()
            } else {
                is_suspected && health.is_degraded()
            };
            (index == first, is_unsuitable)
        });
        let probe = Probe {
            start_us: now_us,
            gateways: [first, second],
            results: [ProbeResult::Pending; 2],
        };
        self.probes.insert(id, probe);
        Some(second)
    }

    /// Returns the age at which a request without a refusal first needs [`Self::decide_attempt`].
    pub fn get_hedge_delay_us(&self) -> u64 {
        if self.sample_count == 0.0 {
            return INITIAL_HEDGE_DELAY_US;
        }
        let margin_us = self.mean_latency_us.max(6.0 * self.latency_deviation_us);
        ((self.mean_latency_us + margin_us) as u64).clamp(MIN_HEDGE_DELAY_US, MAX_HEDGE_DELAY_US)
    }

    /// Decides whether to send a request again, and records the attempt in `attempts` if so.
    pub fn decide_attempt(&mut self, attempts: &mut Attempts, now_us: u64) -> Decision {
        self.decide_attempt_with_hosts(attempts, now_us, |_| false)
    }

    /// Like [`Self::decide_attempt`], but prefers the gateways for which `has_slow_host` is false.
    pub fn decide_attempt_with_hosts(
        &mut self,
        attempts: &mut Attempts,
        now_us: u64,
        has_slow_host: impl Fn(usize) -> bool,
    ) -> Decision {
        self.update_state(now_us);
        let (first, last) = (usize::from(attempts.first_gateway), attempts.get_gateway());
        // An attempt at a gateway that is down does not delay those at the others.
        let is_retry = attempts.is_refused
            || self.gateways[last].has_failed_since(attempts.last_time_us)
            || self.gateways[last].is_down() && !self.gateways.iter().all(Health::is_down);
        let exponent = attempts.repeat_count.min(10);
        let delay_us = match attempts.duplication {
            _ if is_retry => (MIN_BACKOFF_US << exponent).min(MAX_BACKOFF_US),
            Duplication::Cheap | Duplication::Costly if self.gateways.len() > 1 => {
                let exponent = exponent + u8::from(attempts.duplication == Duplication::Costly);
                (self.get_hedge_delay_us() << exponent).min(MAX_HEDGE_DELAY_US)
            }
            _ => MAX_HEDGE_DELAY_US << exponent.min(2),
        };
        let age_us = now_us.saturating_sub(attempts.first_time_us);
        let poll_time_us = now_us + (age_us / 4).clamp(POLL_INTERVAL_US, 2 * MAX_BACKOFF_US);
        let due_time_us = attempts.last_time_us + delay_us;
        if now_us < due_time_us {
            return Decision::Wait(due_time_us.min(poll_time_us));
        }
        let gateway = self.draw_gateway(|index, health| {
            let is_avoided = health.is_refusing(now_us) || health.is_degraded();
            (
                health.is_down(),
                index == last,
                health.is_down().then_some(health.repeat_time_us),
                is_avoided,
                has_slow_host(index),
                index == first,
            )
        });
        // The other gateways may refuse only the requests for a stopped shard, and have not seen this one.
        let is_stranded = attempts.repeat_count == 0
            && self.gateways[first].has_failed_since(attempts.first_time_us);
        let is_cheap = is_retry && (is_stranded || !self.gateways[gateway].is_refusing(now_us));
        if !self.spend_tokens(if is_cheap { RETRY_COST } else { 1.0 }) {
            if is_retry && !is_cheap {
                self.overload_poll_time_us = (self.overload_poll_time_us + OVERLOAD_POLL_GAP_US)
                    .clamp(now_us, now_us + MAX_OVERLOAD_POLL_DELAY_US);
                return Decision::Wait(poll_time_us.max(self.overload_poll_time_us));
            }
            return Decision::Wait(poll_time_us);
        }
        let gateway = self.find_due_gateway(attempts, now_us).unwrap_or(gateway);
        self.gateways[gateway].repeat_time_us = now_us;
        *attempts = Attempts {
            last_time_us: now_us,
            last_gateway: gateway as u16,
            repeat_count: attempts.repeat_count.checked_add(1).unwrap_or(u8::MAX - 3),
            is_refused: false,
            ..*attempts
        };
        if is_retry {
            Decision::Retry(gateway)
        } else {
            Decision::Hedge(gateway)
        }
    }

    /// For every second repetition, returns a gateway that is down and may have recovered. No new request
    /// may come to probe it.
    fn find_due_gateway(&self, attempts: &Attempts, now_us: u64) -> Option<usize> {
        let is_due = |&index: &usize| {
            self.gateways[index].is_untried_since(now_us.saturating_sub(MAX_BACKOFF_US))
        };
        let first = usize::from(attempts.first_gateway);
        match attempts.repeat_count % 4 {
            // A firewall may hide any number of discovered gateways, but not the first one.
            1 if is_due(&first) => Some(first),
            1 | 3 => ((0..self.gateways.len()).filter(is_due))
                .min_by_key(|&index| self.gateways[index].repeat_time_us),
            _ => None,
        }
    }

    /// Records a result of the request `id`, including one that follows another gateway's.
    pub fn record_answer(&mut self, id: u64, gateway: usize, now_us: u64) {
        self.gateways[gateway].record_answer(now_us);
        self.record_probe_result(id, gateway, |start_us| ProbeResult::Answered {
            latency_us: now_us.saturating_sub(start_us) as f64,
        });
    }

    /// Records the timer lateness that `gateway` has reported with a response.
    pub fn record_lateness(&mut self, gateway: usize, lateness_ms: u32, now_us: u64) {
        self.gateways[gateway].record_lateness(lateness_ms, now_us);
    }

    /// Records a refusal that another attempt may avoid.
    pub fn record_refusal(&mut self, id: u64, gateway: usize, now_us: u64) {
        self.gateways[gateway].record_refusal(now_us);
        self.record_probe_result(id, gateway, |_| ProbeResult::Refused);
    }

    /// Records that a connection to `gateway` could not be opened, or ended with requests on it.
    pub fn record_failure(&mut self, gateway: usize, now_us: u64) {
        self.move_count += u64::from(self.gateways[gateway].mark_down(now_us));
        self.update_max_weight();
    }

    /// Records that `gateway` gave a request its first result.
    pub fn finish_request(&mut self, attempts: &Attempts, gateway: usize, now_us: u64) {
        self.tokens += TOKENS_PER_ANSWER;
        let first = usize::from(attempts.first_gateway);
        if gateway != first {
            self.gateways[first].record_overtaking(attempts.first_time_us, now_us);
            if attempts.repeat_count > 0 {
                self.gateways[first].mark_suspected();
            }
        }
        let send_time_us = if gateway == attempts.get_gateway() && !attempts.is_refused {
            attempts.last_time_us
        } else {
            attempts.first_time_us
        };
        // The limit keeps a few very slow requests from raising the hedge delay.
        let latency_us = now_us
            .saturating_sub(send_time_us)
            .min(2 * self.get_hedge_delay_us());
        self.sample_count = LATENCY_SAMPLE_COUNT.min(self.sample_count + 1.0);
        let (error_us, gain) = (
            latency_us as f64 - self.mean_latency_us,
            self.sample_count.recip(),
        );
        self.mean_latency_us += gain * error_us;
        self.latency_deviation_us += gain * (error_us.abs() - self.latency_deviation_us);
    }

    fn record_probe_result(
        &mut self,
        id: u64,
        gateway: usize,
        get_result: impl FnOnce(u64) -> ProbeResult,
    ) {
        if let Some(probe) = self.probes.get_mut(&id)
            && let Some(side) = probe.gateways.iter().position(|&other| other == gateway)
            && probe.results[side] == ProbeResult::Pending
        {
            probe.results[side] = get_result(probe.start_us);
        }
    }

    fn spend_tokens(&mut self, cost: f64) -> bool {
        let is_affordable = self.tokens >= cost;
        if is_affordable {
            self.tokens -= cost;
        }
        is_affordable
    }

    fn update_max_weight(&mut self) {
        self.max_weight = self
            .gateways
            .iter()
            .map(Health::get_weight)
            .fold(0.0, f64::max);
    }

    /// Returns the lower median among the gateways that are up, so that at least half of them keep their traffic.
    fn compute_median_lateness_ms(&self, now_us: u64) -> u64 {
        let gateways = self.gateways.iter().filter(|health| !health.is_down());
        let mut values = Vec::from_iter(gateways.map(|health| health.get_lateness_ms(now_us)));
        let last_index = values.len().checked_sub(1);
        last_index.map_or(0, |index| *values.select_nth_unstable(index / 2).1)
    }

    /// Adds tokens, evaluates the probes that have ended, and marks silent gateways as down.
    fn update_state(&mut self, now_us: u64) {
        if now_us < self.update_time_us + PROBE_INTERVAL_US {
            return;
        }
        let elapsed_us = now_us - std::mem::replace(&mut self.update_time_us, now_us);
        self.tokens = MAX_TOKENS.min(self.tokens + elapsed_us as f64 * TOKENS_PER_US);
        self.probes.retain(|_, probe| {
            let Some(lag) = probe.compute_lag(self.mean_latency_us, now_us) else {
                return probe.results != [ProbeResult::Refused; 2]
                    && now_us < probe.start_us + PROBE_TIMEOUT_US;
            };
            let [first, second] = probe.gateways;
            for (gateway, other, lag) in [(first, second, lag), (second, first, -lag)] {
                // A gateway that refuses requests itself is no better destination.
                if lag <= 0.0 || !self.gateways[other].is_refusing(now_us) {
                    let is_moved = self.gateways[gateway].record_lag(lag, probe.start_us, now_us);
                    self.move_count += u64::from(is_moved);
                }
            }
            false
        });
        let median_ms = self.compute_median_lateness_ms(now_us);
        for health in &mut self.gateways {
            self.move_count += u64::from(health.compare_lateness(median_ms, now_us));
            self.move_count += u64::from(health.is_silent(now_us) && health.mark_down(now_us));
        }
        self.update_max_weight();
    }
}

impl Probe {
    /// Returns how much later the first gateway answered than the second, relative to the latency.
    fn compute_lag(&self, mean_latency_us: f64, now_us: u64) -> Option<f64> {
        use ProbeResult::{Answered, Pending, Refused};
        let age_us = now_us.saturating_sub(self.start_us) as f64;
        let (first_us, second_us) = match self.results {
            [Refused, Answered { .. }] => return Some(1.0),
            [Answered { .. }, Refused] => return Some(-1.0),
            [
                Answered { latency_us },
                Answered {
                    latency_us: other_us,
                },
            ] => (latency_us, other_us),
            [Answered { latency_us }, Pending] => (latency_us, age_us),
            [Pending, Answered { latency_us }] => (age_us, latency_us),
            _ => return None,
        };
        let scale_us = first_us.min(second_us).max(mean_latency_us) + LAG_SLACK_US;
        let lag = (first_us - second_us) / scale_us;
        (lag.abs() >= MAX_LAG || !self.results.contains(&Pending))
            .then(|| lag.clamp(-MAX_LAG, MAX_LAG))
    }
}
