//! Connects the task queues of a command to its terminal and its signals.

mod options;
mod progress;

pub use self::options::{
    ANALYSIS_GRACE_PERIOD, create_dispatch_options, is_queue_interrupted, select_dispatch_options,
};
pub use self::progress::run_with_progress;
