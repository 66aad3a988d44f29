//! Prints the size and the CPU time of each seed, as the farm simulation's recorded costs have them.
//!
//! `seed_costs BUILD SCENARIO_FILE SEED_COUNT JOB_COUNT`

use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering};

use syncsim_core::id::Seed;
use syncsim_executor::{Build, Executor, PlanSource};
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, ExecutionLimits};

type ThreadError = Box<dyn Error + Send + Sync>;

fn main() -> Result<(), ThreadError> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [build_path, scenario_path, seed_count, job_count] = arguments.as_slice() else {
        return Err("expected BUILD SCENARIO_FILE SEED_COUNT JOB_COUNT".into());
    };
    let build = Build::open(build_path.as_ref())?;
    let scenario = Scenario::parse(&std::fs::read_to_string(scenario_path)?)?;
    let seed_count: u64 = seed_count.parse()?;
    let job_count: usize = job_count.parse()?;
    let next_seed = AtomicU64::new(0);
    let run_job = || -> Result<(), ThreadError> {
        let mut executor = Executor::start(&build, None)?;
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|&seed| seed < seed_count).map(Seed) {
            let source = PlanSource::Seed(&scenario, seed);
            let report = match executor.execute(source, ExecutionLimits::default())? {
                Attempt::Completed(report) => report,
                Attempt::Failed(attempt) => return Err(attempt.message.into()),
            };
            let size = estimate_plan_size(&scenario, seed);
            println!(
                "{seed},{},{},{},{},{}",
                size.client_count,
                size.edit_count,
                size.delivery_count,
                size.device_time.0 / 1_000_000,
                report.cpu_micros / 1_000
            );
        }
        Ok(())
    };
    println!("seed,client_count,edit_count,delivery_count,device_seconds,cpu_millis");
    std::thread::scope(|scope| {
        let jobs = Vec::from_iter((0..job_count).map(|_| scope.spawn(run_job)));
        (jobs.into_iter()).try_for_each(|job| job.join().expect("a job does not panic"))
    })
}
