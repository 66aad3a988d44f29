//! Connects a search to its executor and its saved state.

use std::rc::Rc;

use syncsim_core::plan::Plan;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};

use crate::executor::CandidateExecutor;
use crate::options::ShrinkOptions;
use crate::passes;
use crate::prediction::predict_candidates;
use crate::sample_cache::SampleCache;
use crate::search::{FailingPlan, Origin, Request, Search, Stopped};
use crate::state::{Execution, ShrinkState, hash_plan};
use crate::verification::{Mismatch, verify_results};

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
        self.executor
            .set_last_stage(failing_plan.symptom.last_stage);
        let (status, best) = self.run_search(&Origin {
            contract: self.executor.get_contract(),
            failing_plan: Rc::new(failing_plan),
            plan_hash,
            options,
            samples: SampleCache::default(),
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
        // The best plan grows while a pass replaces random faults with explicit ones.
        let mut smallest = origin.failing_plan.clone();
        let mut early_end = None;
        let mut execute = |request: Request<'_>| {
            if early_end.is_some() {
                return Err(Stopped);
            }
            if request.best.plan.steps.len() <= smallest.plan.steps.len() {
                smallest = request.best.clone();
            }
            match self.find_execution(origin, request, &smallest.plan) {
                Ok(Some(execution)) => {
                    self.count_execution(execution.event_count);
                    Ok(execution)
                }
                result => {
                    early_end = Some(result.map(drop));
                    Err(Stopped)
                }
            }
        };
        let mut search = Search::new(&mut execute, origin, &[]);
        let status = passes::run_passes(&mut search, origin.options);
        let best = search.into_best();
        match early_end {
            None => Ok((status, best)),
            Some(result) => result.map(|()| (ShrinkStatus::Partial, Rc::unwrap_or_clone(smallest))),
        }
    }

    /// Returns the saved execution of `request`, or executes it. Returns `None` if the search ends.
    fn find_execution(
        &mut self,
        origin: &Origin,
        request: Request<'_>,
        smallest_plan: &Plan,
    ) -> Result<Option<Execution>, X::Error> {
        let plan_hash = request.plan_hash;
        if let Some(execution) = self.state.find_execution(request.index, plan_hash) {
            return Ok(Some(execution.clone()));
        }
        self.executor.save_progress(&self.state, smallest_plan)?;
        if self.executor.should_stop() {
            return Ok(None);
        }
        // The prediction of an interrupted series is still valid.
        if request.recording.is_none()
            && !request.is_interposed
            && let count @ 1.. = self.executor.get_prefetch_count(request.plan)
        {
            let plans = predict_candidates(origin, &self.state, &request, count);
            self.executor.prefetch_candidates(plans);
        }
        let mut recording = request.recording;
        let result = self
            .executor
            .execute_candidate(request.plan, recording.as_mut())?;
        let execution = Execution::new(result.as_ref(), recording);
        self.state
            .set_execution(request.index, plan_hash, execution.clone());
        Ok(Some(execution))
    }

    fn count_execution(&mut self, event_count: Option<u64>) {
        self.execution_count += 1;
        self.event_count = self.event_count.saturating_add(event_count.unwrap_or(0));
    }
}
