//! The expansion of one node as differences, which apply to every state with the same
//! *configuration*: the node's state, its inbox and the spent budgets.

use super::deferral::NodeExpander;
use super::runs::{Guard, Run};
use crate::machine::BudgetMask;
use crate::semantics::GlobalState;
use crate::transitions::{EventId, MessageId, StateId, Transitions, ViewId};

/// The effect of one run.
pub(super) struct Move {
    /// The change of the global fingerprint, apart from the observer.
    pub fingerprint_change: u128,
    pub state: StateId,
    /// The index in [`NodeMoves::words`] of the header of its lists.
    offset: u32,
    pub has_failed: bool,
    pub has_events: bool,
    pub changes_views: bool,
    pub is_closing: bool,
}

/// The lists of a move, in their order in [`NodeMoves::words`] after their lengths.
struct MoveLists<'a> {
    removed_messages: &'a [u32],
    added_messages: &'a [u32],
    /// One index for each spent unit.
    budgets: &'a [u32],
    events: &'a [u32],
}

/// What one node can do in one configuration. The fields that every lookup reads come first.
#[repr(C)]
pub(super) struct NodeMoves {
    /// The moves to successors, then those to the ends that have steps.
    moves: Box<[Move]>,
    successor_count: u32,
    pub node: u32,
    /// Whether the node can become quiescent by silent steps.
    pub can_close: bool,
    pub has_mandatory_step: bool,
    pub has_obligation: bool,
    /// Whether a silent run changes the view of a pair invariant.
    pub has_deferred_views: bool,
    pub cutoffs: BudgetMask,
    pub guards: Box<[Guard]>,
    /// Whether the moves hold only for the twins with `twin_hash`.
    pub has_read_twins: bool,
    words: Box<[u32]>,
    /// The distinct views of the silent runs, each with the index of its pair invariant.
    pub views: Box<[(u32, ViewId)]>,
    /// A hash of `views` and of the node's group.
    pub view_hash: u128,
    pub twin_hash: u128,
}

/// Appends the elements of the sorted multiset `left` that `right` lacks.
fn push_difference(words: &mut Vec<u32>, left: &[MessageId], right: &[MessageId]) {
    let mut right = right.iter().peekable();
    for id in left {
        while right.next_if(|other| *other < id).is_some() {}
        if right.next_if_eq(&id).is_none() {
            words.push(id.0);
        }
    }
}

fn push_lists(words: &mut Vec<u32>, root: &GlobalState, run: &Run) {
    let header = words.len();
    words.extend([0; 4]);
    let mut push_list = |index: usize, push: &dyn Fn(&mut Vec<u32>)| {
        let start = words.len();
        push(words);
        words[header + index] = (words.len() - start) as u32;
    };
    let network = &run.state.network;
    push_list(0, &|words| push_difference(words, &root.network, network));
    push_list(1, &|words| push_difference(words, network, &root.network));
    push_list(2, &|words| {
        for (index, (&before, &after)) in root.spent.iter().zip(&run.state.spent).enumerate() {
            words.extend((before..after).map(|_| index as u32));
        }
    });
    push_list(3, &|words| words.extend(run.events.iter().map(|id| id.0)));
}

/// Lists the distinct views that the pair invariants have of `state`.
fn list_pair_views(
    transitions: &Transitions,
    state: StateId,
) -> impl Iterator<Item = (u32, ViewId)> {
    let properties = transitions.get_layout().view_properties.iter();
    let views = properties
        .zip(&transitions.get_details(state).views)
        .zip(0..);
    views.filter_map(|((property, view), index)| {
        Some((index, view.filter(|_| property.kind.is_pairwise())?))
    })
}

impl NodeExpander<'_> {
    /// Iterates over the runs of the last expansion, in the order of their moves.
    pub(super) fn iterate_move_runs(&self) -> impl Iterator<Item = &Run> {
        let ends = self.ends.iter().filter(|end| !end.steps.is_empty());
        self.successors.iter().chain(ends)
    }
}

impl NodeMoves {
    /// Encodes the last expansion of `expander`.
    pub fn new(expander: &NodeExpander<'_>, is_closing: bool, twin_hash: u128) -> Self {
        let context = &expander.context;
        let (transitions, node) = (context.semantics.transitions, context.node);
        let root = &expander.runs[0].state;
        let get_views = |state: &GlobalState| &transitions.get_details(state.nodes[node]).views;
        let mut words = Vec::new();
        let create_move = |(index, run): (usize, &Run)| {
            let offset = words.len() as u32;
            push_lists(&mut words, root, run);
            Move {
                fingerprint_change: run.fingerprint_change,
                state: run.state.nodes[node],
                offset,
                has_failed: run.has_failed,
                has_events: !run.events.is_empty(),
                changes_views: get_views(root) != get_views(&run.state),
                is_closing: is_closing || index >= expander.successors.len(),
            }
        };
        let moves = expander
            .iterate_move_runs()
            .enumerate()
            .map(create_move)
            .collect();
        let runs = expander
            .runs
            .iter()
            .filter(|_| context.defers_views && !is_closing);
        let mut views = Vec::from_iter(
            runs.flat_map(|run| list_pair_views(transitions, run.state.nodes[node])),
        );
        views.sort_unstable();
        views.dedup();
        let hash_view = |hash: u128, &(property, view): &(u32, ViewId)| {
            let words = [
                hash,
                property.into(),
                transitions.get_value(view.0).fingerprint,
            ];
            xxhash_rust::xxh3::xxh3_128(words.map(u128::to_le_bytes).as_flattened())
        };
        let group = transitions.get_layout().nodes[node].group as u128;
        Self {
            moves,
            successor_count: expander.successors.len() as u32,
            node: node as u32,
            can_close: !expander.ends.is_empty(),
            has_mandatory_step: expander.has_mandatory_step,
            has_obligation: expander.has_obligation,
            has_deferred_views: views.len()
                > list_pair_views(transitions, root.nodes[node]).count(),
            cutoffs: expander.cutoffs,
            guards: context.guards.borrow().as_slice().into(),
            has_read_twins: expander.has_read_twins,
            twin_hash,
            words: words.into(),
            view_hash: if views.is_empty() {
                0
            } else {
                views.iter().fold(group, hash_view)
            },
            views: views.into(),
        }
    }

    /// Returns the moves to successors, and optionally those after which the node is quiescent.
    #[inline]
    pub fn list_moves(&self, includes_ends: bool) -> &[Move] {
        match includes_ends {
            true => &self.moves,
            false => &self.moves[..self.successor_count as usize],
        }
    }

    /// Returns the index of `element` among the moves.
    pub fn find_move(&self, element: &Move) -> usize {
        let index = self
            .moves
            .iter()
            .position(|other| std::ptr::eq(other, element));
        index.expect("the move belongs to this expansion")
    }

    /// Returns the size of the allocations that it owns.
    pub fn count_heap_bytes(&self) -> usize {
        size_of_val(&*self.moves)
            + size_of_val(&*self.guards)
            + size_of_val(&*self.words)
            + size_of_val(&*self.views)
    }

    #[inline]
    fn get_lists(&self, element: &Move) -> MoveLists<'_> {
        let (lengths, mut rest) = self.words[element.offset as usize..]
            .split_first_chunk::<4>()
            .expect("every move has a header");
        let [removed_messages, added_messages, budgets, events] = lengths.map(|length| {
            let list;
            (list, rest) = rest.split_at(length as usize);
            list
        });
        MoveLists {
            removed_messages,
            added_messages,
            budgets,
            events,
        }
    }

    /// Iterates over the events of `element`.
    #[inline]
    pub fn iterate_events(&self, element: &Move) -> impl Iterator<Item = EventId> {
        self.get_lists(element).events.iter().map(|&id| EventId(id))
    }

    /// Applies `element` to `state`, except for its events.
    #[inline]
    pub fn apply_move(&self, element: &Move, state: &mut GlobalState) {
        let lists = self.get_lists(element);
        state.nodes[self.node as usize] = element.state;
        for &id in lists.removed_messages {
            state.remove_message(MessageId(id));
        }
        for &id in lists.added_messages {
            state.insert_message(MessageId(id));
        }
        for &index in lists.budgets {
            state.spent[index as usize] += 1;
        }
    }
}
