//! The invariants of an async engine, over what its nodes pass to `expose_state`.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use syncsim::invariant::{Invariant, SystemState, json};
use syncsim::model::rows::RowModel;
use syncsim::runtime::{AsyncAdapter, AsyncEngine, expose_state};
use syncsim::{BackendConfig, ClientConfig, Contract, EngineOptions};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;

use super::script::{EmptyClient, create_plan};
use super::*;

/// Its backend exposes 0, and 1 from 5 s on. Its client exposes a state only in its first start.
#[derive(Default)]
struct ExposingEngine {
    has_started_client: Cell<bool>,
    observed_states: Rc<RefCell<Vec<String>>>,
}

impl AsyncEngine for ExposingEngine {
    type Model = RowModel;
    type Client = EmptyClient;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self::default())
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::ROW_KINDS.into(),
            ..Contract::default()
        }
    }

    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        let check = |system: &SystemState| {
            let clients = Vec::from_iter(system.clients.iter().map(|client| &client.state));
            let states = json!([system.backend, clients]).to_string();
            self.observed_states.borrow_mut().push(states);
            system.is_settled.then(|| "the system has settled".into())
        };
        vec![Invariant::new("never_settles", check)]
    }

    async fn start_client(&self, _: ClientConfig) -> EngineResult<EmptyClient> {
        if !self.has_started_client.replace(true) {
            expose_state(|| Ok(json!("first")));
        }
        Ok(EmptyClient)
    }

    async fn run_backend(&self, _: BackendConfig) -> EngineResult<()> {
        let value = Rc::new(Cell::new(0));
        let exposed_value = value.clone();
        expose_state(move || Ok(json!(exposed_value.get())));
        sleep(5 * SECOND).await;
        value.set(1);
        Ok(())
    }
}

#[test]
fn invariant_sees_the_current_exposed_state_of_each_running_node() {
    let engine = ExposingEngine::default();
    let observed_states = engine.observed_states.clone();
    let offline = action::Offline {
        client: ClientId(0),
        duration: SECOND.into(),
        silent: false,
    };
    let plan = create_plan(vec![
        (1_000, offline.into()),
        (10_000, create_crash(CLIENT)),
    ]);
    let result = execute_plan(&AsyncAdapter::new(engine), &plan, Box::new(NullObserver));
    let Outcome::Fail(violation) = result.outcome else {
        panic!("unexpected outcome {:?}", result.outcome);
    };
    assert_eq!(
        (violation.oracle, &*violation.kind),
        (Oracle::Model, "never_settles")
    );
    let mut states = observed_states.take();
    states.dedup();
    assert_eq!(states, [r#"[0,["first"]]"#, "[1,[]]", "[1,[null]]"]);
}
