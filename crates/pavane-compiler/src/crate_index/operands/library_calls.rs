//! The methods of libraries that read the order of a type, or the width of an integer.

use super::{OperandVisitor, TypePath};
use std::collections::BTreeSet;
use syn::{Expr, ExprMethodCall, Member, Stmt};

/// The collections that are sorted by their first type argument.
const SORTED_TYPES: [&str; 4] = ["BTreeMap", "BTreeSet", "BinaryHeap", "Table"];

/// Their methods that follow that order.
const ITERATION_METHODS: &str = "first first_entry first_key_value into_iter into_keys into_sorted_vec \
    into_values iter iter_mut keys last last_entry last_key_value peek pop pop_first pop_last values values_mut";

/// Their methods that select keys by that order.
const RANGE_METHODS: &str = "range range_mut split_off";

/// The methods that compare the elements of their receiver.
const SORTING_METHODS: &str =
    "binary_search is_sorted list_sorted_values max min sort sort_unstable";

/// The consumers of an iterator whose result is the same for every order.
const COMMUTATIVE_METHODS: &str = "all any count len max min product sum";

/// The methods whose result has elements of their receiver.
const ELEMENT_ADAPTERS: &str = "clone cloned collect copied filter into_iter iter rev to_vec";

/// The methods that transform each element independently.
const MAPPING_ADAPTERS: &str = "filter_map flat_map flatten map";

/// The prefixes of the methods that wrap at the width of an integer, or expose it.
const MODULAR_METHODS: &str = "count_zeros leading_ overflowing_ reverse_bits rotate_ swap_bytes \
    to_be to_le to_ne_bytes wrapping_";

fn is_call_of(call: &ExprMethodCall, methods: &str) -> bool {
    methods.split(' ').any(|name| call.method == name)
}

/// Returns whether the order of the receiver of `call` has no effect. `is_order_ignored` says that of its result.
pub(super) fn is_receiver_order_ignored(call: &ExprMethodCall, is_order_ignored: bool) -> bool {
    let is_adapter = is_call_of(call, ELEMENT_ADAPTERS) || is_call_of(call, MAPPING_ADAPTERS);
    let has_operand = is_call_of(call, "max min") && !call.args.is_empty();
    matches!(*call.receiver, Expr::MethodCall(_))
        && (is_call_of(call, COMMUTATIVE_METHODS) && !has_operand || is_order_ignored && is_adapter)
}

impl OperandVisitor<'_> {
    /// Lists the types that `expression` or its components may have. The field or method of an unknown
    /// receiver, such as a closure's parameter, may be any of that name.
    pub(super) fn list_possible_types(&self, expression: &Expr) -> Vec<TypePath> {
        if let Some(ty) = self.infer_type(expression) {
            return vec![ty];
        }
        match expression {
            Expr::Field(syn::ExprField {
                member: Member::Named(name),
                ..
            }) => self.index.list_member_types(&format!(".{name}")),
            Expr::MethodCall(call) if call.method == "clone" => {
                self.list_possible_types(&call.receiver)
            }
            Expr::MethodCall(call) => self
                .index
                .list_member_types(&format!("::{}()", call.method)),
            Expr::Closure(syn::ExprClosure { body: expr, .. })
            | Expr::Paren(syn::ExprParen { expr, .. })
            | Expr::Reference(syn::ExprReference { expr, .. })
            | Expr::Unary(syn::ExprUnary { expr, .. }) => self.list_possible_types(expr),
            Expr::Block(block) => match block.block.stmts.last() {
                Some(Stmt::Expr(result, None)) => self.list_possible_types(result),
                _ => Vec::new(),
            },
            // An unknown function may be a constructor, such as `Reverse`.
            Expr::Tuple(syn::ExprTuple { elems, .. })
            | Expr::Call(syn::ExprCall { args: elems, .. }) => {
                Vec::from_iter(elems.iter().flat_map(|each| self.list_possible_types(each)))
            }
            _ => Vec::new(),
        }
    }

    /// Records that the order of `expression` is read.
    pub(super) fn add_compared_value(&mut self, expression: &Expr) {
        for ty in self.list_possible_types(expression) {
            self.operands
                .compared_types
                .extend(ty.argument_idents.concat());
            self.operands.compared_types.insert(ty.name);
        }
    }

    /// Records that the order of the keys of `collection` is read, if it is sorted.
    pub(super) fn add_iteration(&mut self, collection: &Expr) {
        for ty in self.list_possible_types(collection) {
            if SORTED_TYPES.contains(&ty.name.as_str()) {
                let key_idents = ty.argument_idents.into_iter().take(1).flatten();
                self.operands.compared_types.extend(key_idents);
            }
        }
    }

    /// Records that the elements of `source`, a collection or an iterator, are compared.
    fn add_compared_elements(&mut self, source: &Expr) {
        match source {
            Expr::MethodCall(call) if is_call_of(call, "keys into_keys") => {
                self.add_iteration(&call.receiver)
            }
            Expr::MethodCall(call) if is_call_of(call, "values into_values") => {
                for mut ty in self.list_possible_types(&call.receiver) {
                    let value_idents = ty.argument_idents.pop().unwrap_or_default();
                    self.operands.compared_types.extend(value_idents);
                }
            }
            Expr::MethodCall(call) if is_call_of(call, ELEMENT_ADAPTERS) => {
                self.add_compared_elements(&call.receiver)
            }
            Expr::MethodCall(call) if is_call_of(call, MAPPING_ADAPTERS) => call
                .args
                .iter()
                .for_each(|closure| self.add_compared_value(closure)),
            _ => self.add_compared_value(source),
        }
    }

    /// Records the orders and the width that `call` reads. With `is_order_ignored`, its result only feeds a sum or the like.
    pub(super) fn add_library_call(&mut self, call: &ExprMethodCall, is_order_ignored: bool) {
        let name = call.method.to_string();
        if is_call_of(call, RANGE_METHODS)
            || is_call_of(call, ITERATION_METHODS) && !is_order_ignored
        {
            self.add_iteration(&call.receiver);
        } else if is_call_of(call, SORTING_METHODS) {
            self.add_compared_elements(&call.receiver);
        } else if (name.ends_with("_by_key") || name == "sort_by_cached_key")
            && let Some(closure @ Expr::Closure(_)) = call.args.last()
        {
            self.add_compared_value(closure);
        } else if MODULAR_METHODS
            .split(' ')
            .any(|prefix| name.starts_with(prefix))
        {
            let types = self.list_possible_types(&call.receiver).into_iter();
            let names = types.filter(TypePath::is_primitive).map(|ty| ty.name);
            self.operands
                .integer_types
                .extend(BTreeSet::from_iter(names));
        }
    }
}
