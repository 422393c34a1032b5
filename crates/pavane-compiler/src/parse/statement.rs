//! Statements.

use super::{
    MAX_NESTING_DEPTH, Parser, expect_keyword, parse_annotation, parse_block_expression,
    parse_clause, parse_group, parse_list, parse_located, parse_location, parse_variable,
    peek_keyword, skip_to_boundary, take_keyword,
};
use crate::ast::{
    Block, Call, CallParticipant, Gather, Located, MatchArm, Quorum, Send, Statement,
    StatementKind, Threshold, Timeout, Versions,
};
use proc_macro2::Delimiter;
use syn::parse::discouraged::Speculative;
use syn::parse::{Parse, ParseStream};
use syn::{Attribute, Expr, Ident, Lifetime, Pat, Path, Token};

impl Parser<'_> {
    pub(super) fn parse_block(&mut self, input: ParseStream) -> syn::Result<Block> {
        parse_group(input, Delimiter::Brace, |content| {
            let mut statements = Vec::new();
            while !content.is_empty() {
                if content.parse::<Option<Token![;]>>()?.is_some() {
                    continue;
                }
                let attempt = content.fork();
                match self.parse_marked_statements(&attempt) {
                    Ok(marked) => {
                        content.advance_to(&attempt);
                        statements.extend(marked);
                    }
                    Err(error) => {
                        self.diagnostics.add_syntax_error(error);
                        skip_to_boundary(content);
                    }
                }
            }
            Ok(Block { statements })
        })
    }

    /// Parses a statement with its marks, or statements in braces that share marks and open no scope.
    fn parse_marked_statements(&mut self, input: ParseStream) -> syn::Result<Vec<Statement>> {
        let mut attributes = Attribute::parse_outer(input)?;
        let versions = Versions::take_marks(&mut attributes)?;
        if let Some(attribute) = attributes.iter().find(|item| !item.path().is_ident("doc")) {
            let message = "a statement takes only `#[since]` and `#[until]`; put other attributes before the procedure";
            return Err(syn::Error::new_spanned(attribute, message));
        }
        let mut statements = match versions.mark_span.is_some() && input.peek(syn::token::Brace) {
            true => self.parse_block(input)?.statements,
            false => vec![self.parse_terminated_statement(input)?],
        };
        for statement in &mut statements {
            statement.versions = versions.intersect(statement.versions)?;
        }
        Ok(statements)
    }

    fn parse_terminated_statement(&mut self, input: ParseStream) -> syn::Result<Statement> {
        let statement = self.parse_statement(input)?;
        if (needs_semicolon(&statement.kind) || statement.propagation.is_some())
            && !input.is_empty()
        {
            input.parse::<Token![;]>()?;
        }
        Ok(statement)
    }

    fn parse_statement(&mut self, input: ParseStream) -> syn::Result<Statement> {
        let span = input.span();
        let kind = self.parse_statement_kind(input)?;
        let propagation = match kind {
            StatementKind::Local(_) | StatementKind::Let { .. } | StatementKind::Call { .. } => {
                input.parse::<Option<Token![?]>>()?.map(|token| token.span)
            }
            _ => None,
        };
        Ok(Statement {
            span,
            versions: Versions::default(),
            kind,
            propagation,
        })
    }

    fn parse_statement_kind(&mut self, input: ParseStream) -> syn::Result<StatementKind> {
        if input.peek(Ident) && input.peek2(Token![.]) {
            return self.parse_located_statement(input);
        }
        if input.peek(Lifetime) || input.peek(Token![while]) || input.peek(Token![loop]) {
            return self.parse_loop(input);
        }
        let expected_statement = input.error(
            "expected a statement; Rust code must be located: `name.{ ... }` or `name.(expression)`",
        );
        let Ok(keyword) = input.call(<Ident as syn::ext::IdentExt>::parse_any) else {
            return Err(expected_statement);
        };
        Ok(match keyword.to_string().as_str() {
            "let" => parse_let(input)?,
            "if" => self.parse_if(input)?,
            "match" => self.parse_match(input)?,
            "break" => StatementKind::Break(input.parse()?),
            "continue" => StatementKind::Continue(input.parse()?),
            "wait" => StatementKind::Wait {
                condition: parse_located(input)?,
                timeout: self.parse_timeout(input)?,
            },
            "sleep" => StatementKind::Sleep(parse_located(input)?),
            "yield" => StatementKind::Yield(input.parse()?),
            "within" => StatementKind::Within {
                duration: parse_located(input)?,
                body: self.parse_block(input)?,
                else_block: match take_keyword(input, "else") {
                    true => self.parse_block(input)?,
                    false => Block::default(),
                },
            },
            "scope" => StatementKind::Scope {
                condition: parse_located(input)?,
                body: self.parse_block(input)?,
                cleanup: take_keyword(input, "cleanup")
                    .then(|| parse_block_expression(input))
                    .transpose()?,
            },
            "par" => self.parse_par(input)?,
            "call" => StatementKind::Call {
                result: None,
                call: parse_call(input)?,
            },
            "spawn" => StatementKind::Spawn(parse_call(input)?),
            "emit" => StatementKind::Emit(parse_located(input)?),
            "assert" => parse_assert(input)?,
            "return" => {
                let has_value = input.peek(Ident) || !is_statement_end(input);
                StatementKind::Return(has_value.then(|| parse_located(input)).transpose()?)
            }
            "refuse" => StatementKind::Refuse(parse_located(input)?),
            "defer" => StatementKind::Defer(parse_located(input)?),
            _ => return Err(expected_statement),
        })
    }

    fn parse_located_statement(&mut self, input: ParseStream) -> syn::Result<StatementKind> {
        let value = parse_located(input)?;
        let is_optional = input.peek2(Token![->]) && input.parse::<Option<Token![?]>>()?.is_some();
        if !is_optional && !input.peek(Token![->]) {
            return Ok(StatementKind::Local(value));
        }
        input.parse::<Token![->]>()?;
        let receiver: Ident = input.parse()?;
        input.parse::<Token![.]>()?;
        let mut variable = parse_variable(input)?;
        if input.parse::<Option<Token![:]>>()?.is_none() {
            let message = format!("a message needs a type: write `-> {receiver}.variable: Type`");
            return Err(syn::Error::new(receiver.span(), message));
        }
        let is_join = !input.peek2(Token![::]) && take_keyword(input, "join");
        variable.ty = Some(input.parse()?);
        if is_join || peek_keyword(input, "until") {
            let mut gather = Gather {
                value,
                is_optional,
                receiver,
                variable,
                is_join,
                thresholds: Vec::new(),
                timeout: None,
            };
            parse_thresholds(input, &mut gather)?;
            return Ok(StatementKind::Gather(gather));
        }
        Ok(StatementKind::Send(Send {
            value,
            is_optional,
            receiver,
            variable,
            guard: parse_clause(input, "when")?,
            timeout: self.parse_timeout(input)?,
        }))
    }

    fn parse_timeout(&mut self, input: ParseStream) -> syn::Result<Option<Timeout>> {
        let span = input.span();
        let Some(duration) = parse_clause(input, "timeout")? else {
            return Ok(None);
        };
        expect_keyword(input, "else")?;
        Ok(Some(Timeout {
            span,
            duration,
            block: self.parse_block(input)?,
        }))
    }

    /// Parses what follows `if`.
    fn parse_if(&mut self, input: ParseStream) -> syn::Result<StatementKind> {
        let (pattern, condition) = parse_condition(input)?;
        let then_block = self.parse_block(input)?;
        let else_block = if !take_keyword(input, "else") {
            Block::default()
        } else if input.peek(Token![if]) {
            if self.else_if_depth == MAX_NESTING_DEPTH {
                return Err(input.error(format!(
                    "`else if` is nested more than {MAX_NESTING_DEPTH} deep; use `match`"
                )));
            }
            self.else_if_depth += 1;
            let statement = self.parse_statement(input);
            self.else_if_depth -= 1;
            Block {
                statements: vec![statement?],
            }
        } else {
            self.parse_block(input)?
        };
        Ok(StatementKind::If {
            pattern,
            condition,
            then_block,
            else_block,
        })
    }

    fn parse_match(&mut self, input: ParseStream) -> syn::Result<StatementKind> {
        let value = parse_located(input)?;
        let arms = parse_group(input, Delimiter::Brace, |content| {
            let mut arms = vec![self.parse_match_arm(content)?];
            while !content.is_empty() {
                arms.push(self.parse_match_arm(content)?);
            }
            Ok(arms)
        })?;
        Ok(StatementKind::Match { value, arms })
    }

    fn parse_match_arm(&mut self, input: ParseStream) -> syn::Result<MatchArm> {
        let pattern = Pat::parse_multi_with_leading_vert(input)?;
        let guard = take_keyword(input, "if")
            .then(|| input.parse())
            .transpose()?;
        input.parse::<Token![=>]>()?;
        let body = if input.peek(syn::token::Brace) {
            self.parse_block(input)?
        } else if ["break", "continue", "return", "refuse", "defer"]
            .iter()
            .any(|keyword| peek_keyword(input, keyword))
        {
            Block {
                statements: vec![self.parse_statement(input)?],
            }
        } else {
            return Err(input.error("expected the statements of the arm in braces"));
        };
        input.parse::<Option<Token![,]>>()?;
        Ok(MatchArm {
            pattern,
            guard,
            body,
        })
    }

    fn parse_loop(&mut self, input: ParseStream) -> syn::Result<StatementKind> {
        let label: Option<Lifetime> = input.parse()?;
        if label.is_some() {
            input.parse::<Token![:]>()?;
        }
        if take_keyword(input, "loop") {
            let body = self.parse_block(input)?;
            return Ok(StatementKind::Loop { label, body });
        }
        input.parse::<Token![while]>()?;
        let (pattern, condition) = parse_condition(input)?;
        Ok(StatementKind::While {
            label,
            pattern,
            condition,
            body: self.parse_block(input)?,
        })
    }

    fn parse_par(&mut self, input: ParseStream) -> syn::Result<StatementKind> {
        let span = input.span();
        let mut blocks = vec![self.parse_block(input)?];
        while take_keyword(input, "and") {
            blocks.push(self.parse_block(input)?);
        }
        if blocks.len() == 1 {
            return Err(syn::Error::new(
                span,
                "expected `and` and a second block after this one",
            ));
        }
        Ok(StatementKind::Par(blocks))
    }
}

fn is_statement_end(input: ParseStream) -> bool {
    input.is_empty() || input.peek(Token![;]) || input.peek(Token![,])
}

/// As in Rust, a statement that ends in a block needs no semicolon.
fn needs_semicolon(kind: &StatementKind) -> bool {
    match kind {
        StatementKind::Local(code) => !matches!(code.expression, Expr::Block(_)),
        StatementKind::Send(Send { timeout, .. }) | StatementKind::Wait { timeout, .. } => {
            timeout.is_none()
        }
        StatementKind::If { .. }
        | StatementKind::Match { .. }
        | StatementKind::While { .. }
        | StatementKind::Loop { .. }
        | StatementKind::Within { .. }
        | StatementKind::Scope { .. }
        | StatementKind::Par(_) => false,
        _ => true,
    }
}

fn parse_condition(input: ParseStream) -> syn::Result<(Option<Pat>, Located)> {
    let mut pattern = None;
    if take_keyword(input, "let") {
        pattern = Some(Pat::parse_multi_with_leading_vert(input)?);
        input.parse::<Token![=]>()?;
    }
    Ok((pattern, parse_located(input)?))
}

fn parse_let(input: ParseStream) -> syn::Result<StatementKind> {
    let mut variable = parse_variable(input)?;
    variable.ty = parse_annotation(input)?;
    input.parse::<Token![=]>()?;
    Ok(if take_keyword(input, "call") {
        StatementKind::Call {
            result: Some(variable),
            call: parse_call(input)?,
        }
    } else if take_keyword(input, "choose") {
        let options = parse_located(input)?;
        StatementKind::Choose { variable, options }
    } else {
        let value = parse_located(input)?;
        StatementKind::Let { variable, value }
    })
}

fn parse_assert(input: ParseStream) -> syn::Result<StatementKind> {
    let name = parse_location(input)?;
    parse_group(input, Delimiter::Parenthesis, |content| {
        let expression = content.parse()?;
        if !content.is_empty() {
            content.parse::<Token![,]>()?;
        }
        Ok(StatementKind::Assert {
            condition: Located { name, expression },
            message: parse_list(content, Expr::parse)?,
        })
    })
}

fn parse_arguments(input: ParseStream) -> syn::Result<Vec<Expr>> {
    if !input.peek(syn::token::Paren) {
        return Ok(Vec::new());
    }
    parse_group(input, Delimiter::Parenthesis, |content| {
        parse_list(content, Expr::parse)
    })
}

fn parse_call(input: ParseStream) -> syn::Result<Call> {
    let path = Path::parse_mod_style(input)?;
    let arguments = parse_arguments(input)?;
    expect_keyword(input, "at")?;
    let name = input.parse()?;
    let mut participants = vec![CallParticipant { name, arguments }];
    if take_keyword(input, "with") {
        loop {
            participants.push(CallParticipant {
                name: input.parse()?,
                arguments: parse_arguments(input)?,
            });
            if input.parse::<Option<Token![,]>>()?.is_none() {
                break;
            }
        }
    }
    Ok(Call {
        path,
        participants,
        key: parse_clause(input, "key")?,
    })
}

fn parse_thresholds(input: ParseStream, gather: &mut Gather) -> syn::Result<()> {
    expect_keyword(input, "until")?;
    loop {
        let span = input.span();
        match parse_clause(input, "timeout")? {
            Some(_) if gather.timeout.is_some() => {
                return Err(syn::Error::new(span, "a gather has one `timeout`"));
            }
            Some(duration) => gather.timeout = Some(duration),
            None => gather.thresholds.push(parse_threshold(input)?),
        }
        if !take_keyword(input, "or") {
            return Ok(());
        }
    }
}

fn parse_threshold(input: ParseStream) -> syn::Result<Threshold> {
    let span = input.span();
    if input.peek(syn::token::Paren) {
        let predicate = parse_group(input, Delimiter::Parenthesis, |content| content.parse())?;
        return Ok(Threshold {
            span,
            quorum: Quorum::Predicate(predicate),
            pattern: None,
        });
    }
    if take_keyword(input, "count") {
        return parse_group(input, Delimiter::Parenthesis, |content| {
            let quorum = Quorum::Count(content.parse()?);
            let pattern = match content.parse::<Option<Token![,]>>()? {
                Some(_) => Some(Pat::parse_multi_with_leading_vert(content)?),
                None => None,
            };
            Ok(Threshold {
                span,
                quorum,
                pattern,
            })
        });
    }
    let keywords = [
        ("all", Quorum::All),
        ("majority", Quorum::Majority),
        ("any", Quorum::Any),
    ];
    let (_, quorum) = keywords
        .into_iter()
        .find(|(keyword, _)| take_keyword(input, keyword))
        .ok_or_else(|| {
            input.error("expected `all`, `majority`, `any`, `count`, `timeout` or `(predicate)`")
        })?;
    let pattern = input.peek(syn::token::Paren).then(|| {
        parse_group(
            input,
            Delimiter::Parenthesis,
            Pat::parse_multi_with_leading_vert,
        )
    });
    Ok(Threshold {
        span,
        quorum,
        pattern: pattern.transpose()?,
    })
}
