//! Finds the problems of an output directory's failures. All failures of a problem have one status.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_core::result::Violation;
use syncsim_gate::Conclusion;
use syncsim_problems::{
    EvidenceCache, EvidenceCollector, FailureSet, FoundProblem, Origin, create_problem_id,
    create_title, find_problems, make_ids_unique,
};
use syncsim_report::problem::{
    FailureStatus, KnownFailures, MaskedHarnessError, Problem, ReviewReason, UndecidedFailure,
};
use syncsim_report::summary::FailureGroup;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::{Failure, FailureSignature, ShrunkFailure};
use syncsim_task::{TaskQueue, map_concurrently};

use super::file::AtomicFile;
use super::paths::{MASKED_DIRECTORY_NAME, get_relative_failure_path, get_relative_masked_path};
use super::record::CampaignRecord;
use crate::error::CliResult;
use crate::gate::GateResult;
use crate::input::{list_saved_failures, load_failure};
use crate::task::run_with_progress;
use crate::terminal::quote_path;

/// A sample costs about five executions of a shrunk plan. No timeout limits them, so that the problems are a function
/// of the seeds.
const SEEDS_PER_SAMPLE: u64 = 25;
const MIN_SAMPLE_COUNT: u64 = 64;
const MAX_SAMPLE_COUNT: u64 = 400;

/// Returns how many failures of each status are executed for their evidence.
pub(super) fn compute_sample_count(seed_count: u64) -> usize {
    (seed_count / SEEDS_PER_SAMPLE).clamp(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT) as usize
}

pub struct ProblemAnalysis {
    pub problems: Vec<Problem>,
    /// For each shrunk failure, the index of its problem.
    pub problem_indexes: BTreeMap<Seed, usize>,
    /// For each seed whose known failure masks another, the index of the most urgent such problem.
    pub masked_problem_indexes: BTreeMap<Seed, usize>,
    /// `None` without a gate.
    pub known_failures: Option<KnownFailures>,
    /// The first elements of `problems`, which are those with a shrunk failure.
    found: Vec<(FailureStatus, FoundProblem)>,
    /// The masked failures that `known_failures` names.
    masked_examples: Vec<(Seed, String, ShrunkFailure)>,
}

impl ProblemAnalysis {
    /// Writes each problem's failure file with the signatures of its members, so that committing it covers them. It
    /// also writes the masked failures that `known_failures` names.
    pub fn write_problem_files(&self, directory: &Path) -> CliResult<()> {
        for (seed, path, failure) in &self.masked_examples {
            write_example_file(
                directory,
                *seed,
                path,
                failure,
                [failure.get_signature()].into(),
            )?;
        }
        (self.found.par_iter().zip(&self.problems)).try_for_each(|((_, found), problem)| {
            write_example_file(
                directory,
                problem.seed,
                &problem.failure_file,
                &found.example.1,
                found.signatures.clone(),
            )
        })
    }

    /// Removes the `problem_members` of an earlier analysis from the files of those `seeds` that are no longer examples.
    pub fn clear_stale_members(&self, directory: &Path, seeds: &[Seed]) -> CliResult<()> {
        for &seed in seeds {
            let path = get_relative_failure_path(seed);
            if self.problems.iter().all(|it| it.failure_file != path)
                && let Some(shrunk) = load_failure(&directory.join(&path))?.shrunk_failure
            {
                write_example_file(directory, seed, &path, &shrunk, BTreeSet::new())?;
            }
        }
        Ok(())
    }
}

/// Writes the failure file of `seed` with another shrunk plan and members to `path`, which is relative to `directory`.
pub(super) fn write_example_file(
    directory: &Path,
    seed: Seed,
    path: &str,
    shrunk_failure: &ShrunkFailure,
    problem_members: BTreeSet<FailureSignature>,
) -> CliResult<()> {
    let failure = Failure {
        shrunk_failure: Some(shrunk_failure.clone()),
        problem_members,
        ..load_failure(&directory.join(get_relative_failure_path(seed)))?
    };
    let mut file = AtomicFile::create_with_parents(&directory.join(path))?;
    file.write_bytes(failure.to_json().as_bytes())?;
    file.commit()
}

/// Returns the files in `masked_failures/` if `directory` is an output directory.
pub fn list_masked_files(directory: &Path) -> CliResult<Vec<PathBuf>> {
    let path = directory.join(MASKED_DIRECTORY_NAME);
    match path.is_dir() && CampaignRecord::load(directory)?.is_some() {
        true => list_saved_failures(&path),
        false => Ok(Vec::new()),
    }
}

/// Adds the undecided failures and the harness errors of `conclusions` to `known_failures`. Returns the first failure of
/// each group, if that is a masked one.
fn group_rejections(
    known_failures: &mut KnownFailures,
    conclusions: &BTreeMap<Seed, Conclusion>,
    directory: &Path,
) -> CliResult<Vec<(Seed, String, ShrunkFailure)>> {
    let mut undecided_groups = BTreeMap::new();
    let mut error_groups = BTreeMap::new();
    let mut examples = Vec::new();
    for (&seed, conclusion) in conclusions {
        let mut add_example = |(number, failure): (usize, &ShrunkFailure)| {
            let path = get_relative_masked_path(seed, number);
            examples.push((seed, path.clone(), failure.clone()));
            path
        };
        for (reason, masked_failure) in conclusion.list_undecided_failures() {
            let own_file = get_relative_failure_path(seed);
            let Violation { oracle, kind, .. } = match masked_failure {
                Some((_, failure)) => failure.violation.clone(),
                None => load_failure(&directory.join(&own_file))?.violation,
            };
            let group = undecided_groups.entry((reason, oracle, kind.clone()));
            let group = group.or_insert_with(|| UndecidedFailure {
                reason,
                oracle,
                kind,
                seeds: Vec::new(),
                failure_file: masked_failure.map_or(own_file, &mut add_example),
            });
            if group.seeds.last() != Some(&seed) {
                group.seeds.push(seed);
            }
        }
        if let Some((reason, failure)) = conclusion.find_masked_error() {
            let group = error_groups
                .entry(reason)
                .or_insert_with(|| MaskedHarnessError {
                    reason,
                    message: failure.violation.message.clone(),
                    seeds: Vec::new(),
                    failure_file: add_example((1, failure)),
                });
            group.seeds.push(seed);
        }
    }
    known_failures.undecided_failures = undecided_groups.into_values().collect();
    known_failures.masked_harness_errors = error_groups.into_values().collect();
    Ok(examples)
}

/// Sorts a stream of failures by status. Each status is clustered on its own, so a failure that needs review is never
/// inside a known problem.
pub struct FailureSets<'a> {
    gate: Option<&'a GateResult>,
    sets: BTreeMap<FailureStatus, FailureSet>,
}

impl<'a> FailureSets<'a> {
    pub fn new(gate: Option<&'a GateResult>) -> Self {
        let mut sets = BTreeMap::<FailureStatus, FailureSet>::new();
        if let Some(gate) = gate {
            let status = match gate.known_failures.fixed_build {
                Some(_) => FailureStatus::Explained,
                None => FailureStatus::Known,
            };
            for (&index, known) in &gate.failing_files {
                let set = sets.entry(status).or_default();
                set.add_failure(Origin::Saved(index), &known.failure);
            }
        }
        Self { gate, sets }
    }

    /// Also adds the failures that it masks. Seeds must ascend.
    pub fn add_failure(&mut self, failure: &Failure) {
        let seed = failure.seed;
        let conclusion = self.gate.and_then(|gate| gate.conclusions.get(&seed));
        if let Some(shrunk) = &failure.shrunk_failure {
            let status = conclusion.map_or(FailureStatus::New, Conclusion::get_status);
            let set = self.sets.entry(status).or_default();
            set.add_failure(Origin::Seed(seed), shrunk);
        }
        let masked_failures = conclusion.map(Conclusion::list_masked_failures);
        for (number, (status, masked)) in (1..).zip(masked_failures.unwrap_or_default()) {
            let set = self.sets.entry(status).or_default();
            set.add_failure(Origin::Remainder(seed, number), masked);
        }
    }

    pub fn into_sets(self) -> BTreeMap<FailureStatus, FailureSet> {
        self.sets
    }
}

/// Returns how many of the failures at `origins` need review for each reason.
fn count_review_reasons(
    origins: &[Origin],
    conclusions: &BTreeMap<Seed, Conclusion>,
) -> BTreeMap<ReviewReason, u64> {
    let find_finding = |origin: &Origin| match *origin {
        Origin::Seed(seed) => Some(conclusions.get(&seed)?.finding),
        Origin::Remainder(seed, number) => {
            Some(conclusions.get(&seed)?.masked_failures[number - 1].finding)
        }
        Origin::Saved(_) => None,
    };
    let mut counts = BTreeMap::new();
    for reason in origins
        .iter()
        .filter_map(find_finding)
        .filter_map(ReviewReason::from_finding)
    {
        *counts.entry(reason).or_default() += 1;
    }
    counts
}

pub struct ProblemAnalyzer<'a> {
    /// `None` if the build does not run.
    pub queue: Option<&'a TaskQueue>,
    pub limits: ExecutionLimits,
    pub evidence_cache: EvidenceCache,
    pub seed_count: u64,
    /// The output directory.
    pub directory: &'a Path,
    pub groups: &'a [FailureGroup],
}

impl ProblemAnalyzer<'_> {
    pub fn analyze_failures(&self, failures: FailureSet) -> CliResult<ProblemAnalysis> {
        self.analyze_failure_sets(&BTreeMap::from([(FailureStatus::New, failures)]))
    }

    pub fn analyze_judged_failures(
        &self,
        sets: &BTreeMap<FailureStatus, FailureSet>,
        gate: GateResult,
    ) -> CliResult<ProblemAnalysis> {
        let mut analysis = self.analyze_failure_sets(sets)?;
        for ((_, found), problem) in std::iter::zip(&analysis.found, &mut analysis.problems) {
            problem.review_reasons = count_review_reasons(&found.origins, &gate.conclusions);
        }
        let known_failures = analysis.known_failures.insert(gate.known_failures);
        analysis.masked_examples =
            group_rejections(known_failures, &gate.conclusions, self.directory)?;
        for (_, problem) in &analysis.found {
            for origin in &problem.origins {
                if let Origin::Saved(index) = origin {
                    known_failures.files[*index].problem = Some(problem.id.clone());
                }
            }
        }
        Ok(analysis)
    }

    pub fn analyze_failure_sets(
        &self,
        sets: &BTreeMap<FailureStatus, FailureSet>,
    ) -> CliResult<ProblemAnalysis> {
        let sample_count = compute_sample_count(self.seed_count);
        // Each status has its own evidence, so one is clustered while the plans of another still run.
        let find_status_problems = |&(&status, failures): &(&FailureStatus, &FailureSet)| {
            let mut collector = self.queue.map(|queue| {
                EvidenceCollector::new(queue.clone(), self.limits)
                    .with_cache(self.evidence_cache.clone())
            });
            if let Some(collector) = &mut collector {
                collector.gather_evidence(failures, sample_count);
            }
            let mut problems = find_problems(failures, collector.as_ref());
            problems.retain(|problem| problem.count_seeds() > 0);
            problems.into_iter().map(move |problem| (status, problem))
        };
        let find_all_problems = || map_concurrently(&Vec::from_iter(sets), find_status_problems);
        let found = match self.queue {
            Some(queue) => run_with_progress(
                "Grouping the failures into problems",
                queue,
                find_all_problems,
            ),
            None => find_all_problems(),
        };
        let mut found = Vec::from_iter(found.into_iter().flatten());
        make_ids_unique(found.iter_mut().map(|(_, problem)| problem));
        let mut problems = Vec::new();
        let mut problem_indexes = BTreeMap::new();
        let mut masked_problem_indexes = BTreeMap::new();
        for (index, (status, problem)) in found.iter().enumerate() {
            let is_parent = |other: &&(FailureStatus, FoundProblem)| {
                other.0 == *status && Some(other.1.example.0) == problem.parent_example
            };
            problems.push(Problem {
                variant_of: found
                    .iter()
                    .find(is_parent)
                    .map(|parent| parent.1.id.clone()),
                ..self.describe_problem(problem, *status)
            });
            for origin in &problem.origins {
                match *origin {
                    Origin::Seed(seed) => _ = problem_indexes.insert(seed, index),
                    Origin::Remainder(seed, _) => {
                        _ = masked_problem_indexes.entry(seed).or_insert(index)
                    }
                    Origin::Saved(_) => {}
                }
            }
        }
        self.add_unshrunk_groups(&mut problems)?;
        Ok(ProblemAnalysis {
            problems,
            problem_indexes,
            masked_problem_indexes,
            known_failures: None,
            found,
            masked_examples: Vec::new(),
        })
    }

    fn describe_problem(&self, problem: &FoundProblem, status: FailureStatus) -> Problem {
        let (origin, example) = &problem.example;
        let seed = (origin.get_seed()).expect("a problem with a seed has one as its example");
        let failure_file = match origin {
            Origin::Remainder(_, number) => get_relative_masked_path(seed, *number),
            _ => get_relative_failure_path(seed),
        };
        let has_group = |group: &FailureGroup| problem.groups.contains(&group.get_key());
        Problem {
            id: problem.id.clone(),
            title: problem.title.clone(),
            failure_count: problem.count_seeds() as u64,
            status: Some(status),
            is_known: matches!(status, FailureStatus::Known | FailureStatus::Explained),
            variant_of: None,
            groups: (0..self.groups.len())
                .filter(|&index| has_group(&self.groups[index]))
                .collect(),
            suspects: problem.suspects.clone(),
            step_count: Some(example.plan.steps.len()),
            expanded_step_count: example.plan.find_expanded_step_count(),
            ..create_problem(self.directory, seed, &example.violation, failure_file)
        }
    }

    /// Failures that were not shrunk join the largest new problem with their symptom. They are never known.
    fn add_unshrunk_groups(&self, problems: &mut Vec<Problem>) -> CliResult<()> {
        let groups = self.groups.iter().enumerate();
        for (index, group) in groups.filter(|(_, group)| group.step_count.is_none()) {
            let has_symptom = |&other: &usize| {
                (self.groups[other].oracle, &self.groups[other].kind) == (group.oracle, &group.kind)
            };
            let is_similar = |problem: &&mut Problem| {
                problem.status == Some(FailureStatus::New) && problem.groups.iter().any(has_symptom)
            };
            if let Some(problem) = problems.iter_mut().find(is_similar) {
                *problem.estimated_failure_count.get_or_insert(0) += group.failure_count;
                problem.groups.push(index);
                continue;
            }
            let failure =
                load_failure(&self.directory.join(get_relative_failure_path(group.seed)))?;
            let file = group.failure_file.clone();
            let mut problem = create_problem(self.directory, group.seed, &failure.violation, file);
            // Kinds that differ only in a line number give equal IDs.
            let is_similar = |other: &&Problem| other.id.starts_with(&problem.id);
            if let count @ 1.. = problems.iter().filter(is_similar).count() {
                problem.id += &format!("-{}", count + 1);
            }
            problems.push(Problem {
                failure_count: group.failure_count,
                groups: vec![index],
                ..problem
            });
        }
        Ok(())
    }
}

/// Returns a problem of one failure, without a plan.
pub fn create_problem(
    directory: &Path,
    seed: Seed,
    violation: &Violation,
    failure_file: String,
) -> Problem {
    let path = quote_path(&directory.join(&failure_file));
    Problem {
        id: create_problem_id(violation, &Default::default()) + "-unshrunk",
        title: create_title(violation, &Default::default()),
        failure_count: 1,
        estimated_failure_count: Some(0),
        status: Some(FailureStatus::New),
        is_known: false,
        review_reasons: BTreeMap::new(),
        variant_of: None,
        groups: Vec::new(),
        suspects: Vec::new(),
        seed,
        oracle: violation.oracle,
        kind: violation.kind.clone(),
        message: violation.message.clone(),
        details: violation.details.clone(),
        step_count: None,
        expanded_step_count: None,
        replay_command: format!("syncsim replay {path}"),
        failure_file,
    }
}
