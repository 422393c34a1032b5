//! Keeps `process::exit` in user code from choosing the checker's exit code, which is its verdict.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU8, Ordering};

unsafe extern "C" {
    safe fn atexit(handler: extern "C" fn()) -> c_int;
    safe fn _exit(exit_code: c_int) -> !;
}

/// 0 unless an [`ExitGuard`] exists.
static EXIT_CODE: AtomicU8 = AtomicU8::new(0);

/// While it exists, an exit of the process is an error.
pub(crate) struct ExitGuard(());

impl ExitGuard {
    pub fn new(exit_code: u8) -> Self {
        EXIT_CODE.store(exit_code, Ordering::SeqCst);
        atexit(report_exit);
        Self(())
    }
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        EXIT_CODE.store(0, Ordering::SeqCst);
    }
}

extern "C" fn report_exit() {
    if let exit_code @ 1.. = EXIT_CODE.load(Ordering::SeqCst) {
        eprintln!(
            "error: local code called `process::exit` before the check ended; use `assert` or `context.set_problem`"
        );
        _exit(exit_code.into());
    }
}
