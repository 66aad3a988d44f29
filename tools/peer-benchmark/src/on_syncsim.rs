//! The relay workload on syncsim's simulator, with the trace hash, settlement and oracles on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::distribution::Distribution;
use syncsim_core::engine::*;
use syncsim_core::id::{ClientId, EditId, ItemId, NodeId, NotebookId, Seed, StepId};
use syncsim_core::ledger::Ledger;
use syncsim_core::model::{Difference, Model, NotebookState, StateReader};
use syncsim_core::plan::*;
use syncsim_core::result::{Coverage, Outcome, Violation};
use syncsim_core::simulator::execute_plan;
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::NullObserver;

use crate::{MARGIN, MAX_LATENCY, MIN_LATENCY, PAYLOAD, Workload};

/// Each client's state is one item: the number of messages that it has received.
struct CountModel;

impl Model for CountModel {
    const NAME: &'static str = "count";
    type Edit = ();
    type Item = u64;

    fn new(_: &Plan, _: &Contract) -> Self {
        Self
    }

    fn prepare_edit(
        &mut self,
        _: EditId,
        _: &EditIntent,
        _: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<()>> {
        Ok(Some(()))
    }

    fn check_durability(
        &mut self,
        _: NotebookId,
        _: &NotebookState<Self>,
        _: &Ledger,
        _: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        Ok(())
    }

    fn check_state(
        &mut self,
        _: NotebookId,
        _: &NotebookState<Self>,
        _: &Ledger,
    ) -> Result<(), Box<Violation>> {
        Ok(())
    }

    fn describe_difference(&self, _: ItemId, _: Option<&u64>, _: Option<&u64>) -> Difference {
        Difference::default()
    }
}

#[derive(Default)]
struct RelayEngine {
    delivery_count: Rc<Cell<u64>>,
}

#[derive(Default)]
struct RelayNode {
    delivery_count: Rc<Cell<u64>>,
    received_count: u64,
    connections: Vec<ConnectionId>,
}

impl Engine for RelayEngine {
    type Model = CountModel;
    type Client = RelayNode;
    type Backend = RelayNode;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self::default())
    }

    fn get_contract(&self) -> Contract {
        Contract {
            acknowledgement_levels: BTreeSet::new(),
            survived_faults: BTreeSet::new(),
            ..Contract::default()
        }
    }

    fn start_client(&self, context: &mut Context<'_>, _: &ClientConfig) -> EngineResult<RelayNode> {
        context.connect(NodeId::Backend);
        Ok(RelayNode {
            delivery_count: self.delivery_count.clone(),
            ..RelayNode::default()
        })
    }

    fn start_backend(&self, _: &mut Context<'_>, _: &BackendConfig) -> EngineResult<RelayNode> {
        Ok(RelayNode {
            delivery_count: self.delivery_count.clone(),
            ..RelayNode::default()
        })
    }
}

impl Node for RelayNode {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened { connection, .. } => self.connections.push(connection),
            Event::Message { peer, payload, .. } => {
                self.received_count += 1;
                self.delivery_count.set(self.delivery_count.get() + 1);
                if peer != NodeId::Backend {
                    self.connections
                        .iter()
                        .for_each(|&connection| context.send(connection, payload));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Client<CountModel> for RelayNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
        _: EditId,
        (): &(),
    ) -> EngineResult<()> {
        context.send(self.connections[0], &PAYLOAD);
        Ok(())
    }

    fn list_items(&mut self, _: &mut Context<'_>, _: NotebookId) -> EngineResult<Vec<ItemId>> {
        Ok(vec![ItemId(0)])
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        _: NotebookId,
        _: ItemId,
    ) -> EngineResult<Option<u64>> {
        Ok(Some(self.received_count))
    }
}

fn create_plan(workload: Workload, seed: u64) -> Plan {
    let to_time = |duration| VirtualTime::from(VirtualDuration::from(duration));
    let condition = NetworkCondition::Latency(Distribution::Uniform(
        MIN_LATENCY.into(),
        MAX_LATENCY.into(),
    ));
    let action = Action::Network(action::Network {
        from: None,
        to: None,
        duration: None,
        condition,
    });
    let mut steps = vec![Step {
        id: StepId(workload.edit_count),
        at: VirtualTime(0),
        action,
        process: None,
    }];
    steps.extend((0..workload.edit_count).map(|edit| Step {
        id: StepId(edit),
        at: to_time(workload.get_edit_time(edit)),
        action: Action::Edit(EditIntent {
            client: ClientId(edit % workload.client_count),
            notebook: NotebookId(0),
            kind: EditKind::InsertText,
            target: None,
            selector: 0,
            size_bytes: PAYLOAD.len() as u32,
            non_ascii: false,
        }),
        process: None,
    }));
    Plan {
        version: PLAN_VERSION,
        seed: Seed(seed),
        clients: (0..workload.client_count)
            .map(|id| ClientPlan {
                id: ClientId(id),
                notebooks: vec![NotebookId(0)],
            })
            .collect(),
        steps,
        barrier: to_time(workload.get_end_time()),
        settlement: SettlementPlan {
            timeout: MARGIN.into(),
            quiescence_period: MARGIN.into(),
        },
        event_limit: 100_000_000,
        topology: None,
    }
}

pub fn count_deliveries(workload: Workload, seed: u64) -> u64 {
    let engine = RelayEngine::default();
    let result = execute_plan(
        &engine,
        &create_plan(workload, seed),
        Box::new(NullObserver),
    );
    assert_eq!(result.outcome, Outcome::Pass);
    engine.delivery_count.get()
}
