//! The input and output of a task. On a farm they travel as JSON.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::Violation;
use syncsim_core::stage::Stage;
use syncsim_executor::{ExecutedLines, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{
    Attempt, AttemptFailureCause, Divergence, EngineDescription, ExecutionLimits, FailedAttempt,
    HashSeedSensitivity,
};
use syncsim_shrink::{Recording, ShrinkOutcome};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanTask {
    /// Output: `Description`.
    DescribeEngine,
    RunPlan {
        plan: TaskPlan,
        limits: ExecutionLimits,
        operation: Operation,
    },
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
pub enum Operation {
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskOutput {
    Description(Box<EngineDescription>),
    Plan(Box<Plan>),
    Attempt(Attempt),
    Candidate(Attempt, Option<Recording>),
    /// The build's version of syncsim lacks a step of the plan.
    UnsupportedPlan,
    Coverage(Attempt, ExecutedLines),
    HashSeeds(HashSeedSensitivity),
    Trace {
        /// One `TraceRecord` a line.
        json_lines: String,
        /// `None` if further records follow.
        attempt: Option<Attempt>,
    },
    Divergence(Option<Box<Divergence>>),
    Shrink(Result<ShrinkOutcome, FailedAttempt>),
}

pub type TaskResult = Result<TaskOutput, ExecutorError>;

impl TaskOutput {
    /// Returns the attempt if it was killed from outside, which says nothing about the plan.
    pub fn find_killed_attempt(&self) -> Option<&FailedAttempt> {
        match self {
            Self::Attempt(Attempt::Failed(attempt))
            | Self::Candidate(Attempt::Failed(attempt), _)
            | Self::Coverage(Attempt::Failed(attempt), _)
            | Self::Shrink(Err(attempt))
            | Self::Trace {
                attempt: Some(Attempt::Failed(attempt)),
                ..
            } => Some(attempt).filter(|attempt| attempt.cause == AttemptFailureCause::Killed),
            _ => None,
        }
    }
}
