//! The judgement of one failing seed.
//!
//! | Module | Question |
//! | --- | --- |
//! | `evidence` | Does the baseline have this failure? A shrink can move from one bug to another, so the whole plan counts too. |
//! | `fixed_build` | Does it remain once the known bugs are fixed? |
//! | `extra_plans` | What would the seed have found without the known bug? An execution ends at its first violation. |
//! | `remainders` | The same for the seed's own steps, which costs ten times as much. Mostly samples ask it. |
//!
//! A finding that fails the campaign ends the judgement. One that needs review does not, because a regression may follow.
//!
//! Files of other symptoms do not affect which plans run. So committing the masked failures of one judgement ends the next.

mod evidence;
mod extra_plans;
mod extra_seeds;
mod fixed_build;
mod remainders;

use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, Violation};
use syncsim_runner::failure::{ShrunkFailure, Symptom};

use self::extra_plans::PlanGenerator;
use self::extra_seeds::SizeEstimator;
use crate::conclusion::{Conclusion, FailureStatus, Finding, MaskedFailure, SampleKey};
use crate::crash_samples::CrashRecorder;
use crate::execution::{BuildRole, GateError, PlanExecutor, restore_texts};
use crate::known::{KnownFailure, SeedKey, is_covered};
use crate::samples::{MAX_SAMPLE_KEY_COUNT, create_known_key};

/// The plans of a sample follow one another, so those of a plan with more steps would delay the campaign's end. Its budgets
/// have `LONG_PLAN_BUDGET_FACTOR` times the longest execution's work, and only its shrunk plans get variants.
const MAX_SHORT_STEP_COUNT: usize = 1_000;
const LONG_PLAN_BUDGET_FACTOR: u64 = 2;

#[derive(Clone)]
pub struct FailingSeed<'a> {
    pub key: SeedKey,
    /// The plan that the seed generates on the current build.
    pub plan: &'a Plan,
    /// The violation of `plan`.
    pub violation: &'a Violation,
    /// The events of `plan`, if the caller has its result. It saves an execution, and changes no conclusion.
    pub event_count: Option<u64>,
    pub shrunk_failure: Option<&'a ShrunkFailure>,
    /// Generates the plans of other seeds of the same scenario.
    pub generate_plan: PlanGenerator<'a>,
    pub estimate_size: SizeEstimator<'a>,
    /// Whether the seed is a sample, which runs variants and remainders.
    pub is_thorough: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Judgement {
    pub conclusion: Conclusion,
    /// The sets in which the seed competes for a thorough judgement. It is empty for a thorough one.
    pub sample_keys: Vec<SampleKey>,
}

/// The result depends only on `seed`, `known_failures` and the builds of `executor`.
pub fn judge_seed(
    executor: &mut dyn PlanExecutor,
    seed: &FailingSeed<'_>,
    known_failures: &[KnownFailure],
) -> Result<Judgement, GateError> {
    let Some(failure) = seed.shrunk_failure else {
        return Ok(Judgement {
            conclusion: Finding::Unshrunk.into(),
            sample_keys: Vec::new(),
        });
    };
    let failure = &ShrunkFailure {
        violation: restore_texts(executor, &failure.plan, &failure.violation)?,
        ..failure.clone()
    };
    let seed = &FailingSeed {
        violation: &restore_texts(executor, seed.plan, seed.violation)?,
        ..seed.clone()
    };
    let executor = &mut CrashRecorder::new(executor);
    executor.add_current_failure(&failure.plan, &failure.violation);
    executor.add_current_failure(seed.plan, seed.violation);
    let mut judge = Judge {
        executor,
        known_failures,
        seed,
        failure,
        conclusion: Conclusion {
            is_thorough: seed.is_thorough,
            ..Finding::Known.into()
        },
        sample_keys: Vec::new(),
        is_explained: false,
        has_difference: false,
        has_equal_traces: false,
        used_work: 0,
        max_execution_work: 0,
    };
    if let Err(Interruption::Error(error)) = judge.judge_failures() {
        return Err(error);
    }
    let Judge {
        mut conclusion,
        sample_keys,
        ..
    } = judge;
    conclusion.masked_failures.sort_by_key(|it| it.finding);
    Ok(Judgement {
        conclusion,
        sample_keys,
    })
}

/// What ends a judgement early.
enum Interruption {
    /// The conclusion has a finding that fails the campaign.
    Rejection,
    Error(GateError),
}

impl From<GateError> for Interruption {
    fn from(error: GateError) -> Self {
        Self::Error(error)
    }
}

struct Judge<'a, 'b> {
    executor: &'a mut CrashRecorder<'b>,
    known_failures: &'a [KnownFailure],
    seed: &'a FailingSeed<'a>,
    /// The seed's shrunk failure.
    failure: &'a ShrunkFailure,
    conclusion: Conclusion,
    sample_keys: Vec<SampleKey>,
    /// The fixed build passes the seed's whole and shrunk plan.
    is_explained: bool,
    /// The current search has had a plan with a covered symptom that differs from the baseline. It judges no second one:
    /// the seed needs review already, and a harmless change makes such plans frequent.
    has_difference: bool,
    /// A shrunk plan has had one trace on both builds. Another result of a plan is then rarely a matter of timing.
    has_equal_traces: bool,
    /// Like `max_execution_work`, of the whole plans. Shrinks and variants have their own budgets.
    used_work: u64,
    max_execution_work: u64,
}

impl Judge<'_, '_> {
    fn judge_failures(&mut self) -> Result<(), Interruption> {
        let remaining_failure = self.execute_on_fixed_build()?;
        let own_result = self.judge_own_failure();
        if let Some(remaining_failure) = remaining_failure
            && self.conclusion.finding != Finding::Regression
            && !matches!(own_result, Err(Interruption::Error(_)))
        {
            self.judge_remaining_failure(remaining_failure)?;
        }
        own_result?;
        if self.is_explained && !self.executor.has_baseline() {
            // The fixed build has shown what the seed masks. A further plan could only be explained as well.
            return Ok(());
        }
        let is_in_baseline = !self.has_difference;
        if is_in_baseline {
            self.add_sample_key(create_known_key(self.seed.key.0));
        }
        self.executor.start_masked_search();
        self.has_difference = false;
        // Without a baseline, a file of another build is no evidence for the plan of another seed.
        let is_own_baseline = |known: &KnownFailure| known.is_from_current_build;
        if self.executor.has_baseline() || self.known_failures.iter().all(is_own_baseline) {
            self.search_extra_plans()?;
        }
        // A long plan's judgement is long enough with the variants of one difference.
        let has_time = !(self.has_difference && is_long_plan(self.seed.plan));
        let is_known_sample = self.seed.is_thorough && is_in_baseline && has_time;
        if is_known_sample {
            self.has_difference = false;
            self.vary_trigger()?;
        }
        // A seed counts as not tested only if no plan of either search passes.
        if is_known_sample || self.conclusion.cleared_edits.is_none() {
            self.search_remainders()?;
        }
        Ok(())
    }

    /// Makes `finding` that of the seed's own failure, unless it has a more urgent one.
    fn record_own_finding(&mut self, mut finding: Finding) -> Result<(), Interruption> {
        if self.is_explained && finding != Finding::Regression {
            finding = Finding::Explained;
        }
        self.conclusion.finding = self.conclusion.finding.min(finding);
        require_no_rejection(finding)
    }

    /// `masked.failure` has been shrunk from `plan`.
    fn record_masked_failure(
        &mut self,
        plan: &Plan,
        masked: MaskedFailure,
    ) -> Result<(), Interruption> {
        let finding = masked.finding;
        let is_listed = matches!(finding, Finding::Old | Finding::New)
            && self.is_listed(&masked.failure.violation);
        if finding == Finding::Known
            || is_listed
            || finding != Finding::Regression && self.is_fixed(plan, &masked.failure.plan)?
        {
            return Ok(());
        }
        self.conclusion.masked_failures.push(masked);
        // One campaign lists every masked symptom that lacks only a file.
        if finding == Finding::New {
            return Ok(());
        }
        require_no_rejection(finding)
    }

    fn add_sample_key(&mut self, key: SampleKey) {
        if !self.seed.is_thorough
            && !self.sample_keys.contains(&key)
            && self.sample_keys.len() < MAX_SAMPLE_KEY_COUNT
        {
            self.sample_keys.push(key);
        }
    }

    /// Counts `result`, which is a pass on the current build.
    fn add_cleared_edits(&mut self, result: &ExecutionResult) {
        let sums = self.conclusion.cleared_edits.get_or_insert_default();
        sums.add_counts((&result.coverage).into());
    }

    /// Returns true if the conclusion has a failure with the symptom of `violation`.
    fn is_listed(&self, violation: &Violation) -> bool {
        let symptom = Symptom::from(violation);
        let masked_failures = self.conclusion.masked_failures.iter();
        masked_failures
            .map(|masked| (masked.finding, &masked.failure))
            .chain([(self.conclusion.finding, self.failure)])
            .filter(|(finding, _)| *finding != Finding::Known)
            .any(|(_, failure)| Symptom::from(&failure.violation) == symptom)
    }

    fn is_covered_or_listed(&self, violation: &Violation) -> bool {
        is_covered(self.known_failures, violation) || self.is_listed(violation)
    }

    /// Returns the events of the seed's plan on the current build.
    fn count_own_events(&mut self) -> Result<Option<u64>, GateError> {
        if self.seed.event_count.is_some() {
            return Ok(self.seed.event_count);
        }
        let plan = self.seed.plan;
        let result = self.executor.execute_plan(BuildRole::Current, plan, None)?;
        Ok(result.map(|result| result.event_count))
    }

    fn execute_counted(
        &mut self,
        build: BuildRole,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, GateError> {
        let result = self.executor.execute_plan(build, plan, None)?;
        self.count_work(plan, result.as_ref());
        Ok(result)
    }

    fn count_work(&mut self, plan: &Plan, result: Option<&ExecutionResult>) {
        let work = self.executor.compute_work(plan, result);
        self.used_work += work;
        self.max_execution_work = self.max_execution_work.max(work);
    }
}

fn is_long_plan(plan: &Plan) -> bool {
    plan.steps.len() > MAX_SHORT_STEP_COUNT
}

fn require_no_rejection(finding: Finding) -> Result<(), Interruption> {
    if finding.get_status() <= FailureStatus::New {
        return Err(Interruption::Rejection);
    }
    Ok(())
}

fn list_actions(failure: &ShrunkFailure) -> Vec<Action> {
    let steps = failure.plan.steps.iter();
    steps.map(|step| step.action.clone()).collect()
}
