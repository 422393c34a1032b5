//! The method that runs one step of a part: a `match` on the state and the wake, then a loop over
//! the joins at which several steps meet.

use super::naming::{PartEmitter, create_ident, emit_payload};
use super::procedure::HeaderMethod;
use crate::program::{
    ActionId, ActionKind, Effect, Procedure, Quorum, RegionId, RegionKind, list_predicates,
};
use crate::project::{
    Fact, Flow, Instruction, Local, State, Update, VertexKind, Wake, list_cleanups,
};
use proc_macro2::{Span, TokenStream};
use std::collections::BTreeSet;
use syn::Lifetime;

/// The slot of the timeout of the statement that a frame is blocked at. Regions use the others.
const STATEMENT_SLOT: u8 = 0;

fn create_label(prefix: &str, vertex: usize) -> Lifetime {
    Lifetime::new(&format!("'{prefix}_{vertex}"), Span::mixed_site())
}

/// Visits the instructions of `flow`, and those nested in them.
fn visit_instructions(flow: &Flow, visit: &mut impl FnMut(&Instruction)) {
    for instruction in flow {
        visit(instruction);
        match instruction {
            Instruction::Run { arms, .. } => {
                arms.iter().for_each(|arm| visit_instructions(arm, visit))
            }
            Instruction::Block { body, .. } | Instruction::Loop { body, .. } => {
                visit_instructions(body, visit)
            }
            _ => {}
        }
    }
}

impl PartEmitter<'_> {
    pub(super) fn emit_step_method(&self) -> HeaderMethod {
        let (role, context, frame_type) = (&self.role, &self.context, &self.items.frame_type);
        let vertices = &self.part.vertices;
        let steps = self
            .part
            .states
            .iter()
            .flat_map(|&state| &vertices[state].edges);
        let steps = steps.map(|edge| self.emit_step(edge.target));
        let states = self.part.states.iter();
        let untimed_states = states.filter(|&&state| self.can_hold_removed_timeout(state));
        let removed_timeouts = untimed_states.map(|&state| {
            let path = self.emit_variant_path(state);
            code!((#path { .. }, pavane_core::Wake::Timeout(#STATEMENT_SLOT)) => return ::core::result::Result::Ok(pavane_core::Wait::Message),)
        });
        let dispatch = code! {
            match (&*frame, wake) {
                #(#steps)*
                #(#removed_timeouts)*
                (_, pavane_core::Wake::Abandon) => return ::core::result::Result::Ok(pavane_core::Wait::Done),
                (frame, wake) => ::core::unreachable!("the frame {:?} does not wait for {:?}", frame, wake),
            }
        };
        let is_join = |head: &usize| matches!(vertices[*head].kind, VertexKind::Operation(_));
        let joins: Vec<_> = self.part.flows.keys().copied().filter(is_join).collect();
        let body = if joins.is_empty() {
            dispatch
        } else {
            let join_type = create_ident(&format!("{frame_type}Join"));
            let variants: Vec<_> = joins
                .iter()
                .map(|&join| create_ident(&format!("At{join}")))
                .collect();
            let declarations = joins.iter().map(|&join| self.emit_field_declarations(join));
            let patterns = joins
                .iter()
                .map(|&join| self.emit_fields(join, |local| self.emit_binding(local)));
            let segments = joins.iter().map(|&join| {
                let mut segment = self.emit_overwritten_variables(join, join);
                segment.extend(self.emit_segment(join, &self.part.flows[&join]));
                segment
            });
            code! {
                enum #join_type { #(#variants #declarations),* }
                let mut join = 'step: { #dispatch };
                loop {
                    join = 'step: { match join { #(#join_type::#variants #patterns => { #segments })* } };
                }
            }
        };
        // No error converts into this tuple, so a `?` that a macro hides in local code does not compile.
        let signature = code! {
            fn run_step(
                &mut #role,
                frame: &mut #frame_type,
                #[allow(unused_variables)] #context: &mut pavane_core::Context,
                wake: pavane_core::Wake,
            ) -> ::core::result::Result<pavane_core::Wait, (::std::io::Error,)>
        };
        HeaderMethod { signature, body }
    }

    /// Returns whether `state` waits for a label or binding without a timeout, where an earlier build
    /// with the same fingerprint may have stored the frame with an early one.
    fn can_hold_removed_timeout(&self, state: usize) -> bool {
        self.parent.can_hold_removed_timeout
            && state > 0
            && !self.has_timeout(state)
            && matches!(self.part.get_state(state), State::Receive(alternatives)
                if alternatives.iter().any(|next| self.procedure.is_inserted(next.action)))
    }

    fn has_timeout(&self, state: usize) -> bool {
        let vertices = &self.part.vertices;
        vertices[state].edges.last().is_some_and(|edge| {
            matches!(
                vertices[edge.target].kind,
                VertexKind::Step {
                    wake: Wake::Timeout(_) | Wake::EarlyTimeout(_),
                    ..
                }
            )
        })
    }

    /// Declares the variables that the segment at `head` overwrites, and that the vertex `source` does not hold.
    fn emit_overwritten_variables(&self, head: usize, source: usize) -> TokenStream {
        let (procedure, vertices) = (self.procedure, &self.part.vertices);
        let mut locals = BTreeSet::new();
        visit_instructions(&self.part.flows[&head], &mut |instruction| {
            if let &Instruction::Run { vertex, .. } = instruction
                && let VertexKind::Operation(action) = vertices[vertex].kind
                && let ActionKind::Local(Effect::Run, code) = &procedure[action].kind
            {
                let variables = code.variables.iter();
                let used = variables.map(|&id| Local::Variable(procedure.resolve_variable(id)));
                locals.extend(used.filter(|local| !vertices[vertex].live.contains(local)));
            }
        });
        let declarations = locals.difference(&vertices[source].live).map(|&local| {
            let (binding, ty) = (self.emit_binding(local), self.emit_type(local));
            code!(#[allow(unused_variables)] let #binding: #ty;)
        });
        declarations.collect()
    }

    fn emit_segment(&self, head: usize, flow: &[Instruction]) -> TokenStream {
        let mut resets = BTreeSet::new();
        visit_instructions(&self.part.flows[&head], &mut |instruction| {
            if let &Instruction::Update(Update::Reset(id)) = instruction {
                resets.insert(Local::Fact(Fact::Iteration(id)));
            }
        });
        let indices = resets
            .difference(&self.part.vertices[head].live)
            .map(|&local| self.get_ident(local));
        let flow = self.emit_flow(flow);
        code!(#(let mut #indices: u64;)* #flow)
    }

    pub(super) fn emit_flow(&self, flow: &[Instruction]) -> TokenStream {
        flow.iter()
            .map(|instruction| self.emit_instruction(instruction))
            .collect()
    }

    fn emit_instruction(&self, instruction: &Instruction) -> TokenStream {
        match instruction {
            Instruction::Run { vertex, arms } => self.emit_operation(*vertex, arms),
            Instruction::Update(update) => {
                let index = self.get_index_ident(update.get_loop());
                match update {
                    // The decider advances the counter when it starts a section, so the first is 0.
                    &Update::Reset(id)
                        if self
                            .graph
                            .find_sparse_loop(id)
                            .is_some_and(|(name, _)| name != self.part.name) =>
                    {
                        code!(#index = u64::MAX;)
                    }
                    Update::Reset(_) => code!(#index = 0;),
                    Update::Increment(_) => code!(#index += 1;),
                }
            }
            Instruction::StartTimeout(action) => {
                self.emit_timeout_start(STATEMENT_SLOT, &self.emit_duration(*action))
            }
            Instruction::StartEarlyTimeout(action) => {
                // Rustc's error shows the name of the function.
                let duration = self.emit_duration(*action);
                let duration = code!(@duration => pavane_core::evaluate_early_timeout_without_effects(|| #duration));
                self.emit_timeout_start(STATEMENT_SLOT, &duration)
            }
            Instruction::Suspend(vertex) => {
                let (publication, suspension) =
                    (self.emit_publication(), self.emit_suspension(*vertex));
                code!(#publication #suspension)
            }
            Instruction::Jump(join) => {
                let join_type = create_ident(&format!("{}Join", self.items.frame_type));
                let (variant, fields) = (
                    create_ident(&format!("At{join}")),
                    self.emit_field_names(*join),
                );
                code!(break 'step #join_type::#variant #fields;)
            }
            Instruction::Block { next, body } => {
                let (label, body) = (create_label("before", *next), self.emit_flow(body));
                code!(#label: { #body })
            }
            Instruction::Break(next) => {
                let label = create_label("before", *next);
                code!(break #label;)
            }
            Instruction::Loop { header, body } => {
                let (label, body) = (create_label("repeat", *header), self.emit_flow(body));
                // In a labelled block, a `break` or `continue` that a macro hides does not compile.
                let block = create_label("iteration", *header);
                code!(#label: loop { #block: { #body } })
            }
            Instruction::Continue(header) => {
                let label = create_label("repeat", *header);
                code!(continue #label;)
            }
        }
    }

    fn emit_duration(&self, action: ActionId) -> Option<TokenStream> {
        Some(self.emit_value(self.procedure.get_duration(action)?))
    }

    /// Returns the index of the only part whose messages the timeout of `state` waits for.
    fn find_awaited_part(&self, state: usize) -> Option<u8> {
        let (procedure, vertices) = (self.procedure, &self.part.vertices);
        let actions =
            vertices[state]
                .edges
                .iter()
                .filter_map(|edge| match &vertices[edge.target].kind {
                    VertexKind::Step {
                        wake: Wake::Message(alternative),
                        ..
                    } => Some(alternative.action),
                    VertexKind::Step {
                        wake: Wake::EarlyTimeout(timeout),
                        ..
                    } => Some(timeout.target.action),
                    VertexKind::Step {
                        wake: Wake::Reply(action),
                        ..
                    } => Some(*action),
                    _ => None,
                });
        let mut senders = actions
            .map(|action| Some(procedure[procedure[action].kind.get_received_message()?].sender));
        let sender = senders.next()??;
        (self.has_timeout(state) && senders.all(|other| other == Some(sender)))
            .then(|| self.projection.get_part_index(self.part.body, sender) as u8)
    }

    fn emit_suspension(&self, vertex: usize) -> TokenStream {
        let context = &self.context;
        if self.part.vertices[vertex].kind == VertexKind::End {
            let results = (self.part.body != Procedure::ROOT_BODY).then(|| {
                let results = self.emit_results(self.part.body, |local| {
                    let ident = self.get_ident(local);
                    code!(#context.verify_value(&#ident))
                });
                code!({ let __results = &#results; #context.set_result(__results); })
            });
            return code!(#results return ::core::result::Result::Ok(pavane_core::Wait::Done););
        }
        let wait = match self.get_blocking_kind(vertex) {
            Some(ActionKind::Wait { .. }) => code!(Condition),
            Some(ActionKind::Sleep(_)) => code!(Sleep),
            Some(ActionKind::Yield) => code!(Yield),
            Some(ActionKind::Call(_) | ActionKind::Par(_)) => code!(Children),
            _ => code!(Message),
        };
        let state = self.emit_state(vertex);
        let index = self.find_awaited_part(vertex).into_iter();
        code!(#(#context.set_awaited_part(#index);)* *frame = #state; return ::core::result::Result::Ok(pavane_core::Wait::#wait);)
    }

    /// Returns the arm of the step at `vertex`. It decodes its input before it takes the state, so
    /// that a malformed payload leaves the frame unchanged.
    fn emit_step(&self, vertex: usize) -> TokenStream {
        let VertexKind::Step { state, wake } = &self.part.vertices[vertex].kind else {
            unreachable!("the edges of a state lead to steps");
        };
        let Some((Instruction::Run { arms, .. }, rest)) = self.part.flows[&vertex].split_first()
        else {
            unreachable!("a segment starts with its head");
        };
        let (path, frame_type) = (self.emit_variant_path(*state), &self.items.frame_type);
        let mut step = StepCode {
            state: code!(#path { .. }),
            retry: arms.first().map(|arm| self.emit_flow(arm)),
            ..StepCode::default()
        };
        self.fill_step(*state, wake, &mut step);
        let bindings = self.emit_fields(*state, |local| self.emit_binding(local));
        let variables = self.emit_overwritten_variables(vertex, *state);
        let StepCode {
            state,
            wake,
            guard,
            decoding,
            prologue,
            ..
        } = step;
        let rest = self.emit_segment(vertex, rest);
        code! {
            (#state, #wake) #guard => {
                #decoding
                #[allow(unused_variables)]
                let #path #bindings = ::core::mem::replace(frame, #frame_type::Done) else { ::core::unreachable!() };
                #variables
                #prologue
                #rest
            }
        }
    }

    fn fill_step(&self, state: usize, wake: &Wake, step: &mut StepCode) {
        let context = &self.context;
        let action = self.part.get_state(state).get_action();
        let vertices = &self.part.vertices;
        let cancellation = (self.has_timeout(state) || self.can_hold_removed_timeout(state))
            .then(|| code!(#context.cancel_timeout(#STATEMENT_SLOT);));
        match wake {
            Wake::Continue => {
                step.wake = code!(pavane_core::Wake::Continue);
                if action.is_none() && self.part.name == Procedure::INITIATOR {
                    let site = Procedure::HEADER_SITE.0 as u32;
                    step.prologue = code!(#context.mark_action(#site););
                }
            }
            Wake::Condition => {
                step.wake = code!(pavane_core::Wake::Condition);
                step.prologue = code!(#cancellation);
            }
            &Wake::Timeout(action) => self.fill_timeout(action, step),
            Wake::EarlyTimeout(timeout) => {
                let action = timeout.target.action;
                let marks = self.emit_action_marks(action);
                step.prologue = match self.procedure[action].kind {
                    ActionKind::Gather { .. } => {
                        let accumulator = self.emit_gather_start(action);
                        code!(#marks #accumulator)
                    }
                    ActionKind::Enter(_) => marks,
                    _ => TokenStream::new(),
                };
                self.fill_timeout(action, step);
            }
            Wake::Message(alternative) => {
                self.fill_receive(alternative.action, step);
                step.prologue.extend(cancellation);
            }
            &Wake::Reply(action) => {
                self.fill_reply(action, step);
                step.prologue.extend(cancellation);
            }
            &Wake::Returned(action) => self.fill_return(action, step),
            Wake::Abandon => {
                step.wake = code!(pavane_core::Wake::Abandon);
                let (cleanups, publication) = (
                    self.emit_cleanups(&vertices[state].regions),
                    self.emit_publication(),
                );
                step.prologue = code!(#cleanups #publication return ::core::result::Result::Ok(pavane_core::Wait::Done););
            }
            &Wake::Interrupted(region) => {
                let (index, iteration) =
                    (region.0 as u32, self.emit_region_iteration(state, region));
                step.prologue
                    .extend(code!(#cancellation #context.note_interruption(#index, #iteration);));
                self.fill_interruption(state, region, step);
            }
        }
    }

    /// Tells the node that the step may continue without `message`, unless a late one is dropped anyway.
    pub(super) fn emit_missed_message(
        &self,
        message: crate::program::MessageId,
    ) -> Option<TokenStream> {
        let context = &self.context;
        (self.procedure.can_be_durable() && !self.projection.points[&message].follows_start)
            .then(|| code!(#context.note_missed_message();))
    }

    fn fill_timeout(&self, action: ActionId, step: &mut StepCode) {
        step.wake = code!(pavane_core::Wake::Timeout(#STATEMENT_SLOT));
        let message = self.procedure[action].kind.get_received_message();
        (step.prologue).extend(message.and_then(|message| self.emit_missed_message(message)));
        if let ActionKind::Gather {
            message, variable, ..
        } = &self.procedure[action].kind
            && self.projection.points[message].is_join
        {
            let (replies, binding) = self.emit_accumulator(*variable);
            // An early timeout also ends a gather that needs no reply.
            let expiry = code!(@self.procedure[*message].ty => let #binding = { let mut __replies = #replies; if !__replies.is_met() { __replies.expire(); } __replies };);
            step.prologue.extend(expiry);
        }
    }

    fn fill_receive(&self, action: ActionId, step: &mut StepCode) {
        let ActionKind::Receive {
            message,
            variable,
            guard,
            ..
        } = &self.procedure[action].kind
        else {
            unreachable!("an alternative is a receive");
        };
        let point = &self.projection.points[message];
        let (index, ty) = (point.index, self.emit_payload_type(*message));
        step.wake = code!(pavane_core::Wake::Message { point: #index, payload, .. });
        let context = &self.context;
        step.decoding = code!(@self.procedure[*message].ty => let __message: #ty = #context.decode_payload(payload).map_err(|__error| (__error,))?;);
        let value = variable.map_or(code!(_), |id| self.emit_binding(Local::Variable(id)));
        let pattern = emit_payload(
            value,
            point
                .facts
                .iter()
                .map(|&fact| self.emit_binding(Local::Fact(fact))),
        );
        let retry = &step.retry;
        let guard = guard
            .as_ref()
            .map(|guard| self.emit_value(guard))
            .map(|guard| code!(@guard => if !#guard { #retry }));
        step.prologue = code!(let #pattern = __message; #guard);
    }

    fn emit_accumulator(&self, variable: crate::program::VariableId) -> (syn::Ident, TokenStream) {
        let (ident, binding) = (
            self.get_ident(Local::Variable(variable)),
            self.emit_binding(Local::Variable(variable)),
        );
        (ident, code!(#binding))
    }

    fn fill_reply(&self, action: ActionId, step: &mut StepCode) {
        let ActionKind::Gather {
            message,
            variable,
            thresholds,
            ..
        } = &self.procedure[action].kind
        else {
            unreachable!("a reply belongs to a gather");
        };
        let point = &self.projection.points[message];
        let (index, ty) = (point.index, &self.procedure[*message].ty);
        let sender = (!point.is_join).then(|| code!(sender,));
        step.wake = code!(pavane_core::Wake::Message { point: #index, #sender payload, .. });
        let context = &self.context;
        step.decoding = code!(@ty => let __reply: #ty = #context.decode_payload(payload).map_err(|__error| (__error,))?;);
        let ((replies, binding), retry) = (self.emit_accumulator(*variable), &step.retry);
        let (is_complete, marks) = (self.emit_gather_test(action), self.emit_site_marks(action));
        let context = &self.context;
        let order_check = (self.emit_predicates(&replies, list_predicates(thresholds)))
            .map(|(declaration, predicate)| code!(#declaration #context.check_reply_order(&#replies, #predicate);));
        step.prologue = code! {@ty =>
            let #binding = { let mut __replies = #replies; __replies.add_reply(#sender __reply); __replies };
            if !#is_complete { #order_check #retry }
            #marks
        };
    }

    /// Returns whether the gather `action` is complete.
    pub(super) fn emit_gather_test(&self, action: ActionId) -> TokenStream {
        let ActionKind::Gather {
            message,
            variable,
            thresholds,
            ..
        } = &self.procedure[action].kind
        else {
            unreachable!("only a gather has thresholds");
        };
        let replies = self.get_ident(Local::Variable(*variable));
        if self.projection.points[message].is_join {
            return code!(#replies.is_met());
        }
        let (counts, mut count_indices) = (self.get_ident(Local::Counts(action)), 0_usize..);
        let tests = thresholds.iter().filter_map(|threshold| {
            let count = match &threshold.pattern {
                Some(pattern) => {
                    code!(#replies.count_values(|__reply| ::core::matches!(*__reply, #pattern)))
                }
                None => code!(#replies.len()),
            };
            match threshold.quorum {
                Quorum::All | Quorum::Predicate(_) => None,
                Quorum::Majority => Some(code!(#count > #replies.get_member_count() / 2)),
                Quorum::Any => Some(code!(#count >= 1)),
                Quorum::Count(_) => count_indices
                    .next()
                    .map(|index| code!(#count >= #counts[#index])),
            }
        });
        let predicate = self.emit_predicates(&replies, list_predicates(thresholds));
        let tests = tests.chain(predicate.map(|(declaration, predicate)| match declaration {
            Some(declaration) => code!({ #declaration #replies.test_predicate(#predicate) }),
            None => code!(#replies.test_predicate(#predicate)),
        }));
        // No reply can follow that of the last member, so it ends the gather whatever it matches.
        code!((#replies.is_complete() #(|| #tests)*))
    }

    fn fill_return(&self, action: ActionId, step: &mut StepCode) {
        match &self.procedure[action].kind {
            ActionKind::Call(call) => {
                step.wake = code!(pavane_core::Wake::Returned { payload, .. });
                if let Some(result) = call.result {
                    let path = &call.path;
                    let ty = self.procedure[result].ty.as_ref().map(|ty| code!(: #ty));
                    let binding = self.emit_binding(Local::Variable(result));
                    let context = &self.context;
                    let value = code!(@path => #path::take_result(payload, #context).map_err(|__error| (__error,))?);
                    step.decoding = code!(let __result #ty = #value;);
                    step.prologue = code!(let #binding = __result;);
                }
            }
            ActionKind::Par(bodies) => {
                step.wake = code!(pavane_core::Wake::Returned { branch, payload });
                let results: Vec<_> = bodies
                    .iter()
                    .map(|&body| self.get_ident(Local::BlockResult(body)))
                    .collect();
                let patterns = bodies
                    .iter()
                    .map(|&body| self.emit_results(body, |local| self.emit_binding(local)));
                let (branches, retry) = ((0..=u8::MAX).take(bodies.len()), &step.retry);
                step.prologue = code! {
                    match branch {
                        #(#branches => #results = ::core::option::Option::Some(pavane_core::decode(payload).map_err(|__error| (__error,))?),)*
                        _ => ::core::unreachable!("the `par` has no block {}", branch),
                    }
                    if #(#results.is_none())||* { #retry }
                    #(let #patterns = #results.expect("every block has returned");)*
                };
            }
            _ => unreachable!("only a call or a `par` has children"),
        }
    }

    pub(super) fn get_region_slot(&self, region: RegionId) -> u8 {
        STATEMENT_SLOT + 1 + self.procedure[region].enclosing_regions.len() as u8
    }

    fn emit_cleanups(&self, regions: &[RegionId]) -> TokenStream {
        let cleanups = list_cleanups(self.procedure, regions).into_iter();
        cleanups
            .map(|cleanup| self.emit_simple_action(cleanup))
            .collect()
    }

    fn fill_interruption(&self, state: usize, region: RegionId, step: &mut StepCode) {
        let slot = self.get_region_slot(region);
        match &self.procedure[region].kind {
            RegionKind::Within { .. } => {
                step.wake = code!(pavane_core::Wake::Timeout(#slot));
            }
            // No step starts after the condition has failed. A return continues a step, unless the node
            // finds otherwise and passes `ScopeFailed`.
            RegionKind::Scope { condition, .. } => {
                let holds = self.emit_borrowing_code(condition);
                step.state = self.emit_borrowing_pattern(state, [condition]);
                let has_failed =
                    code!(::core::matches!(wake, pavane_core::Wake::ScopeFailed(#slot)));
                let is_return = code!(::core::matches!(wake, pavane_core::Wake::Returned { .. }));
                step.wake = code!(_);
                step.guard = code!(@holds => if !#is_return && (#has_failed || !#holds));
            }
        }
        let inner_regions = &self.part.vertices[state].regions
            [self.procedure[region].enclosing_regions.len() + 1..];
        step.prologue.extend(
            inner_regions
                .iter()
                .map(|&inner| self.emit_region_exit(inner)),
        );
        step.prologue.extend(self.emit_cleanups(inner_regions));
    }
}

/// The pieces of one arm of the step method.
#[derive(Default)]
struct StepCode {
    state: TokenStream,
    wake: TokenStream,
    guard: TokenStream,
    decoding: TokenStream,
    prologue: TokenStream,
    /// The code that returns to the same state.
    retry: Option<TokenStream>,
}
