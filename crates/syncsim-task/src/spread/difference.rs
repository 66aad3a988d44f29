//! Encodes plans as differences from a base plan, so that no whole plan passes through a leader.
//!
//! A candidate mostly keeps runs of its base's steps, and shifts them in time. A step that the base
//! lacks is written once, because the candidates of one batch share most such steps too. A shrink
//! changes the kinds and targets of thousands of edits at once, so only those fields of them are written.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use syncsim_core::contract::EditKind;
use syncsim_core::id::{ItemId, StepId};
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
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

/// A change of the base: the edit's index relative to the previous change, its kind unless that stays, and its target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RestatedEdit(usize, Option<EditKind>, Option<ItemId>);

/// Returns `None` if one of `changes` is not of an edit of `base_steps`.
pub(crate) fn restate_edits<'a>(
    base_steps: &'a [Step],
    changes: &[RestatedEdit],
) -> Option<Cow<'a, [Step]>> {
    let mut steps = Cow::Borrowed(base_steps);
    let mut index: usize = 0;
    for RestatedEdit(offset, kind, target) in changes {
        index = index.checked_add(*offset)?;
        let Action::Edit(edit) = &mut steps.to_mut().get_mut(index)?.action else {
            return None;
        };
        edit.target = *target;
        if let Some(kind) = kind {
            edit.kind = kind.clone();
        }
    }
    Some(steps)
}

pub(crate) struct DifferenceEncoder<'a> {
    /// With the restated edits.
    base_steps: Cow<'a, [Step]>,
    /// Whether a plan has used each step of the base, which then cannot be restated.
    is_used: Vec<bool>,
    /// By index in the base.
    restated_edits: BTreeMap<usize, (Option<EditKind>, Option<ItemId>)>,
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
            base_steps: Cow::Borrowed(base_steps),
            is_used: vec![false; base_steps.len()],
            restated_edits: BTreeMap::new(),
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

    pub fn list_restated_edits(&self) -> Vec<RestatedEdit> {
        let mut previous_index = 0;
        let create_change = |(&index, (kind, target)): (_, &(Option<EditKind>, _))| {
            let offset = index - std::mem::replace(&mut previous_index, index);
            RestatedEdit(offset, kind.clone(), *target)
        };
        self.restated_edits.iter().map(create_change).collect()
    }

    /// Gives the base's edit with the ID of `step` its kind and target, if that makes their actions equal.
    fn restate_unused_edit(&mut self, step: &Step) {
        if let Some(&index) = self.indexes.get(&step.id)
            && let Some(is_used) = self.is_used.get_mut(index)
            && !std::mem::replace(is_used, true)
            && let (Action::Edit(edit), Action::Edit(base_edit)) =
                (&step.action, &self.base_steps[index].action)
            && edit != base_edit
            && *edit
                == (EditIntent {
                    kind: edit.kind.clone(),
                    target: edit.target,
                    ..base_edit.clone()
                })
        {
            let kind = (edit.kind != base_edit.kind).then(|| edit.kind.clone());
            self.restated_edits.insert(index, (kind, edit.target));
            self.base_steps.to_mut()[index].action = step.action.clone();
        }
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
        self.restate_unused_edit(step);
        if let Some(&index) = self.indexes.get(id)
            && let Some(known) = find_table_step(&self.base_steps, &self.added_steps, index)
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
        let base_steps = restate_edits(&base.steps, &encoder.list_restated_edits()).unwrap();
        for (expected, difference) in differences {
            let plan = difference.decode_plan(&base_steps, &encoder.added_steps);
            assert_eq!(plan, Some(expected));
        }
    }

    #[test]
    fn changed_kinds_and_targets_add_no_step_and_no_run() {
        let base = create_plan(1);
        let mut pinned = base.clone();
        for step in &mut pinned.steps {
            if let Action::Edit(edit) = &mut step.action {
                edit.target = Some(ItemId(step.id.0 / 2));
                if step.id.0 % 2 == 0 {
                    edit.kind = EditKind::DeleteText;
                }
            }
        }
        let mut encoder = DifferenceEncoder::new(&base.steps);
        let pinned_difference = encoder.encode_plan(&pinned);
        assert_eq!(
            (pinned_difference.runs.len(), encoder.added_steps.len()),
            (1, 0)
        );
        // The base's own edits are no longer in the table.
        let base_difference = encoder.encode_plan(&base);
        let base_steps = restate_edits(&base.steps, &encoder.list_restated_edits()).unwrap();
        for (difference, expected) in [(pinned_difference, &pinned), (base_difference, &base)] {
            let plan = difference.decode_plan(&base_steps, &encoder.added_steps);
            assert_eq!(plan.as_ref(), Some(expected));
        }
        let outside = RestatedEdit(base.steps.len(), None, None);
        assert!(restate_edits(&base.steps, &[outside]).is_none());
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
