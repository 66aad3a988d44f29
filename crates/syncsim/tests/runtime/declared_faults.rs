//! An async engine under access changes, restores of the backend and error responses.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::runtime::{self, AsyncAdapter, AsyncClient, AsyncEngine};
use syncsim::*;
use syncsim_core::result::{Coverage, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

const FAULTS: [FaultKind; 5] = [
    FaultKind::Offline,
    FaultKind::Grant,
    FaultKind::Revoke,
    FaultKind::BackendRestore,
    FaultKind::ErrorResponse,
];
const SCENARIO: &str = r#"
    edit_count = 30
    duration = "5m"
    workload.edit_weights = { insert_row = 1 }
    access = { grant_count = 1, revoke_count = 2 }
    devices.backend_restore_count = 1
    network.error_response_count = 3
"#;
const ERROR_ASSERTION: &str = "got an error response";
const INTERVAL: Duration = Duration::from_secs(10);

type Rows = BTreeMap<ItemId, Row>;

/// Rows are only inserted. Each request and each response has all rows of one notebook.
struct PollingEngine;

#[derive(Clone)]
struct PollingClient(Rc<RefCell<BTreeMap<NotebookId, Rows>>>);

impl PollingClient {
    async fn exchange_rows(&self, notebook: NotebookId, rows: Rows) -> EngineResult<()> {
        let request = serde_json::to_vec(&(notebook, rows))?;
        match runtime::send_proxied_request(NodeId::Backend, &request, INTERVAL).await {
            Ok(Ok(response)) => {
                if let Some(rows) = self.0.borrow_mut().get_mut(&notebook) {
                    rows.extend(serde_json::from_slice::<Rows>(&response)?);
                }
            }
            Ok(Err(_)) => {
                runtime::with_context(|context| context.assert_sometimes(ERROR_ASSERTION, true))
            }
            Err(_) => {}
        }
        Ok(())
    }
}

impl AsyncEngine for PollingEngine {
    type Model = RowModel;
    type Client = PollingClient;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self)
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: [EditKind::InsertRow].into(),
            acknowledgement_levels: [].into(),
            survived_faults: FAULTS.into(),
            isolates_notebooks: true,
            ..Contract::default()
        }
    }

    /// The start is slow, so that changes of access wait for it.
    async fn start_client(&self, config: ClientConfig) -> EngineResult<PollingClient> {
        runtime::sleep(Duration::from_secs(30)).await;
        let notebooks = config.notebooks.iter().map(|&id| (id, Rows::new()));
        let client = PollingClient(Rc::new(RefCell::new(notebooks.collect())));
        let poller = client.clone();
        runtime::spawn_checked(async move {
            loop {
                let notebooks = poller.0.borrow().clone();
                for (notebook, rows) in notebooks {
                    poller.exchange_rows(notebook, rows).await?;
                }
                runtime::sleep(INTERVAL).await;
            }
        });
        Ok(client)
    }

    async fn run_backend(&self, config: BackendConfig) -> EngineResult<()> {
        let members = Rc::new(RefCell::new(config.members));
        let updated_members = Rc::clone(&members);
        runtime::spawn_checked(async move {
            loop {
                let change = runtime::receive_access_change().await;
                let mut members = updated_members.borrow_mut();
                let clients = members.entry(change.notebook).or_default();
                clients.retain(|&client| client != change.client);
                clients.extend(change.is_member.then_some(change.client));
            }
        });
        runtime::serve_requests(async move |peer, request| {
            let (notebook, mut rows): (NotebookId, Rows) = serde_json::from_slice(&request)?;
            if !(members.borrow()[&notebook].iter()).any(|&client| peer == client.into()) {
                return Ok(b"{}".to_vec());
            }
            let key = notebook.0.to_be_bytes();
            runtime::with_context(|context| {
                let stored = context.get_value(&key).unwrap_or(b"{}");
                rows.extend(serde_json::from_slice::<Rows>(stored)?);
                let response = serde_json::to_vec(&rows)?;
                context.put_value(&key, &response);
                Ok(response)
            })
        })
        .await
    }
}

impl AsyncClient<RowModel> for PollingClient {
    async fn apply_edit(&self, notebook: NotebookId, _: EditId, edit: RowEdit) -> EngineResult<()> {
        let mut notebooks = self.0.borrow_mut();
        let rows = (notebooks.get_mut(&notebook)).expect("only a member is edited");
        rows.extend(edit.apply_to(None).map(|row| (edit.get_row_id(), row)));
        Ok(())
    }

    async fn change_access(&self, change: AccessChange) -> EngineResult<()> {
        let mut notebooks = self.0.borrow_mut();
        let previous = match change.is_member {
            true => notebooks.insert(change.notebook, Rows::new()),
            false => notebooks.remove(&change.notebook),
        };
        assert_eq!(previous.is_none(), change.is_member);
        Ok(())
    }

    async fn list_items(&self, notebook: NotebookId) -> EngineResult<Vec<ItemId>> {
        Ok(self.0.borrow()[&notebook].keys().copied().collect())
    }

    async fn read_item(&self, notebook: NotebookId, item: ItemId) -> EngineResult<Option<Row>> {
        Ok(self.0.borrow()[&notebook].get(&item).cloned())
    }
}

#[test]
fn async_engine_passes_under_the_faults_that_it_declares() {
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let engine = AsyncAdapter::new(PollingEngine);
    let mut coverage = Coverage::default();
    for seed in 0..60 {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        let result = execute_plan(&engine, &plan, Box::new(NullObserver));
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    for fault in FAULTS {
        assert!(coverage.fault_counts[&fault.to_string()] > 0, "{fault}");
    }
    assert!(coverage.sometimes_counts[ERROR_ASSERTION] > 0);
    assert!(coverage.check_counts["isolation"] > 0);
}
