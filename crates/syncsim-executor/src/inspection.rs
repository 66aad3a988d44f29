//! Obtains the state of an execution after one event.
//!
//! A read of the engine changes the rest of an execution. So the plan runs once to its end, for a result
//! that the caller can verify, and once more up to the event. Their trace hashes must be equal there.

use syncsim_core::trace::HandlerFrame;
use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_runner::protocol::{RunnerError, TaskMessage, TaskSettings};
use syncsim_runner::session::PlanSource;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::executor::{Executor, create_settings};

impl Executor {
    /// Returns the attempt of the whole execution. There are records unless that attempt has failed, or
    /// has ended before its first handler returned.
    ///
    /// An event beyond the last one stands for the last whose handler has returned.
    pub fn inspect(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        request: InspectionRequest,
    ) -> Result<(Attempt, Vec<InspectionRecord>), RunnerError> {
        let unknown_members = &self.get_description().unknown_members;
        if unknown_members.contains("TaskSettings", "inspection") {
            return Err(RunnerError::InvalidInput(
                "this build was made by a release without `inspect`; pass its project as --engine, \
                 after `syncsim init --update-sdk`"
                    .to_owned(),
            ));
        }
        let mut settings = TaskSettings {
            streams_frames: true,
            ..create_settings(limits)
        };
        // The requested frame, and the one before it.
        let mut frames: [Option<HandlerFrame>; 2] = [None, None];
        let record_frame = |message: TaskMessage<'_>| {
            if let TaskMessage::Frame(frame) = message
                && frame.event_index <= request.event_index
            {
                frames = [Some(frame), frames[0]];
            }
        };
        let attempt =
            self.session
                .execute_and_record_probes(source, &mut settings, record_frame)?;
        if matches!(attempt, Attempt::Failed(_)) {
            return Ok((attempt, Vec::new()));
        }
        // A handler that crashes the runner leaves no state, so the previous one is tried next.
        for expected_frame in frames.into_iter().flatten() {
            let event_index = expected_frame.event_index;
            settings.inspection = Some(InspectionRequest {
                event_index,
                ..request
            });
            let mut records = Vec::new();
            let mut actual_frame = None;
            let record_message = |message: TaskMessage<'_>| match message {
                TaskMessage::Frame(frame) if frame.event_index == event_index => {
                    actual_frame = Some(frame);
                }
                TaskMessage::Inspection(record) => records.push(record.into_owned()),
                _ => {}
            };
            let stopped_attempt = self
                .session
                .execute_to_end(source, settings, record_message)?;
            if matches!(stopped_attempt, Attempt::Failed(_)) {
                return Ok((stopped_attempt, Vec::new()));
            }
            if actual_frame != Some(expected_frame) {
                return Err(RunnerError::Host(format!(
                    "two executions of the plan differ at event {event_index} or before it, so the \
                     build is nondeterministic"
                )));
            }
            if !records.is_empty() {
                return Ok((attempt, records));
            }
        }
        Ok((attempt, Vec::new()))
    }
}
