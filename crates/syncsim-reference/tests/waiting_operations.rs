//! The oracles on a reference client whose reads and edits take time, and whose state changes on a
//! timer meanwhile.

use std::any::Any;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use serde_json::json;
use syncsim::model::NotebookState;
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::*;
use syncsim_core::contract::Check;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Oracle, Outcome};
use syncsim_core::simulator::{Execution, execute_plan};
use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_core::trace::{Interest, NullObserver, Observer, TraceEvent, TraceRecord};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, InjectingClient, ReferenceBackend, ReferenceEngine};

const SEED_COUNT: u64 = 100;
const WAIT_TIME: Duration = Duration::from_millis(300);
/// Messages are applied in batches, so that a batch is often due during a read.
const BATCH_DELAY: Duration = Duration::from_millis(2_000);
const LONG_WAIT_TIME: Duration = Duration::from_secs(12);
const FRAME_COUNT: u32 = 8;
const LEASE_INTERVAL: Duration = Duration::from_millis(200);
const LEASE_RENEWAL_COUNT: u64 = 150;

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
    /// Like `SlowRead`, and a tab that opens later renews a lease in storage during each read of another tab.
    Lease,
    /// Like `Lease`, but a read takes longer than the other tab can be frozen.
    LeaseDuringLongRead,
    /// While a batch is pending, a read looks at the state and returns it after the next frame. The last
    /// frame applies the batch first.
    FrameRead,
    /// Like `SlowRead`, but a notebook is listed before the timer, and its notes are read after it.
    SplitRead,
    /// Like `SplitRead`, with a defect: a note with tags reads as absent.
    UnreadableNote,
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
        if self.1 == Design::LeaseDuringLongRead {
            contract.disabled_checks.insert(Check::EndlessActivity);
        }
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<WaitingClient> {
        let renewal_count = match self.1 {
            Design::Lease => LEASE_RENEWAL_COUNT,
            Design::LeaseDuringLongRead => 100 * LEASE_RENEWAL_COUNT,
            _ => 0,
        };
        if renewal_count > 0 && context.get_process_plan().starts_closed {
            context.set_timer("lease", renewal_count, LEASE_INTERVAL);
        }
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
        if matches!(self.design, Design::Lock | Design::FrameRead) && self.batch.is_empty() {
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
            match self.design {
                Design::FrameRead => self.is_waiting_for_batch = true,
                Design::LeaseDuringLongRead => {
                    _ = context.set_timer("slow_read", 0, LONG_WAIT_TIME)
                }
                _ => _ = context.set_timer("slow_read", 0, WAIT_TIME),
            }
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
                if self.batch.is_empty() && self.design == Design::FrameRead {
                    context.set_timer("frame", 1, BATCH_DELAY / FRAME_COUNT);
                } else if self.batch.is_empty() {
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
                name: "frame",
                token,
                ..
            } if token < FRAME_COUNT.into() => {
                context.set_timer("frame", token + 1, BATCH_DELAY / FRAME_COUNT);
                if std::mem::take(&mut self.is_waiting_for_batch) {
                    context.complete_operation();
                }
            }
            Event::Timer {
                name: "message_batch" | "frame",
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
            Event::Timer {
                name: "lease",
                token,
                ..
            } => {
                context.try_write_batch(&[(b"lease", Some(&token.to_le_bytes()))])?;
                if token > 0 {
                    context.set_timer("lease", token - 1, LEASE_INTERVAL);
                }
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
        let state = self.run_read(context, format!("read {notebook}"), |client, context| {
            client.read_notebook(context, notebook)
        })?;
        if !matches!(self.design, Design::SplitRead | Design::UnreadableNote) {
            return Ok(state);
        }
        let mut entries = Vec::new();
        for id in state.into_keys() {
            let is_readable =
                |note: &Note| self.design == Design::SplitRead || note.tags.is_empty();
            entries.push((
                id,
                self.inner
                    .read_item(context, notebook, id)?
                    .filter(is_readable),
            ));
        }
        Ok(collect_items::<NotebookModel>(entries)?)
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
    for design in [
        Design::SlowRead,
        Design::Lock,
        Design::SlowEdit,
        Design::FrameRead,
        Design::SplitRead,
    ] {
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
        (Design::FrameRead, Some(Bug::Utf16Index), Oracle::Durability),
        (Design::UnreadableNote, None, Oracle::Model),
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

/// Returns a plan in which tab-2 renews a lease from 5 s on, and inserts text at `insertion_millis`.
/// Later, tab-1 gets `extra_edit_count` further insertions.
fn create_lease_plan(insertion_millis: u64, extra_edit_count: u64) -> Plan {
    let create_edit = |kind: &str, selector: u64| {
        json!({"edit": {"client": 0, "notebook": 0, "kind": kind, "target": null,
            "selector": selector, "size_bytes": 40, "non_ascii": false}})
    };
    let mut plan = json!({
        "version": 2, "seed": "1", "clients": [{"id": 0, "notebooks": [0]}], "barrier": "60s",
        "settlement": {"timeout": "0s", "quiescence_period": "2m"}, "event_limit": 1_000_000,
        "topology": {
            "devices": [{"node": "backend"}, {"node": {"client": 0}}],
            "processes": [{"device": 0}, {"device": 1, "name": "tab-1"},
                {"device": 1, "name": "tab-2", "starts_closed": true}]
        },
        "steps": [
            {"id": 1, "at": "1s", "action": create_edit("create_note", 0)},
            {"id": 2, "at": "3s", "action": create_edit("insert_text", 0)},
            {"id": 3, "at": "5s", "action": {"tab": {"client": 0, "change": "open"}}, "process": 2},
            {"id": 4, "at": "6s", "action": create_edit("insert_text", insertion_millis)},
            {"id": 5, "at": "7s", "action": {"read": {"client": 0, "message_count": 0}}},
            {"id": 6, "at": format!("{insertion_millis}ms"), "process": 2,
                "action": create_edit("insert_text", insertion_millis + 1)}
        ]
    });
    let extra_steps = (0..extra_edit_count).map(
        |index| json!({"id": 7 + index, "at": "50s", "action": create_edit("insert_text", index)}),
    );
    plan["steps"].as_array_mut().unwrap().extend(extra_steps);
    serde_json::from_value(plan).unwrap()
}

fn execute_design(design: Design, plan: &Plan) -> ExecutionResult {
    let engine = WaitingEngine(
        ReferenceEngine::configure(&Default::default()).unwrap(),
        design,
    );
    execute_plan(&engine, plan, Box::new(NullObserver))
}

fn execute_with_lease(
    design: Design,
    insertion_millis: u64,
    extra_edit_count: u64,
) -> ExecutionResult {
    execute_design(
        design,
        &create_lease_plan(insertion_millis, extra_edit_count),
    )
}

#[test]
fn read_that_another_tab_keeps_disturbing_is_judged() {
    // These insertions fall into each attempt to prepare edit 4, and invalidate its offsets.
    for insertion_millis in (7_000..17_000).step_by(50) {
        let result = execute_with_lease(Design::Lease, insertion_millis, 0);
        assert_eq!(result.outcome, Outcome::Pass, "{insertion_millis} ms");
        assert_eq!(result.coverage.required_edit_count, 4);
        assert_eq!(
            result.coverage.excused_read_counts.get("concurrent_write"),
            None
        );
    }
}

#[test]
fn skipped_edits_are_counted_as_not_judged_and_most_must_be_made() {
    let result = execute_with_lease(Design::LeaseDuringLongRead, 14_000, 0);
    assert_eq!(result.outcome, Outcome::Pass);
    let coverage = result.coverage;
    assert_eq!(
        coverage.required_edit_count + coverage.excused_edit_counts["concurrent_write"],
        4
    );
    let outcome = execute_with_lease(Design::LeaseDuringLongRead, 14_000, 3).outcome;
    assert!(
        matches!(&outcome, Outcome::HarnessError(error) if error.reason == HarnessErrorReason::VacuousExecution),
        "{outcome:?}"
    );
}

#[test]
fn abandoned_read_is_counted_as_not_judged() {
    let count_reads = |removed_ids: &[u32]| {
        let mut plan = create_lease_plan(14_000, 0);
        plan.steps.retain(|step| !removed_ids.contains(&step.id.0));
        let result = execute_design(Design::LeaseDuringLongRead, &plan);
        assert_eq!(result.outcome, Outcome::Pass);
        result.coverage.excused_read_counts["concurrent_write"]
    };
    // Step 5 is the read, which edit 4 would keep waiting. Later stages have reads of their own.
    assert_eq!(count_reads(&[4]), count_reads(&[4, 5]) + 1);
}

#[derive(Clone, Default)]
struct InspectionObserver {
    /// The event index and the item of each creation.
    creations: Rc<RefCell<Vec<(u64, ItemId)>>>,
    records: Rc<RefCell<Vec<InspectionRecord>>>,
}

impl Observer for InspectionObserver {
    fn get_interest(&self) -> Interest {
        Interest {
            trace: true,
            ..Interest::default()
        }
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        if let TraceEvent::Edit { id, kind, .. } = &record.event
            && **kind == EditKind::CreateNote
        {
            let creation = (record.event_index, ItemId(id.0));
            self.creations.borrow_mut().push(creation);
        }
    }

    fn record_inspection(&mut self, record: &InspectionRecord) {
        self.records.borrow_mut().push(record.clone());
    }
}

#[test]
fn inspection_delivers_no_message_while_reads_wait() {
    let reference = ReferenceEngine::configure(&Default::default()).unwrap();
    let engine = WaitingEngine(reference, Design::SlowRead);
    let scenario = Scenario::parse(include_str!("../../../scenarios/small.toml")).unwrap();
    let mut waiting_read_count = 0;
    for seed in 0..20 {
        let mut contract = engine.get_contract();
        // Another tab would show the item from the shared disk.
        contract.survived_faults.remove(&FaultKind::Tab);
        contract.survived_faults.remove(&FaultKind::Subscription);
        let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
        let observer = InspectionObserver::default();
        execute_plan(&engine, &plan, Box::new(observer.clone()));
        for (event_index, item) in observer.creations.take().into_iter().take(3) {
            let request = InspectionRequest {
                event_index,
                ..InspectionRequest::default()
            };
            Execution::new(&engine, &plan, Box::new(observer.clone())).inspect(request);
            let records = observer.records.take();
            assert_eq!(records.last(), Some(&InspectionRecord::End));
            let mut replica_count = 0;
            for record in records {
                match record {
                    InspectionRecord::Item { id, .. } => replica_count += u32::from(id == item),
                    InspectionRecord::Notebook { wait_time, .. } => {
                        waiting_read_count += u32::from(wait_time.0 > 0);
                    }
                    _ => {}
                }
            }
            assert_eq!(replica_count, 1, "seed {seed}, event {event_index}");
        }
    }
    assert!(waiting_read_count > 100, "{waiting_read_count}");
}
