//! Checks the pair invariants in the states that deferral skips.
//!
//! The silent runs of different nodes are independent, apart from shared budgets and messages with
//! several destinations. A pair invariant therefore holds in all the states that they reach if it
//! holds for every two views of the runs of two nodes.

use smallvec::SmallVec;

use super::PlantedFault;
use super::expansion::Expander;
use super::moves::NodeMoves;
use super::table::RecentFingerprints;
use crate::semantics::{GlobalState, Step};
use crate::transitions::ViewId;
use crate::violation::Violation;

impl<'a> Expander<'a> {
    /// Returns a violation that silent steps reach from `state`, which was just expanded and is not
    /// closing. `passed` caches the combinations of views in which every pair holds.
    pub(super) fn find_deferred_violation(
        &mut self,
        state: &GlobalState,
        passed: &mut RecentFingerprints,
    ) -> Option<(Violation, Vec<Step>)> {
        if !self.node_moves.iter().any(|moves| moves.has_deferred_views)
            || PlantedFault::UncheckedDeferredViews.is_planted()
        {
            return None;
        }
        let mut nodes = SmallVec::<[&NodeMoves; 32]>::from_slice(&self.node_moves);
        // Two interchangeable nodes stand for every pair among their twins.
        for index in 0..nodes.len() {
            let node = nodes[index].node as usize;
            if nodes[index].has_deferred_views
                && !PlantedFault::UnpairedTwins.is_planted()
                && let Some(twin) =
                    (node + 1..state.nodes.len()).find(|&other| self.twins[other] == node)
            {
                nodes.push(self.get_moves(state, twin, false));
            }
        }
        let key = nodes
            .iter()
            .map(|moves| moves.view_hash)
            .fold(0, u128::wrapping_add);
        if passed.contains(key) {
            return None;
        }
        let transitions = self.semantics.transitions;
        let mut do_all_hold = true;
        for (index, left) in nodes.iter().enumerate() {
            for right in &nodes[..index] {
                let pair = [left.node as usize, right.node as usize];
                for &(property, left_view) in &left.views {
                    let property_index = property as usize;
                    if !transitions.get_layout().is_constrained_pair(
                        property_index,
                        pair[0],
                        pair[1],
                    ) {
                        continue;
                    }
                    for &(_, right_view) in right.views.iter().filter(|view| view.0 == property) {
                        if transitions.evaluate_pair(property_index, left_view, right_view)
                            != Ok(true)
                        {
                            do_all_hold = false;
                            let found = self.confirm_views(
                                state,
                                property_index,
                                pair,
                                [left_view, right_view],
                            );
                            if found.is_some() {
                                return found;
                            }
                        }
                    }
                }
            }
        }
        if do_all_hold {
            passed.insert(key);
        }
        None
    }

    /// Returns the violation if the nodes of `pair` can reach `views` together: their runs may
    /// need the same unit of a budget or the same message.
    fn confirm_views(
        &mut self,
        state: &GlobalState,
        property: usize,
        pair: [usize; 2],
        views: [ViewId; 2],
    ) -> Option<(Violation, Vec<Step>)> {
        let transitions = self.semantics.transitions;
        let [left_runs, right_runs] = [0, 1].map(|side| {
            let runs = self.expand_node(state, pair[side], false).runs.iter();
            let matching = runs.filter(|run| {
                transitions.get_details(run.state.nodes[pair[side]]).views[property]
                    == Some(views[side])
            });
            Vec::from_iter(matching.map(|run| run.steps.clone()))
        });
        left_runs.iter().find_map(|left| {
            let confirm =
                |right: &Vec<Step>| self.confirm_violation(state, &[&left[..], right].concat());
            right_runs.iter().find_map(confirm)
        })
    }
}
