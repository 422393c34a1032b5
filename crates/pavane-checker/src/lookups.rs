//! Records the types that a property asks for, to find one that never matches anything.

use std::cell::RefCell;
use std::collections::BTreeMap;

/// What a property can select by its type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LookupKind {
    Event,
    Request,
    /// The response to a request, or its refusal.
    Outcome,
    Role,
}

/// For each type that was asked for, whether it ever matched.
pub(crate) type Lookups = BTreeMap<(LookupKind, &'static str), bool>;

thread_local! {
    /// The lookups by the name of their property, while they are recorded.
    static RECORDING: RefCell<Option<BTreeMap<String, Lookups>>> = const { RefCell::new(None) };
    /// Those of the property that is running.
    static CURRENT: RefCell<Option<Lookups>> = const { RefCell::new(None) };
}

/// Returns the lookups of each property that `function` evaluates.
pub(crate) fn collect_lookups(function: impl FnOnce()) -> BTreeMap<String, Lookups> {
    RECORDING.set(Some(BTreeMap::new()));
    function();
    CURRENT.take();
    RECORDING.take().unwrap_or_default()
}

/// Runs `evaluate`, which is the code of the property `name`.
pub(crate) fn evaluate_property<R>(name: &str, evaluate: impl FnOnce() -> R) -> R {
    let previous =
        RECORDING.with_borrow(|all| Some(all.as_ref()?.get(name).cloned().unwrap_or_default()));
    CURRENT.set(previous);
    let result = evaluate();
    if let Some(lookups) = CURRENT.take() {
        RECORDING
            .with_borrow_mut(|all| all.get_or_insert_default().insert(name.to_owned(), lookups));
    }
    result
}

/// Records `result`, of a lookup of the type `name`, and returns it.
pub(crate) fn record_lookup<T>(
    kind: LookupKind,
    name: &'static str,
    result: Option<T>,
) -> Option<T> {
    CURRENT.with_borrow_mut(|lookups| {
        if let Some(lookups) = lookups {
            *lookups.entry((kind, name)).or_default() |= result.is_some();
        }
    });
    result
}
