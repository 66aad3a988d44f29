//! The oracles on a reference client whose reads and edits take time, and whose state changes on a
//! timer meanwhile.

use std::any::Any;
use std::collections::VecDeque;
use std::time::Duration;

use syncsim::model::NotebookState;
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::*;
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, InjectingClient, ReferenceBackend, ReferenceEngine};

const SEED_COUNT: u64 = 100;
const WAIT_TIME: Duration = Duration::from_millis(300);
/// Messages are applied in batches, so that a batch is often due during a read.
const BATCH_DELAY: Duration = Duration::from_millis(2_000);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// A read looks at the state, and returns it after a timer.
    SlowRead,
    /// A read answers at once, unless it must wait for a pending batch.
    Lock,
    /// Like `SlowRead`, and an edit is applied after a timer.
    SlowEdit,
    /// Like `SlowRead`, with a defect: a notebook is empty while the device is offline.
    EmptyWhileOffline,
}

struct WaitingEngine(ReferenceEngine, Design);

struct WaitingClient {
    inner: InjectingClient,
    design: Design,
    batch: VecDeque<(ConnectionId, NodeId, Vec<u8>)>,
    is_waiting_for_batch: bool,
    /// The arguments and the result of the deferred read.
    deferred_read: Option<(String, Box<dyn Any>)>,
    deferred_edit: Option<(NotebookId, EditId, NoteEdit)>,
}

impl Engine for WaitingEngine {
    type Model = NotebookModel;
    type Client = WaitingClient;
    type Backend = ReferenceBackend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(ReferenceEngine::configure(options)?, Design::SlowRead))
    }

    fn get_contract(&self) -> Contract {
        let mut contract = self.0.get_contract();
        // Another tab could make the offsets of a waiting edit invalid.
        if self.1 == Design::SlowEdit {
            contract.survived_faults.remove(&syncsim::FaultKind::Tab);
        }
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<WaitingClient> {
        Ok(WaitingClient {
            inner: self.0.start_client(context, config)?,
            design: self.1,
            batch: VecDeque::new(),
            is_waiting_for_batch: false,
            deferred_read: None,
            deferred_edit: None,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<ReferenceBackend> {
        self.0.start_backend(context, config)
    }
}

impl WaitingClient {
    fn apply_batch(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        while let Some((connection, peer, payload)) = self.batch.pop_front() {
            let payload = &payload;
            self.inner.handle_event(
                context,
                Event::Message {
                    connection,
                    peer,
                    payload,
                },
            )?;
        }
        if std::mem::take(&mut self.is_waiting_for_batch) {
            context.complete_operation();
        }
        Ok(())
    }

    fn run_read<T: Default + 'static>(
        &mut self,
        context: &mut Context<'_>,
        call: String,
        read: impl FnOnce(&mut InjectingClient, &mut Context<'_>) -> EngineResult<T>,
    ) -> EngineResult<T> {
        if let Some((_, result)) = self
            .deferred_read
            .take()
            .filter(|(other, _)| *other == call)
        {
            return Ok(*result.downcast().unwrap());
        }
        if self.design == Design::Lock && self.batch.is_empty() {
            return read(&mut self.inner, context);
        }
        context.defer_operation(&call);
        if self.design == Design::Lock {
            self.is_waiting_for_batch = true;
        } else {
            let result = if self.design == Design::EmptyWhileOffline && !context.is_online() {
                T::default()
            } else {
                read(&mut self.inner, context)?
            };
            self.deferred_read = Some((call, Box::new(result)));
            context.set_timer("slow_read", 0, WAIT_TIME);
        }
        Ok(T::default())
    }
}

impl Node for WaitingClient {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: syncsim::stream::StreamEvent,
    ) -> EngineResult<()> {
        self.inner.handle_stream_event(context, event)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: syncsim::DeviceEvent<'_>,
    ) -> EngineResult<()> {
        if event == syncsim::DeviceEvent::StorageEvicted {
            self.deferred_edit = None;
        }
        self.inner.handle_device_event(context, event)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.inner.handle_access_change(context, change)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Message {
                connection,
                peer,
                payload,
            } => {
                if self.batch.is_empty() {
                    context.set_timer("message_batch", 0, BATCH_DELAY);
                }
                self.batch.push_back((connection, peer, payload.into()));
            }
            // The offsets of an edit must stay valid until it is applied.
            Event::Timer {
                name: name @ "message_batch",
                ..
            } if self.deferred_edit.is_some() => {
                context.set_timer(name, 0, WAIT_TIME);
            }
            Event::Timer {
                name: "message_batch",
                ..
            } => self.apply_batch(context)?,
            Event::Timer {
                name: "slow_read", ..
            } => context.complete_operation(),
            Event::Timer {
                name: "slow_edit", ..
            } => {
                if let Some((notebook, id, edit)) = self.deferred_edit.take() {
                    self.inner.apply_edit(context, notebook, id, &edit)?;
                }
                context.complete_operation();
            }
            Event::ConnectionClosed { .. } => {
                self.apply_batch(context)?;
                self.inner.handle_event(context, event)?;
            }
            _ => self.inner.handle_event(context, event)?,
        }
        Ok(())
    }
}

impl Client<NotebookModel> for WaitingClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        if self.design != Design::SlowEdit {
            return self.inner.apply_edit(context, notebook, id, edit);
        }
        context.defer_operation("an edit");
        self.deferred_edit = Some((notebook, id, edit.clone()));
        context.set_timer("slow_edit", 0, WAIT_TIME);
        Ok(())
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.run_read(context, format!("list {notebook}"), |client, context| {
            client.list_items(context, notebook)
        })
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        self.run_read(context, format!("read {item}"), |client, context| {
            client.read_item(context, notebook, item)
        })
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<NotebookModel>> {
        self.run_read(context, format!("read {notebook}"), |client, context| {
            client.read_notebook(context, notebook)
        })
    }
}

fn execute_seeds(design: Design, bug: Option<Bug>) -> impl Iterator<Item = Outcome> {
    let options = bug
        .map(|bug| ("bug".into(), bug.to_string()))
        .into_iter()
        .collect();
    let engine = WaitingEngine(ReferenceEngine::configure(&options).unwrap(), design);
    let scenario = Scenario::get_preset("quick").unwrap();
    (0..SEED_COUNT).map(move |seed| {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
    })
}

#[test]
fn correct_engine_that_waits_passes() {
    for design in [Design::SlowRead, Design::Lock, Design::SlowEdit] {
        for (seed, outcome) in execute_seeds(design, None).enumerate() {
            assert_eq!(outcome, Outcome::Pass, "{design:?}, seed {seed}");
        }
    }
}

#[test]
fn defects_of_an_engine_that_waits_fail() {
    for (design, bug, oracle) in [
        (Design::SlowRead, Some(Bug::Utf16Index), Oracle::Durability),
        (
            Design::SlowEdit,
            Some(Bug::AckBeforeSync),
            Oracle::Durability,
        ),
        (
            Design::Lock,
            Some(Bug::ArrivalOrderTiebreak),
            Oracle::Convergence,
        ),
        (Design::EmptyWhileOffline, None, Oracle::View),
    ] {
        let is_expected =
            |outcome| matches!(outcome, Outcome::Fail(violation) if violation.oracle == oracle);
        assert!(
            execute_seeds(design, bug).any(is_expected),
            "{design:?}, {bug:?}"
        );
    }
}
