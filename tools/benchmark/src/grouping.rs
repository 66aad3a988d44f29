//! Whether a frequent bug hides a rare one, in the shrinker or in the order of failure groups.

use std::collections::BTreeMap;

use rayon::prelude::*;
use syncsim_core::result::Outcome;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::Bug;
use syncsim_report::group::order_groups;
use syncsim_runner::failure::{FailureGroupKey, ShrunkFailure};
use syncsim_shrink::ShrinkOutcome;

use crate::Arguments;
use crate::detection::{Sample, run_seeds};
use crate::runner::Runner;

/// Every bug should have a group among this many first ones.
const LISTED_GROUP_COUNT: usize = 10;

struct AttributedFailure {
    shrunk: ShrunkFailure,
    /// The bugs of which each alone fails the shrunk plan.
    bugs: Vec<Bug>,
}

fn shrink_failures(
    arguments: &Arguments,
    scenario: &Scenario,
    samples: &[Sample],
) -> Vec<AttributedFailure> {
    let bugs = &arguments.bugs;
    let start_runners = || {
        (
            Runner::start(bugs),
            Vec::from_iter(bugs.iter().map(|&bug| (bug, Runner::start(&[bug])))),
        )
    };
    let failures = samples.par_iter().with_max_len(16).map_init(
        start_runners,
        |(runner, single_runners), sample| {
            let Some(ShrinkOutcome::Shrunk(shrunk)) = runner.shrink_seed(scenario, sample.seed).0
            else {
                panic!("seed {} was not shrunk", sample.seed)
            };
            let bugs = single_runners.iter_mut().filter_map(|(bug, runner)| {
                matches!(runner.execute_plan(&shrunk.plan), Outcome::Fail(_)).then_some(*bug)
            });
            AttributedFailure {
                bugs: bugs.collect(),
                shrunk: *shrunk,
            }
        },
    );
    failures.collect()
}

/// Returns true if the smallest plan of one of the first ten groups shows each bug.
pub fn print_groups(arguments: &Arguments, scenario: &Scenario) -> bool {
    let mut samples = run_seeds(arguments, scenario, &arguments.bugs);
    samples.retain(Sample::is_failure);
    let failures = shrink_failures(arguments, scenario, &samples);
    let mut groups = BTreeMap::<FailureGroupKey, Vec<&AttributedFailure>>::new();
    for failure in &failures {
        groups
            .entry(failure.shrunk.get_group_key())
            .or_default()
            .push(failure);
    }
    let groups = order_groups(Vec::from_iter(groups), |(key, failures)| {
        (key, failures.len() as u64)
    });
    println!(
        "{} of {} seeds failed, in {} groups",
        failures.len(),
        arguments.seed_count,
        groups.len()
    );
    let mut first_ranks = BTreeMap::new();
    for (rank, (key, failures)) in (1..).zip(&groups) {
        let smallest = failures
            .iter()
            .min_by_key(|failure| failure.shrunk.plan.steps.len());
        let names: Vec<_> = smallest
            .iter()
            .flat_map(|failure| &failure.bugs)
            .map(Bug::to_string)
            .collect();
        if rank <= LISTED_GROUP_COUNT || arguments.verbose {
            let FailureGroupKey {
                oracle,
                kind,
                step_kinds,
            } = key;
            println!(
                "{rank}. {} seeds, {oracle} ({kind}), {step_kinds:?}: {}",
                failures.len(),
                names.join(", ")
            );
        }
        for name in names {
            first_ranks.entry(name).or_insert(rank);
        }
    }
    let is_listed = |bug: &&Bug| {
        let rank = first_ranks.get(&bug.to_string());
        let count = failures
            .iter()
            .filter(|failure| failure.bugs.contains(bug))
            .count();
        println!(
            "{bug}: {count} shrunk plans; first group: {}",
            rank.map_or("none".to_owned(), usize::to_string)
        );
        rank.is_some_and(|&rank| rank <= LISTED_GROUP_COUNT)
    };
    arguments.bugs.iter().filter(is_listed).count() == arguments.bugs.len()
}
