//! The one mechanism that executes plans outside a campaign's verdicts.
//!
//! A *task* is one operation on one plan, such as executing a candidate or tracing a page. Shrinks,
//! the gate, the analysis and the commands start [`PlanTask`]s on the [`TaskQueue`] of a build. The
//! queue repeats failed attempts, and reports one [`TaskEvent`] for each task.
//!
//! | Backend | Runs a task |
//! | --- | --- |
//! | [`InlineBackend`] | On the calling thread if it is awaited at once, and otherwise on spare cores |
//! | That of a [`LeasedSearch`] | Likewise, and a prefetched candidate or subsearch also on an idle worker |
//! | [`LocalPool`] | On a thread of this process |
//! | A farm, through a [`Dispatcher`] | On a worker |
//!
//! [`run_task`] does the work in all of them.

mod backend;
mod candidates;
mod dispatcher;
mod event;
mod execution;
mod inspection;
mod queue;
mod shrink;
mod spread;
mod subsearches;
mod task;
mod trace;

pub use self::backend::farm::{DispatchWarning, Fallback};
pub use self::backend::inline::{InlineBackend, SharedExecutor};
pub use self::backend::interface::{
    JobCounts, OutputReceiver, QueueBackend, ResultPreview, RoundOutput, SpeculativeRound,
    StartedSubsearch, SubsearchReceiver,
};
pub use self::backend::local::LocalPool;
pub use self::candidates::CandidateRunner;
pub use self::dispatcher::{DispatchOptions, Dispatcher, OwnedQueue, map_concurrently};
pub use self::event::{EventSink, TaskEnd, TaskEvent, TaskPurpose};
pub use self::execution::run_task;
pub use self::queue::{PendingTask, RetryOutcome, TaskCounts, TaskQueue, start_executor};
pub use self::shrink::failure::{ProgressObserver, resume_shrink, shrink_plan};
pub use self::shrink::hang::shrink_hang;
pub use self::shrink::result::ShrinkResult;
pub use self::shrink::state_file::ShrinkStateFile;
pub use self::spread::batch::CandidateBatch;
pub use self::spread::search::{Fleet, HelperMachines, LeasedSearch};
pub use self::task::{PlanTask, TaskOperation, TaskOutput, TaskPlan, TaskResult};
