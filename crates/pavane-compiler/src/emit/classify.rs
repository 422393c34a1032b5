//! `Frame::classify`: whether a frame takes a message now, later or never; and
//! `Frame::has_passed_call`, the same question for a call.
//!
//! A *position* lists the start and the index of each enclosing loop, then a node of the graph.
//! A frame's position only grows in lexicographic order, so a message behind it is never taken.

use super::naming::{PartEmitter, create_ident};
use crate::program::{ActionKind, LoopId, MessageId, NameId};
use crate::project::{Alternative, Fact, Local, State, Update, VertexKind};
use proc_macro2::{Literal, TokenStream};
use quote::ToTokens;
use std::collections::BTreeMap;

impl PartEmitter<'_> {
    pub(super) fn emit_classify(&self) -> TokenStream {
        if self.part.messages.is_empty() {
            return code! {
                fn classify(&self, _point: u16, _iteration: &[u64]) -> pavane_core::Readiness {
                    pavane_core::Readiness::Never
                }
            };
        }
        let message_positions = self
            .part
            .messages
            .iter()
            .map(|&message| self.emit_message_position(message));
        let frame_positions = self
            .part
            .states
            .iter()
            .map(|&state| self.emit_frame_position(state));
        let list_ready_points = self
            .is_receiving_in_loop()
            .then(|| self.emit_ready_points());
        code! {
            #list_ready_points

            fn classify(&self, point: u16, iteration: &[u64]) -> pavane_core::Readiness {
                let frame_position: &[u64] = match *self {
                    #(#frame_positions)*
                    Self::Done => return pavane_core::Readiness::Never,
                };
                let message_position: &[u64] = match (point, iteration) {
                    #(#message_positions,)*
                    _ => return pavane_core::Readiness::Never,
                };
                if message_position < frame_position {
                    pavane_core::Readiness::Never
                } else {
                    pavane_core::Readiness::Later
                }
            }
        }
    }

    /// Returns `Frame::list_ready_points`.
    fn emit_ready_points(&self) -> TokenStream {
        let arms = self.part.states.iter().filter_map(|&state| {
            let receives = self.list_receives(&self.list_alternatives(state));
            let points = (receives.iter())
                .map(|(point, indices)| code!((#point, ::std::vec![#(#indices),*])));
            let pattern = self.emit_index_pattern(state);
            (!receives.is_empty()).then(|| code!(#pattern => ::std::vec![#(#points),*],))
        });
        code! {
            fn list_ready_points(&self) -> ::core::option::Option<::std::vec::Vec<(u16, ::std::vec::Vec<u64>)>> {
                ::core::option::Option::Some(match *self { #(#arms)* _ => ::std::vec::Vec::new() })
            }
        }
    }

    fn is_receiving_in_loop(&self) -> bool {
        let is_in_loop = |&id| !self.graph.list_message_loops(self.procedure, id).is_empty();
        self.part.messages.iter().any(is_in_loop)
    }

    /// Returns `Frame::has_passed_call`, if the part can have durable children.
    pub(super) fn emit_has_passed_call(&self) -> Option<TokenStream> {
        let calls = self.list_calls();
        if calls.is_empty() || !self.procedure.can_be_durable() {
            return None;
        }
        let call_positions = calls.into_iter().map(|(ordinal, (node, participants))| {
            let loops = self.graph.list_frame_loops(node, participants);
            let sites = std::collections::BTreeSet::from(self.list_call_sites(ordinal));
            self.emit_address_position(code!(#(#sites)|*), &loops, node, node)
        });
        let frame_positions = self.part.states.iter().map(|&state| {
            let position = self.list_position(state, &self.list_alternatives(state));
            let pattern = self.emit_index_pattern(state);
            code!(#pattern => &[#(#position),*],)
        });
        Some(code! {
            fn has_passed_call(&self, site: u32, iteration: &[u64]) -> bool {
                let frame_position: &[u64] = match *self {
                    #(#frame_positions)*
                    Self::Done => return true,
                };
                let call_position: &[u64] = match (site, iteration) {
                    #(#call_positions,)*
                    _ => return false,
                };
                call_position < frame_position
            }
        })
    }

    /// Returns whether the part receives in a loop, or has a call or `par` block with other names.
    pub(super) fn has_unbounded_input(&self) -> bool {
        self.is_receiving_in_loop() || self.list_calls().values().any(|(_, names)| names.len() > 1)
    }

    /// Returns the last node and the participants of each call and `par` block, by ordinal.
    fn list_calls(&self) -> BTreeMap<u32, (usize, &[NameId])> {
        let procedure = self.procedure;
        let actions = self
            .part
            .vertices
            .iter()
            .filter_map(|vertex| match vertex.kind {
                VertexKind::Operation(action) => Some((self.graph.action_nodes[&action], action)),
                _ => None,
            });
        let mut calls = BTreeMap::new();
        for (node, action) in BTreeMap::from_iter(actions) {
            match &procedure[action].kind {
                ActionKind::Call(call) if call.key.is_none() => {
                    calls.insert(call.ordinal, (node, &call.participants[..]));
                }
                ActionKind::Par(bodies) => {
                    for body in bodies.iter().map(|&body| &procedure[body]) {
                        calls.insert(body.ordinal, (node, &body.participants[..]));
                    }
                }
                _ => {}
            }
        }
        calls
    }

    fn emit_message_position(&self, message: MessageId) -> TokenStream {
        let receives = &self.graph.receive_nodes[&message];
        self.emit_address_position(
            self.projection.points[&message].index,
            &self.graph.list_message_loops(self.procedure, message),
            self.graph.send_nodes[&message],
            *receives.last().expect("the part receives the message"),
        )
    }

    /// Returns the arm that gives the position of `last_node` for an address. The address consists
    /// of `key` and the indices of `loops`, which enclose `origin_node`.
    fn emit_address_position(
        &self,
        key: impl ToTokens,
        loops: &[LoopId],
        origin_node: usize,
        last_node: usize,
    ) -> TokenStream {
        let counted = self.graph.list_counted_loops(origin_node, self.part.name);
        let mut indices = vec![code!(_); loops.len()];
        let (mut position, mut node) = (Vec::new(), last_node);
        for id in counted {
            // Without the index of an enclosing loop, the address cannot be ordered within that loop.
            let Some(depth) = loops.iter().position(|&listed| listed == id) else {
                node = self.graph.loops[&id].end;
                break;
            };
            let start = Literal::usize_unsuffixed(self.graph.loops[&id].start);
            let index = create_ident(&format!("index_{depth}"));
            position.push(code!(#start, #index));
            indices[depth] = index.into_token_stream();
        }
        let node = Literal::usize_unsuffixed(node);
        code!((#key, &[#(#indices),*]) => &[#(#position,)* #node])
    }

    fn list_alternatives(&self, state: usize) -> Vec<Alternative> {
        match self.part.get_state(state) {
            State::Start => Vec::new(),
            State::Receive(alternatives) => alternatives.clone(),
            &State::Blocked(action) => vec![Alternative {
                action,
                updates: Vec::new(),
            }],
        }
    }

    /// Returns the pattern of `state` that binds its loop indices.
    fn emit_index_pattern(&self, state: usize) -> TokenStream {
        let live = self.part.vertices[state].live.iter();
        let indices = live.filter(|local| matches!(local, Local::Fact(Fact::Iteration(_))));
        let indices = indices.map(|&local| self.get_ident(local));
        let path = self.emit_variant_path(state);
        code!(#path { #(#indices,)* .. })
    }

    /// Returns the point and the loop indices of each message that one of `alternatives` takes.
    fn list_receives(&self, alternatives: &[Alternative]) -> Vec<(u16, Vec<TokenStream>)> {
        let receives = alternatives.iter().filter_map(|alternative| {
            let message = self.procedure[alternative.action]
                .kind
                .get_received_message()?;
            let point = self.projection.points[&message].index;
            let indices = self
                .graph
                .list_message_loops(self.procedure, message)
                .into_iter()
                .map(|id| {
                    let index = self.get_index_ident(id);
                    match alternative
                        .updates
                        .iter()
                        .find(|update| update.get_loop() == id)
                    {
                        Some(Update::Reset(_)) => code!(0),
                        Some(Update::Increment(_)) => code!(#index + 1),
                        None => code!(#index),
                    }
                });
            Some((point, indices.collect()))
        });
        receives.collect()
    }

    /// Returns the arm that returns early if `state` takes the message, or else gives its position.
    fn emit_frame_position(&self, state: usize) -> TokenStream {
        let alternatives = self.list_alternatives(state);
        let tests = self
            .list_receives(&alternatives)
            .into_iter()
            .map(|(point, indices)| {
                let is_expected = match indices.is_empty() {
                    true => code!(iteration.is_empty()),
                    false => code!(iteration == [#(#indices),*]),
                };
                code!(#point if #is_expected => return pavane_core::Readiness::Ready,)
            });
        let tests: Vec<_> = tests.collect();
        let pattern = self.emit_index_pattern(state);
        let position = self.list_position(state, &alternatives);
        match tests.is_empty() {
            true => code!(#pattern => &[#(#position),*],),
            false => code!(#pattern => match point { #(#tests)* _ => &[#(#position),*] },),
        }
    }

    /// Returns a position that is at most that of each alternative.
    fn list_position(&self, state: usize, alternatives: &[Alternative]) -> Vec<TokenStream> {
        let graph = self.graph;
        let mut candidates: Vec<(&Alternative, usize, Vec<LoopId>)> = Vec::new();
        for alternative in alternatives {
            let node = graph.action_nodes[&alternative.action];
            candidates.push((
                alternative,
                node,
                graph.list_counted_loops(node, self.part.name),
            ));
        }
        let mut position = Vec::new();
        for depth in 0.. {
            let components = candidates
                .iter()
                .map(|(_, node, loops)| match loops.get(depth) {
                    Some(id) => (graph.loops[id].start, Some(*id)),
                    None => (*node, None),
                });
            let Some((component, id)) = components.min() else {
                break;
            };
            let component = Literal::usize_unsuffixed(component);
            position.push(code!(#component));
            let is_held = |id: &LoopId| {
                self.part.vertices[state]
                    .live
                    .contains(&Local::Fact(Fact::Iteration(*id)))
            };
            let Some(id) = id.filter(is_held) else {
                break;
            };
            candidates.retain(|(_, _, loops)| loops.get(depth) == Some(&id));
            if candidates
                .iter()
                .any(|(alternative, ..)| alternative.updates.contains(&Update::Reset(id)))
            {
                break;
            }
            candidates
                .retain(|(alternative, ..)| !alternative.updates.contains(&Update::Increment(id)));
            let index = self.get_index_ident(id);
            position.push(code!(#index));
        }
        position
    }
}
