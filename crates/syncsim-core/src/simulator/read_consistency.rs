//! Checks after settlement that a client's three reads describe one state. An engine that overrides
//! `read_notebook` could otherwise hide a defect of the other two.

use super::edits::ClientReader;
use super::simulation::{Abort, Simulation};
use crate::engine::{Engine, EngineResult, InvalidRead};
use crate::id::ItemId;
use crate::model::{Model, NotebookState, StateReader};
use crate::oracle::digest::Observation;

/// The number of visible items, and of absent ones, that each client reads from each notebook.
const SAMPLE_ITEM_COUNT: usize = 2;

impl<E: Engine> Simulation<'_, E> {
    pub(super) fn check_read_consistency(
        &mut self,
        settled: &Observation<E::Model>,
    ) -> Result<(), Abort> {
        for (notebook, variant) in settled.list_variants() {
            let visible_items: Vec<ItemId> = variant.state.keys().copied().collect();
            let mut absent_items = self.model.list_created_items(notebook);
            absent_items.retain(|id| !variant.state.contains_key(id));
            for (client_index, &process) in variant.processes.iter().enumerate() {
                let sample = select_sample(&visible_items, client_index)
                    .chain(select_sample(&absent_items, client_index));
                let mut reader = ClientReader::new(
                    &mut self.world,
                    self.instances[process].get_client_mut(),
                    process,
                    notebook,
                );
                let result = compare_reads(&mut reader, &variant.state, &visible_items, sample);
                self.finish_handler(result)?;
            }
        }
        Ok(())
    }
}

/// Consecutive clients get consecutive parts of `items`.
fn select_sample(items: &[ItemId], client_index: usize) -> impl Iterator<Item = ItemId> {
    let start = client_index * SAMPLE_ITEM_COUNT;
    (start..start + SAMPLE_ITEM_COUNT.min(items.len())).map(|index| items[index % items.len()])
}

/// `state` is the result of `read_notebook`, and `visible_items` are its keys.
fn compare_reads<M: Model>(
    reader: &mut impl StateReader<M>,
    state: &NotebookState<M>,
    visible_items: &[ItemId],
    sample: impl Iterator<Item = ItemId>,
) -> EngineResult<()> {
    let mut listed_items = reader.list_items()?;
    listed_items.sort_unstable();
    if listed_items != visible_items {
        if let Some(&id) = (visible_items.iter()).find(|id| listed_items.binary_search(id).is_err())
        {
            return Err(InvalidRead::UnlistedItem(id).into());
        }
        if let Some(&id) = listed_items.iter().find(|id| !state.contains_key(id))
            && !M::ALLOWS_UNREADABLE_ITEMS
        {
            return Err(InvalidRead::UnreadableItem(id).into());
        }
    }
    for id in sample {
        let defect = match (reader.read_item(id)?, state.get(&id)) {
            (None, Some(_)) => InvalidRead::UnreadableItem(id),
            (Some(_), None) => InvalidRead::UnlistedItem(id),
            (Some(item), Some(expected)) if item != *expected => InvalidRead::InconsistentItem(id),
            _ => continue,
        };
        return Err(defect.into());
    }
    Ok(())
}

/// Reads a notebook of a client with a partial cache, which may list an item that it has not loaded.
pub(super) fn read_loaded_items<M: Model>(
    reader: &mut impl StateReader<M>,
) -> EngineResult<NotebookState<M>> {
    let mut state = NotebookState::<M>::new();
    for id in reader.list_items()? {
        state.extend(reader.read_item(id)?.map(|item| (id, item)));
    }
    Ok(state)
}
