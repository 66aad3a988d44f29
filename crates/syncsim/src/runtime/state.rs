//! The state that an async node shows to the engine's invariants.

use std::cell::RefCell;

use crate::EngineResult;
use crate::ambient::get_node_local;
use crate::invariant::JsonValue;

type StateFunction = dyn Fn() -> EngineResult<JsonValue>;

#[derive(Default)]
struct ExposedState(RefCell<Option<Box<StateFunction>>>);

/// Makes `get_state` the running node's [`Node::report_state`](crate::Node::report_state).
pub fn expose_state(get_state: impl Fn() -> EngineResult<JsonValue> + 'static) {
    get_node_local::<ExposedState>()
        .0
        .replace(Some(Box::new(get_state)));
}

pub(super) fn read_exposed_state() -> EngineResult<JsonValue> {
    let state = get_node_local::<ExposedState>();
    let function = state.0.borrow();
    (function.as_ref()).map_or(Ok(JsonValue::Null), |get_state| get_state())
}
