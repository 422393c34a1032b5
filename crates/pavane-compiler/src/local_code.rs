//! Finds the free identifiers of Rust code, with Rust's scoping rules.

use proc_macro2::{Span, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::parse::{ParseStream, Parser};
use syn::punctuated::Punctuated;
use syn::spanned::Spanned;
use syn::visit_mut::{self, VisitMut};
use syn::{Expr, Ident, Lifetime, Pat, Token};

/// How certain it is that a free identifier refers to a variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    Value,
    /// It is called, so it is probably a function.
    Callee,
    /// It occurs in a format string, or in a macro whose syntax is unknown.
    Opaque,
}

/// What a piece of code refers to outside itself.
#[derive(Default)]
pub(crate) struct Analysis {
    pub identifiers: Vec<(Ident, Usage)>,
    /// Each `return`, `?`, `break` and `continue` that would leave the code.
    pub escapes: Vec<(Span, &'static str)>,
    /// The variables that a `match`, `if let` or `matches!` binds and that nothing uses.
    pub unused_bindings: Vec<Ident>,
    /// The free identifiers that the code passes by value, which moves them unless they are `Copy`.
    pub moved: Vec<Ident>,
    /// The free identifiers on the left of an `=`.
    pub assigned: Vec<Ident>,
}

/// Analyzes `expression`, in which the variables of `pattern` are bound.
pub(crate) fn analyze_code(expression: &Expr, pattern: Option<&Pat>) -> Analysis {
    let mut visitor = Visitor::default();
    if let Some(pattern) = pattern {
        visitor.bind_pattern(pattern);
    }
    visitor.visit_scope(|visitor| visitor.visit_expr_mut(&mut expression.clone()));
    visitor.analysis
}

/// Replaces each free occurrence of `variables` with a dereference, so that code written for
/// values runs on references. Also returns the variables with an occurrence that it cannot replace;
/// those are left alone everywhere.
pub(crate) fn dereference_variables(expression: &Expr, variables: &[Ident]) -> (Expr, Vec<Ident>) {
    let analysis = analyze_code(expression, None);
    let is_opaque = |variable: &Ident| {
        let mut identifiers = analysis.identifiers.iter();
        identifiers.any(|(ident, usage)| ident == variable && *usage == Usage::Opaque)
    };
    let (opaque, dereferenced) = variables.iter().cloned().partition(is_opaque);
    let mut visitor = Visitor {
        dereferenced,
        ..Visitor::default()
    };
    let mut expression = expression.clone();
    visitor.visit_expr_mut(&mut expression);
    (expression, opaque)
}

/// Makes the free identifiers in `items` resolve to items. Generated code keeps local variables with
/// those identifiers in scope for longer than the choreography does.
pub(crate) fn resolve_as_items(expression: &Expr, items: Vec<(Ident, Usage)>) -> Expr {
    let mut expression = expression.clone();
    if !items.is_empty() {
        Visitor {
            items,
            ..Visitor::default()
        }
        .visit_expr_mut(&mut expression);
    }
    expression
}

/// Gives each `self` and `context` in `expression` the hygiene of `span`, with which generated code declares them.
/// In a `macro_rules!`, a procedure's name and its code may have different ones.
pub(crate) fn resolve_implicit_variables(mut expression: Expr, span: Span) -> Expr {
    struct Resolver(Span);
    impl Resolver {
        fn resolve_tokens(&mut self, tokens: TokenStream) -> TokenStream {
            let resolve_token = |mut token| {
                match &mut token {
                    TokenTree::Ident(ident) => self.visit_ident_mut(ident),
                    TokenTree::Group(group) => {
                        let (span, contents) = (group.span(), self.resolve_tokens(group.stream()));
                        *group = proc_macro2::Group::new(group.delimiter(), contents);
                        group.set_span(span);
                    }
                    _ => {}
                }
                token
            };
            tokens.into_iter().map(resolve_token).collect()
        }
    }
    impl VisitMut for Resolver {
        fn visit_ident_mut(&mut self, ident: &mut Ident) {
            if ident == "self" || ident == "context" {
                ident.set_span(ident.span().resolved_at(self.0));
            }
        }

        fn visit_macro_mut(&mut self, invocation: &mut syn::Macro) {
            invocation.tokens = self.resolve_tokens(invocation.tokens.clone());
        }

        fn visit_item_mut(&mut self, _: &mut syn::Item) {}
    }
    Resolver(span).visit_expr_mut(&mut expression);
    expression
}

/// Lists the free identifiers that `expression` always assigns, before any other use of them.
pub(crate) fn list_overwritten_variables(expression: &Expr) -> Vec<Ident> {
    let mut statements = match expression {
        Expr::Block(block) if block.label.is_none() => block.block.stmts.clone(),
        _ => vec![syn::Stmt::Expr(expression.clone(), None)],
    };
    let (mut visitor, mut overwritten) = (Visitor::default(), Vec::new());
    for statement in &mut statements {
        visitor.visit_stmt_mut(statement);
        if let syn::Stmt::Expr(Expr::Assign(assignment), _) = statement
            && let Some(ident) = visitor.find_free_ident(&assignment.left)
        {
            let identifiers = visitor.analysis.identifiers.iter();
            let use_count = identifiers.filter(|(used, _)| *used == ident).count();
            overwritten.extend((use_count == 1).then_some(ident));
        }
    }
    overwritten
}

/// Returns whether a method with this name takes its receiver by value, by the conventions of Rust.
fn is_consuming_method(name: &str) -> bool {
    let first_word = name.split('_').next();
    matches!(first_word, Some("into" | "unwrap" | "expect")) || name == "try_into"
}

/// Lists the operands that `expression` takes by value.
fn list_value_operands(expression: &Expr) -> Vec<&Expr> {
    match expression {
        Expr::Array(array) => array.elems.iter().collect(),
        Expr::Assign(assignment) => vec![&assignment.right],
        Expr::Call(call) => call.args.iter().collect(),
        Expr::ForLoop(repetition) => vec![&repetition.expr],
        Expr::MethodCall(call) => {
            let receiver = is_consuming_method(&call.method.to_string()).then_some(&*call.receiver);
            call.args.iter().chain(receiver).collect()
        }
        Expr::Struct(literal) => literal.fields.iter().map(|field| &field.expr).collect(),
        Expr::Tuple(tuple) => tuple.elems.iter().collect(),
        _ => Vec::new(),
    }
}

/// Lists the identifiers of `pattern` that are constants or else variables, each with whether it
/// is mutable.
fn list_pattern_idents(pattern: &Pat, is_constant: bool) -> Vec<(Ident, bool)> {
    struct Idents(Vec<(Ident, bool)>);
    impl VisitMut for Idents {
        fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
            if self.0.iter().all(|(ident, _)| *ident != pattern.ident) {
                let is_mutable = pattern.mutability.is_some();
                self.0.push((pattern.ident.clone(), is_mutable));
            }
            visit_mut::visit_pat_ident_mut(self, pattern);
        }

        fn visit_expr_mut(&mut self, _: &mut Expr) {}
    }
    let mut idents = Idents(Vec::new());
    idents.visit_pat_mut(&mut pattern.clone());
    // Only name resolution can tell a variable from a constant or a unit variant.
    idents
        .0
        .retain(|(ident, _)| ident.to_string().starts_with(char::is_uppercase) == is_constant);
    idents.0
}

/// Lists the variables that `pattern` binds, each with whether it is mutable.
pub(crate) fn list_bindings(pattern: &Pat) -> Vec<(Ident, bool)> {
    list_pattern_idents(pattern, false)
}

/// Lists the constants and unit variants that `pattern` names by one identifier.
pub(crate) fn list_constants(pattern: &Pat) -> impl Iterator<Item = Ident> {
    list_pattern_idents(pattern, true)
        .into_iter()
        .map(|(ident, _)| ident)
}

#[derive(Default)]
struct Visitor {
    analysis: Analysis,
    dereferenced: Vec<Ident>,
    items: Vec<(Ident, Usage)>,
    bound: Vec<Ident>,
    /// The indices in `bound` of the variables of refutable patterns that nothing has used yet.
    unused_indices: Vec<usize>,
    labels: Vec<Lifetime>,
    loop_depth: usize,
    closure_depth: usize,
}

impl Visitor {
    fn bind_pattern(&mut self, pattern: &Pat) {
        let bindings = list_bindings(pattern).into_iter();
        self.bound.extend(bindings.map(|(ident, _)| ident));
    }

    fn bind_refutable_pattern(&mut self, pattern: &Pat) {
        let start = self.bound.len();
        self.bind_pattern(pattern);
        let is_named = |&index: &usize| !self.bound[index].to_string().starts_with('_');
        self.unused_indices
            .extend((start..self.bound.len()).filter(is_named));
    }

    fn visit_scope(&mut self, visit: impl FnOnce(&mut Self)) {
        let (bound_count, label_count) = (self.bound.len(), self.labels.len());
        visit(self);
        while let Some(index) = self.unused_indices.pop_if(|index| *index >= bound_count) {
            self.analysis
                .unused_bindings
                .push(self.bound[index].clone());
        }
        self.bound.truncate(bound_count);
        self.labels.truncate(label_count);
    }

    fn visit_loop_body(&mut self, label: &Option<syn::Label>, body: &mut syn::Block) {
        self.labels
            .extend(label.iter().map(|label| label.name.clone()));
        self.loop_depth += 1;
        self.visit_block_mut(body);
        self.loop_depth -= 1;
    }

    /// Returns whether `ident` is free.
    fn add_identifier(&mut self, ident: &Ident, usage: Usage) -> bool {
        let index = self.bound.iter().rposition(|bound| bound == ident);
        self.unused_indices.retain(|&unused| Some(unused) != index);
        let is_free = index.is_none();
        if is_free {
            self.analysis.identifiers.push((ident.clone(), usage));
        }
        is_free
    }

    /// Returns the identifier that is the whole of `expression`, if it is free.
    fn find_free_ident(&self, expression: &Expr) -> Option<Ident> {
        let Expr::Path(path) = expression else {
            return None;
        };
        let ident = path.path.get_ident()?;
        (!self.bound.contains(ident)).then(|| ident.clone())
    }

    /// Like [`Self::add_identifier`], if `path` is one identifier. Returns it if it is free.
    fn add_path(&mut self, path: &mut syn::ExprPath, usage: Usage) -> Option<Ident> {
        let ident = path
            .path
            .get_ident()
            .filter(|_| path.qself.is_none())?
            .clone();
        self.add_identifier(&ident, usage).then_some(())?;
        if self.items.contains(&(ident.clone(), usage)) {
            // This hygiene hides the user's local variables, but no item.
            path.path.segments[0]
                .ident
                .set_span(Span::mixed_site().located_at(ident.span()));
        }
        Some(ident)
    }

    fn add_escape(&mut self, span: Span, keyword: &'static str) {
        if self.closure_depth == 0 {
            self.analysis.escapes.push((span, keyword));
        }
    }

    fn check_jump(&mut self, label: &Option<Lifetime>, span: Span, keyword: &'static str) {
        let is_local = match label {
            Some(label) => self.labels.contains(label),
            None => self.loop_depth > 0,
        };
        if !is_local {
            self.add_escape(span, keyword);
        }
    }

    fn scan_tokens(&mut self, tokens: TokenStream) {
        let mut follows_dot = false;
        let mut is_range = false;
        for token in tokens {
            match &token {
                TokenTree::Ident(ident) if !follows_dot => {
                    self.add_identifier(ident, Usage::Opaque);
                }
                TokenTree::Group(group) => self.scan_tokens(group.stream()),
                TokenTree::Literal(literal) => {
                    if let syn::Lit::Str(text) = syn::Lit::new(literal.clone()) {
                        self.scan_format_string(&text);
                    }
                }
                _ => {}
            }
            let is_dot = matches!(&token, TokenTree::Punct(mark) if mark.as_char() == '.');
            (follows_dot, is_range) = (is_dot && !is_range, is_dot);
        }
    }

    /// Finds `{name}`, `{name:...}` and `{:name$}`.
    fn scan_format_string(&mut self, literal: &syn::LitStr) {
        let text = literal.value().replace("{{", "");
        for argument in text.split('{').skip(1) {
            let argument = argument.split('}').next().unwrap_or_default();
            let (name, format) = argument.split_once(':').unwrap_or((argument, ""));
            let widths = format.split_inclusive('$').filter_map(|piece| {
                let is_separator =
                    |character: char| !character.is_alphanumeric() && character != '_';
                piece.strip_suffix('$')?.rsplit(is_separator).next()
            });
            for word in std::iter::once(name.trim_end()).chain(widths) {
                let is_word = word
                    .chars()
                    .all(|character| character.is_alphanumeric() || character == '_');
                let starts_with_letter =
                    word.starts_with(|character: char| !character.is_numeric());
                if is_word
                    && starts_with_letter
                    && let Some(mut ident) = (word == "self")
                        .then(|| Ident::new(word, literal.span()))
                        .or_else(|| syn::parse_str::<Ident>(word).ok())
                {
                    ident.set_span(literal.span());
                    self.add_identifier(&ident, Usage::Opaque);
                }
            }
        }
    }

    /// Visits `matches!(value, pattern if guard)`, and returns its new tokens.
    fn visit_matches(&mut self, tokens: TokenStream) -> syn::Result<TokenStream> {
        let parse_arguments = |input: ParseStream| {
            let value: Expr = input.parse()?;
            input.parse::<Token![,]>()?;
            let pattern = Pat::parse_multi_with_leading_vert(input)?;
            let keyword = input.parse::<Option<Token![if]>>()?;
            let guard = keyword.map(|_| input.parse::<Expr>()).transpose()?;
            input.parse::<Option<Token![,]>>()?;
            Ok((value, pattern, keyword, guard))
        };
        let (mut value, pattern, keyword, mut guard) = parse_arguments.parse2(tokens)?;
        self.visit_expr_mut(&mut value);
        self.visit_scope(|visitor| {
            visitor.bind_refutable_pattern(&pattern);
            guard
                .iter_mut()
                .for_each(|guard| visitor.visit_expr_mut(guard));
        });
        Ok(quote!(#value, #pattern #keyword #guard))
    }

    /// Finds the escapes of `vec![value; count]`. Its identifiers come from [`Self::scan_tokens`], since
    /// they decide which variables a stored frame holds.
    fn find_repetition_escapes(&mut self, tokens: &TokenStream) {
        if let Ok(mut repetition) = syn::parse2(quote!([#tokens])) {
            let mut visitor = Self {
                labels: self.labels.clone(),
                loop_depth: self.loop_depth,
                closure_depth: self.closure_depth,
                ..Self::default()
            };
            visitor.visit_expr_repeat_mut(&mut repetition);
            self.analysis.escapes.append(&mut visitor.analysis.escapes);
        }
    }

    /// Visits the arguments of a macro that takes expressions, and returns their new tokens.
    fn visit_arguments(&mut self, tokens: TokenStream) -> syn::Result<TokenStream> {
        let mut arguments = Punctuated::<Expr, Token![,]>::parse_terminated.parse2(tokens)?;
        for argument in &mut arguments {
            match argument {
                Expr::Lit(syn::ExprLit {
                    lit: syn::Lit::Str(text),
                    ..
                }) => self.scan_format_string(text),
                // `name = value` is a named format argument.
                Expr::Assign(assignment) => self.visit_expr_mut(&mut assignment.right),
                _ => self.visit_expr_mut(argument),
            }
        }
        Ok(arguments.into_token_stream())
    }
}

/// The standard macros whose arguments are expressions.
const EXPRESSION_MACROS: [&str; 19] = [
    "assert",
    "assert_eq",
    "assert_ne",
    "dbg",
    "debug_assert",
    "debug_assert_eq",
    "debug_assert_ne",
    "eprint",
    "eprintln",
    "format",
    "format_args",
    "panic",
    "print",
    "println",
    "unimplemented",
    "unreachable",
    "vec",
    "write",
    "writeln",
];

impl VisitMut for Visitor {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        for operand in list_value_operands(expression) {
            self.analysis.moved.extend(self.find_free_ident(operand));
        }
        if let Expr::Assign(assignment) = expression {
            (self.analysis.assigned).extend(self.find_free_ident(&assignment.left));
        }
        match expression {
            Expr::Path(path) => {
                if let Some(ident) = self.add_path(path, Usage::Value)
                    && self.dereferenced.contains(&ident)
                {
                    let span = Span::call_site().located_at(ident.span());
                    *expression = syn::parse_quote_spanned!(span=> (*#ident));
                }
            }
            Expr::Call(call) => {
                match &mut *call.func {
                    Expr::Path(path) => _ = self.add_path(path, Usage::Callee),
                    _ => self.visit_expr_mut(&mut call.func),
                }
                call.args
                    .iter_mut()
                    .for_each(|argument| self.visit_expr_mut(argument));
            }
            Expr::Let(binding) => {
                self.visit_expr_mut(&mut binding.expr);
                self.bind_refutable_pattern(&binding.pat);
            }
            Expr::If(branch) => {
                self.visit_scope(|visitor| {
                    visitor.visit_expr_mut(&mut branch.cond);
                    visitor.visit_block_mut(&mut branch.then_branch);
                });
                if let Some((_, alternative)) = &mut branch.else_branch {
                    self.visit_expr_mut(alternative);
                }
            }
            Expr::While(repetition) => self.visit_scope(|visitor| {
                visitor.visit_expr_mut(&mut repetition.cond);
                visitor.visit_loop_body(&repetition.label, &mut repetition.body);
            }),
            Expr::ForLoop(repetition) => self.visit_scope(|visitor| {
                visitor.visit_expr_mut(&mut repetition.expr);
                visitor.bind_pattern(&repetition.pat);
                visitor.visit_loop_body(&repetition.label, &mut repetition.body);
            }),
            Expr::Loop(repetition) => self.visit_scope(|visitor| {
                visitor.visit_loop_body(&repetition.label, &mut repetition.body);
            }),
            Expr::Block(block) => self.visit_scope(|visitor| {
                let labels = block.label.iter().map(|label| label.name.clone());
                visitor.labels.extend(labels);
                visitor.visit_block_mut(&mut block.block);
            }),
            Expr::Closure(closure) => self.visit_scope(|visitor| {
                closure
                    .inputs
                    .iter()
                    .for_each(|input| visitor.bind_pattern(input));
                visitor.closure_depth += 1;
                visitor.visit_expr_mut(&mut closure.body);
                visitor.closure_depth -= 1;
            }),
            _ => {
                match expression {
                    Expr::Return(jump) => self.add_escape(jump.return_token.span, "return"),
                    Expr::Try(attempt) => self.add_escape(attempt.question_token.span(), "?"),
                    Expr::Break(jump) => {
                        self.check_jump(&jump.label, jump.break_token.span, "break")
                    }
                    Expr::Continue(jump) => {
                        self.check_jump(&jump.label, jump.continue_token.span, "continue");
                    }
                    _ => {}
                }
                visit_mut::visit_expr_mut(self, expression);
            }
        }
    }

    fn visit_field_value_mut(&mut self, field: &mut syn::FieldValue) {
        self.visit_expr_mut(&mut field.expr);
        if !matches!(field.expr, Expr::Path(_)) {
            field.colon_token.get_or_insert_default();
        }
    }

    fn visit_block_mut(&mut self, block: &mut syn::Block) {
        self.visit_scope(|visitor| visit_mut::visit_block_mut(visitor, block));
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        if let Some(initializer) = &mut local.init {
            (self.analysis.moved).extend(self.find_free_ident(&initializer.expr));
            self.visit_local_init_mut(initializer);
        }
        self.bind_pattern(&local.pat);
    }

    fn visit_arm_mut(&mut self, arm: &mut syn::Arm) {
        self.visit_scope(|visitor| {
            visitor.bind_refutable_pattern(&arm.pat);
            if let Some((_, guard)) = &mut arm.guard {
                visitor.visit_expr_mut(guard);
            }
            visitor.visit_expr_mut(&mut arm.body);
        });
    }

    /// An item cannot capture variables.
    fn visit_item_mut(&mut self, _: &mut syn::Item) {}

    fn visit_macro_mut(&mut self, invocation: &mut syn::Macro) {
        let tokens = invocation.tokens.clone();
        let name = crate::program::get_last_ident(&invocation.path);
        let visited = if name == "matches" {
            self.visit_matches(tokens.clone()).ok()
        } else if EXPRESSION_MACROS.iter().any(|known| name == known) {
            self.find_repetition_escapes(&tokens);
            self.visit_arguments(tokens.clone()).ok()
        } else {
            None
        };
        match visited {
            Some(visited) => invocation.tokens = visited,
            None => self.scan_tokens(tokens),
        }
    }
}
