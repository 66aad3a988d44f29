//! Reads and edits of an async client that wait for a lock, a timer and a sync.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::runtime::{self, AsyncAdapter, AsyncClient, AsyncEngine};
use syncsim::*;
use syncsim_core::plan::action::{Read, Suspend};
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use tokio::sync::Mutex;

use crate::script::create_plan;

#[derive(Clone, Copy, PartialEq)]
enum Design {
    Correct,
    /// Lists a row that it has not loaded.
    PartialCache,
    ReadWaitsForNetwork,
    /// Shows an edit shortly after it has acknowledged it, and has slow reads.
    DelayedRefresh,
}

/// An engine for one client without faults.
struct LocalEngine<const EDITS_MAY_WAIT: bool>(Design);

struct LocalClient<const EDITS_MAY_WAIT: bool> {
    design: Design,
    is_editing: Cell<bool>,
    rows: Mutex<BTreeMap<ItemId, Row>>,
}

impl<const EDITS_MAY_WAIT: bool> AsyncEngine for LocalEngine<EDITS_MAY_WAIT> {
    type Model = RowModel;
    type Client = LocalClient<EDITS_MAY_WAIT>;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(Design::Correct))
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::ROW_KINDS.into(),
            acknowledgement_levels: [AcknowledgementLevel::Local].into(),
            survived_faults: [].into(),
            partial_cache: self.0 == Design::PartialCache,
            ..Contract::default()
        }
    }

    async fn start_client(&self, _: ClientConfig) -> EngineResult<Self::Client> {
        Ok(LocalClient {
            design: self.0,
            is_editing: Cell::new(false),
            rows: Mutex::default(),
        })
    }

    async fn run_backend(&self, _: BackendConfig) -> EngineResult<()> {
        Ok(())
    }
}

impl<const EDITS_MAY_WAIT: bool> AsyncClient<RowModel> for LocalClient<EDITS_MAY_WAIT> {
    const EDITS_MAY_WAIT: bool = EDITS_MAY_WAIT;

    async fn apply_edit(&self, _: NotebookId, id: EditId, edit: RowEdit) -> EngineResult<()> {
        let was_editing = self.is_editing.replace(true);
        runtime::with_context(|context| context.assert_always("one edit at a time", !was_editing));
        runtime::sleep(Duration::from_millis(280)).await;
        runtime::storage::put_value(&id.0.to_be_bytes(), b"edit").await;
        runtime::storage::sync_all().await;
        runtime::acknowledge_edit(id, AcknowledgementLevel::Local);
        runtime::sleep(Duration::from_millis(50)).await;
        let mut rows = self.rows.lock().await;
        let row = edit.apply_to(rows.remove(&edit.get_row_id()));
        rows.extend(row.map(|row| (edit.get_row_id(), row)));
        self.is_editing.set(false);
        Ok(())
    }

    async fn list_items(&self, _: NotebookId) -> EngineResult<Vec<ItemId>> {
        if self.design == Design::ReadWaitsForNetwork {
            runtime::connect(NodeId::Backend).await.ok();
        }
        runtime::with_context(|context| {
            let is_in_time = context.get_simulator_time() < Duration::from_secs(30 * 3_600);
            context.assert_always("every read is within 30 hours", is_in_time);
        });
        let items = self.rows.lock().await.keys().copied().collect();
        let milliseconds = if self.design == Design::DelayedRefresh {
            300
        } else {
            1
        };
        runtime::sleep(Duration::from_millis(milliseconds)).await;
        Ok(items)
    }

    async fn read_item(&self, _: NotebookId, item: ItemId) -> EngineResult<Option<Row>> {
        runtime::storage::sync_all().await;
        let time = runtime::with_context(|context| context.get_simulator_time());
        let is_loaded = self.design != Design::PartialCache || item.0 > 0 || time.as_secs() > 50;
        Ok((self.rows.lock().await.get(&item).cloned()).filter(|_| is_loaded))
    }
}

/// Executes a burst of edits, each followed by a read.
fn execute_burst<const EDITS_MAY_WAIT: bool>(design: Design, edit_count: u32) -> Outcome {
    execute_waiting_engine::<EDITS_MAY_WAIT>(design, &create_burst_plan(edit_count))
}

fn execute_waiting_engine<const EDITS_MAY_WAIT: bool>(design: Design, plan: &Plan) -> Outcome {
    let engine = AsyncAdapter::new(LocalEngine::<EDITS_MAY_WAIT>(design));
    execute_plan(&engine, plan, Box::new(NullObserver)).outcome
}

fn create_burst_plan(edit_count: u32) -> Plan {
    let kinds = [
        EditKind::InsertRow,
        EditKind::UpdateRow,
        EditKind::InsertRow,
        EditKind::DeleteRow,
    ];
    let client = ClientId(0);
    let steps = kinds
        .into_iter()
        .cycle()
        .zip(0..edit_count)
        .flat_map(|(kind, index)| {
            let edit = Action::Edit(EditIntent {
                client,
                notebook: NotebookId(0),
                kind,
                target: None,
                selector: index,
                size_bytes: 1,
                non_ascii: false,
            });
            let read = Action::Read(Read {
                client,
                message_count: 0,
            });
            [edit, read].map(|action| (20_000 + 100 * u64::from(index), action))
        });
    let mut plan = create_plan(steps.collect());
    plan.event_limit = 1_000_000;
    plan
}

#[test]
fn reads_and_declared_edits_may_wait() {
    assert_eq!(execute_burst::<true>(Design::Correct, 20), Outcome::Pass);
    assert_eq!(
        execute_burst::<true>(Design::PartialCache, 20),
        Outcome::Pass
    );
}

#[test]
fn backlog_of_edits_does_not_count_as_time_to_converge() {
    // The edits arrive within 80 s, and take longer than the settlement timeout of 10 minutes.
    assert_eq!(
        execute_burst::<true>(Design::DelayedRefresh, 790),
        Outcome::Pass
    );
}

#[test]
fn undeclared_edits_that_wait_overlap() {
    let outcome = execute_burst::<false>(Design::Correct, 20);
    assert!(
        matches!(&outcome, Outcome::Fail(violation) if violation.kind == "assertion one edit at a time"),
        "{outcome:?}"
    );
}

#[test]
fn timer_that_a_repeated_read_delays_is_not_late() {
    assert_eq!(
        execute_burst::<false>(Design::DelayedRefresh, 1),
        Outcome::Pass
    );
}

#[test]
fn read_that_waits_for_the_network_is_unsupported() {
    let Outcome::HarnessError(error) = execute_burst::<true>(Design::ReadWaitsForNetwork, 20)
    else {
        panic!("expected a harness error");
    };
    assert_eq!(error.reason, HarnessErrorReason::Unsupported);
    assert!(
        error.message.contains("of client 0 began at"),
        "{}",
        error.message
    );
}

#[test]
fn suspension_during_a_read_does_not_delay_settlement() {
    let mut plan = create_burst_plan(1);
    plan.barrier = VirtualDuration::from_secs(24 * 3_600).into();
    plan.steps.push(Step {
        id: syncsim_core::id::StepId(2),
        at: VirtualDuration::from_millis(20_100).into(),
        action: Action::Suspend(Suspend {
            client: ClientId(0),
            duration: VirtualDuration::from_secs(20 * 3_600),
        }),
        process: None,
    });
    assert_eq!(
        execute_waiting_engine::<false>(Design::DelayedRefresh, &plan),
        Outcome::Pass
    );
}
