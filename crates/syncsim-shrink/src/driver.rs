//! Connects a search to its executor and its saved state.

use std::rc::Rc;

use syncsim_core::plan::Plan;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};

use crate::execution::Execution;
use crate::executor::CandidateExecutor;
use crate::options::ShrinkOptions;
use crate::passes;
use crate::prediction::predict_candidates;
use crate::search::{
    FailingPlan, Origin, Request, ResultSource, Search, SearchResult, Stopped, SubsearchRequest,
};
use crate::state::{ExecutionLog, ShrinkState, hash_plan, hash_value};
use crate::subsearch::SubsearchResult;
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
        let execution = match self.state.executions.find_execution(0, plan_hash) {
            Some(execution) => execution.clone(),
            None => {
                result = self.executor.execute_failing_plan(plan)?;
                let execution = Execution::new(result.as_ref(), None);
                self.state
                    .executions
                    .set_execution(0, plan_hash, execution.clone());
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
        let mut source = DriverSource {
            driver: self,
            origin,
            smallest: origin.failing_plan.clone(),
            early_end: None,
        };
        let mut search = Search::new(&mut source, origin, &[]);
        let status = passes::run_passes(&mut search, origin.options);
        let best = search.into_best();
        match source.early_end {
            None => Ok((status, best)),
            Some(result) => {
                result.map(|()| (ShrinkStatus::Partial, Rc::unwrap_or_clone(source.smallest)))
            }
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
        if let Some(execution) = self
            .state
            .executions
            .find_execution(request.index, plan_hash)
        {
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
            .executions
            .set_execution(request.index, plan_hash, execution.clone());
        Ok(Some(execution))
    }

    /// Returns the saved result of `request`, that of another core, or its own. Returns `None` if the search ends.
    fn find_subsearch_result(
        &mut self,
        origin: &Origin,
        request: &SubsearchRequest<'_>,
        smallest_plan: &Plan,
    ) -> Result<Option<SubsearchResult>, X::Error> {
        let SubsearchRequest {
            best, subsearch, ..
        } = *request;
        let is_plausible = |it: &SubsearchResult| it.is_plausible(&best.plan, &best.symptom);
        let hash = hash_value(&(request.plan_hash, subsearch));
        let mut saved_results = self.state.subsearches.iter();
        if let Some((_, result)) = saved_results.find(|it| it.0 == hash && is_plausible(&it.1)) {
            return Ok(Some(result.clone()));
        }
        // Waiting for another core could take any time, so this one runs the subsearch until either has the result.
        let mut early_result = None;
        let mut may_continue = |driver: &mut Self| {
            driver
                .executor
                .save_progress(&driver.state, smallest_plan)?;
            if driver.executor.should_stop() {
                return Ok(false);
            }
            let result = driver
                .executor
                .poll_subsearch(&best.plan, subsearch, request.successors);
            early_result = result.filter(is_plausible);
            Ok(early_result.is_none())
        };
        let mut error = None;
        let mut own_result = None;
        if may_continue(self)? {
            let mut execute_sample = |sample: Request<'_>| {
                let index = sample.index - 1;
                let log = &self.state.subsearch_executions;
                if let Some(execution) = log.find_execution(index, sample.plan_hash) {
                    return Ok(Some(execution.clone()));
                }
                if index > 0 && !may_continue(self)? {
                    return Ok(None);
                }
                let result = self.executor.execute_sample(sample.plan)?;
                let execution = Execution::new(result.as_ref(), None);
                let log = &mut self.state.subsearch_executions;
                log.set_execution(index, sample.plan_hash, execution.clone());
                Ok(Some(execution))
            };
            own_result = subsearch.run_search(best.clone(), origin.contract.clone(), |sample| {
                let execution = execute_sample(sample).map_err(|it| error = Some(it));
                execution.ok().flatten().ok_or(Stopped)
            });
        }
        if let Some(error) = error {
            return Err(error);
        }
        let result = own_result.or(early_result);
        if let Some(result) = &result {
            self.state.subsearch_executions = ExecutionLog::default();
            self.state.subsearches.push((hash, result.clone()));
        }
        Ok(result)
    }

    fn count_execution(&mut self, event_count: Option<u64>) {
        self.execution_count = self.execution_count.saturating_add(1);
        self.event_count = self.event_count.saturating_add(event_count.unwrap_or(0));
    }
}

struct DriverSource<'s, 'a, X: CandidateExecutor> {
    driver: &'s mut Driver<'a, X>,
    origin: &'s Origin,
    /// The best plan grows while a pass replaces random faults with explicit ones.
    smallest: Rc<FailingPlan>,
    /// Set once the executor has failed or has stopped the search.
    early_end: Option<Result<(), X::Error>>,
}

impl<'a, X: CandidateExecutor> DriverSource<'_, 'a, X> {
    /// The second argument of `find_result` is the smallest plan so far.
    fn call_driver<T>(
        &mut self,
        best: &Rc<FailingPlan>,
        find_result: impl FnOnce(&mut Driver<'a, X>, &Plan) -> Result<Option<T>, X::Error>,
    ) -> SearchResult<T> {
        if self.early_end.is_some() {
            return Err(Stopped);
        }
        if best.plan.steps.len() <= self.smallest.plan.steps.len() {
            self.smallest = best.clone();
        }
        match find_result(self.driver, &self.smallest.plan) {
            Ok(Some(result)) => Ok(result),
            result => {
                self.early_end = Some(result.map(drop));
                Err(Stopped)
            }
        }
    }
}

impl<X: CandidateExecutor> ResultSource for DriverSource<'_, '_, X> {
    fn find_execution(&mut self, request: Request<'_>) -> SearchResult<Execution> {
        let origin = self.origin;
        let execution = self.call_driver(request.best, |driver, smallest_plan| {
            driver.find_execution(origin, request, smallest_plan)
        })?;
        self.driver.count_execution(execution.event_count);
        Ok(execution)
    }

    fn find_subsearch_result(
        &mut self,
        request: SubsearchRequest<'_>,
    ) -> SearchResult<SubsearchResult> {
        let origin = self.origin;
        let result = self.call_driver(request.best, |driver, smallest_plan| {
            driver.find_subsearch_result(origin, &request, smallest_plan)
        })?;
        let driver = &mut *self.driver;
        driver.execution_count = driver
            .execution_count
            .saturating_add(result.execution_count);
        driver.event_count = driver.event_count.saturating_add(result.event_count);
        Ok(result)
    }

    fn end_series(&mut self) {
        self.driver.executor.cancel_subsearches();
    }
}
