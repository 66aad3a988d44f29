//! The step counts at which a search changes its strategy.

/// Passes that try each step, client or gap on its own run only on plans up to this size.
pub(crate) const MAX_SMALL_STEP_COUNT: usize = 128;
/// Above this size the costly passes run even in a search that is not thorough.
pub(crate) const MAX_READABLE_STEP_COUNT: usize = 12;
/// Above this size after the coarse stage, amplification precedes the removal of single steps.
pub(crate) const MAX_UNAMPLIFIED_STEP_COUNT: usize = 24;
/// Above this size the passes run that may turn the failure into another one of the same kind.
pub(crate) const MAX_ACCEPTABLE_STEP_COUNT: usize = 36;
/// A smaller plan starts with slices. Windows would save it little, and gave worse problems
/// (journal/window-shrinking.md).
pub(crate) const MIN_WINDOWED_STEP_COUNT: usize = 500;
