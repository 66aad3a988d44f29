//! The IDs and the expansion of bulk steps.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::action::Action;
use super::{Plan, Step};
use crate::id::{ClientId, StepId};
use crate::time::{VirtualDuration, VirtualTime};

impl Plan {
    /// Returns whether any step is a [`BulkEdit`](super::action::BulkEdit).
    pub fn has_bulk_step(&self) -> bool {
        self.steps
            .iter()
            .any(|step| matches!(step.action, Action::BulkEdit(_)))
    }

    /// Returns the number of steps if each bulk step counts as its edits.
    pub fn count_expanded_steps(&self) -> usize {
        let counts = self.steps.iter().map(|step| step.count_ids() as usize);
        counts.fold(0, usize::saturating_add)
    }

    /// Like [`Plan::count_expanded_steps`], but `None` for a plan without bulk steps.
    pub fn find_expanded_step_count(&self) -> Option<usize> {
        self.has_bulk_step().then(|| self.count_expanded_steps())
    }

    /// Returns the plan with the ordinary edits of each bulk step in its place. That is what an execution
    /// runs, so both have one trace hash. An invalid plan is returned as it is, because its counts have no bound.
    pub fn expand_bulk_steps(&self) -> Cow<'_, Self> {
        if !self.has_bulk_step() || self.validate().is_err() {
            return Cow::Borrowed(self);
        }
        let mut steps = Vec::with_capacity(self.count_expanded_steps());
        // A bulk step ends at its author's next edit, so that the IDs of one client ascend with time.
        let mut next_edit_times = BTreeMap::<ClientId, VirtualTime>::new();
        for step in self.steps.iter().rev() {
            let next_edit_time = step
                .action
                .get_edit()
                .and_then(|edit| next_edit_times.insert(edit.client, step.at));
            let Action::BulkEdit(bulk) = &step.action else {
                steps.push(step.clone());
                continue;
            };
            let duration = bulk
                .duration
                .min(next_edit_time.unwrap_or(self.barrier) - step.at);
            steps.extend((0..bulk.count).rev().map(|index| {
                let offset = u128::from(duration.0) * u128::from(index) / u128::from(bulk.count);
                Step {
                    id: StepId(step.id.0 + index),
                    at: step.at + VirtualDuration(offset as u64),
                    action: Action::Edit(bulk.edit.clone()),
                    process: step.process,
                }
            }));
        }
        steps.reverse();
        steps.sort_by_key(|step| step.at);
        Cow::Owned(Self {
            steps,
            clients: self.clients.clone(),
            topology: self.topology.clone(),
            ..*self
        })
    }

    /// Raises each step ID that is among those of a bulk step, and the later ones as far as their order needs.
    pub fn separate_step_ids(&mut self) {
        if !self.has_bulk_step() {
            return;
        }
        let id_counts: BTreeMap<_, _> = self
            .steps
            .iter()
            .map(|step| (step.id, step.count_ids()))
            .collect();
        let mut unused_id = 0_u32;
        let mut new_ids = BTreeMap::new();
        for (id, id_count) in id_counts {
            let new_id = unused_id.max(id.0);
            new_ids.insert(id, StepId(new_id));
            unused_id = new_id.saturating_add(id_count);
        }
        self.replace_step_ids(&new_ids);
    }
}
