//! Which code a node runs, and which other code its deployment has declared compatible.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_128;

/// A build, with the pairs that were declared for it. `docs/operations/upgrade.md` describes both.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BuildIdentity {
    /// A hash of all inputs of the protocol crate and its dependencies, or [`Self::UNKNOWN_ID`].
    pub id: String,
    /// The other id of each declared pair that has `id`.
    pub compatible_ids: BTreeSet<String>,
}

/// The build that wrote the data of version 0.5.0 or an earlier one.
impl Default for BuildIdentity {
    fn default() -> Self {
        Self::new(Self::UNKNOWN_ID, [])
    }
}

impl BuildIdentity {
    /// The id of [`Self::default`].
    pub const UNKNOWN_ID: &str = "unknown";

    /// Creates the identity of the build `id`.
    pub fn new<'a>(id: &str, compatible_ids: impl IntoIterator<Item = &'a str>) -> Self {
        Self {
            id: id.to_owned(),
            compatible_ids: compatible_ids.into_iter().map(str::to_owned).collect(),
        }
    }

    /// Returns the id of a build with `inputs`: 32 hexadecimal digits.
    pub fn compute_id(inputs: &impl BorshSerialize) -> String {
        format!("{:032x}", xxh3_128(&crate::encode(inputs)))
    }

    /// Returns whether both are the same build, or either declares their pair. It is not transitive.
    pub fn is_compatible(&self, other: &Self) -> bool {
        self.id == other.id
            || self.compatible_ids.contains(&other.id)
            || other.compatible_ids.contains(&self.id)
    }

    /// Returns the instruction for declaring this build compatible with `previous`.
    pub fn describe_declaration(&self, previous: &Self) -> String {
        format!(
            "add `compatible-builds = [[\"{}\", \"{}\"]]` under `[package.metadata.pavane]` in the protocol's Cargo.toml, and build again",
            previous.id, self.id
        )
    }
}

impl crate::System {
    /// Returns this system as part of `build`, which is never freed.
    pub fn with_build(self, build: BuildIdentity) -> Self {
        let build = Some(&*Box::leak(Box::new(build)));
        Self { build, ..self }
    }

    /// Returns the identity of [`Self::with_build`]. The runtime always sets one; the nodes of a simulation share a default.
    pub fn get_build(&self) -> BuildIdentity {
        (self.build.cloned()).unwrap_or_else(|| BuildIdentity::new("simulated", []))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compatibility_is_symmetric_and_not_transitive() {
        let first = BuildIdentity::new("first", []);
        let second = BuildIdentity::new("second", ["first"]);
        let third = BuildIdentity::new("third", ["second"]);
        assert!(first.is_compatible(&first));
        assert!(first.is_compatible(&second) && second.is_compatible(&first));
        assert!(!first.is_compatible(&third) && !third.is_compatible(&first));
        assert!(!first.is_compatible(&BuildIdentity::default()));
    }
}
