//! Measures the notebook model alone on the edits of `scenarios/full_scale.toml`, and on 10 times as
//! many. Every author sees every earlier edit, so bodies are as long as they can be.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};

use syncsim_core::contract::Contract;
use syncsim_core::engine::EngineResult;
use syncsim_core::id::{EditId, ItemId, NotebookId, Seed};
use syncsim_core::ledger::{EditRecord, Ledger, Requirement};
use syncsim_core::model::notebook::{Note, NotebookModel};
use syncsim_core::model::{Model, StateReader};
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
use syncsim_core::result::Coverage;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

const SEED_COUNT: u32 = 10;

/// A notebook that measures its reads, which are the engine's cost.
#[derive(Default)]
struct Notebook {
    notes: BTreeMap<ItemId, Note>,
    read_time: Duration,
}

fn measure<T>(total: &mut Duration, function: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = function();
    *total += start.elapsed();
    result
}

impl StateReader<NotebookModel> for Notebook {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        Ok(measure(&mut self.read_time, || {
            self.notes.keys().copied().collect()
        }))
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<Note>> {
        Ok(measure(&mut self.read_time, || {
            self.notes.get(&item).cloned()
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

/// Returns the time to prepare all edits, the time to check the result, and the longest body.
fn measure_plan(plan: &Plan) -> (Duration, Duration, usize) {
    let mut prepare_time = Duration::ZERO;
    let mut check_time = Duration::ZERO;
    let mut model = measure(&mut prepare_time, || {
        NotebookModel::new(plan, &Contract::default())
    });
    let mut notebooks: BTreeMap<NotebookId, Notebook> = BTreeMap::new();
    let mut ledger = Ledger::default();
    let mut coverage = Coverage::default();
    for step in &plan.steps {
        let Action::Edit(intent) = &step.action else {
            continue;
        };
        let notebook = notebooks.entry(intent.notebook).or_default();
        let edit = measure(&mut prepare_time, || {
            model.prepare_edit(EditId(step.id.0), intent, notebook)
        });
        let edit = edit
            .expect("reads succeed")
            .expect("every intent is possible");
        let id = edit.get_note_id();
        let note = edit.apply_to(notebook.notes.remove(&id));
        notebook.notes.extend(note.map(|note| (id, note)));
        ledger.insert_record(create_record(step, intent));
    }
    for (&id, notebook) in &notebooks {
        prepare_time -= notebook.read_time;
        let result = measure(&mut check_time, || {
            model.check_durability(id, &notebook.notes, &ledger, &mut coverage)?;
            model.check_state(id, &notebook.notes, &ledger)
        });
        result.expect("a sequential history is correct");
    }
    let notes = notebooks
        .values()
        .flat_map(|notebook| notebook.notes.values());
    let max_body_bytes = notes.map(|note| note.body.len()).max().unwrap_or(0);
    (prepare_time, check_time, max_body_bytes)
}

fn main() -> Result<(), Box<dyn Error>> {
    for edit_count in [5_000, 50_000] {
        let text = include_str!("../../../scenarios/full_scale.toml")
            .replace("edit_count = 5000", &format!("edit_count = {edit_count}"));
        let scenario = Scenario::parse(&text)?;
        let mut prepare_time = Duration::ZERO;
        let mut check_time = Duration::ZERO;
        let mut max_body_bytes = 0;
        for seed in 0..SEED_COUNT {
            let plan = generate_plan(&scenario, &Contract::default(), Seed(seed.into()))?;
            let (prepare, check, body_bytes) = measure_plan(&plan);
            prepare_time += prepare / SEED_COUNT;
            check_time += check / SEED_COUNT;
            max_body_bytes = body_bytes.max(max_body_bytes);
        }
        println!(
            "{edit_count} edits: {prepare_time:.1?} to prepare, {check_time:.1?} to check, \
             longest body {max_body_bytes} bytes"
        );
    }
    Ok(())
}
