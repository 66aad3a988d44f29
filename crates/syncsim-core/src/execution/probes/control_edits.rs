//! Telling an engine that keeps no edit from one whose edits were all lost or rejected for a reason.
//!
//! Faults may destroy every edit of a plan, and one rejected creation may take all others with it. An
//! engine that works keeps an edit that is made after settlement, on a system without faults.

use std::collections::BTreeSet;

use crate::contract::{EditKind, ItemEffect};
use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ClientId, NotebookId, StepId};
use crate::model::Model;
use crate::plan::EditIntent;

/// The number of edits of each round. A correct engine may reject some.
const ROUND_EDIT_COUNTS: [usize; 2] = [1, 19];

impl<E: Engine> Simulation<'_, E> {
    /// Makes further edits under new IDs. Returns whether they change the settled state of one of
    /// their authors, or `None` if no author may still edit.
    pub(in crate::execution) fn run_control_edits(&mut self) -> Result<Option<bool>, Abort> {
        let mut rounds = self.list_repetition_rounds();
        // Only a built-in model knows that each of its edits has an effect. The plan of another may
        // have only kinds such as `undo`, which need an earlier edit of another kind.
        if E::Model::VIEW_SCHEMA.is_none() {
            rounds.extend(self.list_declared_kind_rounds());
        }
        if rounds.is_empty() {
            return Ok(None);
        }
        let mut readers = BTreeSet::from_iter(rounds.iter().flatten().map(|intent| intent.client));
        // An author need not show an edit that is outside its query.
        if self.has_subscriptions() {
            readers.extend(self.plan.clients.iter().map(|client| client.id));
        }
        let readers = Vec::from_iter(readers);
        self.resume_idle_system("control_edits");
        let initial_digests = self.read_digests(&readers)?;
        for round in rounds {
            for intent in round {
                self.repeated_edit = Some(intent);
                self.repeat_edit()?;
            }
            self.run_until(self.world.now + self.get_settlement_timeout())?;
            if !self.read_digests(&readers)?.is_subset(&initial_digests) {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    /// Returns the rounds that repeat edits of the plan, or none if no edit is repeatable.
    fn list_repetition_rounds(&self) -> Vec<Vec<EditIntent>> {
        let intents: Vec<EditIntent> = self
            .list_repeatable_edits()
            .flat_map(|(_, intent)| [simplify_intent(intent), intent.clone()])
            .take(ROUND_EDIT_COUNTS.iter().sum())
            .collect();
        let mut intents = intents.into_iter().cycle();
        ROUND_EDIT_COUNTS
            .into_iter()
            .map(|edit_count| Vec::from_iter(intents.by_ref().take(edit_count)))
            .filter(|round| !round.is_empty())
            .collect()
    }

    /// Returns a round for each declared kind, with one edit of the first member that may make it.
    /// In a common round, a kind such as `undo` could revert the others.
    fn list_declared_kind_rounds(&self) -> Vec<Vec<EditIntent>> {
        let memberships = self.plan.clients.iter().flat_map(|client| {
            let notebooks = client.notebooks.iter();
            notebooks.map(|&notebook| (client.id, notebook))
        });
        let create_round = |kind: &EditKind| {
            let (client, notebook) = memberships.clone().find(|&(client, notebook)| {
                let contract = self.world.contracts.get_contract(client);
                self.may_edit(client, notebook) && contract.edit_kinds.contains(kind)
            })?;
            Some(vec![EditIntent {
                client,
                notebook,
                kind: kind.clone(),
                target: None,
                selector: 0,
                size_bytes: 1,
                non_ascii: false,
            }])
        };
        self.contract
            .edit_kinds
            .iter()
            .filter_map(create_round)
            .collect()
    }

    fn may_edit(&self, client: ClientId, notebook: NotebookId) -> bool {
        self.access.is_member(client, notebook)
            && !self.world.read_only_members.contains(&(client, notebook))
    }

    /// Returns the edits of the plan whose authors may still edit.
    pub(super) fn list_permitted_edits(&self) -> impl Iterator<Item = (StepId, &EditIntent)> {
        (self.plan.steps.iter())
            .filter_map(|step| Some((step.id, step.action.get_edit()?)))
            .filter(|(_, intent)| self.may_edit(intent.client, intent.notebook))
    }

    /// Returns those of them that delete nothing.
    pub(super) fn list_repeatable_edits(&self) -> impl Iterator<Item = (StepId, &EditIntent)> {
        (self.list_permitted_edits())
            .filter(|(_, intent)| intent.kind.get_properties().effect != ItemEffect::Delete)
    }

    fn read_digests(
        &mut self,
        clients: &[ClientId],
    ) -> Result<BTreeSet<(NotebookId, u128)>, Abort> {
        let states = self.observe_clients(clients)?;
        let variants = states.list_variants();
        Ok(variants
            .map(|(notebook, variant)| (notebook, variant.digest.0))
            .collect())
    }
}

/// An engine that validates content would reject the plan's own content again.
pub(super) fn simplify_intent(intent: &EditIntent) -> EditIntent {
    EditIntent {
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
        ..intent.clone()
    }
}
