//! Two tabs update one row before either shows the other's update, under a policy that keeps whole
//! versions. The engine applies one update on top of the other, which gives a version that no
//! author read.

use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::*;
use syncsim_core::id::StepId;
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::{EditIntent, ProcessPlan, Step, Topology};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_correct_engines::CorrectEngine;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

const SCENARIO: &str = "version = 1\nclient_count = 1\nedit_count = 3\nduration = \"10m\"\n[[notebooks]]\nnotebook_count = 1";

type InnerEngine = CorrectEngine<RowModel>;

/// Turns the row that has the updates of both tabs into the one that all clients show.
type Merge = fn(&mut Row);

struct MergingEngine(InnerEngine, Merge);

struct MergingClient {
    client: <InnerEngine as Engine>::Client,
    merge: Merge,
}

/// Step 1 creates the row, and every value ends with the number of its step.
fn is_updated(value: &str) -> bool {
    !value.ends_with("-1")
}

impl Engine for MergingEngine {
    type Model = RowModel;
    type Client = MergingClient;
    type Backend = <InnerEngine as Engine>::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(InnerEngine::configure(options)?, |_| {}))
    }

    fn get_contract(&self) -> Contract {
        self.0.get_contract()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<MergingClient> {
        Ok(MergingClient {
            client: self.0.start_client(context, config)?,
            merge: self.1,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        self.0.start_backend(context, config)
    }
}

impl Node for MergingClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.client.handle_event(context, event)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.client.handle_device_event(context, event)
    }
}

impl Client<RowModel> for MergingClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &RowEdit,
    ) -> EngineResult<()> {
        Client::<RowModel>::apply_edit(&mut self.client, context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Client::<RowModel>::list_items(&mut self.client, context, notebook)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: ItemId,
    ) -> EngineResult<Option<Row>> {
        let mut row = Client::<RowModel>::read_item(&mut self.client, context, notebook, id)?;
        if let Some(row) = &mut row {
            match row
                .columns
                .values()
                .filter(|value| is_updated(value))
                .count()
            {
                2 => (self.merge)(row),
                // The views are not refreshed between the two updates.
                _ => {
                    (row.columns.iter_mut()).for_each(|(name, value)| *value = format!("{name}-1"))
                }
            }
        }
        Ok(row)
    }
}

fn execute_conflict(merge: Merge) -> Outcome {
    let options = EngineOptions::from([("design".into(), "last_writer_wins_rows".into())]);
    let engine = MergingEngine(InnerEngine::configure(&options).unwrap(), merge);
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let mut plan = generate_plan(&scenario, &engine.get_contract(), Seed(0)).unwrap();
    let client = ClientId(0);
    let create_step = |(id, millis, kind, process)| Step {
        id: StepId(id),
        at: VirtualDuration::from_millis(millis).into(),
        action: EditIntent {
            client,
            notebook: NotebookId(0),
            kind,
            target: Some(ItemId(1)),
            selector: id,
            size_bytes: 1,
            non_ascii: false,
        }
        .into(),
        process,
    };
    let steps = [
        (1, 1_000, EditKind::InsertRow, None),
        (2, 60_000, EditKind::UpdateRow, None),
        (3, 60_050, EditKind::UpdateRow, Some(ProcessIndex(2))),
    ];
    plan.steps = steps.map(create_step).into();
    let topology = plan.topology.insert(Topology::create_default([client]));
    topology.processes.push(ProcessPlan {
        device: DeviceIndex(1),
        name: "tab-2".into(),
        starts_closed: false,
    });
    execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
}

#[test]
fn version_with_the_updates_of_both_tabs_passes() {
    assert_eq!(execute_conflict(|_| {}), Outcome::Pass);
}

#[test]
fn conflict_between_tabs_that_blanks_or_corrupts_columns_fails() {
    let merges: [Merge; 2] = [
        |row| row.columns.retain(|_, value| is_updated(value)),
        |row| row.columns.values_mut().for_each(|value| value.push('?')),
    ];
    for merge in merges {
        let Outcome::Fail(violation) = execute_conflict(merge) else {
            panic!("the defective merge has no violation");
        };
        assert_eq!(
            (violation.oracle, &*violation.kind),
            (Oracle::Model, "unknown_value")
        );
    }
}
