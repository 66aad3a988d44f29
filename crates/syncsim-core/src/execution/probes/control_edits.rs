//! Telling an engine that keeps no edit from one whose edits were all lost or rejected for a reason.
//!
//! Faults may destroy every edit of a plan, and one rejected creation may take all others with it. An
//! engine that works keeps an edit that is made after settlement, on a system without faults.

use std::collections::BTreeSet;

use crate::contract::ItemEffect;
use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::NotebookId;
use crate::plan::EditIntent;

/// The number of edits of each round. A correct engine may reject some.
const ROUND_EDIT_COUNTS: [usize; 2] = [1, 19];

impl<E: Engine> Simulation<'_, E> {
    /// Repeats edits of the plan under new IDs. Returns whether they change the settled state of a
    /// member of their notebook, or `None` if no author may still edit.
    pub(in crate::execution) fn run_control_edits(&mut self) -> Result<Option<bool>, Abort> {
        let mut intents: Vec<&EditIntent> = (self.plan.steps.iter())
            .filter_map(|step| step.action.get_edit())
            .filter(|intent| {
                intent.kind.get_properties().effect != ItemEffect::Delete
                    && self.access.is_member(intent.client, intent.notebook)
                    && !(self.world.read_only_members).contains(&(intent.client, intent.notebook))
            })
            .collect();
        let Some(notebook) = intents.first().map(|intent| intent.notebook) else {
            return Ok(None);
        };
        intents.retain(|intent| intent.notebook == notebook);
        self.resume_idle_system("control_edits");
        let initial_digests = self.read_digests(notebook)?;
        let mut intents = intents.into_iter().cycle();
        for edit_count in ROUND_EDIT_COUNTS {
            for intent in intents.by_ref().take(edit_count) {
                self.repeated_edit = Some(intent);
                self.repeat_edit()?;
            }
            self.run_until(self.world.now + self.get_settlement_timeout())?;
            if !self.read_digests(notebook)?.is_subset(&initial_digests) {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    fn read_digests(&mut self, notebook: NotebookId) -> Result<BTreeSet<u128>, Abort> {
        let states = self.observe_clients(&self.groups[&notebook].clone())?;
        let variants = states.variants.get(&notebook).into_iter().flatten();
        Ok(variants.map(|variant| variant.digest.0).collect())
    }
}
