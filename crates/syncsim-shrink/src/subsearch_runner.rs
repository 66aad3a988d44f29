//! Runs one subsearch, on the search's own machine or on another.

use std::rc::Rc;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;

use crate::execution::{Execution, MAX_EVENT_COUNT};
use crate::options::ShrinkOptions;
use crate::passes::try_samples;
use crate::search::{FailingPlan, Origin, Request, Search, SearchResult, Stopped};
use crate::state::hash_plan;
use crate::subsearch::{SAMPLING_VERSION, Subsearch, SubsearchResult};

impl Subsearch {
    /// Runs it on `plan`. Returns `None` if this program has another version of the samples, if the
    /// input is invalid, or if `execute_plan` has no result: only the search's own machine decides what that means.
    pub fn run_samples<E>(
        &self,
        plan: &Plan,
        contract: Contract,
        mut execute_plan: impl FnMut(&Plan) -> Result<Option<ExecutionResult>, E>,
    ) -> Result<Option<SubsearchResult>, E> {
        // The input has come from another machine.
        let failing_plan = FailingPlan::new(plan.clone(), self.execution.clone()).filter(|it| {
            self.version == SAMPLING_VERSION
                && it.event_count <= MAX_EVENT_COUNT
                && self.next_step_id < u32::MAX / 2
                && plan.validate().is_ok()
        });
        let Some(failing_plan) = failing_plan else {
            return Ok(None);
        };
        let mut error = None;
        let result = self.run_search(Rc::new(failing_plan), contract, |request| {
            let result = execute_plan(request.plan).map_err(|it| error = Some(it));
            let result = result.ok().flatten().ok_or(Stopped)?;
            Ok(Execution::new(Some(&result), None))
        });
        error.map_or(Ok(result), Err)
    }

    /// Returns `None` if `execute` has stopped it.
    pub(crate) fn run_search(
        &self,
        failing_plan: Rc<FailingPlan>,
        contract: Contract,
        mut execute: impl FnMut(Request<'_>) -> SearchResult<Execution>,
    ) -> Option<SubsearchResult> {
        let mut result = SubsearchResult::default();
        let mut last_execution = None;
        let mut is_stopped = false;
        let mut execute_and_count = |request: Request<'_>| {
            let plan = request.plan;
            let execution = execute(request).inspect_err(|_| is_stopped = true)?;
            let event_count = execution.event_count.unwrap_or(0);
            result.work += self.host.compute_work(plan, event_count);
            result.execution_count += 1;
            result.event_count += event_count;
            result.has_timeout |= execution.event_count.is_none();
            last_execution = Some(execution.clone());
            Ok(execution)
        };
        let origin = Origin {
            contract,
            plan_hash: hash_plan(&failing_plan.plan),
            failing_plan,
            options: ShrinkOptions {
                host: self.host,
                ..ShrinkOptions::default()
            },
        };
        let mut search = Search::for_subsearch(&mut execute_and_count, &origin, self);
        // The end of the budget is its usual end.
        _ = try_samples(&mut search, self.mix);
        let best = search.get_best();
        drop(search);
        if !Rc::ptr_eq(&best, &origin.failing_plan) {
            result.failing_sample = last_execution.map(|it| Box::new((best.plan.clone(), it)));
        }
        (!is_stopped).then_some(result)
    }
}
