//! How often seeds fail, and how much CPU time passes before the first failure.

use std::collections::BTreeSet;
use std::sync::Mutex;

use rayon::prelude::*;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::Seed;
use syncsim_core::random::Probability;
use syncsim_core::result::Outcome;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::Bug;

use crate::Arguments;
use crate::runner::Runner;
use crate::statistics::compute_percentile;

/// A campaign executes every seed this often.
const EXECUTIONS_PER_SEED: f64 = 2.0;
const MIN_BATCH_LENGTH: u64 = 32;

pub struct Sample {
    pub seed: Seed,
    pub outcome: Outcome,
    pub cpu_seconds: f64,
}

impl Sample {
    pub fn is_failure(&self) -> bool {
        matches!(self.outcome, Outcome::Fail(_))
    }
}

/// Runs consecutive seeds, up to the seed of the `failure_count`-th failure.
pub fn run_seeds(arguments: &Arguments, scenario: &Scenario, bugs: &[Bug]) -> Vec<Sample> {
    let first_seed = u64::from(arguments.first_seed);
    let seed_count = u64::from(arguments.seed_count);
    let mut samples = Vec::<Sample>::new();
    let runners = rayon::broadcast(|_| Mutex::new(Runner::start(bugs, &arguments.enabled_options)));
    loop {
        let mut failure_indexes = (0..samples.len()).filter(|&index| samples[index].is_failure());
        if let Some(index) = failure_indexes.nth(arguments.failure_count.max(1) - 1) {
            samples.truncate(index + 1);
            return samples;
        }
        let start = samples.len() as u64;
        if start == seed_count {
            return samples;
        }
        let end = seed_count.min(start + MIN_BATCH_LENGTH.max(start / 4));
        let seeds: Vec<_> = (first_seed + start..first_seed + end).map(Seed).collect();
        samples.par_extend(seeds.into_par_iter().with_max_len(1).map(|seed| {
            let runner = &runners[rayon::current_thread_index().unwrap_or_default()];
            let mut runner = runner.lock().expect("no thread has panicked");
            let (outcome, cpu_seconds) = runner.execute_seed(scenario, seed);
            Sample {
                seed,
                outcome,
                cpu_seconds,
            }
        }));
    }
}

/// Returns the median, over all seeds at which a campaign could start, of its time to a failure.
fn compute_detection_seconds(samples: &[Sample]) -> f64 {
    let searched_samples = samples
        .iter()
        .rev()
        .skip_while(|sample| !sample.is_failure());
    let remaining_seconds = searched_samples.scan(0.0, |seconds, sample| {
        *seconds = sample.cpu_seconds + if sample.is_failure() { 0.0 } else { *seconds };
        Some(*seconds * EXECUTIONS_PER_SEED)
    });
    compute_percentile(remaining_seconds, 50)
}

fn format_cell(samples: &[Sample]) -> String {
    let failure_count = samples.iter().filter(|sample| sample.is_failure()).count();
    if failure_count == 0 {
        return format!("0 in {}", samples.len());
    }
    let percent = 100.0 * failure_count as f64 / samples.len() as f64;
    let precision = if percent < 0.1 { 3 } else { 1 };
    format!(
        "{percent:.precision$}%, {:.2} s",
        compute_detection_seconds(samples)
    )
}

/// Unlike the cells of the table, these figures add up over several seed ranges.
fn print_totals(bug: Bug, variant_name: &str, samples: &[Sample]) {
    let failure_count = samples.iter().filter(|sample| sample.is_failure()).count();
    let cpu_seconds: f64 = samples.iter().map(|sample| sample.cpu_seconds).sum();
    eprintln!(
        "{bug}, {variant_name}: {failure_count} of {} seeds failed in {:.1} core-seconds",
        samples.len(),
        cpu_seconds * EXECUTIONS_PER_SEED
    );
}

/// Returns true if the unchanged scenario finds every bug.
pub fn print_detection_table(
    arguments: &Arguments,
    scenario: &Scenario,
    includes_ablation: bool,
) -> bool {
    let unaimed = Scenario {
        aimed_fault_probability: Distribution::Constant(Probability::ZERO),
        ..scenario.clone()
    };
    let variants = [
        (arguments.scenario.as_str(), scenario.clone()),
        (
            "no swarm",
            Scenario {
                swarm: false,
                ..scenario.clone()
            },
        ),
        ("no aimed faults", unaimed.clone()),
        (
            "neither",
            Scenario {
                swarm: false,
                ..unaimed
            },
        ),
    ];
    let variants = &variants[..if includes_ablation { variants.len() } else { 1 }];
    let names: Vec<_> = variants.iter().map(|(name, _)| *name).collect();
    println!(
        "| Bug | Oracles | {} |\n|{}",
        names.join(" | "),
        " --- |".repeat(names.len() + 2)
    );
    let mut finds_all = true;
    for &bug in &arguments.bugs {
        let runs: Vec<_> = variants
            .iter()
            .map(|(_, scenario)| run_seeds(arguments, scenario, &[bug]))
            .collect();
        if arguments.verbose {
            for (name, samples) in names.iter().zip(&runs) {
                print_totals(bug, name, samples);
            }
        }
        let oracles = runs[0].iter().filter_map(|sample| match &sample.outcome {
            Outcome::Pass => None,
            Outcome::Fail(violation) => Some(violation.oracle.to_string()),
            Outcome::HarnessError(error) => Some(format!("harness error {}", error.reason)),
        });
        let oracles = Vec::from_iter(BTreeSet::from_iter(oracles));
        let cells: Vec<_> = runs.iter().map(|samples| format_cell(samples)).collect();
        println!(
            "| `{bug}` | {} | {} |",
            oracles.join(", "),
            cells.join(" | ")
        );
        finds_all &= runs[0].iter().any(Sample::is_failure);
    }
    finds_all
}

/// Returns true if the correct engine passes every seed.
pub fn print_false_alarms(arguments: &Arguments, scenario: &Scenario) -> bool {
    let samples = run_seeds(arguments, scenario, &[]);
    let alarms: Vec<_> = samples
        .iter()
        .filter(|sample| sample.outcome != Outcome::Pass)
        .collect();
    for Sample { seed, outcome, .. } in &alarms {
        println!("seed {seed}: {outcome:?}");
    }
    let milliseconds = || samples.iter().map(|sample| sample.cpu_seconds * 1e3);
    let [median, p99, max] =
        [50, 99, 100].map(|percent| compute_percentile(milliseconds(), percent));
    println!(
        "{} of {} seeds did not pass; CPU ms an execution: mean {:.1}, median {median:.1}, p99 {p99:.1}, max {max:.1}",
        alarms.len(),
        samples.len(),
        milliseconds().sum::<f64>() / samples.len() as f64,
    );
    alarms.is_empty()
}
