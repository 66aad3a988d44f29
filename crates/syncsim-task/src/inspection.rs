//! The state of an execution after one event. From a worker it comes in pages, as a trace does.

use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::queue::{TaskQueue, create_mismatch_error};
use crate::task::{PlanTask, TaskOperation, TaskOutput};

impl TaskQueue {
    /// See [`Executor::inspect`].
    pub fn inspect_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        request: InspectionRequest,
    ) -> Result<(Attempt, Vec<InspectionRecord>), ExecutorError> {
        let mut records = Vec::new();
        loop {
            let operation = TaskOperation::Inspect {
                request,
                first_index: records.len() as u64,
            };
            // The calling thread needs no pages.
            let inspect_inline = |executor: &mut Executor, task: &PlanTask| {
                let (attempt, all_records) =
                    executor.inspect(source, task.get_limits(), request)?;
                records = all_records;
                Ok(TaskOutput::Trace {
                    json_lines: String::new(),
                    attempt: Some(attempt),
                })
            };
            let task = self.prepare_operation(source, limits, operation);
            let TaskOutput::Trace {
                json_lines,
                attempt,
            } = task.repeat_attempts(inspect_inline).0?
            else {
                return Err(create_mismatch_error());
            };
            for line in json_lines.lines() {
                records.push(serde_json::from_str(line).map_err(|error| {
                    ExecutorError::Host(format!("cannot decode a record of the state: {error}"))
                })?);
            }
            match attempt {
                Some(attempt) => return Ok((attempt, records)),
                None if json_lines.is_empty() => return Err(create_mismatch_error()),
                None => {}
            }
        }
    }
}
