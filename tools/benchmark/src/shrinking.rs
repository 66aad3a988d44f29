//! The size, cost and repeatability of shrunk plans.

use std::collections::BTreeSet;

use rayon::prelude::*;
use syncsim_core::result::Outcome;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::Bug;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};
use syncsim_shrink::ShrinkOutcome;

use crate::Arguments;
use crate::detection::{Sample, run_seeds};
use crate::runner::Runner;
use crate::statistics::compute_percentile;

struct Measurement {
    shrunk: ShrunkFailure,
    /// The CPU time of shrinking, divided by that of the original execution.
    relative_cost: f64,
    cpu_seconds: f64,
    /// It fails the original oracle, passes on the correct engine, and a second search repeats it.
    is_verified: bool,
}

fn measure_shrinking(
    arguments: &Arguments,
    scenario: &Scenario,
    bug: Bug,
    sample: &Sample,
) -> Measurement {
    let mut runner = Runner::start(&[bug], &arguments.enabled_options);
    let (outcome, cpu_seconds) = runner.shrink_seed(scenario, sample.seed);
    let is_repeated = runner.shrink_seed(scenario, sample.seed).0 == outcome;
    let shrunk = match outcome {
        Some(ShrinkOutcome::Shrunk(shrunk)) => *shrunk,
        outcome => panic!("seed {} of {bug} was not shrunk: {outcome:?}", sample.seed),
    };
    let get_oracle = |outcome: &Outcome| match outcome {
        Outcome::Fail(violation) => Some(violation.oracle),
        _ => None,
    };
    let is_verified = is_repeated
        && get_oracle(&runner.execute_plan(&shrunk.plan)) == get_oracle(&sample.outcome)
        && Runner::start_correct_engine(&shrunk.plan).execute_plan(&shrunk.plan) == Outcome::Pass;
    Measurement {
        shrunk,
        relative_cost: cpu_seconds / sample.cpu_seconds,
        cpu_seconds,
        is_verified,
    }
}

fn print_plan(
    bug: Bug,
    Measurement {
        shrunk,
        relative_cost,
        ..
    }: &Measurement,
) {
    let plan = &shrunk.plan;
    let violation = &shrunk.violation;
    let steps: String = plan
        .steps
        .iter()
        .map(|step| format!("\n    {step}"))
        .collect();
    eprintln!(
        "{bug}, seed {}: {} {}, {} steps ({} expanded), {} clients, barrier {}, {} executions, cost {relative_cost:.1}{steps}",
        plan.seed,
        violation.oracle,
        violation.kind,
        plan.steps.len(),
        plan.count_expanded_steps(),
        plan.clients.len(),
        plan.barrier,
        shrunk.execution_count,
    );
}

fn print_row(label: &str, measurements: &[Measurement]) {
    if measurements.is_empty() {
        return println!("| {label} | 0 |{}", " |".repeat(7));
    }
    let get_percentile = |get_value: fn(&Measurement) -> f64, percent| {
        compute_percentile(measurements.iter().map(get_value), percent)
    };
    let [median, p95, max] = [50, 95, 100]
        .map(|percent| get_percentile(|item| item.shrunk.plan.steps.len() as f64, percent));
    let max_expanded = get_percentile(|item| item.shrunk.plan.count_expanded_steps() as f64, 100);
    let [median_cost, p95_cost] =
        [50, 95].map(|percent| get_percentile(|item| item.relative_cost, percent));
    let groups: BTreeSet<_> = measurements
        .iter()
        .map(|item| item.shrunk.get_group_key())
        .collect();
    println!(
        "| {label} | {} | {median} / {p95} / {max} ({max_expanded} expanded) | {median_cost:.1} / {p95_cost:.1} | {:.2} | {} | {} | {} | {} |",
        measurements.len(),
        get_percentile(|item| item.cpu_seconds, 50),
        get_percentile(|item| item.shrunk.execution_count.into(), 50),
        groups.len(),
        measurements
            .iter()
            .filter(|item| item.shrunk.status == ShrinkStatus::Partial)
            .count(),
        measurements.iter().filter(|item| item.is_verified).count(),
    );
}

/// Returns true if every shrunk plan was verified.
pub fn print_shrinking_table(arguments: &Arguments, scenario: &Scenario) -> bool {
    println!(
        "| Bug | Failures | Steps: median / p95 / max | Cost in original executions: median / p95 \
         | Median CPU s | Median candidates | Groups | Partial | Verified |\n|{}",
        " --- |".repeat(9)
    );
    let mut all_measurements = Vec::new();
    for &bug in &arguments.bugs {
        let mut samples = run_seeds(arguments, scenario, &[bug]);
        samples.retain(Sample::is_failure);
        let measurements: Vec<_> = samples
            .par_iter()
            .with_max_len(1)
            .map(|sample| measure_shrinking(arguments, scenario, bug, sample))
            .collect();
        for measurement in measurements
            .iter()
            .filter(|item| arguments.verbose || !item.is_verified)
        {
            print_plan(bug, measurement);
        }
        print_row(&format!("`{bug}`"), &measurements);
        all_measurements.extend(measurements);
    }
    print_row("All", &all_measurements);
    all_measurements.iter().all(|item| item.is_verified)
}
