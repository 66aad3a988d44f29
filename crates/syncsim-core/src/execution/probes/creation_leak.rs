//! Telling a leak for each creation from a connection or a timer that each item needs.
//!
//! An engine that needs one for each item needs it again after a restart: at its start, at a read, or at
//! the item's next update.

use serde_json::Value;

use super::documents::{DocumentCollection, count_values};
use super::fault_leak::{Fault, RECONNECTION_TIME, RESET_COUNT, Resource, TIMER_EXPIRY};
use super::fresh_start::EmptyDisks;
use crate::contract::ItemEffect;
use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::ItemId;
use crate::index::ProcessIndex;
use crate::model::{Model, NotebookState};
use crate::plan::EditIntent;
use crate::result::UNJUDGED_CREATIONS_COUNTER;

/// A round shows something only if it creates, or updates, this many items.
const MIN_ITEM_COUNT: usize = RESET_COUNT as usize / 2;
/// An engine that gains this many connections or timers in a round of updates needs them for its items.
const MIN_REGAINED_COUNT: usize = MIN_ITEM_COUNT / 2;

/// A process that has gained some of `resource` in a round of creations.
#[derive(Clone, Copy)]
struct Suspect {
    resource: Resource,
    process: ProcessIndex,
    /// A smaller growth in a round of updates does not explain that of the creations.
    min_growth: usize,
}

impl<E: Engine> Simulation<'_, E> {
    /// Runs a round of `intent`, which may create items. If a process gains some of `resource` by that, returns
    /// an edit whose repetition adds only what no item needs.
    pub(super) fn find_suspect_edit(
        &mut self,
        resource: Resource,
        intent: &EditIntent,
    ) -> Result<Option<EditIntent>, Abort> {
        let initial_state = self.read_author(intent)?;
        let initial_counts = self.count_resources(resource);
        self.repeated_edit = Some(intent.clone());
        self.run_fault_round(self.find_author(intent), Fault::Edits)?;
        let counts = self.count_resources(resource);
        let Some((process, growth)) = self.find_growth(&initial_counts, &counts) else {
            return Ok(None);
        };
        let state = self.read_author(intent)?;
        self.restart_and_read()?;
        if 2 * self.count_resources(resource)[process] >= counts[process] {
            return Ok(None);
        }
        if intent.kind.get_properties().effect != ItemEffect::Create
            && !self
                .world
                .contracts
                .get_contract(intent.client)
                .partial_cache
            && !may_have_created::<E::Model>(&initial_state, &state)
        {
            return Ok(Some(intent.clone()));
        }
        let [before, after] = [&initial_state, &state].map(encode_state::<E::Model>);
        let Some(collection) = DocumentCollection::find_grown(&before, &after, MIN_ITEM_COUNT)
        else {
            self.count_unjudged_creation();
            return Ok(None);
        };
        let new_items: Vec<_> = (state.into_keys())
            .filter(|item| !initial_state.contains_key(item))
            .collect();
        let suspect = Suspect {
            resource,
            process,
            min_growth: (growth / 2).clamp(1, MIN_REGAINED_COUNT),
        };
        self.update_new_items(suspect, intent, &collection, &new_items)
    }

    /// Updates documents of `collection` with each edit kind of the contract. `creation` has made `items`.
    /// Returns `creation` if `suspect` does not grow by that, and otherwise the last update, unless that may create too.
    fn update_new_items(
        &mut self,
        suspect: Suspect,
        creation: &EditIntent,
        collection: &DocumentCollection,
        items: &[ItemId],
    ) -> Result<Option<EditIntent>, Abort> {
        let contracts = self.world.contracts.clone();
        let contract = contracts.get_contract(creation.client);
        let update_kinds = (contract.edit_kinds.iter()).filter(|&kind| {
            *kind != creation.kind && kind.get_properties().effect == ItemEffect::Update
        });
        let indexes = 0..RESET_COUNT as usize;
        let mut is_unneeded = false;
        for kind in update_kinds {
            // A custom model may select its item by either field.
            let create_update = |index: usize| EditIntent {
                kind: kind.clone(),
                target: items.get(index).copied(),
                selector: index as u32,
                size_bytes: 1,
                ..creation.clone()
            };
            let initial_state = self.read_author(creation)?;
            // The updates of one item fill the pools that all items share.
            self.has_lasting_growth(suspect, indexes.clone().map(|_| create_update(0)))?;
            let first_state = self.read_author(creation)?;
            let has_grown = self.has_lasting_growth(suspect, indexes.clone().map(create_update))?;
            let state = self.read_author(creation)?;
            let [initial, before, after] =
                [&initial_state, &first_state, &state].map(encode_state::<E::Model>);
            if !has_grown {
                is_unneeded |= collection.count_updated_documents([&initial, &before, &after])
                    >= MIN_ITEM_COUNT;
            } else if !may_have_created::<E::Model>(&first_state, &state) {
                // The last item has its connection or timer now, so a further update needs none.
                return Ok(self.repeated_edit.clone());
            } else if collection.count_documents(&after)
                < collection.count_documents(&before) + MIN_REGAINED_COUNT
            {
                // Unlike the growth of a kind that creates items, this one is for existing items.
                return Ok(None);
            }
            self.restart_and_read()?;
        }
        if !is_unneeded {
            self.count_unjudged_creation();
        }
        Ok(is_unneeded.then(|| creation.clone()))
    }

    /// Makes the edits `intents`. Returns true if `suspect` has grown by that until every timeout has
    /// expired, or for as long as the spare events last.
    fn has_lasting_growth(
        &mut self,
        suspect: Suspect,
        intents: impl Iterator<Item = EditIntent>,
    ) -> Result<bool, Abort> {
        let get_count =
            |simulation: &Self| simulation.count_resources(suspect.resource)[suspect.process];
        let min_count = get_count(self) + suspect.min_growth;
        for intent in intents {
            self.repeated_edit = Some(intent);
            self.repeat_edit()?;
        }
        let expiry_time = self.world.now + TIMER_EXPIRY;
        let max_event_count = self.world.event_count + self.count_spare_events() / 4;
        while self.world.now < expiry_time && self.world.event_count <= max_event_count {
            self.run_until(self.world.now + RECONNECTION_TIME)?;
            if get_count(self) < min_count {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn count_unjudged_creation(&mut self) {
        let check_counts = &mut self.checkers.coverage.check_counts;
        *(check_counts.entry(UNJUDGED_CREATIONS_COUNTER.into())).or_default() += 1;
    }

    fn read_author(&mut self, intent: &EditIntent) -> Result<NotebookState<E::Model>, Abort> {
        self.read_notebook(self.find_author(intent), intent.notebook)
    }

    /// Restarts all processes, has the clients show their items, and lets the system settle.
    fn restart_and_read(&mut self) -> Result<(), Abort> {
        self.restart_with_empty_disks(EmptyDisks::None)?;
        self.run_until(self.world.now + RECONNECTION_TIME)?;
        self.read_running_clients()?;
        self.begin_leak_check();
        self.run_until(self.world.now + self.get_settlement_timeout())
    }
}

fn encode_state<M: Model>(state: &NotebookState<M>) -> Value {
    serde_json::to_value(state).unwrap_or_default()
}

/// Returns true if `after` has new items, or has many more JSON values: a custom model may keep its
/// documents inside of one item.
fn may_have_created<M: Model>(before: &NotebookState<M>, after: &NotebookState<M>) -> bool {
    let count_state_values = |state| count_values(&encode_state::<M>(state));
    after.keys().any(|item| !before.contains_key(item))
        || count_state_values(after) >= count_state_values(before) + MIN_ITEM_COUNT
}
