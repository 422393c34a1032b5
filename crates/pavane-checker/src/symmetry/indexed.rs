//! Symmetry among the members of an `ordered` family whose indices no code reads.
//!
//! `get_index`, `get_member_at` and `iter_ordered` are the only operations that tell such a family from
//! an unordered one, and each exposes its members. The search assumes that the family is symmetric. The
//! first call that exposes one of its nodes ends the search, which starts again with that node *pinned*.

use crate::machine::Layout;

/// The symmetry of fewer nodes gains less than its verification costs.
const MIN_CLASS_SIZE: usize = 4;

/// A set of node indices, in the form of [`pavane_core::exposure::track_exposure`].
pub(crate) type NodeMask = u128;

impl Layout {
    /// Makes the nodes of `ordered` families interchangeable, except `pinned_nodes`.
    pub(crate) fn assume_indexed_symmetry(&mut self, pinned_nodes: NodeMask) {
        if self.nodes.len() > NodeMask::BITS as usize {
            return;
        }
        let classes = Vec::from_iter(self.nodes.iter().enumerate().map(|(index, node)| {
            node.indexed_class
                .filter(|_| pinned_nodes >> index & 1 == 0)
        }));
        for (node, class) in self.nodes.iter_mut().zip(&classes) {
            let size = classes.iter().filter(|&other| other == class).count();
            if class.is_some() && size >= MIN_CLASS_SIZE {
                node.symmetry_class = *class;
            }
        }
    }

    /// Returns the nodes that [`Self::assume_indexed_symmetry`] has made interchangeable.
    pub(crate) fn get_unpinned_nodes(&self) -> NodeMask {
        let nodes = self.nodes.iter().enumerate();
        let unpinned =
            nodes.filter(|(_, node)| node.indexed_class.and(node.symmetry_class).is_some());
        unpinned.map(|(index, _)| 1 << index).sum()
    }
}
