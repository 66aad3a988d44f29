//! Returns the removed steps to a passing remainder, group by group.
//!
//! Clearing a seed removes whole kinds of steps, of which the known bug needed only a few. Another bug may need the rest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use syncsim_core::id::{Seed, StepId};
use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;

/// A sample lacks one in this many steps.
const SAMPLE_REMOVAL_INTERVAL: u64 = 16;

pub(crate) struct Restoration<'a> {
    seed_plan: &'a Plan,
    /// The steps of the largest plan that has passed.
    passing_steps: BTreeSet<StepId>,
    /// The removed steps that are still to be tried.
    groups: VecDeque<Vec<StepId>>,
}

impl<'a> Restoration<'a> {
    /// `remainder` has some of the steps of `seed_plan`, and passes. Each kind of the other steps is a group.
    pub fn new(seed_plan: &'a Plan, remainder: &Plan) -> Self {
        let passing_steps = BTreeSet::from_iter(remainder.steps.iter().map(|step| step.id));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for step in (seed_plan.steps.iter()).filter(|step| !passing_steps.contains(&step.id)) {
            (groups.entry(step.action.get_kind_name()).or_default()).push(step.id);
        }
        Self {
            seed_plan,
            passing_steps,
            groups: groups.into_values().collect(),
        }
    }

    /// Returns the passing steps with the next group. If no group remains, it returns their sample number `index`, which has
    /// other latencies and lacks a few steps.
    pub fn create_plan(&self, index: u64) -> Plan {
        let mut plan = self.seed_plan.clone();
        let group = BTreeSet::from_iter(self.groups.front().into_iter().flatten());
        (plan.steps)
            .retain(|step| self.passing_steps.contains(&step.id) || group.contains(&step.id));
        if group.is_empty() {
            let key = (RandomKey::from_seed(plan.seed).derive_named("restoration")).derive(index);
            plan.seed = Seed(key.draw_below(u64::MAX));
            (plan.steps).retain(|step| {
                key.derive(step.id.0.into())
                    .draw_below(SAMPLE_REMOVAL_INTERVAL)
                    > 0
            });
        }
        plan
    }

    /// Keeps the group of the latest `create_plan` if its plan `has_passed`, and otherwise queues its halves.
    pub fn record_result(&mut self, has_passed: bool) {
        let mut group = self.groups.pop_front().unwrap_or_default();
        if has_passed {
            self.passing_steps.extend(group);
        } else if group.len() > 1 {
            let second_half = group.split_off(group.len() / 2);
            self.groups.extend([group, second_half]);
        }
    }
}
