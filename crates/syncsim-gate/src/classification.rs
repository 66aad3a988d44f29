//! The classification of one shrunk failure.
//!
//! | Its plan | Class |
//! | --- | --- |
//! | has another result on the baseline, and so have its variants | regression |
//! | fails alike there, and a file covers its oracle and kind | known |
//! | cannot run there, or depends on the timing of a changed protocol, and a file covers its oracle, kind and step kinds | presumed |
//! | is related to a plan whose oracle and kind a file covers | presumed |
//! | is none of these | new |

use std::cell::RefCell;

use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;
use syncsim_core::result::{Oracle, Violation};
use syncsim_runner::failure::ShrunkFailure;

use crate::conclusion::PresumptionRule;
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, has_same_symptom,
};
use crate::known::{KnownFailure, is_covered};
use crate::variants::VariantSearch;

/// Variants that pass on the baseline mean little if they pass on the current build too. So the search goes on until
/// this many of them fail there, for at most `MAX_SEARCH_ROUND_COUNT` budgets.
const CONCLUSIVE_FAILURE_COUNT: u32 = 150;
const MAX_SEARCH_ROUND_COUNT: u64 = 8;
/// After a change of the protocol, a masked failure was selected because the baseline passes it, which is often chance.
const SELECTED_CONCLUSIVE_FAILURE_COUNT: u32 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FailureClass {
    Regression,
    New,
    Presumed(PresumptionRule),
    Known,
}

/// Where a shrunk failure comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Seed,
    /// The seed's whole plan, or that plan without known triggers.
    Remainder,
    /// A plan that was made to contain the steps of a known trigger.
    KnownTrigger,
}

/// Whether the baseline has a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum BaselineEvidence {
    Present,
    Absent,
    Inconclusive(PresumptionRule),
}

pub(crate) struct Classifier<'a> {
    pub executor: &'a mut dyn PlanExecutor,
    pub known_failures: &'a [KnownFailure],
    /// A shrunk plan has had one trace on both builds. Another result of a plan is then rarely a matter of timing.
    pub has_equal_traces: &'a mut bool,
}

impl Classifier<'_> {
    pub fn classify_failure(
        &mut self,
        failure: &ShrunkFailure,
        source: Source,
    ) -> Result<FailureClass, GateError> {
        let evidence = self.search_baseline(failure, source)?;
        let mut files =
            (self.known_failures.iter()).filter(|known| known.covers_symptom(&failure.violation));
        Ok(match evidence {
            BaselineEvidence::Absent => FailureClass::Regression,
            BaselineEvidence::Present if files.next().is_some() => FailureClass::Known,
            BaselineEvidence::Inconclusive(rule)
                if files.any(|known| known.covers_steps(failure)) =>
            {
                FailureClass::Presumed(rule)
            }
            BaselineEvidence::Inconclusive(_) if source == Source::Seed => FailureClass::New,
            _ if self.contains_known_failure(failure)?
                || self.contains_known_trigger(failure, source)? =>
            {
                FailureClass::Presumed(PresumptionRule::RelatedPlan)
            }
            _ => FailureClass::New,
        })
    }

    /// Executes the plan of `failure` on the baseline, and then its variants. A plan that needs the exact timing of the
    /// current build has few failing variants on either. So after each round, a random walk among the plans that fail on
    /// the current build selects the next plan.
    fn search_baseline(
        &mut self,
        failure: &ShrunkFailure,
        source: Source,
    ) -> Result<BaselineEvidence, GateError> {
        let result = match self.executor.has_baseline() {
            true => (self.executor).execute_plan(BuildRole::Baseline, &failure.plan, None)?,
            false => None,
        };
        *self.has_equal_traces |=
            (result.as_ref()).is_some_and(|result| result.trace_hash == failure.trace_hash);
        match compare_result(result.as_ref(), &failure.violation) {
            Comparison::SameFailure => return Ok(BaselineEvidence::Present),
            Comparison::NoResult => {
                return Ok(BaselineEvidence::Inconclusive(PresumptionRule::NoBaseline));
            }
            Comparison::OtherResult => {}
        }
        // A variant with one trace on both builds does not contain what changed, so it cannot explain the change.
        let fails_with_other_trace =
            |executor: &mut dyn PlanExecutor, plan: &Plan, violation: &Violation, trace_hash| {
                Ok(has_same_symptom(violation, &failure.violation)
                    && (executor.execute_plan(BuildRole::Current, plan, None)?)
                        .is_some_and(|result| result.trace_hash != trace_hash))
            };
        let latest_plan = RefCell::new(failure.plan.clone());
        let is_selected = source != Source::Seed && !*self.has_equal_traces;
        let conclusive_count = match is_selected {
            true => SELECTED_CONCLUSIVE_FAILURE_COUNT,
            false => CONCLUSIVE_FAILURE_COUNT,
        };
        let mut failure_count = 0;
        for round_index in 0..MAX_SEARCH_ROUND_COUNT {
            let plan = latest_plan.borrow().clone();
            if VariantSearch::with_timed_crashes(self.executor, &plan)?
                .find_failing_variant(self.executor, BuildRole::Baseline, fails_with_other_trace)?
                .is_some()
            {
                return Ok(match round_index {
                    0 => BaselineEvidence::Present,
                    _ => BaselineEvidence::Inconclusive(PresumptionRule::ExactTiming),
                });
            }
            let record_failure =
                |_: &mut dyn PlanExecutor, variant: &Plan, violation: &Violation, _| {
                    if has_same_symptom(violation, &failure.violation) {
                        failure_count += 1;
                        latest_plan.replace(Plan {
                            event_limit: plan.event_limit,
                            ..variant.clone()
                        });
                    }
                    Ok(failure_count == conclusive_count)
                };
            let key = RandomKey::from_seed(plan.seed)
                .derive_named("walk")
                .derive(round_index);
            if VariantSearch::with_random_walk(&plan, &latest_plan, key)
                .find_failing_variant(self.executor, BuildRole::Current, record_failure)?
                .is_some()
            {
                return Ok(BaselineEvidence::Absent);
            }
        }
        Ok(match is_selected && self.contains_known_failure(failure)? {
            true => BaselineEvidence::Inconclusive(PresumptionRule::ExactTiming),
            false => BaselineEvidence::Absent,
        })
    }

    /// Returns true if the steps of `failure` have a known symptom: as they are, with a further observation, or without
    /// some of them. A large campaign reaches symptoms of a known bug that are too rare for any committed file.
    fn contains_known_failure(&mut self, failure: &ShrunkFailure) -> Result<bool, GateError> {
        Ok(is_covered(self.known_failures, &failure.violation)
            || self.finds_known_symptom(VariantSearch::with_unchanged_steps(&failure.plan))?)
    }

    /// Changing a few steps often makes another oracle notice the wrong state of a known bug. Such a masked `failure` has
    /// the step kinds of a known one, or a variant with a known symptom. That does not apply to an `engine_error`, whose
    /// kind is a location in the engine.
    fn contains_known_trigger(
        &mut self,
        failure: &ShrunkFailure,
        source: Source,
    ) -> Result<bool, GateError> {
        let has_known_steps = match source {
            Source::Seed => return Ok(false),
            Source::Remainder => KnownFailure::covers_steps,
            Source::KnownTrigger => KnownFailure::has_faults_within,
        };
        Ok(failure.violation.oracle != Oracle::EngineError
            && ((self.known_failures.iter()).any(|known| has_known_steps(known, failure))
                || self.finds_known_symptom(VariantSearch::new(&failure.plan))?))
    }

    fn finds_known_symptom(&mut self, mut search: VariantSearch<'_>) -> Result<bool, GateError> {
        let files = self.known_failures;
        let is_known = |_: &mut dyn PlanExecutor, _: &Plan, violation: &Violation, _| {
            Ok(is_covered(files, violation))
        };
        Ok((search.find_failing_variant(self.executor, BuildRole::Current, is_known)?).is_some())
    }
}
