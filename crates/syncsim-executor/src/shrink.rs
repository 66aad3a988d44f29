//! Runs the shrinker's candidates on an executor.

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::Stage;
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::retry::{RetryOutcome, retry_failed_attempts};
use syncsim_runner::{Attempt, ExecutionLimits, FailedAttempt};
use syncsim_shrink::{
    CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, ShrinkState, hash_plan,
    resume_shrink,
};

use crate::executor::create_settings;
use crate::prefetch::Prefetcher;
use crate::recording::execute_plan;
use crate::{Executor, ExecutorError, PlanSource};

/// Candidates are prefetched only while they take this long on average. A prediction and the start
/// of further runners cost more than faster ones (journal/parallel-shrinking.md).
const MIN_PREFETCH_CPU_MICROS: u64 = 10_000;

/// The inner error means that the original or the shrunk plan gave no result, or that every
/// attempt of a candidate was killed.
pub(crate) type ShrinkResult = Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError>;
/// Why a shrink ends without an outcome: a failed attempt, or an error.
pub type Interruption = Result<FailedAttempt, ExecutorError>;

/// The caller's side of a running shrink.
pub trait ShrinkControl {
    /// Returns how many executions may run at once now.
    fn get_job_count(&mut self) -> usize;

    /// Called before each candidate.
    fn save_progress(&mut self, state: &ShrinkState, best_plan: &Plan);
}

struct SingleJob;

impl ShrinkControl for SingleJob {
    fn get_job_count(&mut self) -> usize {
        1
    }

    fn save_progress(&mut self, _: &ShrinkState, _: &Plan) {}
}

impl Executor {
    /// The inner error is a failed attempt, which says nothing about the failure.
    pub fn shrink(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        options: ShrinkOptions,
    ) -> ShrinkResult {
        let plan = self.resolve_plan(source)?;
        self.resume_shrink(
            &plan,
            limits,
            options,
            ShrinkState::default(),
            &mut SingleJob,
        )
    }

    /// Returns false if `plan` has a step that the build's version of syncsim does not know.
    pub fn is_plan_supported(&self, plan: &Plan) -> bool {
        self.session.is_plan_supported(plan)
    }

    /// Executes `plan` without output. It empties `recording` first, which a failed attempt may have filled.
    pub fn execute_candidate(
        &mut self,
        plan: &Plan,
        limits: ExecutionLimits,
        last_stage: Option<Stage>,
        recording: Option<&mut Recording>,
    ) -> Result<Attempt, ExecutorError> {
        let settings = TaskSettings {
            last_stage,
            ..create_settings(limits)
        };
        execute_plan(&mut self.session, plan, settings, recording)
    }

    /// Like [`Executor::shrink`], from `state` and on the cores that `control` allows. Neither changes the outcome.
    pub fn resume_shrink(
        &mut self,
        plan: &Plan,
        limits: ExecutionLimits,
        options: ShrinkOptions,
        state: ShrinkState,
        control: &mut dyn ShrinkControl,
    ) -> ShrinkResult {
        let settings = create_settings(limits);
        let mut candidates = Candidates {
            prefetcher: Prefetcher::new(self, settings),
            executor: self,
            settings,
            control,
            next_plan_hash: None,
            mean_cpu_micros: 0,
        };
        let outcome = resume_shrink(&mut candidates, plan, options, state);
        candidates.executor.prefetch_cpu_micros += candidates.prefetcher.get_cpu_micros();
        convert_interruption(outcome)
    }

    pub fn resolve_plan(&mut self, source: PlanSource<'_>) -> Result<Plan, ExecutorError> {
        match source {
            PlanSource::Seed(scenario, seed) => self.generate_plan(scenario, seed),
            PlanSource::Plan(plan) => Ok(plan.clone()),
        }
    }
}

pub fn convert_interruption(result: Result<ShrinkOutcome, Interruption>) -> ShrinkResult {
    result.map(Ok).or_else(|interruption| interruption.map(Err))
}

struct Candidates<'a> {
    executor: &'a mut Executor,
    settings: TaskSettings,
    control: &'a mut dyn ShrinkControl,
    prefetcher: Prefetcher,
    /// `None` until the first prediction.
    next_plan_hash: Option<u128>,
    /// Of the latest candidates.
    mean_cpu_micros: u64,
}

impl CandidateExecutor for Candidates<'_> {
    type Error = Interruption;

    fn get_contract(&self) -> Contract {
        self.executor.get_description().contract.clone()
    }

    fn set_last_stage(&mut self, stage: Stage) {
        self.settings.last_stage = Some(stage);
        self.prefetcher = Prefetcher::new(self.executor, self.settings);
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        mut recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Interruption> {
        if !self.executor.session.is_plan_supported(plan) {
            return Ok(None);
        }
        let may_be_prefetched = self.next_plan_hash.is_some() && recording.is_none();
        let prefetched = may_be_prefetched.then(|| {
            self.prefetcher
                .take_attempt(hash_plan(plan), &self.executor.get_abort_handle())
        });
        let mut prefetched = prefetched.flatten();
        retry_candidate(self.settings.limits, |limits| {
            let settings = TaskSettings {
                limits,
                ..self.settings
            };
            let attempt = match prefetched.take() {
                Some(attempt) => attempt,
                None => {
                    let recording = recording.as_deref_mut();
                    execute_plan(&mut self.executor.session, plan, settings, recording)?
                }
            };
            if let Attempt::Completed(report) = &attempt {
                self.mean_cpu_micros = (3 * self.mean_cpu_micros + report.cpu_micros) / 4;
            }
            Ok(attempt)
        })
    }

    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, Interruption> {
        let settings = create_settings(self.settings.limits);
        match execute_plan(&mut self.executor.session, plan, settings, None).map_err(Err)? {
            Attempt::Completed(report) => Ok(Some(report.result)),
            Attempt::Failed(attempt) => Err(Ok(attempt)),
        }
    }

    fn get_prefetch_count(&mut self, plan: &Plan) -> usize {
        if self.mean_cpu_micros < MIN_PREFETCH_CPU_MICROS {
            return 0;
        }
        match self
            .prefetcher
            .has_attempt(*self.next_plan_hash.insert(hash_plan(plan)))
        {
            true => 0,
            false => self.control.get_job_count().saturating_sub(1),
        }
    }

    fn prefetch_candidates(&mut self, mut plans: Vec<Plan>) {
        plans.retain(|plan| self.executor.session.is_plan_supported(plan));
        self.prefetcher
            .replace_plans(self.next_plan_hash.unwrap_or_default(), plans);
    }

    fn save_progress(&mut self, state: &ShrinkState, best_plan: &Plan) -> Result<(), Interruption> {
        self.control.save_progress(state, best_plan);
        Ok(())
    }
}

/// Returns `None` only for a plan that would be a harness error as a seed. Rejecting one after a
/// single timeout or a kill would make the shrunk plan depend on the host.
pub fn retry_candidate(
    limits: ExecutionLimits,
    make_attempt: impl FnMut(ExecutionLimits) -> Result<Attempt, ExecutorError>,
) -> Result<Option<ExecutionResult>, Interruption> {
    match retry_failed_attempts(limits, make_attempt).map_err(Err)? {
        RetryOutcome::Completed(result) => Ok(Some(*result)),
        RetryOutcome::Exhausted { last_attempt, .. } if !last_attempt.cause.is_timeout() => {
            Err(Ok(last_attempt))
        }
        RetryOutcome::Exhausted { .. } | RetryOutcome::LimitExceeded => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::Outcome;
    use syncsim_runner::AttemptFailureCause::{self, CpuTimeout, HandlerTimeout, Killed};
    use syncsim_runner::ExecutionReport;

    use super::*;

    /// Returns whether a candidate whose first attempts fail has a result, or `None` for a failed attempt.
    fn has_result_after(causes: &[AttemptFailureCause]) -> Option<bool> {
        let report = ExecutionReport {
            result: ExecutionResult {
                outcome: Outcome::Pass,
                trace_hash: Default::default(),
                client_count: 1,
                edit_count: 1,
                event_count: 1,
                coverage: Default::default(),
            },
            checkpoints: Default::default(),
            cpu_micros: 1,
            peak_memory_bytes: 1,
        };
        let mut attempts = causes.iter().map(|&cause| {
            Attempt::Failed(FailedAttempt {
                cause,
                message: String::new(),
                cpu_micros: 0,
                hang: None,
            })
        });
        let result = retry_candidate(ExecutionLimits::default(), |_| {
            Ok((attempts.next()).unwrap_or_else(|| Attempt::Completed(Box::new(report.clone()))))
        });
        result.ok().map(|result| result.is_some())
    }

    #[test]
    fn candidate_is_rejected_only_by_repeated_timeouts() {
        assert_eq!(has_result_after(&[HandlerTimeout]), Some(true));
        assert_eq!(has_result_after(&[CpuTimeout, Killed, Killed]), Some(true));
        assert_eq!(has_result_after(&[HandlerTimeout; 2]), Some(false));
        assert_eq!(has_result_after(&[CpuTimeout; 3]), Some(false));
        assert_eq!(has_result_after(&[Killed; 10]), None);
    }
}
