//! A failure of the `view` oracle shrinks to the read that shows it.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use syncsim_core::contract::Contract;
use syncsim_core::engine::Engine;
use syncsim_core::model::rows::RowModel;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, shrink_plan};

use crate::engine::PollingEngine;
use crate::{create_row_design, execute_seeds, load_quick_scenario};

struct InProcessExecutor(PollingEngine<RowModel>);

impl CandidateExecutor for InProcessExecutor {
    type Error = Infallible;

    fn get_contract(&self) -> Contract {
        self.0.get_contract()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        _: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Infallible> {
        Ok(Some(execute_plan(&self.0, plan, Box::new(NullObserver))))
    }
}

#[test]
fn failure_that_needs_a_read_step_shrinks_to_a_few_steps_with_one() {
    let create_design = || create_row_design(|design| design.confirms_before_echo = true);
    let mut executor = InProcessExecutor(PollingEngine {
        design: Rc::new(create_design()),
        barrier: Duration::ZERO,
    });
    let is_read = |action: &Action| matches!(action, Action::Read(_));
    let needs_reads = |plan: &Plan| {
        let mut plan = plan.clone();
        plan.steps.retain(|step| !is_read(&step.action));
        execute_plan(&executor.0, &plan, Box::new(NullObserver)).outcome == Outcome::Pass
    };
    let (plan, _) = execute_seeds(create_design(), load_quick_scenario())
        .find(|(plan, result)| matches!(result.outcome, Outcome::Fail(_)) && needs_reads(plan))
        .expect("a read step finds the defect in one of the seeds");

    let Ok(ShrinkOutcome::Shrunk(shrunk)) =
        shrink_plan(&mut executor, &plan, ShrinkOptions::default())
    else {
        panic!("seed {} was not shrunk", plan.seed)
    };
    let steps = &shrunk.plan.steps;
    assert!(steps.len() <= 6, "{steps:#?}");
    let read = steps
        .iter()
        .find(|step| is_read(&step.action))
        .expect("a read step remains");
    assert!(read.describe_action(None).contains("reads its notebooks"));
}
