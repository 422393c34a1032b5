//! Selects one of the mutants that `pavane mutants` has compiled into a copy of a crate.
//!
//! Each function takes the `index` of a mutant, and records whether that mutant would behave
//! differently from the original. A scenario in which it never does cannot catch it. The selection is
//! constant while the checker runs and no step reads the records, so steps stay deterministic.

use std::cmp::Ordering;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use crate::Condition;

static ACTIVE_INDEX: AtomicU32 = AtomicU32::new(u32::MAX);
static IS_REACHED: [AtomicBool; 1 << u16::BITS] = [const { AtomicBool::new(false) }; _];

/// Runs `main` with the mutant `$PAVANE_MUTANT_INDEX`, if any. Then writes the indices of the reached
/// mutants to the file `$PAVANE_REACHED_PATH`, one on each line.
pub fn run_with_mutant<R>(main: impl FnOnce() -> R) -> R {
    if let Ok(text) = std::env::var("PAVANE_MUTANT_INDEX") {
        let index = text.parse().expect("PAVANE_MUTANT_INDEX is an integer");
        ACTIVE_INDEX.store(index, Relaxed);
    }
    let result = main();
    if let Some(path) = std::env::var_os("PAVANE_REACHED_PATH") {
        let indices = (0..IS_REACHED.len()).filter(|&index| IS_REACHED[index].load(Relaxed));
        let text = String::from_iter(indices.map(|index| format!("{index}\n")));
        std::fs::write(path, text).expect("PAVANE_REACHED_PATH is writable");
    }
    result
}

/// Records that the mutant is reached, and returns whether it is the selected one.
#[inline]
pub fn is_active(index: u16) -> bool {
    let is_reached = &IS_REACHED[usize::from(index)];
    if !is_reached.load(Relaxed) {
        is_reached.store(true, Relaxed);
    }
    ACTIVE_INDEX.load(Relaxed) == u32::from(index)
}

/// Returns `mutated` in the mutant, and otherwise `original`.
#[inline]
pub fn force_condition(index: u16, mutated: bool, original: bool) -> bool {
    original ^ (original != mutated && is_active(index))
}

/// Evaluates `<` or `>`, according to `direction`, or `<=` or `>=` if `is_inclusive`. The mutant
/// inverts `is_inclusive`.
#[inline]
pub fn compare_values<L: PartialOrd<R> + ?Sized, R: ?Sized>(
    index: u16,
    direction: Ordering,
    is_inclusive: bool,
    left: &L,
    right: &R,
) -> bool {
    match left.partial_cmp(right) {
        Some(Ordering::Equal) => is_inclusive ^ is_active(index),
        ordering => ordering == Some(direction),
    }
}

/// Returns the condition of a `wait`, which always holds in the mutant.
#[inline]
pub fn skip_wait(index: u16, original: impl Into<Condition>) -> Condition {
    match original.into() {
        condition if condition.is_ready() || is_active(index) => Condition::Ready,
        condition => condition,
    }
}
