//! A process that delays the release of a dead replica's memory (journal/leader-death.md).
//!
//! Linux frees the pages of an exiting process before it closes its sockets, which takes about 0.2 ms for
//! each MiB. The peers start their election only then. The holder shares the address space, and no socket.
//! The node therefore exits at once, and the holder frees the pages.

#![allow(unsafe_code, reason = "`clone` has no safe wrapper")]

use std::ffi::{c_int, c_uint, c_void};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Once;

use nix::libc;

/// A smaller process exits within about 25 ms.
const MIN_RESIDENT_BYTES: usize = 128 << 20;
const STACK_BYTES: usize = 64 << 10;

/// Starts the holder of this process, once `resident_bytes` is large enough to need one.
pub(crate) fn hold_address_space(resident_bytes: usize) {
    static START: Once = Once::new();

    if resident_bytes >= MIN_RESIDENT_BYTES {
        START.call_once(|| _ = spawn_parent_thread().inspect_err(log_failure));
    }
}

fn log_failure(error: &io::Error) {
    tracing::info!(%error, "cannot start `pavane-memory`, so a failover may wait until this process's memory is freed");
}

fn spawn_parent_thread() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let descriptor = reader.as_raw_fd();
    // The pipe stays open until this process exits or executes another program.
    std::mem::forget((reader, writer));
    // The holder inherits the name.
    let builder = std::thread::Builder::new().name("pavane-memory".to_owned());
    builder.spawn(move || run_holder(descriptor).inspect_err(log_failure))?;
    Ok(())
}

fn check_result(result: libc::c_long) -> io::Result<libc::c_long> {
    match result {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(result),
    }
}

/// Starts the holder, which waits for the end of the pipe `descriptor`, and waits for it.
fn run_holder(descriptor: RawFd) -> io::Result<()> {
    let stack = Vec::leak(vec![0u128; STACK_BYTES / size_of::<u128>()]);
    // SAFETY: `signals` is initialized before its use, and only this thread's mask changes.
    unsafe {
        // The holder inherits the mask, and must not run the node's signal handlers.
        let mut signals = std::mem::zeroed();
        libc::sigfillset(&raw mut signals);
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const signals, std::ptr::null_mut());
    }
    // SAFETY: the holder has its own copy of the descriptor table, and a stack that is never freed. It shares
    // this thread's `errno`, which only a failed call would change.
    let pid = check_result(unsafe {
        libc::clone(
            wait_for_node_exit,
            stack.as_mut_ptr_range().end.cast(),
            libc::CLONE_VM | libc::SIGCHLD,
            std::ptr::without_provenance_mut(descriptor as usize),
        )
        .into()
    })?;
    let mut status = 0;
    // SAFETY: `status` is valid for the call.
    check_result(unsafe { libc::waitpid(pid as c_int, &raw mut status, 0) }.into())?;
    match libc::WIFEXITED(status) {
        true => Err(io::ErrorKind::Unsupported.into()),
        false => Ok(()),
    }
}

/// Runs in the holder, which must not allocate or use thread-local storage. It exits at once if it cannot close
/// the node's descriptors, as before Linux 5.9.
extern "C" fn wait_for_node_exit(argument: *mut c_void) -> c_int {
    let descriptor = argument.addr() as c_uint;
    for (first, last) in [
        (0, descriptor.saturating_sub(1)),
        (descriptor + 1, c_uint::MAX),
    ] {
        // SAFETY: the descriptor table is the holder's own, and no code in this process uses them afterwards.
        if unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) } != 0 {
            return 1;
        }
    }
    // SAFETY: `descriptor` stays open until this process exits.
    let reader = unsafe { BorrowedFd::borrow_raw(descriptor as RawFd) };
    _ = rustix::io::read(reader, &mut [0]);
    0
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::path::{Path, PathBuf};
    use std::process::{Command, Stdio};
    use std::time::{Duration, Instant};

    const NODE_VARIABLE: &str = "PAVANE_TEST_HOLDS_ADDRESS_SPACE";

    fn wait_for<T>(find_value: impl Fn() -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            if let Some(value) = find_value() {
                return value;
            }
            assert!(Instant::now() < deadline, "no value within 60 s");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    fn read_status(directory: &Path) -> String {
        fs::read_to_string(directory.join("status")).unwrap_or_default()
    }

    fn find_child(pid: u32) -> Option<PathBuf> {
        let entries = fs::read_dir("/proc").unwrap().flatten();
        (entries.map(|entry| entry.path()))
            .find(|directory| read_status(directory).contains(&format!("PPid:\t{pid}\n")))
    }

    #[test]
    fn holder_keeps_only_its_pipe_and_exits_with_the_node() {
        if std::env::var_os(NODE_VARIABLE).is_some() {
            hold_address_space(MIN_RESIDENT_BYTES);
            return drop(io::stdin().read_line(&mut String::new()));
        }
        let mut node = Command::new(std::env::current_exe().unwrap())
            .arg("holder_keeps_only_its_pipe")
            .env(NODE_VARIABLE, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        let holder = wait_for(|| find_child(node.id()));
        wait_for(|| (fs::read_dir(holder.join("fd")).unwrap().count() == 1).then_some(()));
        assert!(read_status(&holder).starts_with("Name:\tpavane-memory\n"));

        node.kill().unwrap();
        node.wait().unwrap();
        // A process that has exited, and is not yet reaped, has no memory.
        wait_for(|| (!read_status(&holder).contains("RssAnon:")).then_some(()));
    }
}
