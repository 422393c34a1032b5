//! Texts that are equal exactly for interchangeable statements.
//!
//! What a statement declares is numbered by order of declaration, so that two copies of it agree.
//! What it refers to outside itself keeps its id.

use crate::program::{
    ActionId, ActionKind, Code, Effect, Jump, NameId, Procedure, Quorum, Statement, VariableId,
};
use crate::source_text::format_tokens;
use std::collections::HashMap;
use std::fmt::Debug;

#[derive(Clone)]
pub(super) struct Signature<'a> {
    procedure: &'a Procedure,
    /// The number of each declared id, by its `Debug` text, which includes its type.
    declared: HashMap<String, usize>,
    /// Whether two names with identical bindings are equal.
    compares_bindings: bool,
    pub parts: Vec<String>,
    /// The actions of the statement, in order.
    pub actions: Vec<ActionId>,
}

impl<'a> Signature<'a> {
    pub fn new(procedure: &'a Procedure) -> Self {
        Self {
            procedure,
            declared: HashMap::new(),
            compares_bindings: false,
            parts: Vec::new(),
            actions: Vec::new(),
        }
    }

    pub fn compare_bindings(self) -> Self {
        Self {
            compares_bindings: true,
            ..self
        }
    }

    pub fn add_text(&mut self, text: impl Into<String>) {
        self.parts.push(text.into());
    }

    fn declare_id(&mut self, id: impl Debug) {
        self.declared.insert(format!("{id:?}"), self.declared.len());
    }

    pub fn is_declared(&self, id: impl Debug) -> bool {
        self.declared.contains_key(&format!("{id:?}"))
    }

    fn add_id(&mut self, id: impl Debug) {
        let text = format!("{id:?}");
        self.parts
            .push(self.declared.get(&text).map_or(text, usize::to_string));
    }

    fn add_name_id(&mut self, id: NameId) {
        if self.compares_bindings && !self.is_declared(id) {
            for action in &self.procedure.actions {
                if let ActionKind::Bind { name, value, .. } = &action.kind
                    && *name == id
                {
                    self.add_name(id);
                    self.add_name(action.name);
                    return self.add_text(format_tokens(&value.expression));
                }
            }
        }
        self.add_id(id);
    }

    fn declare_variable(&mut self, id: VariableId) {
        let variable = &self.procedure[id];
        self.add_text(format!(
            "{} {} {}",
            variable.is_mutable,
            variable.ident,
            format_tokens(&variable.ty)
        ));
        self.declare_id(id);
    }

    pub fn add_code(&mut self, code: &Code) {
        self.add_text(format_tokens(&code.expression));
        let mut variables = Vec::from_iter(
            code.variables
                .iter()
                .map(|&id| self.procedure.resolve_variable(id)),
        );
        variables.sort_by_key(|&id| &self.procedure[id].ident);
        variables.into_iter().for_each(|id| self.add_id(id));
        code.names.iter().for_each(|&name| self.add_name_id(name));
    }

    fn add_name(&mut self, id: NameId) {
        let name = &self.procedure[id];
        self.add_text(format!(
            "{} {} {}",
            name.ident,
            name.is_group,
            format_tokens(&name.role)
        ));
    }

    /// Returns `None` if the action never merges.
    pub fn add_action(&mut self, action: ActionId) -> Option<()> {
        let procedure = self.procedure;
        let kind = &procedure[action].kind;
        self.actions.push(action);
        self.add_id(procedure[action].name);
        self.add_text(format!("{:?}", std::mem::discriminant(kind)));
        match kind {
            ActionKind::Local(effect, _) => {
                self.add_text(format!("{:?}", std::mem::discriminant(effect)));
                if let Effect::Let(_, ty) | Effect::Choose(_, ty) = effect {
                    self.add_text(format_tokens(ty));
                }
            }
            &ActionKind::Bind { name, .. } => {
                self.add_name(name);
                self.declare_id(name);
            }
            ActionKind::Send {
                message: id,
                member,
                is_optional,
                ..
            } => {
                let message = &procedure[*id];
                let (ty, member) = (format_tokens(&message.ty), format_tokens(member));
                self.add_text(format!("{:?} {ty} {member} {is_optional}", message.kind));
                self.add_name_id(message.receiver);
                self.declare_id(id);
            }
            ActionKind::Receive { message, guard, .. } => {
                self.add_id(message);
                self.add_text(guard.is_some().to_string());
            }
            ActionKind::Gather {
                message,
                thresholds,
                ..
            } => {
                self.add_id(message);
                for threshold in thresholds {
                    let quorum = std::mem::discriminant::<Quorum>(&threshold.quorum);
                    self.add_text(format!("{quorum:?} {}", format_tokens(&threshold.pattern)));
                }
            }
            ActionKind::Branch { patterns, .. } => {
                for pattern in patterns {
                    self.add_text(format!(
                        "{} {}",
                        format_tokens(&pattern.pattern),
                        pattern.guard.is_some()
                    ));
                    pattern
                        .variables
                        .iter()
                        .for_each(|&id| self.declare_variable(id));
                }
            }
            ActionKind::Call(call) => {
                self.add_text(format!(
                    "{} {}",
                    format_tokens(&call.path),
                    call.key.is_some()
                ));
                call.participants
                    .iter()
                    .for_each(|&name| self.add_name_id(name));
            }
            ActionKind::Spawn { path, .. } => self.add_text(format_tokens(path)),
            &ActionKind::Enter(region) => {
                let kind = &procedure[region].kind;
                self.add_text(format!("{:?}", std::mem::discriminant(kind)));
                self.add_code(kind.get_code());
                self.declare_id(region);
            }
            ActionKind::Leave(region) => self.add_id(region),
            ActionKind::Par(_) => return None,
            ActionKind::Wait { .. }
            | ActionKind::Sleep(_)
            | ActionKind::Yield
            | ActionKind::Arm { .. } => {}
        }
        kind.get_declared_variable()
            .into_iter()
            .for_each(|id| self.declare_variable(id));
        kind.list_code()
            .into_iter()
            .for_each(|code| self.add_code(code));
        Some(())
    }

    /// Returns `None` if the statement never merges.
    pub fn add_statement(&mut self, statement: &Statement) -> Option<()> {
        match statement {
            Statement::Loop { id, .. } => self.declare_id(id),
            Statement::Jump(jump) => {
                self.add_text(format!("{:?}", std::mem::discriminant(jump)));
                if let Jump::Break(id) | Jump::Continue(id) = jump {
                    self.add_id(id);
                }
            }
            _ => {}
        }
        statement
            .get_action()
            .map_or(Some(()), |action| self.add_action(action))?;
        for block in statement.list_blocks() {
            self.add_text("{");
            block
                .iter()
                .try_for_each(|statement| self.add_statement(statement))?;
            self.add_text("}");
        }
        Some(())
    }
}
