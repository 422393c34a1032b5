//! What the `?` after a statement calls, once it has tested its `Result`.

/// Returns the value of `result`, which is `Ok`.
#[inline]
pub fn take_value<T, E>(result: Result<T, E>) -> T {
    result.unwrap_or_else(|_| unreachable!("`?` has tested the result"))
}

/// Converts the error of `result`, which is `Err`.
pub fn take_error<T, E, F: From<E>>(result: Result<T, E>) -> F {
    result.map_or_else(F::from, |_| unreachable!("`?` has tested the result"))
}

/// Like [`take_error`], as the result of a procedure.
pub fn forward_error<T, E, U, F: From<E>>(result: Result<T, E>) -> Result<U, F> {
    Err(take_error(result))
}
