//! The record of one task, from which a timeline is derived.

use std::sync::Arc;
use std::time::{Duration, Instant};

/// Why a task runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TaskPurpose {
    Shrink,
    /// The gate's plans on the campaign's build.
    Gate,
    /// The gate's plans on the baseline.
    Baseline,
    /// The gate's search for masked failures, on the campaign's build.
    MaskedSearch,
    Coverage,
    #[default]
    Analysis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskEnd {
    /// It has a result.
    Completed,
    /// Its last attempt has failed.
    Failed,
    /// Its result was no longer needed, as that of a wrong prediction.
    Canceled,
}

#[derive(Clone, Copy, Debug)]
pub struct TaskEvent {
    pub purpose: TaskPurpose,
    pub start_time: Instant,
    /// With all attempts, and with the time that they have waited for a job slot.
    pub duration: Duration,
    /// The sum over the attempts that have reported it. A canceled task has none.
    pub cpu_micros: u64,
    /// 0 for a canceled task.
    pub attempt_count: u32,
    pub end: TaskEnd,
}

/// Called on the thread that has waited for the task or canceled it.
pub type EventSink = Arc<dyn Fn(&TaskEvent) + Send + Sync>;
