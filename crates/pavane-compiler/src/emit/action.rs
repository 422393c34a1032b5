//! The code of each action.

use super::naming::{PartEmitter, emit_payload};
use crate::local_code::list_constants;
use crate::program::{
    ActionId, ActionKind, Code, Effect, Pattern, Quorum, RegionId, RegionKind, VariableId,
    list_counts,
};
use crate::project::{Fact, Flow, Local, VertexKind};
use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::Type;

impl PartEmitter<'_> {
    pub(super) fn emit_site_marks(&self, action: ActionId) -> TokenStream {
        let (action, context) = (&self.procedure[action], &self.context);
        let sites = std::iter::once(&action.site)
            .chain(&action.merged_sites)
            .map(|site| site.0 as u32);
        code!(#(#context.mark_site(#sites);)*)
    }

    /// Like [`Self::emit_site_marks`], at the start of `action`. The node itself traces receives.
    pub(super) fn emit_action_marks(&self, id: ActionId) -> TokenStream {
        let (action, context) = (&self.procedure[id], &self.context);
        if matches!(action.kind, ActionKind::Receive { .. }) {
            return self.emit_site_marks(id);
        }
        let site = action.site.0 as u32;
        let merged_sites = action.merged_sites.iter().map(|site| site.0 as u32);
        code!(#context.mark_action(#site); #(#context.mark_site(#merged_sites);)*)
    }

    fn emit_declaration(&self, variable: Option<VariableId>, ty: Option<&Type>) -> TokenStream {
        let binding = variable.map_or(code!(_), |id| self.emit_binding(Local::Variable(id)));
        let ty = ty.into_iter();
        code!(let #binding #(: #ty)*)
    }

    /// Returns the code of the operation at `vertex`, with the flows of its first edges.
    pub(super) fn emit_operation(&self, vertex: usize, arms: &[Flow]) -> TokenStream {
        let VertexKind::Operation(action) = self.part.vertices[vertex].kind else {
            unreachable!("only the head of a segment is a step");
        };
        let arms: Vec<_> = arms.iter().map(|arm| self.emit_flow(arm)).collect();
        let (context, blocked) = (&self.context, arms.first());
        let statements = match &self.procedure[action].kind {
            ActionKind::Branch { value, patterns } => self.emit_branch(value, patterns, &arms),
            ActionKind::Wait { condition, .. } => {
                let condition = self.emit_value(condition);
                code!(@condition => if !pavane_core::Condition::from(#condition).is_ready() { #blocked })
            }
            ActionKind::Gather { .. } => {
                let (accumulator, is_complete) = (
                    self.emit_gather_start(action),
                    self.emit_gather_test(action),
                );
                code!(#accumulator if !#is_complete { #blocked })
            }
            &ActionKind::Enter(region) => {
                let (value, slot) = (
                    self.emit_value(self.procedure[region].kind.get_code()),
                    self.get_region_slot(region),
                );
                let entry = match self.procedure[region].kind {
                    RegionKind::Within { .. } => self.emit_timeout_start(slot, &value),
                    RegionKind::Scope { .. } => code!(@value => if !#value { #blocked }),
                };
                let note = self.procedure.can_be_durable().then(|| {
                    let (index, iteration) =
                        (region.0 as u32, self.emit_region_iteration(vertex, region));
                    code!(#context.note_region_entry(#index, #iteration);)
                });
                code!(#note #entry)
            }
            ActionKind::Call(call) => {
                let (call, note) = (
                    self.emit_call(vertex, action, call),
                    self.emit_region_note(vertex),
                );
                code!(#call #note)
            }
            ActionKind::Par(bodies) => {
                let (calls, note) = (
                    self.emit_par(vertex, action, bodies),
                    self.emit_region_note(vertex),
                );
                code!(#calls #note)
            }
            ActionKind::Spawn { path, arguments } => {
                let child = self.emit_child(vertex, path, 0, code!(()), arguments, true);
                code!({ #child #context.spawn(__part, __child); })
            }
            ActionKind::Arm { .. } => {
                let counters = self.graph.list_advanced_counters(self.procedure, action);
                let indices = counters.into_iter().map(|id| self.get_index_ident(id));
                let marks = self.emit_simple_action(action);
                return code!(#(#indices = #indices.wrapping_add(1);)* #marks);
            }
            ActionKind::Bind { .. } => {
                let (note, binding) = (
                    self.emit_region_note(vertex),
                    self.emit_simple_action(action),
                );
                return code!(#binding #note);
            }
            _ => return self.emit_simple_action(action),
        };
        let marks = self.emit_action_marks(action);
        // A constant that is not in scope would be a variable, and match every value.
        let patterns = self.procedure[action].kind.list_patterns();
        let constants = patterns.into_iter().flat_map(list_constants);
        code!(#({ #[allow(unused_imports)] use #constants as _; })* #marks #statements)
    }

    /// Returns the indices of the loops around `region`, outermost first, as far as they are live at `vertex`.
    /// No further iteration follows where an index is dead.
    pub(super) fn emit_region_iteration(&self, vertex: usize, region: RegionId) -> TokenStream {
        let is_entry = |action: &ActionId| matches!(self.procedure[*action].kind, ActionKind::Enter(id) if id == region);
        let mut nodes = self.graph.action_nodes.iter();
        let entry = nodes.find(|(action, _)| is_entry(action));
        let loops = entry.map(|(_, &node)| self.graph.list_counted_loops(node, self.part.name));
        let live = &self.part.vertices[vertex].live;
        let is_live = |&id: &_| live.contains(&Local::Fact(Fact::Iteration(id)));
        self.emit_indices(loops.into_iter().flatten().take_while(is_live).collect())
    }

    /// Tells the checker in which regions of its name the operation at `vertex` has derived addresses.
    fn emit_region_note(&self, vertex: usize) -> TokenStream {
        let context = &self.context;
        let regions = self.part.vertices[vertex].regions.iter();
        (regions.filter(|_| self.procedure.can_be_durable()))
            .map(|&region| {
                let (index, iteration) =
                    (region.0 as u32, self.emit_region_iteration(vertex, region));
                code!(#context.note_region(#index, #iteration);)
            })
            .collect()
    }

    /// Returns the code of an action that neither branches, blocks nor creates a frame.
    pub(super) fn emit_simple_action(&self, action: ActionId) -> TokenStream {
        let context = &self.context;
        let statements = match &self.procedure[action].kind {
            ActionKind::Local(effect, code) => self.emit_local(effect, code),
            ActionKind::Bind {
                name,
                value,
                ordinal,
            } => {
                let ident = self.get_ident(Local::Fact(Fact::Name(*name)));
                let node = self.graph.action_nodes[&action];
                let indices =
                    self.emit_indices(self.graph.list_counted_loops(node, self.part.name));
                let (ty, function) = match self.procedure[*name].is_group {
                    true => (code!(pavane_core::MemberSet), code!(bind_group)),
                    false => (code!(pavane_core::Member), code!(bind)),
                };
                let value = self.emit_value(value);
                code!(let #ident = { let __value: #ty = #value; #context.#function(__value, #ordinal, #indices) };)
            }
            ActionKind::Send { value: None, .. } => return self.emit_send(action),
            ActionKind::Send { .. } => self.emit_send(action),
            &ActionKind::Leave(region) => return self.emit_region_exit(region),
            ActionKind::Arm { is_choice: false } => return TokenStream::new(),
            ActionKind::Arm { is_choice: true } if self.parent.is_broadcast => {
                let label = self.procedure[action].site.0 as u32;
                code!(#context.broadcast_label(&#label);)
            }
            _ => TokenStream::new(),
        };
        let marks = self.emit_action_marks(action);
        code!(#marks #statements)
    }

    pub(super) fn emit_timeout_start(&self, slot: u8, duration: &impl ToTokens) -> TokenStream {
        let context = &self.context;
        code!({ let __duration: ::core::time::Duration = #duration; #context.start_timeout(#slot, __duration); })
    }

    pub(super) fn emit_region_exit(&self, region: RegionId) -> TokenStream {
        let (context, slot) = (&self.context, self.get_region_slot(region));
        match self.procedure[region].kind {
            RegionKind::Within { .. } => code!(#context.cancel_timeout(#slot);),
            RegionKind::Scope { .. } => TokenStream::new(),
        }
    }

    fn emit_local(&self, effect: &Effect, code: &Code) -> TokenStream {
        let (context, members, expression) =
            (&self.context, self.emit_members(code), &code.expression);
        match effect {
            Effect::Run => code!(#members #expression;),
            Effect::Let(variable, ty) => {
                let declaration = self.emit_declaration(*variable, ty.as_ref());
                code!(#members #declaration = #expression;)
            }
            Effect::Choose(variable, ty) => {
                let declaration = self.emit_declaration(*variable, None);
                let ty = ty.as_ref().map_or(code!(_), ToTokens::to_token_stream);
                code! {
                    #members
                    #declaration = {
                        let mut __options: ::std::vec::Vec<#ty> = #expression;
                        __options.swap_remove(#context.choose(__options.len()))
                    };
                }
            }
            Effect::Emit => {
                let value = self.emit_reference(code, None);
                let call = code!(@expression => #context.emit(__value));
                code!({ #value #call; })
            }
            Effect::Return if self.can_move_result(code) => {
                let result = &self.procedure.header.result;
                code!({ #members let __value: #result = #expression; #context.move_result(__value); })
            }
            Effect::Return => {
                let value =
                    self.emit_reference(code, Some(self.procedure.header.result.to_token_stream()));
                code!({ #value #context.verify_value(__value); #context.set_result(__value); })
            }
            Effect::Defer => {
                let result = self.procedure.header.result.as_ref();
                let result = result.map_or(code!(()), ToTokens::to_token_stream);
                code!({ #members #context.defer_response::<#result>().pass_to(#expression); })
            }
            Effect::Refuse => {
                code!({ #members let __refusal: pavane_core::Refusal = #expression; #context.refuse(__refusal); })
            }
        }
    }

    fn emit_branch(&self, value: &Code, patterns: &[Pattern], arms: &[TokenStream]) -> TokenStream {
        let guards = patterns.iter().filter_map(|pattern| pattern.guard.as_ref());
        let members: TokenStream = guards
            .chain([value])
            .map(|code| self.emit_members(code))
            .collect();
        let expression = &value.expression;
        let value = code!(@expression => (#expression));
        match (patterns, arms) {
            ([], [then_arm, else_arm]) => {
                code!(#members if #value { #then_arm } else { #else_arm })
            }
            ([Pattern { pattern, .. }, Pattern { pattern: None, .. }], [then_arm, else_arm]) => {
                code!(#members if let #pattern = #value { #then_arm } else { #else_arm })
            }
            _ => {
                let heads = patterns.iter().map(|Pattern { pattern, guard, .. }| {
                    let guard = guard.iter().map(|guard| &guard.expression);
                    code!(#pattern #(if #guard)*)
                });
                code!(#members match #value { #(#heads => { #arms })* })
            }
        }
    }

    fn emit_send(&self, action: ActionId) -> TokenStream {
        let ActionKind::Send {
            message: id,
            value,
            member,
            is_optional,
        } = &self.procedure[action].kind
        else {
            unreachable!("the action is a send");
        };
        let (context, message, point) = (
            &self.context,
            &self.procedure[*id],
            &self.projection.points[id],
        );
        let (part, index) = (
            &self
                .get_part_items(point.body, message.receiver)
                .id_constant,
            point.index,
        );
        let indices = self.emit_indices(self.graph.list_message_loops(self.procedure, *id));
        let mut ty = message.ty.to_token_stream();
        let facts = point
            .facts
            .iter()
            .map(|&fact| self.emit_fact(fact))
            .map(|fact| code!(&#fact));
        let payload = emit_payload(
            if value.is_some() {
                code!(@ty => __value)
            } else {
                code!(&())
            },
            facts,
        );
        let payload = if point.facts.is_empty() {
            payload
        } else {
            code!(@ty => &#payload)
        };
        let receiver = self.emit_fact(Fact::Name(message.receiver));
        let is_group = self
            .procedure
            .is_group_for(message.receiver, self.part.name);
        let mut send = match member {
            Some(_) => code!(@ty => #context.send(__receiver, #part, #index, #indices, #payload);),
            None if is_group => {
                code!(@ty => #context.multicast(&#receiver, #part, #index, #indices, #payload);)
            }
            None => code!(@ty => #context.send(#receiver, #part, #index, #indices, #payload);),
        };
        let Some(value) = value else {
            return send;
        };
        send = code!(@ty => #context.verify_value(__value); #send);
        if *is_optional {
            ty = code!(::core::option::Option<#ty>);
            send = code!(if let ::core::option::Option::Some(__value) = __value { #send });
        }
        let Some(member) = member else {
            let value = self.emit_reference(value, Some(ty));
            return code!({ #value #send });
        };
        // The names are declared first, because the parameter of the closure may shadow one.
        let members = self.emit_members(value);
        let value = self.emit_reference(
            &Code {
                names: Vec::new(),
                ..value.clone()
            },
            Some(ty),
        );
        code!(#members for __receiver in #receiver.list_names() { let #member = __receiver.member; #value #send })
    }

    pub(super) fn emit_gather_start(&self, action: ActionId) -> TokenStream {
        let ActionKind::Gather {
            message,
            variable,
            thresholds,
            ..
        } = &self.procedure[action].kind
        else {
            unreachable!("the action is a gather");
        };
        let group = self.emit_fact(Fact::Name(self.procedure[*message].sender));
        let declaration =
            self.emit_declaration(Some(*variable), self.procedure[*variable].ty.as_ref());
        let is_partial =
            (thresholds.iter()).any(|threshold| !matches!(threshold.quorum, Quorum::All));
        let note = self.emit_missed_message(*message).filter(|_| is_partial);
        let declaration = code!(#note #declaration);
        if !self.projection.points[message].is_join {
            let counts: Vec<_> = list_counts(thresholds)
                .map(|count| self.emit_value(count))
                .collect();
            let (ident, ty) = (
                self.get_ident(Local::Counts(action)),
                self.emit_type(Local::Counts(action)),
            );
            let counts = (!counts.is_empty()).then(|| code!(let #ident: #ty = [#(#counts),*];));
            return code!(#counts #declaration = pavane_core::Replies::new(#group.members.len()););
        }
        let counts = thresholds.iter().map(|threshold| match &threshold.quorum {
            Quorum::All => code!(#group.members.len()),
            Quorum::Majority => code!(#group.members.len() / 2 + 1),
            Quorum::Any => code!(1),
            Quorum::Count(count) => self.emit_value(count),
            Quorum::Predicate(_) => unreachable!("a join gather takes no predicate"),
        });
        let least = counts.reduce(|first, second| code!(usize::min(#first, #second)));
        code!(@self.procedure[*message].ty => #declaration = pavane_core::Joined::new(#least);)
    }
}
