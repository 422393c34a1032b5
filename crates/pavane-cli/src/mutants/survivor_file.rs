//! `survivors.toml`: the mutants that need not be caught, each with its reason.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Deserialize;
use toml::Spanned;

use super::mutant::Mutant;
use crate::files::{get_line_number, normalize_path, parse_toml, read_text};

pub const FILE_NAME: &str = "survivors.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SurvivorFile {
    #[serde(default)]
    survivor: Vec<Spanned<Explanation>>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Explanation {
    pub file: PathBuf,
    /// `None` stands for every item of the file.
    item: Option<String>,
    /// `None` stands for every mutant of the item.
    changes: Option<Vec<String>>,
    pub reason: String,
    /// `file:line` of its table.
    #[serde(skip)]
    pub location: String,
}

impl Explanation {
    pub fn matches_mutant(&self, mutant: &Mutant) -> bool {
        self.file == mutant.file.path
            && self.item.as_ref().is_none_or(|item| *item == mutant.item)
            && (self.changes.as_ref()).is_none_or(|changes| changes.contains(&mutant.change))
    }
}

/// Returns the explanations of the crate in `directory`; none if it has no such file.
pub fn load_explanations(directory: &Path) -> Result<Vec<Explanation>> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let text = read_text(&path)?;
    let convert_table = |table: Spanned<Explanation>| {
        let location = format!(
            "{}:{}",
            path.display(),
            get_line_number(&text, table.span().start)
        );
        let table = table.into_inner();
        ensure!(
            !table.reason.trim().is_empty(),
            "{location}: `reason` must be non-empty"
        );
        Ok(Explanation {
            file: normalize_path(&directory.join(&table.file)),
            location,
            ..table
        })
    };
    let tables = parse_toml::<SurvivorFile>(&text, &path)?.survivor;
    tables.into_iter().map(convert_table).collect()
}
