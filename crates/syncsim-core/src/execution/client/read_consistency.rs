//! Checks after settlement that a client's three reads describe one state. An engine that overrides
//! `read_notebook` could otherwise hide a defect of the other two.

use super::reader::ClientReader;
use crate::engine::{Engine, EngineResult, InvalidRead};
use crate::execution::checkers::oracle::digest::ClientStates;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ItemId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::{Model, NotebookState, StateReader};

/// The number of visible items, and of absent ones, that each client reads from each notebook.
const SAMPLE_ITEM_COUNT: usize = 2;

impl<E: Engine> Simulation<'_, E> {
    pub(in crate::execution) fn check_read_consistency(
        &mut self,
        settled: &ClientStates<E::Model>,
    ) -> Result<(), Abort> {
        for (notebook, variant) in settled.list_variants() {
            let visible_items: Vec<ItemId> = variant.state.keys().copied().collect();
            let mut absent_items = self.model.list_created_items(notebook);
            absent_items.retain(|id| !variant.state.contains_key(id));
            for (client_index, &process) in variant.processes.iter().enumerate() {
                let listed_items =
                    self.call_read(process, notebook, |reader| reader.list_items())?;
                let result = compare_list::<E::Model>(listed_items, &variant.state, &visible_items);
                self.finish_handler(result.map_err(Into::into))?;
                for id in select_sample(&visible_items, client_index)
                    .chain(select_sample(&absent_items, client_index))
                {
                    let item = self.call_read(process, notebook, |reader| reader.read_item(id))?;
                    let result = compare_item(id, item.as_ref(), variant.state.get(&id));
                    self.finish_handler(result.map_err(Into::into))?;
                }
            }
        }
        Ok(())
    }

    fn call_read<T>(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
        read: impl Fn(&mut ClientReader<'_, E::Client>) -> EngineResult<T>,
    ) -> Result<T, Abort> {
        self.wait_for_read(process, |simulation| {
            let result = read(&mut simulation.create_client_reader(process, notebook));
            simulation.finish_read(process, result)
        })
    }
}

/// Consecutive clients get consecutive parts of `items`.
fn select_sample(items: &[ItemId], client_index: usize) -> impl Iterator<Item = ItemId> {
    let start = client_index * SAMPLE_ITEM_COUNT;
    (start..start + SAMPLE_ITEM_COUNT.min(items.len())).map(|index| items[index % items.len()])
}

/// `state` is the result of `read_notebook`, and `visible_items` are its keys.
fn compare_list<M: Model>(
    mut listed_items: Vec<ItemId>,
    state: &NotebookState<M>,
    visible_items: &[ItemId],
) -> Result<(), InvalidRead> {
    listed_items.sort_unstable();
    if listed_items == visible_items {
        return Ok(());
    }
    if let Some(&id) = (visible_items.iter()).find(|id| listed_items.binary_search(id).is_err()) {
        return Err(InvalidRead::UnlistedItem(id));
    }
    match listed_items.iter().find(|id| !state.contains_key(id)) {
        Some(&id) if !M::ALLOWS_UNREADABLE_ITEMS => Err(InvalidRead::UnreadableItem(id)),
        _ => Ok(()),
    }
}

/// `item` is the result of `read_item`, and `expected` is from that of `read_notebook`.
fn compare_item<T: PartialEq>(
    id: ItemId,
    item: Option<&T>,
    expected: Option<&T>,
) -> Result<(), InvalidRead> {
    match (item, expected) {
        (None, Some(_)) => Err(InvalidRead::UnreadableItem(id)),
        (Some(_), None) => Err(InvalidRead::UnlistedItem(id)),
        _ if item != expected => Err(InvalidRead::InconsistentItem(id)),
        _ => Ok(()),
    }
}
