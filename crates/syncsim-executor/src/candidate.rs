//! Executes a candidate of a search, and records what its pass needs.

use syncsim_core::plan::Plan;
use syncsim_core::stage::Stage;
use syncsim_runner::protocol::{RunnerError, TaskMessage, TaskSettings};
use syncsim_runner::session::PlanSource;
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_shrink::Recording;

use crate::executor::{Executor, create_settings};

#[derive(Clone, Copy, Debug, Default)]
pub struct CandidateSettings {
    pub limits: ExecutionLimits,
    /// `None` runs all stages.
    pub last_stage: Option<Stage>,
    pub locates_hang: bool,
}

impl Executor {
    /// Returns false if `plan` has a step that the build's version of syncsim does not know.
    pub fn is_plan_supported(&self, plan: &Plan) -> bool {
        self.session.is_plan_supported(plan)
    }

    pub fn resolve_plan(&mut self, source: PlanSource<'_>) -> Result<Plan, RunnerError> {
        match source {
            PlanSource::Seed(scenario, seed) => self.generate_plan(scenario, seed),
            PlanSource::Plan(plan) => Ok(plan.clone()),
        }
    }

    /// Executes `plan` without output. It empties `recording` first, which a failed attempt may
    /// have filled.
    pub fn execute_candidate(
        &mut self,
        plan: &Plan,
        settings: CandidateSettings,
        mut recording: Option<&mut Recording>,
    ) -> Result<Attempt, RunnerError> {
        match &mut recording {
            Some(Recording::FiredFaults(faults)) => faults.clear(),
            Some(Recording::Edits(edits)) => edits.clear(),
            None => {}
        }
        let settings = TaskSettings {
            last_stage: settings.last_stage,
            locates_hang: settings.locates_hang,
            streams_fired_faults: matches!(recording, Some(Recording::FiredFaults(_))),
            streams_trace: matches!(recording, Some(Recording::Edits(_))),
            ..create_settings(settings.limits)
        };
        let record_message = |message: TaskMessage<'_>| match (message, &mut recording) {
            (TaskMessage::FiredFault(fault), Some(recording)) => recording.add_fired_fault(fault),
            (TaskMessage::Trace(record), Some(recording)) => recording.add_trace_record(&record),
            _ => {}
        };
        self.session
            .execute_to_end(PlanSource::Plan(plan), settings, record_message)
    }
}
