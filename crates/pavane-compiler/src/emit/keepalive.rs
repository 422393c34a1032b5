//! The methods by which a frame tells its node which names need keepalives.

use super::naming::PartEmitter;
use crate::program::{LoopId, NameId};
use crate::project::{Fact, Local};
use proc_macro2::TokenStream;

impl PartEmitter<'_> {
    /// Returns the innermost loop that can repeat `state`.
    fn find_repeating_loop(&self, state: usize) -> Option<LoopId> {
        let node = self.graph.action_nodes[&self.part.get_state(state).get_action()?];
        let mut loops = std::iter::successors(self.graph.nodes[node].innermost_loop, |id| {
            self.graph.loops[id].parent
        });
        loops
            .find(|id| self.graph.loops[id].is_on_cycle(node))
            .filter(|&id| self.graph.is_participant(self.part.name, id))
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

    pub(super) fn emit_keepalive_methods(&self) -> TokenStream {
        let (mut loop_states, mut arms) = (Vec::new(), Vec::new());
        for &state in self
            .part
            .states
            .iter()
            .filter(|_| self.procedure.can_be_volatile())
        {
            let (path, repeating_loop) = (
                self.emit_variant_path(state),
                self.find_repeating_loop(state),
            );
            let is_skipped = |name| {
                repeating_loop.is_none_or(|id| {
                    !self.graph.is_participant(name, id) || self.graph.get_counter(id, name) != id
                })
            };
            let names = self.part.vertices[state]
                .live
                .iter()
                .filter_map(|&local| match local {
                    Local::Fact(Fact::Name(name)) if is_skipped(name) => {
                        Some((self.get_ident(local), self.emit_skipped_name(name)?))
                    }
                    _ => None,
                });
            let (idents, statements): (Vec<_>, Vec<_>) = names.unzip();
            arms.extend(
                (!idents.is_empty())
                    .then(|| code!(#path { #(#idents,)* .. } => { #(#statements)* })),
            );
            loop_states.extend(repeating_loop.map(|_| path));
        }
        let is_in_loop = (!loop_states.is_empty()).then(|| {
            code!(
                fn is_in_loop(&self) -> bool {
                    ::core::matches!(self, #(#loop_states { .. })|*)
                }
            )
        });
        let list_skipped_names = (!arms.is_empty()).then(|| code! {
            fn list_skipped_names(&self) -> ::std::vec::Vec<(pavane_core::PartId, pavane_core::Name)> {
                let mut skipped_names = ::std::vec::Vec::new();
                match self { #(#arms)* _ => {} }
                skipped_names
            }
        });
        code!(#is_in_loop #list_skipped_names)
    }
}
