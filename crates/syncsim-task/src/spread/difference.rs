//! Encodes plans as differences from a base plan, so that no whole plan passes through a leader.
//!
//! A candidate mostly keeps runs of its base's steps, and shifts them in time. A step that the base
//! lacks is written once, because the candidates of one batch share most such steps too.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use syncsim_core::id::StepId;
use syncsim_core::plan::{Plan, Step};
use syncsim_core::time::VirtualTime;

/// It bounds the memory of a decoded plan, since runs may repeat.
pub(crate) const MAX_DECODED_STEP_COUNT: usize = 1 << 20;

/// The *table* of a difference is the steps of the base, followed by the added steps of its batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PlanDifference {
    /// The plan without its steps.
    header: Plan,
    runs: Vec<StepRun>,
}

/// Consecutive steps of the table: the start relative to the previous run's end, the length, and the
/// shift in microseconds relative to the previous run's. Relative values have few digits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct StepRun(i64, u32, i64);

pub(crate) struct DifferenceEncoder<'a> {
    base_steps: &'a [Step],
    pub added_steps: Vec<Step>,
    /// The latest index in the table of each step ID.
    indexes: HashMap<StepId, usize>,
}

fn find_table_step<'a>(base: &'a [Step], added: &'a [Step], index: usize) -> Option<&'a Step> {
    base.get(index).or_else(|| added.get(index - base.len()))
}

impl<'a> DifferenceEncoder<'a> {
    pub fn new(base_steps: &'a [Step]) -> Self {
        let indexes = base_steps.iter().enumerate();
        Self {
            base_steps,
            added_steps: Vec::new(),
            indexes: indexes.map(|(index, step)| (step.id, index)).collect(),
        }
    }

    pub fn encode_plan(&mut self, plan: &Plan) -> PlanDifference {
        let mut runs = Vec::<StepRun>::new();
        let mut previous_end = 0;
        let mut previous_shift = 0;
        for step in &plan.steps {
            let (index, time) = self.find_or_add_step(step);
            let shift = step.at.0.wrapping_sub(time.0) as i64;
            match runs.last_mut() {
                Some(run) if (index, shift) == (previous_end, previous_shift) => run.1 += 1,
                _ => runs.push(StepRun(
                    index as i64 - previous_end as i64,
                    1,
                    shift.wrapping_sub(previous_shift),
                )),
            }
            previous_end = index + 1;
            previous_shift = shift;
        }
        let header = Plan {
            steps: Vec::new(),
            clients: plan.clients.clone(),
            topology: plan.topology.clone(),
            ..*plan
        };
        PlanDifference { header, runs }
    }

    /// Returns the index and the time of a step of the table that differs from `step` at most in its time.
    fn find_or_add_step(&mut self, step: &Step) -> (usize, VirtualTime) {
        // A new field of a step must not compile before it is compared here.
        let Step {
            id,
            at,
            action,
            process,
        } = step;
        if let Some(&index) = self.indexes.get(id)
            && let Some(known) = find_table_step(self.base_steps, &self.added_steps, index)
            && (&known.action, &known.process) == (action, process)
        {
            return (index, known.at);
        }
        let index = self.base_steps.len() + self.added_steps.len();
        self.indexes.insert(*id, index);
        self.added_steps.push(step.clone());
        (index, *at)
    }
}

impl PlanDifference {
    /// Returns `None` if a run is outside the table, or the plan has too many steps.
    pub fn decode_plan(&self, base_steps: &[Step], added_steps: &[Step]) -> Option<Plan> {
        let mut plan = self.header.clone();
        let mut index: usize = 0;
        let mut shift: i64 = 0;
        for &StepRun(start_change, length, shift_change) in &self.runs {
            if plan.steps.len() + length as usize > MAX_DECODED_STEP_COUNT {
                return None;
            }
            index = index.checked_add_signed(start_change.try_into().ok()?)?;
            shift = shift.wrapping_add(shift_change);
            for _ in 0..length {
                let mut step = find_table_step(base_steps, added_steps, index)?.clone();
                step.at.0 = step.at.0.wrapping_add_signed(shift);
                plan.steps.push(step);
                index += 1;
            }
        }
        Some(plan)
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::id::Seed;
    use syncsim_generator::generate_plan;

    use super::*;

    fn create_plan(seed: u64) -> Plan {
        generate_plan(&Default::default(), &Default::default(), Seed(seed)).unwrap()
    }

    #[test]
    fn plans_are_restored_and_only_changed_steps_are_written_once() {
        let base = create_plan(1);
        let mut candidate = base.clone();
        candidate.steps.drain(2..4);
        candidate.steps[5..].iter_mut().for_each(|it| it.at.0 /= 2);
        candidate.steps[1].action = base.steps[9].action.clone();
        candidate.steps.swap(0, 7);
        candidate.clients.pop();
        let mut encoder = DifferenceEncoder::new(&base.steps);
        let mut differences = Vec::new();
        for plan in [&base, &candidate, &candidate] {
            differences.push((plan.clone(), encoder.encode_plan(plan)));
        }
        assert_eq!(differences[0].1.runs.len(), 1);
        assert_eq!(encoder.added_steps.len(), 1);
        for plan in (2..20).map(create_plan).chain([base.clone()]) {
            differences.push((plan.clone(), encoder.encode_plan(&plan)));
        }
        for (expected, difference) in differences {
            let plan = difference.decode_plan(&base.steps, &encoder.added_steps);
            assert_eq!(plan, Some(expected));
        }
    }

    #[test]
    fn runs_outside_the_table_or_beyond_the_step_limit_are_refused() {
        let base = create_plan(1);
        let length = base.steps.len() as u32;
        let repetition = StepRun(-i64::from(length), length, 0);
        let mut repeated_runs = vec![StepRun(0, length, 0)];
        repeated_runs.resize(MAX_DECODED_STEP_COUNT / length as usize + 1, repetition);
        for runs in [
            vec![StepRun(-1, 1, 0)],
            vec![StepRun(1, length, 0)],
            vec![StepRun(i64::MAX, 1, 0)],
            repeated_runs,
        ] {
            let mut difference = DifferenceEncoder::new(&base.steps).encode_plan(&base);
            difference.runs = runs;
            assert!(difference.decode_plan(&base.steps, &[]).is_none());
        }
    }
}
