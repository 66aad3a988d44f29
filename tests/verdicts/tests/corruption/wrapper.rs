//! Wraps a correct engine, and applies one corruption to what its clients return. If the plan has queries,
//! the wrapper then applies those, so that a corrupted value moves its item into or out of a subset.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::rc::Rc;

use syncsim::model::NotebookState;
use syncsim::model::schema::{Edit, Item};
use syncsim::*;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::simulator::execute_plan;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{Interest, Observer, TraceRecord};

use crate::corruption::{Corruption, CorruptionKind, has_position};
use crate::history::History;
use crate::models::ConvertibleModel;
use crate::units::writes_unit;

/// The failure kind of an execution in which a corrupted read gave another edit its offset or index.
pub const UNTRANSLATABLE_EDIT: &str = "untranslatable_edit";

#[derive(Default)]
pub struct Recording {
    pub history: History,
    /// The time and the result of each read of a whole notebook that the corruption changed. After the
    /// barrier it has only the latest read, if that was changed.
    pub corrupted_reads: Vec<(VirtualTime, Option<Item>)>,
    corruption: Option<Corruption>,
}

struct CorruptingEngine<E>(Rc<E>, Rc<RefCell<Recording>>);

struct CorruptingClient<C>(C, Rc<RefCell<Recording>>);

struct Recorder<M>(Rc<RefCell<Recording>>, PhantomData<M>);

pub fn execute_with_corruption<E: Engine<Model: ConvertibleModel>>(
    engine: &Rc<E>,
    plan: &Plan,
    corruption: Option<Corruption>,
) -> (ExecutionResult, Recording) {
    let recording = Rc::new(RefCell::new(Recording {
        corruption,
        ..Recording::default()
    }));
    let recorder = Recorder::<E::Model>(recording.clone(), PhantomData);
    let result = execute_plan(
        &CorruptingEngine(engine.clone(), recording.clone()),
        plan,
        Box::new(recorder),
    );
    (result, recording.take())
}

impl<M: ConvertibleModel> Observer for Recorder<M> {
    fn get_interest(&self) -> Interest {
        Interest {
            trace: true,
            ..Interest::default()
        }
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        self.0.borrow_mut().history.record_trace::<M>(record);
    }
}

impl Recording {
    /// Lists the corrupted reads, the edits of their item and the events of the edit's author.
    pub fn describe_corruption(&self, Corruption { kind, target, item }: &Corruption) -> String {
        let mut text = format!("{kind:?} {} ({}) in {item}", target.id, target.kind);
        for (time, item) in self.corrupted_reads.iter().rev().take(2) {
            let value = item
                .as_ref()
                .map(|item| item.get_fields().get(&target.edit.field));
            text += &format!("\n  at {time}: read {value:?}");
        }
        let unit = Edit {
            item: *item,
            ..target.edit.clone()
        };
        for edit in &self.history.edits {
            let is_related = edit.edit.field.is_empty()
                || has_position(&unit.change) && edit.edit.field == unit.field;
            if edit.edit.item == *item && is_related || writes_unit(&edit.edit, &unit) {
                let level = edit
                    .acknowledged_backend_at
                    .map_or("", |_| ", acknowledged `backend`");
                text += &format!(
                    "\n  at {}: {} of {}{level}: {:?}",
                    edit.time, edit.id, edit.author, edit.edit.change
                );
            }
        }
        let end = self
            .corrupted_reads
            .last()
            .map_or(target.time, |read| read.0);
        let mut events = Vec::from_iter(self.history.list_events(target.author, target.time, end));
        events.dedup();
        text + &format!("\n  later events of the author: {events:?}")
    }

    /// Returns the item that the running read must corrupt.
    fn find_corrupted_item(
        &self,
        context: &Context<'_>,
        notebook: NotebookId,
        reads_notebook: bool,
    ) -> Option<ItemId> {
        let Corruption { kind, target, item } = self.corruption.as_ref()?;
        let is_active = match kind {
            CorruptionKind::Drop => true,
            CorruptionKind::Hide => {
                reads_notebook
                    && !self.history.is_settling
                    && context.get_node_id() == target.author
                    && (target.process.as_ref())
                        .is_none_or(|name| *name == context.get_process_plan().name)
            }
            CorruptionKind::RevertOnSubscribers => {
                self.history.is_settling && context.find_query(notebook).is_some()
            }
            _ => self.history.is_settling,
        };
        let is_active = is_active && notebook == target.notebook && !self.history.has_fresh_start;
        (is_active && self.history.find_index(target.id).is_some()).then_some(*item)
    }

    fn corrupt_item<M: ConvertibleModel>(&self, item: Option<M::Item>) -> Option<M::Item> {
        let corruption = self.corruption.as_ref()?;
        corruption
            .corrupt_item(item.map(M::convert_item))
            .map(M::restore_item)
    }
}

fn is_selected<M: ConvertibleModel>(query: Option<&Query>, item: &M::Item) -> bool {
    query.is_none_or(|query| {
        let item = M::convert_item(item.clone());
        // Notes and rows are converted without the name of their collection.
        !["", &query.collection].contains(&item.get_collection())
            || query.matches_value(item.get_string(&query.field))
    })
}

impl<E: Engine<Model: ConvertibleModel>> Engine for CorruptingEngine<E> {
    type Model = E::Model;
    type Client = CorruptingClient<E::Client>;
    type Backend = E::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(E::configure(options)?.into(), Rc::default()))
    }

    fn get_contract(&self) -> Contract {
        let mut contract = self.0.get_contract();
        contract.survived_faults.insert(FaultKind::Subscription);
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        Ok(CorruptingClient(
            self.0.start_client(context, config)?,
            self.1.clone(),
        ))
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<E::Backend> {
        self.0.start_backend(context, config)
    }
}

impl<C: Node> Node for CorruptingClient<C> {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: syncsim::stream::StreamEvent,
    ) -> EngineResult<()> {
        self.0.handle_stream_event(context, event)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.0.handle_event(context, event)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.0.handle_access_change(context, change)
    }

    fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.0.handle_error_response(context, response)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        match event {
            DeviceEvent::QueryChanged { .. } => Ok(()),
            _ => self.0.handle_device_event(context, event),
        }
    }
}

impl<M: ConvertibleModel, C: Client<M>> Client<M> for CorruptingClient<C> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let converted = M::convert_edit(edit.clone());
        let recording = self.1.borrow();
        if recording.find_corrupted_item(context, notebook, false) == Some(converted.item)
            && let Some(Corruption { target, .. }) = &recording.corruption
            && target.id != id
            && (target.edit.field.is_empty()
                || has_position(&converted.change) && target.edit.field == converted.field)
        {
            let message = format!("{id} rests on a read without {}", target.id);
            return Err(EngineError::with_kind(UNTRANSLATABLE_EDIT, message));
        }
        drop(recording);
        self.0.apply_edit(context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let query = context.find_query(notebook);
        let mut ids = self.0.list_items(context, notebook)?;
        if query.is_some() {
            let mut state = self.0.read_notebook(context, notebook)?;
            state.retain(|_, item| is_selected::<M>(query.as_ref(), item));
            ids.retain(|id| state.contains_key(id));
        }
        let corrupted_id = self
            .1
            .borrow()
            .find_corrupted_item(context, notebook, false);
        if let Some(id) = corrupted_id {
            ids.retain(|&other| other != id);
            ids.extend(self.read_item(context, notebook, id)?.map(|_| id));
        }
        Ok(ids)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        let mut item = self.0.read_item(context, notebook, id)?;
        let mut recording = self.1.borrow_mut();
        if recording.find_corrupted_item(context, notebook, false) == Some(id) {
            item = recording.corrupt_item::<M>(item);
        }
        let query = context.find_query(notebook);
        let item = item.filter(|item| is_selected::<M>(query.as_ref(), item));
        recording
            .history
            .latest_reads
            .insert(id, item.clone().map(M::convert_item));
        Ok(item)
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        let mut state = self.0.read_notebook(context, notebook)?;
        let recording = &mut *self.1.borrow_mut();
        let query = context.find_query(notebook);
        let is_match = |item: &M::Item| is_selected::<M>(query.as_ref(), item);
        if let Some(id) = recording.find_corrupted_item(context, notebook, true) {
            let mut correct_item = state.remove(&id);
            let mut item = recording.corrupt_item::<M>(correct_item.clone());
            let kind = recording
                .corruption
                .as_ref()
                .map(|corruption| corruption.kind);
            // Each other kind changes the whole notebook, whichever part of it this client shows.
            if matches!(
                kind,
                Some(CorruptionKind::Hide | CorruptionKind::RevertOnSubscribers)
            ) {
                correct_item = correct_item.filter(is_match);
                item = item.filter(is_match);
            }
            let is_final_read = recording.history.is_settling && !recording.history.is_settled;
            // Subscribers differ, so the read of one does not replace that of another.
            if is_final_read && kind != Some(CorruptionKind::RevertOnSubscribers) {
                recording.corrupted_reads.clear();
            }
            if item != correct_item && !recording.history.is_settled {
                let now = VirtualTime(context.get_simulator_time().as_micros() as u64);
                recording
                    .corrupted_reads
                    .push((now, item.clone().map(M::convert_item)));
            }
            state.extend(item.map(|item| (id, item)));
        }
        state.retain(|_, item| is_match(item));
        Ok(state)
    }
}
