//! The cost of generating a plan, which is part of every execution.

use std::time::Instant;

use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use crate::Arguments;
use crate::statistics::compute_percentile;

/// Returns true if every seed has a plan.
pub fn print_generation_time(arguments: &Arguments, scenario: &Scenario) -> bool {
    let contract = Contract::default();
    let first_seed = u64::from(arguments.first_seed);
    let measure_seed = |seed| {
        let start = Instant::now();
        let plan = generate_plan(scenario, &contract, Seed(seed)).ok()?;
        let micros = start.elapsed().as_secs_f64() * 1e6;
        Some((
            micros,
            plan.steps.len() as f64,
            plan.count_expanded_steps() as f64,
        ))
    };
    let seeds = first_seed..first_seed + u64::from(arguments.seed_count);
    let Some(samples) = seeds.map(measure_seed).collect::<Option<Vec<_>>>() else {
        return false;
    };
    println!(
        "median: {:.0} us a plan, {} steps ({} expanded)",
        compute_percentile(samples.iter().map(|sample| sample.0), 50),
        compute_percentile(samples.iter().map(|sample| sample.1), 50),
        compute_percentile(samples.iter().map(|sample| sample.2), 50),
    );
    true
}
