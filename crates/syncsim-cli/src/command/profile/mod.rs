//! `syncsim profile`.

mod report;
mod text;

use std::sync::Mutex;
use std::time::Duration;

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_executor::{FunctionResolver, PlanSource, list_profiled_hosts};
use syncsim_runner::ExecutionLimits;
use syncsim_task::start_executor;

use self::report::ProfileSums;
use self::text::format_report;
use crate::arguments::ProfileArguments;
use crate::campaign::Watchdog;
use crate::confinement::warn_if_unconfined;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::terminal::print_result;

pub fn run_profile(arguments: &ProfileArguments) -> CliResult<ExitStatus> {
    let consequence = "there is no profile";
    let _watchdog = Watchdog::start(arguments.timeout, Duration::ZERO, consequence)?;
    let (first_seed, seed_count) = (arguments.first_seed, arguments.seed_count);
    let last_seed = first_seed.0.checked_add(seed_count - 1).ok_or_else(|| {
        CliError::InvalidInput(format!(
            "--first-seed {first_seed} with --seed-count {seed_count} exceeds the highest seed"
        ))
    })?;
    arguments.jobs.start_thread_pool()?;
    let scenario = arguments.scenario.load_scenario()?;
    let build = arguments.engine.load_build()?;
    if !build.is_wasm() {
        warn_if_unconfined();
    }
    let limits = arguments.engine.override_limits(ExecutionLimits::default());
    let containment_level = arguments.engine.containment.map(Into::into);

    let seeds = Mutex::new(first_seed.0..=last_seed);
    let take_seed = || seeds.lock().expect("no holder panics").next().map(Seed);
    let sums = Mutex::new(ProfileSums::default());
    // Each job keeps its runner and its symbol tables for all of its seeds.
    let profile_seeds = || -> CliResult<()> {
        let mut executor = start_executor(&build, containment_level)?;
        executor.check_profile_support()?;
        let plan = executor.generate_plan(&scenario, first_seed)?;
        executor.warm_up_servers(plan, limits)?;
        let mut resolver = FunctionResolver::new(&build)?;
        while let Some(seed) = take_seed() {
            let source = PlanSource::Seed(&scenario, seed);
            let result = executor.profile_plan(source, limits, &mut resolver)?;
            let mut sums = sums.lock().expect("no holder panics");
            sums.add_seed(seed, result);
        }
        Ok(())
    };
    let run_job = |_| {
        // After an error there is no report, so the other jobs begin no further seed.
        profile_seeds().inspect_err(|_| _ = seeds.lock().expect("no holder panics").nth(usize::MAX))
    };
    let job_count = seed_count.min(arguments.jobs.get_count() as u64);
    (0..job_count).into_par_iter().try_for_each(run_job)?;

    let sums = sums.into_inner().expect("no holder panics");
    let report = sums.into_report(&list_profiled_hosts(&build));
    print_result(arguments.json, &report, || format_report(&report))?;
    Ok(if report.errors.is_empty() {
        ExitStatus::Success
    } else {
        ExitStatus::HarnessError
    })
}
