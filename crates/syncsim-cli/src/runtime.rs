//! The asynchronous runtime of a command.

use tokio::runtime::Runtime;

use crate::error::{CliError, CliResult};

/// A client needs few threads: they only serve its connections, signals and child processes.
pub const CLIENT_THREAD_COUNT: usize = 2;

pub fn create_runtime(thread_count: usize) -> CliResult<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()
        .map_err(|error| {
            CliError::Incomplete(format!("cannot start {thread_count} threads: {error}"))
        })
}
