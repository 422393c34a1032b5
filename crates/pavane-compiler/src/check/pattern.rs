//! Rejects patterns that look like a comparison with a variable, but bind one and match any value.

use super::Checker;
use crate::local_code::list_bindings;
use syn::{Ident, Pat};

/// Lists the variables that `pattern` binds, except those that a leading underscore marks as unused.
fn list_named_bindings(pattern: &Pat) -> impl Iterator<Item = Ident> {
    let idents = list_bindings(pattern).into_iter().map(|(ident, _)| ident);
    idents.filter(|ident| !ident.to_string().starts_with('_'))
}

impl Checker<'_> {
    pub(super) fn report_binding(&mut self, ident: &Ident, comparison: &str) {
        let message =
            format!("`{ident}` in this pattern is a new variable, which matches every value");
        let error = self.diagnostics.add_error(ident.span(), message);
        error.set_hint(format!("to compare, {comparison}; otherwise write `_`"));
    }

    /// No code is in the scope of the variables of a threshold, so each is a mistake.
    pub(super) fn check_threshold_pattern(&mut self, pattern: &Pat) {
        for ident in list_named_bindings(pattern) {
            let comparison = format!(
                "send `{ident}` to the group, let each member reply with a `bool`, and match `true`"
            );
            self.report_binding(&ident, &comparison);
        }
    }

    /// Lists the variables of `pattern` that have the identifier of a visible variable or name.
    pub(super) fn list_shadowing_bindings(&self, pattern: Option<&Pat>) -> Vec<Ident> {
        let idents = pattern.into_iter().flat_map(list_named_bindings);
        idents
            .filter(|ident| self.scopes.contains_symbol(ident))
            .collect()
    }

    /// Reports those of `idents` that no code has used since `used_variable_count` uses were logged.
    pub(super) fn check_bindings_used(&mut self, idents: Vec<Ident>, used_variable_count: usize) {
        for ident in idents {
            let mut uses = self.log.used_variables[used_variable_count..].iter();
            if !uses.any(|&id| self.procedure[id].ident == ident && self.procedure[id].ty.is_none())
            {
                self.report_arm_binding(&ident);
            }
        }
    }

    pub(super) fn report_arm_binding(&mut self, ident: &Ident) {
        self.report_binding(
            ident,
            &format!("use `==` or a guard: `value if value == {ident}`"),
        );
    }
}
