//! `#[since(N)]` and `#[until(N)]`: the marks of what a version adds or removes.
//!
//! The later passes know nothing of them. They run once for each version at which a mark takes effect, on the
//! procedures and statements that exist in it.

use crate::ast::{Block, Choreography, Statement, StatementKind};
use crate::diagnostic::Diagnostics;
use proc_macro2::{Span, TokenStream};
use quote::quote;
use std::collections::BTreeSet;
use syn::parse::ParseStream;
use syn::spanned::Spanned;
use syn::{Attribute, Ident, LitInt, Token};

/// The version of a protocol without `#[version(N)]`.
pub(crate) const INITIAL_VERSION: u16 = 1;
/// `u16::MAX` stands for the latest version of any build.
const MAX_VERSION: u16 = u16::MAX - 1;

/// The two numbers of a cluster version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Numbering {
    /// `#[since(N)]`: the user's protocol.
    #[default]
    Protocol,
    /// `#[since(pavane = N)]`: Pavane's own formats and protocols.
    Pavane,
}

/// The versions in which an item, a statement or a field exists.
#[derive(Clone, Copy, Debug)]
pub struct Versions {
    /// The number to which `first` and `last` refer.
    pub numbering: Numbering,
    /// The argument of `since`.
    pub first: u16,
    /// The version before the argument of `until`.
    pub last: u16,
    /// The last mark, if there is one.
    pub mark_span: Option<Span>,
}

impl Default for Versions {
    fn default() -> Self {
        Self {
            numbering: Numbering::default(),
            first: INITIAL_VERSION,
            last: u16::MAX,
            mark_span: None,
        }
    }
}

/// Parses `N` or `pavane = N`.
fn parse_number(input: ParseStream) -> syn::Result<(Numbering, u16)> {
    let mut numbering = Numbering::Protocol;
    if input
        .fork()
        .parse::<Ident>()
        .is_ok_and(|name| name == "pavane")
    {
        input.parse::<Ident>()?;
        input.parse::<Token![=]>()?;
        numbering = Numbering::Pavane;
    }
    let literal = input.parse::<LitInt>()?;
    match literal.base10_parse::<u16>() {
        Ok(number @ 2..=MAX_VERSION) => Ok((numbering, number)),
        _ => Err(syn::Error::new(
            literal.span(),
            "expected a version from 2 to 65534; what has no mark exists since version 1",
        )),
    }
}

impl Versions {
    /// Removes the marks from `attributes`, and returns the versions that they select.
    pub(crate) fn take_marks(attributes: &mut Vec<Attribute>) -> syn::Result<Self> {
        let is_mark = |attribute: &mut Attribute| {
            attribute.path().is_ident("since") || attribute.path().is_ident("until")
        };
        let mut versions = Self::default();
        for attribute in Vec::from_iter(attributes.extract_if(.., is_mark)) {
            let (numbering, number) = attribute.parse_args_with(parse_number)?;
            let mut mark = Self {
                numbering,
                mark_span: Some(attribute.span()),
                ..Self::default()
            };
            match attribute.path().is_ident("since") {
                true => mark.first = number,
                false => mark.last = number - 1,
            }
            versions = versions.intersect(mark)?;
        }
        Ok(versions)
    }

    /// Returns the versions of what has the marks `inner`, and is inside something with these.
    pub(crate) fn intersect(self, inner: Self) -> syn::Result<Self> {
        let Some(span) = inner.mark_span else {
            return Ok(self);
        };
        if self.mark_span.is_some() && self.numbering != inner.numbering {
            return Err(create_numbering_error(span));
        }
        let (first, last) = (self.first.max(inner.first), self.last.min(inner.last));
        if first > last {
            let message = format!(
                "this exists in no version: it begins with version {first}, and ends before version {}",
                last + 1
            );
            return Err(syn::Error::new(span, message));
        }
        Ok(Self {
            first,
            last,
            ..inner
        })
    }

    pub(crate) fn contains(&self, version: u16) -> bool {
        (self.first..=self.last).contains(&version)
    }

    /// Lists the arguments of the marks.
    fn list_numbers(&self) -> impl Iterator<Item = u16> {
        let since = Some(self.first).filter(|&first| first > INITIAL_VERSION);
        since.into_iter().chain(self.last.checked_add(1))
    }

    /// Returns the argument of `VersionRange::from_bits`.
    pub(crate) fn to_bits(self) -> u64 {
        let pack = |range: Self| u64::from(range.first) << 16 | u64::from(range.last);
        match self.numbering {
            Numbering::Protocol => pack(self) << 32 | pack(Self::default()),
            Numbering::Pavane => pack(Self::default()) << 32 | pack(self),
        }
    }

    /// Returns a constant expression of the type `VersionRange`.
    pub(crate) fn emit_range(self) -> TokenStream {
        let bits = self.to_bits();
        match self.list_numbers().next() {
            None => quote!(::pavane::__private::VersionRange::ALL),
            Some(_) => quote!(::pavane::__private::VersionRange::from_bits(#bits)),
        }
    }
}

fn create_numbering_error(span: Span) -> syn::Error {
    let message = "marks with and without `pavane =` cannot be combined";
    syn::Error::new(span, message)
}

/// Removes `#[version(N)]` from the `attributes` of a `protocol` item, and returns `N`.
pub(crate) fn take_declared_version(attributes: &mut Vec<Attribute>) -> syn::Result<u16> {
    let mut declarations = attributes.extract_if(.., |item| item.path().is_ident("version"));
    let Some(attribute) = declarations.next() else {
        return Ok(INITIAL_VERSION);
    };
    if let Some(second) = declarations.next() {
        return Err(syn::Error::new(second.span(), "a protocol has one version"));
    }
    match attribute.parse_args::<LitInt>()?.base10_parse::<u16>() {
        Ok(number @ INITIAL_VERSION..=MAX_VERSION) => Ok(number),
        _ => Err(syn::Error::new(
            attribute.span(),
            "expected a version from 1 to 65534",
        )),
    }
}

fn list_blocks(statement: &mut Statement) -> Vec<&mut Block> {
    match &mut statement.kind {
        StatementKind::Send(crate::ast::Send { timeout, .. })
        | StatementKind::Wait { timeout, .. } => {
            Vec::from_iter(timeout.as_mut().map(|timeout| &mut timeout.block))
        }
        StatementKind::If {
            then_block: body,
            else_block,
            ..
        }
        | StatementKind::Within {
            body, else_block, ..
        } => vec![body, else_block],
        StatementKind::Match { arms, .. } => arms.iter_mut().map(|arm| &mut arm.body).collect(),
        StatementKind::While { body, .. }
        | StatementKind::Loop { body, .. }
        | StatementKind::Scope { body, .. } => vec![body],
        StatementKind::Par(blocks) => blocks.iter_mut().collect(),
        _ => Vec::new(),
    }
}

/// Narrows the versions of each statement in `block` to `outer`, and adds those with a mark to `marks`.
fn collect_marks(
    block: &mut Block,
    outer: Versions,
    marks: &mut Vec<Versions>,
    diagnostics: &mut Diagnostics,
) {
    for statement in &mut block.statements {
        marks.extend(statement.versions.mark_span.map(|_| statement.versions));
        match outer.intersect(statement.versions) {
            Ok(versions) => {
                for block in list_blocks(statement) {
                    collect_marks(block, versions, marks, diagnostics);
                }
            }
            Err(error) => diagnostics.add_syntax_error(error),
        }
    }
}

/// Checks the marks of `choreography`, and returns the ascending ranges of versions within which none takes effect.
pub(crate) fn list_version_ranges(
    choreography: &mut Choreography,
    diagnostics: &mut Diagnostics,
) -> Vec<Versions> {
    let fields = choreography.roles.iter().flat_map(|role| &role.fields);
    let mut marks = Vec::from_iter(fields.map(|field| field.versions));
    for procedure in &mut choreography.procedures {
        marks.push(procedure.versions);
        collect_marks(
            &mut procedure.body,
            procedure.versions,
            &mut marks,
            diagnostics,
        );
    }
    marks.retain(|mark| mark.mark_span.is_some());
    let numbering = marks.first().map(|mark| mark.numbering).unwrap_or_default();
    let mut firsts = BTreeSet::from([INITIAL_VERSION]);
    for mark in &marks {
        let span = mark.mark_span.unwrap_or_else(Span::call_site);
        let number = mark.list_numbers().max().unwrap_or(INITIAL_VERSION);
        if mark.numbering != numbering {
            diagnostics.add_syntax_error(create_numbering_error(span));
        } else if numbering == Numbering::Protocol && number > choreography.version {
            let (name, version) = (&choreography.name, choreography.version);
            let message =
                format!("this mark names version {number}, but `{name}` has version {version}");
            (diagnostics.add_error(span, message)).set_hint(format!(
                "put `#[version({number})]` before `protocol {name};`"
            ));
        }
        firsts.extend(mark.list_numbers());
    }
    let lasts = firsts.iter().skip(1).map(|next| next - 1).chain([u16::MAX]);
    let ranges = firsts.iter().zip(lasts).map(|(&first, last)| Versions {
        numbering,
        first,
        last,
        mark_span: None,
    });
    ranges.collect()
}

fn select_statements(block: &mut Block, version: u16) {
    (block.statements).retain(|statement| statement.versions.contains(version));
    for block in block.statements.iter_mut().flat_map(list_blocks) {
        select_statements(block, version);
    }
}

/// Returns `choreography` with only the procedures and statements of `version`.
pub(crate) fn select_version(choreography: &Choreography, version: u16) -> Choreography {
    let mut selection = choreography.clone();
    (selection.procedures).retain(|procedure| procedure.versions.contains(version));
    for procedure in &mut selection.procedures {
        select_statements(&mut procedure.body, version);
    }
    selection
}
