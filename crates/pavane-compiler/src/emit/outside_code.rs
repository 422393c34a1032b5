//! Describes the functions and constants outside the block on which the meaning of stored data depends.

use crate::ast::Choreography;
use crate::crate_index::{CrateIndex, FEATURE_PREFIX};
use crate::program::{ActionKind, Call, Effect, Procedure, RegionKind, get_last_ident};
use crate::project::hash_tokens;
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use std::collections::BTreeMap;
use std::path::PathBuf;
use syn::parse::ParseStream;
use syn::visit_mut::{self, VisitMut};
use syn::{Expr, LitInt, LitStr, Path, Token};
use xxhash_rust::xxh3::Xxh3;

/// The attribute of a `protocol` item that declares an edit to keep the meaning of stored values.
pub(super) const EDIT_ATTRIBUTE: &str = "compatible_edit";

mod keyword {
    syn::custom_keyword!(from);
    syn::custom_keyword!(to);
}

fn parse_edit(input: ParseStream) -> syn::Result<(String, TokenStream)> {
    let name: LitStr = input.parse()?;
    let _: (Token![,], keyword::from, Token![=]) = (input.parse()?, input.parse()?, input.parse()?);
    let previous_hash: LitInt = input.parse()?;
    let _: (Token![,], keyword::to, Token![=]) = (input.parse()?, input.parse()?, input.parse()?);
    let hash: LitInt = input.parse()?;
    Ok((name.value(), code!((#name, #previous_hash, #hash))))
}

/// References to the constants of modules that local code names, by their paths.
#[derive(Default)]
struct Constants {
    references: BTreeMap<String, TokenStream>,
    /// Whether the code may define an item or has an attribute, so that a path may not resolve outside it.
    has_local_paths: bool,
}

impl Constants {
    fn add_path(&mut self, path: &Path) {
        let name = get_last_ident(path).to_string();
        let mut modules = path.segments.iter().rev().skip(1);
        if super::schema::is_constant_name(&name)
            && name.starts_with(char::is_uppercase)
            && modules.all(|segment| segment.ident.to_string().starts_with(char::is_lowercase))
        {
            self.references.insert(format_tokens(path), code!(&#path));
        }
    }
}

impl VisitMut for Constants {
    fn visit_expr_path_mut(&mut self, path: &mut syn::ExprPath) {
        if path.qself.is_none() {
            self.add_path(&path.path);
        }
    }

    fn visit_expr_call_mut(&mut self, call: &mut syn::ExprCall) {
        let function = Some(&mut *call.func).filter(|function| !matches!(function, Expr::Path(_)));
        function
            .into_iter()
            .chain(&mut call.args)
            .for_each(|expression| self.visit_expr_mut(expression));
    }

    fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
        self.add_path(&pattern.ident.clone().into());
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_item_mut(&mut self, _: &mut syn::Item) {
        self.has_local_paths = true;
    }

    fn visit_stmt_macro_mut(&mut self, _: &mut syn::StmtMacro) {
        self.has_local_paths = true;
    }

    fn visit_attribute_mut(&mut self, _: &mut syn::Attribute) {
        self.has_local_paths = true;
    }
}

/// Hashes each `a.{ ... }` and `emit` that reads a variable, in order. The fingerprint lacks the text of some of those.
fn hash_local_blocks(procedure: &Procedure) -> u32 {
    let hashes = procedure
        .actions
        .iter()
        .filter_map(|action| match &action.kind {
            ActionKind::Local(Effect::Run | Effect::Emit, code) if !code.variables.is_empty() => {
                let mut hasher = Xxh3::new();
                hash_tokens(code.expression.to_token_stream(), &mut hasher);
                Some(hasher.digest() as u32)
            }
            _ => None,
        });
    hashes.fold(0, |sum: u32, hash| {
        sum.wrapping_mul(0x9e37_79b1).wrapping_add(hash)
    })
}

/// Emits the `OutsideCode` of the procedures and fields of one block.
pub(super) struct OutsideCodeEmitter {
    /// The source file of the block. There is none unless rustc runs the compiler.
    file: Option<PathBuf>,
    /// Each with the name of the edited item.
    edits: Vec<(String, TokenStream)>,
    /// The errors in the attributes.
    pub errors: TokenStream,
}

impl OutsideCodeEmitter {
    pub fn new(choreography: &Choreography) -> Self {
        let (mut edits, mut errors) = (Vec::new(), TokenStream::new());
        let attributes = choreography.attributes.iter();
        for attribute in attributes.filter(|attribute| attribute.path().is_ident(EDIT_ATTRIBUTE)) {
            match attribute.parse_args_with(parse_edit) {
                Ok(edit) => edits.push(edit),
                Err(error) => errors.extend(error.into_compile_error()),
            }
        }
        let file = choreography.name.span().local_file();
        Self {
            file: file.and_then(|file| file.canonicalize().ok()),
            edits,
            errors,
        }
    }

    /// Covers the code that reads a variable, and that which declares one, since a stored value may be
    /// compared with it.
    pub fn emit_for_procedure(&self, procedure: &Procedure, fingerprint: u64) -> TokenStream {
        let (mut codes, mut patterns) = (Vec::new(), Vec::new());
        for action in &procedure.actions {
            let mut own_codes = action.kind.list_code();
            own_codes.truncate(own_codes.len() - usize::from(action.kind.get_timeout().is_some()));
            if action.kind.get_received_message().is_some()
                || action.kind.get_declared_variable().is_some()
                || own_codes.iter().any(|code| !code.variables.is_empty())
            {
                codes.extend(own_codes.into_iter().map(|code| (action.name, code)));
                patterns.extend(action.kind.list_patterns());
            }
        }
        codes.extend(
            procedure
                .regions
                .iter()
                .filter_map(|region| match &region.kind {
                    RegionKind::Scope { condition, .. } if !condition.variables.is_empty() => {
                        Some((region.owner, condition))
                    }
                    _ => None,
                }),
        );
        let (mut tokens, mut constants) = (TokenStream::new(), Constants::default());
        if !procedure.can_be_durable() {
            return self.emit_description(None, &constants, &[]);
        }
        let mut closures = TokenStream::new();
        for (name, code) in codes {
            let (mut expression, mut found) = (code.expression.clone(), Constants::default());
            found.visit_expr_mut(&mut expression);
            constants.references.extend(
                found
                    .references
                    .into_iter()
                    .filter(|_| !found.has_local_paths),
            );
            // The types of its variables decide what its operators run.
            let types = code.variables.iter().map(|&id| &procedure[id].ty);
            tokens.extend(quote!(#expression; #(#types;)*));
            let role = &procedure[name].role;
            let parameters = code.variables.iter().map(|&id| {
                let (ident, ty) = (&procedure[id].ident, procedure[id].ty.iter());
                quote!(#ident #(: #ty)*)
            });
            closures.extend(quote!(|self: #role, #(#parameters),*| (#expression);));
        }
        for pattern in patterns {
            constants.visit_pat_mut(&mut pattern.clone());
            tokens.extend(quote!(#pattern;));
        }
        let index = self.file.as_deref().map(CrateIndex::find_crate);
        constants
            .references
            .retain(|path, _| index.as_ref().is_some_and(|index| index.is_constant(path)));
        let items =
            self.emit_items(|index, file| index.hash_reachable_items(file, tokens, closures));
        // No stored frame has the fingerprint of a callee that has not started.
        let (name, hash) = (
            format!("procedure {}", procedure.header.name),
            hash_local_blocks(procedure) ^ fingerprint as u32,
        );
        let callees = Vec::from_iter(procedure.actions.iter().filter_map(
            |action| match &action.kind {
                ActionKind::Call(Call { path, index: 0, .. }) | ActionKind::Spawn { path, .. } => {
                    Some(path)
                }
                _ => None,
            },
        ));
        self.emit_description(Some(code!((#name, #hash), #items)), &constants, &callees)
    }

    /// Covers `apply_change`, if a durable field of `field_type` may be a `Logged`.
    pub fn emit_for_field(&self, field_type: &syn::Type) -> Option<TokenStream> {
        let name = super::schema::get_type_name(field_type);
        let is_other_container =
            ["Cell", "Sequence", "SpillSequence", "Table"].contains(&name.as_str());
        let ty = format_tokens(&super::schema::list_arguments(field_type).first());
        (!is_other_container).then(|| {
            let items =
                self.emit_items(|index, file| index.hash_replay_code(file, &ty, field_type));
            self.emit_description(items, &Constants::default(), &[])
        })
    }

    fn emit_items(
        &self,
        hash_items: impl FnOnce(&CrateIndex, &std::path::Path) -> BTreeMap<String, u32>,
    ) -> Option<TokenStream> {
        let file = self.file.as_ref()?;
        let index = CrateIndex::find_crate(file);
        let mut hashes = hash_items(&index, file);
        // A variant that gains `#[default]` and loses it again returns to the hash from before its edit.
        for (name, _) in &self.edits {
            if let Some(&hash) = hashes.get(name).filter(|_| name.starts_with("default ")) {
                hashes.insert(format!("edited {name}"), hash);
            }
        }
        let emit_item = |(name, hash): (String, u32)| match name.strip_prefix(FEATURE_PREFIX) {
            Some(feature) => {
                code!((#name, ::core::cfg!(feature = #feature) as ::core::primitive::u32),)
            }
            None => code!((#name, #hash),),
        };
        Some(hashes.into_iter().map(emit_item).collect())
    }

    fn emit_description(
        &self,
        items: Option<TokenStream>,
        constants: &Constants,
        callees: &[&Path],
    ) -> TokenStream {
        let (names, references, edits) = (
            constants
                .references
                .keys()
                .map(|path| format!("value of {path}")),
            constants.references.values(),
            self.edits.iter().map(|edit| &edit.1),
        );
        code! {
            ::pavane::__private::OutsideCode {
                items: &[#items],
                constants: &[#((#names, || {
                    #[allow(unused_imports)]
                    use ::pavane::__private::OpaqueConstant as _;
                    ::pavane::__private::ConstantProbe(#references).hash_value()
                })),*],
                callees: &[#(#callees::get_info),*],
                compatible_edits: &[#(#edits),*],
            }
        }
    }
}
