//! The version of the authorities that a command is publishing. A node may have it before the
//! command's directory does, so a repetition of an interrupted command continues from it.

use std::fs;
use std::path::Path;

use super::{Certificates, format_error, remove_file};
use crate::config::write_file_atomically;

const PROPOSAL_FILE: &str = "proposal.json";

impl Certificates {
    /// Durably stores the [common files](Self::select_common_files) as the proposal of `directory`.
    pub fn save_proposal(&self, directory: &Path) -> Result<(), String> {
        let bytes = serde_json::to_vec(&self.select_common_files()).map_err(format_error)?;
        write_file_atomically(&directory.join(PROPOSAL_FILE), &bytes, 0o600).map_err(format_error)
    }

    /// Returns the proposal that an interrupted command has left in `directory`.
    pub fn load_proposal(directory: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(directory.join(PROPOSAL_FILE)).ok()?).ok()
    }

    /// Deletes the proposal of `directory`.
    pub fn remove_proposal(directory: &Path) -> Result<(), String> {
        remove_file(&directory.join(PROPOSAL_FILE))
    }
}
