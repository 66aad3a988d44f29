//! The form of an edit in the stdio and driver protocols.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::Value;
use syncsim_core::engine::EngineResult;

/// Returns the arguments of `edit` by its kind. The edits of every model serialize as such a map.
pub fn split_edit(edit: &impl Serialize) -> EngineResult<BTreeMap<String, Value>> {
    Ok(serde_json::from_value(serde_json::to_value(edit)?)?)
}
