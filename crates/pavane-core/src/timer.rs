//! Resettable timers, as role fields. Only the set of armed keys is state; deadlines are not.

use crate::codec::{Data, decode, encode};
use crate::{Context, RoleState, TimingReads, TimingSample};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io, marker::PhantomData, panic::RefUnwindSafe, time::Duration};

/// Keeps a timer from being `UnwindSafe`, which is required of each stored or sent type, since the
/// encoding omits the deadlines. Rustc's error shows this name. The marker has no effect inside a
/// `BTreeMap`, `Rc` or `Arc`, so a starting node also searches its schemas.
trait OnlyInVolatileField: Send + Sync + Unpin + RefUnwindSafe {}

/// Evaluates the duration of an early timeout. Its statement evaluates it again, or lies on another path.
#[doc(hidden)]
#[inline]
pub fn evaluate_early_timeout_without_effects(compute: impl Fn() -> Duration) -> Duration {
    compute()
}

/// One timer for each key. An `on timer` procedure starts, and disarms the key, when it expires.
#[derive(Clone)]
pub struct Timers<K> {
    deadlines: BTreeMap<K, Duration>,
    queue: BTreeSet<(Duration, K)>,
    _marker: PhantomData<dyn OnlyInVolatileField>,
}

impl<K: Ord + Clone> Timers<K> {
    /// Arms `key` to expire after `duration`, replacing an earlier deadline.
    pub fn set(&mut self, key: K, duration: Duration, context: &Context) {
        self.set_deadline(key, context.get_deadline(duration));
    }

    /// Disarms `key`.
    pub fn cancel(&mut self, key: &K) {
        if let Some((key, deadline)) = self.deadlines.remove_entry(key) {
            self.queue.remove(&(deadline, key));
        }
    }

    /// Whether `key` is armed.
    pub fn is_set(&self, key: &K) -> bool {
        self.deadlines.contains_key(key)
    }

    /// Returns the number of armed keys.
    pub fn count_keys(&self) -> usize {
        self.deadlines.len()
    }

    fn set_deadline(&mut self, key: K, deadline: Duration) {
        if let Some(previous) = self.deadlines.insert(key.clone(), deadline) {
            self.queue.remove(&(previous, key.clone()));
        }
        self.queue.insert((deadline, key));
    }
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self {
            deadlines: BTreeMap::new(),
            queue: BTreeSet::new(),
            _marker: PhantomData,
        }
    }
}

impl<K: fmt::Debug> fmt::Debug for Timers<K> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_set()
            .entries(self.deadlines.keys())
            .finish()
    }
}

impl<K: BorshSerialize> BorshSerialize for Timers<K> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.deadlines.len() as u32).serialize(writer)?;
        self.deadlines
            .keys()
            .try_for_each(|key| key.serialize(writer))
    }
}

impl<K: BorshDeserialize + Ord + Clone> BorshDeserialize for Timers<K> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut timers = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            timers.set_deadline(K::deserialize_reader(reader)?, Duration::ZERO);
        }
        Ok(timers)
    }
}

/// Runs `compute` under each sample, so that any panic is found. Its reads count for the step only if
/// it also reads something else, which the checker must then vary.
#[cold]
fn evaluate_all_samples<T>(context: &mut Context, compute: impl Fn(&Context) -> T) -> T {
    let step_sample = context.environment.timing.sample;
    let step_reads = context.environment.timing_reads.borrow().clone();
    context.environment.observations.has_sampled_timers = true;
    let mut has_other_reads = false;
    let [result, ..] = TimingSample::ALL.map(|sample| {
        context.environment.timing.sample = sample;
        let result = compute(context);
        let reads = TimingReads {
            has_sample: step_reads.0.has_sample,
            has_load: step_reads.0.has_load,
            ..(context.environment.timing_reads.replace(step_reads.clone())).0
        };
        has_other_reads |= reads != step_reads.0;
        result
    });
    context.environment.timing.sample = step_sample;
    match has_other_reads {
        true => compute(context),
        false => result,
    }
}

/// A single timer.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Timer {
    is_set: bool,
    #[borsh(skip)]
    deadline: Duration,
    #[borsh(skip)]
    _marker: PhantomData<dyn OnlyInVolatileField>,
}

impl Timer {
    /// Arms the timer to expire after `duration`, replacing an earlier deadline.
    pub fn set(&mut self, duration: Duration, context: &Context) {
        *self = Self {
            is_set: true,
            deadline: context.get_deadline(duration),
            ..Self::default()
        };
    }

    /// Creates armed timers with the durations that `compute` returns.
    ///
    /// The checker repeats a step that reads a random or measured duration for each of its samples.
    /// What `compute` reads can only reach the deadlines, so it repeats that function alone.
    pub fn create_timers<R: RoleState, const COUNT: usize>(
        role: &R,
        context: &mut Context,
        compute: impl Fn(&R, &Context) -> [Duration; COUNT] + Copy + 'static,
    ) -> [Self; COUNT] {
        let durations = match context.environment.is_checked() {
            true => evaluate_all_samples(context, |context| compute(role, context)),
            false => compute(role, context),
        };
        durations.map(|duration| Self {
            is_set: true,
            deadline: context.get_deadline(duration),
            ..Self::default()
        })
    }

    /// Disarms the timer.
    pub fn cancel(&mut self) {
        self.is_set = false;
    }

    /// Whether the timer is armed.
    pub fn is_set(&self) -> bool {
        self.is_set
    }
}

impl fmt::Debug for Timer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(if self.is_set { "armed" } else { "disarmed" })
    }
}

/// The node's view of a [`Timer`] or [`Timers`] field. Keys are encoded.
pub trait TimerSource {
    /// Returns the earliest deadline.
    fn get_deadline(&self) -> Option<Duration>;
    /// Lists at most `limit` armed keys, earliest first.
    fn list_keys(&self, limit: usize) -> Vec<Vec<u8>>;
    /// Lists the armed keys whose deadline is after `time`, each with that deadline.
    fn list_keys_after(&self, time: Duration) -> Vec<(Vec<u8>, Duration)>;
    /// Disarms a key that `list_keys` returned.
    fn disarm_key(&mut self, key: &[u8]);
    /// Gives each armed key `deadline`.
    fn replace_deadlines(&mut self, deadline: Duration);
}

impl<K: Data + Ord + Clone> TimerSource for Timers<K> {
    fn get_deadline(&self) -> Option<Duration> {
        self.queue.first().map(|entry| entry.0)
    }

    fn list_keys(&self, limit: usize) -> Vec<Vec<u8>> {
        self.queue
            .iter()
            .take(limit)
            .map(|entry| encode(&entry.1))
            .collect()
    }

    fn list_keys_after(&self, time: Duration) -> Vec<(Vec<u8>, Duration)> {
        let entries = self.queue.iter().filter(|entry| entry.0 > time);
        entries.map(|entry| (encode(&entry.1), entry.0)).collect()
    }

    fn disarm_key(&mut self, key: &[u8]) {
        self.cancel(&decode(key).expect("list_keys encoded the key"));
    }

    fn replace_deadlines(&mut self, deadline: Duration) {
        for key in Vec::from_iter(self.deadlines.keys().cloned()) {
            self.set_deadline(key, deadline);
        }
    }
}

impl TimerSource for Timer {
    fn get_deadline(&self) -> Option<Duration> {
        self.is_set.then_some(self.deadline)
    }

    fn list_keys(&self, limit: usize) -> Vec<Vec<u8>> {
        vec![Vec::new(); limit.min(self.is_set.into())]
    }

    fn list_keys_after(&self, time: Duration) -> Vec<(Vec<u8>, Duration)> {
        Vec::from_iter((self.is_set && self.deadline > time).then_some((Vec::new(), self.deadline)))
    }

    fn disarm_key(&mut self, _: &[u8]) {
        self.cancel();
    }

    fn replace_deadlines(&mut self, deadline: Duration) {
        self.deadline = deadline;
    }
}
