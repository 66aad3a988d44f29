//! The plans of the seeds whose candidates this process has lately encoded or decoded.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_shrink::hash_plan;

/// About 15 MiB, or 16 plans of the preset `release`.
const MAX_CACHED_STEP_COUNT: usize = 100_000;

/// What a helper needs to generate the base of a batch's differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SeedPlanKey {
    pub scenario: Box<Scenario>,
    pub seed: Seed,
    /// In hexadecimal digits, because JSON numbers are shorter.
    plan_hash: String,
}

fn format_plan_hash(plan: &Plan) -> String {
    format!("{:x}", hash_plan(plan))
}

impl SeedPlanKey {
    /// `plan` is what some build has generated from `scenario` and `seed`.
    pub fn new(scenario: &Scenario, seed: Seed, plan: &Plan) -> Self {
        Self {
            scenario: Box::new(scenario.clone()),
            seed,
            plan_hash: format_plan_hash(plan),
        }
    }

    /// Returns the plan that the build of `executor` generates, with its key.
    pub fn generate_plan(
        executor: &mut Executor,
        scenario: &Scenario,
        seed: Seed,
    ) -> Result<(Self, Plan), ExecutorError> {
        let plan = executor.resolve_plan(PlanSource::Seed(scenario, seed))?;
        Ok((Self::new(scenario, seed, &plan), plan))
    }

    /// Returns `None` if this machine generates another plan, or hashes it differently.
    pub fn load_plan(&self, executor: &mut Executor) -> Result<Option<Arc<Plan>>, ExecutorError> {
        /// The oldest first.
        static PLANS: Mutex<VecDeque<(String, Arc<Plan>)>> = Mutex::new(VecDeque::new());
        let lock_plans = || PLANS.lock().expect("no holder panics");
        if let Some((_, plan)) = lock_plans().iter().find(|it| it.0 == self.plan_hash) {
            return Ok(Some(plan.clone()));
        }
        let plan = Arc::new(executor.resolve_plan(PlanSource::Seed(&self.scenario, self.seed))?);
        if format_plan_hash(&plan) != self.plan_hash {
            return Ok(None);
        }
        let mut plans = lock_plans();
        let count_steps = |(_, plan): &(String, Arc<Plan>)| plan.steps.len() + 1;
        // The newest plan stays whatever its size, because the next batch probably needs it.
        while !plans.is_empty()
            && plans.iter().map(count_steps).sum::<usize>() + plan.steps.len()
                > MAX_CACHED_STEP_COUNT
        {
            plans.pop_front();
        }
        plans.push_back((self.plan_hash.clone(), plan.clone()));
        Ok(Some(plan))
    }
}
