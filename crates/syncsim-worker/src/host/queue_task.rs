//! Runs a task of a queue, and encodes its output.

use syncsim_executor::{Executor, ExecutorError};
use syncsim_farm::message::Payload;
use syncsim_runner::Attempt;
use syncsim_task::{PlanTask, TaskOutput, TaskResult, run_task};

use crate::backend::TaskOutcome;

/// A killed execution is a failed attempt, so that the leader gives the task to another machine.
pub(super) fn run_queue_task(
    executor: &mut Executor,
    task: &PlanTask,
) -> Result<TaskOutcome, ExecutorError> {
    let output = run_task(executor, task)?;
    Ok(match output.find_killed_attempt() {
        Some(attempt) => {
            // The farm saves no attempt of a queue, so the operator sees it only here.
            tracing::info!(cause = ?attempt.message, "the execution of a task was killed");
            TaskOutcome::Attempt(Attempt::Failed(attempt.clone()))
        }
        None => encode_output(&Ok(fit_trace_page(output))),
    })
}

/// Leaves the last records of a trace's page to the next page, until the rest fits a payload or is one record.
fn fit_trace_page(mut output: TaskOutput) -> TaskOutput {
    while let TaskOutput::Trace { json_lines, .. } = &output
        && Payload::encode(&TaskResult::Ok(output.clone())).is_err()
    {
        let lines = Vec::from_iter(json_lines.split_inclusive('\n'));
        if lines.len() < 2 {
            break;
        }
        output = TaskOutput::Trace {
            json_lines: lines[..lines.len() * 3 / 4].concat(),
            attempt: None,
        };
    }
    output
}

/// An output that is too large becomes an error.
pub(super) fn encode_output(result: &TaskResult) -> TaskOutcome {
    TaskOutcome::Output(Payload::encode(result).unwrap_or_else(|error| {
        let result: TaskResult = Err(ExecutorError::InvalidInput(error.to_string()));
        Payload::encode(&result).expect("the message of a payload error is short")
    }))
}

#[cfg(test)]
mod tests {
    use syncsim_blob::BlobId;

    use super::*;

    #[test]
    fn trace_page_that_does_not_compress_keeps_the_first_records_that_fit() {
        // Hexadecimal digits compress to half of their size.
        let create_line =
            |index: u32| format!("{}\n", BlobId::from_content(&index.to_le_bytes()).digest);
        for (line_count, is_shortened) in [(1_000, false), (250_000, true)] {
            let all_lines = String::from_iter((0..line_count).map(create_line));
            let output = fit_trace_page(TaskOutput::Trace {
                json_lines: all_lines.clone(),
                attempt: None,
            });
            Payload::encode(&TaskResult::Ok(output.clone())).unwrap();
            let TaskOutput::Trace { json_lines, .. } = output else {
                panic!("the output is no trace");
            };
            assert!(all_lines.starts_with(&json_lines) && json_lines.ends_with('\n'));
            assert_eq!(json_lines.len() < all_lines.len(), is_shortened);
        }
    }
}
