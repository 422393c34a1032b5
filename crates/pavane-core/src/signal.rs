//! Wait conditions. An indexed condition is evaluated only when its signal is notified.

use crate::codec::encode_into;
use borsh::BorshSerialize;
use foldhash::fast::FixedState;
use std::hash::{BuildHasher, Hasher};
use std::io;
use xxhash_rust::const_xxh3;

/// The index key of a family of waits. A hash collision only causes a spurious evaluation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signal(pub(crate) u64);

impl Signal {
    /// Creates the signal `name`.
    pub const fn new(name: &str) -> Self {
        Self(const_xxh3::xxh3_64(name.as_bytes()))
    }

    /// Returns the signal for one `key`.
    pub fn with<K: BorshSerialize + ?Sized>(self, key: &K) -> Self {
        let mut hasher = KeyHasher(FixedState::with_seed(self.0).build_hasher());
        encode_into(key, &mut hasher);
        Self(hasher.0.finish())
    }

    /// A condition that holds if `is_ready`. The step that makes it hold must notify the signal.
    pub fn until(self, is_ready: bool) -> Condition {
        if is_ready {
            Condition::Ready
        } else {
            Condition::Signal(self, 0)
        }
    }

    /// A condition that holds if `current >= expected`. The step that raises `current` must notify
    /// the signal with the new level.
    pub fn until_level(self, current: u64, expected: u64) -> Condition {
        if current >= expected {
            Condition::Ready
        } else {
            Condition::Signal(self, expected)
        }
    }
}

struct KeyHasher<H>(H);

impl<H: Hasher> io::Write for KeyHasher<H> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The value of a wait condition, and when to evaluate it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It holds.
    Ready,
    /// It does not hold; evaluate it after each batch of steps.
    Polled,
    /// It does not hold; evaluate it when the signal is notified with at least this level.
    Signal(Signal, u64),
    /// The frame has no condition.
    Never,
}

impl Condition {
    /// Whether the condition holds.
    pub fn is_ready(self) -> bool {
        self == Self::Ready
    }

    /// Returns a condition that holds when either does.
    pub fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Ready, _) | (_, Self::Ready) => Self::Ready,
            (Self::Never, condition) | (condition, Self::Never) => condition,
            _ => Self::Polled,
        }
    }
}

impl From<bool> for Condition {
    fn from(is_ready: bool) -> Self {
        if is_ready { Self::Ready } else { Self::Polled }
    }
}
