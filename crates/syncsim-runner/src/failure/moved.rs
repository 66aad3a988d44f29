//! Finds a saved failure on a build that passes its plan only because the timing has changed.

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;

use super::ShrunkFailure;
use super::signature::is_same_failure_in_any_directory;
use super::variants::{compute_variant_event_limit, list_variants};
use crate::plan_contract::check_plan_contract;
use crate::protocol::RunnerError;
use crate::{Attempt, AttemptFailureCause};

const MAX_VARIANT_COUNT: usize = 64;
/// The search ends after this many events, so a long plan has few variants.
const EVENT_BUDGET: u64 = 200_000;

impl ShrunkFailure {
    /// Returns the first variant with all steps of the plan that fails alike, on a build with `contract` that passes the
    /// plan in `event_count` events. `execute_plan` repeats failed attempts. A hang that it still returns ends the
    /// search, and a kill is an error, because it says nothing about the variant.
    pub fn find_failing_variant<E: From<RunnerError>>(
        &self,
        contract: &Contract,
        event_count: u64,
        mut execute_plan: impl FnMut(&Plan) -> Result<Attempt, E>,
    ) -> Result<Option<Plan>, E> {
        let event_limit = compute_variant_event_limit(&self.plan, &self.violation, event_count);
        let variants = list_variants(&self.plan).filter(|variant| {
            variant.steps.len() >= self.plan.steps.len()
                && check_plan_contract(variant, contract).is_ok()
        });
        let mut total_event_count = 0;
        for plan in variants.take(MAX_VARIANT_COUNT) {
            let bounded_plan = Plan {
                event_limit,
                ..plan.clone()
            };
            let report = match execute_plan(&bounded_plan)? {
                Attempt::Completed(report) => report,
                Attempt::Failed(attempt) if attempt.cause == AttemptFailureCause::Killed => {
                    let message =
                        format!("a variant of the plan has no result: {}", attempt.message);
                    return Err(RunnerError::Host(message).into());
                }
                Attempt::Failed(_) => break,
            };
            total_event_count += report.result.event_count;
            if let Outcome::Fail(violation) = report.result.outcome
                && is_same_failure_in_any_directory(&violation, &self.violation)
            {
                return Ok(Some(plan));
            } else if total_event_count >= EVENT_BUDGET {
                break;
            }
        }
        Ok(None)
    }
}
