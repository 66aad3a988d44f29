//! Finds the problems of an output directory's failures, and which of them are known.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_core::result::Violation;
use syncsim_executor::ExecutorError;
use syncsim_problems::{
    FailureSet, FoundProblem, Investigator, Origin, create_problem_id, create_title,
    find_masked_failures, find_problems,
};
use syncsim_report::problem::{KnownFailureFile, KnownFailures, Problem};
use syncsim_report::summary::FailureGroup;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::{Failure, FailureGroupKey};

use super::file::AtomicFile;
use super::paths::{get_relative_failure_path, get_relative_masked_path};
use crate::engine::Engine;
use crate::error::{CliError, CliResult};
use crate::input::load_failure;
use crate::known_failures::KnownFailureFiles;
use crate::terminal::{print_diagnostic, quote_path};

/// A sample costs about five executions of a shrunk plan.
const SEEDS_PER_SAMPLE: u64 = 25;
const MIN_SAMPLE_COUNT: u64 = 64;
const MAX_SAMPLE_COUNT: u64 = 400;
/// After this time no further sample is executed, so that a slow engine cannot hold back its results.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// What `--known-failures` asks of an export.
#[derive(Clone, Copy)]
pub struct KnownFailureCheck<'a> {
    pub files: &'a KnownFailureFiles,
    /// The end of `--timeout`.
    pub deadline: Option<Instant>,
}

pub struct ProblemAnalysis {
    pub problems: Vec<Problem>,
    /// For each shrunk failure, the index of its problem.
    pub problem_indexes: BTreeMap<Seed, usize>,
    /// `None` without a check, and if the deadline ended it.
    pub known_failures: Option<KnownFailures>,
}

pub struct ProblemAnalyzer<'a> {
    pub get_engine: &'a dyn Fn() -> Result<&'a Engine, ExecutorError>,
    pub limits: ExecutionLimits,
    pub seed_count: u64,
    /// The output directory.
    pub directory: &'a Path,
    pub groups: &'a [FailureGroup],
}

impl ProblemAnalyzer<'_> {
    pub fn analyze_failures(
        &self,
        mut failures: FailureSet,
        check: Option<KnownFailureCheck<'_>>,
    ) -> CliResult<ProblemAnalysis> {
        let (mut found, known_failures) = match check {
            Some(check) => self.check_known_failures(&mut failures, check)?,
            None => (self.find_problems(&failures), None),
        };
        found.retain(|problem| problem.count_seeds() > 0);
        let mut problems = Vec::new();
        let mut problem_indexes = BTreeMap::new();
        for (index, problem) in found.iter().enumerate() {
            problems.push(self.describe_problem(problem, known_failures.is_some())?);
            for origin in &problem.origins {
                if let Origin::Seed(seed) = origin {
                    problem_indexes.insert(*seed, index);
                }
            }
        }
        self.add_unshrunk_groups(&mut problems)?;
        Ok(ProblemAnalysis {
            problems,
            problem_indexes,
            known_failures,
        })
    }

    fn find_problems(&self, failures: &FailureSet) -> Vec<FoundProblem> {
        let engine = (!failures.is_empty()).then(|| (self.get_engine)().ok());
        let investigator = engine.flatten().map(|engine| {
            let mut investigator = Investigator::new(engine, self.limits);
            let sample_count =
                (self.seed_count / SEEDS_PER_SAMPLE).clamp(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
            let deadline = Instant::now() + EVIDENCE_TIMEOUT;
            investigator.gather_evidence(failures, sample_count as usize, Some(deadline));
            investigator
        });
        find_problems(failures, investigator.as_ref())
    }

    fn check_known_failures(
        &self,
        failures: &mut FailureSet,
        check: KnownFailureCheck<'_>,
    ) -> CliResult<(Vec<FoundProblem>, Option<KnownFailures>)> {
        let engine = (self.get_engine)()?;
        let mut investigator = Investigator::new(engine, self.limits);
        if !failures.is_empty() {
            print_diagnostic("Looking for failures that the known ones mask");
        }
        let mut files = Vec::new();
        for (index, (name, saved)) in check.files.failures.iter().enumerate() {
            let result = investigator.execute_saved_plan(saved).map_err(|error| {
                CliError::InvalidInput(format!("cannot execute the known failure {name}: {error}"))
            })?;
            if let Some(failure) = &result.failure {
                failures.add_failure(Origin::Saved(index), failure);
            }
            files.push(KnownFailureFile {
                name: name.clone(),
                status: result.status,
                problem: None,
            });
        }
        let load_seed = |seed| load_failure(&self.directory.join(get_relative_failure_path(seed)));
        let result = find_masked_failures(failures, &mut investigator, load_seed, check.deadline)?;
        for problem in result.problems.iter().filter(|it| it.count_seeds() > 0) {
            for origin in &problem.origins {
                if let Origin::Saved(index) = origin {
                    files[*index].problem = Some(problem.id.clone());
                }
            }
        }
        let known_failures = result.is_complete.then(|| KnownFailures {
            digest: check.files.digest.clone(),
            files,
            cleared_seed_count: result.cleared_seed_count,
        });
        Ok((result.problems, known_failures))
    }

    fn describe_problem(&self, problem: &FoundProblem, is_checked: bool) -> CliResult<Problem> {
        let (origin, example) = &problem.example;
        let seed = (origin.get_seed()).expect("a problem with a seed has one as its example");
        let mut failure_file = get_relative_failure_path(seed);
        if let Origin::Remainder(_, trigger_count) = origin {
            let failure = Failure {
                shrunk_failure: Some(example.clone()),
                ..load_failure(&self.directory.join(get_relative_failure_path(seed)))?
            };
            failure_file = get_relative_masked_path(seed, *trigger_count);
            let mut file = AtomicFile::create_with_parents(&self.directory.join(&failure_file))?;
            file.write_bytes(failure.to_json().as_bytes())?;
            file.commit()?;
        }
        let has_group = |group: &FailureGroup| {
            problem.groups.contains(&FailureGroupKey {
                oracle: group.oracle,
                kind: group.kind.clone(),
                step_kinds: group.step_kinds.clone(),
            })
        };
        Ok(Problem {
            id: problem.id.clone(),
            title: problem.title.clone(),
            failure_count: problem.count_seeds() as u64,
            is_known: is_checked && problem.is_known(),
            groups: (0..self.groups.len())
                .filter(|&index| has_group(&self.groups[index]))
                .collect(),
            suspects: problem.suspects.clone(),
            step_count: Some(example.plan.steps.len()),
            ..create_problem(self.directory, seed, &example.violation, failure_file)
        })
    }

    /// Failures that were not shrunk join the largest new problem with their symptom. They are never known.
    fn add_unshrunk_groups(&self, problems: &mut Vec<Problem>) -> CliResult<()> {
        let groups = self.groups.iter().enumerate();
        for (index, group) in groups.filter(|(_, group)| group.step_count.is_none()) {
            let has_symptom = |&other: &usize| {
                (self.groups[other].oracle, &self.groups[other].kind) == (group.oracle, &group.kind)
            };
            let is_similar = |it: &&mut Problem| !it.is_known && it.groups.iter().any(has_symptom);
            if let Some(problem) = problems.iter_mut().find(is_similar) {
                problem.failure_count += group.failure_count;
                problem.groups.push(index);
                continue;
            }
            let failure =
                load_failure(&self.directory.join(get_relative_failure_path(group.seed)))?;
            problems.push(Problem {
                failure_count: group.failure_count,
                groups: vec![index],
                ..create_problem(
                    self.directory,
                    group.seed,
                    &failure.violation,
                    group.failure_file.clone(),
                )
            });
        }
        Ok(())
    }
}

/// Returns a problem of one failure, without a plan.
pub(super) fn create_problem(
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
        is_known: false,
        groups: Vec::new(),
        suspects: Vec::new(),
        seed,
        oracle: violation.oracle,
        kind: violation.kind.clone(),
        message: violation.message.clone(),
        details: violation.details.clone(),
        step_count: None,
        replay_command: format!("syncsim replay {path}"),
        failure_file,
    }
}
