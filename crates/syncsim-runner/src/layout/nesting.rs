//! Bounds the recursion of decoding a runner's layout. Unlike serde_json, postcard has no limit of its own, and a
//! stack overflow would end a worker with the executions of every team.

use std::cell::Cell;

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// The limit on the nesting of shapes and of values.
pub(super) const MAX_DEPTH: usize = 64;

thread_local! {
    /// Serde passes no context to a field's adapter.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

pub(super) fn deserialize_nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let depth = DEPTH.get();
    if depth == MAX_DEPTH {
        return Err(D::Error::custom(format_args!(
            "a shape is nested more than {MAX_DEPTH} levels deep"
        )));
    }
    DEPTH.set(depth + 1);
    let result = T::deserialize(deserializer);
    DEPTH.set(depth);
    result
}
