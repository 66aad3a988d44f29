//! Shares the started runners of one build between threads.

use std::sync::Mutex;

use syncsim_runner::{ContainmentLevel, EngineDescription};

use crate::{Build, Executor, ExecutorError};

/// A build that starts on this host, with its idle runners.
pub struct ExecutorPool {
    pub build: Build,
    pub description: EngineDescription,
    idle_executors: Mutex<Vec<Executor>>,
}

impl ExecutorPool {
    /// Starts the first runner, at `containment_level` or at the best level that the host has.
    pub fn start(
        build: Build,
        containment_level: Option<ContainmentLevel>,
    ) -> Result<Self, ExecutorError> {
        let executor = Executor::start(&build, containment_level)?;
        Ok(Self {
            build,
            description: executor.get_description().clone(),
            idle_executors: Mutex::new(vec![executor]),
        })
    }

    /// Calls `operation` with a runner that no other thread uses.
    pub fn use_executor<T>(
        &self,
        operation: impl FnOnce(&mut Executor) -> Result<T, ExecutorError>,
    ) -> Result<T, ExecutorError> {
        let lock_pool = || (self.idle_executors.lock()).expect("no holder of the lock panics");
        let idle_executor = lock_pool().pop();
        let mut executor = match idle_executor {
            Some(executor) => executor,
            None => Executor::start(&self.build, Some(self.description.containment_level))?,
        };
        let value = operation(&mut executor)?;
        lock_pool().push(executor);
        Ok(value)
    }
}
