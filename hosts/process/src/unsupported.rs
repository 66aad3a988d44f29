//! The entry point of the host on the platforms that cannot run it.

use syncsim::runner::{RunnerError, Task, TaskOutput};

/// Does nothing.
pub fn prepare_server() -> std::io::Result<()> {
    Ok(())
}

/// Refuses the task.
pub fn run_task(_task: Task) -> Result<TaskOutput, RunnerError> {
    Err(RunnerError::IncompatibleHost(
        crate::manifest::PLATFORM_REQUIREMENT.into(),
    ))
}
