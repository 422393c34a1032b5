//! The results of gathers. A frame holds one as its accumulator while it waits.

use crate::codec::{Data, decode, encode};
use crate::exposure::{are_ties_identical, expose_senders, record_encoded_senders};
use crate::{Member, MemberMap};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, ops::Deref};

/// A commutative, associative and idempotent combination of replies.
pub trait Join {
    /// Combines two replies.
    fn join(self, other: Self) -> Self;
}

impl Join for () {
    fn join(self, (): Self) {}
}

impl<T: Join> Join for Option<T> {
    fn join(self, other: Self) -> Self {
        self.into_iter().chain(other).reduce(T::join)
    }
}

impl<A: Join, B: Join> Join for (A, B) {
    fn join(self, other: Self) -> Self {
        (self.0.join(other.0), self.1.join(other.1))
    }
}

/// A reply whose join is the maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Max<T>(pub T);

impl<T: Ord> Join for Max<T> {
    fn join(self, other: Self) -> Self {
        self.max(other)
    }
}

/// A reply whose join is the minimum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Min<T>(pub T);

impl<T: Ord> Join for Min<T> {
    fn join(self, other: Self) -> Self {
        self.min(other)
    }
}

/// Joins two encoded replies.
pub type JoinFunction = fn(&[u8], &[u8]) -> io::Result<Vec<u8>>;

/// The [`JoinFunction`] of `T`.
pub fn join_encoded<T: Data + Join>(left: &[u8], right: &[u8]) -> io::Result<Vec<u8>> {
    Ok(encode(&decode::<T>(left)?.join(decode(right)?)))
}

/// The result of a join gather.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Joined<T> {
    value: Option<T>,
    missing_count: u32,
}

impl<T> Joined<T> {
    /// Whether the threshold was met. It is false after a timeout.
    pub fn is_met(&self) -> bool {
        self.missing_count == 0
    }

    /// Returns the join of the replies, or `None` after a timeout or without any reply.
    pub fn get_value(&self) -> Option<&T> {
        self.value.as_ref()
    }

    /// Like [`Self::get_value`], by value.
    pub fn into_value(self) -> Option<T> {
        self.value
    }
}

/// The accumulator, for generated code.
#[doc(hidden)]
impl<T: Join> Joined<T> {
    pub fn new(threshold: usize) -> Self {
        Self {
            value: None,
            // No group has this many members.
            missing_count: threshold.try_into().unwrap_or(u32::MAX),
        }
    }

    pub fn add_reply(&mut self, reply: T) {
        self.value = self.value.take().join(Some(reply));
        self.missing_count = self.missing_count.saturating_sub(1);
    }

    /// Discards the replies, so that the outcome of a timeout does not depend on them.
    pub fn expire(&mut self) {
        *self = Self::new(1);
    }

    pub fn get_missing_count(&self) -> usize {
        self.missing_count as usize
    }
}

/// The result of a gather without a join: the replies by member.
///
/// The checker counts the replies, instead of enumerating their senders, if code calls only the methods of
/// this type that return no member, and drops the value in the step that ends the gather.
#[derive(Clone, Eq, BorshDeserialize)]
pub struct Replies<T> {
    replies: MemberMap<T>,
    member_count: u32,
}

impl<T> Replies<T> {
    #[doc(hidden)]
    pub fn new(member_count: usize) -> Self {
        Self {
            replies: MemberMap::new(),
            member_count: member_count as u32,
        }
    }

    #[doc(hidden)]
    pub fn add_reply(&mut self, member: Member, reply: T) {
        self.replies.insert(member, reply);
    }

    /// The bound `Fn` keeps `predicate` from changing or moving a variable of the frame.
    #[doc(hidden)]
    pub fn test_predicate(&self, predicate: impl Fn(&Self) -> bool) -> bool {
        predicate(self)
    }

    /// Whether `predicate` holds without one of the replies.
    pub(crate) fn has_sufficient_subset(&self, predicate: impl Fn(&Self) -> bool) -> bool
    where
        T: Clone,
    {
        self.replies.list_members().iter_by_id().any(|member| {
            let mut subset = self.clone();
            subset.replies.remove(member);
            predicate(&subset)
        })
    }

    /// Returns the size of the group that was asked.
    pub fn get_member_count(&self) -> usize {
        self.member_count as usize
    }

    /// Whether every member replied.
    pub fn is_complete(&self) -> bool {
        self.replies.len() == self.get_member_count()
    }

    /// Returns the number of replies.
    pub fn len(&self) -> usize {
        self.replies.len()
    }

    /// Whether no member replied.
    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    /// See [`MemberMap::count_values`].
    pub fn count_values(&self, predicate: impl Fn(&T) -> bool) -> usize {
        self.replies.count_values(predicate)
    }

    /// See [`MemberMap::join_values`].
    pub fn join_values<J: Join + fmt::Debug + BorshSerialize>(
        &self,
        transform: impl Fn(&T) -> J,
    ) -> Option<J> {
        expose_senders(|| self.replies.has_unordered_join(&transform));
        self.replies.join_values(transform)
    }

    /// See [`MemberMap::list_sorted_values`].
    pub fn list_sorted_values(&self) -> Vec<&T>
    where
        T: Ord + fmt::Debug + BorshSerialize,
    {
        let values = self.replies.list_sorted_values();
        expose_senders(|| are_ties_identical(&values));
        values
    }

    /// Returns the replies.
    pub fn into_map(self) -> MemberMap<T> {
        expose_senders(|| false);
        self.replies
    }
}

impl<T: PartialEq> Replies<T> {
    /// Whether every member replied with `expected`.
    pub fn has_all(&self, expected: T) -> bool {
        self.count_values(|reply| *reply == expected) == self.get_member_count()
    }

    /// Whether a majority of the group replied with `expected`.
    pub fn has_majority(&self, expected: T) -> bool {
        self.count_values(|reply| *reply == expected) > self.get_member_count() / 2
    }

    /// Whether some member replied with `expected`.
    pub fn has_any(&self, expected: T) -> bool {
        self.count_values(|reply| *reply == expected) > 0
    }
}

impl<T> Deref for Replies<T> {
    type Target = MemberMap<T>;

    fn deref(&self) -> &MemberMap<T> {
        expose_senders(|| false);
        &self.replies
    }
}

impl<T: PartialEq> PartialEq for Replies<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other && self.member_count == other.member_count
    }
}

impl<T: fmt::Debug> fmt::Debug for Replies<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (formatter.debug_struct("Replies"))
            .field("replies", &**self)
            .field("member_count", &self.member_count)
            .finish()
    }
}

impl<T: BorshSerialize> BorshSerialize for Replies<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.is_empty() {
            expose_senders(|| false);
            record_encoded_senders();
        }
        (&self.replies, self.member_count).serialize(writer)
    }
}
