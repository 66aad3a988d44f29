//! Measures the models alone on the edits of `scenarios/full_scale.toml`, and on 10 times as many: the
//! notebook model, and a schema whose items have only a list. Every author sees every earlier edit, so
//! bodies and lists are as long as they can be.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};

use syncsim_core::contract::Contract;
use syncsim_core::engine::EngineResult;
use syncsim_core::id::{EditId, ItemId, NotebookId, Seed};
use syncsim_core::ledger::{EditRecord, Ledger, Requirement};
use syncsim_core::model::notebook::NotebookModel;
use syncsim_core::model::schema::{Collection, ElementType, Field, FieldType, Schema, SchemaModel};
use syncsim_core::model::{Model, StateReader};
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
use syncsim_core::result::Coverage;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

const SEED_COUNT: u32 = 10;

/// A notebook that measures its reads, which are the engine's cost.
struct Notebook<I> {
    items: BTreeMap<ItemId, I>,
    read_time: Duration,
}

fn measure<T>(total: &mut Duration, function: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = function();
    *total += start.elapsed();
    result
}

impl<M: Model> StateReader<M> for Notebook<M::Item> {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        Ok(measure(&mut self.read_time, || {
            self.items.keys().copied().collect()
        }))
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<M::Item>> {
        Ok(measure(&mut self.read_time, || {
            self.items.get(&item).cloned()
        }))
    }
}

fn create_record(step: &Step, intent: &EditIntent) -> EditRecord {
    EditRecord {
        process: Default::default(),
        id: EditId(step.id.0),
        client: intent.client,
        notebook: intent.notebook,
        time: step.at,
        wall_clock_micros: step.at.0,
        start_count: 1,
        disk_replacement_count: 0,
        acknowledged_local_at: None,
        acknowledged_backend_at: None,
        is_queued: false,
        waiting_wall_clock_micros: None,
        rejected_at: None,
        requirement: Requirement::Required,
        excuse: None,
        replica_generation: 0,
    }
}

type ApplyEdit<M> = fn(&<M as Model>::Edit, &mut BTreeMap<ItemId, <M as Model>::Item>);

/// Returns the time to prepare all edits, and the time to check the result.
fn measure_plan<M: Model>(
    plan: &Plan,
    contract: &Contract,
    apply_edit: ApplyEdit<M>,
) -> (Duration, Duration) {
    let mut prepare_time = Duration::ZERO;
    let mut check_time = Duration::ZERO;
    let mut model = measure(&mut prepare_time, || M::new(plan, contract));
    let mut notebooks: BTreeMap<NotebookId, Notebook<M::Item>> = BTreeMap::new();
    let mut ledger = Ledger::default();
    let mut coverage = Coverage::default();
    for step in &plan.steps {
        let Action::Edit(intent) = &step.action else {
            continue;
        };
        let notebook = notebooks
            .entry(intent.notebook)
            .or_insert_with(|| Notebook {
                items: BTreeMap::new(),
                read_time: Duration::ZERO,
            });
        let edit = measure(&mut prepare_time, || {
            model.prepare_edit(EditId(step.id.0), intent, notebook)
        });
        let edit = edit
            .expect("reads succeed")
            .expect("every intent is possible");
        apply_edit(&edit, &mut notebook.items);
        ledger.insert_record(create_record(step, intent));
    }
    for (&id, notebook) in &notebooks {
        prepare_time -= notebook.read_time;
        let result = measure(&mut check_time, || {
            model.check_durability(id, &notebook.items, &ledger, &mut coverage)?;
            model.check_state(id, &notebook.items, &ledger)
        });
        result.expect("a sequential history is correct");
    }
    (prepare_time, check_time)
}

fn measure_model<M: Model>(
    contract: &Contract,
    apply_edit: ApplyEdit<M>,
) -> Result<(), Box<dyn Error>> {
    for edit_count in [5_000, 50_000] {
        let text = include_str!("../../../scenarios/full_scale.toml")
            .replace("edit_count = 5000", &format!("edit_count = {edit_count}"));
        let scenario = Scenario::parse(&text)?;
        let mut prepare_time = Duration::ZERO;
        let mut check_time = Duration::ZERO;
        for seed in 0..SEED_COUNT {
            let plan = generate_plan(&scenario, contract, Seed(seed.into()))?;
            let (prepare, check) = measure_plan::<M>(&plan, contract, apply_edit);
            prepare_time += prepare / SEED_COUNT;
            check_time += check / SEED_COUNT;
        }
        println!(
            "{}, {edit_count} edits: {prepare_time:.1?} to prepare, {check_time:.1?} to check",
            M::NAME
        );
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    measure_model::<NotebookModel>(&Contract::default(), |edit, notes| {
        let id = edit.get_note_id();
        let note = edit.apply_to(notes.remove(&id));
        notes.extend(note.map(|note| (id, note)));
    })?;
    let list = Field::new("steps", FieldType::List(ElementType::Register));
    let contract = Contract::from_schema(Schema::new([Collection::new("task", [list])])?);
    measure_model::<SchemaModel>(&contract, |edit, items| {
        let item = edit.apply_to(items.remove(&edit.item));
        items.extend(item.map(|item| (edit.item, item)));
    })
}
