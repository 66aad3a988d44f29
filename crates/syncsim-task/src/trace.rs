//! Passes the records of a trace to a visitor, each once, even if an attempt is repeated.

use std::cell::Cell;
use std::ops::ControlFlow;

use syncsim_core::trace::TraceRecord;
use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::queue::{TaskQueue, create_mismatch_error};
use crate::task::{PlanTask, TaskOperation, TaskOutput};

type RecordVisitor<'a> = &'a mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>;

impl TaskQueue {
    /// Returns the last attempt, or `None` if `visit_record` ended the trace early.
    ///
    /// An execution on the calling thread streams its records. Elsewhere each page of a long trace
    /// is one execution.
    pub fn trace_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        visit_record: RecordVisitor<'_>,
    ) -> Result<Option<Attempt>, ExecutorError> {
        let visited_count = Cell::new(0);
        let is_ended = Cell::new(false);
        // A repeated attempt has the records of the previous one, as far as that one came.
        let mut visit_new_record = |index: u64, record: TraceRecord<'_>| {
            if index < visited_count.get() {
                return ControlFlow::Continue(());
            }
            visited_count.set(index + 1);
            let flow = visit_record(record);
            is_ended.set(flow.is_break());
            flow
        };
        let mut first_index = 0;
        let mut task = self.prepare_operation(source, limits, TaskOperation::Trace { first_index });
        loop {
            let stream_records = |executor: &mut Executor, task: &PlanTask| {
                let mut record_count = 0;
                let attempt = executor.trace(source, task.get_limits(), &mut |record| {
                    record_count += 1;
                    visit_new_record(record_count - 1, record)
                })?;
                Ok(TaskOutput::Trace {
                    json_lines: String::new(),
                    attempt,
                })
            };
            let TaskOutput::Trace {
                json_lines,
                attempt,
            } = task.repeat_attempts(stream_records).0?
            else {
                return Err(create_mismatch_error());
            };
            if is_ended.get() {
                return Ok(None);
            }
            let lines = (first_index..).zip(json_lines.lines());
            first_index += json_lines.lines().count() as u64;
            // The next page is executed while this one is decoded.
            let operation = TaskOperation::Trace { first_index };
            let next_task = attempt
                .is_none()
                .then(|| self.start_operation(source, limits, operation));
            for (index, line) in lines {
                let record = serde_json::from_str(line).map_err(|error| {
                    ExecutorError::Host(format!("cannot decode a trace record: {error}"))
                })?;
                if visit_new_record(index, record).is_break() {
                    return Ok(None);
                }
            }
            match next_task {
                Some(next_task) => task = next_task,
                None => return Ok(attempt),
            }
        }
    }
}
