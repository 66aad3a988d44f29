//! Measures how much of an execution is spent outside yrs: in the plan generator, the simulator,
//! the model and the relay. The arguments are a scenario file and a seed count.

#[path = "../src/replica.rs"]
mod replica;

use std::cell::Cell;
use std::error::Error;
use std::time::{Duration, Instant};

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::{Engine, EngineResult, ItemId, Seed};
use syncsim_core::simulator::Execution;
use syncsim_core::stage::Stage;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_relay::{RelayEngine, Replica, ReplicaId};

thread_local!(static LIBRARY_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) });

fn measure_call<T>(function: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = function();
    LIBRARY_TIME.set(LIBRARY_TIME.get() + start.elapsed());
    result
}

/// The time to drop a replica counts as the harness's.
struct TimedReplica(replica::YrsReplica);

impl Replica for TimedReplica {
    type Model = NotebookModel;

    fn create(id: ReplicaId) -> EngineResult<Self> {
        measure_call(|| Replica::create(id)).map(Self)
    }

    fn apply_edit(&mut self, edit: &NoteEdit) -> EngineResult<Vec<u8>> {
        measure_call(|| self.0.apply_edit(edit))
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        measure_call(|| self.0.apply_update(update))
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        measure_call(|| self.0.list_items())
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<Note>> {
        measure_call(|| self.0.read_item(item))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        measure_call(|| self.0.save_snapshot())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, seed_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected the arguments SCENARIO_FILE SEED_COUNT".into());
    };
    let scenario = Scenario::parse(&std::fs::read_to_string(path)?)?;
    let engine = RelayEngine::<TimedReplica>::configure(&Default::default())
        .map_err(|error| error.to_string())?;
    let start = Instant::now();
    let mut event_count = 0;
    for seed in 0..seed_count.parse()? {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed))?;
        let mut execution = Execution::new(&engine, &plan, Box::new(NullObserver));
        event_count += execution.run_through(Stage::LAST).event_count;
        // A runner does not drop the engine's processes either.
        std::mem::forget(execution);
    }
    let total_time = start.elapsed();
    let share = 1.0 - LIBRARY_TIME.get().as_secs_f64() / total_time.as_secs_f64();
    println!(
        "{event_count} events in {total_time:.2?}, {:.1}% outside yrs",
        100.0 * share
    );
    Ok(())
}
