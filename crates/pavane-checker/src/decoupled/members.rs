//! The members of a search: nodes, ordered so that each symmetric family is a range, or groups.

use super::settings::Settings;
use crate::machine::ViewPropertyKind;
use crate::transitions::Transitions;
use std::ops::Range;

pub struct Members {
    /// The first node of each member.
    node_by_member: Vec<usize>,
    member_by_node: Vec<usize>,
    families: Vec<Range<usize>>,
    /// The index of each member's group among the members of the outer search, if there is one.
    group_by_member: Option<Vec<usize>>,
}

/// Returns the index of each node's group if [`Settings::merged_groups`] applies. A node that is no
/// replica forms a group by itself.
fn assign_groups(transitions: &Transitions, settings: &Settings) -> Option<Vec<usize>> {
    let layout = transitions.get_layout();
    let replicated = transitions.get_machine().list_replicated_groups();
    // A state of a group stands for many views, so no property may compare those of two groups.
    let are_views_in_groups = layout
        .view_properties
        .iter()
        .all(|property| match property.kind {
            ViewPropertyKind::GroupPair => layout
                .nodes
                .iter()
                .all(|node| replicated.contains(&node.group)),
            kind => kind == ViewPropertyKind::Progress,
        });
    let mut single_groups = replicated.len()..;
    let groups = layout.nodes.iter().map(|node| {
        replicated
            .iter()
            .position(|&group| group == node.group)
            .or_else(|| single_groups.next())
    });
    (settings.merged_groups && replicated.len() > 1 && are_views_in_groups)
        .then(|| groups.flatten().collect())
}

impl Members {
    /// Creates one member for each node.
    pub fn from_nodes(transitions: &Transitions, settings: &Settings) -> Self {
        let nodes = &transitions.get_layout().nodes;
        let group_by_node = assign_groups(transitions, settings);
        let get_class = |node: usize| {
            let class = nodes[node].symmetry_class.filter(|_| settings.symmetry)?;
            Some((class, group_by_node.as_ref().map(|groups| groups[node])))
        };
        let mut node_by_member = Vec::from_iter(0..nodes.len());
        node_by_member.sort_by_key(|&node| get_class(node));
        let (mut families, mut start) = (Vec::new(), 0);
        for family in node_by_member.chunk_by(|&left, &right| {
            get_class(left).is_some() && get_class(left) == get_class(right)
        }) {
            families.extend((family.len() > 1).then_some(start..start + family.len()));
            start += family.len();
        }
        let mut member_by_node = Vec::from_iter(0..nodes.len());
        member_by_node.sort_by_key(|&member| node_by_member[member]);
        let group_by_member =
            group_by_node.map(|groups| node_by_member.iter().map(|&node| groups[node]).collect());
        Self {
            node_by_member,
            member_by_node,
            families,
            group_by_member,
        }
    }

    /// Returns the members of the outer search, one for each group, if groups are merged.
    pub fn merge_groups(&self) -> Option<Self> {
        let groups = self.group_by_member.as_ref()?;
        let member_by_node: Vec<_> = self
            .member_by_node
            .iter()
            .map(|&member| groups[member])
            .collect();
        let node_by_member = (0..)
            .map_while(|group| member_by_node.iter().position(|&other| other == group))
            .collect();
        Some(Self {
            node_by_member,
            member_by_node,
            families: Vec::new(),
            group_by_member: None,
        })
    }

    pub fn count_members(&self) -> usize {
        self.node_by_member.len()
    }

    pub fn get_node(&self, member: usize) -> usize {
        self.node_by_member[member]
    }

    pub fn get_member(&self, node: usize) -> usize {
        self.member_by_node[node]
    }

    /// Returns the member of the outer search that `member` belongs to, if groups are merged.
    pub fn get_group(&self, member: usize) -> Option<usize> {
        Some(self.group_by_member.as_ref()?[member])
    }

    /// Whether `member` is a merged group by itself.
    pub fn is_single(&self, member: usize) -> bool {
        let groups = self.group_by_member.as_ref();
        groups.is_some_and(|groups| {
            groups
                .iter()
                .filter(|&&group| group == groups[member])
                .count()
                == 1
        })
    }

    /// Lists the ranges of at least two interchangeable members.
    pub fn list_families(&self) -> &[Range<usize>] {
        &self.families
    }

    /// Returns the permutation of nodes that moves each member to `permutation[member]`.
    pub fn convert_permutation(&self, permutation: &[u8]) -> Vec<usize> {
        let convert_node = |(node, &member): (usize, &usize)| match usize::from(permutation[member])
        {
            image if image == member => node,
            image => self.node_by_member[image],
        };
        self.member_by_node
            .iter()
            .enumerate()
            .map(convert_node)
            .collect()
    }
}
