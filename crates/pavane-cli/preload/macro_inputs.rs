//! A library that is preloaded into rustc, and adds the files, directories, variables and streams that procedural macros
//! read to the crate's dependency info. `src/harness/macro_inputs.rs` compiles it without Cargo.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Mutex};

const AT_FDCWD: c_int = -100;
const ACCESS_MODE_MASK: c_int = 3;
const O_RDONLY: c_int = 0;
const O_WRONLY: c_int = 1;
const ENOSYS: c_int = 38;
const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;
/// The frames of this library, and the first ones of its caller.
const FRAME_COUNT: usize = 6;
/// Derives read these to find the names of crates. The build id has what they resolve to.
const MANIFEST_NAMES: [&str; 2] = ["Cargo.toml", "Cargo.lock"];
/// These describe the machine.
const KERNEL_DIRECTORIES: [&str; 3] = ["/proc", "/sys", "/dev"];
/// These locate Cargo and the checkout, or configure the macro's standard library.
const IGNORED_VARIABLES: [&str; 8] = [
    "CARGO",
    "CARGO_MANIFEST_DIR",
    "CARGO_MANIFEST_PATH",
    "CARGO_TARGET_TMPDIR",
    "RUST_BACKTRACE",
    "RUST_LIB_BACKTRACE",
    "RUST_MIN_STACK",
    "TMPDIR",
];

unsafe extern "C" {
    fn openat64(directory: c_int, path: *const c_char, flags: c_int, ...) -> c_int;
    /// `vector` points to `count` pairs of an address and a length.
    fn readv(descriptor: c_int, vector: *const [usize; 2], count: c_int) -> isize;
    fn recvfrom(
        descriptor: c_int,
        buffer: *mut u8,
        length: usize,
        flags: c_int,
        address: *mut c_void,
        address_length: *mut c_void,
    ) -> isize;
    fn secure_getenv(name: *const c_char) -> *mut c_char;
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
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

/// What the macros of this compilation have read.
struct Reads {
    /// Each file that was opened for reading before any write, with the hash of its contents then, unless it was empty.
    files: BTreeMap<PathBuf, Option<u128>>,
    written_files: BTreeSet<PathBuf>,
    listed_directories: BTreeSet<PathBuf>,
    /// The paths whose existence, type or length a macro has learned.
    tested_paths: BTreeSet<PathBuf>,
    variable_names: BTreeSet<String>,
    /// What a macro has read from each pipe and socket, by its device and inode.
    streams: BTreeMap<(u64, u64), Vec<u8>>,
}

/// False until the C library and the allocator have started, since they open files too.
static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static COMPILATION: LazyLock<Option<Compilation>> = LazyLock::new(parse_arguments);
static READS: Mutex<Reads> = Mutex::new(Reads {
    files: BTreeMap::new(),
    written_files: BTreeSet::new(),
    listed_directories: BTreeSet::new(),
    tested_paths: BTreeSet::new(),
    variable_names: BTreeSet::new(),
    streams: BTreeMap::new(),
});

thread_local! {
    /// Set during [`record_read`], whose own calls of the C library are no reads of a macro.
    static IS_RECORDING: Cell<bool> = const { Cell::new(false) };
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = enable_recording;

extern "C" fn enable_recording() {
    // SAFETY: the name ends with a null byte.
    if !unsafe { secure_getenv(c"CARGO_CRATE_NAME".as_ptr()) }.is_null() && COMPILATION.is_some() {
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

/// Whether the caller of this library is that of a macro, which has its own copy of the standard library.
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

/// Runs `record` if a macro has called this library. It preserves `errno`.
#[inline(always)]
fn record_read(record: impl FnOnce(&mut Reads)) {
    if IS_ENABLED.load(Ordering::Relaxed) && !IS_RECORDING.replace(true) {
        // SAFETY: each thread has its own `errno`.
        let error_number = unsafe { *__errno_location() };
        if COMPILATION.as_ref().is_some_and(is_called_by_macro) {
            record(&mut READS.lock().expect("no holder of the lock panics"));
        }
        // SAFETY: as above.
        unsafe { *__errno_location() = error_number };
        IS_RECORDING.set(false);
    }
}

/// Returns the absolute form of `path`, which is relative to the descriptor `directory`.
///
/// # Safety
/// `path` is null, or ends with a null byte.
unsafe fn resolve_path(directory: c_int, path: *const c_char) -> Option<PathBuf> {
    // SAFETY: see above.
    let path = convert_path((!path.is_null()).then(|| unsafe { CStr::from_ptr(path) })?);
    if directory == AT_FDCWD || path.is_absolute() || path.as_os_str().is_empty() {
        return std::path::absolute(path).ok();
    }
    let parent = std::fs::read_link(format!("/proc/self/fd/{directory}"));
    Some(parent.ok()?.join(path))
}

/// Returns the FNV-1a hash of `contents`. That of `std` depends on the toolchain.
fn hash_bytes(contents: &[u8]) -> u128 {
    let add_byte = |hash: u128, &byte: &u8| (hash ^ u128::from(byte)).wrapping_mul(1 << 88 | 0x13b);
    (contents.iter()).fold(0x6c62272e07bb014262b821756295c58d, add_byte)
}

/// Returns the hash of the file at `path`, unless it is empty.
fn hash_file(path: &Path) -> Option<u128> {
    let contents = std::fs::read(path).ok().filter(|bytes| !bytes.is_empty())?;
    Some(hash_bytes(&contents))
}

/// Records the `count` bytes in `buffer` if a macro has read them from a pipe or socket, and returns `count`.
///
/// # Safety
/// If `count` is positive, `buffer` has that many bytes.
#[inline(always)]
unsafe fn record_stream(descriptor: c_int, buffer: *const u8, count: isize) -> isize {
    if count > 0 {
        record_read(|reads| {
            if let Ok(status) = std::fs::metadata(format!("/proc/self/fd/{descriptor}"))
                && (status.file_type().is_fifo() || status.file_type().is_socket())
            {
                let stream = reads.streams.entry((status.dev(), status.ino()));
                // SAFETY: see above.
                let bytes = unsafe { std::slice::from_raw_parts(buffer, count as usize) };
                stream.or_default().extend(bytes);
            }
        });
    }
    count
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn read(descriptor: c_int, buffer: *mut u8, length: usize) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe {
        let count = readv(descriptor, &[buffer.expose_provenance(), length], 1);
        record_stream(descriptor, buffer, count)
    }
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn recv(
    descriptor: c_int,
    buffer: *mut u8,
    length: usize,
    flags: c_int,
) -> isize {
    let null = std::ptr::null_mut();
    // SAFETY: the arguments are the caller's. With `MSG_TRUNC`, the result can exceed `length`.
    unsafe {
        let count = recvfrom(descriptor, buffer, length, flags, null, null);
        record_stream(descriptor, buffer, count.min(length as isize));
        count
    }
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: the arguments are the caller's.
    let descriptor = unsafe { openat64(AT_FDCWD, path, flags, mode) };
    record_read(|reads| {
        // SAFETY: as above.
        let Some(path) = (unsafe { resolve_path(AT_FDCWD, path) }) else {
            return;
        };
        if descriptor < 0 {
            reads.tested_paths.insert(path);
        } else if path.is_file() && is_input(&path) {
            if flags & ACCESS_MODE_MASK != O_WRONLY && !reads.written_files.contains(&path) {
                (reads.files.entry(path.clone())).or_insert_with(|| hash_file(&path));
            }
            if flags & ACCESS_MODE_MASK != O_RDONLY {
                reads.written_files.insert(path);
            }
        }
    });
    descriptor
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { open64(path, flags, mode) }
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn opendir(path: *const c_char) -> *mut c_void {
    type Function = unsafe extern "C" fn(*const c_char) -> *mut c_void;
    // SAFETY: the arguments are the caller's, and each C library has this function.
    unsafe {
        record_read(|reads| (reads.listed_directories).extend(resolve_path(AT_FDCWD, path)));
        std::mem::transmute::<*mut c_void, Function>(dlsym(RTLD_NEXT, c"opendir".as_ptr()))(path)
    }
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn statx(
    directory: c_int,
    path: *const c_char,
    flags: c_int,
    mask: c_uint,
    status: *mut c_void,
) -> c_int {
    type Function = unsafe extern "C" fn(c_int, *const c_char, c_int, c_uint, *mut c_void) -> c_int;
    // SAFETY: the arguments are the caller's, and the symbol has that type.
    unsafe {
        record_read(|reads| reads.tested_paths.extend(resolve_path(directory, path)));
        let symbol = dlsym(RTLD_NEXT, c"statx".as_ptr());
        match std::mem::transmute::<*mut c_void, Option<Function>>(symbol) {
            Some(function) => function(directory, path, flags, mask, status),
            None => {
                *__errno_location() = ENOSYS;
                -1
            }
        }
    }
}

/// # Safety
/// As for the function of the C library.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn getenv(name: *const c_char) -> *mut c_char {
    // SAFETY: the argument is the caller's. An allocator calls this while it starts, which excludes `dlsym`.
    unsafe {
        record_read(|reads| {
            let name = CStr::from_ptr(name).to_string_lossy();
            reads.variable_names.insert(name.into_owned());
        });
        secure_getenv(name)
    }
}

fn is_input(path: &Path) -> bool {
    !MANIFEST_NAMES.iter().any(|name| path.ends_with(name))
        && !KERNEL_DIRECTORIES.iter().any(|name| path.starts_with(name))
}

/// Returns the files that have their contents from before the compilation, and a comment for each other read.
fn describe_reads(reads: &Reads, compilation: &Compilation) -> (Vec<String>, String) {
    let (mut names, mut comments) = (Vec::new(), String::new());
    let mut add_comment = |kind: &str, path: &Path| {
        comments += &format!("# macro-input:{kind}:{}\n", path.display());
    };
    for (path, &hash) in &reads.files {
        let is_written = reads.written_files.contains(path);
        // A scratch file is empty at its first read.
        if path.is_file() && !(is_written && (hash.is_none() || hash != hash_file(path))) {
            names.push(path.to_string_lossy().replace(' ', "\\ "));
        } else if let Some(hash) = hash {
            add_comment(&format!("{hash:032x}"), path);
        }
    }
    // Derives run `cargo locate-project`, which prints the path of a manifest.
    let streams = (reads.streams.values()).filter(|bytes| !bytes.ends_with(b"/Cargo.toml\n"));
    let manifest_directory =
        PathBuf::from(std::env::var_os("CARGO_MANIFEST_DIR").unwrap_or_default());
    for hash in BTreeSet::from_iter(streams.map(|bytes| hash_bytes(bytes))) {
        add_comment(
            &format!("{hash:032x}"),
            &manifest_directory.join("(stream)"),
        );
    }
    // Each build changes Cargo's directory of the profile.
    let profile_directory = compilation.info_path.ancestors().nth(2);
    let output_directory = std::env::var_os("OUT_DIR");
    let is_observed = |path: &&PathBuf| {
        is_input(path)
            && !reads.files.contains_key(*path)
            && !reads.written_files.contains(*path)
            && (!profile_directory.is_some_and(|directory| path.starts_with(directory))
                || (output_directory.iter()).any(|directory| path.starts_with(directory)))
    };
    for (kind, paths) in [
        ("entries", &reads.listed_directories),
        ("status", &reads.tested_paths),
    ] {
        (paths.iter().filter(is_observed)).for_each(|path| add_comment(kind, path));
    }
    // This has the values from before any `set_var` of a macro, with which Cargo compares them.
    let environment = std::fs::read("/proc/self/environ").unwrap_or_default();
    let environment = String::from_utf8_lossy(&environment);
    for name in &reads.variable_names {
        if !IGNORED_VARIABLES.contains(&name.as_str()) {
            let prefix = format!("{name}=");
            let mut entries = environment.split('\0');
            let entry = entries.find(|entry| entry.starts_with(&prefix));
            let text = entry.unwrap_or(name).replace('\\', r"\\");
            let text = text.replace('\n', r"\n").replace('\r', r"\r");
            comments += &format!("# env-dep:{text}\n");
        }
    }
    (names, comments)
}

/// Cargo reads the first rule of the file and the variables, and `pavane` also the empty rule of each input
/// and the other comments.
extern "C" fn extend_dependency_info() {
    IS_ENABLED.store(false, Ordering::Relaxed);
    let Some(compilation) = COMPILATION.as_ref() else {
        return;
    };
    let reads = READS.lock().expect("no holder of the lock panics");
    let (names, comments) = describe_reads(&reads, compilation);
    let info_path = &compilation.info_path;
    // A failed compilation may have written no file.
    if names.is_empty() && comments.is_empty() || !info_path.exists() {
        return;
    }
    let result = std::fs::read_to_string(info_path).and_then(|text| {
        let (first_rule, other_rules) = text.split_once('\n').unwrap_or((&text, ""));
        let list = String::from_iter(names.iter().map(|name| format!(" {name}")));
        let rules = String::from_iter(names.iter().map(|name| format!("{name}:\n")));
        let text = format!("{first_rule}{list}\n{other_rules}{rules}{comments}");
        std::fs::write(info_path, text)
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
