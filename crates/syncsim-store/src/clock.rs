//! A node's wall clock, which the seeded simulation replaces.

use std::sync::Arc;

/// Returns the milliseconds since the Unix epoch. Correctness never depends on it.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;
