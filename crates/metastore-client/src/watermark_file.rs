//! Keeps a client's watermark between runs, in one file for each user and cluster.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pavane::Watermark;
use serde::{Deserialize, Serialize};

/// The content of the file, as JSON. The Python client shares it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
pub(crate) struct WatermarkRecord {
    pub watermark: Watermark,
    /// Whether the store lacked `watermark` at the last verification.
    pub is_lost: bool,
}

/// Returns `$XDG_STATE_HOME/metastore/watermarks`, or `None` for a user without a home directory.
pub(crate) fn get_default_directory() -> Option<PathBuf> {
    Some(dirs::state_dir()?.join("metastore/watermarks"))
}

pub(crate) struct WatermarkFile {
    path: PathBuf,
    /// The last record that this client has loaded or tried to save. Its history contains that watermark.
    last_record: WatermarkRecord,
    /// Another client's watermark that this one's history is known to contain.
    pub verified_watermark: Watermark,
    /// Whether a watermark of another epoch has prevented the last save.
    pub is_blocked: bool,
}

impl WatermarkFile {
    pub fn open(directory: &Path, cluster_id: &str) -> io::Result<(Self, WatermarkRecord)> {
        fs::create_dir_all(directory)?;
        let path = directory.join(format!("{cluster_id}.json"));
        let last_record = read_record(&open_file(&path)?);
        let file = Self {
            path,
            last_record,
            verified_watermark: Watermark::default(),
            is_blocked: false,
        };
        Ok((file, last_record))
    }

    fn covers_watermark(&self, own: Watermark, stored: Watermark) -> bool {
        [own, self.last_record.watermark, self.verified_watermark]
            .into_iter()
            .any(|known| known.select_later(stored) == Some(known))
    }

    /// Returns the stored watermark if only the store can tell whether `own` covers it.
    pub fn find_unverified_watermark(&self, own: Watermark) -> Option<Watermark> {
        let stored = read_record(&File::open(&self.path).ok()?).watermark;
        (own.select_later(stored).is_none() && !self.covers_watermark(own, stored))
            .then_some(stored)
    }

    /// Saves `record`, unless another client has saved a watermark that `record` may not cover.
    pub fn save_record(&mut self, record: WatermarkRecord) -> io::Result<()> {
        if record == self.last_record && !self.is_blocked {
            return Ok(());
        }
        let file = open_file(&self.path)?;
        // A paused client that holds the lock must not block this one.
        file.try_lock()?;
        let stored = read_record(&file).watermark;
        let is_covered = self.covers_watermark(record.watermark, stored);
        self.is_blocked = !is_covered && record.watermark.select_later(stored).is_none();
        if is_covered {
            // One write of a constant length leaves either record after a crash.
            let text = format!("{:127}\n", serde_json::to_string(&record)?);
            file.write_all_at(text.as_bytes(), 0)?;
        }
        self.last_record = record;
        Ok(())
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
}

/// A new file has the default record.
fn read_record(file: &File) -> WatermarkRecord {
    serde_json::from_reader(io::BufReader::new(file)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(text: &str) -> WatermarkRecord {
        WatermarkRecord {
            watermark: text.to_owned().try_into().unwrap(),
            is_lost: false,
        }
    }

    #[test]
    fn a_client_replaces_only_a_watermark_that_its_history_contains() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || WatermarkFile::open(directory.path(), "cluster").unwrap();
        let mut clients = [open_file().0, open_file().0];
        for (client_index, saved, expected) in [
            (0, "a-0-1000", "a-0-1000"),
            (1, "a-0-5", "a-0-1000"),
            // Epoch b may follow a rollback to the count 5.
            (1, "b-0-6", "a-0-1000"),
            (0, "b-0-7", "b-0-7"),
            (1, "b-0-8", "b-0-8"),
        ] {
            clients[client_index]
                .save_record(create_record(saved))
                .unwrap();
            assert_eq!(open_file().1, create_record(expected), "after {saved}");
        }
    }
}
