//! [`ast`] to [`program`](crate::program): resolves names, and checks that every value is used
//! where it is located.

mod attributes;
mod call;
mod communication;
mod control;
mod item;
mod keys;
mod marked_fields;
mod pattern;
mod propagation;
mod scope;

pub(crate) use attributes::{check_attributes, check_declared_attributes, reject_attributes};
pub(crate) use item::{Roles, check_items};
pub(crate) use keys::find_key_types;
pub(crate) use marked_fields::check_marked_fields;

use crate::ast::{self, StatementKind, Trigger};
use crate::diagnostic::Diagnostics;
use crate::program::{
    Action, ActionId, ActionKind, Body, Code, Effect, LoopId, NameId, Procedure, RegionId, Site,
    SiteId, Statement, VariableId,
};
use crate::source_text::abbreviate_tokens;
use proc_macro2::Span;
use scope::Scopes;
use syn::spanned::Spanned;
use syn::{Expr, Lifetime, Type};

/// Checks one procedure of `choreography`. The result is incomplete if errors were reported.
pub(crate) fn check_procedure(
    source: &ast::Procedure,
    choreography: &ast::Choreography,
    roles: &Roles,
    diagnostics: &mut Diagnostics,
) -> Procedure {
    let mut header = source.clone();
    header.body = ast::Block::default();
    let mut checker = Checker {
        choreography,
        roles,
        diagnostics,
        procedure: Procedure {
            header,
            names: Vec::new(),
            variables: Vec::new(),
            messages: Vec::new(),
            actions: Vec::new(),
            regions: Vec::new(),
            has_returns: false,
            has_loops: false,
            key_type: None,
            inner_timeouts: Default::default(),
            external_callees: Default::default(),
            sites: Vec::new(),
            bodies: vec![Body::default()],
        },
        scopes: Scopes::default(),
        open: OpenBlocks::default(),
        enclosing_regions: Vec::new(),
        loop_variable_count: 0,
        log: Log::default(),
        site: Procedure::HEADER_SITE,
        unknown_names: Vec::new(),
        loop_count: 0,
        ordinal_count: 0,
    };
    checker.check_body(source);
    checker.procedure
}

struct Checker<'a> {
    choreography: &'a ast::Choreography,
    roles: &'a Roles,
    diagnostics: &'a mut Diagnostics,
    procedure: Procedure,
    scopes: Scopes,
    open: OpenBlocks,
    /// The owner of each enclosing region, also outside a `par`, and the number of earlier variables.
    enclosing_regions: Vec<(NameId, usize)>,
    /// The number of variables that precede the innermost loop, which may be outside a `par` block.
    loop_variable_count: usize,
    log: Log,
    /// The statement or arm that is being checked.
    site: SiteId,
    /// The names that were declared only to continue after an error.
    unknown_names: Vec<NameId>,
    loop_count: usize,
    ordinal_count: u32,
}

/// The blocks that enclose the current statement, up to the nearest `par`.
#[derive(Default)]
struct OpenBlocks {
    loops: Vec<OpenLoop>,
    regions: Vec<RegionId>,
    is_in_par: bool,
}

struct OpenLoop {
    id: LoopId,
    label: Option<Lifetime>,
    region_count: usize,
    has_break: bool,
    /// The group whose members each decide when to leave the loop.
    owner: Option<NameId>,
}

/// What the statements so far contain. A block inspects the entries that were added inside it.
#[derive(Default)]
struct Log {
    acting_names: Vec<(NameId, Span)>,
    used_variables: Vec<VariableId>,
    jump_targets: Vec<LoopId>,
    /// Each `return;`, and whether it ends only a member or a `par` block.
    returns: Vec<(Span, bool)>,
    /// The variables that a `par` block could return, with the length of `used_variables` after it.
    exports: Vec<(crate::program::BodyId, VariableId, usize)>,
    /// The same for its mutable parameters that no next iteration and no interruption reads.
    changed_variables: Vec<(crate::program::BodyId, VariableId, usize)>,
}

/// The lengths of the lists in a [`Log`] at the start of a block.
#[derive(Clone, Copy)]
struct Mark {
    name_count: usize,
    variable_count: usize,
    acting_name_count: usize,
    used_variable_count: usize,
    jump_count: usize,
    return_count: usize,
}

/// Checked statements, and whether control can reach their end.
#[derive(Default)]
struct Output {
    statements: Vec<Statement>,
    is_diverging: bool,
}

impl Checker<'_> {
    fn check_body(&mut self, source: &ast::Procedure) {
        self.start_site(source.name.span(), false, source.name.to_string());
        for participant in &source.participants {
            let binding = &participant.binding;
            if self.scopes.find_name(&binding.name).is_some() {
                let message = format!("the name `{}` is bound twice", binding.name);
                self.diagnostics.add_error(binding.name.span(), message);
            }
            let name = self.declare_name(binding, None);
            self.procedure[Procedure::ROOT_BODY].participants.push(name);
            let is_encoded = self.procedure.has_attribute("encoded");
            for parameter in participant.parameters.iter().filter(|_| !is_encoded) {
                let variable = self.declare_variable(&parameter.variable, name);
                let parameters = &mut self.procedure[Procedure::ROOT_BODY].parameters;
                parameters.extend(variable);
            }
        }
        self.check_header_code(source);
        let output = self.check_block(&source.body);
        if let Some(result) = &source.result {
            self.check_result(result, output.is_diverging);
        }
        self.procedure[Procedure::ROOT_BODY].statements = output.statements;
        self.export_variables();
    }

    fn check_header_code(&mut self, source: &ast::Procedure) {
        let trigger_code = match &source.trigger {
            Trigger::Condition { interval } => interval.as_ref(),
            Trigger::Periodic { period: code } | Trigger::Timer { field: code } => Some(code),
            _ => None,
        };
        for expression in source.guard.iter().chain(&source.limit).chain(trigger_code) {
            let code = self.check_code(expression, Procedure::INITIATOR);
            if let Some(&variable) = code.variables.first() {
                let ident = &self.procedure[variable].ident;
                let message = format!("the header cannot use the parameter `{ident}`");
                self.diagnostics
                    .add_error(expression.span(), message)
                    .set_hint("it is evaluated before an instance exists; test it with `if`");
            }
        }
    }

    fn check_result(&mut self, result: &Type, is_diverging: bool) {
        if matches!(result, Type::Tuple(tuple) if tuple.elems.is_empty()) {
            return;
        }
        let initiator = &self.procedure[Procedure::INITIATOR].ident;
        let hint = format!("write `return {initiator}.(value);`");
        let name = &self.procedure.header.name;
        let ty = abbreviate_tokens(result);
        if !is_diverging {
            let message = format!("`{name}` can end without returning its `{ty}`");
            let error = self.diagnostics.add_error(result.span(), message);
            error.set_hint(&hint);
        }
        for &(span, _) in self.log.returns.iter().filter(|(_, is_local)| !is_local) {
            let message = format!("`{name}` returns `{ty}`, but this `return` has no value");
            self.diagnostics.add_error(span, message).set_hint(&hint);
        }
    }

    fn get_mark(&self) -> Mark {
        Mark {
            name_count: self.procedure.names.len(),
            variable_count: self.procedure.variables.len(),
            acting_name_count: self.log.acting_names.len(),
            used_variable_count: self.log.used_variables.len(),
            jump_count: self.log.jump_targets.len(),
            return_count: self.log.returns.len(),
        }
    }

    fn start_site(&mut self, span: Span, is_branch: bool, text: String) {
        self.site = SiteId(self.procedure.sites.len());
        self.procedure.sites.push(Site {
            span,
            is_branch,
            text,
        });
    }

    fn allocate_ordinal(&mut self) -> u32 {
        self.ordinal_count += 1;
        self.ordinal_count
    }

    fn create_action(&mut self, name: NameId, kind: ActionKind) -> ActionId {
        self.procedure.add_action(Action {
            name,
            site: self.site,
            kind,
            merged_sites: Vec::new(),
        })
    }

    fn add_action(&mut self, name: NameId, kind: ActionKind, output: &mut Output) -> ActionId {
        let action = self.create_action(name, kind);
        output.statements.push(Statement::Action(action));
        action
    }

    fn check_block(&mut self, block: &ast::Block) -> Output {
        let mut output = Output::default();
        let scope = self.scopes.open_scope();
        self.check_statements(block, &mut output);
        self.scopes.close_scope(scope);
        output
    }

    fn check_statements(&mut self, block: &ast::Block, output: &mut Output) {
        for statement in &block.statements {
            if output.is_diverging {
                self.diagnostics
                    .add_error(statement.span, "this statement is unreachable")
                    .set_hint("every path before it ends in a jump or in an endless loop");
                return;
            }
            self.check_statement(statement, output);
        }
    }

    fn check_statement(&mut self, statement: &ast::Statement, output: &mut Output) {
        if let Some(span) = statement.propagation {
            let is_request = matches!(self.procedure.header.trigger, Trigger::Request);
            let statements = propagation::expand_propagation(statement, span, is_request);
            return (statements.iter())
                .for_each(|statement| self.check_statement(statement, output));
        }
        let span = statement.span;
        let needs_site = !matches!(
            statement.kind,
            StatementKind::Loop { .. }
                | StatementKind::Break(_)
                | StatementKind::Continue(_)
                | StatementKind::Return(None)
        );
        if needs_site {
            self.start_site(
                span,
                false,
                crate::describe::format_statement(&statement.kind),
            );
        }
        match &statement.kind {
            StatementKind::Local(code) => self.check_local(code, Effect::Run, output),
            StatementKind::Emit(event) => self.check_local(event, Effect::Emit, output),
            StatementKind::Let { variable, value } => self.check_let(variable, value, output),
            StatementKind::Choose { variable, options } => {
                let (name, code) = self.check_located(options);
                let effect =
                    Effect::Choose(self.declare_variable(variable, name), variable.ty.clone());
                self.add_action(name, ActionKind::Local(effect, code), output);
            }
            StatementKind::Assert { condition, message } => {
                let expression = &condition.expression;
                let assertion = ast::Located {
                    name: condition.name.clone(),
                    expression: syn::parse_quote_spanned!(span=> assert!(#expression #(, #message)*)),
                };
                self.check_local(&assertion, Effect::Run, output);
            }
            StatementKind::Sleep(duration) => {
                let (name, duration) = self.check_located(duration);
                self.add_action(name, ActionKind::Sleep(duration), output);
            }
            StatementKind::Yield(name) => {
                let name = self.resolve_acting_name(name);
                self.add_action(name, ActionKind::Yield, output);
            }
            StatementKind::Send(send) => self.check_send(send, output),
            StatementKind::Gather(gather) => self.check_gather(gather, output),
            StatementKind::Call { result, call } => self.check_call(result.as_ref(), call, output),
            StatementKind::Spawn(call) => self.check_spawn(call, output),
            StatementKind::Par(blocks) => self.check_par(span, blocks, output),
            _ => self.check_control(statement, output),
        }
    }

    fn check_located(&mut self, located: &ast::Located) -> (NameId, Code) {
        let name = self.resolve_acting_name(&located.name);
        (name, self.check_code(&located.expression, name))
    }

    fn check_optional_code(&mut self, expression: Option<&Expr>, name: NameId) -> Option<Code> {
        expression.map(|expression| self.check_code(expression, name))
    }

    fn check_local(&mut self, located: &ast::Located, effect: Effect, output: &mut Output) {
        let (name, code) = self.check_located(located);
        self.add_action(name, ActionKind::Local(effect, code), output);
    }

    fn check_let(
        &mut self,
        variable: &ast::Declaration,
        value: &ast::Located,
        output: &mut Output,
    ) {
        let (binder, value) = self.check_located(value);
        let Some(binding) = self.roles.find_binding(variable) else {
            let effect = Effect::Let(self.declare_variable(variable, binder), variable.ty.clone());
            self.add_action(binder, ActionKind::Local(effect, value), output);
            return;
        };
        if variable.is_mutable {
            let message = format!("the name `{}` cannot be `mut`", binding.name);
            self.diagnostics
                .add_error(binding.name.span(), message)
                .set_hint("keep the member in a variable, and bind the name inside a loop");
        }
        let kind = ActionKind::Bind {
            name: self.declare_name(&binding, Some(binder)),
            value,
            ordinal: self.allocate_ordinal(),
        };
        self.add_action(binder, kind, output);
    }
}
