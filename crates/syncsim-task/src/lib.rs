//! Tasks that execute plans on a build, on this machine's cores or on a farm's workers.
//!
//! The gate, the analysis of problems and the commands with `--farm` start [`PlanTask`]s on a [`TaskQueue`]. Behind it
//! is a [`LocalPool`] or a farm, and [`run_task`] does the work in both.

mod candidates;
mod execution;
mod local;
mod queue;
mod shrink;
mod task;

pub use self::candidates::CandidateRunner;
pub use self::execution::run_task;
pub use self::local::LocalPool;
pub use self::queue::{
    JobCounts, OutputReceiver, PendingTask, QueueBackend, TaskCounts, TaskQueue,
    create_deadline_error,
};
pub use self::shrink::resume_shrink_on_queue;
pub use self::task::{Operation, PlanTask, TaskOutput, TaskPlan, TaskResult};
