//! Declares and resolves names and variables.

use super::Checker;
use crate::ast::{Binding, Declaration};
use crate::local_code::{Usage, analyze_code, resolve_as_items, resolve_implicit_variables};
use crate::program::{Code, Name, NameId, Procedure, Variable, VariableId};
use std::collections::HashMap;
use syn::{Expr, Ident, Pat};

#[derive(Clone, Copy)]
pub(super) enum Symbol {
    Name(NameId),
    Variable(VariableId, NameId),
}

/// The names and variables that are visible.
#[derive(Default)]
pub(super) struct Scopes {
    symbols: HashMap<Ident, Vec<Symbol>>,
    declarations: Vec<Ident>,
}

impl Scopes {
    pub fn open_scope(&self) -> usize {
        self.declarations.len()
    }

    /// Removes the symbols that were declared since `open_scope` returned `scope`, and returns them
    /// in the order of their declaration.
    pub fn close_scope(&mut self, scope: usize) -> Vec<(Ident, Symbol)> {
        let idents = self.declarations.split_off(scope).into_iter().rev();
        let mut removed: Vec<_> = idents
            .filter_map(|ident| Some((ident.clone(), self.symbols.get_mut(&ident)?.pop()?)))
            .collect();
        removed.reverse();
        removed
    }

    pub fn add_symbol(&mut self, ident: &Ident, symbol: Symbol) {
        self.symbols.entry(ident.clone()).or_default().push(symbol);
        self.declarations.push(ident.clone());
    }

    fn list_symbols(&self, ident: &Ident) -> impl Iterator<Item = Symbol> {
        self.symbols.get(ident).into_iter().flatten().rev().copied()
    }

    pub fn contains_symbol(&self, ident: &Ident) -> bool {
        self.list_symbols(ident).next().is_some()
    }

    pub fn find_name(&self, ident: &Ident) -> Option<NameId> {
        self.list_symbols(ident).find_map(|symbol| match symbol {
            Symbol::Name(name) => Some(name),
            Symbol::Variable(..) => None,
        })
    }

    /// Finds a variable at `owner`, or at any name.
    fn find_variable(&self, ident: &Ident, owner: Option<NameId>) -> Option<VariableId> {
        self.list_symbols(ident).find_map(|symbol| match symbol {
            Symbol::Variable(variable, name) if owner.is_none_or(|owner| owner == name) => {
                Some(variable)
            }
            _ => None,
        })
    }
}

impl Checker<'_> {
    pub(super) fn declare_name(&mut self, binding: &Binding, binder: Option<NameId>) -> NameId {
        let id = NameId(self.procedure.names.len());
        let mut groups =
            binder.map_or_else(Vec::new, |binder| self.procedure[binder].groups.clone());
        groups.extend(binding.is_group.then_some(id));
        self.procedure.names.push(Name {
            ident: binding.name.clone(),
            role: self.roles.resolve_role(&binding.role, self.diagnostics),
            is_group: binding.is_group,
            groups,
        });
        self.scopes.add_symbol(&binding.name, Symbol::Name(id));
        id
    }

    pub(super) fn declare_variable(
        &mut self,
        declaration: &Declaration,
        owner: NameId,
    ) -> Option<VariableId> {
        let ident = declaration.name.as_ref()?;
        if ident == "context" {
            self.diagnostics
                .add_error(ident.span(), "a variable cannot be named `context`")
                .set_hint("local code reaches the node's services under that name");
        }
        let id = VariableId(self.procedure.variables.len());
        self.procedure.variables.push(Variable {
            ident: ident.clone(),
            owner,
            is_mutable: declaration.is_mutable,
            ty: declaration.ty.clone(),
            merged_into: None,
        });
        self.scopes.add_symbol(ident, Symbol::Variable(id, owner));
        Some(id)
    }

    /// Resolves the name at which something happens.
    pub(super) fn resolve_acting_name(&mut self, ident: &Ident) -> NameId {
        if let Some(name) = self.scopes.find_name(ident) {
            self.log.acting_names.push((name, ident.span()));
            return name;
        }
        let initiator = &self.procedure[Procedure::INITIATOR];
        let hint = if self.scopes.find_variable(ident, None).is_some() {
            format!(
                "`{ident}` is a variable; `let` binds a name only if its type is a declared role, or one from `use role`"
            )
        } else {
            format!(
                "bind it first: `let {ident}: Role = {}.(member);`",
                initiator.ident
            )
        };
        self.diagnostics
            .add_error(ident.span(), format!("cannot find the name `{ident}`"))
            .set_hint(hint);
        // Declaring it reports the mistake once, and not at each use.
        let binding = Binding {
            name: ident.clone(),
            role: initiator.role.clone(),
            is_group: false,
        };
        let name = self.declare_name(&binding, None);
        self.unknown_names.push(name);
        name
    }

    pub(super) fn check_code(&mut self, expression: &Expr, name: NameId) -> Code {
        self.check_code_under(expression, None, name)
    }

    /// Checks code that runs at `name`, with the variables of `pattern` in scope.
    pub(super) fn check_code_under(
        &mut self,
        expression: &Expr,
        pattern: Option<&Pat>,
        name: NameId,
    ) -> Code {
        let analysis = analyze_code(expression, pattern);
        for (span, keyword) in analysis.escapes {
            self.diagnostics
                .add_error(span, format!("`{keyword}` cannot leave local code"))
                .set_hint("other names could not follow; branch with the choreography's `if` or `match`, or move the code into a method");
        }
        for ident in analysis.unused_bindings {
            if self.scopes.contains_symbol(&ident) {
                self.report_arm_binding(&ident);
            }
        }
        let (mut variables, mut names, mut items) = (Vec::new(), Vec::new(), Vec::new());
        for (ident, usage) in analysis.identifiers {
            if let Some(variable) = self.scopes.find_variable(&ident, Some(name)) {
                variables.push(variable);
            } else if let Some(other) = self.scopes.find_name(&ident)
                && usage != Usage::Callee
            {
                names.push(other);
            } else if let Some(variable) = self.scopes.find_variable(&ident, None)
                && usage == Usage::Value
            {
                self.report_foreign_variable(&ident, variable, name);
            } else if self.scopes.symbols.contains_key(&ident) && usage != Usage::Opaque {
                items.push((ident, usage));
            }
        }
        variables.sort();
        variables.dedup();
        names.sort();
        names.dedup();
        self.log.used_variables.extend(&variables);
        let span = self.procedure.header.name.span();
        Code {
            expression: resolve_implicit_variables(resolve_as_items(expression, items), span),
            variables,
            names,
        }
    }

    fn report_foreign_variable(&mut self, ident: &Ident, variable: VariableId, user: NameId) {
        let procedure = &self.procedure;
        let owner = procedure[variable].owner;
        if self.unknown_names.contains(&user) || self.unknown_names.contains(&owner) {
            return;
        }
        let message = format!(
            "`{ident}` is located at {}, but this code runs at {}",
            procedure.describe_name(owner),
            procedure.describe_name(user),
        );
        let (owner, user) = (&procedure[owner].ident, &procedure[user].ident);
        let ty = procedure[variable].ty.as_ref();
        let ty = ty.map_or("Type".into(), crate::source_text::abbreviate_tokens);
        self.diagnostics
            .add_error(ident.span(), message)
            .set_hint(format!(
                "send it first: `{owner}.({ident}) -> {user}.{ident}: {ty};`"
            ));
    }
}
