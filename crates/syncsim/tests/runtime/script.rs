//! Runs two async functions as the start of one client and as the backend.

use std::cell::RefCell;
use std::fmt::Display;
use std::pin::Pin;
use std::rc::Rc;

use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::runtime::{AsyncAdapter, AsyncClient, AsyncEngine, with_context};
use syncsim::*;
use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, ClientPlan, PLAN_VERSION, Plan, SettlementPlan, Step};
use syncsim_core::result::HarnessErrorReason::VacuousExecution;
use syncsim_core::result::{Outcome, Violation};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;

pub const CLIENT: NodeId = NodeId::Client(ClientId(0));
const BARRIER_MILLISECONDS: u64 = 100_000;

thread_local! {
    static LOG: RefCell<Vec<(u64, String)>> = RefCell::default();
}

/// Adds `line` and the time in milliseconds to the log, unless the barrier has passed.
pub fn record_line(line: impl Display) {
    let milliseconds = with_context(|context| context.get_simulator_time().as_millis() as u64);
    if milliseconds < BARRIER_MILLISECONDS {
        LOG.with_borrow_mut(|log| log.push((milliseconds, line.to_string())));
    }
}

pub async fn do_nothing() -> EngineResult<()> {
    Ok(())
}

/// With a type parameter for each function, every script would compile the simulator again.
type ScriptFunction = Box<dyn Fn() -> Pin<Box<dyn Future<Output = EngineResult<()>>>>>;

struct Script(ScriptFunction, ScriptFunction);

fn box_function(function: impl AsyncFn() -> EngineResult<()> + 'static) -> ScriptFunction {
    let function = Rc::new(function);
    Box::new(move || {
        let function = Rc::clone(&function);
        Box::pin(async move { function().await })
    })
}

/// Shows no rows, and records its edits in the log.
pub struct EmptyClient;

impl AsyncEngine for Script {
    type Model = RowModel;
    type Client = EmptyClient;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new("a script has no options"))
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::ROW_KINDS.into(),
            rejects_edits: true,
            ..Contract::default()
        }
    }

    async fn start_client(&self, _: ClientConfig) -> EngineResult<EmptyClient> {
        self.0().await.map(|()| EmptyClient)
    }

    async fn run_backend(&self, _: BackendConfig) -> EngineResult<()> {
        self.1().await
    }
}

impl AsyncClient<RowModel> for EmptyClient {
    async fn apply_edit(&self, _: NotebookId, id: EditId, _: RowEdit) -> EngineResult<()> {
        record_line(id);
        runtime::reject_edit(id);
        Ok(())
    }

    async fn list_items(&self, _: NotebookId) -> EngineResult<Vec<ItemId>> {
        Ok(Vec::new())
    }

    async fn read_item(&self, _: NotebookId, _: ItemId) -> EngineResult<Option<Row>> {
        Ok(None)
    }
}

/// Returns a plan for one client. The times of `steps` are in milliseconds.
pub fn create_plan(steps: Vec<(u64, Action)>) -> Plan {
    let steps = steps.into_iter().zip(0..).map(|((at, action), id)| Step {
        id: StepId(id),
        at: VirtualDuration::from_millis(at).into(),
        action,
        process: None,
    });
    Plan {
        version: PLAN_VERSION,
        seed: Seed(1),
        clients: vec![ClientPlan {
            id: ClientId(0),
            notebooks: vec![NotebookId(0)],
        }],
        steps: steps.collect(),
        barrier: VirtualDuration::from_millis(BARRIER_MILLISECONDS).into(),
        settlement: SettlementPlan {
            timeout: VirtualDuration::from_secs(600),
            quiescence_period: VirtualDuration::from_secs(600),
        },
        event_limit: 100_000,
        topology: None,
    }
}

/// Returns the log, or the violation. The times of `steps` are in milliseconds. A message takes
/// 10 ms and a sync 5 ms.
pub fn run_script(
    steps: Vec<(u64, Action)>,
    start_client: impl AsyncFn() -> EngineResult<()> + 'static,
    run_backend: impl AsyncFn() -> EngineResult<()> + 'static,
) -> Result<Vec<(u64, String)>, Box<Violation>> {
    let plan = create_plan(steps);
    let script = Script(box_function(start_client), box_function(run_backend));
    let engine = AsyncAdapter::new(script);
    let outcome = execute_plan(&engine, &plan, Box::new(NullObserver)).outcome;
    let log = LOG.take();
    match outcome {
        Outcome::Fail(violation) => Err(violation),
        // A script rejects all its edits.
        Outcome::HarnessError(error) if error.reason == VacuousExecution => Ok(log),
        outcome => panic!("unexpected outcome {outcome:?}"),
    }
}
