//! Measures how quickly syncsim finds and shrinks the reference engine's bugs.

mod detection;
mod generation;
mod problems;
mod runner;
mod shrinking;
mod statistics;

use std::error::Error;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use syncsim_generator::scenario::Scenario;
use syncsim_reference::Bug;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    benchmark: Benchmark,
    /// A preset or a scenario file.
    #[arg(long, default_value = "release")]
    scenario: String,
    /// The bugs to measure. The default is all.
    #[arg(long, value_delimiter = ',')]
    bugs: Vec<Bug>,
    /// Engine options to set to `true`, such as `subscriptions,clones,bandwidth`.
    #[arg(long, value_delimiter = ',')]
    enabled_options: Vec<String>,
    #[arg(long, default_value_t = 0)]
    first_seed: u32,
    /// The most seeds to run for each bug and variant.
    #[arg(long, default_value_t = 2_000)]
    seed_count: u32,
    /// The search for a bug ends at this many failures.
    #[arg(long, default_value_t = 20)]
    failure_count: usize,
    #[arg(long, default_value_t = 8)]
    jobs: usize,
    /// Also prints every shrunk plan, or the totals of each cell of a detection table.
    #[arg(long)]
    verbose: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Benchmark {
    /// Failure rate and core-seconds to first detection.
    Detection,
    /// The same with and without swarm variation and aimed faults.
    Ablation,
    /// Size, cost and repeatability of shrunk plans.
    Shrinking,
    /// The time that generating one plan takes.
    Generation,
    /// The correct engine, which must pass every seed.
    FalseAlarms,
    /// Fits the clustering of problems to half of the bugs, and evaluates it on the others.
    Problems,
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let mut arguments = Arguments::parse();
    if arguments.bugs.is_empty() {
        arguments.bugs = Bug::ALL.to_vec();
        // No other preset finds these, and each would use up the search for its failures.
        arguments
            .bugs
            .retain(|bug| !bug.needs_bulk_steps() || arguments.scenario == "bulk");
    }
    let scenario = match Scenario::get_preset(&arguments.scenario) {
        Some(scenario) => scenario,
        None => Scenario::parse(&std::fs::read_to_string(&arguments.scenario)?)?,
    };
    rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.jobs)
        .build_global()?;
    let is_success = match arguments.benchmark {
        Benchmark::Detection => detection::print_detection_table(&arguments, &scenario, false),
        Benchmark::Ablation => detection::print_detection_table(&arguments, &scenario, true),
        Benchmark::Shrinking => shrinking::print_shrinking_table(&arguments, &scenario),
        Benchmark::Generation => generation::print_generation_time(&arguments, &scenario),
        Benchmark::Problems => problems::print_fitted_weights(&arguments, &scenario),
        Benchmark::FalseAlarms => detection::print_false_alarms(&arguments, &scenario),
    };
    Ok(if is_success {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
