//! Finds the part to which a message is addressed.

use crate::{Header, NodeKind, PartId, PartInfo, Rejection};
use foldhash::fast::FixedState;
use std::collections::HashMap;

/// The index of a host, and one of its parts.
type Target = (usize, &'static PartInfo);

/// The parts of a node, by each id that they accept.
#[derive(Default)]
pub(super) struct PartTable {
    /// The parts that are equal in all versions.
    unmarked: HashMap<PartId, Target, FixedState>,
    /// Two variants have one id if they differ only in code that no fingerprint covers.
    marked: HashMap<PartId, Vec<Target>, FixedState>,
}

impl PartTable {
    /// # Panics
    /// If the table has `part` already.
    pub fn add_part(&mut self, kind: &NodeKind, host_index: usize, part: &'static PartInfo) {
        let (procedure, target) = (part.procedure, (host_index, part));
        let is_same = |listed: &Target| std::ptr::eq(listed.1, part);
        assert!(
            !self.unmarked.contains_key(&part.id)
                && !self
                    .marked
                    .get(&part.id)
                    .is_some_and(|targets| targets.iter().any(is_same)),
            "node kind `{}` hosts `{}` of `{}` twice",
            kind.name,
            part.name,
            procedure.name
        );
        let versions = procedure.schema.get_marks().list_versions().into_iter();
        for id in versions.flat_map(|version| part.list_accepted_ids(version)) {
            if !procedure.has_marks() {
                self.unmarked.insert(id, target);
            } else if let targets = self.marked.entry(id).or_default()
                && !targets.iter().any(is_same)
            {
                targets.push(target);
            }
        }
    }

    #[inline]
    pub fn find_part(&self, header: &Header) -> Option<Target> {
        self.unmarked.get(&header.part).copied().or_else(|| {
            let mut targets = self.marked.get(&header.part)?.iter().copied();
            targets.find(|target| target.1.accepts_id(header.part, header.frame.version))
        })
    }

    /// Returns why [`Self::find_part`] has no result.
    #[cold]
    pub fn describe_unknown_part(&self, header: &Header) -> Rejection {
        let (id, version) = (header.part, header.frame.version);
        let targets = self.unmarked.values().chain(self.marked.values().flatten());
        let parts = Vec::from_iter(
            targets
                .map(|target| target.1)
                .filter(|part| part.id.has_same_procedure(id)),
        );
        // Another name of the same variant has another last byte.
        let is_same_variant = |part: &&PartInfo| {
            part.procedure.versions.contains(version)
                && part.procedure.get_wire_id(part.id, version).0 >> 8 == id.0 >> 8
        };
        match parts.first().filter(|_| !parts.iter().any(is_same_variant)) {
            Some(part) => Rejection::OtherVersion(part.procedure.format_name()),
            None => Rejection::UnknownPart(id.0),
        }
    }
}
