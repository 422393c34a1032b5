//! Checks sends and gathers.

use super::{Checker, Output};
use crate::ast;
use crate::program::{
    ActionKind, Fanout, Message, MessageId, MessageKind, NameId, Quorum, Threshold,
};
use syn::{Expr, Ident, Type};

impl Checker<'_> {
    fn add_message(
        &mut self,
        (sender, receiver): (NameId, NameId),
        kind: MessageKind,
        variable: &ast::Declaration,
    ) -> MessageId {
        self.procedure.add_message(Message {
            sender,
            receiver,
            kind,
            ty: variable
                .ty
                .clone()
                .expect("the parser requires a message type"),
            name: variable.name.as_ref().map_or("_".into(), Ident::to_string),
            site: self.site,
        })
    }

    fn are_known(&self, names: [NameId; 2]) -> bool {
        names.iter().all(|name| !self.unknown_names.contains(name))
    }

    pub(super) fn check_send(&mut self, send: &ast::Send, output: &mut Output) {
        let sender = self.resolve_acting_name(&send.value.name);
        let receiver = self.resolve_acting_name(&send.receiver);
        let fanout = self.procedure.get_fanout(sender, receiver);
        if fanout.is_none() && self.are_known([sender, receiver]) {
            self.report_unaddressable(sender, receiver, &send.receiver);
        }
        let (member, expression) = match &send.value.expression {
            Expr::Closure(closure) if closure.inputs.len() == 1 => {
                (closure.inputs.first(), &*closure.body)
            }
            expression => (None, expression),
        };
        if member.is_some() && fanout == Some(Fanout::One) && self.are_known([sender, receiver]) {
            let receiver = self.procedure.describe_name(receiver);
            let message = format!("a closure scatters over a group, but {receiver} is one member");
            self.diagnostics.add_error(send.receiver.span(), message);
        }
        let message = self.add_message((sender, receiver), MessageKind::Value, &send.variable);
        let kind = ActionKind::Send {
            message,
            value: Some(self.check_code_under(expression, member, sender)),
            member: member.cloned(),
            is_optional: send.is_optional,
        };
        self.add_action(sender, kind, output);

        // The timeout and its block are checked before the variable is in scope.
        let site = self.site;
        let timeout_arm = send
            .timeout
            .as_ref()
            .map(|timeout| self.check_timeout(timeout, receiver));
        if let (Some(timeout), Some(arm)) = (&send.timeout, &timeout_arm)
            && let Some(variable) = &send.variable.name
            && !arm.output.is_diverging
        {
            let message = format!("`{variable}` has no value after this timeout");
            self.diagnostics
                .add_error(timeout.span, message)
                .set_hint("end the block with `return`, `refuse`, `break` or `continue`");
        }
        self.site = site;
        let kind = ActionKind::Receive {
            message,
            variable: self.declare_variable(&send.variable, receiver),
            guard: self.check_optional_code(send.guard.as_ref(), receiver),
            timeout: timeout_arm.as_ref().map(|arm| arm.duration.clone()),
        };
        self.add_blocking_action(receiver, kind, timeout_arm, output);
    }

    fn report_unaddressable(&mut self, sender: NameId, receiver: NameId, ident: &Ident) {
        let procedure = &self.procedure;
        let (from, to) = (
            procedure.describe_name(sender),
            procedure.describe_name(receiver),
        );
        let (message, hint) = if procedure.get_fanout(receiver, sender) == Some(Fanout::Group) {
            (
                format!("{from} is a group, so {to} would receive several messages"),
                "gather them: add `until all` or another threshold",
            )
        } else {
            (
                format!(
                    "{from} cannot address {to}, because they do not belong to one group member"
                ),
                "send to a name or group that is bound beside the sender or by it",
            )
        };
        self.diagnostics
            .add_error(ident.span(), message)
            .set_hint(hint);
    }

    pub(super) fn check_gather(&mut self, gather: &ast::Gather, output: &mut Output) {
        let (sender, value) = self.check_located(&gather.value);
        let receiver = self.resolve_acting_name(&gather.receiver);
        if self.procedure.get_fanout(receiver, sender) != Some(Fanout::Group)
            && self.are_known([sender, receiver])
        {
            let message = format!(
                "{} gathers from {}, which is not a group that it can address",
                self.procedure.describe_name(receiver),
                self.procedure.describe_name(sender),
            );
            self.diagnostics
                .add_error(gather.value.name.span(), message)
                .set_hint("a message from one member takes `timeout (duration) else { ... }`, not `until`");
        }
        let is_join = gather.is_join;
        if is_join && gather.thresholds.is_empty() {
            self.diagnostics
                .add_error(
                    gather.receiver.span(),
                    "a join gather needs a threshold besides `timeout`",
                )
                .set_hint("its timeout discards the replies; remove `join` to keep them");
        }
        let kind = MessageKind::Reply { is_join };
        let message = self.add_message((sender, receiver), kind, &gather.variable);
        let kind = ActionKind::Send {
            message,
            value: Some(value),
            member: None,
            is_optional: gather.is_optional,
        };
        self.add_action(sender, kind, output);

        let (predicates, counts): (Vec<_>, Vec<_>) = (gather.thresholds.iter())
            .partition(|threshold| matches!(threshold.quorum, ast::Quorum::Predicate(_)));
        let check_count = |threshold| self.check_threshold(threshold, is_join, receiver);
        let mut thresholds = Vec::from_iter(counts.into_iter().map(check_count));
        let timeout = self.check_optional_code(gather.timeout.as_ref(), receiver);
        let reply = &self.procedure[message].ty;
        let ty: Type = match is_join {
            true => syn::parse_quote!(::pavane::Joined<#reply>),
            false => syn::parse_quote!(::pavane::Replies<#reply>),
        };
        let hidden_name = || Ident::new("_replies", proc_macro2::Span::mixed_site());
        let accumulator = ast::Declaration {
            name: Some(gather.variable.name.clone().unwrap_or_else(hidden_name)),
            is_mutable: gather.variable.is_mutable,
            ty: Some(ty),
        };
        let variable = self.declare_variable(&accumulator, receiver);
        for predicate in predicates {
            let mut threshold = self.check_threshold(predicate, is_join, receiver);
            if let Quorum::Predicate(code) = &mut threshold.quorum {
                code.variables.retain(|&id| Some(id) != variable);
            }
            thresholds.push(threshold);
        }
        let kind = ActionKind::Gather {
            message,
            variable: variable.expect("the accumulator has a name"),
            thresholds,
            timeout,
        };
        self.add_action(receiver, kind, output);
    }

    /// Only a reply evaluates a predicate again, so it must read nothing that another step can change.
    fn check_predicate(&mut self, predicate: &syn::Expr, is_join: bool, name: NameId) -> Quorum {
        if is_join {
            self.diagnostics
                .add_error(
                    syn::spanned::Spanned::span(predicate),
                    "a join gather takes no predicate",
                )
                .set_hint("remove `join`, and combine the replies with `join_values`");
        }
        for (ident, _) in crate::local_code::analyze_code(predicate, None).identifiers {
            if ident == "self" || ident == "context" {
                self.diagnostics
                    .add_error(ident.span(), format!("the predicate of a gather cannot read `{ident}`"))
                    .set_hint("it can change while the gather waits; copy the value into a variable before the gather");
            }
        }
        Quorum::Predicate(Box::new(self.check_code(predicate, name)))
    }

    fn check_threshold(
        &mut self,
        threshold: &ast::Threshold,
        is_join: bool,
        name: NameId,
    ) -> Threshold {
        if is_join && threshold.pattern.is_some() {
            self.diagnostics
                .add_error(
                    threshold.span,
                    "the thresholds of a join gather take no patterns",
                )
                .set_hint("let only the members that match reply: `group.(option)? -> ...`");
        }
        if let Some(pattern) = &threshold.pattern {
            self.check_threshold_pattern(pattern);
        }
        Threshold {
            quorum: match &threshold.quorum {
                ast::Quorum::All => Quorum::All,
                ast::Quorum::Majority => Quorum::Majority,
                ast::Quorum::Predicate(predicate) => self.check_predicate(predicate, is_join, name),
                ast::Quorum::Any => Quorum::Any,
                ast::Quorum::Count(count) => Quorum::Count(Box::new(self.check_code(count, name))),
            },
            pattern: threshold.pattern.clone(),
        }
    }
}
