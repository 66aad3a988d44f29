//! Measures the cost of executions on one executor, without a farm.
//!
//! `execution_cost BUILD SCENARIO_FILE SEED_COUNT [containment=LEVEL] [KEY=VALUE]...`

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use syncsim_core::engine::EngineOptions;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_executor::{Build, Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, ExecutionLimits};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [build_path, scenario_path, seed_count, options @ ..] = arguments.as_slice() else {
        return Err("expected BUILD SCENARIO_FILE SEED_COUNT [KEY=VALUE]...".into());
    };
    let mut options: EngineOptions = (options.iter().filter_map(|option| option.split_once('=')))
        .map(|(key, value)| (key.into(), value.into()))
        .collect();
    let level = options
        .remove("containment")
        .map(|level| serde_json::from_value(level.into()));
    let scenario = Scenario::parse(&std::fs::read_to_string(scenario_path)?)?;
    let seed_count: u64 = seed_count.parse()?;

    let start = Instant::now();
    let build = Build::open(build_path.as_ref())?.replace_options(&options)?;
    let mut executor = Executor::start(&build, level.transpose()?)?;
    // As on a worker, until a seed hangs.
    executor.locate_hangs(false);
    let level = executor.get_description().containment_level;
    println!("start: {:.1?} at the level {level}", start.elapsed());

    let start = Instant::now();
    let mut cpu_micros = 0;
    let mut peak_memory_bytes = 0;
    let mut event_count = 0;
    let mut hash = 0;
    let mut outcome_counts = BTreeMap::<String, u64>::new();
    for seed in (0..seed_count).map(Seed) {
        let source = PlanSource::Seed(&scenario, seed);
        let report = match executor.execute(source, ExecutionLimits::default())? {
            Attempt::Completed(report) => report,
            Attempt::Failed(attempt) => return Err(attempt.message.into()),
        };
        cpu_micros += report.cpu_micros;
        peak_memory_bytes = report.peak_memory_bytes.max(peak_memory_bytes);
        event_count += report.result.event_count;
        hash ^= report.result.trace_hash.0;
        let outcome = match report.result.outcome {
            Outcome::Pass => "pass".into(),
            Outcome::Fail(violation) => format!("{}: {}", violation.oracle, violation.kind),
            Outcome::HarnessError(error) => error.reason.to_string(),
        };
        *outcome_counts.entry(outcome).or_default() += 1;
    }
    println!("outcomes: {outcome_counts:?}; trace hashes: {hash:032x}");
    println!(
        "each execution: {} events, {} us wall, {} us CPU; peak memory: {} KiB",
        event_count / seed_count,
        start.elapsed().as_micros() / u128::from(seed_count),
        cpu_micros / seed_count,
        peak_memory_bytes >> 10
    );
    Ok(())
}
