//! The cluster version, and the encoding of the fields that only some versions have.
//!
//! `docs/operations/upgrade.md` describes how a cluster moves from one version to the next.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{cell::Cell, fmt, io};

/// Selects the formats that a node writes, and the variant of each procedure that it starts.
///
/// The derived order only sorts. [`Self::includes`] compares two versions.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ClusterVersion {
    /// The number that `#[version(N)]` declares, and to which `#[since(N)]` refers.
    pub protocol: u16,
    /// The number of Pavane's own formats and protocols, to which `#[since(pavane = N)]` refers.
    pub pavane: u16,
}

impl ClusterVersion {
    /// The version of a protocol that declares none, and of all data of release 0.7.0 or earlier.
    pub const INITIAL: Self = Self::new(1, 1);
    /// Stands for the latest version of any build, in which all marks have taken effect.
    pub const LATEST: Self = Self::new(u16::MAX, u16::MAX);
    /// [`Self::pavane`] in the latest version of this release.
    pub const PAVANE_NUMBER: u16 = 1;

    /// Creates a version from its two numbers.
    pub const fn new(protocol: u16, pavane: u16) -> Self {
        Self { protocol, pavane }
    }

    /// Returns whether no number of `other` is greater.
    #[inline]
    pub const fn includes(self, other: Self) -> bool {
        self.protocol >= other.protocol && self.pavane >= other.pavane
    }

    /// Returns the earliest version that includes both.
    pub fn join(self, other: Self) -> Self {
        Self::new(
            self.protocol.max(other.protocol),
            self.pavane.max(other.pavane),
        )
    }

    /// Returns the latest version that both include.
    #[inline]
    pub fn meet(self, other: Self) -> Self {
        Self::new(
            self.protocol.min(other.protocol),
            self.pavane.min(other.pavane),
        )
    }

    /// Returns whether this is [`Self::INITIAL`].
    pub fn is_initial(&self) -> bool {
        *self == Self::INITIAL
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.pavane {
            1 => write!(formatter, "{}", self.protocol),
            pavane => write!(formatter, "{} (pavane = {pavane})", self.protocol),
        }
    }
}

/// The versions that the marks of a field select, or that one variant of a procedure serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRange {
    /// The earliest version.
    pub first: ClusterVersion,
    /// The latest version.
    pub last: ClusterVersion,
}

impl VersionRange {
    /// The range of what has no mark.
    pub const ALL: Self = Self {
        first: ClusterVersion::INITIAL,
        last: ClusterVersion::LATEST,
    };

    /// Decodes the first and the last of each number, which the compiler passes as a generic argument.
    #[doc(hidden)]
    pub const fn from_bits(bits: u64) -> Self {
        Self {
            first: ClusterVersion::new((bits >> 48) as u16, (bits >> 16) as u16),
            last: ClusterVersion::new((bits >> 32) as u16, bits as u16),
        }
    }

    /// Returns whether `version` is not before the range.
    #[inline]
    pub const fn has_begun(self, version: ClusterVersion) -> bool {
        version.includes(self.first)
    }

    /// Returns whether `version` is in the range.
    #[inline]
    pub const fn contains(self, version: ClusterVersion) -> bool {
        self.has_begun(version) && self.last.includes(version)
    }

    /// Returns whether each version of `other` is in the range.
    pub const fn covers(self, other: Self) -> bool {
        self.contains(other.first) && self.contains(other.last)
    }
}

/// The numbers at which some marks take effect.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks {
    protocol: BTreeSet<u16>,
    pavane: BTreeSet<u16>,
}

impl Marks {
    pub fn add_range(&mut self, VersionRange { first, last }: VersionRange) {
        let list_numbers = |first: u16, last: u16| {
            (Some(first).filter(|&first| first > 1).into_iter()).chain(last.checked_add(1))
        };
        self.protocol
            .extend(list_numbers(first.protocol, last.protocol));
        self.pavane.extend(list_numbers(first.pavane, last.pavane));
    }

    pub fn add_marks(&mut self, other: &Self) {
        self.protocol.extend(&other.protocol);
        self.pavane.extend(&other.pavane);
    }

    pub fn is_empty(&self) -> bool {
        self.protocol.is_empty() && self.pavane.is_empty()
    }

    /// Lists [`ClusterVersion::INITIAL`] and each version at which a mark takes effect, in ascending order.
    /// Any other version behaves like the last of them that it includes.
    pub fn list_versions(&self) -> Vec<ClusterVersion> {
        let list_numbers =
            |numbers: &BTreeSet<u16>| [vec![1], Vec::from_iter(numbers.clone())].concat();
        let pavane_numbers = list_numbers(&self.pavane);
        let versions = list_numbers(&self.protocol)
            .into_iter()
            .flat_map(|protocol| {
                (pavane_numbers.iter()).map(move |&pavane| ClusterVersion::new(protocol, pavane))
            });
        versions.collect()
    }

    /// Adds the marks that `find_marks` returns for any version. Those inside the type of a marked field
    /// appear only in the versions of that field.
    pub fn complete(&mut self, mut find_marks: impl FnMut(ClusterVersion) -> Self) {
        let mut visited = Self::default();
        while *self != visited {
            visited = self.clone();
            for version in visited.list_versions() {
                self.add_marks(&find_marks(version));
            }
        }
    }
}

thread_local! {
    /// Borsh passes no context to the encoding of a field.
    static ENCODING_VERSION: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::LATEST) };
}

/// While it exists, values are encoded and decoded with the fields of one version. Otherwise they have
/// those of [`ClusterVersion::LATEST`].
pub(crate) struct EncodingScope {
    outer_version: ClusterVersion,
}

impl EncodingScope {
    #[inline]
    pub fn enter(version: ClusterVersion) -> Self {
        let outer_version = ENCODING_VERSION.replace(version);
        Self { outer_version }
    }

    /// Returns whether an encoding may omit fields that the value has.
    #[inline]
    pub fn is_restricted() -> bool {
        ENCODING_VERSION.get() != ClusterVersion::LATEST
    }
}

impl Drop for EncodingScope {
    #[inline]
    fn drop(&mut self) {
        ENCODING_VERSION.set(self.outer_version);
    }
}

/// Gives the fields of `value` that its encoding omits their defaults, and returns that encoding.
pub(crate) fn restrict_value<T: crate::Data>(value: &mut T) -> Vec<u8> {
    let bytes = crate::encode(value);
    *value = crate::decode(&bytes).expect("a value decodes its own encoding");
    bytes
}

/// The encoding of a field whose marks are [`VersionRange::from_bits`] of `BITS`.
#[doc(hidden)]
pub struct MarkedField<const BITS: u64>;

impl<const BITS: u64> MarkedField<BITS> {
    #[inline]
    fn is_encoded() -> bool {
        VersionRange::from_bits(BITS).contains(ENCODING_VERSION.get())
    }

    #[inline]
    pub fn serialize(value: &impl BorshSerialize, writer: &mut impl io::Write) -> io::Result<()> {
        match Self::is_encoded() {
            true => value.serialize(writer),
            false => Ok(()),
        }
    }

    #[inline]
    pub fn deserialize<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
        match Self::is_encoded() {
            true => T::deserialize_reader(reader),
            false => Ok(T::default()),
        }
    }
}
