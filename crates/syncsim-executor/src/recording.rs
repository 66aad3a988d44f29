//! Executes a candidate of the shrinker, and records what its pass needs.

use syncsim_core::plan::Plan;
use syncsim_runner::Attempt;
use syncsim_runner::protocol::{TaskMessage, TaskSettings};
use syncsim_runner::session::{PlanSource, Session};
use syncsim_shrink::Recording;

use crate::ExecutorError;

pub(crate) fn execute_plan(
    session: &mut Session,
    plan: &Plan,
    mut settings: TaskSettings,
    mut recording: Option<&mut Recording>,
) -> Result<Attempt, ExecutorError> {
    match &mut recording {
        Some(Recording::FiredFaults(faults)) => faults.clear(),
        Some(Recording::Edits(edits)) => edits.clear(),
        None => {}
    }
    settings.streams_fired_faults = matches!(recording, Some(Recording::FiredFaults(_)));
    settings.streams_trace = matches!(recording, Some(Recording::Edits(_)));
    session.execute_to_end(PlanSource::Plan(plan), settings, |message| {
        match (message, &mut recording) {
            (TaskMessage::FiredFault(fault), Some(recording)) => recording.add_fired_fault(fault),
            (TaskMessage::Trace(record), Some(recording)) => recording.add_trace_record(&record),
            _ => {}
        }
    })
}
