//! Runs a series of subsearches as one attempt of a search.

use std::rc::Rc;

use syncsim_core::random::RandomKey;

use super::{
    Attempt, FailingPlan, NearMiss, Origin, ResultSource, Search, SearchResult, Stopped,
    SubsearchRequest,
};
use crate::execution::Execution;
use crate::state::hash_plan;
use crate::subsearch::{SAMPLING_VERSION, SampleMix, Subsearch, SubsearchSeries};

/// A series ends after so many subsearches in a row without a new and valid sample.
const MAX_EMPTY_SUBSEARCH_COUNT: u32 = 2;

impl<'a> Search<'a> {
    /// Returns the search in which `subsearch` tries its samples.
    pub fn for_subsearch(
        source: &'a mut dyn ResultSource,
        origin: &'a Origin,
        subsearch: &Subsearch,
    ) -> Self {
        Self {
            next_step_id: subsearch.next_step_id,
            random_key: RandomKey(subsearch.random_key),
            remaining_work: subsearch.work_budget,
            ..Self::new(source, origin, &[])
        }
    }

    /// Tries samples of `mix` for about `max_work`. Returns true if one is the new best plan.
    pub fn run_subsearches(&mut self, mix: SampleMix, max_work: u64) -> SearchResult<bool> {
        let random_key = self.generate_random_key();
        self.apply_attempt(|search| {
            let template = Subsearch {
                version: SAMPLING_VERSION,
                execution: Execution {
                    event_count: Some(search.best.event_count),
                    edit_count: search.best.edit_count,
                    symptom: Some(search.best.symptom.clone()),
                    recording: None,
                },
                host: search.host,
                mix,
                next_step_id: search.next_step_id,
                random_key: random_key.0,
                work_budget: search.compute_best_work(),
            };
            let accepted_plan =
                search.find_failing_sample(SubsearchSeries::new(template, max_work));
            search.source.end_series();
            let plan = accepted_plan.as_ref().ok().and_then(Option::as_ref);
            Attempt {
                plan_hash: plan.map(|failing| hash_plan(&failing.plan)),
                accepted_plan,
                near_miss: NearMiss::default(),
                remaining_work: search.remaining_work,
                execution_count: search.execution_count,
            }
        })
    }

    fn find_failing_sample(
        &mut self,
        mut series: SubsearchSeries,
    ) -> SearchResult<Option<Rc<FailingPlan>>> {
        let plan_hash = hash_plan(&self.best.plan);
        let end_work = self.remaining_work.saturating_sub(series.remaining_work);
        let mut empty_count = 0;
        while empty_count < MAX_EMPTY_SUBSEARCH_COUNT {
            if self.remaining_work <= self.reserved_work {
                return Err(Stopped);
            }
            // Each subsearch exceeds its budget by a part of its last sample.
            series.remaining_work = self
                .remaining_work
                .saturating_sub(end_work.max(self.reserved_work));
            let Some(subsearch) = series.next() else {
                break;
            };
            let result = self.source.find_subsearch_result(SubsearchRequest {
                best: &self.best,
                plan_hash,
                subsearch: &subsearch,
                successors: &series,
            });
            // No later pass can run without this result, so a prediction ends here.
            let result = result.inspect_err(|_| self.remaining_work = 0)?;
            let timeout_work = u64::from(result.has_timeout) * self.compute_timeout_work();
            let work = result.work.saturating_add(timeout_work);
            self.remaining_work = self.remaining_work.saturating_sub(work);
            if let Some(sample) = result.failing_sample {
                return Ok(FailingPlan::new(sample.0, sample.1).map(Rc::new));
            }
            empty_count = if result.execution_count == 0 {
                empty_count + 1
            } else {
                0
            };
        }
        Ok(None)
    }
}
