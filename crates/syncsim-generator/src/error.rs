//! The errors of plan generation.

use syncsim_core::plan::MAX_GENERATED_STEP_COUNT;

use crate::scenario::ScenarioError;

/// Why a scenario and a seed yield no plan.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenerationError {
    #[error(transparent)]
    InvalidScenario(#[from] ScenarioError),
    #[error("workload.edit_weights gives the weight 0 to every edit kind of the engine's \
                 contract ({}); give one of them a weight", kinds.join(", "))]
    NoEditWeight { kinds: Vec<String> },
    #[error(
        "the scenario yields more than {MAX_GENERATED_STEP_COUNT} steps; lower \
                 client_count, duration or the fault counts"
    )]
    TooManySteps,
}
