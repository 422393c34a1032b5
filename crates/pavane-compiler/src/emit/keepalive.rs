//! The methods by which a frame tells its node which names need keepalives, and the points that
//! need no earlier message.

use super::naming::{PartEmitter, emit_payload};
use crate::program::{ActionId, ActionKind, LoopId, MessageId, NameId};
use crate::project::{Fact, Local};
use proc_macro2::TokenStream;
use std::collections::BTreeSet;

impl PartEmitter<'_> {
    /// Returns the innermost loop that can repeat `action`.
    fn find_repeating_loop(&self, action: ActionId) -> Option<LoopId> {
        let node = self.graph.action_nodes[&action];
        let mut loops = std::iter::successors(self.graph.nodes[node].innermost_loop, |id| {
            self.graph.loops[id].parent
        });
        loops
            .find(|id| self.graph.loops[id].is_on_cycle(node))
            .filter(|&id| self.graph.is_participant(self.part.name, id))
    }

    /// Returns whether `name` receives a message of this part in each iteration of the loop `id`, so
    /// that it cannot run ahead.
    fn receives_in_each_iteration(&self, name: NameId, id: LoopId) -> bool {
        let (repeated, mut visited) = (&self.graph.loops[&id], BTreeSet::new());
        let is_receive = |node| {
            let action = self.graph.get_action(node).map(|id| &self.procedure[id]);
            let message = action.filter(|action| action.name == name);
            (message.and_then(|action| action.kind.get_received_message()))
                .is_some_and(|message| self.procedure[message].sender == self.part.name)
        };
        let mut pending = vec![repeated.start];
        while let Some(node) = pending.pop() {
            if repeated.is_on_cycle(node) && !is_receive(node) && visited.insert(node) {
                pending.extend(&self.graph.nodes[node].successors);
            }
        }
        self.graph.is_participant(name, id)
            && self.graph.get_counter(id, name) == id
            && !visited.contains(&repeated.end)
    }

    /// Lists the points that some path reaches without a receive of this part.
    pub(super) fn list_first_points(&self) -> Vec<u16> {
        let (mut visited, mut messages) = (BTreeSet::new(), BTreeSet::new());
        let mut pending = vec![self.graph.scopes[&self.part.name].nodes.start];
        while let Some(node) = pending.pop() {
            let action = self.graph.get_action(node).map(|id| &self.procedure[id]);
            let action = action.filter(|action| action.name == self.part.name);
            match action.and_then(|action| action.kind.get_received_message()) {
                Some(message) => _ = messages.insert(message),
                None if visited.insert(node) => pending.extend(&self.graph.nodes[node].successors),
                None => {}
            }
        }
        let points = self.part.messages.iter().zip(0..);
        Vec::from_iter(points.filter_map(|(id, point)| messages.contains(id).then_some(point)))
    }

    /// Lists the nodes at which this part starts a call with several names, or a `par`.
    fn list_shared_calls(&self) -> Vec<usize> {
        Vec::from_iter((0..self.graph.nodes.len()).filter(|&node| {
            let action = self.graph.get_action(node).map(|id| &self.procedure[id]);
            action.is_some_and(|action| match &action.kind {
                _ if action.name != self.part.name => false,
                ActionKind::Call(call) => call.participants.len() > 1,
                kind => matches!(kind, ActionKind::Par(_)),
            })
        }))
    }

    /// Returns whether the call or `par` at `node` can get a message for a later iteration of the loop `id`, and
    /// would wait for it without a timeout. With one, such a message may as well be late.
    fn has_early_sender(&self, node: usize, id: LoopId) -> bool {
        let Some(action) = self.graph.get_action(node) else {
            return false;
        };
        let participants = match &self.procedure[action].kind {
            ActionKind::Call(call) => call.participants.clone(),
            ActionKind::Par(bodies) => (bodies.iter())
                .flat_map(|&body| self.procedure[body].participants.iter().copied())
                .collect(),
            _ => Vec::new(),
        };
        let get_inner_binder = |name: &NameId| {
            let scope = &self.graph.scopes[name];
            (scope.binder).filter(|_| self.graph.loops[&id].contains_node(scope.nodes.start))
        };
        let can_run_ahead = |name| {
            !std::iter::successors(Some(name), get_inner_binder).any(|name| name == self.part.name)
        };
        !self.procedure.inner_timeouts.contains_key(&action)
            && participants.into_iter().any(can_run_ahead)
    }

    /// Returns whether one of `calls` may follow a loop that repeats `state`, or one that it waits for.
    /// With `is_iterating`, the former loop is the one that runs.
    fn has_later_calls(&self, state: usize, calls: &[usize], is_iterating: bool) -> bool {
        let mut actions = self.part.get_state(state).list_actions();
        let is_repeated = |&action: &ActionId| self.find_repeating_loop(action).is_some();
        // An exit has no loop of its own, so it would count the calls of the running loop as later ones.
        if is_iterating && actions.iter().any(is_repeated) {
            actions.retain(is_repeated);
        }
        let has_calls = |action| self.has_calls_after(action, calls, is_iterating);
        actions.is_empty() && has_calls(None) || actions.into_iter().map(Some).any(has_calls)
    }

    /// Like [`Self::has_later_calls`], for one `action` of a state, or for the start of the part.
    fn has_calls_after(
        &self,
        action: Option<ActionId>,
        calls: &[usize],
        is_iterating: bool,
    ) -> bool {
        let node = action.map_or(0, |action| self.graph.action_nodes[&action]);
        let loops = self.graph.list_loops(node);
        let start = loops.first().map_or(node, |id| self.graph.loops[id].start);
        let own_loop = action.and_then(|action| self.find_repeating_loop(action));
        let own_loop = own_loop.filter(|_| {
            is_iterating
                && (calls.contains(&node)
                    || !action
                        .is_some_and(|id| matches!(self.procedure[id].kind, ActionKind::Call(_))))
        });
        (calls.iter().rev()).any(|&call| {
            call > start
                && own_loop.is_none_or(|id| {
                    !self.graph.loops[&id].is_on_cycle(call) || self.has_early_sender(call, id)
                })
        })
    }

    /// Adds the frames of `name` to `skipped_names`, if it has a part beside this one.
    fn emit_skipped_name(&self, name: NameId) -> Option<TokenStream> {
        let index = (self.projection.parts)
            .binary_search_by_key(&(self.part.body, name), |part| (part.body, part.name))
            .ok()?;
        let (part, ident) = (
            &self.parent.parts[index].id_constant,
            self.get_ident(Local::Fact(Fact::Name(name))),
        );
        Some(match self.procedure.is_group_for(name, self.part.name) {
            true => {
                code!(skipped_names.extend(::core::iter::repeat(#part).zip(#ident.list_names()));)
            }
            false => code!(skipped_names.push((#part, *#ident));),
        })
    }

    /// Returns `PointInfo::list_names` of `message`, if it has one.
    pub(super) fn emit_name_list(&self, message: MessageId) -> Option<TokenStream> {
        let (mut patterns, mut statements) = (Vec::new(), Vec::new());
        for &fact in &self.projection.points[&message].facts {
            let statement = match fact {
                Fact::Name(name) => self.emit_skipped_name(name),
                _ => None,
            };
            let ident = self.get_ident(Local::Fact(fact));
            patterns.push(statement.as_ref().map_or(code!(_), |_| code!(#ident)));
            statements.extend(statement);
        }
        let (pattern, ty) = (
            emit_payload(code!(_), patterns.into_iter()),
            self.emit_payload_type(message),
        );
        (self.procedure.can_be_volatile() && !statements.is_empty()).then(|| code! {
            |__payload| {
                let mut skipped_names = ::std::vec::Vec::new();
                if let ::core::result::Result::Ok(#pattern) = &pavane_core::decode::<#ty>(__payload) { #(#statements)* }
                skipped_names
            }
        })
    }

    pub(super) fn emit_keepalive_methods(&self) -> TokenStream {
        let (mut loop_states, mut calling_arms, mut arms) = (Vec::new(), Vec::new(), Vec::new());
        let calls = self.list_shared_calls();
        for &state in &self.part.states {
            let path = self.emit_variant_path(state);
            // Each receive of a state can be in another loop, or in none, and any of those loops may run.
            let actions = self.part.get_state(state).list_actions().into_iter();
            let loops = BTreeSet::from_iter(actions.filter_map(|id| self.find_repeating_loop(id)));
            loop_states.extend((!loops.is_empty()).then(|| path.clone()));
            if !self.procedure.can_be_volatile() {
                continue;
            }
            let names = self.part.vertices[state]
                .live
                .iter()
                .filter_map(|&local| match local {
                    Local::Fact(Fact::Name(name)) => {
                        let mut statement = self.emit_skipped_name(name)?;
                        if !loops.is_empty()
                            && (loops.iter()).all(|&id| self.receives_in_each_iteration(name, id))
                        {
                            statement = code!(if !_is_iterating { #statement });
                        }
                        Some((self.get_ident(local), statement))
                    }
                    _ => None,
                });
            let (idents, statements): (Vec<_>, Vec<_>) = names.unzip();
            arms.extend(
                (!idents.is_empty())
                    .then(|| code!(#path { #(#idents,)* .. } => { #(#statements)* })),
            );
            if self.has_later_calls(state, &calls, true) {
                calling_arms.push(code!(#path { .. } => true,));
            } else if self.has_later_calls(state, &calls, false) {
                calling_arms.push(code!(#path { .. } => !_is_iterating,));
            }
        }
        let is_in_loop = (!loop_states.is_empty()).then(|| {
            code!(
                fn is_in_loop(&self) -> bool {
                    ::core::matches!(self, #(#loop_states { .. })|*)
                }
            )
        });
        let list_skipped_names = (!arms.is_empty()).then(|| code! {
            fn list_skipped_names(&self, _is_iterating: bool) -> ::std::vec::Vec<(pavane_core::PartId, pavane_core::Name)> {
                let mut skipped_names = ::std::vec::Vec::new();
                match self { #(#arms)* _ => {} }
                skipped_names
            }
        });
        let has_later_calls = (!calling_arms.is_empty()).then(|| {
            code! {
                fn has_later_calls(&self, _is_iterating: bool) -> bool {
                    match self { #(#calling_arms)* _ => false }
                }
            }
        });
        code!(#is_in_loop #has_later_calls #list_skipped_names)
    }
}
