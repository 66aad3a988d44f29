//! Looks for the failures that a known problem masks.
//!
//! An execution ends at its first violation, and shrinking can slip from one bug to another. So each seed of a known
//! problem runs again without that problem's trigger, until it passes or shows a failure that is not known.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_executor::ExecutorError;
use syncsim_runner::failure::Failure;

use crate::evidence::Investigator;
use crate::failure_set::{FailureSet, Origin};
use crate::problem::{FoundProblem, find_problems};
use crate::remainder::{KnownPatterns, Remainder, execute_remainder};
use crate::symptom::Symptom;
use crate::trigger::Trigger;

/// This many remainders are shrunk even if they have a known symptom, because another bug may share it.
const FULLY_EXAMINED_COUNT: usize = 200;
/// The variants of known problems whose steps are removed from the other remainders.
const FREQUENT_VARIANT_COUNT: usize = 8;
/// A release gate is worth more evidence than a report.
const MAX_SAMPLE_COUNT: usize = 1_000;

pub struct MaskingResult {
    /// They include the masked failures.
    pub problems: Vec<FoundProblem>,
    /// The failing seeds that pass without the triggers of known problems.
    pub cleared_seed_count: u64,
    /// False if the deadline came first.
    pub is_complete: bool,
}

/// Adds the masked failures to `failures`, whose saved members are the known ones. `load_failure` returns the failure of
/// a seed in the set.
pub fn find_masked_failures<E: From<ExecutorError> + Send>(
    failures: &mut FailureSet,
    investigator: &mut Investigator<'_>,
    load_failure: impl Fn(Seed) -> Result<Failure, E> + Sync,
    deadline: Option<Instant>,
) -> Result<MaskingResult, E> {
    let mut triggers = BTreeMap::<Seed, Vec<Trigger>>::new();
    let mut examined_origins = BTreeSet::new();
    let mut cleared_seed_count = 0;
    let mut shrunk_count = 0;
    let is_late = || deadline.is_some_and(|deadline| Instant::now() >= deadline);
    loop {
        investigator.gather_evidence(failures, MAX_SAMPLE_COUNT, deadline);
        let problems = find_problems(failures, Some(investigator));
        let known_problems = problems.iter().filter(|problem| problem.is_known());
        let seeds: Vec<Seed> = (known_problems.flat_map(|problem| &problem.origins))
            .filter(|&&origin| examined_origins.insert(origin))
            .filter_map(|origin| origin.get_seed())
            .collect();
        if seeds.is_empty() || is_late() {
            return Ok(MaskingResult {
                is_complete: !is_late(),
                problems,
                cleared_seed_count,
            });
        }
        let patterns = collect_patterns(failures, &problems);
        // Half of the rest is kept for later rounds.
        let full_count = FULLY_EXAMINED_COUNT
            .saturating_sub(shrunk_count)
            .div_ceil(2);
        let examine_seed = |(index, seed): (usize, &Seed)| {
            if is_late() {
                return Ok((Vec::new(), Remainder::Inconclusive));
            }
            let failure = load_failure(*seed)?;
            let mut triggers = triggers.get(seed).cloned().unwrap_or_else(|| {
                vec![
                    Trigger::new(&failure.shrunk_failure)
                        .with_witness(failure.violation.witness.edit),
                ]
            });
            let patterns = (index >= full_count).then_some(&patterns);
            let remainder = investigator.pool.use_executor(|executor| {
                let plan = executor.generate_plan(&failure.scenario, *seed)?;
                execute_remainder(
                    executor,
                    &plan,
                    &mut triggers,
                    patterns,
                    investigator.limits,
                )
            })?;
            Ok((triggers, remainder))
        };
        let results: Vec<_> = seeds
            .par_iter()
            .enumerate()
            .with_max_len(1)
            .map(examine_seed)
            .collect::<Result<_, E>>()?;
        for (seed, (mut seed_triggers, remainder)) in std::iter::zip(seeds, results) {
            match remainder {
                Remainder::Passes => cleared_seed_count += 1,
                Remainder::Inconclusive => {}
                Remainder::Fails(failure, trigger) => {
                    let origin = Origin::Remainder(seed, seed_triggers.len());
                    failures.add_failure(origin, &failure);
                    shrunk_count += 1;
                    seed_triggers.push(trigger);
                    triggers.insert(seed, seed_triggers);
                }
            }
        }
    }
}

fn collect_patterns(failures: &FailureSet, problems: &[FoundProblem]) -> KnownPatterns {
    let known_problems = problems.iter().filter(|problem| problem.is_known());
    let origins: BTreeSet<_> = known_problems
        .flat_map(|problem| &problem.origins)
        .collect();
    let mut examples = Vec::new();
    for variant in failures.variants.values() {
        let example = (variant.samples.iter()).find(|(origin, _)| origins.contains(origin));
        let failure_count = variant.samples.len() + variant.other_origins.len();
        examples.extend(example.map(|(_, failure)| (failure_count, failure)));
    }
    let symptoms = (examples.iter())
        .map(|(_, failure)| Symptom::from(&failure.violation))
        .collect();
    examples.sort_by_key(|(failure_count, _)| Reverse(*failure_count));
    let frequent_examples = examples.into_iter().take(FREQUENT_VARIANT_COUNT);
    KnownPatterns {
        symptoms,
        trigger: Trigger::new(frequent_examples.map(|(_, failure)| failure)),
    }
}
