//! The compiler from Pavane choreographies to role programs.
//!
//! | Module | From | To |
//! |---|---|---|
//! | [`parse`] | Tokens | [`ast`] |
//! | `versions` | [`ast`] | The same, once for each version that its marks distinguish |
//! | `check` | [`ast`] | `program`: resolved names, and actions of one name each |
//! | `project` | `program` | One state machine for each name |
//! | `emit` | State machines | Rust |
//! | `describe` | State machines | Text, JSON and a diagram |
//!
//! It does no I/O. It knows the node only by the paths in the code that it emits.

#![warn(missing_docs)]

pub mod ast;
mod check;
mod describe;
pub mod diagnostic;
mod emit;
mod local_code;
pub mod parse;
mod program;
mod project;
mod source_text;
mod versions;

pub use emit::{deny_unknown_fields, derive_schema, expand_marks, has_encoded_type};
pub use program::MAX_PART_COUNT;
pub use project::MAX_PROJECTION_STEP_COUNT;

use diagnostic::{Diagnostic, Diagnostics};
use proc_macro2::TokenStream;

/// The attribute of a `protocol` item that sets [`Options::broadcast_labels`] for it.
const BROADCAST_ATTRIBUTE: &str = "broadcast_projection";

/// The switches of the compiler.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Also sends the label of every choice to every node. It gains nothing, and costs one message
    /// for each node and choice, so it is off; turn it on only to measure the inferred projection
    /// against it. See `journal/knowledge-of-choice.md`.
    pub broadcast_labels: bool,
}

/// The result of [`compile_choreography`].
#[derive(Debug)]
pub struct Compilation {
    /// The generated items. After an error they omit the procedures.
    pub items: TokenStream,
    /// The errors and warnings, in source order.
    pub diagnostics: Vec<Diagnostic>,
    /// What `pavane project` prints, or null after a syntax error in the `protocol` item.
    pub projection: serde_json::Value,
}

impl Compilation {
    /// Returns the items, with tokens that make rustc report the diagnostics.
    pub fn into_tokens(self) -> TokenStream {
        let diagnostics = self.diagnostics.iter().map(emit::emit_diagnostic);
        diagnostics.chain([self.items]).collect()
    }
}

/// Compiles the contents of a `requests!` block to the module of each request.
pub fn compile_requests(tokens: TokenStream) -> TokenStream {
    let mut diagnostics = Diagnostics::default();
    let block = parse::parse_macro_input(tokens, parse::BlockKind::Requests, &mut diagnostics);
    let items = block.map(|block| {
        check::check_declared_attributes(&block, &mut diagnostics);
        emit::emit_requests(&block)
    });
    let diagnostics = diagnostics.into_sorted();
    diagnostics
        .iter()
        .map(emit::emit_diagnostic)
        .chain(items)
        .collect()
}

/// Checks and projects the procedures of `choreography` that exist in `version`.
fn project_version(
    choreography: &ast::Choreography,
    roles: &check::Roles,
    version: u16,
    diagnostics: &mut Diagnostics,
) -> Vec<project::Projection> {
    let selection = versions::select_version(choreography, version);
    let mut procedures = Vec::new();
    for source in &selection.procedures {
        let error_count = diagnostics.get_error_count();
        let procedure = check::check_procedure(source, &selection, roles, diagnostics);
        check::check_marked_fields(&procedure, &selection, version, diagnostics);
        if diagnostics.get_error_count() == error_count {
            procedures.push(procedure);
        }
    }
    check::find_key_types(&mut procedures, diagnostics);
    project::find_inner_timeouts(&mut procedures);
    project::find_external_callees(&mut procedures);
    let project = |procedure| project::project_procedure(&procedures, procedure, diagnostics);
    procedures.iter().filter_map(project).collect()
}

/// Compiles the contents of a `choreography!` block.
pub fn compile_choreography(tokens: TokenStream, options: Options) -> Compilation {
    let mut diagnostics = Diagnostics::default();
    let (mut items, mut projection) = Default::default();
    if let Some(mut choreography) = parse::parse_choreography(tokens, &mut diagnostics) {
        // A statement that did not parse is missing, so checking would report its variables too.
        let has_valid_syntax = diagnostics.get_error_count() == 0;
        let roles = check::check_items(&choreography, &mut diagnostics);
        check::check_attributes(&choreography, &mut diagnostics);
        let ranges = versions::list_version_ranges(&mut choreography, &mut diagnostics);
        let mut versions = Vec::new();
        for &range in ranges.iter().filter(|_| has_valid_syntax) {
            let mut own = Diagnostics::default();
            let projections = project_version(&choreography, &roles, range.first, &mut own);
            versions.push((range, projections, own));
        }
        diagnostics.add_versions(Vec::from_iter(
            (versions.iter_mut()).map(|(range, _, own)| (range.first, std::mem::take(own))),
        ));
        if diagnostics.get_error_count() > 0 {
            versions.clear();
        }
        let mut attributes = choreography.attributes.iter();
        let is_broadcast = options.broadcast_labels
            || attributes.any(|attribute| attribute.path().is_ident(BROADCAST_ATTRIBUTE));
        let latest = versions.last().map_or(&[][..], |version| &version.1);
        projection = describe::describe_projections(&choreography, latest);
        let json = serde_json::Value::to_string(&projection);
        let projections = versions.into_iter().flat_map(|(range, projections, _)| {
            (projections.into_iter()).map(move |projection| (range, projection))
        });
        let mut projections = Vec::from_iter(projections);
        items =
            emit::emit_choreography(&choreography, &roles, &mut projections, &json, is_broadcast);
    }
    Compilation {
        items,
        diagnostics: diagnostics.into_sorted(),
        projection,
    }
}
