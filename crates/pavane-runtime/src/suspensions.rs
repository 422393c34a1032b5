//! The file in which a node keeps the durable instances whose step has panicked.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::{fs, io, rc::Rc};

use pavane_core::{Resolution, Suspension, Suspensions};
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::config::write_file_atomically;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Contents {
    format_version: u32,
    suspensions: Vec<Suspension>,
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
            format_version: FORMAT_VERSION,
            suspensions,
        } => Suspensions::restore(suspensions),
        Contents { format_version, .. } => Err(io::Error::other(format!(
            "the file has format version {format_version}, expected {FORMAT_VERSION}"
        ))),
    }
}

impl SuspensionFile {
    pub fn load(node_directory: &Path) -> Result<Self, NodeError> {
        let path = node_directory.join("suspended.json");
        match read_suspensions(&path) {
            Ok(suspensions) => Ok(Self {
                path,
                suspensions: Rc::new(suspensions),
            }),
            Err(error) => Err(NodeError::Recovery { path, error }),
        }
    }

    fn save_suspensions(&self) -> Result<(), String> {
        let contents = Contents {
            format_version: FORMAT_VERSION,
            suspensions: self.suspensions.list_stored(),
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
