//! A library that is preloaded into rustc, and adds the files that procedural macros open to the
//! crate's dependency info. `src/harness/macro_inputs.rs` compiles it without Cargo.

use std::collections::BTreeMap;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Mutex};

const AT_FDCWD: c_int = -100;
const ACCESS_MODE_MASK: c_int = 3;
/// The frames of this library, and the first ones of its caller.
const FRAME_COUNT: usize = 5;
/// Derives read these to find the names of crates. The build id has what they resolve to.
const MANIFEST_NAMES: [&str; 2] = ["Cargo.toml", "Cargo.lock"];
/// These describe the machine.
const KERNEL_DIRECTORIES: [&str; 3] = ["/proc", "/sys", "/dev"];

unsafe extern "C" {
    fn openat64(directory: c_int, path: *const c_char, flags: c_int, ...) -> c_int;
    fn getenv(name: *const c_char) -> *const c_char;
    fn backtrace(addresses: *mut *mut c_void, count: c_int) -> c_int;
    /// The first field of a `Dl_info` is the path of the library.
    fn dladdr(address: *const c_void, info: *mut [*const c_char; 4]) -> c_int;
    fn atexit(function: extern "C" fn()) -> c_int;
    fn _exit(code: c_int) -> !;
}

/// The compilation of a local crate by this process.
struct Compilation {
    info_path: PathBuf,
    /// The directories from which rustc loads procedural macros.
    library_directories: Vec<PathBuf>,
}

/// False until the C library and the allocator have started, since they open files too.
static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static COMPILATION: LazyLock<Option<Compilation>> = LazyLock::new(parse_arguments);
/// Each file that a macro has opened, with whether it has done so for writing.
static OPENED_FILES: Mutex<BTreeMap<PathBuf, bool>> = Mutex::new(BTreeMap::new());

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = enable_recording;

extern "C" fn enable_recording() {
    // SAFETY: the name ends with a null byte.
    if !unsafe { getenv(c"CARGO_CRATE_NAME".as_ptr()) }.is_null() && COMPILATION.is_some() {
        // SAFETY: a preloaded library is never unloaded.
        unsafe { atexit(extend_dependency_info) };
        IS_ENABLED.store(true, Ordering::Relaxed);
    }
}

fn parse_arguments() -> Option<Compilation> {
    let text = String::from_utf8_lossy(&std::fs::read("/proc/self/cmdline").ok()?).into_owned();
    let mut arguments = Vec::new();
    for argument in text.split('\0') {
        match argument.strip_prefix('@') {
            Some(path) => arguments.extend(
                std::fs::read_to_string(path)
                    .ok()?
                    .lines()
                    .map(String::from),
            ),
            None => arguments.push(argument.to_owned()),
        }
    }
    let list_values = |flag: &'static str, prefix: &'static str| {
        let pairs = arguments.windows(2).filter(move |pair| pair[0] == flag);
        pairs.filter_map(move |pair| pair[1].strip_prefix(prefix))
    };
    // Cargo passes this for a registry or git package, which another command may have compiled.
    if list_values("--cap-lints", "").next().is_some() {
        return None;
    }
    let name = list_values("--crate-name", "").next()?;
    let suffix = list_values("-C", "extra-filename=").next().unwrap_or("");
    let directories = list_values("-L", "dependency=").flat_map(std::fs::canonicalize);
    Some(Compilation {
        info_path: Path::new(list_values("--out-dir", "").next()?)
            .join(format!("{name}{suffix}.d")),
        library_directories: directories.collect(),
    })
}

/// Whether the code that opens a file is that of a macro, which has its own copy of the standard library.
fn is_called_by_macro(compilation: &Compilation) -> bool {
    let mut addresses = [std::ptr::null_mut(); FRAME_COUNT];
    // SAFETY: the array has that length.
    let count = unsafe { backtrace(addresses.as_mut_ptr(), FRAME_COUNT as c_int) };
    addresses[..count as usize].iter().any(|&address| {
        let mut info = [std::ptr::null(); 4];
        // SAFETY: `info` has the layout of a `Dl_info`, whose path ends with a null byte.
        let library = unsafe {
            (dladdr(address, &mut info) != 0 && !info[0].is_null()).then(|| CStr::from_ptr(info[0]))
        };
        let parent = library.and_then(|path| convert_path(path).parent());
        (compilation.library_directories.iter()).any(|path| Some(path.as_path()) == parent)
    })
}

fn convert_path(text: &CStr) -> &Path {
    Path::new(OsStr::from_bytes(text.to_bytes()))
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: the arguments are the caller's.
    let descriptor = unsafe { openat64(AT_FDCWD, path, flags, mode) };
    if descriptor >= 0
        && IS_ENABLED.load(Ordering::Relaxed)
        && COMPILATION.as_ref().is_some_and(is_called_by_macro)
        // SAFETY: the kernel has accepted the path.
        && let Ok(path) = std::path::absolute(convert_path(unsafe { CStr::from_ptr(path) }))
    {
        let mut files = OPENED_FILES.lock().expect("no holder of the lock panics");
        *files.entry(path).or_default() |= flags & ACCESS_MODE_MASK != 0;
    }
    descriptor
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { open64(path, flags, mode) }
}

fn is_input(path: &Path) -> bool {
    path.is_file()
        && !MANIFEST_NAMES.iter().any(|name| path.ends_with(name))
        && !KERNEL_DIRECTORIES.iter().any(|name| path.starts_with(name))
}

/// Cargo reads the first rule of the file, and `pavane` the empty rule of each input.
extern "C" fn extend_dependency_info() {
    IS_ENABLED.store(false, Ordering::Relaxed);
    let files = std::mem::take(&mut *OPENED_FILES.lock().expect("no holder of the lock panics"));
    let inputs = files
        .iter()
        .filter(|&(path, is_written)| !is_written && is_input(path));
    let names = Vec::from_iter(inputs.map(|(path, _)| path.to_string_lossy().replace(' ', "\\ ")));
    let Some(Compilation { info_path, .. }) = COMPILATION.as_ref().filter(|_| !names.is_empty())
    else {
        return;
    };
    let result = std::fs::read_to_string(info_path).and_then(|text| {
        let (first_rule, other_rules) = text.split_once('\n').unwrap_or((&text, ""));
        let (list, rules) = (names.join(" "), names.join(":\n"));
        std::fs::write(
            info_path,
            format!("{first_rule} {list}\n{other_rules}{rules}:\n"),
        )
    });
    if let Err(error) = result {
        eprintln!(
            "cannot add the inputs of procedural macros to {}: {error}",
            info_path.display()
        );
        // SAFETY: it only ends the process.
        unsafe { _exit(1) };
    }
}
