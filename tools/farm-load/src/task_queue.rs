//! A task queue like that of a gate, whose tasks only take time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use syncsim_farm::client::{FarmClient, QueueClient};
use syncsim_farm::message::{BuildKey, Payload};

pub struct TaskQueue(Arc<QueueClient>);

impl TaskQueue {
    /// Runs `work` with a new queue of the uploaded `build`.
    pub async fn run_with_queue<T>(
        client: &FarmClient,
        build: BuildKey,
        work: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let queue = Self(QueueClient::new(client.clone(), build, fastrand::u64(..)));
        let result = tokio::select! {
            result = work(&queue) => result,
            () = queue.0.run_exchanges() => bail!("the task queue has failed"),
        };
        queue.0.close_queue().await?;
        result
    }

    pub async fn run_task(&self, duration: Duration) -> Result<()> {
        let input = Payload::encode(&(duration.as_micros() as u64))?;
        let output = self.0.add_task(input.clone()).wait_for_output().await?;
        ensure!(output == input, "a task has the output of another");
        Ok(())
    }
}
