//! The steps of a fault schedule.

use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

/// A subcommand of `pavane cluster`, or a partition between some nodes and all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Start,
    /// Stops and starts the nodes gracefully, one at a time. Later faults wait until all of them serve.
    Restart,
    Pause,
    Resume,
    /// Kills replicas, deletes their stored data, and starts them.
    Wipe,
    Partition,
    /// Loses only what the nodes send.
    PartitionOutbound,
    /// Loses only what the nodes receive.
    PartitionInbound,
    Heal,
    /// Changes nothing. It measures the recovery from a fault that another program causes.
    Mark,
}

impl FaultAction {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Start => "start",
            Self::Restart => "restart",
            Self::Pause => "pause",
            Self::Resume => "resume",
            Self::Wipe => "wipe",
            Self::Partition => "partition",
            Self::PartitionOutbound => "partition_outbound",
            Self::PartitionInbound => "partition_inbound",
            Self::Heal => "heal",
            Self::Mark => "mark",
        }
    }
}

/// One step of the fault schedule.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_seconds: f64,
    pub action: FaultAction,
    /// Patterns with `*` wildcards, separated by commas. Each is a node's name, `leader:GROUP`,
    /// `follower:GROUP`, `machine:NAME` or `domain:NAME`.
    #[serde(default)]
    pub nodes: String,
}

impl FromStr for Fault {
    type Err = String;

    /// Parses `SECONDS:ACTION:NODES`.
    fn from_str(text: &str) -> Result<Self, String> {
        let (seconds, remainder) = text
            .split_once(':')
            .ok_or("expected SECONDS:ACTION:NODES")?;
        let (action, nodes) = remainder.split_once(':').unwrap_or((remainder, ""));
        Ok(Self {
            at_seconds: seconds
                .parse()
                .map_err(|error| format!("{seconds:?} is not a time in seconds: {error}"))?,
            action: FaultAction::deserialize(action.into_deserializer())
                .map_err(|error: serde::de::value::Error| error.to_string())?,
            nodes: nodes.to_owned(),
        })
    }
}
