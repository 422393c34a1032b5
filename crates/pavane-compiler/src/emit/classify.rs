//! `Frame::classify`: whether a frame takes a message now, later or never.
//!
//! A *position* lists the start and the index of each enclosing loop, then a node of the graph.
//! A frame's position only grows in lexicographic order, so a message behind it is never taken.

use super::naming::{PartEmitter, create_ident};
use crate::program::{LoopId, MessageId};
use crate::project::{Alternative, Fact, Local, State, Update};
use proc_macro2::{Literal, TokenStream};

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
        code! {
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

    fn emit_message_position(&self, message: MessageId) -> TokenStream {
        let point = self.projection.points[&message].index;
        let loops = self.graph.list_message_loops(self.procedure, message);
        let indices: Vec<_> = (0..loops.len())
            .map(|depth| create_ident(&format!("index_{depth}")))
            .collect();
        let starts = loops
            .iter()
            .map(|id| Literal::usize_unsuffixed(self.graph.loops[id].start));
        let node = self.graph.receive_nodes[&message]
            .last()
            .copied()
            .map(Literal::usize_unsuffixed);
        // Without the index of an enclosing loop, the message cannot be ordered within that loop.
        let counted = self
            .graph
            .list_counted_loops(self.graph.send_nodes[&message], self.part.name);
        match counted.iter().position(|id| !loops.contains(id)) {
            Some(depth) => {
                let (starts, known) = (starts.take(depth), &indices[..depth]);
                let end = Literal::usize_unsuffixed(self.graph.loops[&counted[depth]].end);
                code!((#point, &[#(#indices),*]) => &[#(#starts, #known,)* #end])
            }
            None => code!((#point, &[#(#indices),*]) => &[#(#starts, #indices,)* #node]),
        }
    }

    /// Returns the arm that returns early if `state` takes the message, or else gives its position.
    fn emit_frame_position(&self, state: usize) -> TokenStream {
        let alternatives = match self.part.get_state(state) {
            State::Start => Vec::new(),
            State::Receive(alternatives) => alternatives.clone(),
            &State::Blocked(action) => vec![Alternative {
                action,
                updates: Vec::new(),
            }],
        };
        let tests = alternatives.iter().filter_map(|alternative| {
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
            let indices: Vec<_> = indices.collect();
            let is_expected = match indices.is_empty() {
                true => code!(iteration.is_empty()),
                false => code!(iteration == [#(#indices),*]),
            };
            Some(code!(#point if #is_expected => return pavane_core::Readiness::Ready,))
        });
        let tests: Vec<_> = tests.collect();
        let live = self.part.vertices[state].live.iter();
        let indices = live.filter(|local| matches!(local, Local::Fact(Fact::Iteration(_))));
        let indices = indices.map(|&local| self.get_ident(local));
        let (path, position) = (
            self.emit_variant_path(state),
            self.list_position(state, &alternatives),
        );
        match tests.is_empty() {
            true => code!(#path { #(#indices,)* .. } => &[#(#position),*],),
            false => {
                code!(#path { #(#indices,)* .. } => match point { #(#tests)* _ => &[#(#position),*] },)
            }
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
