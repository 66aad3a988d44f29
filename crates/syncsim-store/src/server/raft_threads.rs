//! The threads on which only Raft and the connections between store nodes run.

use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::error::StoreError;

/// One can send heartbeats while others encrypt entries or a snapshot.
const THREAD_COUNT: usize = 3;
/// How long a stopping node waits for its disk operations, which a stalled disk never ends.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The runtime is `None` only during a shutdown.
pub(super) struct RaftThreads(Option<Runtime>);

impl RaftThreads {
    pub fn start() -> Result<Self, StoreError> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREAD_COUNT)
            .thread_name("raft")
            .enable_all()
            .build()
            .map_err(|error| {
                StoreError::Internal(format!("cannot start {THREAD_COUNT} threads: {error}"))
            })?;
        Ok(Self(Some(runtime)))
    }

    pub fn get_handle(&self) -> Handle {
        let runtime = self.0.as_ref().expect("a shutdown consumes it");
        runtime.handle().clone()
    }

    /// Returns when the threads have closed the node's files.
    pub async fn shut_down(mut self) {
        let runtime = self.0.take().expect("a shutdown consumes it");
        _ = tokio::task::spawn_blocking(|| runtime.shutdown_timeout(SHUTDOWN_TIMEOUT)).await;
    }
}

impl Drop for RaftThreads {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which is forbidden inside another one.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
