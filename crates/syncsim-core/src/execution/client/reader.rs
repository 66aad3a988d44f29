//! Calling a client's reads. Any of them may be deferred; see `operation`.

use std::collections::VecDeque;

use crate::boundary::Context;
use crate::engine::{Client, Engine, EngineError, EngineResult, InvalidRead, validate_item_list};
use crate::execution::checkers::oracle::isolation::ValueRenamer;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ItemId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::{Model, NotebookState, StateReader};
use crate::world::World;
use crate::world::process::operation::state::AttemptOutcome;

/// The result of [`Simulation::try_read_current_state`].
pub(super) enum CurrentState<M: Model> {
    Read(NotebookState<M>),
    /// See [`AttemptOutcome::Unverified`].
    Unverified(NotebookState<M>),
    Deferred,
    /// Another process wrote during every attempt, so each result may be stale.
    Abandoned,
}

/// One notebook of one running client. A deferred read returns an error that stands for no failure,
/// so pass every result to [`Simulation::finish_read`].
pub(crate) struct ClientReader<'a, C> {
    pub(in crate::execution) world: &'a mut World,
    pub(in crate::execution) instance: &'a mut C,
    pub(in crate::execution) value_renamer: Option<&'a mut ValueRenamer>,
    pub(in crate::execution) process: ProcessIndex,
    pub(in crate::execution) notebook: NotebookId,
}

impl<C> ClientReader<'_, C> {
    /// Gives `item`, which the client has returned, the form that the model expects.
    fn normalize_item<M: Model>(&mut self, item: &mut M::Item) {
        if let Some(renamer) = &mut self.value_renamer {
            renamer.restore_values(item);
        }
        M::normalize_item(item, &self.world.contracts.shared);
    }

    fn call_client<T>(
        &mut self,
        read: impl FnOnce(&mut C, &mut Context<'_>, NotebookId) -> EngineResult<T>,
    ) -> EngineResult<T> {
        let world = &mut *self.world;
        world.enter_read(self.process, self.notebook.0.into());
        let result = read(self.instance, &mut Context::new(world), self.notebook);
        world.exit_handler();
        let has_failed = (result.as_ref()).is_err_and(|error| error.get_invalid_read().is_none());
        if has_failed && world.postpone_failed_read(self.process) {
            return Err(EngineError::with_kind(
                "failed_read",
                "the read is repeated",
            ));
        }
        if !world.is_operation_deferred(self.process) {
            return result;
        }
        // The placeholder that a deferred read returns need not be valid.
        if let Some(error) = result
            .err()
            .filter(|error| error.get_invalid_read().is_none())
        {
            world.report_returned_error(&error);
        }
        Err(EngineError::with_kind(
            "deferred_read",
            "the read was deferred",
        ))
    }
}

impl<M: Model, C: Client<M>> StateReader<M> for ClientReader<'_, C> {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let items = self.call_client(C::list_items)?;
        validate_item_list(&items)?;
        Ok(items)
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<M::Item>> {
        let mut item = self
            .call_client(|client, context, notebook| client.read_item(context, notebook, item))?;
        if let Some(item) = &mut item {
            self.normalize_item::<M>(item);
        }
        Ok(item)
    }
}

/// The progress of reading a client with a partial cache, which may list an item that it has not
/// loaded.
struct LoadedItems<M: Model> {
    /// `None` until the items are listed.
    unread_items: Option<VecDeque<ItemId>>,
    state: NotebookState<M>,
}

impl<M: Model> LoadedItems<M> {
    fn read_remaining(
        &mut self,
        reader: &mut impl StateReader<M>,
    ) -> EngineResult<NotebookState<M>> {
        let unread_items = match &mut self.unread_items {
            Some(items) => items,
            None => self.unread_items.insert(reader.list_items()?.into()),
        };
        while let Some(&id) = unread_items.front() {
            self.state
                .extend(reader.read_item(id)?.map(|item| (id, item)));
            unread_items.pop_front();
        }
        Ok(std::mem::take(&mut self.state))
    }
}

impl<E: Engine> Simulation<'_, E> {
    pub(super) fn create_client_reader(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> ClientReader<'_, E::Client> {
        ClientReader {
            world: &mut self.world,
            instance: self.instances[process].get_client_mut(),
            value_renamer: self.value_renamer.as_mut(),
            process,
            notebook,
        }
    }

    /// Like `finish_handler`, but returns `None` if the read was deferred.
    pub(in crate::execution) fn finish_read<T>(
        &mut self,
        process: ProcessIndex,
        result: EngineResult<T>,
    ) -> Result<Option<T>, Abort> {
        if self.world.is_operation_deferred(process) {
            return self.finish_handler(Ok(None));
        }
        self.finish_handler(result.map(Some))
    }

    /// Reads a notebook for an oracle, and waits if the client defers the read.
    pub(in crate::execution) fn read_notebook(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> Result<NotebookState<E::Model>, Abort> {
        self.wait_for_read(process, |simulation| {
            simulation.try_read_notebook(process, notebook)
        })
    }

    /// Reads the state that the client has now.
    pub(super) fn try_read_current_state(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> Result<CurrentState<E::Model>, Abort> {
        while let Some(state) = self.try_read_notebook(process, notebook)? {
            match self.world.finish_attempt(process, &state) {
                AttemptOutcome::Accepted => return Ok(CurrentState::Read(state)),
                AttemptOutcome::Unverified => return Ok(CurrentState::Unverified(state)),
                AttemptOutcome::Abandoned => return Ok(CurrentState::Abandoned),
                AttemptOutcome::Repeated => {}
            }
        }
        Ok(CurrentState::Deferred)
    }

    pub(in crate::execution) fn try_read_notebook(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> Result<Option<NotebookState<E::Model>>, Abort> {
        let result = loop {
            let operation = self.world.processes[process].operation.as_deref_mut();
            let loaded_items = operation.and_then(|operation| operation.loaded_items.take());
            let result = match loaded_items.and_then(|items| items.downcast().ok()) {
                Some(loaded_items) => self.read_loaded_items(process, notebook, *loaded_items),
                None => self.call_read_notebook(process, notebook),
            };
            // An attempt may consist of several reads, between which the state has changed.
            let invalid_read = (result.as_ref().err()).and_then(EngineError::get_invalid_read);
            match invalid_read.map(|read| self.world.finish_attempt(process, read)) {
                Some(AttemptOutcome::Repeated) => {
                    self.world.get_operation(process).loaded_items = None;
                    self.finish_handler(Ok(()))?;
                }
                _ => break result,
            }
        };
        let state = self.finish_read(process, result)?;
        if let Some(state) = &state {
            self.has_visible_edit |= self.model.shows_any_edit(notebook, state);
        }
        Ok(state)
    }

    fn call_read_notebook(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<E::Model>> {
        let mut reader = self.create_client_reader(process, notebook);
        let mut result = reader.call_client(E::Client::read_notebook);
        for item in result.iter_mut().flat_map(|state| state.values_mut()) {
            reader.normalize_item::<E::Model>(item);
        }
        match result.as_ref().map_err(|error| error.get_invalid_read()) {
            // After settlement, `check_read_consistency` still reports the item.
            Err(Some(InvalidRead::UnreadableItem(_)))
                if self.world.get_contract(process).partial_cache =>
            {
                let loaded_items = LoadedItems {
                    unread_items: None,
                    state: NotebookState::<E::Model>::new(),
                };
                self.read_loaded_items(process, notebook, loaded_items)
            }
            _ => result,
        }
    }

    fn read_loaded_items(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
        mut loaded_items: LoadedItems<E::Model>,
    ) -> EngineResult<NotebookState<E::Model>> {
        let result = loaded_items.read_remaining(&mut self.create_client_reader(process, notebook));
        if let (Err(_), Some(operation)) = (&result, &mut self.world.processes[process].operation) {
            operation.loaded_items = Some(Box::new(loaded_items));
        }
        result
    }
}
