//! Finds the mutable statics of user code in the executable's symbol table, and detects changes.
//!
//! A static that no step changes is a constant, so reading one needs no check.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::hint::black_box;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use object::{Object, ObjectSection, ObjectSymbol};

/// Statics that do not influence results: the call sites of `tracing`, and the pools of `regex`.
const IGNORED_NAMES: [&str; 2] = ["::__CALLSITE", "regex_automata::util::pool::"];
/// Their thread-locals change during every step.
const CHECKER_CRATES: [&str; 4] = ["std", "pavane_checker", "pavane_core", "pavane_runtime"];

struct WatchedStatic {
    name: String,
    /// The distance from the anchor of its kind, modulo the address space.
    offset: usize,
    size: usize,
    is_thread_local: bool,
    /// Whether its first change counts as its initialization.
    is_lazy: bool,
    is_initialized: AtomicBool,
}

static WATCHED_STATICS: OnceLock<Vec<WatchedStatic>> = OnceLock::new();
/// The anchors relate the values of symbols to addresses.
static SHARED_ANCHOR: AtomicU8 = AtomicU8::new(0);

thread_local! {
    static THREAD_ANCHOR: Cell<u8> = const { Cell::new(0) };
    /// The offsets of the lazy thread-locals that have changed once.
    static INITIALIZED_OFFSETS: RefCell<BTreeSet<usize>> = const { RefCell::new(BTreeSet::new()) };
}

fn get_anchor_address(is_thread_local: bool) -> usize {
    match is_thread_local {
        true => THREAD_ANCHOR.with(Cell::as_ptr).expose_provenance(),
        false => SHARED_ANCHOR.as_ptr().expose_provenance(),
    }
}

impl WatchedStatic {
    /// The result must not be held while user code runs.
    fn get_bytes(&self) -> &[u8] {
        let start = get_anchor_address(self.is_thread_local).wrapping_add(self.offset);
        // SAFETY: the symbol table gives the extent of the static, which is mapped while this thread
        // lives. Calls of user code are serialized, so no other thread writes it.
        unsafe {
            std::slice::from_raw_parts(
                std::ptr::with_exposed_provenance(black_box(start)),
                self.size,
            )
        }
    }

    /// Records a change, and returns whether it was the initialization.
    fn record_change(&self) -> bool {
        self.is_lazy
            && match self.is_thread_local {
                true => INITIALIZED_OFFSETS.with_borrow_mut(|offsets| offsets.insert(self.offset)),
                false => !self.is_initialized.swap(true, Ordering::Relaxed),
            }
    }
}

fn get_watched_statics() -> &'static [WatchedStatic] {
    WATCHED_STATICS.get().map_or(&[], Vec::as_slice)
}

/// Returns whether calls of user code must be serialized, so that a change has one cause.
pub(crate) fn has_shared_statics() -> bool {
    get_watched_statics()
        .iter()
        .any(|item| !item.is_thread_local)
}

pub(super) fn take_snapshot() -> Vec<u8> {
    let mut snapshot = Vec::with_capacity(get_watched_statics().iter().map(|item| item.size).sum());
    for item in get_watched_statics() {
        snapshot.extend_from_slice(item.get_bytes());
    }
    snapshot
}

/// Returns the name of a static that differs from `snapshot` other than by its initialization.
pub(super) fn find_changed_static(mut snapshot: &[u8]) -> Option<&'static str> {
    get_watched_statics().iter().find_map(|item| {
        let previous = snapshot.split_off(..item.size)?;
        (item.get_bytes() != previous && !item.record_change()).then_some(item.name.as_str())
    })
}

/// Makes it a violation if user code changes a static of these crates, or any thread-local. A
/// `LazyLock` may change once, and so may each static outside `local_crates`, since libraries cache
/// the features of the processor.
pub fn watch_statics(local_crates: &[&str], external_crates: &[&str]) {
    match load_statics(local_crates, external_crates) {
        Ok(statics) => drop(WATCHED_STATICS.set(statics)),
        Err(error) => super::report_uninspected_code(&[&format!(
            "changes of statics cannot be detected: {error}"
        )]),
    }
}

fn load_statics(
    local_crates: &[&str],
    external_crates: &[&str],
) -> Result<Vec<WatchedStatic>, Box<dyn std::error::Error>> {
    // Another build may have replaced the file at `current_exe`.
    let bytes = std::fs::read("/proc/self/exe")?;
    let file = object::File::parse(&*bytes)?;
    let symbols = Vec::from_iter(file.symbols().filter_map(|symbol| {
        let section = file.section_by_index(symbol.section_index()?).ok()?;
        let is_thread_local = match section.name().ok()? {
            ".data" | ".bss" => false,
            ".tdata" | ".tbss" => true,
            _ => return None,
        };
        let name = rustc_demangle::try_demangle(symbol.name().ok()?).ok()?;
        Some((format!("{name:#}"), is_thread_local, symbol))
    }));
    let find_anchor = |anchor: &str| {
        let mut symbols = symbols.iter();
        let found = symbols.find(|entry| {
            entry
                .0
                .starts_with(&format!("{}::{anchor}", module_path!()))
        });
        found
            .map(|entry| entry.2.address())
            .ok_or("the executable has no symbol table")
    };
    let anchors = [find_anchor("SHARED_ANCHOR")?, find_anchor("THREAD_ANCHOR")?];
    let code = file
        .section_by_name(".text")
        .ok_or("the executable has no section .text")?;
    let code_start =
        get_anchor_address(false).wrapping_add(code.address().wrapping_sub(anchors[0]) as usize);
    let code_range = code_start..code_start + code.size() as usize;
    let mut statics = Vec::new();
    for (name, is_thread_local, symbol) in symbols {
        // A static in a method is named like `<a::Type as b::Trait>::method::NAME`.
        let paths = name.split(['<', '>', ' ', ',', '&', '(', '[']);
        let crates = Vec::from_iter(paths.filter_map(|path| Some(path.split_once("::")?.0)));
        let belongs_to = |names: &[&str]| crates.iter().any(|name| names.contains(name));
        let is_local = belongs_to(local_crates);
        let is_watched = is_local
            || belongs_to(external_crates)
            || is_thread_local && !belongs_to(&CHECKER_CRATES);
        if !is_watched || IGNORED_NAMES.iter().any(|ignored| name.contains(ignored)) {
            continue;
        }
        let mut item = WatchedStatic {
            // `thread_local!` declares its static inside an anonymous constant.
            name: name
                .split("::{{constant}}")
                .next()
                .unwrap_or_default()
                .to_owned(),
            offset: symbol
                .address()
                .wrapping_sub(anchors[usize::from(is_thread_local)]) as usize,
            size: symbol.size() as usize,
            is_thread_local,
            // `lazy_static!` gives its static this name.
            is_lazy: !is_local || name.contains("::__stability::LAZY"),
            is_initialized: AtomicBool::new(false),
        };
        // A `LazyLock` holds the address of its initializer, which takes no argument.
        let mut words = item.get_bytes().as_chunks().0.iter();
        item.is_lazy |= words.any(|&word| code_range.contains(&usize::from_ne_bytes(word)));
        // The tables that `choreography!` generates cache the hashes of schemas.
        let is_generated = name.contains("::_::") || crates.contains(&"pavane_core");
        if !(is_generated && item.is_lazy) {
            statics.push(item);
        }
    }
    Ok(statics)
}
