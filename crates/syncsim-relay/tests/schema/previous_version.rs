//! A previous version whose schema lacks some fields and a collection.

use syncsim::model::schema::{Change, Edit, Item, SchemaModel, Value};
use syncsim::{
    BackendConfig, Client, ClientConfig, Context, Contract, EditId, Engine, EngineOptions,
    EngineResult, Event, FaultKind, ItemId, Node, NotebookId, PreviousVersion, Seed,
};
use syncsim_core::result::Outcome;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_relay::RelayEngine;

use crate::replica::Document;

/// Fields of the collection `card`, one of each type.
const ADDED_FIELDS: [&str; 6] = [
    "status",
    "labels",
    "likes",
    "description",
    "checklist",
    "board",
];
const ADDED_COLLECTION: &str = "folder";
const SEED_COUNT: u64 = 300;

type InnerEngine = RelayEngine<Document>;

/// Its previous version stores what it does not know, and does not show it.
struct VersionedEngine(InnerEngine);

struct VersionedClient {
    client: <InnerEngine as Engine>::Client,
    is_previous: bool,
}

impl Engine for VersionedEngine {
    type Model = SchemaModel;
    type Client = VersionedClient;
    type Backend = <InnerEngine as Engine>::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        InnerEngine::configure(options).map(Self)
    }

    fn get_contract(&self) -> Contract {
        let mut contract = self.0.get_contract();
        contract.survived_faults.insert(FaultKind::Upgrade);
        contract.previous_versions.push(PreviousVersion {
            missing_fields: ADDED_FIELDS.map(|field| format!("card.{field}")).into(),
            missing_edit_kinds: [format!("create({ADDED_COLLECTION})")].into(),
            ..PreviousVersion::default()
        });
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<VersionedClient> {
        Ok(VersionedClient {
            is_previous: context.get_version_age() > 0,
            client: self.0.start_client(context, config)?,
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

impl Node for VersionedClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.client.handle_event(context, event)
    }
}

impl Client<SchemaModel> for VersionedClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &Edit,
    ) -> EngineResult<()> {
        let is_added = |field: &String| ADDED_FIELDS.contains(&field.as_str());
        let is_new = edit.collection == ADDED_COLLECTION
            || is_added(&edit.field)
            || matches!(&edit.change, Change::Create { values } if values.keys().any(is_added));
        context.assert_always("the edit is known", !(is_new && self.is_previous));
        self.client.apply_edit(context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let mut ids = Vec::new();
        for id in self.client.list_items(context, notebook)? {
            ids.extend(self.read_item(context, notebook, id)?.map(|_| id));
        }
        Ok(ids)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: ItemId,
    ) -> EngineResult<Option<Item>> {
        let mut item = self.client.read_item(context, notebook, id)?;
        if self.is_previous {
            item.take_if(|item| item.get_collection() == ADDED_COLLECTION);
            for field in ADDED_FIELDS {
                item.iter_mut()
                    .for_each(|item| item.set_field(field, Value::Null));
            }
        }
        Ok(item)
    }
}

#[test]
fn a_version_that_lacks_fields_and_a_collection_passes() {
    let engine = VersionedEngine::configure(&EngineOptions::new()).unwrap();
    let contract = engine.get_contract();
    assert_eq!(contract.check_deployment(), Ok(()));
    let scenario = Scenario::get_preset("quick").unwrap();
    let mut upgrade_count = 0;
    for seed in 0..SEED_COUNT {
        let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
        let plan = crate::limit_edit_sizes(plan);
        let result = execute_plan(&engine, &plan, Box::new(NullObserver));
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        upgrade_count += result.coverage.fault_counts.get("upgrade").unwrap_or(&0);
    }
    assert!(upgrade_count > 100, "{upgrade_count}");
}
