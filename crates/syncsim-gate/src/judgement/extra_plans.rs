//! Makes up for a seed that a known failure has ended, with the plans of other seeds of its scenario.
//!
//! Three generators take turns, because each misses some bugs (journal/masked-failures.md).

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::random::RandomKey;
use syncsim_core::result::Outcome;
use syncsim_runner::failure::Symptom;

use super::{Interruption, Judge, list_actions};
use crate::execution::{BuildRole, GateError, PlanExecutor};
use crate::trigger::{has_enough_edits, remove_fault_kinds, remove_step_kinds, shorten_gaps};

/// The search ends once this many plans have passed. So it grows with the share of plans that known bugs fail, without
/// a figure of the whole campaign.
const PASSING_PLAN_COUNT: u64 = 2;
const MAX_PLAN_COUNT: u64 = 12;

/// Returns the plan of a seed on the current build.
pub type PlanGenerator<'a> = &'a dyn Fn(Seed) -> Result<Plan, GateError>;

/// What an extra plan lacks.
#[derive(Clone, Copy)]
enum Avoidance {
    /// Only this finds a bug that needs the known bug's trigger.
    Nothing,
    /// The kinds of step of the seed's shrunk plan.
    OwnTrigger,
    /// Those, and a kind of fault of each known failure with the seed's symptom.
    AllTriggers,
}

const AVOIDANCES: [Avoidance; 3] = [
    Avoidance::Nothing,
    Avoidance::OwnTrigger,
    Avoidance::AllTriggers,
];

impl Judge<'_, '_> {
    pub(super) fn search_extra_plans(&mut self) -> Result<(), Interruption> {
        let (mut plan_count, mut pass_count) = (0, 0);
        while pass_count < PASSING_PLAN_COUNT && plan_count < MAX_PLAN_COUNT {
            // All plans of a batch are needed, whatever their results.
            let end = MAX_PLAN_COUNT.min(plan_count + PASSING_PLAN_COUNT - pass_count);
            let plans = (plan_count..end).map(|index| self.create_extra_plan(index));
            let plans = plans.collect::<Result<Vec<_>, _>>()?;
            plan_count = end;
            for plan in &plans[1..] {
                self.prefetch_plan(BuildRole::Current, plan);
            }
            for plan in &plans {
                let Some(result) = self.executor.execute_plan(BuildRole::Current, plan, None)?
                else {
                    continue;
                };
                self.judge_result(plan, &result)?;
                if result.outcome == Outcome::Pass {
                    pass_count += 1;
                    self.add_cleared_edits(plan, &result)?;
                }
            }
        }
        Ok(())
    }

    fn create_extra_plan(&self, index: u64) -> Result<Plan, GateError> {
        let key = RandomKey::from_seed(self.seed.key.0).derive_named("extra plans");
        let generator_count = AVOIDANCES.len() as u64;
        let avoidance =
            AVOIDANCES[((key.draw_below(generator_count) + index) % generator_count) as usize];
        let key = key.derive(index);
        let whole_plan = (self.seed.generate_plan)(Seed(key.draw_below(u64::MAX)))?;
        let mut plan = whole_plan.clone();
        match avoidance {
            Avoidance::Nothing => return Ok(plan),
            Avoidance::OwnTrigger => self.remove_own_trigger(&mut plan),
            Avoidance::AllTriggers => {
                self.remove_own_trigger(&mut plan);
                remove_fault_kinds(&mut plan, &self.select_fault_kinds(key));
            }
        }
        // Without its suspensions, a pause between two sessions has months of heartbeats.
        if count_suspensions(&plan) < count_suspensions(&whole_plan) {
            plan = shorten_gaps(&plan).unwrap_or(plan);
        }
        let is_usable = has_enough_edits(&plan, &whole_plan) && plan.validate().is_ok();
        Ok(if is_usable { plan } else { whole_plan })
    }

    /// The edits of a trigger with faults are interchangeable, so they stay even if `plan` has none of those faults.
    fn remove_own_trigger(&self, plan: &mut Plan) {
        let mut trigger = list_actions(self.failure);
        if trigger.iter().any(|action| action.get_edit().is_none()) {
            trigger.retain(|action| action.get_edit().is_none());
        }
        remove_step_kinds(plan, &trigger, None);
    }

    /// Returns kinds of fault among which each known signature with the seed's symptom has one. Removing all of their kinds
    /// would leave a plan without faults if the problem is large.
    fn select_fault_kinds(&self, key: RandomKey) -> BTreeSet<String> {
        let symptom = Symptom::from(&self.failure.violation);
        let mut triggers: Vec<_> = self
            .known_failures
            .iter()
            .flat_map(|known| &known.signatures)
            .filter(|signature| signature.get_symptom().matches_other_build(&symptom))
            .map(|signature| &signature.fault_kinds)
            .collect();
        triggers.sort_by_key(|kinds| (kinds.len(), *kinds));
        let mut selected_kinds = self.failure.get_signature().fault_kinds;
        for (index, kinds) in (0..).zip(triggers) {
            if !kinds.is_empty() && kinds.is_disjoint(&selected_kinds) {
                let kind_index = key.derive(index).draw_below(kinds.len() as u64);
                selected_kinds.extend(kinds.iter().nth(kind_index as usize).cloned());
            }
        }
        selected_kinds
    }
}

fn count_suspensions(plan: &Plan) -> usize {
    let steps = plan.steps.iter();
    steps
        .filter(|step| matches!(step.action, Action::Suspend(_)))
        .count()
}
