//! Connects a search to its executor and its saved state.

use std::rc::Rc;

use syncsim_core::plan::Plan;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};

use crate::prediction::predict_candidates;
use crate::search::{FailingPlan, Origin, Request, Search, Stopped};
use crate::state::{Execution, ShrinkState, hash_plan};
use crate::verification::{Mismatch, verify_results};
use crate::{CandidateExecutor, ShrinkOptions, passes};

pub(crate) struct Driver<'a, X> {
    pub executor: &'a mut X,
    pub state: ShrinkState,
    /// The sum over the executions that the search has used.
    pub event_count: u64,
    pub execution_count: u32,
}

impl<X: CandidateExecutor> Driver<'_, X> {
    pub fn shrink_plan(
        &mut self,
        plan: &Plan,
        options: ShrinkOptions,
    ) -> Result<Result<ShrunkFailure, Mismatch>, X::Error> {
        let plan_hash = hash_plan(plan);
        let mut result = None;
        let execution = match self.state.find_execution(0, plan_hash) {
            Some(execution) => execution.clone(),
            None => {
                result = self.executor.execute_failing_plan(plan)?;
                let execution = Execution::new(result.as_ref(), None);
                self.state.set_execution(0, plan_hash, execution.clone());
                execution
            }
        };
        self.count_execution(execution.event_count);
        let Some(failing_plan) = FailingPlan::new(plan.clone(), execution) else {
            return Ok(Err(Mismatch::OriginalPlan(Box::new(result))));
        };
        (self.executor).set_last_stage(failing_plan.symptom.last_stage);
        let (status, best) = self.run_search(&Origin {
            contract: self.executor.get_contract(),
            failing_plan: Rc::new(failing_plan),
            plan_hash,
            options,
        })?;
        let mut results = [None, None];
        for result in &mut results {
            *result = self.executor.execute_failing_plan(&best.plan)?;
            self.count_execution(result.as_ref().map(|result| result.event_count));
        }
        Ok(
            verify_results(&best, results).map(|(violation, trace_hash)| ShrunkFailure {
                status,
                plan: best.plan,
                violation,
                trace_hash,
                execution_count: self.execution_count,
                event_count: self.event_count,
            }),
        )
    }

    fn run_search(&mut self, origin: &Origin) -> Result<(ShrinkStatus, FailingPlan), X::Error> {
        let mut executor_error = None;
        let mut execute = |request: Request<'_>| {
            if executor_error.is_some() {
                return Err(Stopped);
            }
            let execution = self.get_execution(origin, request).map_err(|error| {
                executor_error = Some(error);
                Stopped
            })?;
            self.count_execution(execution.event_count);
            Ok(execution)
        };
        let mut search = Search::new(&mut execute, origin, &[]);
        let status = passes::run_passes(&mut search, origin.options);
        let best = search.into_best();
        executor_error.map_or(Ok((status, best)), Err)
    }

    /// Returns the saved execution of `request`, or executes it.
    fn get_execution(
        &mut self,
        origin: &Origin,
        request: Request<'_>,
    ) -> Result<Execution, X::Error> {
        let plan_hash = hash_plan(request.plan);
        if let Some(execution) = self.state.find_execution(request.index, plan_hash) {
            return Ok(execution.clone());
        }
        self.executor
            .save_progress(&self.state, &request.best.plan)?;
        if let count @ 1.. = self.executor.get_prefetch_count(request.plan)
            && request.recording.is_none()
        {
            self.executor.prefetch_candidates(predict_candidates(
                origin,
                &self.state,
                &request,
                count,
            ));
        }
        let mut recording = request.recording;
        let result = self
            .executor
            .execute_candidate(request.plan, recording.as_mut())?;
        let execution = Execution::new(result.as_ref(), recording);
        self.state
            .set_execution(request.index, plan_hash, execution.clone());
        Ok(execution)
    }

    fn count_execution(&mut self, event_count: Option<u64>) {
        self.execution_count += 1;
        self.event_count = self.event_count.saturating_add(event_count.unwrap_or(0));
    }
}
