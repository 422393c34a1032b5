//! Lists the mutants of a source file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use syn::spanned::Spanned;
use syn::visit::Visit;

use super::mutant::{Mutant, Schema, SourceFile};

/// The number of characters of code that a description quotes.
const MAX_QUOTE_LENGTH: usize = 60;

pub struct Generator {
    pub file: Arc<SourceFile>,
    /// The type of the enclosing `impl`, followed by `::`.
    pub item_prefix: String,
    /// The name and the bytes of the enclosing function, procedure or role.
    pub item: (String, Range<usize>),
    mutants: Vec<Mutant>,
}

pub fn get_range(node: &impl Spanned) -> Range<usize> {
    node.span().byte_range()
}

impl Generator {
    /// Returns the code in `range` on one short line, in backticks.
    pub fn quote_code(&self, range: &Range<usize>) -> String {
        let words = Vec::from_iter(self.file.text[range.clone()].split_whitespace());
        let mut text = words.join(" ").replace(" .", ".");
        if let Some((offset, _)) = text.char_indices().nth(MAX_QUOTE_LENGTH) {
            text.replace_range(offset.., "...");
        }
        format!("`{text}`")
    }

    /// Adds a mutant, unless another operator has made the same change.
    pub fn add_mutant(
        &mut self,
        range: Range<usize>,
        replacement: String,
        change: String,
        schema: Schema,
    ) {
        let is_same = |other: &Mutant| other.range == range && other.replacement == replacement;
        if self.file.text[range.clone()] != replacement && !self.mutants.iter().any(is_same) {
            self.mutants.push(Mutant {
                id: String::new(),
                file: self.file.clone(),
                item: self.item.0.clone(),
                item_range: self.item.1.clone(),
                change,
                range,
                replacement,
                schema,
            });
        }
    }

    pub fn delete_code(&mut self, range: Range<usize>, schema: Schema) {
        let change = format!("delete {}", self.quote_code(&range));
        self.add_mutant(range, String::new(), change, schema);
    }
}

/// Returns the mutants of `file` in source order.
pub fn generate_mutants(file: SourceFile) -> Result<Vec<Mutant>> {
    let syntax: syn::File = syn::parse_str(&file.text).map_err(|error| {
        let line = error.span().start().line;
        anyhow!("{}:{line}: {error}", file.path.display())
    })?;
    let parent = file.crate_directory.parent();
    let path = file
        .path
        .strip_prefix(parent.unwrap_or(&file.crate_directory))?;
    let path = path.display().to_string();
    let mut generator = Generator {
        file: Arc::new(file),
        item_prefix: String::new(),
        item: Default::default(),
        mutants: Vec::new(),
    };
    generator.visit_file(&syntax);
    let mut mutants = generator.mutants;
    mutants.sort_by_key(|mutant| mutant.range.start);
    let mut occurrence_counts = BTreeMap::new();
    for mutant in &mut mutants {
        let key = (mutant.item.clone(), mutant.change.clone());
        let occurrence_count = occurrence_counts.entry(key).or_insert(0);
        *occurrence_count += 1;
        if *occurrence_count > 1 {
            mutant.change += &format!(" (#{occurrence_count})");
        }
        let identity = format!("{path} {} {}", mutant.item, mutant.change);
        let hash = xxhash_rust::xxh3::xxh3_64(identity.as_bytes());
        mutant.id = format!("{:010x}", hash >> 24);
    }
    Ok(mutants)
}
