//! Detects user code that reads or writes anything outside its node (journal/determinism.md).
//!
//! Hash tables are detected in every executable. Calls of the C library need
//! [`instrument_executable!`](crate::instrument_executable), and statics need [`watch_statics`].

#![allow(
    unsafe_code,
    reason = "it wraps the allocator and the C library, and reads statics by address"
)]

mod allocator;
mod exit;
mod library_calls;
mod statics;

use std::hash::RandomState;
use std::sync::OnceLock;

pub use self::allocator::InstrumentedAllocator;
pub(crate) use self::allocator::get_suspension_flag;
pub(crate) use self::exit::ExitGuard;
pub use self::library_calls::forward_call;
pub(crate) use self::statics::has_shared_statics;
pub use self::statics::watch_statics;

static SCENARIO_ACCESS: OnceLock<&'static str> = OnceLock::new();
static UNINSPECTED_CODE: OnceLock<String> = OnceLock::new();
static ID_ACCESS: OnceLock<&'static str> = OnceLock::new();

/// Makes every search of this process run without symmetry, because of the call that `description` names.
pub fn report_id_access(description: &'static str) {
    _ = ID_ACCESS.set(description);
}

pub(crate) fn get_id_access() -> Option<&'static str> {
    ID_ACCESS.get().copied()
}

/// Makes every search of this process incomplete, for the given `reasons` if there are any.
pub fn report_uninspected_code(reasons: &[&str]) {
    if !reasons.is_empty() {
        _ = UNINSPECTED_CODE.set(reasons.join("\n  "));
    }
}

pub(crate) fn get_uninspected_code() -> Option<&'static String> {
    UNINSPECTED_CODE.get()
}

/// Calls `list_scenarios`, and records whether its result can differ between runs of this executable.
pub fn watch_scenarios<R>(list_scenarios: impl FnOnce() -> R) -> R {
    // A thread seeds its hash tables once. With a constant seed, each run gives them the same order.
    library_calls::run_without_randomness(RandomState::new);
    library_calls::take_first_access();
    let scenarios = list_scenarios();
    if let Some(access) = library_calls::take_first_access() {
        _ = SCENARIO_ACCESS.set(access);
    }
    scenarios
}

/// Describes the first call of the C library under [`watch_scenarios`].
pub(crate) fn get_scenario_access() -> Option<&'static str> {
    SCENARIO_ACCESS.get().copied()
}

/// Returns a number that grows by one with each `RandomState` of this thread, including its own.
fn read_hash_seed() -> u64 {
    // SAFETY: a `RandomState` is two `u64` keys, and `transmute` verifies the size.
    let keys: [u64; 2] = unsafe { std::mem::transmute(RandomState::new()) };
    keys[0].wrapping_add(keys[1])
}

/// Runs `function`. An error describes the source of nondeterminism that it used, and the remedy.
pub(crate) fn run_instrumented<R>(function: impl FnOnce() -> R) -> Result<R, String> {
    let (hash_seed, snapshot) = (read_hash_seed(), statics::take_snapshot());
    library_calls::take_first_access();
    let result = function();
    let access = library_calls::take_first_access();
    if read_hash_seed() != hash_seed.wrapping_add(1) {
        return Err(
            "local code or a field creates a `HashMap` or `HashSet`, whose order differs \
                    between processes; use `BTreeMap` or `BTreeSet`"
                .to_owned(),
        );
    }
    if let Some(access) = access {
        return Err(format!(
            "local code {access}; use a timer, `context.choose`, a parameter or a request instead"
        ));
    }
    match statics::find_changed_static(&snapshot) {
        Some(name) => Err(format!(
            "local code changes the static `{name}`; keep state in a field of the role, and a \
             computed constant in a `LazyLock`"
        )),
        None => Ok(result),
    }
}
