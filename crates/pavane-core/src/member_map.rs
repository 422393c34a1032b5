//! Unordered collections of members.
//!
//! They are sorted by id, so that their encoding is canonical, and expose no iteration order, so
//! that a protocol stays symmetric. Closures are `Fn` for the same reason.

use crate::exposure::{are_ties_identical, expose_order, is_join_unordered};
use crate::{Join, Member, Ordered};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use std::{fmt, io};

/// An unordered map from members to values.
#[derive(Clone, PartialEq, Eq)]
pub struct MemberMap<V> {
    entries: SmallVec<[(Member, V); 4]>,
}

impl<V> MemberMap<V> {
    /// Creates an empty map.
    pub fn new() -> Self {
        Self {
            entries: SmallVec::new(),
        }
    }

    #[inline]
    fn find_index(&self, member: Member) -> Result<usize, usize> {
        // The members of a family usually have consecutive ids.
        if let Some(first) = self.entries.first()
            && let index = member.to_bits().wrapping_sub(first.0.to_bits()) as usize
            && self
                .entries
                .get(index)
                .is_some_and(|entry| entry.0 == member)
        {
            return Ok(index);
        }
        self.entries
            .binary_search_by_key(&member.to_bits(), |entry| entry.0.to_bits())
    }

    /// Records that the caller's result can depend on the order of the entries, unless `is_independent`.
    fn record_exposure(&self, is_independent: impl FnOnce() -> bool) {
        expose_order(self.entries.iter().map(|entry| entry.0), is_independent);
    }

    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether the map has no entries.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the value of `member`.
    pub fn get(&self, member: Member) -> Option<&V> {
        Some(&self.entries[self.find_index(member).ok()?].1)
    }

    /// Returns the value of `member` mutably.
    pub fn get_mut(&mut self, member: Member) -> Option<&mut V> {
        let index = self.find_index(member).ok()?;
        Some(&mut self.entries[index].1)
    }

    /// Returns the value of `member`, which is inserted as the default if it is absent.
    pub fn get_or_default(&mut self, member: Member) -> &mut V
    where
        V: Default,
    {
        let index = self.find_index(member).unwrap_or_else(|index| {
            self.entries.insert(index, (member, V::default()));
            index
        });
        &mut self.entries[index].1
    }

    /// Sets the value of `member` and returns the previous one.
    pub fn insert(&mut self, member: Member, value: V) -> Option<V> {
        match self.find_index(member) {
            Ok(index) => Some(std::mem::replace(&mut self.entries[index].1, value)),
            Err(index) => {
                self.entries.insert(index, (member, value));
                None
            }
        }
    }

    /// Removes `member` and returns its value.
    pub fn remove(&mut self, member: Member) -> Option<V> {
        Some(self.entries.remove(self.find_index(member).ok()?).1)
    }

    /// Keeps the entries that satisfy `predicate`.
    pub fn retain(&mut self, predicate: impl Fn(Member, &V) -> bool) {
        self.entries.retain(|entry| predicate(entry.0, &entry.1));
    }

    /// Returns the members that have a value.
    pub fn list_members(&self) -> MemberSet {
        self.select_members(|_, _| true)
    }

    /// Returns the members whose entries satisfy `predicate`.
    pub fn select_members(&self, predicate: impl Fn(Member, &V) -> bool) -> MemberSet {
        let entries = self
            .entries
            .iter()
            .filter(|entry| predicate(entry.0, &entry.1));
        entries.map(|entry| entry.0).collect()
    }

    /// Returns the number of values that satisfy `predicate`.
    pub fn count_values(&self, predicate: impl Fn(&V) -> bool) -> usize {
        self.entries
            .iter()
            .filter(|entry| predicate(&entry.1))
            .count()
    }

    /// Returns a map with the same members and transformed values.
    pub fn map_values<W>(&self, transform: impl Fn(Member, &V) -> W) -> MemberMap<W> {
        let entries = self
            .entries
            .iter()
            .map(|entry| (entry.0, transform(entry.0, &entry.1)));
        MemberMap {
            entries: entries.collect(),
        }
    }

    /// Combines each value of `other` into the value of the same member, which starts as the default.
    pub fn merge<W>(&mut self, other: &MemberMap<W>, combine: impl Fn(&mut V, &W))
    where
        V: Default,
    {
        for (member, value) in &other.entries {
            combine(self.get_or_default(*member), value);
        }
    }

    /// Returns the join of the transformed values, or `None` if the map is empty.
    pub fn join_values<J: Join + fmt::Debug + BorshSerialize>(
        &self,
        transform: impl Fn(&V) -> J,
    ) -> Option<J> {
        self.record_exposure(|| self.has_unordered_join(&transform));
        self.entries
            .iter()
            .map(|entry| transform(&entry.1))
            .reduce(J::join)
    }

    /// Whether the transformed values have one join in every order.
    pub(crate) fn has_unordered_join<J: Join + fmt::Debug + BorshSerialize>(
        &self,
        transform: impl Fn(&V) -> J,
    ) -> bool {
        is_join_unordered(self.len(), |index| transform(&self.entries[index].1))
    }

    /// Returns the values in their own order, which does not depend on member ids.
    pub fn list_sorted_values(&self) -> Vec<&V>
    where
        V: Ord + fmt::Debug + BorshSerialize,
    {
        let mut values: Vec<_> = self.entries.iter().map(|entry| &entry.1).collect();
        values.sort();
        self.record_exposure(|| are_ties_identical(&values));
        values
    }

    /// Iterates in index order over a map whose members belong to the ordered family `R`.
    pub fn iter_ordered<R: Ordered>(&self) -> impl Iterator<Item = (Member, &V)> {
        self.record_exposure(|| false);
        self.entries.iter().map(|entry| (entry.0, &entry.1))
    }

    /// Like [`Self::iter_ordered`], by value.
    pub fn into_iter_ordered<R: Ordered>(self) -> impl Iterator<Item = (Member, V)> {
        self.record_exposure(|| false);
        self.entries.into_iter()
    }
}

impl<V> Default for MemberMap<V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<V> std::ops::Index<Member> for MemberMap<V> {
    type Output = V;

    fn index(&self, member: Member) -> &V {
        self.get(member)
            .unwrap_or_else(|| panic!("the map has no value for {member:?}"))
    }
}

impl<V> FromIterator<(Member, V)> for MemberMap<V> {
    fn from_iter<I: IntoIterator<Item = (Member, V)>>(entries: I) -> Self {
        let mut map = Self::new();
        for (member, value) in entries {
            match map.entries.last() {
                Some(last) if last.0.to_bits() >= member.to_bits() => _ = map.insert(member, value),
                _ => map.entries.push((member, value)),
            }
        }
        map
    }
}

impl<V: fmt::Debug> fmt::Debug for MemberMap<V> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.entries.iter().map(|entry| (entry.0, &entry.1));
        formatter.debug_map().entries(entries).finish()
    }
}

impl<V: BorshSerialize> BorshSerialize for MemberMap<V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.as_slice().serialize(writer)
    }
}

impl<V: BorshDeserialize> BorshDeserialize for MemberMap<V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let entry_count = u32::deserialize_reader(reader)?;
        (0..entry_count)
            .map(|_| <(Member, V)>::deserialize_reader(reader))
            .collect()
    }
}

/// An unordered set of members.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberSet(MemberMap<()>);

impl MemberSet {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the number of members.
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether the set has no members.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `member` is in the set.
    pub fn contains(&self, member: Member) -> bool {
        self.0.get(member).is_some()
    }

    /// Adds `member` and returns whether it was absent.
    pub fn insert(&mut self, member: Member) -> bool {
        self.0.insert(member, ()).is_none()
    }

    /// Removes `member` and returns whether it was present.
    pub fn remove(&mut self, member: Member) -> bool {
        self.0.remove(member).is_some()
    }

    /// Returns the set without `member`.
    pub fn exclude(mut self, member: Member) -> Self {
        self.remove(member);
        self
    }

    /// Returns the members that satisfy `predicate`.
    pub fn select_members(&self, predicate: impl Fn(Member) -> bool) -> Self {
        self.0.select_members(|member, ()| predicate(member))
    }

    /// Returns the member of a set that has exactly one.
    pub fn get_single(&self) -> Option<Member> {
        (self.len() == 1).then(|| self.get_at(0))
    }

    /// Returns a map from each member to `compute(member)`.
    pub fn map_members<V>(&self, compute: impl Fn(Member) -> V) -> MemberMap<V> {
        self.0.map_values(|member, ()| compute(member))
    }

    /// Iterates in index order over a set whose members belong to the ordered family `R`.
    pub fn iter_ordered<R: Ordered>(&self) -> impl Iterator<Item = Member> {
        self.0.record_exposure(|| false);
        self.iter_by_id()
    }

    /// Iterates by id, for the runtime, the checker and generated code.
    #[doc(hidden)]
    pub fn iter_by_id(&self) -> impl Iterator<Item = Member> {
        self.0.entries.iter().map(|entry| entry.0)
    }

    #[inline]
    pub(crate) fn get_at(&self, index: usize) -> Member {
        self.0.entries[index].0
    }

    pub(crate) fn find_index(&self, member: Member) -> Option<usize> {
        self.0.find_index(member).ok()
    }
}

impl FromIterator<Member> for MemberSet {
    fn from_iter<I: IntoIterator<Item = Member>>(members: I) -> Self {
        Self(members.into_iter().map(|member| (member, ())).collect())
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().entries(self.iter_by_id()).finish()
    }
}
