//! Tells clients how much of a history their responses depend on.

use crate::{Context, Output, RecoveryId, Schema, SchemaHasher, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A point in a protocol's history. The default is none. Its text is `EPOCH-RESTORE_TIME_MS-COUNT`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct Watermark {
    /// The recovery that began this part of the history.
    pub epoch: RecoveryId,
    /// The time of the last restore before `epoch`, or 0.
    pub restore_time_ms: u64,
    /// The length of the history. It only grows within `epoch`.
    pub count: u64,
}

impl Watermark {
    /// Returns whether it names no point.
    pub fn is_none(self) -> bool {
        self.epoch == RecoveryId::default()
    }

    /// Returns the later one, or `None` if they have different epochs.
    pub fn select_later(self, other: Self) -> Option<Self> {
        if self.is_none() {
            Some(other)
        } else if other.is_none() {
            Some(self)
        } else {
            (self.epoch == other.epoch).then_some(if self.count < other.count {
                other
            } else {
                self
            })
        }
    }

    fn parse_text(text: &str) -> Option<Self> {
        let (epoch, rest) = text.split_once('-')?;
        let (restore_time_ms, count) = rest.split_once('-')?;
        Some(Self {
            epoch: decode(&u64::from_str_radix(epoch, 16).ok()?.to_be_bytes()).ok()?,
            restore_time_ms: restore_time_ms.parse().ok()?,
            count: count.parse().ok()?,
        })
    }
}

impl fmt::Display for Watermark {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for byte in encode(&self.epoch) {
            write!(formatter, "{byte:02x}")?;
        }
        write!(formatter, "-{}-{}", self.restore_time_ms, self.count)
    }
}

impl From<Watermark> for String {
    fn from(watermark: Watermark) -> Self {
        watermark.to_string()
    }
}

impl TryFrom<String> for Watermark {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::parse_text(&text).ok_or("a watermark has the form EPOCH-RESTORE_TIME_MS-COUNT")
    }
}

impl Schema for Watermark {
    fn describe_schema(hasher: &mut SchemaHasher) {
        <(RecoveryId, u64, u64)>::describe_schema(hasher);
    }
}

impl Context<'_> {
    /// Makes the responses that follow carry at least `watermark`. It is an output of the step, and so
    /// takes effect once the step's writes are stored. No role can read it.
    ///
    /// One of another epoch replaces the current one, and epochs have no order. Where two can be in use,
    /// raise the watermark that covers a response in the step that sends it.
    pub fn raise_watermark(&mut self, watermark: Watermark) {
        if !watermark.is_none() && !self.environment.is_checked() {
            self.services.outputs.push(Output::Watermark(watermark));
        }
    }
}
