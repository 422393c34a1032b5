//! The optional record of every request, as JSON lines.

use std::fs::File;
use std::io::{self, Write as _};
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};
use serde::Serialize;

use super::generator::Body;
use super::recorder::Request;
use super::run::Run;
use super::verifier::{Condition, ReadItem, RequestIdentity, Write};

const FORMAT_VERSION: u32 = 1;

/// How a request ended.
#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum HistoryResult<'a> {
    Committed { position: u64, version: u64 },
    Conflict,
    Read { items: &'a [ReadItem] },
    NoEffect,
    Unknown,
}

#[derive(Serialize)]
struct CommitFields<'a> {
    #[serde(flatten)]
    identity: RequestIdentity,
    conditions: &'a [Condition],
    writes: &'a [Write],
}

#[derive(Serialize)]
struct Line<'a> {
    operation: &'a str,
    send_us: u64,
    response_us: u64,
    #[serde(flatten)]
    commit: Option<CommitFields<'a>>,
    #[serde(flatten)]
    result: HistoryResult<'a>,
}

/// The file that all threads append to.
pub struct History(Mutex<File>);

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        writeln!(
            file,
            "{}",
            serde_json::json!({ "format_version": FORMAT_VERSION })
        )?;
        Ok(Self(Mutex::new(file)))
    }

    pub fn create_buffer<'a>(&'a self, run: &'a Run) -> HistoryBuffer<'a> {
        HistoryBuffer {
            history: self,
            run,
            lines: Vec::new(),
        }
    }
}

/// One thread's unwritten lines.
pub struct HistoryBuffer<'a> {
    history: &'a History,
    run: &'a Run,
    lines: Vec<u8>,
}

impl HistoryBuffer<'_> {
    pub fn add_line(&mut self, request: &Request, response_us: u64, result: HistoryResult) {
        let commit = match &request.arrival.body {
            Body::Commit {
                identity,
                conditions,
                writes,
            } => Some(CommitFields {
                identity: *identity,
                conditions,
                writes,
            }),
            Body::Read { .. } | Body::Scan { .. } => None,
        };
        let operation =
            &self.run.workload.operations[request.arrival.operation_index as usize].name;
        let line = Line {
            operation,
            send_us: request.sent.time_us,
            response_us,
            commit,
            result,
        };
        serde_json::to_writer(&mut self.lines, &line).expect("a line has only string keys");
        self.lines.push(b'\n');
    }

    pub fn flush_lines(&mut self) -> io::Result<()> {
        self.history
            .0
            .lock()
            .expect("a write does not panic")
            .write_all(&self.lines)?;
        self.lines.clear();
        Ok(())
    }
}
