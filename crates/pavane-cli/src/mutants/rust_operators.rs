//! The mutation operators for Rust code, inside and outside a choreography.

use syn::visit::{self, Visit};
use syn::{Attribute, BinOp, Block, Expr, Item, ReturnType, Signature, Stmt, Type};

use super::generator::{Generator, get_range};
use super::mutant::Schema;

/// The modules and functions that test a protocol, and are not part of it.
pub const TEST_ITEM_NAMES: [&str; 3] = ["scenarios", "tests", "list_scenarios"];

const OPPOSITE_METHODS: [[&str; 2]; 7] = [
    ["min", "max"],
    ["any", "all"],
    ["first", "last"],
    ["front", "back"],
    ["pop_front", "pop_back"],
    ["is_some_and", "is_none_or"],
    ["saturating_add", "saturating_sub"],
];

fn is_test_only(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| {
        let argument = attribute.parse_args::<syn::Ident>();
        attribute.path().is_ident("test")
            || attribute.path().is_ident("cfg") && argument.is_ok_and(|name| name == "test")
    })
}

fn get_last_segment(path: &syn::Path) -> String {
    let segment = path.segments.last();
    segment.map_or(String::new(), |segment| segment.ident.to_string())
}

fn get_type_name(ty: &Type) -> String {
    match ty {
        Type::Path(ty) => get_last_segment(&ty.path),
        _ => String::new(),
    }
}

fn list_replacement_results(ty: &Type) -> &'static [&'static str] {
    match get_type_name(ty).as_str() {
        "bool" => &["true", "false"],
        "Option" => &["None"],
        "Condition" => &["true.into()"],
        "u8" | "u16" | "u32" | "u64" | "u128" | "usize" | "i32" | "i64" => &["0"],
        "Vec" | "VecDeque" | "BTreeMap" | "BTreeSet" | "MemberSet" | "MemberMap" => {
            &["Default::default()"]
        }
        _ => &[],
    }
}

/// Returns whether `condition` declares variables, and therefore is not an ordinary `bool`.
fn has_binding(condition: &Expr) -> bool {
    match condition {
        Expr::Let(_) => true,
        Expr::Binary(chain) => has_binding(&chain.left) || has_binding(&chain.right),
        _ => false,
    }
}

/// Returns whether `expression` has the type `()`, by its syntax alone.
fn is_unit(expression: &Expr) -> bool {
    match expression {
        Expr::If(branch) => branch.else_branch.is_none(),
        Expr::Binary(binary) => matches!(binary.op, BinOp::AddAssign(_) | BinOp::SubAssign(_)),
        Expr::ForLoop(_) | Expr::While(_) | Expr::Assign(_) => true,
        _ => false,
    }
}

impl Generator {
    fn mutate_function(&mut self, attributes: &[Attribute], signature: &Signature, body: &Block) {
        let name = signature.ident.to_string();
        if is_test_only(attributes)
            || signature.constness.is_some()
            || TEST_ITEM_NAMES.contains(&name.as_str())
        {
            return;
        }
        let item = (format!("{}{name}", self.item_prefix), get_range(body));
        let outer_item = std::mem::replace(&mut self.item, item);
        match (&signature.output, &body.stmts[..]) {
            // The mutants of the operator make the same changes.
            (ReturnType::Type(_, ty), [Stmt::Expr(result @ Expr::Binary(_), None)])
                if get_type_name(ty) == "bool" =>
            {
                self.force_both_values(result);
            }
            (ReturnType::Type(_, ty), _) => {
                for result in list_replacement_results(ty) {
                    let (text, change) = (format!("{{ {result} }}"), format!("return `{result}`"));
                    self.add_mutant(get_range(body), text, change, Schema::Result(result));
                }
            }
            (ReturnType::Default, [.., Stmt::Expr(last, None)]) => self.delete_unit_value(last),
            (ReturnType::Default, _) => {}
        }
        self.visit_block(body);
        self.item = outer_item;
    }

    /// Replaces the value of `condition`. It is still evaluated, since it may have effects.
    pub fn force_condition(&mut self, condition: &Expr, value: bool) {
        if let Expr::Paren(inner) = condition {
            return self.force_condition(&inner.expr, value);
        }
        if has_binding(condition) || matches!(condition, Expr::Lit(_)) {
            return;
        }
        let range = get_range(condition);
        let code = &self.file.text[range.clone()];
        let replacement = match condition {
            _ if value => format!("({code} || true)"),
            Expr::Binary(binary) if matches!(binary.op, BinOp::Or(_)) => {
                format!("(({code}) && false)")
            }
            _ => format!("({code} && false)"),
        };
        let change = format!("make {} {value}", self.quote_code(&range));
        self.add_mutant(range, replacement, change, Schema::Condition(value));
    }

    pub fn force_both_values(&mut self, condition: &Expr) {
        self.force_condition(condition, true);
        self.force_condition(condition, false);
    }

    /// Replaces `expression` with `replacement`, which has the same type.
    pub fn replace_expression(&mut self, expression: &Expr, replacement: String, change: String) {
        // Printing the tokens removes comments and line breaks, so line numbers stay valid.
        if let Ok(tokens) = replacement.parse::<proc_macro2::TokenStream>() {
            let schema = Schema::Expression(tokens.to_string());
            self.add_mutant(get_range(expression), replacement, change, schema);
        }
    }

    /// Replaces the bytes `part` of `expression`.
    fn replace_part(&mut self, expression: &Expr, part: std::ops::Range<usize>, new_text: &str) {
        let (range, text) = (get_range(expression), &self.file.text);
        let (prefix, suffix) = (&text[range.start..part.start], &text[part.end..range.end]);
        let (old_code, code) = (self.quote_code(&part), self.quote_code(&range));
        let change = match new_text {
            "" => format!("delete {old_code} in {code}"),
            _ if part == range => format!("replace {code} with `{new_text}`"),
            _ => format!("replace {old_code} with `{new_text}` in {code}"),
        };
        // These bind less tightly than the operator that they replace.
        let replacement = match (&text[part], new_text) {
            ("*", "+") | ("&", "|") => format!("({prefix}{new_text}{suffix})"),
            _ => format!("{prefix}{new_text}{suffix}"),
        };
        self.replace_expression(expression, replacement, change);
    }

    fn mutate_binary(&mut self, expression: &Expr, binary: &syn::ExprBinary) {
        let (range, operator_range) = (get_range(expression), get_range(&binary.op));
        let operator = self.file.text[operator_range.clone()].to_owned();
        match operator.as_str() {
            "&&" | "||" => {
                for operand in [&*binary.left, &*binary.right] {
                    if !matches!(operand, Expr::Binary(inner) if inner.op == binary.op) {
                        self.force_condition(operand, operator == "&&");
                    }
                }
            }
            "==" | "!=" => self.force_both_values(expression),
            "<" | "<=" | ">" | ">=" => {
                self.force_both_values(expression);
                let strict = operator.strip_suffix('=');
                let new_operator = strict.map_or(format!("{operator}="), str::to_owned);
                let left = &self.file.text[range.start..operator_range.start];
                let right = &self.file.text[operator_range.end..range.end];
                let code = self.quote_code(&range);
                self.add_mutant(
                    range,
                    format!("{left}{new_operator}{right}"),
                    format!("replace `{operator}` with `{new_operator}` in {code}"),
                    Schema::Comparison(operator_range),
                );
            }
            "+" | "-" if matches!(*binary.right, Expr::Lit(_)) => {
                self.replace_part(expression, get_range(&binary.left).end..range.end, "");
            }
            "+" => self.replace_part(expression, operator_range, "-"),
            "-" | "*" => self.replace_part(expression, operator_range, "+"),
            "/" => self.replace_part(expression, operator_range, "*"),
            "%" => self.replace_part(expression, operator_range, "/"),
            "&" => self.replace_part(expression, operator_range, "|"),
            "|" | "^" => self.replace_part(expression, operator_range, "&"),
            _ => {}
        }
    }

    /// Deletes the calls and assignments that are the value of `expression`, whose type is `()`.
    fn delete_unit_value(&mut self, expression: &Expr) {
        match expression {
            Expr::Match(choice) => {
                (choice.arms.iter()).for_each(|arm| self.delete_unit_value(&arm.body));
            }
            Expr::Call(_) | Expr::MethodCall(_) | Expr::Assign(_) | Expr::Binary(_) => {
                let change = format!("delete {}", self.quote_code(&get_range(expression)));
                self.replace_expression(expression, "()".to_owned(), change);
            }
            _ => {}
        }
    }
}

impl Visit<'_> for Generator {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Fn(item) => self.mutate_function(&item.attrs, &item.sig, &item.block),
            Item::Impl(item) if !is_test_only(&item.attrs) => {
                let trait_name = item.trait_.as_ref().map(|name| get_last_segment(&name.1));
                if !matches!(trait_name.as_deref(), Some("Debug" | "Display")) {
                    let prefix = format!("{}::", get_type_name(&item.self_ty));
                    let outer_prefix = std::mem::replace(&mut self.item_prefix, prefix);
                    visit::visit_item_impl(self, item);
                    self.item_prefix = outer_prefix;
                }
            }
            Item::Trait(item) if !is_test_only(&item.attrs) => visit::visit_item_trait(self, item),
            Item::Mod(item)
                if !is_test_only(&item.attrs)
                    && !TEST_ITEM_NAMES.iter().any(|name| item.ident == name) =>
            {
                visit::visit_item_mod(self, item);
            }
            Item::Macro(item) if get_last_segment(&item.mac.path) == "choreography" => {
                self.mutate_choreography(item.mac.tokens.clone());
            }
            _ => {}
        }
    }

    fn visit_impl_item(&mut self, item: &syn::ImplItem) {
        if let syn::ImplItem::Fn(item) = item {
            self.mutate_function(&item.attrs, &item.sig, &item.block);
        }
    }

    fn visit_trait_item(&mut self, item: &syn::TraitItem) {
        if let syn::TraitItem::Fn(item) = item
            && let Some(body) = &item.default
        {
            self.mutate_function(&item.attrs, &item.sig, body);
        }
    }

    fn visit_block(&mut self, block: &Block) {
        for (index, statement) in block.stmts.iter().enumerate() {
            if let Stmt::Expr(expression, semicolon) = statement {
                let is_result = semicolon.is_none() && index + 1 == block.stmts.len();
                match expression {
                    // A mutant of the enclosing condition skips a jump, and keeps the types valid.
                    Expr::Return(_) | Expr::Break(_) | Expr::Continue(_) | Expr::Macro(_) => {}
                    // Making the condition false is the same change.
                    Expr::If(branch) if is_unit(expression) && !has_binding(&branch.cond) => {}
                    _ if is_result && !is_unit(expression) => {}
                    Expr::Match(_) => self.delete_unit_value(expression),
                    _ => self.delete_code(get_range(statement), Schema::Statements),
                }
            }
            self.visit_stmt(statement);
        }
    }

    fn visit_expr(&mut self, expression: &Expr) {
        match expression {
            Expr::Const(_) => return,
            Expr::Repeat(array) => return self.visit_expr(&array.expr),
            Expr::If(branch) => self.force_both_values(&branch.cond),
            Expr::Binary(binary) => self.mutate_binary(expression, binary),
            Expr::Unary(unary) if matches!(unary.op, syn::UnOp::Not(_)) => {
                self.force_both_values(expression);
            }
            Expr::Lit(literal) if let syn::Lit::Bool(flag) = &literal.lit => {
                let opposite = (!flag.value).to_string();
                self.replace_part(expression, get_range(expression), &opposite);
            }
            Expr::MethodCall(call) => {
                for pair in OPPOSITE_METHODS {
                    if let Some(index) = pair.iter().position(|name| call.method == name) {
                        self.replace_part(expression, get_range(&call.method), pair[1 - index]);
                    }
                }
            }
            _ => {}
        }
        visit::visit_expr(self, expression);
    }

    fn visit_arm(&mut self, arm: &syn::Arm) {
        if let Some((_, guard)) = &arm.guard {
            self.force_both_values(guard);
        }
        visit::visit_arm(self, arm);
    }

    // The expressions in these are constants.
    fn visit_attribute(&mut self, _: &Attribute) {}
    fn visit_generic_argument(&mut self, _: &syn::GenericArgument) {}
    fn visit_generics(&mut self, _: &syn::Generics) {}
    fn visit_pat(&mut self, _: &syn::Pat) {}
    fn visit_type(&mut self, _: &Type) {}
}
