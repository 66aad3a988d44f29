//! The worker node of the syncsim farm.

use syncsim_farm_protocol::config::{ConfigError, WorkerConfig};

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error(transparent)]
    Config(#[from] ConfigError),
}

/// Runs a worker until the future is dropped. It outlasts any outage of the store.
pub async fn run_worker(_config: WorkerConfig) -> Result<std::convert::Infallible, WorkerError> {
    todo!()
}
