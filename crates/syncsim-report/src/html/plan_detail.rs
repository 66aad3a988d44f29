//! What a page shows about one failing plan.

use std::time::Duration;

use syncsim_core::result::{Oracle, StateComparison, Violation};
use syncsim_runner::failure::{Failure, ShrinkStatus, ShrunkFailure};

use crate::diagram::Diagram;
use crate::explanation::{ExplainedStep, StepExplainer};

/// Of a longer plan, a page shows this many steps and the witness.
const MAX_SHOWN_STEP_COUNT: usize = 100;

/// The steps, states and diagram of a problem's or a group's example.
pub struct PlanDetail {
    pub(super) states: StateComparison,
    /// Whether the states are those of two clients, of which either may be right.
    pub(super) is_disagreement: bool,
    /// `None` if the failure was not shrunk.
    pub(super) shrink_status: Option<ShrinkStatus>,
    pub(super) steps: Vec<ExplainedStep>,
    pub(super) omitted_step_count: u64,
    pub(super) diagram: Result<Diagram, DiagramError>,
}

impl PlanDetail {
    /// `explainer` has the records of the plan's trace, or none.
    pub fn new(
        shrunk: &ShrunkFailure,
        explainer: StepExplainer,
        diagram: Result<Diagram, DiagramError>,
    ) -> Self {
        let mut steps = explainer.explain_steps(&shrunk.plan, shrunk.violation.witness.edit);
        steps.retain(|step| step.number <= MAX_SHOWN_STEP_COUNT || step.is_witness);
        let mut states = shrunk.violation.compare_states();
        // An oracle names the edit, whose value only the plan and the trace have.
        if let Some(edit) = shrunk.violation.witness.edit
            && let Some(step) = steps.iter().find(|step| step.is_witness)
            && (states.expected.iter()).any(|line| line.contains(&edit.to_string()))
        {
            states.expected.push(format!(
                "{edit} is step {}: {}",
                step.number, step.description
            ));
            let is_content = |line: &&String| line.starts_with(&format!("{edit}: "));
            states
                .expected
                .extend(step.observations.iter().find(is_content).cloned());
        }
        Self {
            states,
            shrink_status: Some(shrunk.status),
            omitted_step_count: (shrunk.plan.steps.len() - steps.len()) as u64,
            steps,
            diagram,
            ..Self::from_violation(&shrunk.violation)
        }
    }

    /// Describes `failure` without executing it. `reason` says why, unless it was not shrunk.
    pub fn from_failure(failure: &Failure, reason: DiagramError) -> Self {
        match &failure.shrunk_failure {
            Some(shrunk) => Self::new(shrunk, StepExplainer::default(), Err(reason)),
            None => Self::from_violation(&failure.violation),
        }
    }

    fn from_violation(violation: &Violation) -> Self {
        Self {
            states: violation.compare_states(),
            is_disagreement: violation.oracle == Oracle::Convergence,
            shrink_status: None,
            steps: Vec::new(),
            omitted_step_count: 0,
            diagram: Err(DiagramError::NotShrunk),
        }
    }

    pub(super) fn is_partially_shrunk(&self) -> bool {
        self.shrink_status == Some(ShrinkStatus::Partial)
    }
}

/// Why a plan has no sequence diagram.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DiagramError {
    #[error("the failure is not shrunk")]
    NotShrunk,
    #[error("the page shows none for this plan")]
    NotRequested,
    #[error("diagrams are drawn when the campaign ends")]
    Running,
    #[error("only the first {0} problems have one; `syncsim trace` prints the events")]
    Limit(usize),
    #[error("the problems before it took more than {0:?}; `syncsim trace` prints the events")]
    Timeout(Duration),
    #[error("{message}")]
    Execution { message: String },
}
