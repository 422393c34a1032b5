//! Describes the functions and constants outside the block on which the meaning of stored data depends.

use crate::ast::{Choreography, Field, FieldKind};
use crate::crate_index::CrateIndex;
use crate::local_code::list_constants;
use crate::program::{ActionKind, Effect, Procedure, RegionKind, get_last_ident};
use crate::project::hash_tokens;
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use std::collections::{BTreeMap, BTreeSet};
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

fn parse_edit(input: ParseStream) -> syn::Result<TokenStream> {
    let name: LitStr = input.parse()?;
    let _: (Token![,], keyword::from, Token![=]) = (input.parse()?, input.parse()?, input.parse()?);
    let previous_hash: LitInt = input.parse()?;
    let _: (Token![,], keyword::to, Token![=]) = (input.parse()?, input.parse()?, input.parse()?);
    let hash: LitInt = input.parse()?;
    Ok(code!((#name, #previous_hash, #hash)))
}

/// References to the constants of modules that local code names, by their last identifier.
#[derive(Default)]
struct Constants {
    references: BTreeMap<String, TokenStream>,
    /// Whether the code has an item or an attribute, so that a path may not resolve outside it.
    has_local_paths: bool,
}

impl Constants {
    fn add_path(&mut self, path: &Path, reference: TokenStream) {
        let name = get_last_ident(path).to_string();
        let mut modules = path.segments.iter().rev().skip(1);
        if super::schema::is_constant_name(&name)
            && name.starts_with(char::is_uppercase)
            && modules.all(|segment| segment.ident.to_string().starts_with(char::is_lowercase))
        {
            self.references.insert(name, reference);
        }
    }
}

impl VisitMut for Constants {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        match expression {
            Expr::Path(path) if path.qself.is_none() => self.add_path(&path.path, code!(&#path)),
            Expr::Call(call) if matches!(*call.func, Expr::Path(_)) => call
                .args
                .iter_mut()
                .for_each(|argument| self.visit_expr_mut(argument)),
            _ => visit_mut::visit_expr_mut(self, expression),
        }
    }

    fn visit_item_mut(&mut self, _: &mut syn::Item) {
        self.has_local_paths = true;
    }

    fn visit_attribute_mut(&mut self, _: &mut syn::Attribute) {
        self.has_local_paths = true;
    }

    fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
        self.has_local_paths |= super::schema::is_constant_name(&pattern.ident.to_string());
    }
}

/// Hashes each `a.{ ... }` that reads a variable. The fingerprint has only the position of some of those.
fn hash_local_blocks(procedure: &Procedure) -> u32 {
    let hashes = procedure
        .actions
        .iter()
        .filter_map(|action| match &action.kind {
            ActionKind::Local(Effect::Run, code) if !code.variables.is_empty() => {
                let mut hasher = Xxh3::new();
                hash_tokens(code.expression.to_token_stream(), &mut hasher);
                Some(hasher.digest() as u32)
            }
            _ => None,
        });
    BTreeSet::from_iter(hashes)
        .into_iter()
        .fold(0, u32::wrapping_add)
}

/// Emits the `OutsideCode` of the procedures and fields of one block.
pub(super) struct OutsideCodeEmitter {
    /// The source file of the block. There is none unless rustc runs the compiler.
    file: Option<PathBuf>,
    edits: Vec<TokenStream>,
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

    /// Covers the code that reads a variable. A stored value has the same effect as long as that code
    /// is the same, whatever has become of the code that computed it.
    pub fn emit_for_procedure(&self, procedure: &Procedure) -> TokenStream {
        let (mut codes, mut patterns) = (Vec::new(), Vec::new());
        for action in &procedure.actions {
            let mut own_codes = action.kind.list_code();
            own_codes.truncate(own_codes.len() - usize::from(action.kind.get_timeout().is_some()));
            if action.kind.get_received_message().is_some()
                || own_codes.iter().any(|code| !code.variables.is_empty())
            {
                codes.extend(own_codes);
                patterns.extend(action.kind.list_patterns());
            }
        }
        codes.extend(
            procedure
                .regions
                .iter()
                .filter_map(|region| match &region.kind {
                    RegionKind::Scope { condition, .. } if !condition.variables.is_empty() => {
                        Some(condition)
                    }
                    _ => None,
                }),
        );
        let (mut tokens, mut constants) = (TokenStream::new(), Constants::default());
        if !procedure.can_be_durable() {
            return self.emit_description(None, &constants);
        }
        for code in codes {
            let (mut expression, mut found) = (code.expression.clone(), Constants::default());
            found.visit_expr_mut(&mut expression);
            constants.references.extend(
                found
                    .references
                    .into_iter()
                    .filter(|_| !found.has_local_paths),
            );
            tokens.extend(quote!(#expression;));
        }
        for pattern in patterns {
            for ident in list_constants(pattern) {
                // If it is not in scope, rustc reports this import and that of the step as one error.
                let reference = code!({ use #ident as PatternConstant; &PatternConstant });
                constants.add_path(&ident.into(), reference);
            }
            tokens.extend(quote!(#pattern;));
        }
        let variables = procedure.variables.iter().map(|variable| &variable.ident);
        for ident in variables.chain(procedure.names.iter().map(|name| &name.ident)) {
            constants.references.remove(&ident.to_string());
        }
        let items = self.emit_items(|index, file| index.hash_reachable_items(file, tokens));
        let (name, hash) = (
            format!("procedure {}", procedure.header.name),
            hash_local_blocks(procedure),
        );
        self.emit_description(Some(code!((#name, #hash), #items)), &constants)
    }

    /// Covers `apply_change`, if `field` may be a `Logged`.
    pub fn emit_for_field(&self, field: &Field) -> Option<TokenStream> {
        let name = super::schema::get_type_name(&field.ty);
        let is_other_container =
            ["Cell", "Sequence", "SpillSequence", "Table"].contains(&name.as_str());
        let ty = format_tokens(&super::schema::list_arguments(&field.ty).first());
        (field.kind == FieldKind::Durable && !is_other_container).then(|| {
            let items = self.emit_items(|index, file| index.hash_replay_code(file, &ty));
            self.emit_description(items, &Constants::default())
        })
    }

    fn emit_items(
        &self,
        hash_items: impl for<'a> FnOnce(&'a CrateIndex, &std::path::Path) -> BTreeMap<&'a str, u32>,
    ) -> Option<TokenStream> {
        let file = self.file.as_ref()?;
        let index = CrateIndex::find_crate(file);
        Some(
            hash_items(&index, file)
                .into_iter()
                .map(|(name, hash)| code!((#name, #hash),))
                .collect(),
        )
    }

    fn emit_description(&self, items: Option<TokenStream>, constants: &Constants) -> TokenStream {
        let (names, references, edits) = (
            constants.references.keys(),
            constants.references.values(),
            &self.edits,
        );
        code! {
            ::pavane::__private::OutsideCode {
                items: &[#items],
                constants: &[#((#names, || {
                    #[allow(unused_imports)]
                    use ::pavane::__private::OpaqueConstant as _;
                    ::pavane::__private::ConstantProbe(#references).hash_value()
                })),*],
                compatible_edits: &[#(#edits),*],
            }
        }
    }
}
