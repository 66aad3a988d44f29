//! The input and output of a task. On a farm they travel as JSON.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::Violation;
use syncsim_core::stage::Stage;
use syncsim_core::trace::inspection::InspectionRequest;
use syncsim_executor::{ExecutedLines, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{
    Attempt, AttemptFailureCause, Divergence, EngineDescription, ExecutionLimits, ExecutionReport,
    FailedAttempt, HashSeedSensitivity,
};
use syncsim_shrink::{Recording, ShrinkOutcome, Subsearch, SubsearchResult};

use crate::spread::batch::{Candidate, CandidateBatch};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanTask {
    /// Output: `Description`.
    DescribeEngine,
    RunPlan {
        plan: TaskPlan,
        limits: ExecutionLimits,
        operation: TaskOperation,
    },
    /// Output: `Candidates`.
    RunCandidates(CandidateBatch),
    /// The subsearch is of the batch's only plan. Output: `Subsearch`.
    RunSubsearch(CandidateBatch, Box<Subsearch>),
}

impl PlanTask {
    /// Returns `None` unless the task has an explicit plan.
    pub(crate) fn find_plan(&self) -> Option<&Plan> {
        match self {
            Self::RunPlan {
                plan: TaskPlan::Plan(plan),
                ..
            } => Some(plan),
            _ => None,
        }
    }

    /// Returns `None` unless the task can be part of a batch.
    pub(crate) fn find_candidate(&self) -> Option<Candidate<'_>> {
        match self {
            Self::RunPlan {
                plan: TaskPlan::Plan(plan),
                limits,
                operation:
                    TaskOperation::ExecuteCandidate {
                        last_stage,
                        recording: None,
                    },
            } => Some(Candidate {
                plan,
                limits: *limits,
                last_stage: *last_stage,
            }),
            _ => None,
        }
    }

    pub(crate) fn get_limits(&self) -> ExecutionLimits {
        match self {
            Self::DescribeEngine | Self::RunCandidates(_) | Self::RunSubsearch(..) => {
                ExecutionLimits::default()
            }
            Self::RunPlan { limits, .. } => *limits,
        }
    }

    pub(crate) fn set_limits(&mut self, new_limits: ExecutionLimits) {
        if let Self::RunPlan { limits, .. } = self {
            *limits = new_limits;
        }
    }
}

/// Returns the task of each of `subsearches` of `plan`. It calls `create_batch` at most once.
pub(crate) fn create_subsearch_tasks(
    plan: &Plan,
    limits: ExecutionLimits,
    subsearches: impl Iterator<Item = Subsearch>,
    mut create_batch: impl FnMut(&[Candidate<'_>]) -> CandidateBatch,
) -> impl Iterator<Item = (Subsearch, PlanTask)> {
    let mut batch = None;
    subsearches.map(move |subsearch| {
        let candidate = Candidate {
            plan,
            limits,
            last_stage: subsearch.get_last_stage(),
        };
        let batch = batch.get_or_insert_with(|| create_batch(&[candidate]));
        let task = PlanTask::RunSubsearch(batch.clone(), Box::new(subsearch.clone()));
        (subsearch, task)
    })
}

/// An owned [`PlanSource`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskPlan {
    Seed(Box<Scenario>, Seed),
    Plan(Box<Plan>),
}

impl From<PlanSource<'_>> for TaskPlan {
    fn from(source: PlanSource<'_>) -> Self {
        match source {
            PlanSource::Seed(scenario, seed) => Self::Seed(Box::new(scenario.clone()), seed),
            PlanSource::Plan(plan) => Self::Plan(Box::new(plan.clone())),
        }
    }
}

impl TaskPlan {
    pub(crate) fn as_source(&self) -> PlanSource<'_> {
        match self {
            Self::Seed(scenario, seed) => PlanSource::Seed(scenario, *seed),
            Self::Plan(plan) => PlanSource::Plan(plan),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskOperation {
    /// Output: `Plan`.
    GeneratePlan,
    /// It locates a hang. Output: `Attempt`.
    Execute,
    /// Output: `Candidate`, whose result has no coverage, or `UnsupportedPlan`.
    ExecuteCandidate {
        last_stage: Option<Stage>,
        recording: Option<Recording>,
    },
    /// Output: `Coverage`.
    MeasureCoverage { excluded_lines: Vec<usize> },
    /// Output: `HashSeeds`.
    CheckHashSeeds(Box<Violation>),
    /// Output: `Trace`, with as many records from `first_index` on as a message holds.
    Trace { first_index: u64 },
    /// Output: `Divergence`.
    LocateDivergence { attempt_count: u32 },
    /// Output: `Shrink`.
    ShrinkHang,
    /// Output: `Trace`, with as many records of the state from `first_index` on as a message holds.
    Inspect {
        request: InspectionRequest,
        first_index: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskOutput {
    Description(Box<EngineDescription>),
    Plan(Box<Plan>),
    Attempt(Attempt),
    Candidate(Attempt, Option<Recording>),
    /// Those of a batch's first candidates. The others have no result on this machine.
    Candidates(Vec<ExecutionReport>),
    /// The build's version of syncsim lacks a step of the plan.
    UnsupportedPlan,
    Coverage(Attempt, ExecutedLines),
    HashSeeds(HashSeedSensitivity),
    Trace {
        /// One `TraceRecord` or `InspectionRecord` a line.
        json_lines: String,
        /// `None` if further records follow.
        attempt: Option<Attempt>,
    },
    Divergence(Option<Box<Divergence>>),
    Shrink(Result<ShrinkOutcome, FailedAttempt>),
    /// `None` if it has no result on this machine.
    Subsearch(Option<SubsearchResult>),
}

pub type TaskResult = Result<TaskOutput, ExecutorError>;

impl TaskOutput {
    pub(crate) fn into_subsearch_result(self) -> Option<SubsearchResult> {
        match self {
            Self::Subsearch(result) => result,
            _ => None,
        }
    }

    pub(crate) fn find_attempt(&self) -> Option<&Attempt> {
        match self {
            Self::Attempt(attempt) | Self::Candidate(attempt, _) | Self::Coverage(attempt, _) => {
                Some(attempt)
            }
            Self::Trace { attempt, .. } => attempt.as_ref(),
            _ => None,
        }
    }

    pub(crate) fn find_failed_attempt(&self) -> Option<&FailedAttempt> {
        match (self, self.find_attempt()) {
            (Self::Shrink(Err(attempt)), _) | (_, Some(Attempt::Failed(attempt))) => Some(attempt),
            _ => None,
        }
    }

    /// Returns the attempt if it was killed from outside, which says nothing about the plan.
    pub fn find_killed_attempt(&self) -> Option<&FailedAttempt> {
        self.find_failed_attempt()
            .filter(|attempt| attempt.cause == AttemptFailureCause::Killed)
    }
}
