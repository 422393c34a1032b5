//! The durations of a topology, as a `with` module of serde.

use std::time::Duration;

pub(super) use humantime_serde::serialize;
use serde::de::Error;
use serde::de::value::StrDeserializer;
use serde::{Deserialize, Deserializer};

/// Refuses the unit `M`, which humantime reads as months.
pub(super) fn verify_units(text: &str) -> Result<(), String> {
    let mut units = text.split(|character: char| !character.is_alphabetic());
    match units.any(|unit| unit == "M") {
        true => Err(format!(
            "the unit `M` in \"{text}\" is ambiguous; expected `m` for minutes or `months` in a duration, and no unit in an integer"
        )),
        false => Ok(()),
    }
}

pub(super) fn deserialize<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    let text = String::deserialize(deserializer)?;
    verify_units(&text).map_err(D::Error::custom)?;
    humantime_serde::deserialize(StrDeserializer::new(&text)).map(Some)
}
