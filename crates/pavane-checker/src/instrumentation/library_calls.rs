//! Records calls of the C library whose results differ between runs or machines.
//!
//! A symbol that the executable defines takes precedence over that of the shared C library, for the
//! standard library and for every dependency. Each definition records the call and forwards it.

use std::cell::Cell;
use std::ffi::{c_char, c_void};
use std::sync::atomic::{AtomicPtr, Ordering};

thread_local! {
    static FIRST_ACCESS: Cell<Option<&'static &'static str>> = const { Cell::new(None) };
    static HAS_RANDOMNESS: Cell<bool> = const { Cell::new(true) };
}

/// Runs `function`, for which `getrandom` returns zeros.
pub(super) fn run_without_randomness<R>(function: impl FnOnce() -> R) -> R {
    HAS_RANDOMNESS.set(false);
    let result = function();
    HAS_RANDOMNESS.set(true);
    result
}

/// Describes the first recorded call of this thread since the last use of this function.
pub(super) fn take_first_access() -> Option<&'static str> {
    FIRST_ACCESS.take().copied()
}

/// Runs `function` and discards the calls that it makes.
#[inline]
pub(super) fn run_unrecorded<R>(function: impl FnOnce() -> R) -> R {
    let access = FIRST_ACCESS.get();
    let result = function();
    FIRST_ACCESS.set(access);
    result
}

/// Records `access`, then calls the C library's function `name`, whose address `cache` keeps.
///
/// # Safety
/// `name` ends in a zero byte. Its function takes at most seven integers or pointers, for which
/// `arguments` are valid. The ABIs of x86-64 and AArch64 Linux ignore surplus arguments, and pass
/// variadic ones like the others.
pub unsafe fn forward_call(
    name: &str,
    access: &'static &'static str,
    cache: &AtomicPtr<c_void>,
    arguments: [usize; 7],
) -> usize {
    const RTLD_NEXT: isize = -1;
    unsafe extern "C" {
        fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    }
    if name == "getrandom\0" && !HAS_RANDOMNESS.get() {
        let [buffer, length, ..] = arguments;
        unsafe { std::ptr::write_bytes(buffer as *mut u8, 0, length) };
        return length;
    }
    FIRST_ACCESS.set(FIRST_ACCESS.get().or(Some(access)));
    let mut address = cache.load(Ordering::Relaxed);
    if address.is_null() {
        address = unsafe { dlsym(RTLD_NEXT as *mut c_void, name.as_ptr().cast()) };
        assert!(!address.is_null(), "the C library has no function {name}");
        cache.store(address, Ordering::Relaxed);
    }
    let [a, b, c, d, e, f, g] = arguments;
    unsafe {
        let function: unsafe extern "C" fn(usize, ...) -> usize = std::mem::transmute(address);
        function(a, b, c, d, e, f, g)
    }
}

/// Makes the checker in this executable report local code that reads a clock, the environment, a
/// file or the system's randomness, and lets it stop a step that allocates without end.
///
/// `pavane check` does this itself. A test executable invokes the macro once, at the top level. It
/// sets the global allocator, to the given unit struct or to that of the system.
#[macro_export]
macro_rules! instrument_executable {
    () => {
        $crate::instrument_executable!(::std::alloc::System);
    };
    (@interpose $($access:literal: $($name:ident)+;)+) => {$($(
        #[cfg(all(
            target_os = "linux",
            any(target_arch = "x86_64", target_arch = "aarch64"),
            not(target_feature = "crt-static")
        ))]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            a: usize, b: usize, c: usize, d: usize, e: usize, f: usize, g: usize,
        ) -> usize {
            use ::std::{ffi::c_void, ptr::null_mut, sync::atomic::AtomicPtr};
            static CACHE: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
            let name = concat!(stringify!($name), "\0");
            let access = &concat!($access, " (`", stringify!($name), "`)");
            unsafe { $crate::instrumentation::forward_call(name, access, &CACHE, [a, b, c, d, e, f, g]) }
        }
    )+)+};
    ($allocator:path) => {
        const _: () = {
            #[global_allocator]
            static ALLOCATOR: $crate::instrumentation::InstrumentedAllocator<$allocator> =
                $crate::instrumentation::InstrumentedAllocator($allocator);

            $crate::instrument_executable! { @interpose
                "reads a clock": clock_gettime gettimeofday time clock times getrusage;
                "reads the system's randomness": getrandom getentropy rand random;
                "uses the environment": getenv setenv unsetenv getcwd chdir isatty;
                "reads an id of the process": getpid getppid gettid getuid geteuid getgid;
                "reads a property of the machine": gethostname uname sched_getaffinity sched_getcpu sysinfo;
                "uses a file": open open64 openat openat64 fopen fopen64 read pread64 opendir stat stat64
                    lstat64 statx access readlink realpath mkdir rmdir unlink rename;
                "uses the network": socket getaddrinfo;
                "starts a thread or a process": pthread_create fork posix_spawn posix_spawnp;
            }
        };
    };
}
