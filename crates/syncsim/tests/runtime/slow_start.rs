//! What an async client must show while `start_client` has not completed.

use std::cell::RefCell;
use std::time::Duration;

use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::runtime::{self, AsyncAdapter, AsyncClient, AsyncEngine};
use syncsim::*;
use syncsim_core::plan::action::{Crash, Offline, Read};
use syncsim_core::plan::{Action, EditIntent, UnsyncedWrites};
use syncsim_core::result::Outcome;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;

use crate::script::{CLIENT, create_plan};

#[derive(Clone, Copy)]
enum Start {
    Delay(Duration),
    WaitsForNetwork,
}

/// A client that stores only the row of its latest edit.
struct OneRowClient(RefCell<Option<(ItemId, Row)>>);

impl AsyncEngine for Start {
    type Model = RowModel;
    type Client = OneRowClient;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self::WaitsForNetwork)
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::ROW_KINDS.into(),
            acknowledgement_levels: [AcknowledgementLevel::Local].into(),
            survived_faults: [FaultKind::ClientCrash, FaultKind::Offline].into(),
            persistence_delay: VirtualDuration::from_secs(40),
            ..Contract::default()
        }
    }

    async fn start_client(&self, _: ClientConfig) -> EngineResult<OneRowClient> {
        match *self {
            Self::Delay(delay) => runtime::sleep(delay).await,
            Self::WaitsForNetwork => runtime::wait_until_online().await,
        }
        let bytes = runtime::storage::get_value(b"row").await;
        let row = bytes
            .map(|bytes| serde_json::from_slice(&bytes))
            .transpose()?;
        Ok(OneRowClient(RefCell::new(row)))
    }

    async fn run_backend(&self, _: BackendConfig) -> EngineResult<()> {
        Ok(())
    }
}

impl AsyncClient<RowModel> for OneRowClient {
    async fn apply_edit(&self, _: NotebookId, id: EditId, edit: RowEdit) -> EngineResult<()> {
        let entry = edit.apply_to(None).map(|row| (edit.get_row_id(), row));
        let bytes = serde_json::to_vec(&entry)?;
        self.0.replace(entry);
        runtime::storage::put_value(b"row", &bytes).await;
        runtime::storage::sync_all().await;
        runtime::acknowledge_edit(id, AcknowledgementLevel::Local);
        Ok(())
    }

    async fn list_items(&self, _: NotebookId) -> EngineResult<Vec<ItemId>> {
        Ok(self.0.borrow().iter().map(|entry| entry.0).collect())
    }

    async fn read_item(&self, _: NotebookId, item: ItemId) -> EngineResult<Option<Row>> {
        let entry = self.0.borrow().clone();
        Ok(entry.filter(|entry| entry.0 == item).map(|entry| entry.1))
    }
}

/// Inserts a row, restarts the client offline at 32 s, and reads 15 s and 50 s after that.
fn execute_offline_restart(start: Start) -> Outcome {
    let client = ClientId(0);
    let edit = Action::Edit(EditIntent {
        client,
        notebook: NotebookId(0),
        kind: EditKind::InsertRow,
        target: None,
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    });
    let offline = Action::Offline(Offline {
        client,
        duration: VirtualDuration::from_secs(60),
        silent: false,
    });
    let crash = Action::Crash(Crash {
        node: CLIENT,
        trigger: None,
        unsynced_writes: UnsyncedWrites::Keep,
        downtime: VirtualDuration::from_secs(1),
    });
    let read = Action::Read(Read {
        client,
        message_count: 0,
    });
    let steps = vec![
        (1_000, edit),
        (30_000, offline),
        (31_000, crash),
        (47_000, read.clone()),
        (82_000, read),
    ];
    let engine = AsyncAdapter::new(start);
    execute_plan(&engine, &create_plan(steps), Box::new(NullObserver)).outcome
}

#[test]
fn client_that_is_still_starting_may_show_nothing() {
    let start = Start::Delay(Duration::from_secs(25));
    assert_eq!(execute_offline_restart(start), Outcome::Pass);
}

#[test]
fn client_that_cannot_start_offline_fails() {
    let outcome = execute_offline_restart(Start::WaitsForNetwork);
    assert!(
        matches!(&outcome, Outcome::Fail(violation) if violation.kind == "own_edit_missing"),
        "{outcome:?}"
    );
}
