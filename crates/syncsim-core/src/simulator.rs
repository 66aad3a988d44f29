//! Executes one plan on one engine.

pub use crate::boundary::Context;
pub use crate::engine::{FileId, SyncScope};
pub use crate::execution::{Execution, execute_plan};
pub use crate::plan::PROMPT_LATENCY;
