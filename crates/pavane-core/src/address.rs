//! The ids by which messages find roles, parts and frames.

use crate::{ClusterVersion, Member, MemberSet};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{cmp::Ordering, fmt, hash::Hash, hash::Hasher, io};
use xxhash_rust::{const_xxh3, xxh3};

const fn hash_name(name: &str) -> u32 {
    const_xxh3::xxh3_64(name.as_bytes()) as u32
}

/// Identifies a role by its name, which is unique in a system.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct RoleId(pub u32);

impl RoleId {
    /// Returns the id of the role `name`.
    pub const fn new(name: &str) -> Self {
        Self(hash_name(name))
    }
}

/// Identifies one version of one part: the program of one name in one procedure.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct PartId(pub u64);

impl PartId {
    /// Addresses no part. The broadcast projection sends its surplus labels here.
    pub const NONE: Self = Self(0);

    /// Addresses the garbage collector of durable frames, which every role has.
    pub const COLLECTOR: Self = Self(u64::MAX);

    /// `procedure` is `Protocol::procedure`; `fingerprint` covers its program points and types.
    pub const fn new(procedure: &str, fingerprint: u64, part_index: u8) -> Self {
        let procedure_bits = (hash_name(procedure) as u64) << 40;
        Self(procedure_bits | (fingerprint as u32 as u64) << 8 | part_index as u64)
    }

    /// Mixes `schema` into the bits of the fingerprint.
    #[inline]
    pub(crate) fn add_schema(self, schema: u64) -> Self {
        Self(self.0 ^ (schema & 0xFF_FFFF_FF00))
    }

    /// Whether both ids belong to procedures of one name, in any version.
    pub fn has_same_procedure(self, other: Self) -> bool {
        self.0 >> 40 == other.0 >> 40
    }
}

/// The address of a frame within a member. The members of a group name share one address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FrameId {
    /// The member that started the instance.
    pub origin: Member,
    /// The boot nonce of `origin`, or its term if it is replicated.
    pub nonce: u64,
    /// Numbers the instances of the procedure under `nonce`, below flag bits and a trigger tag.
    pub counter: u64,
    /// A hash of the procedure, calls, loop indices and name, above two flag bits.
    pub path: u64,
    /// The version at which the instance started. All of its frames and messages have that one.
    pub version: ClusterVersion,
}

/// The encoding omits [`ClusterVersion::INITIAL`].
impl BorshSerialize for FrameId {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_version = !self.version.is_initial();
        let counter = self.counter | (Self::ENCODED_VERSION_BIT * u64::from(has_version));
        (self.origin, self.nonce, counter, self.path).serialize(writer)?;
        match has_version {
            true => self.version.serialize(writer),
            false => Ok(()),
        }
    }
}

impl BorshDeserialize for FrameId {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (origin, nonce, counter, path) = <(_, _, u64, _)>::deserialize_reader(reader)?;
        let version = match counter & Self::ENCODED_VERSION_BIT {
            0 => ClusterVersion::INITIAL,
            _ => ClusterVersion::deserialize_reader(reader)?,
        };
        let counter = counter & !Self::ENCODED_VERSION_BIT;
        Ok(Self {
            origin,
            nonce,
            counter,
            path,
            version,
        })
    }
}

impl FrameId {
    const DURABLE_BIT: u64 = 1;
    const SHARED_BIT: u64 = 2;
    const FLAG_MASK: u64 = 3;
    /// Set in the `counter` of each durable instance that version 0.5.0 or a later one starts.
    const VERSIONED_CALLS_BIT: u64 = 1 << 63;
    /// In the `counter` of a durable instance that a timer or condition has started, a nonzero hash of its procedure.
    const TRIGGER_TAG_MASK: u64 = 0xFFFF << 47;
    /// Set in the encoding of `counter` if that of `version` follows.
    const ENCODED_VERSION_BIT: u64 = 1 << 46;
    /// Set in the `counter` of each durable instance that a release after 0.7.0 starts.
    const STABLE_CALLS_BIT: u64 = 1 << 45;
    const NUMBER_MASK: u64 = Self::STABLE_CALLS_BIT - 1;

    pub(crate) fn create_root(
        origin: Member,
        nonce: u64,
        counter: u64,
        part: PartId,
        is_durable: bool,
    ) -> Self {
        let flags = (Self::VERSIONED_CALLS_BIT | Self::STABLE_CALLS_BIT) * u64::from(is_durable);
        let path = xxh3::xxh3_64(&part.0.to_le_bytes()) & !Self::FLAG_MASK | u64::from(is_durable);
        Self {
            origin,
            nonce,
            counter: counter & Self::NUMBER_MASK | flags,
            path,
            version: ClusterVersion::INITIAL,
        }
    }

    /// Returns the number of the instance under its origin and nonce.
    pub fn get_number(self) -> u64 {
        self.counter & Self::NUMBER_MASK
    }

    /// Returns the tag of the timer or condition that has started this durable instance, or 0.
    pub(crate) fn get_trigger_tag(self) -> u64 {
        self.counter & Self::TRIGGER_TAG_MASK
    }

    /// Returns the tag for this root address, which a timer or condition has started.
    pub(crate) fn compute_trigger_tag(self) -> u64 {
        (self.path & Self::TRIGGER_TAG_MASK).max(1 << Self::TRIGGER_TAG_MASK.trailing_zeros())
    }

    pub(crate) fn add_trigger_tag(mut self, tag: u64) -> Self {
        self.counter |= tag;
        self
    }

    /// Returns the site of a call with several names, for [`Self::derive_child`]. `site` depends on the
    /// caller's fingerprint, so that the callees of two variants of a caller never take each other's messages.
    /// A stored instance of a release before 0.5.0 keeps `ordinal`, and one up to 0.7.0 `previous_site`.
    #[doc(hidden)]
    #[inline]
    pub fn select_call_site(self, [ordinal, previous_site, site]: [u32; 3]) -> u32 {
        match self.is_durable() {
            true if self.counter & Self::VERSIONED_CALLS_BIT == 0 => ordinal,
            true if self.counter & Self::STABLE_CALLS_BIT == 0 => previous_site,
            _ => site,
        }
    }

    /// Returns the address that belongs to the call or binding at `site` in `iteration`. All names
    /// of a procedure derive the same addresses, so a call needs no message.
    #[inline]
    pub fn derive_child(self, site: u32, iteration: &[u64]) -> Self {
        let mix = |seed, word: u64| xxh3::xxh3_64_with_seed(&word.to_le_bytes(), seed);
        let hash = iteration
            .iter()
            .copied()
            .fold(mix(self.path, site.into()), mix);
        Self {
            path: hash & !Self::FLAG_MASK | self.path & Self::FLAG_MASK,
            ..self
        }
    }

    /// Returns an address of the same instance that only `member` derives from this shared one.
    pub(crate) fn derive_for_member(self, member: Member) -> Self {
        let mut id = self.derive_child(u32::MAX, &[member.to_bits().into()]);
        id.path &= !Self::SHARED_BIT;
        id
    }

    /// Whether this frame of `part` is the first of its instance, which no call has started.
    pub fn is_root(self, part: PartId) -> bool {
        self.path == Self::create_root(self.origin, 0, 0, part, self.is_durable()).path
    }

    /// Whether the frame is logged and its messages are retransmitted.
    pub fn is_durable(self) -> bool {
        self.path & Self::DURABLE_BIT != 0
    }

    /// Whether several members may have a frame with this address.
    #[doc(hidden)]
    pub fn is_shared(self) -> bool {
        self.path & Self::SHARED_BIT != 0
    }

    pub(crate) fn mark_shared(self) -> Self {
        Self {
            path: self.path | Self::SHARED_BIT,
            ..self
        }
    }

    fn to_tuple(self) -> (u64, u64, u64, u32) {
        (self.path, self.counter, self.nonce, self.origin.to_bits())
    }
}

impl Hash for FrameId {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.to_tuple().hash(hasher);
    }
}

impl Ord for FrameId {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.to_tuple(), self.version).cmp(&(other.to_tuple(), other.version))
    }
}

impl PartialOrd for FrameId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for FrameId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            origin,
            nonce,
            path,
            ..
        } = self;
        let counter = self.get_number();
        write!(formatter, "{origin:?}.{nonce}.{counter}.{:04x}", path >> 48)
    }
}

/// The binding of a name to one member.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Name {
    /// The member that runs the name's part.
    pub member: Member,
    /// The address of the name's frame at `member`.
    pub frame: FrameId,
}

impl Name {
    /// Returns the same member's name inside the call at `site` in `iteration`.
    #[inline]
    pub fn derive_child(self, site: u32, iteration: &[u64]) -> Self {
        Self {
            frame: self.frame.derive_child(site, iteration),
            ..self
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.member.fmt(formatter)
    }
}

/// The binding of a name to a group of members.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupName {
    /// The members that run the name's part.
    pub members: MemberSet,
    /// The address of the name's frame at each member.
    pub frame: FrameId,
}

impl GroupName {
    /// Returns the same members' name inside the call at `site` in `iteration`.
    #[inline]
    pub fn derive_child(&self, site: u32, iteration: &[u64]) -> Self {
        Self {
            members: self.members.clone(),
            frame: self.frame.derive_child(site, iteration),
        }
    }

    /// Lists the name of each member, for a scatter.
    pub fn list_names(&self) -> impl Iterator<Item = Name> {
        self.members.iter_by_id().map(|member| Name {
            member,
            frame: self.frame,
        })
    }
}

impl fmt::Debug for GroupName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.members.fmt(formatter)
    }
}
