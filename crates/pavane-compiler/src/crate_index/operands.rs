//! The types that code casts or compares, as far as declarations determine them.

mod library_calls;

use super::declared_types::TypePath;
use super::implicit_calls::list_idents;
use super::{CrateIndex, Definition, FOREIGN_MODULE, Prefix, Reference, References, Search};
use crate::program::get_last_ident;
use proc_macro2::TokenStream;
use quote::ToTokens;
use std::collections::{BTreeSet, HashMap};
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::visit_mut::{self, VisitMut};
use syn::{BinOp, Expr, Ident, Item, Pat, Stmt, Token, UnOp};
use xxhash_rust::xxh3::xxh3_64;

/// The macros of the standard library whose arguments are expressions.
const EXPRESSION_MACROS: [&str; 12] = [
    "assert",
    "assert_eq",
    "assert_ne",
    "debug_assert",
    "debug_assert_eq",
    "eprintln",
    "format",
    "panic",
    "println",
    "vec",
    "write",
    "writeln",
];

/// The methods of the standard library that return an integer for every receiver.
const INTEGER_METHODS: [&str; 6] = [
    "as_micros",
    "as_millis",
    "as_nanos",
    "as_secs",
    "count",
    "len",
];

const COMPARISON_METHODS: [&str; 5] = ["clamp", "cmp", "max", "min", "partial_cmp"];

/// The collections whose index operator returns their last argument.
const INDEXED_TYPES: [&str; 4] = ["BTreeMap", "Table", "Vec", "VecDeque"];

/// The name of a type, and that of the type that is cast to it, if there is one and it is known.
pub(super) type RangeUse = (String, Option<String>);

#[derive(Default)]
pub(super) struct Operands {
    /// `Enum as` for the cast of an enum, and `as` for a cast whose operand has an unknown type.
    pub casts: References,
    /// The name and the hash of each alias on whose range a result depends.
    pub alias_ranges: BTreeSet<(String, u64)>,
    /// The uses that have a range if a dependency defines such an alias.
    pub unresolved_ranges: BTreeSet<RangeUse>,
    /// The types whose order a comparison reads.
    pub compared_types: BTreeSet<String>,
    /// The types of the receivers of methods such as `wrapping_add`.
    pub integer_types: Vec<String>,
}

impl Search {
    /// Adds `operands`, which are in `item_name` of `module`, and returns the references of their casts.
    pub(super) fn add_operands(
        &mut self,
        module: usize,
        item_name: &str,
        operands: &Operands,
    ) -> Vec<(usize, Reference)> {
        if !operands.integer_types.is_empty() {
            let hash = xxh3_64(operands.integer_types.concat().as_bytes());
            (self.type_properties).insert((format!("widths of {item_name}"), hash));
        }
        (self.type_properties).extend(operands.alias_ranges.iter().cloned());
        (self.unresolved_ranges).extend(operands.unresolved_ranges.iter().cloned());
        (self.type_uses.compared).extend(operands.compared_types.iter().cloned());
        Vec::from_iter(operands.casts.iter().map(|cast| (module, cast.clone())))
    }
}

fn create_unknown_cast() -> Reference {
    (Prefix::Nothing, "as".to_owned())
}

/// If `references` has the cast of an unknown type, adds the discriminants of each enum or variant that it
/// or `owner` names.
pub(super) fn add_cast_references(owner: &str, references: &mut References) {
    if references.contains(&create_unknown_cast()) {
        let names = (references.iter().map(|(_, name)| name.as_str()))
            .chain(owner.split(|character: char| !character.is_alphanumeric()))
            .filter(|name| name.starts_with(char::is_uppercase) && !name.ends_with(" as"));
        references.extend(Vec::from_iter(
            names.map(|name| (Prefix::Path, format!("{name} as"))),
        ));
    }
}

/// Visits one function or statement.
struct OperandVisitor<'a> {
    index: &'a CrateIndex,
    module: usize,
    self_type: Option<TypePath>,
    /// Scopes are ignored, so a variable has a type only while all its declarations agree.
    variables: HashMap<String, Option<TypePath>>,
    /// Whether the code defines or imports an item, which may hide one of the index.
    has_local_items: bool,
    /// Whether the order in the result of the next visited method call has no effect.
    is_order_ignored: bool,
    operands: &'a mut Operands,
}

impl OperandVisitor<'_> {
    fn declare_variable(&mut self, ident: &Ident, ty: Option<TypePath>) {
        let previous = self.variables.entry(ident.to_string());
        let previous = previous.or_insert_with(|| ty.clone());
        previous.take_if(|previous| Some(&*previous) != ty.as_ref());
    }

    fn resolve_type(&self, ty: TypePath) -> Option<TypePath> {
        match ty.name.as_str() {
            "Self" => self.self_type.clone(),
            _ if self.has_local_items && !ty.is_primitive() => None,
            _ => self.index.resolve_type(ty),
        }
    }

    fn read_type(&self, ty: &syn::Type) -> Option<TypePath> {
        self.resolve_type(TypePath::from_type(self.module, ty)?)
    }

    /// Returns the type of a constant or variant or, with `()` as `suffix`, of the result of a function.
    fn infer_path_type(&self, path: &syn::ExprPath, suffix: &str) -> Option<TypePath> {
        let segments = Vec::from_iter(&path.path.segments);
        let (last, parents) = segments.split_last().filter(|_| path.qself.is_none())?;
        let name = last.ident.to_string();
        if parents.is_empty() {
            return match self.variables.get(&name) {
                Some(ty) => ty.clone().filter(|_| suffix.is_empty()),
                None if name == "self" => self.self_type.clone(),
                None if self.has_local_items => None,
                None => {
                    (self.index).find_member_type(&TypePath::from_name(self.module, &name), suffix)
                }
            };
        }
        let owner = self.resolve_type(TypePath::from_segments(self.module, parents)?)?;
        if owner.is_primitive() && ["MAX", "MIN", "from"].contains(&name.as_str()) {
            return Some(owner);
        }
        (self.index).find_member_type(&owner, &format!("::{name}{suffix}"))
    }

    fn infer_result_type(&self, call: &syn::ExprMethodCall) -> Option<TypePath> {
        let name = call.method.to_string();
        let is_standard = name == "len" || !self.index.by_ident.contains_key(&name);
        if is_standard && INTEGER_METHODS.contains(&name.as_str()) {
            return Some(TypePath::create_unknown_primitive());
        }
        let receiver = self.infer_type(&call.receiver)?;
        let keeps_type = ["abs", "clamp", "max", "min", "pow"].contains(&name.as_str())
            || name.starts_with("saturating_")
            || name.starts_with("wrapping_");
        match keeps_type && receiver.is_primitive() {
            true => Some(receiver),
            false => (self.index).find_member_type(&receiver, &format!("::{name}()")),
        }
    }

    fn infer_type(&self, expression: &Expr) -> Option<TypePath> {
        match expression {
            Expr::Lit(_) => Some(TypePath::create_unknown_primitive()),
            Expr::Cast(cast) => self.read_type(&cast.ty),
            Expr::Paren(syn::ExprParen { expr, .. })
            | Expr::Group(syn::ExprGroup { expr, .. })
            | Expr::Reference(syn::ExprReference { expr, .. })
            | Expr::Unary(syn::ExprUnary {
                op: UnOp::Deref(_),
                expr,
                ..
            }) => self.infer_type(expr),
            Expr::Binary(binary)
                if is_ordering(binary.op) || matches!(binary.op, BinOp::Eq(_) | BinOp::Ne(_)) =>
            {
                Some(TypePath::from_name(self.module, "bool"))
            }
            // An overloaded operator may return any type.
            Expr::Unary(syn::ExprUnary { expr, .. })
            | Expr::Binary(syn::ExprBinary { left: expr, .. }) => {
                self.infer_type(expr).filter(TypePath::is_primitive)
            }
            Expr::Path(path) => self.infer_path_type(path, ""),
            Expr::Call(call) => match &*call.func {
                Expr::Path(path) => self.infer_path_type(path, "()"),
                _ => None,
            },
            Expr::MethodCall(call) => self.infer_result_type(call),
            Expr::Field(field) => {
                let suffix = format!(".{}", field.member.to_token_stream());
                (self.index).find_member_type(&self.infer_type(&field.base)?, &suffix)
            }
            Expr::Index(element) if !matches!(*element.index, Expr::Range(_)) => {
                let collection = self.infer_type(&element.expr)?;
                INDEXED_TYPES
                    .contains(&collection.name.as_str())
                    .then(|| self.resolve_type(*collection.last_argument?))?
            }
            _ => None,
        }
    }

    fn add_alias_range(&mut self, alias: Option<TypePath>, source: Option<&TypePath>) {
        let Some(alias) = alias else {
            return;
        };
        if let Some(range) = self.index.hash_alias_range(&alias, source) {
            self.operands.alias_ranges.insert(range);
        } else if let Some(target) = self.index.resolve_type(alias) {
            let source_name = source.map(|source| source.name.clone());
            (self.operands.unresolved_ranges).insert((target.name, source_name));
        }
    }

    fn add_comparison(&mut self, left: &Expr, right: &Expr) {
        if let (Expr::Tuple(left), Expr::Tuple(right)) = (left, right) {
            let pairs = left.elems.iter().zip(&right.elems);
            return pairs.for_each(|(left, right)| self.add_comparison(left, right));
        }
        match self.infer_type(left).or_else(|| self.infer_type(right)) {
            Some(ty) => {
                let types = std::iter::successors(Some(&ty), |ty| ty.last_argument.as_deref());
                (self.operands.compared_types).extend(types.map(|ty| ty.name.clone()));
            }
            // An operand may spell its type, as `Some(Phase::Prepared)` does.
            None => {
                let idents = [left, right].map(|operand| list_idents(operand.to_token_stream()));
                self.operands.compared_types.extend(idents.concat());
                self.add_compared_value(left);
                self.add_compared_value(right);
            }
        }
    }

    /// Adds the casts in `tokens`, whose syntax is unknown.
    fn add_opaque_tokens(&mut self, tokens: TokenStream) {
        if list_idents(tokens).iter().any(|ident| ident == "as") {
            self.operands.casts.insert(create_unknown_cast());
        }
    }
}

fn is_ordering(operator: BinOp) -> bool {
    matches!(
        operator,
        BinOp::Lt(_) | BinOp::Le(_) | BinOp::Gt(_) | BinOp::Ge(_)
    )
}

fn parse_macro_arguments(invocation: &syn::Macro) -> Option<Punctuated<Expr, Token![,]>> {
    let name = get_last_ident(&invocation.path).to_string();
    EXPRESSION_MACROS.contains(&name.as_str()).then_some(())?;
    (invocation.parse_body_with(Punctuated::parse_terminated)).ok()
}

impl VisitMut for OperandVisitor<'_> {
    fn visit_block_mut(&mut self, block: &mut syn::Block) {
        let mut statements = block.stmts.iter();
        self.has_local_items |= statements.any(|statement| matches!(statement, Stmt::Item(_)));
        visit_mut::visit_block_mut(self, block);
    }

    fn visit_item_mut(&mut self, item: &mut Item) {
        if !matches!(item, Item::Use(_)) {
            self.add_opaque_tokens(item.to_token_stream());
        }
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        if let Some(initializer) = &mut local.init {
            self.visit_local_init_mut(initializer);
        }
        match (&local.pat, &local.init) {
            (Pat::Ident(variable), Some(initializer)) if variable.subpat.is_none() => {
                self.declare_variable(&variable.ident, self.infer_type(&initializer.expr));
            }
            _ => self.visit_pat_mut(&mut local.pat),
        }
    }

    fn visit_pat_type_mut(&mut self, pattern: &mut syn::PatType) {
        match &*pattern.pat {
            Pat::Ident(variable) if variable.subpat.is_none() => {
                self.declare_variable(&variable.ident, self.read_type(&pattern.ty));
                self.visit_type_mut(&mut pattern.ty);
            }
            _ => visit_mut::visit_pat_type_mut(self, pattern),
        }
    }

    fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
        self.declare_variable(&pattern.ident, None);
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_stmt_macro_mut(&mut self, statement: &mut syn::StmtMacro) {
        // It may declare the variables that it names.
        if parse_macro_arguments(&statement.mac).is_none() {
            let names = list_idents(statement.mac.tokens.clone());
            (self.variables).extend(names.into_iter().map(|name| (name, None)));
        }
        self.visit_macro_mut(&mut statement.mac);
    }

    fn visit_macro_mut(&mut self, invocation: &mut syn::Macro) {
        let Some(mut arguments) = parse_macro_arguments(invocation) else {
            return self.add_opaque_tokens(invocation.tokens.clone());
        };
        (arguments.iter_mut()).for_each(|argument| self.visit_expr_mut(argument));
    }

    fn visit_expr_cast_mut(&mut self, cast: &mut syn::ExprCast) {
        visit_mut::visit_expr_cast_mut(self, cast);
        let source = self.infer_type(&cast.expr);
        self.add_alias_range(TypePath::from_type(self.module, &cast.ty), source.as_ref());
        if !source.as_ref().is_some_and(TypePath::is_primitive) {
            let key = source.map(|ty| format!("{} as", ty.name));
            let key = key.filter(|key| self.index.by_ident.contains_key(key));
            let reference = key.map_or_else(create_unknown_cast, |key| (Prefix::Path, key));
            self.operands.casts.insert(reference);
        }
    }

    fn visit_expr_path_mut(&mut self, path: &mut syn::ExprPath) {
        if let Some((last, parents)) = Vec::from_iter(&path.path.segments).split_last()
            && last.ident != "from"
            && last.ident != "default"
        {
            self.add_alias_range(TypePath::from_segments(self.module, parents), None);
        }
        visit_mut::visit_expr_path_mut(self, path);
    }

    fn visit_expr_binary_mut(&mut self, binary: &mut syn::ExprBinary) {
        visit_mut::visit_expr_binary_mut(self, binary);
        if is_ordering(binary.op) {
            self.add_comparison(&binary.left, &binary.right);
        }
    }

    fn visit_expr_for_loop_mut(&mut self, iteration: &mut syn::ExprForLoop) {
        self.add_iteration(&iteration.expr);
        visit_mut::visit_expr_for_loop_mut(self, iteration);
    }

    fn visit_expr_method_call_mut(&mut self, call: &mut syn::ExprMethodCall) {
        let is_order_ignored = self.is_order_ignored;
        self.is_order_ignored = library_calls::is_receiver_order_ignored(call, is_order_ignored);
        visit_mut::visit_expr_method_call_mut(self, call);
        self.add_library_call(call, is_order_ignored);
        if COMPARISON_METHODS.iter().any(|name| call.method == name)
            && let Some(argument) = call.args.first()
        {
            self.add_comparison(&call.receiver, argument);
        }
    }
}

impl CrateIndex {
    /// Returns the name and hash of the range of `alias`, if it stands for a primitive. A lossless cast from
    /// `source` has the hash 0 for every range, which differs from that of a build in which it truncates.
    fn hash_alias_range(
        &self,
        alias: &TypePath,
        source: Option<&TypePath>,
    ) -> Option<(String, u64)> {
        if alias.is_primitive() || alias.last_argument.is_some() {
            return None;
        }
        let target = self
            .resolve_type(alias.clone())
            .filter(TypePath::is_primitive)?;
        let hash = match source.is_some_and(|source| source.is_cast_lossless(&target)) {
            true => 0,
            false => xxh3_64(target.name.as_bytes()),
        };
        Some((format!("range of {}", alias.name), hash))
    }

    /// Like [`Self::hash_alias_range`], for a use in a crate that depends on this one.
    pub(super) fn hash_exported_range(&self, (alias, source): &RangeUse) -> Option<(String, u64)> {
        let create_type = |name: &String| TypePath::from_name(FOREIGN_MODULE, name);
        self.hash_alias_range(
            &create_type(alias),
            source.as_ref().map(create_type).as_ref(),
        )
    }

    /// Analyzes `code`, which is a function, independent statements or the tokens of a macro. It belongs to
    /// `owner`, as in [`Definition::name`].
    pub(super) fn find_operands(&self, module: usize, owner: &str, code: TokenStream) -> Operands {
        let self_type = match owner.strip_prefix('<') {
            Some(qualified) => qualified.split(" as ").next(),
            None => owner.strip_suffix("::"),
        };
        let self_type = self_type.and_then(|text| {
            self.resolve_type(TypePath::from_type(module, &syn::parse_str(text).ok()?)?)
        });
        let mut operands = Operands::default();
        let mut visitor = OperandVisitor {
            index: self,
            module,
            self_type,
            variables: HashMap::new(),
            has_local_items: false,
            is_order_ignored: false,
            operands: &mut operands,
        };
        let statements = syn::Block::parse_within.parse2(code.clone());
        if statements.is_err() {
            visitor.add_opaque_tokens(code);
        }
        for mut statement in statements.unwrap_or_default() {
            (visitor.variables, visitor.has_local_items) = Default::default();
            match &mut statement {
                Stmt::Item(Item::Fn(function)) => visitor.visit_item_fn_mut(function),
                statement => visitor.visit_stmt_mut(statement),
            }
        }
        add_cast_references(owner, &mut operands.casts);
        operands
    }

    pub(super) fn get_operands<'a>(&self, definition: &'a Definition) -> &'a Operands {
        definition.operands.get_or_init(|| {
            let code = (definition.source.parse()).expect("the source was printed from tokens");
            self.find_operands(definition.module, &definition.owner, code)
        })
    }
}
