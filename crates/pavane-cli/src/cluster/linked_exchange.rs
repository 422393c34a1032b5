//! Exchanges two directories of executables on a file system without `RENAME_EXCHANGE`, such as NFS.
//!
//! Each file of `current` becomes a symbolic link through [`SELECTOR_NAME`], whose replacement switches all of them at
//! once. They then become hard links to the new files. `current` thus has a whole build after every step.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::files::{create_private_directory, sync_path};

/// The symbolic link in `current` to the directory whose files it shows.
const SELECTOR_NAME: &str = ".build";

/// All paths are entries of one directory.
pub struct LinkedExchange<'a> {
    pub current: &'a Path,
    pub pending: &'a Path,
    /// Holds a directory while it is written or deleted.
    pub staged: &'a Path,
    /// Has the former files of `current`, and exists from the first step to the last one.
    pub saved: &'a Path,
}

fn list_file_names(directory: &Path) -> io::Result<BTreeSet<OsString>> {
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        names.extend((!entry.file_type()?.is_dir()).then(|| entry.file_name()));
    }
    Ok(names)
}

fn get_sibling_path(path: &Path) -> PathBuf {
    Path::new("..").join(path.file_name().expect("the directory has a name"))
}

impl LinkedExchange<'_> {
    fn clear_staged_directory(&self) -> Result<()> {
        if self.staged.try_exists()? {
            fs::remove_dir_all(self.staged)?;
        }
        create_private_directory(self.staged)
    }

    /// Returns false if `current` is itself a link, which other directories may share, or the file system has no links.
    pub fn is_possible(&self) -> Result<bool> {
        self.clear_staged_directory()?;
        let [first, second] = ["first", "second"].map(|name| self.staged.join(name));
        let result = symlink(".", &first).and_then(|()| fs::hard_link(&first, second));
        fs::remove_dir_all(self.staged)?;
        Ok(result.is_ok() && !self.current.is_symlink())
    }

    /// Durably replaces the entry `name` of `current` by the result of `create_link`.
    fn replace_entry(
        &self,
        name: impl AsRef<Path>,
        create_link: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<()> {
        self.clear_staged_directory()?;
        let path = self.staged.join("link");
        create_link(&path)?;
        fs::rename(path, self.current.join(name))?;
        sync_path(self.current)
    }

    fn rename_directory(&self, source: &Path, destination: &Path) -> Result<()> {
        fs::rename(source, destination)?;
        sync_path(&self.current.with_file_name("."))
    }

    /// Runs the next step, which it derives from the files. Returns true after the last one.
    pub fn run_step(&self) -> Result<bool> {
        let selector_path = self.current.join(SELECTOR_NAME);
        if !self.saved.try_exists()? {
            self.clear_staged_directory()?;
            for name in list_file_names(self.current)? {
                fs::hard_link(self.current.join(&name), self.staged.join(&name))?;
            }
            sync_path(self.staged)?;
            return self
                .rename_directory(self.staged, self.saved)
                .map(|()| false);
        }
        if !self.pending.try_exists()? {
            if selector_path.is_symlink() {
                fs::remove_file(selector_path)?;
                return sync_path(self.current).map(|()| false);
            }
            return self
                .rename_directory(self.saved, self.pending)
                .map(|()| true);
        }
        let select_directory = |directory| {
            self.replace_entry(SELECTOR_NAME, |path| {
                symlink(get_sibling_path(directory), path)
            })
        };
        if !selector_path.is_symlink() {
            return select_directory(self.saved).map(|()| false);
        }
        let new_names = list_file_names(self.pending)?;
        let get_target = |name: &OsString| Path::new(SELECTOR_NAME).join(name);
        let (linked_names, unlinked_names): (Vec<_>, Vec<_>) = (&list_file_names(self.saved)?
            | &new_names)
            .into_iter()
            .partition(|name| {
                fs::read_link(self.current.join(name))
                    .is_ok_and(|target| target == get_target(name))
            });
        if fs::read_link(selector_path)? != get_sibling_path(self.pending) {
            match unlinked_names.first() {
                Some(name) => self.replace_entry(name, |path| symlink(get_target(name), path))?,
                None => select_directory(self.pending)?,
            }
            return Ok(false);
        }
        match linked_names.first() {
            Some(name) if new_names.contains(name) => {
                self.replace_entry(name, |path| fs::hard_link(self.pending.join(name), path))?
            }
            Some(name) => {
                fs::remove_file(self.current.join(name))?;
                sync_path(self.current)?
            }
            None => {
                self.clear_staged_directory()?;
                self.rename_directory(self.pending, self.staged)?
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::super::build_directories::{BuildDirectories, complete_interrupted_installation};
    use super::*;

    const OLD_BUILD: [Option<&str>; 4] = [Some("old"), Some("old"), Some("old"), None];
    const NEW_BUILD: [Option<&str>; 4] = [None, Some("new"), Some("new"), Some("new")];
    const NAMES: [&str; 4] = ["a", "b", "c", "d"];

    fn has_build(directory: &Path, expected: [Option<&str>; 4]) -> bool {
        let texts = NAMES.map(|name| fs::read_to_string(directory.join(name)).ok());
        texts.each_ref().map(Option::as_deref) == expected
    }

    #[test]
    fn each_step_leaves_a_whole_build_from_which_the_next_command_completes_the_installation() {
        for step_count in 1.. {
            let root = tempfile::tempdir().unwrap();
            let directories = BuildDirectories::new(root.path());
            let exchange = directories.create_linked_exchange();
            for (directory, build) in [(exchange.current, OLD_BUILD), (exchange.pending, NEW_BUILD)]
            {
                fs::create_dir(directory).unwrap();
                for (name, text) in NAMES.iter().zip(build) {
                    text.inspect(|text| fs::write(directory.join(name), text).unwrap());
                }
            }
            fs::write(exchange.current.join(".replaced"), "").unwrap();
            assert!(exchange.is_possible().unwrap());
            let is_complete = (0..step_count).any(|_| exchange.run_step().unwrap());
            assert!(
                has_build(exchange.current, OLD_BUILD) || has_build(exchange.current, NEW_BUILD),
                "step {step_count}"
            );

            complete_interrupted_installation(root.path()).unwrap();
            assert!(has_build(exchange.current, NEW_BUILD));
            assert!(has_build(&directories.previous, OLD_BUILD));
            assert_eq!(fs::read_dir(root.path()).unwrap().count(), 2);
            let entries = fs::read_dir(exchange.current).unwrap();
            let types = entries.map(|entry| entry.unwrap().file_type().unwrap().is_file());
            assert_eq!(Vec::from_iter(types), [true; 3]);
            if is_complete {
                break;
            }
        }
    }
}
