//! The frame type of a part, and its `PartInfo`.

use super::naming::{PartEmitter, create_ident};
use super::procedure::HeaderMethod;
use crate::program::{ActionKind, MessageId, MessageKind, Procedure, RegionKind};
use crate::project::{Fact, Local, State};
use proc_macro2::{Literal, TokenStream};
use quote::ToTokens;
use std::collections::HashSet;

impl PartEmitter<'_> {
    pub(super) fn emit_part(&self) -> TokenStream {
        let (frame_type, states) = (&self.items.frame_type, &self.part.states);
        let role_type = &self.procedure[self.part.name].role;
        let steps_trait = create_ident(&format!("{frame_type}Steps"));
        let mut methods = vec![self.emit_step_method()];
        let describe_keys = self.emit_key_method(&steps_trait, &mut methods[0]).map(|method| {
            methods.push(method);
            code!(|role, key_types| {
                let role = role.downcast_mut().expect("the role of the part");
                _ = <#role_type as #steps_trait>::describe_keys(role, ::core::option::Option::None, key_types);
            })
        });
        let condition = self.emit_condition_method().map(|method| {
            methods.push(method);
            code! {
                fn get_condition(&self, role: &dyn ::core::any::Any, context: &pavane_core::Context) -> pavane_core::Condition {
                    let role = role.downcast_ref().expect("the role of the part");
                    <#role_type as #steps_trait>::evaluate_condition(role, self, context)
                }
            }
        });
        let failed_scope = self.emit_failed_scope_method().map(|method| {
            methods.push(method);
            code! {
                fn find_failed_scope(&self, role: &dyn ::core::any::Any, context: &pavane_core::Context) -> ::core::option::Option<u8> {
                    let role = role.downcast_ref().expect("the role of the part");
                    <#role_type as #steps_trait>::find_failed_scope(role, self, context)
                }
            }
        });
        let update_variables = self.emit_update_variables();
        let trigger = self.emit_trigger(&steps_trait, &mut methods);
        let signatures: Vec<_> = methods.iter().map(|method| &method.signature).collect();
        let bodies = methods.iter().map(|method| &method.body);
        let variants = states.iter().map(|&state| {
            let (variant, fields) = (self.get_variant(state), self.emit_field_declarations(state));
            code!(#variant #fields)
        });
        let sites = states.iter().map(|&state| {
            let action = self.part.get_state(state).get_action();
            let (path, site) = (
                self.emit_variant_path(state),
                action.map_or(0, |action| self.procedure[action].site.0 as u32),
            );
            code!(#path { .. } => #site)
        });
        let lint_levels = self.list_lint_levels();
        let (classify, gather) = (self.emit_classify(), self.emit_gather_status());
        let (has_passed_call, keepalive) =
            (self.emit_has_passed_call(), self.emit_keepalive_methods());
        let ((encode, decode), info) = (self.emit_codec(), self.emit_info(trigger, describe_keys));
        code! {
            #[derive(Debug)]
            enum #frame_type { #(#variants,)* Done }

            trait #steps_trait { #(#signatures;)* }

            // Each variable is declared once for each step that holds it, and not each one changes it.
            #[allow(unused_mut, unused_assignments, unused_braces, unused_labels, unreachable_code)]
            #(#lint_levels)*
            impl #steps_trait for #role_type { #(#signatures { #bodies })* }

            impl pavane_core::Frame for #frame_type {
                fn resume(
                    &mut self,
                    role: &mut dyn ::core::any::Any,
                    context: &mut pavane_core::Context,
                    wake: pavane_core::Wake,
                ) -> ::std::io::Result<pavane_core::Wait> {
                    let role = role.downcast_mut().expect("the role of the part");
                    <#role_type as #steps_trait>::run_step(role, self, context, wake).map_err(|(error,)| error)
                }

                fn get_site(&self) -> u32 {
                    match self { #(#sites,)* Self::Done => 0 }
                }

                #classify
                #has_passed_call
                #keepalive
                #condition
                #failed_scope
                #update_variables
                #gather
                #encode
            }

            #decode
            #info
        }
    }

    /// Lists the attributes of the procedure that set the level of a Rust lint in its local code.
    fn list_lint_levels(&self) -> impl Iterator<Item = &syn::Attribute> {
        self.procedure.header.attributes.iter().filter(|attribute| {
            let is_own_lint = attribute
                .parse_args::<syn::Ident>()
                .is_ok_and(|lint| lint == "partial_gather");
            !is_own_lint
                && ["allow", "warn", "deny"]
                    .iter()
                    .any(|level| attribute.path().is_ident(level))
        })
    }

    /// The derives of Borsh stop at 256 variants, so the encoding is written out.
    fn emit_codec(&self) -> (TokenStream, TokenStream) {
        let (frame_type, states) = (&self.items.frame_type, &self.part.states);
        let is_small = states.len() <= usize::from(u8::MAX);
        let tag_type = if is_small { code!(u8) } else { code!(u16) };
        let tags: Vec<_> = (0..states.len()).map(Literal::usize_unsuffixed).collect();
        let encodings = states.iter().zip(&tags).map(|(&state, tag)| {
            let pattern = self.emit_state(state);
            let fields = self.part.vertices[state]
                .live
                .iter()
                .map(|&local| self.get_ident(local));
            code!(#pattern => {
                pavane_core::encode_into::<#tag_type>(&#tag, output);
                #(pavane_core::encode_into(#fields, output);)*
            })
        });
        let contents = states.iter().zip(&tags).map(|(&state, tag)| {
            let pattern = self.emit_state(state);
            let fields =
                (self.part.vertices[state].live.iter()).map(|&local| self.emit_content(local));
            code!(#pattern => {
                pavane_core::encode_into::<#tag_type>(&#tag, output);
                #(#fields)*
            })
        });
        let decodings = states.iter().zip(&tags).map(|(&state, tag)| {
            let path = self.emit_variant_path(state);
            let fields = self.emit_fields(state, |local| {
                let (ident, ty) = (self.get_ident(local), self.emit_type(local));
                code!(#ident: <#ty as pavane_core::borsh::BorshDeserialize>::deserialize_reader(reader)?)
            });
            code!(#tag => ::core::result::Result::Ok(#path #fields))
        });
        let message = format!("a stored frame of `{frame_type}` has an unknown state");
        let encode = code! {
            fn encode(&self, output: &mut ::std::vec::Vec<u8>) {
                match self { #(#encodings)* Self::Done => {} }
            }

            fn encode_content(&self, output: &mut ::std::vec::Vec<u8>, _loop_indices: &mut ::std::vec::Vec<u64>) {
                match self { #(#contents)* Self::Done => {} }
            }
        };
        let decode = code! {
            impl pavane_core::borsh::BorshDeserialize for #frame_type {
                fn deserialize_reader<FrameReader: ::std::io::Read>(reader: &mut FrameReader) -> ::std::io::Result<Self> {
                    match <#tag_type as pavane_core::borsh::BorshDeserialize>::deserialize_reader(reader)? {
                        #(#decodings,)*
                        _ => ::core::result::Result::Err(::std::io::Error::new(::std::io::ErrorKind::InvalidData, #message)),
                    }
                }
            }
        };
        (encode, decode)
    }

    /// Returns the statement of `Frame::encode_content` for `local`.
    fn emit_content(&self, local: Local) -> TokenStream {
        let ident = self.get_ident(local);
        match local {
            Local::Fact(Fact::Iteration(_)) => code!(_loop_indices.push(*#ident);),
            Local::Fact(Fact::Name(name)) if self.procedure.is_group_for(name, self.part.name) => {
                code!(pavane_core::encode_into(&#ident.members, output);)
            }
            Local::Fact(_) => code!(pavane_core::encode_into(&#ident.member, output);),
            _ => code!(pavane_core::encode_into(#ident, output);),
        }
    }

    fn emit_condition_method(&self) -> Option<HeaderMethod> {
        let mut arms = Vec::new();
        for &state in &self.part.states {
            let mut conditions = Vec::new();
            if let Some(ActionKind::Wait { condition, .. }) = self.get_blocking_kind(state) {
                conditions.push((condition, self.emit_borrowing_code(condition)));
            }
            for &region in &self.part.vertices[state].regions {
                // One that only has a `cleanup` must not make the frame polled.
                if let RegionKind::Scope { condition, .. } = &self.procedure[region].kind
                    && condition.expression.to_token_stream().to_string() != "true"
                {
                    let holds = self.emit_borrowing_code(condition);
                    conditions.push((condition, code!(@holds => !#holds)));
                }
            }
            let pattern =
                self.emit_borrowing_pattern(state, conditions.iter().map(|(code, _)| *code));
            let conditions = conditions
                .iter()
                .map(|(_, value)| code!(@value => pavane_core::Condition::from(#value)));
            let condition = conditions.reduce(|first, second| code!(#first.or(#second)));
            arms.extend(condition.map(|condition| code!(#pattern => #condition,)));
        }
        let (role, context, frame_type) = (&self.role, &self.context, &self.items.frame_type);
        (!arms.is_empty()).then(|| HeaderMethod {
            signature: code! {
                fn evaluate_condition(
                    &#role,
                    frame: &#frame_type,
                    #[allow(unused_variables)] #context: &pavane_core::Context,
                ) -> pavane_core::Condition
            },
            body: code!(match frame { #(#arms)* _ => pavane_core::Condition::Never }),
        })
    }

    fn emit_gather_status(&self) -> Option<TokenStream> {
        let arms = self.part.states.iter().filter_map(|&state| {
            let ActionKind::Gather {
                message, variable, ..
            } = self.get_blocking_kind(state)?
            else {
                return None;
            };
            let point = &self.projection.points[message];
            let (path, index, replies) = (
                self.emit_variant_path(state),
                point.index,
                self.get_ident(Local::Variable(*variable)),
            );
            point.is_join.then(|| code! {@self.procedure[*message].ty =>
                #path { #replies, .. } => ::core::option::Option::Some(pavane_core::GatherStatus {
                    point: #index,
                    missing_count: #replies.get_missing_count(),
                }),
            })
        });
        let arms: Vec<_> = arms.collect();
        (!arms.is_empty()).then(|| {
            code! {
                fn get_gather(&self) -> ::core::option::Option<pavane_core::GatherStatus> {
                    match self { #(#arms)* _ => ::core::option::Option::None }
                }
            }
        })
    }

    fn emit_info(
        &self,
        trigger: Option<TokenStream>,
        describe_keys: Option<TokenStream>,
    ) -> TokenStream {
        let emit_option = |value: Option<TokenStream>| match value {
            Some(value) => code!(::core::option::Option::Some(#value)),
            None => code!(::core::option::Option::None),
        };
        let mut starting_messages = HashSet::new();
        if let Some(State::Receive(alternatives)) = self
            .part
            .states
            .first()
            .map(|&state| self.part.get_state(state))
        {
            let actions = alternatives
                .iter()
                .map(|alternative| &self.procedure[alternative.action]);
            starting_messages
                .extend(actions.filter_map(|action| action.kind.get_received_message()));
        }
        let create = emit_option((!starting_messages.is_empty()).then(|| {
            let start = self.emit_state(0);
            code!(|| ::std::boxed::Box::new(#start))
        }));
        let points = self.part.messages.iter().map(|&id| {
            let (message, point) = (&self.procedure[id], &self.projection.points[&id]);
            let (name, site, payload) = (
                &message.name,
                message.site.0 as u32,
                self.emit_payload_type(id),
            );
            let sender = self.procedure[message.sender].ident.to_string();
            let sender_index = self.projection.get_part_index(point.body, message.sender) as u8;
            let is_label = message.kind == MessageKind::Label;
            let is_gather = matches!(message.kind, MessageKind::Reply { .. });
            let arrival = match (starting_messages.contains(&id), point.follows_start) {
                (true, _) => code!(Starts),
                (false, true) => code!(Follows),
                (false, false) => code!(Overtakes),
            };
            let join = emit_option(
                point
                    .is_join
                    .then(|| code!(pavane_core::join_encoded::<#payload>)),
            );
            let list_names = emit_option(self.emit_name_list(id));
            code! {
                pavane_core::PointInfo {
                    name: #name,
                    site: #site,
                    sender: (#sender, #sender_index),
                    is_label: #is_label,
                    is_gather: #is_gather,
                    arrival: pavane_core::Arrival::#arrival,
                    codec: pavane_core::Codec::of::<#payload>(),
                    join: #join,
                    list_names: #list_names,
                }
            }
        });
        let (info_static, id, frame_type) = (
            &self.items.info_static,
            &self.items.id_constant,
            &self.items.frame_type,
        );
        let (name, procedure) = (&self.procedure[self.part.name], &self.parent.info_static);
        let (name_text, role, trigger) = (
            name.ident.to_string(),
            name.role.to_token_stream(),
            emit_option(trigger),
        );
        let is_from_initiator = |&id: &MessageId| self.procedure[id].sender == Procedure::INITIATOR;
        let senders = match self.procedure.is_bound_by_initiator() {
            true if self.part.name == Procedure::INITIATOR => code!(BoundMembers),
            true if self.part.messages.iter().all(is_from_initiator) => code!(Initiator),
            _ => code!(Unknown),
        };
        let (has_unbounded_input, describe_keys) =
            (self.has_unbounded_input(), emit_option(describe_keys));
        code! {
            static #info_static: pavane_core::PartInfo = pavane_core::PartInfo {
                id: #id,
                procedure: &#procedure,
                name: #name_text,
                role: <#role as pavane_core::Role>::INFO.id,
                points: &[#(#points),*],
                has_unbounded_input: #has_unbounded_input,
                senders: pavane_core::Senders::#senders,
                trigger: #trigger,
                create: #create,
                decode: pavane_core::decode_frame::<#frame_type>,
                describe_keys: #describe_keys,
            };
        }
    }
}
