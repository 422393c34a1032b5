//! A search that runs beside the inspection of its protocol. Its report counts only if that finds nothing.

use std::io::{IsTerminal, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, set_parent_process_death_signal, waitid,
};

use super::Verdict;

/// The standard output of a search.
#[derive(Default)]
struct Report {
    withheld_bytes: Vec<u8>,
    is_released: bool,
}

impl Report {
    /// A reader that closes the pipe must not change the exit code.
    fn append_bytes(&mut self, bytes: &[u8]) {
        self.withheld_bytes.extend(bytes);
        if self.is_released {
            let mut output = std::io::stdout();
            _ = (output.write_all(&std::mem::take(&mut self.withheld_bytes)))
                .and_then(|()| output.flush());
        }
    }

    fn release_bytes(&mut self) {
        self.is_released = true;
        self.append_bytes(&[]);
    }
}

fn lock_report(report: &Mutex<Report>) -> MutexGuard<'_, Report> {
    report.lock().expect("writing does not panic")
}

/// Waits until the child `pid` has ended, without reaping it.
fn has_found_violation(pid: Pid) -> bool {
    let status = waitid(
        WaitId::Pid(pid),
        WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
    );
    status
        .ok()
        .flatten()
        .and_then(|status| status.exit_status())
        == Some(Verdict::Violation.get_exit_code().into())
}

/// A running checker. Dropping it kills the process, and discards its report.
pub struct EarlySearch {
    child: Child,
    report: Arc<Mutex<Report>>,
    reader: Option<JoinHandle<()>>,
}

impl EarlySearch {
    /// The checker ends with the calling thread, so that a signal for this process stops the search.
    #[allow(unsafe_code, reason = "`Command` cannot set the signal")]
    pub fn start(mut command: Command) -> Result<Self> {
        // SAFETY: the closure makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let mut child =
            (command.stdout(Stdio::piped()).spawn()).context("cannot run the checker")?;
        let mut output = child.stdout.take().expect("standard output is piped");
        let report = Arc::new(Mutex::new(Report::default()));
        let (shared_report, pid) = (report.clone(), Pid::from_child(&child));
        let reader = std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = output.read(&mut buffer) {
                lock_report(&shared_report).append_bytes(&buffer[..length]);
            }
            // A person can read a violation meanwhile. The output for a program does not depend on timing.
            if std::io::stdout().is_terminal() && has_found_violation(pid) {
                let mut report = lock_report(&shared_report);
                if !report.is_released {
                    report.release_bytes();
                    eprintln!(
                        "note: the inspection of the protocol is still running, and may reject a pass above"
                    );
                }
            }
        });
        Ok(Self {
            child,
            report,
            reader: Some(reader),
        })
    }

    /// Prints the report so far and all that follows, and waits for the checker.
    pub fn release_output(mut self) -> Result<ExitStatus> {
        lock_report(&self.report).release_bytes();
        self.reader.take().map(JoinHandle::join);
        Ok(self.child.wait()?)
    }
}

impl Drop for EarlySearch {
    fn drop(&mut self) {
        _ = self.child.kill();
        self.reader.take().map(JoinHandle::join);
        _ = self.child.wait();
    }
}
