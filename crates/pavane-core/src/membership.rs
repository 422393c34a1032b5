//! The nodes of a cluster, and the members of each role.

use crate::{BuildIdentity, Family, KindInfo, Member, MemberSet, RoleId, System};
use std::{collections::HashMap, ops::Range};

type Families = HashMap<RoleId, MemberSet, foldhash::fast::FixedState>;

/// A run of consecutive nodes of one kind. It is one member of that kind's replicated role.
#[derive(Clone, Debug)]
pub struct Group {
    /// The kind of the nodes.
    pub kind: &'static KindInfo,
    /// The indices of the nodes.
    pub nodes: Range<usize>,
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
        let mut families = Families::default();
        let mut node_count = 0;
        for (group_index, &(kind_name, size)) in sizes.iter().enumerate() {
            let kind = system.find_kind(kind_name)?;
            let nodes = node_count..node_count + size;
            node_count = nodes.end;
            let members: MemberSet = nodes.clone().map(Member::from_node).collect();
            for hosted in kind.roles {
                for role in hosted.info.list_roles() {
                    let family = families.entry(role.id).or_default();
                    if hosted.is_replicated && is_replication_enabled {
                        family.insert(Member::from_group(group_index));
                    } else {
                        members
                            .iter_by_id()
                            .for_each(|member| _ = family.insert(member));
                    }
                    if role.family == Family::Single && family.len() > 1 {
                        return Err(format!(
                            "role `{0}` has one member, but the nodes of kind `{kind_name}` give it {1}; declare it as `{0}[]`",
                            role.name,
                            family.len()
                        ));
                    }
                }
            }
            groups.push(Group {
                kind,
                nodes,
                members,
            });
        }
        Ok(Self {
            groups,
            families,
            is_replication_enabled,
            build: system.get_build(),
            build_version: system.get_version(),
        })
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

    /// Returns the members of `role`, or `None` if no node hosts it.
    #[inline]
    pub fn find_members(&self, role: RoleId) -> Option<&MemberSet> {
        self.families.get(&role)
    }
}
