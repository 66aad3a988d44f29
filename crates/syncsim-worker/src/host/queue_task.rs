//! Runs a task of a queue, and encodes its output.

use syncsim_executor::{Executor, ExecutorError};
use syncsim_farm::message::Payload;
use syncsim_runner::Attempt;
use syncsim_task::{PlanTask, TaskResult, run_task};

use crate::backend::TaskOutcome;

/// A killed execution is a failed attempt, so that the leader gives the task to another machine.
pub(super) fn run_queue_task(
    executor: &mut Executor,
    task: &PlanTask,
) -> Result<TaskOutcome, ExecutorError> {
    let output = run_task(executor, task)?;
    Ok(match output.find_killed_attempt() {
        Some(attempt) => TaskOutcome::Attempt(Attempt::Failed(attempt.clone())),
        None => encode_output(&Ok(output)),
    })
}

/// An output that is too large becomes an error.
pub(super) fn encode_output(result: &TaskResult) -> TaskOutcome {
    TaskOutcome::Output(Payload::encode(result).unwrap_or_else(|error| {
        let result: TaskResult = Err(ExecutorError::InvalidInput(error.to_string()));
        Payload::encode(&result).expect("the message of a payload error is short")
    }))
}
