//! Executes one plan on one engine.

pub use crate::boundary::Context;
pub use crate::execution::{Execution, execute_plan};
pub use crate::world::network::PROMPT_LATENCY;
pub use crate::world::storage::{FileId, SyncScope};
