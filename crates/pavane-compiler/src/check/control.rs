//! Checks choices, loops, jumps and regions.

use super::{Checker, Mark, OpenLoop, Output};
use crate::ast::{self, StatementKind, Trigger};
use crate::local_code::list_bindings;
use crate::program::{
    ActionId, ActionKind, Code, Effect, Jump, LoopId, NameId, Pattern, Procedure, Region, RegionId,
    RegionKind, Statement,
};
use crate::source_text::abbreviate_tokens;
use proc_macro2::Span;
use syn::spanned::Spanned;
use syn::{Expr, Lifetime, Pat};

/// One arm of an `if`, `match` or `while`.
struct SourceArm<'a> {
    pattern: Option<&'a Pat>,
    guard: Option<&'a Expr>,
    body: &'a ast::Block,
    text: String,
}

/// A checked `timeout (duration) else { ... }`.
pub(super) struct TimeoutArm {
    pub duration: Code,
    pub output: Output,
    mark: Mark,
}

fn list_if_arms<'a>(pattern: Option<&'a Pat>, bodies: [&'a ast::Block; 2]) -> Vec<SourceArm<'a>> {
    let texts = match pattern {
        Some(pattern) => [abbreviate_tokens(pattern), "else".into()],
        None => ["true".into(), "false".into()],
    };
    let arms = [pattern, None].into_iter().zip(bodies).zip(texts);
    arms.map(|((pattern, body), text)| SourceArm {
        pattern,
        guard: None,
        body,
        text,
    })
    .collect()
}

impl Checker<'_> {
    pub(super) fn check_control(&mut self, statement: &ast::Statement, output: &mut Output) {
        let span = statement.span;
        match &statement.kind {
            StatementKind::If {
                pattern,
                condition,
                then_block,
                else_block,
            } => {
                let arms = list_if_arms(pattern.as_ref(), [then_block, else_block]);
                self.check_branch(condition, &arms, output);
            }
            StatementKind::Match { value, arms } => {
                let arms = arms.iter().map(|arm| SourceArm {
                    pattern: Some(&arm.pattern),
                    guard: arm.guard.as_ref(),
                    body: &arm.body,
                    text: abbreviate_tokens(&arm.pattern),
                });
                self.check_branch(value, &arms.collect::<Vec<_>>(), output);
            }
            StatementKind::While {
                label,
                pattern,
                condition,
                body,
            } => {
                let kind = StatementKind::Break(None);
                let exit = ast::Block {
                    statements: vec![ast::Statement {
                        versions: Default::default(),
                        span,
                        kind,
                        propagation: None,
                    }],
                };
                let arms = list_if_arms(pattern.as_ref(), [body, &exit]);
                self.check_loop(label, output, |checker, output| {
                    checker.check_branch(condition, &arms, output);
                });
            }
            StatementKind::Loop { label, body } => {
                self.check_loop(label, output, |checker, output| {
                    *output = checker.check_block(body)
                });
            }
            StatementKind::Break(label) => self.check_loop_jump(span, label, Jump::Break, output),
            StatementKind::Continue(label) => {
                self.check_loop_jump(span, label, Jump::Continue, output)
            }
            StatementKind::Return(None) => {
                self.log.returns.push((span, self.open.is_in_par));
                self.procedure.has_returns = true;
                self.add_jump(Jump::Return, 0, output);
            }
            StatementKind::Return(Some(value)) => self.check_return(value, Effect::Return, output),
            StatementKind::Refuse(refusal) => self.check_return(refusal, Effect::Refuse, output),
            StatementKind::Defer(closure) => {
                if !matches!(&closure.expression, syn::Expr::Closure(closure) if closure.inputs.len() == 1)
                {
                    let hint = format!("write `defer {}.(|responder| ...);`", closure.name);
                    self.diagnostics
                        .add_error(span, "`defer` takes a closure with one parameter")
                        .set_hint(&hint);
                }
                self.check_return(closure, Effect::Defer, output);
            }
            StatementKind::Wait { condition, timeout } => {
                let (name, condition) = self.check_located(condition);
                let site = self.site;
                let arm = timeout
                    .as_ref()
                    .map(|timeout| self.check_timeout(timeout, name));
                self.site = site;
                let timeout = arm.as_ref().map(|arm| arm.duration.clone());
                self.add_blocking_action(
                    name,
                    ActionKind::Wait { condition, timeout },
                    arm,
                    output,
                );
            }
            StatementKind::Within {
                duration,
                body,
                else_block,
            } => {
                let (owner, duration) = self.check_located(duration);
                let kind = RegionKind::Within { duration };
                self.check_region(owner, kind, body, output, |checker, _, output| {
                    let block = checker.check_block(else_block);
                    output.statements.extend(block.statements);
                    output.is_diverging = block.is_diverging;
                });
            }
            StatementKind::Scope {
                condition,
                body,
                cleanup,
            } => {
                let (owner, condition) = self.check_located(condition);
                let kind = RegionKind::Scope {
                    condition,
                    cleanup: None,
                };
                self.check_region(owner, kind, body, output, |checker, region, output| {
                    let code = checker.check_optional_code(cleanup.as_ref(), owner);
                    let kind = code.map(|code| ActionKind::Local(Effect::Run, code));
                    let action = kind.map(|kind| checker.add_action(owner, kind, output));
                    if let RegionKind::Scope { cleanup, .. } = &mut checker.procedure[region].kind {
                        *cleanup = action;
                    }
                });
            }
            _ => unreachable!("`check_statement` handles the other statements"),
        }
    }

    /// Starts an arm that `decider` selects.
    fn start_arm(&mut self, decider: NameId, span: Span, text: String) -> (ActionId, Output) {
        self.start_site(span, true, text);
        let mut output = Output::default();
        let action = self.add_action(decider, ActionKind::Arm { is_choice: true }, &mut output);
        (action, output)
    }

    fn check_branch(&mut self, value: &ast::Located, arms: &[SourceArm], output: &mut Output) {
        let site = self.site;
        let (span, text) = (self.procedure[site].span, self.procedure[site].text.clone());
        let (decider, value) = self.check_located(value);
        let mark = self.get_mark();
        let (mut patterns, mut outputs) = (Vec::new(), Vec::new());
        for (index, arm) in arms.iter().enumerate() {
            let scope = self.scopes.open_scope();
            let bindings = arm.pattern.map(list_bindings).unwrap_or_default();
            let mut shadowing_bindings = self.list_shadowing_bindings(arm.pattern);
            let used_variable_count = self.log.used_variables.len();
            // A lone variable would make the later arms unreachable.
            if let (Some(Pat::Ident(pattern)), None) = (arm.pattern, arm.guard)
                && pattern.subpat.is_none()
                && !bindings.is_empty()
                && index + 1 < arms.len()
            {
                shadowing_bindings.clear();
                self.report_arm_binding(&pattern.ident);
            }
            let variables = bindings.into_iter().filter_map(|(ident, is_mutable)| {
                let declaration = ast::Declaration {
                    name: Some(ident),
                    is_mutable,
                    ty: None,
                };
                self.declare_variable(&declaration, decider)
            });
            patterns.push(Pattern {
                pattern: arm.pattern.cloned(),
                variables: variables.collect(),
                guard: self.check_optional_code(arm.guard, decider),
            });
            let span = arm.pattern.map_or(span, Pat::span);
            let (_, mut output) = self.start_arm(decider, span, format!("{text} => {}", arm.text));
            self.check_statements(arm.body, &mut output);
            self.check_bindings_used(shadowing_bindings, used_variable_count);
            self.scopes.close_scope(scope);
            outputs.push(output);
        }
        if arms[0].pattern.is_none() {
            patterns.clear();
        }
        self.site = site;
        let action = self.create_action(decider, ActionKind::Branch { value, patterns });
        self.add_choice(action, outputs, mark, output);
    }

    fn add_choice(&mut self, action: ActionId, arms: Vec<Output>, mark: Mark, output: &mut Output) {
        let is_diverging = arms.iter().all(|arm| arm.is_diverging);
        let arms = arms.into_iter().map(|arm| arm.statements).collect();
        let decider = self.procedure[action].name;
        self.add_compound(
            Statement::Choice { action, arms },
            is_diverging,
            Some(decider),
            mark,
            output,
        );
    }

    /// Adds a statement whose control flow `decider` decides.
    fn add_compound(
        &mut self,
        statement: Statement,
        is_diverging: bool,
        decider: Option<NameId>,
        mark: Mark,
        output: &mut Output,
    ) {
        let Some(owner) = decider.and_then(|name| self.procedure[name].groups.last().copied())
        else {
            output.statements.push(statement);
            output.is_diverging = is_diverging;
            return;
        };
        let acting_names = &self.log.acting_names[mark.acting_name_count..];
        let outsider = acting_names
            .iter()
            .find(|(name, _)| !self.procedure.is_inside(*name, owner));
        if let Some(&(name, span)) = outsider {
            let message = format!(
                "{} cannot act here, because each member of {} decides for itself whether this runs",
                self.procedure.describe_name(name),
                self.procedure.describe_name(owner),
            );
            self.diagnostics.add_error(span, message).set_hint(
                "let each member reply with an `Option` and `?`, and gather the replies after the branch",
            );
        }
        let targets = &self.log.jump_targets[mark.jump_count..];
        let is_jumping = self
            .open
            .loops
            .iter()
            .any(|open| targets.contains(&open.id));
        for open in self
            .open
            .loops
            .iter_mut()
            .filter(|open| targets.contains(&open.id))
        {
            if open
                .owner
                .is_none_or(|previous| self.procedure.is_inside(owner, previous))
            {
                open.owner = Some(owner);
            }
        }
        for (_, is_local) in &mut self.log.returns[mark.return_count..] {
            *is_local = true;
        }
        // A `return` ends only the member, so the names outside the group continue.
        output.is_diverging = is_diverging && is_jumping;
        let statement = Box::new(statement);
        output
            .statements
            .push(Statement::PerMember { owner, statement });
    }

    pub(super) fn check_timeout(&mut self, timeout: &ast::Timeout, name: NameId) -> TimeoutArm {
        let duration = self.check_code(&timeout.duration, name);
        let mark = self.get_mark();
        let text = format!("{} => timeout", self.procedure[self.site].text);
        let (_, mut output) = self.start_arm(name, timeout.span, text);
        let block = self.check_block(&timeout.block);
        output.statements.extend(block.statements);
        output.is_diverging = block.is_diverging;
        TimeoutArm {
            duration,
            output,
            mark,
        }
    }

    /// Adds a receive or wait, which is a choice if it has a timeout.
    pub(super) fn add_blocking_action(
        &mut self,
        name: NameId,
        kind: ActionKind,
        timeout: Option<TimeoutArm>,
        output: &mut Output,
    ) {
        let Some(timeout) = timeout else {
            self.add_action(name, kind, output);
            return;
        };
        let action = self.create_action(name, kind);
        let site = &self.procedure[self.site];
        let (_, arrival) = self.start_arm(name, site.span, format!("{} => in time", site.text));
        self.add_choice(action, vec![timeout.output, arrival], timeout.mark, output);
    }

    fn check_loop(
        &mut self,
        label: &Option<Lifetime>,
        output: &mut Output,
        check_body: impl FnOnce(&mut Self, &mut Output),
    ) {
        let id = LoopId(self.loop_count);
        self.loop_count += 1;
        let mark = self.get_mark();
        self.open.loops.push(OpenLoop {
            id,
            label: label.clone(),
            region_count: self.open.regions.len(),
            has_break: false,
            owner: None,
        });
        let mut body = Output::default();
        let outer_count = std::mem::replace(&mut self.loop_variable_count, mark.variable_count);
        check_body(self, &mut body);
        self.loop_variable_count = outer_count;
        let open = self.open.loops.pop().expect("the loop is open");
        let body = body.statements;
        self.procedure.has_loops = true;
        self.add_compound(
            Statement::Loop { id, body },
            !open.has_break,
            open.owner,
            mark,
            output,
        );
    }

    fn check_loop_jump(
        &mut self,
        span: Span,
        label: &Option<Lifetime>,
        create_jump: fn(LoopId) -> Jump,
        output: &mut Output,
    ) {
        let mut loops = self.open.loops.iter_mut().rev();
        let Some(target) = loops.find(|open| label.is_none() || open.label == *label) else {
            let message = match (label, self.open.is_in_par) {
                (_, true) => "a jump cannot leave a `par` block".into(),
                (Some(label), _) => format!("no enclosing loop has the label `{label}`"),
                (None, _) => "this jump is outside any loop".into(),
            };
            self.diagnostics.add_error(span, message);
            output.is_diverging = true;
            return;
        };
        let jump = create_jump(target.id);
        target.has_break |= matches!(jump, Jump::Break(_));
        self.log.jump_targets.push(target.id);
        let region_count = target.region_count;
        self.add_jump(jump, region_count, output);
    }

    /// Adds a jump that leaves all regions but the outermost `region_count`.
    fn add_jump(&mut self, jump: Jump, region_count: usize, output: &mut Output) {
        for index in (region_count..self.open.regions.len()).rev() {
            self.leave_region(self.open.regions[index], output);
        }
        output.statements.push(Statement::Jump(jump));
        output.is_diverging = true;
    }

    fn check_return(&mut self, value: &ast::Located, effect: Effect, output: &mut Output) {
        let (name, code) = self.check_located(value);
        let header = &self.procedure.header;
        let keyword = match effect {
            Effect::Refuse => Some("refuse"),
            Effect::Defer => Some("defer"),
            _ => None,
        };
        let message = if self.open.is_in_par {
            Some("a `par` block cannot end the procedure; `return;` ends the block".into())
        } else if name != Procedure::INITIATOR && !self.unknown_names.contains(&name) {
            Some(format!(
                "this value is located at {}, but the procedure returns at {}",
                self.procedure.describe_name(name),
                self.procedure.describe_name(Procedure::INITIATOR),
            ))
        } else if let Some(keyword) = keyword
            && !matches!(header.trigger, Trigger::Request)
        {
            Some(format!("only an `on request` procedure can `{keyword}`"))
        } else if keyword.is_none() && header.result.is_none() {
            Some(format!(
                "`{}` declares no result; add `-> Type` to its header",
                header.name
            ))
        } else {
            None::<String>
        };
        if let Some(message) = message {
            self.diagnostics.add_error(value.name.span(), message);
        }
        self.add_action(name, ActionKind::Local(effect, code), output);
        self.add_jump(Jump::Return, 0, output);
    }

    fn leave_region(&mut self, region: RegionId, output: &mut Output) {
        let owner = self.procedure[region].owner;
        self.add_action(owner, ActionKind::Leave(region), output);
        let exit = self.add_action(owner, ActionKind::Arm { is_choice: false }, output);
        self.procedure[region].exits.push(exit);
    }

    fn check_region(
        &mut self,
        owner: NameId,
        kind: RegionKind,
        body: &ast::Block,
        output: &mut Output,
        check_interruption: impl FnOnce(&mut Self, RegionId, &mut Output),
    ) {
        let site = self.site;
        let region = RegionId(self.procedure.regions.len());
        let action = self.create_action(owner, ActionKind::Enter(region));
        let mut enclosing_regions = self.open.regions.clone();
        enclosing_regions.retain(|&region| self.procedure[region].owner == owner);
        self.procedure.regions.push(Region {
            owner,
            kind,
            exits: Vec::new(),
            enclosing_regions,
        });
        let mark = self.get_mark();
        self.open.regions.push(region);
        self.enclosing_regions.push((owner, mark.variable_count));
        let mut body = self.check_block(body);
        self.enclosing_regions.pop();
        self.open.regions.pop();
        self.site = site;
        if !body.is_diverging {
            self.leave_region(region, &mut body);
        }
        let acting_names = &self.log.acting_names[mark.acting_name_count..];
        let outsider = acting_names
            .iter()
            .find(|(name, _)| *name != owner && name.0 < mark.name_count);
        if let Some(&(name, span)) = outsider {
            let message = format!(
                "{} is bound outside this block, which {} can leave at any step",
                self.procedure.describe_name(name),
                self.procedure.describe_name(owner),
            );
            let error = self.diagnostics.add_error(span, message);
            error.set_hint("bind the name inside the block, so that its part ends there");
        }
        let (span, text) = (self.procedure[site].span, &self.procedure[site].text);
        let (exit, mut interruption) =
            self.start_arm(owner, span, format!("{text} => interrupted"));
        self.procedure[region].exits.insert(0, exit);
        check_interruption(self, region, &mut interruption);
        let is_diverging = body.is_diverging && interruption.is_diverging;
        let statement = Statement::Region {
            action,
            body: body.statements,
            interruption: interruption.statements,
        };
        self.add_compound(statement, is_diverging, Some(owner), mark, output);
    }
}
