//! `mutations.toml`: bugs that a protocol's scenarios must catch.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::Spanned;

use crate::files::{get_line_number, normalize_path, parse_toml, read_text};
use crate::harness::Overlay;

const FILE_NAME: &str = "mutations.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MutationFile {
    #[serde(default)]
    mutation: Vec<Spanned<MutationTable>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MutationTable {
    name: String,
    scenario: String,
    description: Option<String>,
    file: Option<PathBuf>,
    find: Option<String>,
    replace: Option<String>,
    #[serde(default)]
    patches: Vec<Patch>,
    volatile_field: Option<String>,
    #[serde(default)]
    fails_expectation: bool,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Patch {
    file: PathBuf,
    find: String,
    replace: String,
}

/// One deliberate bug.
#[derive(Debug)]
pub struct Mutation {
    pub name: String,
    /// The scenario that must catch it.
    pub scenario: String,
    pub description: Option<String>,
    /// `Role.field`, a durable field that a restart resets.
    pub volatile_field: Option<String>,
    /// Whether it makes an expected state unreachable, which no trace can show.
    pub fails_expectation: bool,
    patches: Vec<Patch>,
    /// `file:line` of its table.
    pub location: String,
}

impl Mutation {
    fn from_table(table: MutationTable, directory: &Path, location: &str) -> Result<Self> {
        let is_allowed =
            |character: char| character.is_ascii_alphanumeric() || "-_".contains(character);
        ensure!(
            !table.name.is_empty() && table.name.chars().all(is_allowed),
            "`name` is {:?}, but must consist of ASCII letters, digits, `-` and `_`",
            table.name
        );
        let mut patches = table.patches;
        match (table.file, table.find, table.replace) {
            (Some(file), Some(find), Some(replace)) => patches.insert(
                0,
                Patch {
                    file,
                    find,
                    replace,
                },
            ),
            (None, None, None) => {}
            _ => bail!("`file`, `find` and `replace` must be given together"),
        }
        ensure!(
            !patches.is_empty() || table.volatile_field.is_some(),
            "a mutation needs `file`, `find` and `replace`, or `volatile_field`"
        );
        for patch in &mut patches {
            ensure!(
                !patch.find.is_empty() && patch.find != patch.replace,
                "`find` must be non-empty and differ from `replace`"
            );
            patch.file = normalize_path(&directory.join(&patch.file));
        }
        Ok(Self {
            name: table.name,
            scenario: table.scenario,
            description: table.description,
            volatile_field: table.volatile_field,
            fails_expectation: table.fails_expectation,
            patches,
            location: location.to_owned(),
        })
    }

    /// Returns the patched files. Each patch must match exactly once.
    pub fn apply_patches(&self) -> Result<Overlay> {
        let mut overlay = Overlay::new();
        for patch in &self.patches {
            apply_patch(&mut overlay, patch)
                .with_context(|| format!("{}: mutation `{}`", self.location, self.name))?;
        }
        Ok(overlay)
    }
}

fn apply_patch(
    overlay: &mut Overlay,
    Patch {
        file,
        find,
        replace,
    }: &Patch,
) -> Result<()> {
    let text = overlay.remove(file).map_or_else(|| read_text(file), Ok)?;
    // Unlike `match_indices`, this counts overlapping matches.
    let offsets = text
        .char_indices()
        .map(|(offset, _)| offset)
        .filter(|&offset| text[offset..].starts_with(find));
    let lines: Vec<_> = offsets
        .map(|offset| get_line_number(&text, offset).to_string())
        .collect();
    ensure!(
        !lines.is_empty(),
        "`find` matches nothing in {}",
        file.display()
    );
    ensure!(
        lines.len() == 1,
        "`find` must match once, but matches at lines {} of {}",
        lines.join(", "),
        file.display()
    );
    overlay.insert(file.clone(), text.replacen(find, replace, 1));
    Ok(())
}

/// Returns the mutations of the crate in `directory`; none if it has no such file.
pub fn load_mutations(directory: &Path) -> Result<Vec<Mutation>> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let text = read_text(&path)?;
    let mut mutations: Vec<Mutation> = Vec::new();
    for table in parse_toml::<MutationFile>(&text, &path)?.mutation {
        let location = format!(
            "{}:{}",
            path.display(),
            get_line_number(&text, table.span().start)
        );
        let mutation = Mutation::from_table(table.into_inner(), directory, &location)
            .context(location.clone())?;
        ensure!(
            mutations.iter().all(|other| other.name != mutation.name),
            "{location}: mutation `{}` is declared twice",
            mutation.name
        );
        mutations.push(mutation);
    }
    Ok(mutations)
}

/// Returns the mutation `name` of the crate in `directory`.
pub fn find_mutation(directory: &Path, name: &str) -> Result<Mutation> {
    let mutations = load_mutations(directory)?;
    let names: Vec<_> = mutations
        .iter()
        .map(|mutation| mutation.name.clone())
        .collect();
    mutations
        .into_iter()
        .find(|mutation| mutation.name == name)
        .with_context(|| {
            format!(
                "{} has no mutation `{name}`; its mutations: [{}]",
                directory.join(FILE_NAME).display(),
                names.join(", ")
            )
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::update_file;

    /// Applies a mutation with the given keys. Both files have a byte order mark and CRLF.
    fn apply_mutation(keys: &str) -> Result<Vec<String>, String> {
        let directory = tempfile::tempdir().unwrap();
        let text = format!("\u{feff}\n[[mutation]]\nname = 'bug'\nscenario = 's'\n{keys}\n")
            .replace('\n', "\r\n");
        update_file(&directory.path().join(FILE_NAME), text).unwrap();
        update_file(
            &directory.path().join("lib.rs"),
            "\u{feff}one\r\ntwo\r\nthree\r\n",
        )
        .unwrap();
        let overlay =
            find_mutation(directory.path(), "bug").and_then(|mutation| mutation.apply_patches());
        let prefix = format!("{}/", directory.path().display());
        Ok(overlay
            .map_err(|error| format!("{error:#}").replace(&prefix, ""))?
            .into_values()
            .collect())
    }

    #[test]
    fn patches_apply_in_order() {
        let keys = "file = 'lib.rs'\nfind = '''one\ntwo'''\nreplace = '1'\npatches = [{ file = './lib.rs', find = '1', replace = '2' }]";
        assert_eq!(apply_mutation(keys).unwrap(), ["2\nthree\n"]);
        assert!(
            apply_mutation("volatile_field = 'Role.field'")
                .unwrap()
                .is_empty()
        );
    }

    #[test]
    fn mistakes_name_the_line_and_the_cause() {
        for (keys, expected) in [
            (
                "file = 'lib.rs'\nfind = 'four'\nreplace = ''",
                "2: mutation `bug`: `find` matches nothing in lib.rs",
            ),
            (
                "file = 'lib.rs'\nfind = 't'\nreplace = ''",
                "2: mutation `bug`: `find` must match once, but matches at lines 2, 3",
            ),
            (
                "file = 'lib.rs'\nfind = ''\nreplace = 'a'",
                "2: `find` must be non-empty",
            ),
            (
                "file = 'lib.rs'",
                "2: `file`, `find` and `replace` must be given together",
            ),
            ("", "2: a mutation needs"),
            ("volatile = 'a'", "5: unknown field `volatile`"),
            (
                "volatile_field = 'a'\n[[mutation]]\nname = 'bug'\nscenario = 's'\nvolatile_field = 'b'",
                "6: mutation `bug` is declared twice",
            ),
        ] {
            let message = apply_mutation(keys).unwrap_err();
            assert!(
                message.starts_with(&format!("mutations.toml:{expected}")),
                "{message}"
            );
        }
    }
}
