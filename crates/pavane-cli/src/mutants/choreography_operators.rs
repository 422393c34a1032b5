//! The mutation operators for the statements and items of a choreography.

use std::collections::BTreeMap;
use std::ops::Range;

use pavane_compiler::ast::{
    Block, Call, FieldKind, MatchArm, Procedure, Quorum, Statement, StatementKind, Threshold,
};
use pavane_compiler::parse::parse_choreography;
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use syn::visit::Visit;
use syn::{Expr, Pat};

use super::generator::{Generator, get_range};
use super::mutant::Schema;

/// The positions that the syntax tree lacks, by the first byte of each token.
#[derive(Default)]
struct TokenIndex {
    /// The end of the next `;` in the token's group, or else of that group's last token.
    statement_ends: BTreeMap<usize, usize>,
    /// The end of the next braces in the token's group.
    block_ends: BTreeMap<usize, usize>,
    /// The start of the token after each keyword `durable`.
    durable_ends: BTreeMap<usize, usize>,
}

impl TokenIndex {
    fn add_tokens(&mut self, tokens: TokenStream) {
        let (mut statement_end, mut block_end, mut next_start) = (None, None, 0);
        for token in Vec::from_iter(tokens).into_iter().rev() {
            let Range { start, end } = token.span().byte_range();
            match token {
                TokenTree::Punct(mark) if mark.as_char() == ';' => statement_end = Some(end),
                TokenTree::Ident(word) if word == "durable" => {
                    self.durable_ends.insert(start, next_start);
                }
                TokenTree::Group(group) => {
                    if group.delimiter() == Delimiter::Brace {
                        block_end = Some(end);
                    }
                    self.add_tokens(group.stream());
                }
                _ => {}
            }
            (self.statement_ends).insert(start, *statement_end.get_or_insert(end));
            self.block_ends.insert(start, *block_end.get_or_insert(end));
            next_start = start;
        }
    }

    /// Returns the bytes of the keyword of the durable field or procedure `name`.
    fn find_durable_keyword(&self, name: &syn::Ident) -> Range<usize> {
        let mut keywords = self.durable_ends.range(..get_range(name).start);
        let (&start, &end) = keywords.next_back().expect("the item is durable");
        start..end
    }
}

/// Returns whether `pattern` matches one value and binds nothing.
fn is_constant(pattern: &Pat) -> bool {
    match pattern {
        Pat::Ident(name) => name.ident.to_string().starts_with(char::is_uppercase),
        Pat::TupleStruct(variant) => variant.elems.iter().all(is_constant),
        _ => matches!(pattern, Pat::Lit(_) | Pat::Path(_)),
    }
}

impl Generator {
    /// Syntax errors are left to the build.
    pub fn mutate_choreography(&mut self, tokens: TokenStream) {
        let Some(choreography) = parse_choreography(tokens.clone(), &mut Default::default()) else {
            return;
        };
        let mut index = TokenIndex::default();
        index.add_tokens(tokens);
        for role in &choreography.roles {
            self.item = (role.name.to_string(), get_range(&role.name));
            for field in (role.fields.iter()).filter(|field| field.kind == FieldKind::Durable) {
                self.add_mutant(
                    index.find_durable_keyword(&field.name),
                    String::new(),
                    format!("make `{}` volatile", field.name),
                    Schema::VolatileField(format!("{}.{}", role.name, field.name)),
                );
            }
        }
        for procedure in &choreography.procedures {
            self.mutate_procedure(procedure, &index);
        }
    }

    fn mutate_procedure(&mut self, procedure: &Procedure, index: &TokenIndex) {
        let start = get_range(&procedure.name).start;
        self.item = (procedure.name.to_string(), start..index.block_ends[&start]);
        if procedure.is_durable {
            let keyword = index.find_durable_keyword(&procedure.name);
            let change = "make the procedure volatile".to_owned();
            self.add_mutant(keyword, String::new(), change, Schema::Rebuild);
        }
        (procedure.guard.iter()).for_each(|guard| self.mutate_guard(guard));
        self.mutate_block(&procedure.body, index);
    }

    fn mutate_guard(&mut self, guard: &Expr) {
        self.force_both_values(guard);
        self.visit_expr(guard);
    }

    fn negate_condition(&mut self, condition: &Expr) {
        let range = get_range(condition);
        let change = format!("negate {}", self.quote_code(&range));
        self.replace_expression(condition, format!("!({})", &self.file.text[range]), change);
    }

    fn mutate_arguments(&mut self, call: &Call) {
        let arguments = call.participants.iter().flat_map(|name| &name.arguments);
        (arguments.chain(&call.key)).for_each(|argument| self.visit_expr(argument));
    }

    fn lower_quorum(&mut self, threshold: &Threshold) {
        let lower_quorums: &[&str] = match &threshold.quorum {
            Quorum::All => &["majority", "any"],
            Quorum::Majority => &["any"],
            Quorum::Count(count) => {
                let range = get_range(count);
                let change = format!("lower the quorum {} by 1", self.quote_code(&range));
                let replacement = format!(
                    "::core::cmp::max({}, 1) - 1",
                    &self.file.text[range.clone()]
                );
                return self.add_mutant(range, replacement, change, Schema::Rebuild);
            }
            Quorum::Predicate(_) => &["any"],
            Quorum::Any => &[],
        };
        for quorum in lower_quorums {
            let range = threshold.span.byte_range();
            let change = format!("lower the quorum {} to `{quorum}`", self.quote_code(&range));
            self.add_mutant(range, (*quorum).to_owned(), change, Schema::Rebuild);
        }
    }

    fn exchange_arms(&mut self, arms: &[MatchArm; 2]) {
        if (arms.iter()).all(|arm| arm.guard.is_none() && is_constant(&arm.pattern)) {
            let [first, second] = arms.each_ref().map(|arm| get_range(&arm.pattern));
            let [first_code, second_code] = [&first, &second].map(|range| self.quote_code(range));
            let change = format!("exchange the arms {first_code} and {second_code}");
            let (range, middle) = (first.start..second.end, first.end..second.start);
            let replacement = [second, middle, first].map(|range| &self.file.text[range]);
            self.add_mutant(range, replacement.concat(), change, Schema::Rebuild);
        }
    }

    fn mutate_block(&mut self, block: &Block, index: &TokenIndex) {
        for statement in &block.statements {
            for inner_block in self.mutate_statement(statement, index) {
                self.mutate_block(inner_block, index);
            }
        }
    }

    /// Returns the blocks inside `statement`. Assertions are properties, and the checker does not
    /// depend on durations, so neither is mutated.
    fn mutate_statement<'a>(
        &mut self,
        statement: &'a Statement,
        index: &TokenIndex,
    ) -> Vec<&'a Block> {
        let start = statement.span.byte_range().start;
        let range = start..index.statement_ends[&start];
        let create_schema = |name: &syn::Ident| Schema::Action(name.to_string());
        let mut blocks = Vec::new();
        match &statement.kind {
            StatementKind::Local(code) => {
                match &code.expression {
                    // That statement is deleted on its own.
                    Expr::Block(code)
                        if matches!(code.block.stmts[..], [] | [syn::Stmt::Expr(_, Some(_))]) => {}
                    Expr::Block(_) => {
                        let range = get_range(&code.expression);
                        self.delete_code(range.start + 1..range.end - 1, Schema::Statements);
                    }
                    _ => self.delete_code(range, create_schema(&code.name)),
                }
                self.visit_expr(&code.expression);
            }
            StatementKind::Let { value, .. }
            | StatementKind::Choose { options: value, .. }
            | StatementKind::Return(Some(value))
            | StatementKind::Defer(value) => self.visit_expr(&value.expression),
            StatementKind::Send(send) => {
                self.visit_expr(&send.value.expression);
                if let Some(guard) = &send.guard {
                    self.mutate_guard(guard);
                } else {
                    let range = get_range(&send.receiver).start..get_range(&send.variable.ty).end;
                    let change = format!("discard the message {}", self.quote_code(&range));
                    let replacement = format!("{} when (false)", &self.file.text[range.clone()]);
                    self.add_mutant(range, replacement, change, Schema::Message);
                }
                blocks.extend(send.timeout.iter().map(|timeout| &timeout.block));
            }
            StatementKind::Gather(gather) => {
                self.visit_expr(&gather.value.expression);
                (gather.thresholds.iter()).for_each(|threshold| self.lower_quorum(threshold));
            }
            StatementKind::If {
                pattern,
                condition,
                then_block,
                else_block,
            } => {
                if pattern.is_none() {
                    self.force_both_values(&condition.expression);
                    self.negate_condition(&condition.expression);
                }
                self.visit_expr(&condition.expression);
                blocks.extend([then_block, else_block]);
            }
            StatementKind::Match { value, arms } => {
                self.visit_expr(&value.expression);
                arms.array_windows()
                    .for_each(|pair| self.exchange_arms(pair));
                for arm in arms {
                    arm.guard.iter().for_each(|guard| self.mutate_guard(guard));
                    blocks.push(&arm.body);
                }
            }
            StatementKind::While {
                pattern,
                condition,
                body,
                ..
            } => {
                if pattern.is_none() {
                    self.force_condition(&condition.expression, false);
                }
                self.visit_expr(&condition.expression);
                blocks.push(body);
            }
            StatementKind::Loop { body, .. } => blocks.push(body),
            StatementKind::Wait { condition, timeout } => {
                let range = get_range(&condition.expression);
                let change = format!("do not wait for {}", self.quote_code(&range));
                self.add_mutant(range, "true".to_owned(), change, Schema::Wait);
                self.visit_expr(&condition.expression);
                blocks.extend(timeout.iter().map(|timeout| &timeout.block));
            }
            StatementKind::Sleep(code) | StatementKind::Emit(code) => {
                self.delete_code(range, create_schema(&code.name));
            }
            StatementKind::Yield(name) => self.delete_code(range, create_schema(name)),
            StatementKind::Within {
                body, else_block, ..
            } => blocks.extend([body, else_block]),
            StatementKind::Scope {
                condition,
                body,
                cleanup,
            } => {
                self.mutate_guard(&condition.expression);
                cleanup.iter().for_each(|code| self.visit_expr(code));
                blocks.push(body);
            }
            StatementKind::Par(branches) => blocks.extend(branches),
            StatementKind::Call { result: None, call } | StatementKind::Spawn(call) => {
                let schema = match &call.participants[..] {
                    [caller] => create_schema(&caller.name),
                    _ => Schema::Rebuild,
                };
                self.delete_code(range, schema);
                self.mutate_arguments(call);
            }
            StatementKind::Call { call, .. } => self.mutate_arguments(call),
            _ => {}
        }
        blocks
    }
}
