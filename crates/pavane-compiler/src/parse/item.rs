//! Items: the protocol, roles, node kinds and procedure headers.

use super::{
    BlockKind, Parser, expect_keyword, parse_annotation, parse_clause, parse_group, parse_list,
    parse_variable, peek_keyword, skip_to_boundary, take_keyword,
};
use crate::ast::{
    Binding, Block, Cardinality, Choreography, Field, FieldKind, HostedRole, NodeKind, Parameter,
    Participant, Procedure, Role, Trigger, Versions,
};
use proc_macro2::{Delimiter, TokenStream};
use syn::parse::ParseStream;
use syn::{Attribute, Expr, Ident, Path, Token, Type};

impl Parser<'_> {
    pub(super) fn parse_items(
        &mut self,
        input: ParseStream,
        block: BlockKind,
    ) -> syn::Result<Choreography> {
        let mut attributes = Attribute::parse_outer(input)?;
        let version = crate::versions::take_declared_version(&mut attributes)?;
        reject_marks(&mut attributes)?;
        if !take_keyword(input, "protocol") {
            return Err(input.error("a choreography starts with `protocol Name;`"));
        }
        let mut choreography = Choreography {
            attributes,
            name: input.parse()?,
            version,
            used_protocols: Vec::new(),
            used_roles: Vec::new(),
            request_module: None,
            roles: Vec::new(),
            nodes: Vec::new(),
            procedures: Vec::new(),
        };
        input.parse::<Token![;]>()?;
        while !input.is_empty() {
            let start = input.cursor();
            let attempt = input.fork();
            let result = match block {
                BlockKind::Choreography => self.parse_item(&attempt, &mut choreography),
                BlockKind::Requests => {
                    parse_request(&attempt).map(|request| choreography.procedures.push(request))
                }
            };
            match result {
                Ok(()) => syn::parse::discouraged::Speculative::advance_to(input, &attempt),
                Err(error) => {
                    self.diagnostics.add_syntax_error(error);
                    skip_to_boundary(input);
                }
            }
            debug_assert!(input.cursor() != start);
        }
        Ok(choreography)
    }

    fn parse_item(&mut self, input: ParseStream, output: &mut Choreography) -> syn::Result<()> {
        let mut attributes = Attribute::parse_outer(input)?;
        if take_keyword(input, "use") {
            crate::check::reject_attributes(&attributes, "a `use` item", self.diagnostics);
            if take_keyword(input, "requests") {
                let path = Path::parse_mod_style(input)?;
                if let Some(earlier) = output.request_module.replace(path) {
                    return Err(syn::Error::new_spanned(
                        earlier,
                        "`use requests` is given twice",
                    ));
                }
                return input.parse::<Token![;]>().map(drop);
            }
            let paths = if take_keyword(input, "protocol") {
                &mut output.used_protocols
            } else if take_keyword(input, "role") {
                &mut output.used_roles
            } else {
                return Err(input.error(
                    "expected `use protocol path;`, `use role path;` or `use requests path;`",
                ));
            };
            paths.push(Path::parse_mod_style(input)?);
            input.parse::<Token![;]>()?;
        } else if take_keyword(input, "role") {
            reject_marks(&mut attributes)?;
            output.roles.push(self.parse_role(input, attributes)?);
        } else if take_keyword(input, "node") {
            reject_marks(&mut attributes)?;
            output.nodes.push(parse_node_kind(input, attributes)?);
        } else if ["durable", "on", "procedure"]
            .iter()
            .any(|keyword| peek_keyword(input, keyword))
        {
            let procedure = self.parse_procedure(input, attributes)?;
            output.procedures.push(procedure);
        } else {
            return Err(input.error(
                "expected `role`, `node`, `use`, `on` or `procedure`; \
                 Rust items belong outside `choreography!`",
            ));
        }
        Ok(())
    }

    fn parse_role(&mut self, input: ParseStream, attributes: Vec<Attribute>) -> syn::Result<Role> {
        let name = input.parse()?;
        let cardinality = if input.peek(syn::token::Bracket) {
            parse_group(input, Delimiter::Bracket, |content| {
                if content.is_empty() {
                    Ok(Cardinality::Family)
                } else {
                    expect_keyword(content, "ordered").map(|()| Cardinality::Ordered)
                }
            })?
        } else {
            Cardinality::Single
        };
        // The role is kept after an error in a field, so that its uses are not reported too.
        let mut fields = Vec::new();
        parse_group(input, Delimiter::Brace, |content| {
            let result = parse_list(content, |content| {
                parse_field(content).map(|field| fields.push(field))
            });
            if let Err(error) = result {
                self.diagnostics.add_syntax_error(error);
            }
            content.parse::<TokenStream>()
        })?;
        Ok(Role {
            attributes,
            name,
            cardinality,
            fields,
        })
    }

    fn parse_procedure(
        &mut self,
        input: ParseStream,
        mut attributes: Vec<Attribute>,
    ) -> syn::Result<Procedure> {
        let versions = Versions::take_marks(&mut attributes)?;
        let is_durable = take_keyword(input, "durable");
        let keyword = parse_trigger_keyword(input)?;
        let name: Ident = input.parse()?;
        let parameters = parse_parameters(input)?;
        let result = parse_result(input)?;
        expect_keyword(input, "at")?;
        let mut participants = vec![Participant {
            binding: parse_binding(input)?,
            parameters,
        }];
        if take_keyword(input, "with") {
            loop {
                participants.push(Participant {
                    binding: parse_binding(input)?,
                    parameters: parse_parameters(input)?,
                });
                if input.parse::<Option<Token![,]>>()?.is_none() {
                    break;
                }
            }
        }
        let mut clauses = HeaderClauses::parse_all(input)?;
        Ok(Procedure {
            attributes,
            versions,
            is_upgrade: keyword == "upgrade",
            is_durable,
            trigger: clauses.take_trigger(keyword, &name)?,
            name,
            result,
            participants,
            guard: clauses.guard,
            limit: clauses.limit,
            body: self.parse_block(input)?,
        })
    }
}

fn parse_result(input: ParseStream) -> syn::Result<Option<Type>> {
    (input.parse::<Option<Token![->]>>()?)
        .map(|_| input.parse())
        .transpose()
}

/// Parses `request name(parameters) -> Result;` of a `requests!` block. It has no role and no body.
fn parse_request(input: ParseStream) -> syn::Result<Procedure> {
    let attributes = Attribute::parse_outer(input)?;
    expect_keyword(input, "request")?;
    let name: Ident = input.parse()?;
    let (parameters, result) = (parse_parameters(input)?, parse_result(input)?);
    input.parse::<Token![;]>()?;
    let binding = Binding {
        name: name.clone(),
        role: name.clone().into(),
        is_group: false,
    };
    Ok(Procedure {
        attributes,
        versions: Versions::default(),
        is_upgrade: false,
        is_durable: false,
        trigger: Trigger::Request,
        name,
        result,
        participants: vec![Participant {
            binding,
            parameters,
        }],
        guard: None,
        limit: None,
        body: Block::default(),
    })
}

fn parse_trigger_keyword(input: ParseStream) -> syn::Result<&'static str> {
    if take_keyword(input, "procedure") {
        return Ok("procedure");
    }
    expect_keyword(input, "on")?;
    ["request", "start", "upgrade", "condition", "timer"]
        .into_iter()
        .find(|keyword| take_keyword(input, keyword))
        .ok_or_else(|| {
            input.error("expected `request`, `start`, `upgrade`, `condition` or `timer`")
        })
}

/// The clauses between the names of a header and the body, in any order.
#[derive(Default)]
struct HeaderClauses {
    guard: Option<Expr>,
    limit: Option<Expr>,
    interval: Option<Expr>,
    period: Option<Expr>,
    field: Option<Expr>,
}

impl HeaderClauses {
    fn parse_all(input: ParseStream) -> syn::Result<Self> {
        let mut clauses = Self::default();
        while !input.peek(syn::token::Brace) {
            let span = input.span();
            let (slot, expression) = if let Some(guard) = parse_clause(input, "when")? {
                (&mut clauses.guard, guard)
            } else if let Some(limit) = parse_clause(input, "limit")? {
                (&mut clauses.limit, limit)
            } else if let Some(interval) = parse_clause(input, "interval")? {
                (&mut clauses.interval, interval)
            } else if let Some(period) = parse_clause(input, "every")? {
                (&mut clauses.period, period)
            } else if take_keyword(input, "from") {
                (&mut clauses.field, Expr::parse_without_eager_brace(input)?)
            } else {
                return Err(
                    input.error("expected `when`, `limit`, `interval`, `every`, `from` or `{`")
                );
            };
            if slot.replace(expression).is_some() {
                return Err(syn::Error::new(span, "this clause is given twice"));
            }
        }
        Ok(clauses)
    }

    fn take_trigger(&mut self, keyword: &str, name: &Ident) -> syn::Result<Trigger> {
        let trigger = match keyword {
            "request" => Trigger::Request,
            "start" | "upgrade" => Trigger::Start,
            "procedure" => Trigger::Call,
            "condition" => Trigger::Condition {
                interval: self.interval.take(),
            },
            _ => match (self.period.take(), self.field.take()) {
                (Some(period), None) => Trigger::Periodic { period },
                (None, Some(field)) => Trigger::Timer { field },
                _ => {
                    let message = "`on timer` needs either `every (duration)` or `from self.field`";
                    return Err(syn::Error::new(name.span(), message));
                }
            },
        };
        let unused_clauses = [
            (&self.interval, "`interval` applies only to `on condition`"),
            (&self.period, "`every` applies only to `on timer`"),
            (&self.field, "`from` applies only to `on timer`"),
        ];
        for (clause, message) in unused_clauses {
            if let Some(expression) = clause {
                return Err(syn::Error::new_spanned(expression, message));
            }
        }
        Ok(trigger)
    }
}

fn reject_marks(attributes: &mut Vec<Attribute>) -> syn::Result<()> {
    let message =
        "only a procedure, a statement or a `durable` field takes `#[since]` and `#[until]`";
    let span = Versions::take_marks(attributes)?.mark_span;
    span.map_or(Ok(()), |span| Err(syn::Error::new(span, message)))
}

fn parse_field(input: ParseStream) -> syn::Result<Field> {
    let mut attributes = Attribute::parse_outer(input)?;
    let keywords = [
        ("durable", FieldKind::Durable),
        ("parameter", FieldKind::Parameter),
        ("include", FieldKind::Include),
    ];
    let kind = keywords
        .into_iter()
        .find(|(keyword, _)| !input.peek2(Token![:]) && take_keyword(input, keyword))
        .map_or(FieldKind::Volatile, |(_, kind)| kind);
    if kind != FieldKind::Durable {
        reject_marks(&mut attributes)?;
    }
    let versions = Versions::take_marks(&mut attributes)?;
    let name = input.parse()?;
    input.parse::<Token![:]>()?;
    let ty = input.parse()?;
    let initializer = match input.parse::<Option<Token![=]>>()? {
        Some(_) => Some(input.parse()?),
        None => None,
    };
    Ok(Field {
        attributes,
        versions,
        kind,
        name,
        ty,
        initializer,
    })
}

fn parse_node_kind(input: ParseStream, attributes: Vec<Attribute>) -> syn::Result<NodeKind> {
    let name = input.parse()?;
    let roles = parse_group(input, Delimiter::Brace, |content| {
        parse_list(content, |content| {
            Ok(HostedRole {
                is_replicated: take_keyword(content, "replicated"),
                role: Path::parse_mod_style(content)?,
            })
        })
    })?;
    Ok(NodeKind {
        attributes,
        name,
        roles,
    })
}

fn parse_binding(input: ParseStream) -> syn::Result<Binding> {
    let name = input.parse()?;
    input.parse::<Token![:]>()?;
    let is_group = input.peek(syn::token::Bracket);
    let role = match is_group {
        true => parse_group(input, Delimiter::Bracket, Path::parse_mod_style)?,
        false => Path::parse_mod_style(input)?,
    };
    Ok(Binding {
        name,
        role,
        is_group,
    })
}

/// Parses a parenthesized parameter list if one comes next.
fn parse_parameters(input: ParseStream) -> syn::Result<Vec<Parameter>> {
    if !input.peek(syn::token::Paren) {
        return Ok(Vec::new());
    }
    parse_group(input, Delimiter::Parenthesis, |content| {
        parse_list(content, |content| {
            let attributes = Attribute::parse_outer(content)?;
            if !content.peek(Ident) && !content.peek(Token![mut]) {
                return Err(content.error("expected the name of a parameter"));
            }
            let mut variable = parse_variable(content)?;
            variable.ty = parse_annotation(content)?;
            if variable.name.is_none() || variable.ty.is_none() {
                return Err(content.error("a parameter is written `name: Type`"));
            }
            Ok(Parameter {
                attributes,
                variable,
            })
        })
    })
}
