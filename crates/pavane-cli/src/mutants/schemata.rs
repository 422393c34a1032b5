//! Compiles many mutants into one executable, which selects one at run time: the mutant schemata of
//! Untch, Offutt and Harrold (ISSTA 1993). See journal/generated-mutants.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use cargo_metadata::diagnostic::Diagnostic;

use super::mutant::{Mutant, Schema};
use crate::check::Checker;
use crate::files::normalize_path;
use crate::harness::{CompileErrors, MUTANT_SELECTION_PATH, Overlay};
use crate::workspace::ProtocolPackage;

/// The functions of `pavane::mutant_selection` take a `u16`.
pub const MAX_MUTANT_COUNT: usize = 1 << u16::BITS;

/// Returns the texts before and after the range of the mutant with `index`.
fn format_wrapper(index: usize, mutant: &Mutant) -> Option<(String, String)> {
    let module = MUTANT_SELECTION_PATH;
    let is_active = format!("{module}::is_active({index})");
    let (prefix, suffix) = match &mutant.schema {
        // The original comes first, so that rustc reports a mismatch of types in the replacement.
        Schema::Expression(code) => (
            format!("(if !{is_active} {{ "),
            &*format!(" }} else {{ {code} }})"),
        ),
        Schema::Condition(value) => (format!("{module}::force_condition({index}, {value}, "), ")"),
        Schema::Comparison(operator) => {
            let operator = &mutant.file.text[operator.clone()];
            let direction = if operator.starts_with('<') {
                "Less"
            } else {
                "Greater"
            };
            let arguments = format!(
                "::core::cmp::Ordering::{direction}, {}",
                operator.ends_with('=')
            );
            (
                format!("{module}::compare_values({index}, {arguments}, &("),
                "))",
            )
        }
        Schema::Statements => (format!("if !{is_active} {{ "), " }"),
        Schema::Result(code) => (format!("{{ if {is_active} {{ return {code}; }} "), " }"),
        Schema::Wait => (format!("{module}::skip_wait({index}, "), ")"),
        Schema::Action(name) => (format!("if {name}.(!{is_active}) {{ "), " }"),
        Schema::Message => (String::new(), &*format!(" when (!{is_active})")),
        Schema::VolatileField(_) | Schema::Rebuild => return None,
    };
    Some((prefix, suffix.to_owned()))
}

/// Where the prefix and the suffix of a mutant are in the instrumented text.
type WrapperRanges = [Range<usize>; 2];

/// The instrumented files, with the position of each mutant by its index.
#[derive(Default)]
pub struct Instrumentation {
    pub overlay: Overlay,
    wrappers: BTreeMap<usize, WrapperRanges>,
}

impl Instrumentation {
    pub fn new(mutants: &[Mutant], indices: &BTreeSet<usize>) -> Self {
        // The outermost comes first. A comparison is split at its operator, so it is the innermost
        // of its range; the condition of a `wait` changes its type, so it is the outermost.
        let mut indices = Vec::from_iter(indices.iter().copied());
        indices.sort_by_key(|&index| {
            let Mutant {
                file,
                range,
                schema,
                ..
            } = &mutants[index];
            let depth = match schema {
                Schema::Statements | Schema::Wait => 0,
                Schema::Comparison(_) => 2,
                _ => 1,
            };
            (&file.path, range.start, Reverse(range.end), depth)
        });
        let mut instrumentation = Self::default();
        for indices in indices.chunk_by(|&a, &b| mutants[a].file.path == mutants[b].file.path) {
            instrumentation.add_file(mutants, indices);
        }
        instrumentation
    }

    fn add_file(&mut self, mutants: &[Mutant], indices: &[usize]) {
        // At one offset, suffixes close from the inside, and then prefixes open from the outside.
        let mut edits = Vec::new();
        for (order, &index) in (1_isize..).zip(indices) {
            let mutant = &mutants[index];
            if let Some((prefix, suffix)) = format_wrapper(index, mutant) {
                let Range { start, end } = mutant.range;
                edits.push((start..start, order, prefix, Some((index, 0))));
                edits.push((end..end, -order, suffix, Some((index, 1))));
            }
            if let Schema::Comparison(operator) = &mutant.schema {
                edits.push((operator.clone(), order, "), &(".to_owned(), None));
            }
        }
        edits.sort_by_key(|(range, order, ..)| (range.start, *order));
        let file = &mutants[indices[0]].file;
        let (mut text, mut offset) = (String::new(), 0);
        for (range, _, new_text, wrapper) in edits {
            text += &file.text[offset..range.start];
            if let Some((index, side)) = wrapper {
                self.wrappers.entry(index).or_default()[side] =
                    text.len()..text.len() + new_text.len();
            }
            text += &new_text;
            offset = range.end;
        }
        self.overlay
            .insert(file.path.clone(), text + &file.text[offset..]);
    }

    /// Returns the mutants that may have caused `error`.
    fn find_causes(&self, mutants: &[Mutant], error: &Diagnostic, root: &Path) -> Vec<usize> {
        let Some(span) = error.spans.iter().find(|span| span.is_primary) else {
            return Vec::new();
        };
        let path = normalize_path(&root.join(&span.file_name));
        let (start, end) = (span.byte_start as usize, span.byte_end as usize);
        let select_mutants = |is_cause: &dyn Fn(&Mutant, &WrapperRanges) -> bool| {
            let wrappers = self.wrappers.iter().filter(|&(&index, ranges)| {
                mutants[index].file.path == path && is_cause(&mutants[index], ranges)
            });
            Vec::from_iter(wrappers.map(|(&index, _)| index))
        };
        let replaced = select_mutants(&|mutant, [prefix, suffix]| match mutant.schema {
            Schema::Expression(_) => suffix.contains(&start),
            Schema::Result(_) => prefix.start < start && end <= prefix.end,
            _ => false,
        });
        if !replaced.is_empty() {
            return replaced;
        }
        let enclosing = select_mutants(&|mutant, [prefix, suffix]| {
            !matches!(mutant.schema, Schema::Result(_))
                && prefix.start <= start
                && end <= suffix.end
        });
        if let Some(&index) = enclosing
            .iter()
            .min_by_key(|&&index| mutants[index].range.len())
        {
            return vec![index];
        }
        select_mutants(&|mutant, _| mutant.get_item_lines().contains(&span.line_start))
    }
}

/// A checker with many mutants.
pub struct Schemata<'a> {
    pub checker: Checker<'a>,
    /// The indices of the mutants that `checker` can select. Each of the others needs a build of its own:
    /// a replacement of another type than the original compiles only by itself.
    pub included: BTreeSet<usize>,
}

/// Builds the mutants with `indices`. Each failed build removes at least one mutant.
pub fn build_schemata<'a>(
    package: &'a ProtocolPackage,
    mutants: &[Mutant],
    indices: &[usize],
) -> Result<Schemata<'a>> {
    let mut included = BTreeSet::from_iter(indices.iter().copied());
    included.retain(|&index| mutants[index].schema != Schema::Rebuild);
    loop {
        let mut instrumentation = Instrumentation::new(mutants, &included);
        // Only a build with an overlay reports the reached mutants.
        let file = &mutants[indices[0]].file;
        (instrumentation.overlay.entry(file.path.clone())).or_insert_with(|| file.text.clone());
        let error = match Checker::build(package, &instrumentation.overlay) {
            Ok(checker) => {
                return Ok(Schemata { checker, included });
            }
            Err(error) => error,
        };
        let Some(CompileErrors(diagnostics)) = error.downcast_ref() else {
            return Err(error);
        };
        let previous_count = included.len();
        for diagnostic in diagnostics {
            let causes = instrumentation.find_causes(mutants, diagnostic, &package.workspace_root);
            included.retain(|index| !causes.contains(index));
        }
        if included.len() == previous_count {
            return Err(error);
        }
    }
}
