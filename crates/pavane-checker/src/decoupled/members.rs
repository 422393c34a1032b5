//! The members of the search: single nodes or merged groups, ordered so that each symmetric family
//! is a range.

use super::settings::Settings;
use crate::transitions::Transitions;
use std::ops::Range;

pub struct Members {
    nodes_by_member: Vec<Vec<usize>>,
    member_by_node: Vec<usize>,
    families: Vec<Range<usize>>,
}

impl Members {
    pub fn new(transitions: &Transitions, settings: &Settings) -> Self {
        let nodes = &transitions.get_layout().nodes;
        let mut merged_groups = transitions.get_machine().list_replicated_groups();
        if !settings.merged_groups || merged_groups.len() < 2 {
            merged_groups.clear();
        }
        let list_group = |group| {
            (0..nodes.len())
                .filter(|&node| nodes[node].group == group)
                .collect()
        };
        let mut members: Vec<(Option<usize>, Vec<usize>)> = merged_groups
            .iter()
            .map(|&group| (None, list_group(group)))
            .collect();
        for (index, node) in nodes
            .iter()
            .enumerate()
            .filter(|(_, node)| !merged_groups.contains(&node.group))
        {
            members.push((
                node.symmetry_class.filter(|_| settings.symmetry),
                vec![index],
            ));
        }
        members.sort();
        let (mut families, mut start) = (Vec::new(), 0);
        for family in members.chunk_by(|left, right| left.0.is_some() && left.0 == right.0) {
            families.extend((family.len() > 1).then_some(start..start + family.len()));
            start += family.len();
        }
        let nodes_by_member: Vec<_> = members.into_iter().map(|member| member.1).collect();
        let find_member = |node| {
            nodes_by_member
                .iter()
                .position(|nodes| nodes.contains(&node))
                .expect("a node has a member")
        };
        Self {
            member_by_node: (0..nodes.len()).map(find_member).collect(),
            nodes_by_member,
            families,
        }
    }

    pub fn count_members(&self) -> usize {
        self.nodes_by_member.len()
    }

    pub fn has_merged_groups(&self) -> bool {
        self.nodes_by_member.len() < self.member_by_node.len()
    }

    pub fn list_nodes(&self, member: usize) -> &[usize] {
        &self.nodes_by_member[member]
    }

    pub fn get_member(&self, node: usize) -> usize {
        self.member_by_node[node]
    }

    /// Lists the ranges of at least two interchangeable members. Each of those is a single node.
    pub fn list_families(&self) -> &[Range<usize>] {
        &self.families
    }

    /// Returns the permutation of nodes that moves each member to `permutation[member]`.
    pub fn convert_permutation(&self, permutation: &[u8]) -> Vec<usize> {
        let convert_node = |(node, &member): (usize, &usize)| match usize::from(permutation[member])
        {
            image if image == member => node,
            image => self.nodes_by_member[image][0],
        };
        self.member_by_node
            .iter()
            .enumerate()
            .map(convert_node)
            .collect()
    }
}
