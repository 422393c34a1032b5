//! Checks `call`, `spawn` and `par`, the statements that create frames.

use super::scope::Symbol;
use super::{Checker, OpenBlocks, Output};
use crate::ast::{self, Trigger};
use crate::program::{ActionKind, Body, BodyId, Call, Code, Fanout, NameId, VariableId};
use proc_macro2::Span;
use std::collections::{BTreeMap, BTreeSet};
use syn::Ident;
use syn::spanned::Spanned;

impl Checker<'_> {
    fn check_arguments(&mut self, participant: &ast::CallParticipant, name: NameId) -> Vec<Code> {
        let arguments = participant.arguments.iter();
        arguments
            .map(|argument| self.check_code(argument, name))
            .collect()
    }

    /// Compares a call with the header of its callee. rustc does that for other choreographies.
    fn check_signature(&mut self, call: &ast::Call, names: &[NameId]) {
        let mut procedures = self.choreography.procedures.iter();
        let Some(callee) = procedures.find(|procedure| call.path.is_ident(&procedure.name)) else {
            return;
        };
        let callee_name = &callee.name;
        if !matches!(callee.trigger, Trigger::Call) {
            let message =
                format!("`{callee_name}` has a trigger, so it cannot be called or spawned");
            let error = self.diagnostics.add_error(call.path.span(), message);
            error.set_hint("move its statements into a `procedure`");
            return;
        }
        if callee.participants.len() != names.len() {
            let expected_count = callee.participants.len();
            let message = format!(
                "`{callee_name}` takes {expected_count} names, not {}",
                names.len()
            );
            self.diagnostics.add_error(call.path.span(), message);
            return;
        }
        for ((expected, actual), &name) in callee
            .participants
            .iter()
            .zip(&call.participants)
            .zip(names)
        {
            let (parameter, expected_count) = (&expected.binding.name, expected.parameters.len());
            let is_group = self.procedure.get_fanout(names[0], name) == Some(Fanout::Group);
            let message = if expected.binding.is_group != is_group {
                let kind = if is_group { "one member" } else { "a group" };
                let name = self.procedure.describe_name(name);
                format!("`{parameter}` of `{callee_name}` is {kind}, but {name} is not")
            } else if expected_count != actual.arguments.len() {
                let count = actual.arguments.len();
                format!(
                    "`{parameter}` of `{callee_name}` takes {expected_count} arguments, not {count}"
                )
            } else {
                continue;
            };
            self.diagnostics.add_error(actual.name.span(), message);
        }
    }

    pub(super) fn check_call(
        &mut self,
        result: Option<&ast::Declaration>,
        call: &ast::Call,
        output: &mut Output,
    ) {
        let mut names = Vec::new();
        for participant in &call.participants {
            let name = self.resolve_acting_name(&participant.name);
            let description = self.procedure.describe_name(name);
            if names.contains(&name) {
                self.diagnostics
                    .add_error(
                        participant.name.span(),
                        format!("{description} is passed twice"),
                    )
                    .set_hint("bind a second name to the same member");
            } else if names
                .first()
                .is_some_and(|&first| self.procedure.get_fanout(first, name).is_none())
            {
                let first = self.procedure.describe_name(names[0]);
                let message =
                    format!("{first} cannot address {description}, so they cannot share a call");
                self.diagnostics.add_error(participant.name.span(), message);
            }
            names.push(name);
        }
        self.check_signature(call, &names);
        if let Some(key) = call.key.as_ref().filter(|_| names.len() > 1) {
            let message = "a call with `key` is an instance of its own, and takes no `with`";
            self.diagnostics.add_error(key.span(), message);
        }
        let ordinal = self.allocate_ordinal();
        let participants = call.participants.iter().zip(&names);
        let arguments: Vec<_> = participants
            .map(|(participant, &name)| self.check_arguments(participant, name))
            .collect();
        let mut key = self.check_optional_code(call.key.as_ref(), names[0]);
        let mut result = result.and_then(|result| self.declare_variable(result, names[0]));
        for (index, arguments) in arguments.into_iter().enumerate() {
            let call = Call {
                path: call.path.clone(),
                participants: names.clone(),
                index,
                arguments,
                key: key.take(),
                needs_key_type: false,
                result: result.take(),
                ordinal,
            };
            self.add_action(names[index], ActionKind::Call(call), output);
        }
    }

    pub(super) fn check_spawn(&mut self, call: &ast::Call, output: &mut Output) {
        let participant = &call.participants[0];
        let name = self.resolve_acting_name(&participant.name);
        if call.participants.len() > 1 || call.key.is_some() {
            self.diagnostics
                .add_error(call.path.span(), "`spawn` takes no `with` or `key`")
                .set_hint("pass members as arguments, and bind names inside the procedure");
        } else {
            self.check_signature(call, &[name]);
        }
        let kind = ActionKind::Spawn {
            path: call.path.clone(),
            arguments: self.check_arguments(participant, name),
        };
        self.add_action(name, kind, output);
    }

    pub(super) fn check_par(&mut self, span: Span, blocks: &[ast::Block], output: &mut Output) {
        let site = self.site;
        let mut bodies_by_name = BTreeMap::<NameId, Vec<BodyId>>::new();
        let mut changed_variables = BTreeSet::new();
        let mut exports = Vec::new();
        for block in blocks {
            let body = self.check_par_block(block, &mut exports);
            for &name in &self.procedure[body].participants {
                bodies_by_name.entry(name).or_default().push(body);
            }
            for &variable in &self.procedure[body].results {
                if variable.0 >= self.loop_variable_count
                    && !self.procedure[body].published_variables.contains(&variable)
                {
                    let block_end = self.log.used_variables.len();
                    (self.log.changed_variables).push((body, variable, block_end));
                }
                if !changed_variables.insert(variable) {
                    let ident = &self.procedure[variable].ident;
                    let message =
                        format!("two blocks of this `par` use the mutable variable `{ident}`");
                    let error = self.diagnostics.add_error(span, message);
                    error.set_hint("give each block a variable of its own, or remove `mut`");
                }
            }
        }
        if blocks.len() > usize::from(u8::MAX) {
            self.diagnostics
                .add_error(span, "a `par` has at most 255 blocks");
        }
        for (body, ident, variable) in exports {
            let symbol = Symbol::Variable(variable, self.procedure[variable].owner);
            self.scopes.add_symbol(&ident, symbol);
            self.log
                .exports
                .push((body, variable, self.log.used_variables.len()));
        }
        self.site = site;
        for (name, bodies) in bodies_by_name {
            self.add_action(name, ActionKind::Par(bodies), output);
        }
    }

    /// Adds the variables that stay in scope after the block to `exports`.
    fn check_par_block(
        &mut self,
        block: &ast::Block,
        exports: &mut Vec<(BodyId, Ident, VariableId)>,
    ) -> BodyId {
        let id = BodyId(self.procedure.bodies.len());
        self.procedure.bodies.push(Body::default());
        let mark = self.get_mark();
        let inner = OpenBlocks {
            is_in_par: true,
            ..OpenBlocks::default()
        };
        let outer = std::mem::replace(&mut self.open, inner);
        let scope = self.scopes.open_scope();
        let mut output = Output::default();
        self.check_statements(block, &mut output);
        let symbols = self.scopes.close_scope(scope);
        self.open = outer;

        // A `return` can skip a declaration, so such a block exports none.
        let is_complete = self.log.returns.len() == mark.return_count;
        for (ident, symbol) in symbols.into_iter().filter(|_| is_complete) {
            if let Symbol::Variable(variable, owner) = symbol
                && owner.0 < mark.name_count
            {
                exports.push((id, ident, variable));
            }
        }
        self.log.returns.truncate(mark.return_count);
        let acting_names = self.log.acting_names[mark.acting_name_count..].iter();
        let participants: BTreeSet<_> = acting_names.map(|(name, _)| *name).collect();
        let used_variables = self.log.used_variables[mark.used_variable_count..].iter();
        let parameters: BTreeSet<_> = used_variables
            .filter(|id| id.0 < mark.variable_count)
            .copied()
            .collect();
        let results = parameters
            .iter()
            .filter(|&&variable| self.procedure[variable].is_mutable);
        let published_variables = results.clone().copied().filter(|&variable| {
            let mut regions = self.enclosing_regions.iter();
            regions.any(|&(owner, count)| {
                owner == self.procedure[variable].owner && variable.0 < count
            })
        });
        self.procedure[id] = Body {
            published_variables: published_variables.collect(),
            participants: participants
                .into_iter()
                .filter(|name| name.0 < mark.name_count)
                .collect(),
            results: results.copied().collect(),
            parameters: parameters.into_iter().collect(),
            ordinal: self.allocate_ordinal(),
            statements: output.statements,
        };
        id
    }

    /// Makes each `par` block return those of its variables that are used after the `par`.
    pub(super) fn export_variables(&mut self) {
        let mut use_ends = vec![0; self.procedure.variables.len()];
        for (index, variable) in self.log.used_variables.iter().enumerate() {
            use_ends[variable.0] = index + 1;
        }
        for &(body, variable, par_end) in &self.log.exports {
            if use_ends[variable.0] > par_end {
                self.procedure[body].results.push(variable);
            }
        }
        // A block may have moved a variable that nothing uses later.
        for &(body, variable, block_end) in &self.log.changed_variables {
            if use_ends[variable.0] <= block_end {
                self.procedure[body].results.retain(|&id| id != variable);
            }
        }
    }
}
