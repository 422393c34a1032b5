//! Moves an action that a name performs first in every arm of a branch before that branch, so that
//! the name need not learn the arm to perform it. Each name keeps its program order.

use crate::program::{
    ActionId, ActionKind, Code, Effect, MessageId, NameId, Procedure, Quorum, Statement,
};
use crate::source_text::format_tokens;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::fmt::Write;

/// Merges the identical actions of all bodies.
pub(super) fn merge_identical_actions(procedure: &mut Procedure) {
    let mut merger = Merger {
        procedure,
        receives: HashMap::new(),
    };
    for (index, action) in merger.procedure.actions.iter().enumerate() {
        if let Some(message) = action.kind.get_received_message() {
            merger.receives.insert(message, vec![ActionId(index)]);
        }
    }
    for index in 0..merger.procedure.bodies.len() {
        let mut statements = std::mem::take(&mut merger.procedure.bodies[index].statements);
        merger.merge_block(&mut statements);
        merger.procedure.bodies[index].statements = statements;
    }
}

pub(super) fn describe_code(procedure: &Procedure, code: &Code) -> String {
    let variables = code.variables.iter();
    let variables: BTreeSet<_> = variables
        .map(|&id| procedure.resolve_variable(id))
        .collect();
    format!(
        "{} {variables:?} {:?}",
        format_tokens(&code.expression),
        code.names
    )
}

/// Returns a text that is equal for interchangeable actions, or `None` if the action never merges.
pub(super) fn get_signature(procedure: &Procedure, action: ActionId) -> Option<String> {
    let kind = &procedure[action].kind;
    let mut signature = match kind {
        ActionKind::Local(effect, _) => match effect {
            Effect::Let(_, ty) => format!("let {}", format_tokens(ty)),
            Effect::Choose(_, ty) => format!("choose {}", format_tokens(ty)),
            Effect::Run => "run".into(),
            Effect::Emit => "emit".into(),
            Effect::Return => "return".into(),
            Effect::Refuse => "refuse".into(),
        },
        ActionKind::Send {
            message,
            value: Some(_),
            member,
            is_optional,
        } => {
            let message = &procedure[*message];
            let (ty, member) = (format_tokens(&message.ty), format_tokens(member));
            format!(
                "send {:?} {:?} {ty} {member} {is_optional}",
                message.receiver, message.kind
            )
        }
        ActionKind::Receive { message, .. } => format!("receive {message:?}"),
        ActionKind::Gather {
            message,
            thresholds,
            ..
        } => thresholds
            .iter()
            .fold(format!("gather {message:?}"), |text, threshold| {
                let quorum = match threshold.quorum {
                    Quorum::All => "all",
                    Quorum::Majority => "majority",
                    Quorum::Any => "any",
                    Quorum::Count(_) => "count",
                };
                format!("{text} {quorum}({})", format_tokens(&threshold.pattern))
            }),
        ActionKind::Wait { .. } => "wait".into(),
        ActionKind::Sleep(_) => "sleep".into(),
        ActionKind::Yield => "yield".into(),
        ActionKind::Spawn { path, .. } => format!("spawn {}", format_tokens(path)),
        _ => return None,
    };
    if let Some(variable) = kind.get_declared_variable() {
        let variable = &procedure[variable];
        write!(signature, " -> {} {}", variable.ident, variable.is_mutable).ok()?;
    }
    for code in kind.list_code() {
        write!(signature, "\n{}", describe_code(procedure, code)).ok()?;
    }
    Some(signature)
}

struct Merger<'a> {
    procedure: &'a mut Procedure,
    receives: HashMap<MessageId, Vec<ActionId>>,
}

impl Merger<'_> {
    fn merge_block(&mut self, statements: &mut Vec<Statement>) {
        for mut statement in std::mem::take(statements) {
            self.merge_statement(&mut statement, statements);
            statements.push(statement);
        }
    }

    /// Appends the actions that move out of `statement` to `moved`.
    fn merge_statement(&mut self, statement: &mut Statement, moved: &mut Vec<Statement>) {
        match statement {
            Statement::Choice { action, arms } => {
                arms.iter_mut().for_each(|arm| self.merge_block(arm));
                if matches!(self.procedure[*action].kind, ActionKind::Branch { .. }) {
                    self.merge_arms(arms, moved);
                }
            }
            Statement::Region {
                body, interruption, ..
            } => {
                self.merge_block(body);
                self.merge_block(interruption);
            }
            Statement::Loop { body, .. } => self.merge_block(body),
            Statement::PerMember { statement, .. } => self.merge_statement(statement, moved),
            Statement::Action(_) | Statement::Jump(_) => {}
        }
    }

    fn merge_arms(&mut self, arms: &mut [Vec<Statement>], moved: &mut Vec<Statement>) {
        let mut queues: Vec<_> = arms
            .iter()
            .map(|arm| self.list_leading_statements(arm))
            .collect();
        let mut removed = BTreeSet::new();
        for (index, statement) in arms[0].iter().enumerate() {
            let &Statement::Action(first) = statement else {
                continue;
            };
            // The decider's first action in each arm is the arm itself, which never merges.
            let name = self.procedure[first].name;
            let get_front =
                |(queues, arm): (&HashMap<NameId, VecDeque<usize>>, &Vec<Statement>)| match arm
                    [*queues.get(&name)?.front()?]
                {
                    Statement::Action(action) => Some(action),
                    _ => None,
                };
            let fronts: Option<Vec<_>> = queues.iter().zip(&*arms).map(get_front).collect();
            let is_front = |_: &Vec<_>| queues[0][&name].front() == Some(&index);
            let Some(fronts) = fronts.filter(is_front) else {
                continue;
            };
            let signature = get_signature(self.procedure, first);
            let is_identical =
                |&other: &ActionId| get_signature(self.procedure, other) == signature;
            if signature.is_none() || !fronts[1..].iter().all(is_identical) {
                continue;
            }
            for queue in queues.iter_mut().filter_map(|queues| queues.get_mut(&name)) {
                queue.pop_front();
            }
            fronts[1..]
                .iter()
                .for_each(|&other| self.merge_action(other, first));
            removed.extend(fronts);
            moved.push(Statement::Action(first));
        }
        for arm in arms {
            arm.retain(
                |statement| !matches!(statement, Statement::Action(id) if removed.contains(id)),
            );
        }
    }

    fn merge_action(&mut self, other: ActionId, first: ActionId) {
        let procedure = &mut *self.procedure;
        let mut sites = std::mem::take(&mut procedure[other].merged_sites);
        sites.push(procedure[other].site);
        procedure[first].merged_sites.extend(sites);
        if let Some(variable) = procedure[other].kind.get_declared_variable() {
            procedure[variable].merged_into = procedure[first].kind.get_declared_variable();
        }
        if let (&ActionKind::Send { message: old, .. }, &ActionKind::Send { message: new, .. }) =
            (&procedure[other].kind, &procedure[first].kind)
        {
            for receive in self.receives.remove(&old).unwrap_or_default() {
                if let ActionKind::Receive { message, .. } | ActionKind::Gather { message, .. } =
                    &mut procedure[receive].kind
                {
                    *message = new;
                }
                self.receives.entry(new).or_default().push(receive);
            }
        }
    }

    /// Lists, for each name, the indices of its statements that are certain to be reached.
    fn list_leading_statements(&self, arm: &[Statement]) -> HashMap<NameId, VecDeque<usize>> {
        let mut queues = HashMap::<_, VecDeque<_>>::new();
        for (index, statement) in arm.iter().enumerate() {
            let mut names = BTreeSet::new();
            if !self.collect_names(statement, &mut names) {
                break;
            }
            for name in names {
                queues.entry(name).or_default().push_back(index);
            }
        }
        queues
    }

    /// Adds the acting names to `names`, and returns whether control always reaches the end.
    fn collect_names(&self, statement: &Statement, names: &mut BTreeSet<NameId>) -> bool {
        let (action, blocks) = match statement {
            Statement::Jump(_) | Statement::Loop { .. } => return false,
            Statement::PerMember { statement, .. } => return self.collect_names(statement, names),
            Statement::Action(action) => (action, Vec::new()),
            Statement::Choice { action, arms } => (action, arms.iter().collect()),
            Statement::Region {
                action,
                body,
                interruption,
            } => (action, vec![body, interruption]),
        };
        names.insert(self.procedure[*action].name);
        let mut statements = blocks.into_iter().flatten();
        statements.all(|statement| self.collect_names(statement, names))
    }
}
