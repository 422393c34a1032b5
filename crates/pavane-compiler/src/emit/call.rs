//! The code that starts child frames: `call`, `spawn` and `par`.

use super::locate_at;
use super::naming::{PartEmitter, create_ident, emit_tuple};
use super::procedure::HeaderMethod;
use crate::program::{ActionId, ActionKind, BodyId, Call, Code, NameId, RegionKind, VariableId};
use crate::project::{Fact, Local, list_published};
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::{ToTokens, quote_spanned};
use syn::{Expr, Ident, Path};

impl PartEmitter<'_> {
    /// Returns whether `local` is live after the operation at `vertex`.
    fn is_live_after(&self, vertex: usize, local: Local) -> bool {
        let vertices = &self.part.vertices;
        vertices[vertex].edges.iter().any(|edge| {
            let timeout = edge
                .timeout
                .and_then(|action| self.procedure.get_duration(action));
            let mut timeout_variables = timeout.iter().flat_map(|code| &code.variables);
            vertices[edge.target].live.contains(&local)
                || timeout_variables
                    .any(|&id| Local::Variable(self.procedure.resolve_variable(id)) == local)
        })
    }

    /// Declares `part` and `child`, the frame of participant `index` of the procedure at `path`.
    /// A child that `is_instance` has the version of the role, and any other that of its caller.
    pub(super) fn emit_child(
        &self,
        vertex: usize,
        path: &Path,
        index: usize,
        names: TokenStream,
        arguments: &[Code],
        is_instance: bool,
    ) -> TokenStream {
        // A variable that is passed as it is gets cloned if it is needed again, and moved otherwise.
        let values = arguments.iter().enumerate().map(|(position, code)| {
            let value = self.emit_value(code);
            let is_needed = |id: &VariableId| {
                self.is_live_after(
                    vertex,
                    Local::Variable(self.procedure.resolve_variable(*id)),
                ) || arguments[position + 1..]
                    .iter()
                    .any(|later| later.variables.contains(id))
            };
            match matches!(code.expression, Expr::Path(_)) && code.variables.iter().any(is_needed) {
                true => code!(@code.expression => ::core::clone::Clone::clone(&#value)),
                false => value,
            }
        });
        let (span, name) = (locate_at(path), &self.procedure[self.part.name]);
        let role_constant = Ident::new(&format!("ROLE_{index}"), span);
        let function = Ident::new(&format!("create_frame_{index}"), span);
        let role = &name.role;
        let message = format!(
            "{} cannot take this position in `{}`, which has a role that it neither is nor includes",
            self.procedure.describe_name(self.part.name),
            format_tokens(path),
        );
        let (protocol, path_text) = (self.parent.protocol, format_tokens(path));
        let protocol_message = format!(
            "`{protocol}` needs `use protocol` for the protocol of `{path_text}`, so that its nodes run it"
        );
        let (context, versions) = (&self.context, &self.parent.versions_constant);
        let versions_message = format!(
            "`{path_text}` does not exist in every version that has this statement; give the statement its `#[since]` and `#[until]`"
        );
        let version = match is_instance {
            true => code!(#context.get_role_version()),
            false => code!(#context.get_instance_version()),
        };
        quote_spanned! {span=>
            const _: () = ::core::assert!(#path::VERSIONS.covers(#versions), #versions_message);
            const _: () = ::core::assert!(<#protocol as pavane_core::Protocol>::INFO.contains_protocol(#path::PROTOCOL), #protocol_message);
            const _: () = ::core::assert!(<#role as pavane_core::Role>::INFO.contains_role(#path::#role_constant), #message);
            let (__part, __child) = #path::#function(#version, #names, #(#values),*);
        }
    }

    /// Lists the sites of the call `ordinal` with several names, as `FrameId::select_call_site` takes them.
    /// No ordinal has the top bit.
    pub(super) fn list_call_sites(&self, ordinal: u32) -> [u32; 3] {
        let mix = |fingerprint: u64| (fingerprint as u32 ^ ordinal) | 1 << 31;
        let projection = self.projection;
        [
            ordinal,
            mix(projection.previous_fingerprint),
            mix(projection.fingerprint),
        ]
    }

    /// Returns the site from which the address of the child of `name` in `call` is derived.
    fn emit_call_site(&self, name: NameId, call: &Call) -> TokenStream {
        let (ordinal, sites) = (call.ordinal, self.list_call_sites(call.ordinal));
        let name = self.emit_fact(Fact::Name(name));
        match call.participants.len() {
            1 => code!(#ordinal),
            _ => code!(#name.frame.select_call_site([#(#sites),*])),
        }
    }

    fn emit_child_name(
        &self,
        name: NameId,
        site: impl ToTokens,
        indices: &TokenStream,
    ) -> TokenStream {
        let name = self.emit_fact(Fact::Name(name));
        code!(#name.derive_child(#site, #indices))
    }

    /// Tells the node that the child addresses the child of `name`.
    fn emit_call_note(
        &self,
        name: NameId,
        site: impl ToTokens,
        indices: &TokenStream,
    ) -> TokenStream {
        let (context, name) = (&self.context, self.emit_fact(Fact::Name(name)));
        let note = code!(#context.note_call(#name.frame, #site, #indices););
        match self.procedure.can_be_durable() {
            true => note,
            false => TokenStream::new(),
        }
    }

    pub(super) fn emit_call(&self, vertex: usize, action: ActionId, call: &Call) -> TokenStream {
        let (context, get_site) = (&self.context, |name| self.emit_call_site(name, call));
        let indices = self.emit_indices(
            self.graph
                .list_frame_loops(self.graph.action_nodes[&action], &call.participants),
        );
        let others = call
            .participants
            .iter()
            .filter(|&&name| name != self.part.name);
        let notes =
            (others.clone()).map(|&name| self.emit_call_note(name, get_site(name), &indices));
        let names: Vec<_> = others
            .map(|&name| self.emit_child_name(name, get_site(name), &indices))
            .collect();
        let child = self.emit_child(
            vertex,
            &call.path,
            call.index,
            emit_tuple(&names),
            &call.arguments,
            call.key.is_some(),
        );
        let path = &call.path;
        match &call.key {
            Some(key) => {
                let message = format!(
                    "a call with `key` from another `choreography!` needs `#[key(Type)]` before `{}`",
                    format_tokens(path)
                );
                let assertion = (call.needs_key_type).then(|| code!(@path => const _: () = ::core::assert!(#path::HAS_KEY_TYPE, #message);));
                let probe = super::keys::get_probe_ident(action);
                let (value, encoding) = (
                    self.emit_reference(key, None),
                    code!(@key.expression => #path::encode_key(__value, &#probe)),
                );
                code!({
                    #assertion
                    let __key = { #value #encoding };
                    #child
                    #context.call_keyed(__part, __child, &__key);
                })
            }
            None => {
                let site = get_site(self.part.name);
                code!({ #(#notes)* #child #context.call(__part, __child, #site, #indices, 0); })
            }
        }
    }

    /// Returns a tuple of references to the variables that the part copies to its parent.
    fn emit_published_values(&self) -> Option<TokenStream> {
        let locals = list_published(self.procedure, self.part.body, self.part.name);
        let idents = locals.iter().map(|&local| self.get_ident(local));
        let values = Vec::from_iter(idents.map(|ident| code!(&#ident)));
        (!values.is_empty()).then(|| emit_tuple(&values))
    }

    pub(super) fn emit_publication(&self) -> Option<TokenStream> {
        let (context, values) = (&self.context, self.emit_published_values()?);
        Some(code!(#context.publish_variables(&#values);))
    }

    /// Returns `Frame::update_variables`, if a `par` block of the part publishes any.
    pub(super) fn emit_update_variables(&self) -> Option<TokenStream> {
        let result = match self.emit_published_values() {
            Some(values) => code!(::core::option::Option::Some(pavane_core::encode(&#values))),
            None => code!(::core::option::Option::None),
        };
        let mut arms = Vec::new();
        for &state in &self.part.states {
            let Some(ActionKind::Par(bodies)) = self.get_blocking_kind(state) else {
                continue;
            };
            let (live, pattern) = (&self.part.vertices[state].live, self.emit_state(state));
            for (&body, branch) in bodies.iter().zip(0..=u8::MAX) {
                let (mut values, mut types, mut assignments) = (Vec::new(), Vec::new(), Vec::new());
                for local in list_published(self.procedure, body, self.part.name) {
                    let (ident, value) = (
                        self.get_ident(local),
                        create_ident(&format!("value_{}", values.len())),
                    );
                    values.push(code!(#value));
                    types.push(self.emit_type(local));
                    assignments.extend(live.contains(&local).then(|| code!(*#ident = #value;)));
                }
                if !values.is_empty() {
                    let (values, types) = (emit_tuple(&values), emit_tuple(&types));
                    let idents = live.iter().map(|&local| self.get_ident(local));
                    arms.push(code! {(#pattern, #branch) => {
                        let #values: #types = pavane_core::decode(payload).expect("a frame decodes the variables of its own block");
                        #(#assignments)*
                        #(let #idents = &*#idents;)*
                        #result
                    }});
                }
            }
        }
        (!arms.is_empty()).then(|| code! {
            #[allow(unused_variables)]
            fn update_variables(&mut self, branch: u8, payload: &[u8]) -> ::core::option::Option<::std::vec::Vec<u8>> {
                match (self, branch) { #(#arms)* _ => ::core::option::Option::None }
            }
        })
    }

    /// Returns the method behind `Frame::find_failed_scope`, if a scope encloses a call or `par`.
    pub(super) fn emit_failed_scope_method(&self) -> Option<HeaderMethod> {
        let mut arms = Vec::new();
        let has_children = |&&state: &&usize| {
            matches!(
                self.get_blocking_kind(state),
                Some(ActionKind::Call(_) | ActionKind::Par(_))
            )
        };
        for &state in self.part.states.iter().filter(has_children) {
            for &region in &self.part.vertices[state].regions {
                if let RegionKind::Scope { condition, .. } = &self.procedure[region].kind {
                    let pattern = self.emit_borrowing_pattern(state, [condition]);
                    let (holds, slot) = (
                        self.emit_borrowing_code(condition),
                        self.get_region_slot(region),
                    );
                    arms.push(code!(@holds => #pattern if !#holds => ::core::option::Option::Some(#slot),));
                }
            }
        }
        let (role, context, frame_type) = (&self.role, &self.context, &self.items.frame_type);
        (!arms.is_empty()).then(|| HeaderMethod {
            signature: code! {
                fn find_failed_scope(
                    &#role,
                    frame: &#frame_type,
                    #[allow(unused_variables)] #context: &pavane_core::Context,
                ) -> ::core::option::Option<u8>
            },
            body: code!(match frame { #(#arms)* _ => ::core::option::Option::None }),
        })
    }

    pub(super) fn emit_par(
        &self,
        vertex: usize,
        action: ActionId,
        bodies: &[BodyId],
    ) -> TokenStream {
        let (context, node) = (&self.context, self.graph.action_nodes[&action]);
        let get_emitter = |&body: &BodyId| {
            PartEmitter::new(
                self.parent,
                self.projection.get_part_index(body, self.part.name),
            )
        };
        let children: Vec<_> = bodies.iter().map(get_emitter).collect();
        let calls = children.iter().zip(0..=u8::MAX).map(|(child, branch)| {
            let body = &self.procedure[child.part.body];
            let (ordinal, indices) = (body.ordinal, self.emit_indices(self.graph.list_frame_loops(node, &body.participants)));
            let fields = child.emit_fields(0, |local| {
                let ident = self.get_ident(local);
                let mut later = children[usize::from(branch) + 1..].iter();
                match local {
                    Local::Fact(Fact::Name(name)) if body.participants.contains(&name) => {
                        let value = self.emit_child_name(name, ordinal, &indices);
                        code!(#ident: #value)
                    }
                    _ if self.is_live_after(vertex, local) || later.any(|later| later.part.vertices[0].live.contains(&local)) => {
                        code!(#ident: ::core::clone::Clone::clone(&#ident))
                    }
                    _ => code!(#ident),
                }
            });
            let is_held = |&&name: &&NameId| child.part.vertices[0].live.contains(&Local::Fact(Fact::Name(name)));
            let notes = body.participants.iter().filter(is_held).map(|&name| self.emit_call_note(name, ordinal, &indices));
            let (info, path) = (&child.items.info_static, child.emit_variant_path(0));
            let result = self.get_ident(Local::BlockResult(child.part.body));
            code! {
                #(#notes)*
                #context.call(&#info, ::std::boxed::Box::new(#path #fields), #ordinal, #indices, #branch);
                let #result = ::core::option::Option::None;
            }
        });
        calls.collect()
    }
}
