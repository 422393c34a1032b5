//! Describes the types of the keys of a part's calls.
//!
//! Only rustc knows such a type, and only inside the step that makes the call. The describing method
//! therefore contains the steps, and runs one only if it gets their arguments. Each call constrains the type of a probe.

use super::naming::{PartEmitter, create_ident};
use super::procedure::HeaderMethod;
use crate::program::{ActionId, ActionKind, Call};
use crate::project::VertexKind;
use std::collections::BTreeMap;
use syn::{Expr, Ident, Lit};

pub(super) fn get_probe_ident(call: ActionId) -> Ident {
    create_ident(&format!("key_probe_{}", call.0))
}

/// Returns whether `expression` consists of integer literals without a suffix.
fn is_untyped_integer(expression: &Expr) -> bool {
    match expression {
        Expr::Lit(literal) => {
            matches!(&literal.lit, Lit::Int(integer) if integer.suffix().is_empty())
        }
        Expr::Group(syn::ExprGroup { expr, .. })
        | Expr::Paren(syn::ExprParen { expr, .. })
        | Expr::Unary(syn::ExprUnary { expr, .. }) => is_untyped_integer(expr),
        Expr::Binary(binary) => {
            is_untyped_integer(&binary.left) && is_untyped_integer(&binary.right)
        }
        _ => false,
    }
}

fn list_literal_indices(key: &Expr) -> Vec<usize> {
    match key {
        Expr::Group(group) => list_literal_indices(&group.expr),
        Expr::Tuple(tuple) => Vec::from_iter(
            (0..tuple.elems.len()).filter(|&index| is_untyped_integer(&tuple.elems[index])),
        ),
        _ => Vec::from_iter(is_untyped_integer(key).then_some(0)),
    }
}

impl PartEmitter<'_> {
    fn list_keyed_calls(&self) -> BTreeMap<ActionId, (&Call, &Expr)> {
        let calls = self
            .part
            .vertices
            .iter()
            .filter_map(|vertex| match vertex.kind {
                VertexKind::Operation(action)
                    if let ActionKind::Call(call) = &self.procedure[action].kind =>
                {
                    Some((action, (call, &call.key.as_ref()?.expression)))
                }
                _ => None,
            });
        calls.collect()
    }

    /// If the part has keyed calls, returns the method behind `PartInfo::describe_keys`, and lets `step` call it.
    pub(super) fn emit_key_method(
        &self,
        steps_trait: &Ident,
        step: &mut HeaderMethod,
    ) -> Option<HeaderMethod> {
        let calls = Some(self.list_keyed_calls()).filter(|calls| !calls.is_empty())?;
        let probes = calls.keys().copied().map(get_probe_ident);
        let declarations =
            code!(#(let #probes = pavane_core::KeyProbe(::core::marker::PhantomData);)*);
        let steps = std::mem::take(&mut step.body);
        let descriptions = calls.iter().map(|(&action, (call, key))| {
            let (probe, path, indices) = (get_probe_ident(action), &call.path, list_literal_indices(key));
            code! {
                let mut hasher = pavane_core::SchemaHasher::default();
                #probe.add_decoder(&mut hasher);
                #probe.add_type(&mut hasher);
                key_types.push(pavane_core::KeyType { callee: #path::QUALIFIED_NAME, hasher, literal_indices: &[#(#indices),*] });
            }
        });
        let (role, context, frame_type) = (&self.role, &self.context, &self.items.frame_type);
        step.body = code!(<Self as #steps_trait>::describe_keys(#role, ::core::option::Option::Some((frame, #context, wake)), &mut ::std::vec::Vec::new()));
        Some(HeaderMethod {
            signature: code! {
                fn describe_keys(
                    &mut #role,
                    step_arguments: ::core::option::Option<(&mut #frame_type, &mut pavane_core::Context, pavane_core::Wake)>,
                    key_types: &mut ::std::vec::Vec<pavane_core::KeyType>,
                ) -> ::core::result::Result<pavane_core::Wait, (::std::io::Error,)>
            },
            body: code! {
                #[allow(unused_imports)]
                use pavane_core::MissingKeyDecoder as _;
                #declarations
                if let ::core::option::Option::Some((frame, #context, wake)) = step_arguments { #steps }
                #(#descriptions)*
                ::core::result::Result::Ok(pavane_core::Wait::Done)
            },
        })
    }
}
