//! Decides which problems of the new campaign the old one had, by executing the old plans on the new build.
//!
//! Equal IDs are no evidence: two bugs can have one symptom and need the same kinds of steps. Clustering is not
//! enough either, because an old plan may meet a new bug. So the new plans are executed on the old build too.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use syncsim_problems::{FailureSet, Investigator, Origin, SavedPlanResult, find_problems};
use syncsim_report::comparison::{ComparedProblem, ProblemStatus};
use syncsim_report::problem::{Problem, SavedPlanStatus};
use syncsim_report::summary::Summary;
use syncsim_runner::failure::ShrunkFailure;

use super::SavedCampaign;
use crate::error::{CliError, CliResult};
use crate::input::load_failure;
use crate::terminal::{print_warning, quote_path};

/// One plan may pass on the new build only because its timing has changed.
const MAX_PLAN_COUNT_PER_PROBLEM: usize = 8;
/// The samples that are executed beyond the saved plans.
const MAX_SAMPLE_COUNT: usize = 400;
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(120);

/// A saved plan of the old campaign.
struct OldPlan {
    problem_index: usize,
    result: SavedPlanResult,
}

/// Returns every problem of `new`, and those of `old` that none of them continues.
pub fn match_problems(old: &SavedCampaign, new: &SavedCampaign) -> CliResult<Vec<ComparedProblem>> {
    let mut plans = Vec::new();
    let mut matches = vec![BTreeSet::new(); new.summary.problems.len()];
    if !old.summary.problems.is_empty() {
        let mut investigator = Investigator::new(new.get_engine()?, new.record.limits);
        plans = execute_old_plans(old, &investigator)?;
        if !matches.is_empty() && plans.iter().any(|plan| plan.result.failure.is_some()) {
            matches = cluster_with_old_plans(new, &plans, &mut investigator)?;
            remove_refuted_matches(old, new, &mut matches)?;
        }
    }
    let mut problems = Vec::new();
    for (problem, old_indexes) in new.summary.problems.iter().zip(&matches) {
        let old_ids = old_indexes
            .iter()
            .map(|&index| &old.summary.problems[index].id);
        problems.push(ComparedProblem {
            status: match old_indexes.is_empty() {
                true => ProblemStatus::New,
                false => ProblemStatus::Persisting,
            },
            old_ids: old_ids.cloned().collect(),
            problem: locate_problem(problem, new),
        });
    }
    for (index, problem) in old.summary.problems.iter().enumerate() {
        if !matches
            .iter()
            .any(|old_indexes| old_indexes.contains(&index))
        {
            let plans = plans.iter().filter(|plan| plan.problem_index == index);
            problems.push(ComparedProblem {
                status: classify_old_problem(&Vec::from_iter(plans.map(|plan| plan.result.status))),
                old_ids: Vec::new(),
                problem: locate_problem(problem, old),
            });
        }
    }
    Ok(problems)
}

/// Clears the matches of each problem of `new` that the old build does not have. A build that does not run
/// on this machine, or refuses a plan, refutes nothing.
fn remove_refuted_matches(
    old: &SavedCampaign,
    new: &SavedCampaign,
    matches: &mut [BTreeSet<usize>],
) -> CliResult<()> {
    let Ok(engine) = old.get_engine() else {
        print_warning(
            "the old build does not run on this machine, so a persisting problem rests on clustering alone",
        );
        return Ok(());
    };
    let investigator = Investigator::new(engine, old.record.limits);
    let matches = matches.par_iter_mut().enumerate();
    (matches.filter(|(_, old_indexes)| !old_indexes.is_empty())).try_for_each(
        |(index, old_indexes)| {
            let mut passes = Vec::new();
            for file in list_plan_files(&new.summary, index) {
                let result =
                    load_shrunk_failure(new, file)?.map(|it| investigator.execute_saved_plan(&it));
                passes.push(
                    matches!(result, Some(Ok(result)) if result.status == SavedPlanStatus::Fixed),
                );
            }
            if is_absent_from_build(&passes) {
                old_indexes.clear();
            }
            Ok(())
        },
    )
}

/// `passes` says which of a problem's plans pass on a build, its example first. The example alone may pass
/// because of timing, and some other plans may belong to another bug.
fn is_absent_from_build(passes: &[bool]) -> bool {
    let pass_count = passes.iter().filter(|&&has_passed| has_passed).count();
    passes.first() == Some(&true) && pass_count * 2 >= passes.len()
}

fn classify_old_problem(statuses: &[SavedPlanStatus]) -> ProblemStatus {
    if statuses.contains(&SavedPlanStatus::Failing) {
        ProblemStatus::NotFound
    } else if statuses.is_empty() || statuses.contains(&SavedPlanStatus::Changed) {
        ProblemStatus::Unresolved
    } else {
        ProblemStatus::Fixed
    }
}

/// Returns `problem` with the absolute path of its failure file.
fn locate_problem(problem: &Problem, campaign: &SavedCampaign) -> Problem {
    let path = campaign.directory.join(&problem.failure_file);
    Problem {
        replay_command: format!("syncsim replay {}", quote_path(&path)),
        failure_file: path.to_string_lossy().into_owned(),
        ..problem.clone()
    }
}

/// Returns the file of the problem at `index`, and those of the groups that belong to no other.
fn list_plan_files(summary: &Summary, index: usize) -> Vec<&str> {
    let problem = &summary.problems[index];
    let is_exclusive = |group: &&usize| {
        let owners = summary
            .problems
            .iter()
            .filter(|it| it.groups.contains(group));
        owners.count() == 1
    };
    let groups = (problem.groups.iter().filter(is_exclusive))
        .filter_map(|&group| summary.failure_groups.get(group))
        .filter(|group| group.step_count.is_some() && group.failure_file != problem.failure_file);
    let files = groups.map(|group| group.failure_file.as_str());
    (std::iter::once(problem.failure_file.as_str()).chain(files))
        .take(MAX_PLAN_COUNT_PER_PROBLEM)
        .collect()
}

fn execute_old_plans(
    old: &SavedCampaign,
    investigator: &Investigator<'_>,
) -> CliResult<Vec<OldPlan>> {
    let list_files = |index| {
        list_plan_files(&old.summary, index)
            .into_iter()
            .map(move |file| (index, file))
    };
    let files = Vec::from_iter((0..old.summary.problems.len()).flat_map(list_files));
    let execute_file = |(problem_index, file): (usize, &str)| {
        let Some(saved) = load_shrunk_failure(old, file)? else {
            return Ok(None);
        };
        let result = investigator.execute_saved_plan(&saved).map_err(|error| {
            let path = old.directory.join(file);
            CliError::InvalidInput(format!(
                "cannot execute {} on the new build: {error}",
                path.display()
            ))
        })?;
        Ok(Some(OldPlan {
            problem_index,
            result,
        }))
    };
    (files.into_par_iter())
        .filter_map(|file| execute_file(file).transpose())
        .collect()
}

fn load_shrunk_failure(campaign: &SavedCampaign, file: &str) -> CliResult<Option<ShrunkFailure>> {
    Ok(load_failure(&campaign.directory.join(file))?.shrunk_failure)
}

/// Returns, for each problem of `new`, the indexes of the old problems that have a plan in its example's cluster.
fn cluster_with_old_plans(
    new: &SavedCampaign,
    plans: &[OldPlan],
    investigator: &mut Investigator<'_>,
) -> CliResult<Vec<BTreeSet<usize>>> {
    let mut failures = FailureSet::default();
    let mut example_origins = Vec::new();
    // The examples are first, so that each is a sample of its variant.
    for (index, problem) in new.summary.problems.iter().enumerate() {
        let origin = match problem
            .failure_file
            .starts_with(crate::input::FAILURES_DIRECTORY_NAME)
        {
            true => Origin::Seed(problem.seed),
            false => Origin::Remainder(problem.seed, index),
        };
        let example = load_shrunk_failure(new, &problem.failure_file)?;
        example_origins.push(example.map(|example| {
            failures.add_failure(origin, &example);
            origin
        }));
    }
    new.add_shrunk_failures(&mut failures, |origin| {
        !example_origins.contains(&Some(origin))
    })?;
    for (index, plan) in plans.iter().enumerate() {
        if let Some(failure) = &plan.result.failure {
            failures.add_failure(Origin::Saved(index), failure);
        }
    }
    let deadline = Instant::now() + EVIDENCE_TIMEOUT;
    investigator.gather_evidence(&failures, plans.len() + MAX_SAMPLE_COUNT, Some(deadline));
    let clusters = find_problems(&failures, Some(investigator));
    let find_old_problems = |example: Option<Origin>| {
        let has_example = |origins: &&Vec<Origin>| example.is_some_and(|it| origins.contains(&it));
        let origins = clusters
            .iter()
            .map(|cluster| &cluster.origins)
            .filter(has_example);
        let get_old_problem = |origin: &Origin| match origin {
            Origin::Saved(index) => Some(plans[*index].problem_index),
            _ => None,
        };
        origins.flatten().filter_map(get_old_problem).collect()
    };
    Ok(example_origins.into_iter().map(find_old_problems).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn problem_is_absent_if_its_example_and_half_of_its_plans_pass() {
        assert!(is_absent_from_build(&[true]));
        assert!(is_absent_from_build(&[true, false]));
        assert!(!is_absent_from_build(&[true, false, false]));
        assert!(!is_absent_from_build(&[false, true, true]));
    }

    #[test]
    fn problem_is_fixed_only_if_it_has_plans_and_all_pass() {
        use SavedPlanStatus::{Changed, Failing, Fixed};
        for (statuses, expected) in [
            (&[Fixed, Fixed][..], ProblemStatus::Fixed),
            (&[Fixed, Changed], ProblemStatus::Unresolved),
            (&[], ProblemStatus::Unresolved),
            (&[Fixed, Changed, Failing], ProblemStatus::NotFound),
        ] {
            assert_eq!(classify_old_problem(statuses), expected);
        }
    }
}
