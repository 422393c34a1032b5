//! The file in which a node keeps the durable instances whose step has panicked.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::{fs, io, rc::Rc};

use pavane_core::{Resolution, Suspension, Suspensions};
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::config::write_file_atomically;

pub(crate) const SUSPENSION_FILE_NAME: &str = "suspended.json";
/// Version 1 lacks the `repeats` of a [`Suspension`].
const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Contents {
    format_version: u32,
    suspensions: Vec<Suspension>,
    /// Whether the last process panicked while it encoded a record. It applies to the next one only.
    #[serde(default)]
    has_encoding_panic: bool,
}

#[derive(Clone)]
pub(crate) struct SuspensionFile {
    path: PathBuf,
    pub suspensions: Rc<Suspensions>,
}

fn read_suspensions(path: &Path) -> io::Result<Suspensions> {
    if !path.try_exists()? {
        return Ok(Suspensions::default());
    }
    match serde_json::from_slice(&fs::read(path)?)? {
        Contents {
            format_version: 1..=FORMAT_VERSION,
            suspensions,
            has_encoding_panic,
        } => Suspensions::restore(suspensions)
            .inspect(|restored| restored.encodes_each_step.set(has_encoding_panic)),
        Contents { format_version, .. } => Err(io::Error::other(format!(
            "the file has format version {format_version}, expected 1 to {FORMAT_VERSION}"
        ))),
    }
}

impl SuspensionFile {
    pub fn load(node_directory: &Path) -> Result<Self, NodeError> {
        let path = node_directory.join(SUSPENSION_FILE_NAME);
        match read_suspensions(&path) {
            Ok(suspensions) => {
                let file = Self {
                    path,
                    suspensions: Rc::new(suspensions),
                };
                if file.suspensions.encodes_each_step.get() {
                    // After a failure, the next process only encodes each step too.
                    _ = file.save_suspensions();
                }
                Ok(file)
            }
            Err(error) => Err(NodeError::Recovery { path, error }),
        }
    }

    fn save_suspensions(&self) -> Result<(), String> {
        let contents = Contents {
            format_version: FORMAT_VERSION,
            suspensions: self.suspensions.list_stored(),
            has_encoding_panic: self.suspensions.is_writing_record.get(),
        };
        let json = serde_json::to_string(&contents).expect("a suspension has only string keys");
        write_file_atomically(&self.path, json.as_bytes(), 0o600).map_err(|error| error.to_string())
    }

    /// Calls `run`. If a durable step in it panics, its instance is suspended before the panic continues.
    pub fn record_panic<R>(&self, run: impl FnOnce() -> R) -> R {
        catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
            let message = payload.downcast_ref::<String>().map(String::as_str);
            let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
            if let Some(instance) = self.suspensions.suspend_running_frame(message) {
                let (id, procedure) = (instance.id, instance.procedure);
                match self.save_suspensions() {
                    Ok(()) => tracing::error!(
                        "instance {id} of `{procedure}` panicked, and is suspended: {message}; start the node, then see `pavane cluster resolve --help`"
                    ),
                    Err(error) => tracing::error!("cannot suspend instance {id} of `{procedure}`, which panicked: {error}"),
                }
            } else if self.suspensions.is_writing_record.get()
                && let Err(error) = self.save_suspensions()
            {
                tracing::error!("cannot record that a value has no encoding: {error}");
            }
            resume_unwind(payload)
        })
    }

    pub fn resolve_instance(&self, id: &str, resolution: Resolution) -> Result<(), String> {
        if !self.suspensions.resolve_instance(id, resolution) {
            return Err(format!("this node has no suspended instance `{id}`"));
        }
        tracing::warn!(id, ?resolution, "resolved a suspended instance");
        self.save_suspensions()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_in_a_record_makes_only_the_next_process_encode_each_step() {
        let directory = tempfile::tempdir().unwrap();
        let load_file = || SuspensionFile::load(directory.path()).unwrap();
        let file = load_file();
        file.suspensions.is_writing_record.set(true);
        catch_unwind(AssertUnwindSafe(|| {
            file.record_panic(|| panic!("no encoding"))
        }))
        .unwrap_err();
        assert!(load_file().suspensions.encodes_each_step.get());
        assert!(!load_file().suspensions.encodes_each_step.get());
    }

    #[test]
    fn file_of_version_1_keeps_its_suspensions() {
        let directory = tempfile::tempdir().unwrap();
        let frame_id = pavane_core::encode(&(pavane_core::Member::from_node(0), [1_u64; 3]));
        let contents = serde_json::json!({ "format_version": 1, "suspensions": [{
            "instance": { "id": "01", "procedure": "P::run", "location": "lib.rs:1", "message": "" },
            "encoded_frame_id": frame_id, "suspends_trigger": false, "resolution": null,
        }] });
        fs::write(
            directory.path().join("suspended.json"),
            contents.to_string(),
        )
        .unwrap();
        for _ in 0..2 {
            let file = SuspensionFile::load(directory.path()).unwrap();
            assert_eq!(file.suspensions.list_instances()[0].id, "01");
            file.save_suspensions().unwrap();
        }
    }
}
