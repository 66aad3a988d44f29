//! Makes up for a seed that a known failure has ended, with the plans of other seeds of its scenario.
//!
//! Three generators take turns, because each misses some bugs (journal/masked-failures.md).

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;
use syncsim_core::result::Outcome;
use syncsim_runner::failure::Symptom;

use super::extra_seeds::SeedSelector;
use super::{Interruption, Judge, is_long_plan, list_actions};
use crate::execution::{BuildRole, GateError, PlanExecutor};
use crate::trigger::{
    has_enough_edits, remove_named_kinds, remove_step_kinds, shorten_exposed_gaps,
};

/// Between these counts, the search ends once a plan has passed. So it grows with the share of plans that known bugs fail,
/// without a figure of the whole campaign.
const MIN_PLAN_COUNT: u64 = 2;
const MAX_PLAN_COUNT: u64 = 9;

/// Returns the plan of a seed on the current build.
pub type PlanGenerator<'a> = &'a dyn Fn(Seed) -> Result<Plan, GateError>;

/// What an extra plan lacks.
#[derive(Clone, Copy)]
enum Avoidance {
    /// Only this finds a bug that needs the known bug's trigger.
    Nothing,
    /// The kinds of step of the seed's shrunk plan.
    OwnTrigger,
    /// Those, and a kind of step of each known failure with the seed's symptom.
    AllTriggers,
}

const AVOIDANCES: [Avoidance; 3] = [
    Avoidance::Nothing,
    Avoidance::OwnTrigger,
    Avoidance::AllTriggers,
];

impl Judge<'_, '_> {
    pub(super) fn search_extra_plans(&mut self) -> Result<(), Interruption> {
        // Both are generated first, so that a prediction has the second while the first occupies the executor.
        let first_plans = (0..MIN_PLAN_COUNT).map(|index| self.create_extra_plan(index));
        let first_plans = first_plans.collect::<Result<Vec<_>, _>>()?;
        let mut has_passed = false;
        for plan in &first_plans {
            has_passed |= self.judge_extra_plan(plan)?;
        }
        for index in MIN_PLAN_COUNT..MAX_PLAN_COUNT {
            if has_passed {
                break;
            }
            has_passed = self.judge_extra_plan(&self.create_extra_plan(index)?)?;
        }
        Ok(())
    }

    /// Returns true if `plan` passes.
    fn judge_extra_plan(&mut self, plan: &Plan) -> Result<bool, Interruption> {
        let Some(result) = self.executor.execute_plan(BuildRole::Current, plan, None)? else {
            return Ok(false);
        };
        self.judge_result(plan, &result)?;
        let has_passed = result.outcome == Outcome::Pass;
        if has_passed {
            self.add_cleared_edits(&result);
        }
        Ok(has_passed)
    }

    fn create_extra_plan(&self, index: u64) -> Result<Plan, GateError> {
        let key = RandomKey::from_seed(self.seed.key.0).derive_named("extra plans");
        let generator_count = AVOIDANCES.len() as u64;
        let avoidance =
            AVOIDANCES[((key.draw_below(generator_count) + index) % generator_count) as usize];
        let key = key.derive(index);
        let whole_plan = (self.seed.generate_plan)(self.select_extra_seed(key, index))?;
        let mut plan = whole_plan.clone();
        match avoidance {
            Avoidance::Nothing => return Ok(plan),
            Avoidance::OwnTrigger => self.remove_own_trigger(&mut plan),
            Avoidance::AllTriggers => {
                self.remove_own_trigger(&mut plan);
                self.remove_known_triggers(&mut plan, key);
            }
        }
        let plan = shorten_exposed_gaps(&plan, &whole_plan).unwrap_or(plan);
        let is_usable = has_enough_edits(&plan, &whole_plan) && plan.validate().is_ok();
        Ok(if is_usable { plan } else { whole_plan })
    }

    fn select_extra_seed(&self, key: RandomKey, index: u64) -> Seed {
        // No plan of such a scenario delays a night, so each may have any size.
        if !is_long_plan(self.seed.plan) {
            return Seed(key.draw_below(u64::MAX));
        }
        // A known bug may fail every large plan, so the later ones are small.
        let selector = SeedSelector::new(self.seed.estimate_size, self.seed.key.0);
        selector.select_seed(key, index < MIN_PLAN_COUNT)
    }

    /// The edits of a trigger with faults are interchangeable, so they stay even if `plan` has none of those faults.
    fn remove_own_trigger(&self, plan: &mut Plan) {
        let mut trigger = list_actions(self.failure);
        if trigger.iter().any(|action| action.get_edit().is_none()) {
            trigger.retain(|action| action.get_edit().is_none());
        }
        remove_step_kinds(plan, &trigger, None);
    }

    /// Removes one kind of step of each known signature with the seed's symptom, unless an earlier removal has covered it.
    /// Removing all their kinds would leave no fault if the problem is large.
    fn remove_known_triggers(&self, plan: &mut Plan, key: RandomKey) {
        let violation = &self.failure.violation;
        let symptom = Symptom::from(violation);
        let files = self.known_failures.iter();
        let files = Vec::from_iter(files.filter(|known| known.covers_symptom(violation)));
        let own_signature = self.failure.get_signature();
        // Only a plan has the sizes and characters that tell a trigger from the other edits of its kind.
        let mut kept_edit_kinds = own_signature.edit_kinds;
        for known in &files {
            let signature = known.failure.get_signature();
            if signature.fault_kinds.is_empty() {
                remove_step_kinds(plan, &list_actions(&known.failure), None);
                kept_edit_kinds.extend(signature.edit_kinds);
            }
        }
        let mut triggers: Vec<_> = files
            .iter()
            .flat_map(|known| &known.signatures)
            .filter(|signature| signature.get_symptom().matches_other_build(&symptom))
            .map(|signature| {
                if signature.fault_kinds.is_empty() {
                    &signature.edit_kinds - &kept_edit_kinds
                } else {
                    signature.fault_kinds.clone()
                }
            })
            .collect();
        triggers.sort_by_key(BTreeSet::len);
        let mut removed_kinds = own_signature.fault_kinds;
        for (index, kinds) in (0..).zip(triggers) {
            if !kinds.is_empty() && kinds.is_disjoint(&removed_kinds) {
                let kind_index = key.derive(index).draw_below(kinds.len() as u64);
                removed_kinds.extend(kinds.into_iter().nth(kind_index as usize));
            }
        }
        remove_named_kinds(plan, &removed_kinds);
    }
}
