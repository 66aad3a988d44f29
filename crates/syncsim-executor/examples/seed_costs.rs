//! Prints the cost of each seed that stdin names, for `scripts/benchmark-typescript`. That script also
//! compiles this file in older checkouts, so it uses only their API.
//!
//! `seed_costs BUILD`, with lines of `SEED CPU_TIMEOUT_SECONDS SCENARIO_FILE`. If the variable
//! `SHARES_CODE` is set, the nodes of a JavaScript build share code, without a fallback.

use std::error::Error;

use serde_json::json;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_executor::{Build, Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, ExecutionLimits};

/// The inherent method takes precedence in each checkout that has it.
#[allow(dead_code)]
trait OlderExecutor {
    fn force_shared_code(&mut self, _is_forced: bool) {}
}

impl OlderExecutor for Executor {}

fn main() -> Result<(), Box<dyn Error>> {
    let build_path = std::env::args().nth(1).ok_or("expected BUILD")?;
    let mut executor = Executor::start(&Build::open(build_path.as_ref())?, None)?;
    // As on a worker, until a seed hangs.
    executor.locate_hangs(false);
    executor.force_shared_code(std::env::var_os("SHARES_CODE").is_some());
    for line in std::io::stdin().lines() {
        let line = line?;
        let [seed, timeout_seconds, scenario_path] = *Vec::from_iter(line.splitn(3, ' ')) else {
            return Err(format!("expected a seed, a timeout and a file, but got {line:?}").into());
        };
        let scenario = Scenario::parse(&std::fs::read_to_string(scenario_path)?)?;
        let limits = ExecutionLimits {
            cpu_timeout_millis: timeout_seconds.parse::<u64>()? * 1000,
            memory_limit_bytes: 8 << 30,
            ..ExecutionLimits::default()
        };
        let source = PlanSource::Seed(&scenario, Seed(seed.parse()?));
        let cost = match executor.execute(source, limits)? {
            Attempt::Completed(report) => json!({
                "cpu_seconds": report.cpu_micros as f64 / 1e6,
                "peak_mebibytes": report.peak_memory_bytes >> 20,
                "event_count": report.result.event_count,
                "has_passed": report.result.outcome == Outcome::Pass,
                "trace_hash": report.result.trace_hash.to_string(),
            }),
            Attempt::Failed(attempt) => json!({"error": attempt.message}),
        };
        println!("{cost}");
    }
    Ok(())
}
