//! What a search needs from its caller.

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::Stage;

use crate::recording::Recording;
use crate::state::ShrinkState;
use crate::subsearch::{Subsearch, SubsearchResult, SubsearchSeries};

/// Executes candidate plans for the shrinker.
pub trait CandidateExecutor {
    type Error;

    /// Candidates contain only the faults and edit kinds that this contract allows.
    fn get_contract(&self) -> Contract;

    /// Announces that no stage after `stage` can find the failure, so that `execute_candidate` may skip them.
    fn set_last_stage(&mut self, _stage: Stage) {}

    /// Returns `None` if the execution ended without a result.
    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Self::Error>;

    /// Executes a plan that has failed before: the original at first, and the shrunk plan at last.
    /// Any other outcome counts as nondeterminism, so a timeout must be an error and not `None`.
    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, Self::Error> {
        self.execute_candidate(plan, None)
    }

    /// Returns how many other candidates could run while the search waits for the result of `plan`.
    fn get_prefetch_count(&mut self, _plan: &Plan) -> usize {
        0
    }

    /// Announces the candidates that may follow the next one, the most probable first, in place of
    /// those of the previous call. `execute_candidate` must return the same with and without it.
    fn prefetch_candidates(&mut self, _plans: Vec<Plan>) {}

    /// Executes a sample of a subsearch, which another core may run instead. So it must have no
    /// effect that [`Self::poll_subsearch`] lacks.
    fn execute_sample(&mut self, plan: &Plan) -> Result<Option<ExecutionResult>, Self::Error> {
        self.execute_candidate(plan, None)
    }

    /// Returns the result of `subsearch` of `plan` if another core has it, without waiting. Otherwise
    /// it may start `successors` on idle cores. The search calls it before each sample that it executes itself.
    fn poll_subsearch(
        &mut self,
        _plan: &Plan,
        _subsearch: &Subsearch,
        _successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        None
    }

    /// Announces that no subsearch that has started is needed any more.
    fn cancel_subsearches(&mut self) {}

    /// Called before each execution of a candidate, with the state from which a search continues,
    /// and with the smallest failing plan so far.
    fn save_progress(
        &mut self,
        _state: &ShrinkState,
        _best_plan: &Plan,
    ) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Called after `save_progress`. If it returns true, the smallest plan so far is verified, and
    /// is the outcome with the status `partial`.
    fn should_stop(&mut self) -> bool {
        false
    }
}
