//! The nodes of a cluster, and the members of each role.

use crate::{BuildIdentity, Family, KindInfo, Member, MemberSet, RoleId, System};
use std::{collections::HashMap, ops::Range};

type Families = HashMap<RoleId, FamilyMembers, foldhash::fast::FixedState>;

/// How far the removal of a group is. It never returns to an earlier value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Presence {
    /// No removal has begun.
    #[default]
    Staying,
    /// The group runs, and is to hand over its data.
    Leaving,
    /// It never runs again, and keeps only its indices.
    Retired,
}

/// What has happened to a group since the cluster's creation.
#[derive(Clone, Copy, Debug, Default)]
pub struct GroupChange {
    /// Whether it was added. The added groups of a kind follow its others.
    pub is_added: bool,
    /// How far its removal is.
    pub presence: Presence,
}

/// The members of one role.
#[derive(Clone, Debug, Default)]
pub(crate) struct FamilyMembers {
    /// All that have an index, which includes the retired ones.
    pub indexed: MemberSet,
    /// Those that are not retired.
    pub current: MemberSet,
    pub leaving: MemberSet,
    pub initial_count: usize,
}

/// A run of consecutive nodes of one kind. It is one member of that kind's replicated role.
#[derive(Clone, Debug)]
pub struct Group {
    /// The kind of the nodes.
    pub kind: &'static KindInfo,
    /// The indices of the nodes.
    pub nodes: Range<usize>,
    /// Whether it was added, or is removed.
    pub change: GroupChange,
    pub(crate) members: MemberSet,
}

/// The nodes of a cluster. Every node belongs to exactly one group.
#[derive(Clone, Debug)]
pub struct Membership {
    groups: Vec<Group>,
    families: Families,
    is_replication_enabled: bool,
    build: BuildIdentity,
    /// The latest version that the build supports.
    pub(crate) build_version: crate::ClusterVersion,
}

impl Membership {
    /// Numbers groups and nodes in the order of `groups`, which holds kind names and node counts.
    ///
    /// # Errors
    /// A message that names an unknown kind or a single role that has several members, or the error of
    /// [`System::validate_names`].
    pub fn new(system: &System, groups: &[(&str, usize)]) -> Result<Self, String> {
        Self::build(system, groups, true)
    }

    /// Like [`Self::new`], but each node runs its kind's replicated role as a plain role on its own
    /// disk, without the roles that implement the log.
    pub fn without_replication(system: &System, groups: &[(&str, usize)]) -> Result<Self, String> {
        Self::build(system, groups, false)
    }

    fn build(
        system: &System,
        sizes: &[(&str, usize)],
        is_replication_enabled: bool,
    ) -> Result<Self, String> {
        system.validate_names()?;
        let mut groups = Vec::new();
        let mut node_count = 0;
        for &(kind_name, size) in sizes {
            let kind = system.find_kind(kind_name)?;
            let nodes = node_count..node_count + size;
            node_count = nodes.end;
            let members: MemberSet = nodes.clone().map(Member::from_node).collect();
            groups.push(Group {
                kind,
                nodes,
                change: GroupChange::default(),
                members,
            });
        }
        let mut membership = Self {
            groups,
            families: Families::default(),
            is_replication_enabled,
            build: system.get_build(),
            build_version: system.get_version(),
        };
        membership.collect_families().map(|()| membership)
    }

    /// Returns the same groups, each with the result of `get_change` for its index.
    pub fn with_changes(mut self, get_change: impl Fn(usize) -> GroupChange) -> Self {
        for (index, group) in self.groups.iter_mut().enumerate() {
            group.change = get_change(index);
        }
        (self.collect_families()).expect("no role has gained a member");
        self
    }

    fn collect_families(&mut self) -> Result<(), String> {
        self.families.clear();
        for (group_index, group) in self.groups.iter().enumerate() {
            let GroupChange { is_added, presence } = group.change;
            for hosted in group.kind.roles {
                let members = match hosted.is_replicated && self.is_replication_enabled {
                    true => vec![Member::from_group(group_index)],
                    false => group.nodes.clone().map(Member::from_node).collect(),
                };
                for role in hosted.info.list_roles() {
                    let family = self.families.entry(role.id).or_default();
                    for &member in &members {
                        family.initial_count +=
                            usize::from(family.indexed.insert(member) && !is_added);
                        if presence != Presence::Retired {
                            family.current.insert(member);
                        }
                        if presence == Presence::Leaving {
                            family.leaving.insert(member);
                        }
                    }
                    if role.family == Family::Single && family.indexed.len() > 1 {
                        return Err(format!(
                            "role `{0}` has one member, but the nodes of kind `{1}` give it {2}; declare it as `{0}[]`",
                            role.name,
                            group.kind.name,
                            family.indexed.len()
                        ));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the build of the system that declares the kinds.
    pub fn get_build(&self) -> &BuildIdentity {
        &self.build
    }

    /// Checks that each role of a kind that is not `#[optional]` has a member.
    ///
    /// # Errors
    /// A message that names the first such kind.
    pub fn verify_required_roles(&self, system: &System) -> Result<(), String> {
        for kind in system.kinds.iter().filter(|kind| !kind.is_optional) {
            let mut roles = kind.roles.iter().map(|hosted| &hosted.info);
            if let Some(role) = roles.find(|role| self.find_members(role.id).is_none()) {
                return Err(format!(
                    "no node hosts role `{}`: add a `[[group]]` of kind `{}`, or declare that `node` item `#[optional]`",
                    role.name, kind.name
                ));
            }
        }
        Ok(())
    }

    /// Whether replicated roles run on their logs.
    pub fn is_replication_enabled(&self) -> bool {
        self.is_replication_enabled
    }

    /// Returns the groups.
    pub fn list_groups(&self) -> &[Group] {
        &self.groups
    }

    /// Returns the number of nodes.
    pub fn get_node_count(&self) -> usize {
        self.groups.last().map_or(0, |group| group.nodes.end)
    }

    /// Returns the index of the group that contains `node_index`.
    pub fn get_group_index(&self, node_index: usize) -> usize {
        self.groups
            .partition_point(|group| group.nodes.end <= node_index)
    }

    /// Returns whether the node at `node_index` has left the cluster.
    pub fn is_retired(&self, node_index: usize) -> bool {
        self.groups[self.get_group_index(node_index)]
            .change
            .presence
            == Presence::Retired
    }

    /// Returns the members of `role` that are not retired, or `None` if no node hosts it.
    #[inline]
    pub fn find_members(&self, role: RoleId) -> Option<&MemberSet> {
        Some(&self.find_family(role)?.current)
    }

    #[inline]
    pub(crate) fn find_family(&self, role: RoleId) -> Option<&FamilyMembers> {
        self.families.get(&role)
    }
}
