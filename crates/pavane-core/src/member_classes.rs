//! Lets the checker try one of several interchangeable members in `Context::choose_member`.

use crate::environment::Environment;
use crate::{Member, MemberSet};
use std::collections::BTreeMap;

/// The nodes that are interchangeable at the start of one input.
#[derive(Clone, Debug, Default)]
pub struct MemberClasses {
    /// The class of each node, below the number of nodes. If it is empty, a choice tries every member.
    pub classes: Vec<usize>,
    /// Whether the last member of a class represents it, and not the first.
    pub is_reversed: bool,
}

impl Environment {
    /// Chooses among one member of each class in `members`. The result then has a class of its own.
    #[cold]
    pub(crate) fn choose_representative(&mut self, members: &MemberSet) -> Member {
        let MemberClasses {
            classes,
            is_reversed,
        } = &self.member_classes;
        let mut members_by_class = BTreeMap::<_, Vec<_>>::new();
        for member in members.iter_by_id() {
            let class = member.get_node_index().map(|node| classes[node]);
            (members_by_class
                .entry(class.ok_or(member.to_bits()))
                .or_default())
            .push(member);
        }
        let select_member = |class: Vec<Member>| {
            (
                class[if *is_reversed { class.len() - 1 } else { 0 }],
                class.len(),
            )
        };
        let mut options = Vec::from_iter(members_by_class.into_values().map(select_member));
        options.sort_unstable_by_key(|option| option.0.to_bits());
        let (member, class_size) = options[self.take_choice(options.len())];
        let omitted_count = &mut self.observations.omitted_choice_count;
        *omitted_count = (*omitted_count + 1).saturating_mul(class_size as u64) - 1;
        if let Some(node) = member.get_node_index() {
            let classes = &mut self.member_classes.classes;
            classes[node] = classes.len() + node;
        }
        member
    }
}
