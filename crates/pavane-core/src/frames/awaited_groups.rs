//! The replicated roles whose change of leader ends the timeout that a frame waits under.

use crate::environment::Environment;
use crate::{Context, Header, Member, MemberSet, Wait, encode_into};
use borsh::BorshDeserialize;
use smallvec::SmallVec;
use std::io;

/// What one step, or the steps of a frame since it last sent to a group, await.
#[derive(Default)]
pub(crate) struct AwaitedGroups {
    /// Each group with the index of the part that was sent to, or `None` if the group is watched.
    groups: SmallVec<[(Member, Option<u8>); 3]>,
    /// The index of the part whose message the frame waits for with a timeout.
    sender: Option<u8>,
    /// The number of changes of leader that the role had heard of when it set `groups`.
    change_count: u32,
}

impl Context<'_> {
    /// Expires the timeout of the `wait` that ends this step as soon as the replicated `member` has a new
    /// leader. Use it where another frame receives the awaited answer. The checker fires timeouts at any time.
    pub fn watch_leader(&mut self, member: Member) {
        if self.environment.is_checked() {
            let frame = self.get_name().frame;
            self.environment.observations.watching_frames.push(frame);
        }
        self.services.awaited_groups.groups.push((member, None));
    }

    /// Calls [`Self::watch_leader`] for those of `members` that have a known leader. Use it for requests that
    /// are sent after this step: those to the other members go to their next leaders.
    pub fn watch_known_leaders(&mut self, members: &MemberSet) {
        for member in members.iter_by_id() {
            if !self.environment.pacing.is_held(member) {
                self.watch_leader(member);
            }
        }
    }

    /// States that the step ends in a receive or gather with a timeout, from the part with `index`.
    #[doc(hidden)]
    #[inline]
    pub fn set_awaited_part(&mut self, index: u8) {
        self.services.awaited_groups.sender = Some(index);
    }
}

/// Returns whether `member` is a node that stands for a whole group, as in a scenario without the log.
#[cold]
fn omits_log(member: Member, environment: &Environment) -> bool {
    let membership = &environment.config.membership;
    let is_replicated = |node| {
        let group = &membership.list_groups()[membership.get_group_index(node)];
        group.kind.is_replicated()
    };
    !membership.is_replication_enabled() && member.get_node_index().is_some_and(is_replicated)
}

impl AwaitedGroups {
    /// Appends the canonical encoding, for the checker.
    pub fn encode_state(&self, output: &mut Vec<u8>) {
        let mut groups = self.groups.to_vec();
        groups.sort_unstable_by_key(|(group, part)| (group.to_bits(), *part));
        groups.dedup();
        let sender = self.sender.filter(|_| !groups.is_empty());
        encode_into(&(groups, sender), output);
    }

    pub fn decode_state(input: &mut &[u8]) -> io::Result<Self> {
        let (groups, sender) = <(Vec<_>, _)>::deserialize(input)?;
        Ok(Self {
            groups: groups.into(),
            sender,
            change_count: 0,
        })
    }

    #[inline]
    pub fn clear(&mut self) {
        self.groups.clear();
        self.sender = None;
    }

    /// Records a message, which a change of its receiver's leader may lose.
    #[inline]
    pub fn add_message(&mut self, header: &Header, environment: &Environment) {
        if header.receiver.get_group_index().is_some()
            || environment.fidelity.has_awaited_groups && omits_log(header.receiver, environment)
        {
            self.groups
                .push((header.receiver, Some(header.part.0 as u8)));
        }
    }

    /// Records the reply of `group` to the gather that the frame waits in.
    #[inline]
    pub fn remove_reply(&mut self, group: Member) {
        self.groups.retain(|entry| *entry != (group, self.sender));
    }

    /// Takes over what a step that ended in `wait` awaits. A frame that only continues to receive
    /// still awaits the answers to its earlier messages.
    #[inline]
    pub fn add_step(&mut self, step: &mut Self, wait: Wait) {
        self.sender = step.sender;
        if wait != Wait::Message || step.groups.iter().any(|entry| entry.1.is_some()) {
            std::mem::swap(&mut self.groups, &mut step.groups);
            self.change_count = step.change_count;
        }
    }

    /// Counts a change of leader for the following steps, and returns its number.
    pub fn count_leader_change(&mut self) -> u32 {
        self.change_count = self.change_count.saturating_add(1);
        self.change_count
    }

    /// Returns whether the frame began to await its groups before the change of leader with `number`.
    pub fn precedes_change(&self, number: u32) -> bool {
        self.change_count < number
    }

    /// Returns whether the frame has sent to `group`, and waits with a timeout for the receiver's answer.
    pub fn awaits_answer(&self, group: Member) -> bool {
        self.sender.is_some() && self.groups.contains(&(group, self.sender))
    }

    /// Lists the groups whose part at `part_index` the frame has sent to.
    pub fn list_groups(&self, part_index: u8) -> impl Iterator<Item = Member> {
        let groups = self
            .groups
            .iter()
            .filter(move |entry| entry.1 == Some(part_index));
        groups.map(|entry| entry.0)
    }

    pub fn is_watched(&self, group: Member) -> bool {
        self.groups.contains(&(group, None))
    }
}
