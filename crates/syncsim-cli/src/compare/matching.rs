//! Decides which problems of the new campaign the old one had, by executing the old plans on the new build.
//!
//! Equal IDs are no evidence: two bugs can have one symptom and need the same kinds of steps. Clustering is not
//! enough either, because an old plan may meet a new bug. So the new plans are executed on the old build too.

use std::collections::BTreeSet;

use rayon::prelude::*;
use syncsim_core::contract::Contract;
use syncsim_executor::ExecutorError;
use syncsim_gate::find_moved_failure;
use syncsim_problems::{EvidenceCollector, FailureSet, Origin, SavedPlanResult, find_problems};
use syncsim_report::comparison::{ComparedProblem, ProblemStatus};
use syncsim_report::problem::{Problem, SavedPlanStatus};
use syncsim_report::summary::Summary;

use super::regressions::{
    create_executor, find_merged_regressions, is_gate_regression, is_seed_failure,
};
use super::{RepeatedFailures, SavedCampaign};
use crate::error::{CliError, CliResult};
use crate::terminal::{print_warning, quote_path};

/// One plan may pass on the new build only because its timing has changed.
const MAX_PLAN_COUNT_PER_PROBLEM: usize = 8;
/// The samples that are executed beyond the saved plans.
const MAX_SAMPLE_COUNT: usize = 400;

/// A saved plan of the old campaign.
struct OldPlan {
    problem_index: usize,
    /// The number of failures that it stands for.
    weight: u64,
    result: SavedPlanResult,
}

/// Returns every problem of `new`, and those of `old` that are fixed or that none of them continues.
pub fn match_problems(
    old: &SavedCampaign,
    new: &SavedCampaign,
    repeated: &RepeatedFailures,
) -> CliResult<Vec<ComparedProblem>> {
    let mut plans = Vec::new();
    let mut matches = vec![BTreeSet::new(); new.summary.problems.len()];
    if !old.summary.problems.is_empty() {
        let mut collector = EvidenceCollector::new(new.get_queue()?.clone(), new.record.limits);
        plans = execute_old_plans(old, &collector, &new.summary.engine.contract)?;
        replace_moved_plans(old, new, &mut plans)?;
        if !matches.is_empty() && plans.iter().any(|plan| plan.result.failure.is_some()) {
            matches = cluster_with_old_plans(new, &plans, &mut collector)?;
        }
        add_repeated_matches(&old.summary, &new.summary, repeated, &mut matches);
        if matches.iter().any(|old_indexes| !old_indexes.is_empty()) {
            remove_refuted_matches(old, new, &mut matches)?;
        }
    }
    for (problem, old_indexes) in new.summary.problems.iter().zip(&mut matches) {
        if !old_indexes.is_empty() && is_gate_regression(old, new, problem)? {
            old_indexes.clear();
        }
    }
    let mut problems = Vec::new();
    for (index, problem) in old.summary.problems.iter().enumerate() {
        let plans = plans.iter().filter(|plan| plan.problem_index == index);
        let results = Vec::from_iter(plans.map(|plan| (plan.result.status, plan.weight)));
        let is_matched = matches
            .iter()
            .any(|old_indexes| old_indexes.contains(&index));
        if let Some(status) = classify_old_problem(&results, is_matched) {
            for old_indexes in matches
                .iter_mut()
                .filter(|old_indexes| old_indexes.len() > 1)
            {
                old_indexes.remove(&index);
            }
            problems.push(ComparedProblem {
                status,
                old_ids: Vec::new(),
                old_failure_count: problem.failure_count,
                problem: locate_problem(problem, old),
            });
        }
    }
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
            old_failure_count: (old_indexes.iter())
                .map(|&index| old.summary.problems[index].failure_count)
                .sum(),
            problem: locate_problem(problem, new),
        });
    }
    let persisting_ids = (problems.iter())
        .filter(|entry| entry.status == ProblemStatus::Persisting)
        .map(|entry| entry.problem.id.as_str());
    for problem in find_merged_regressions(old, new, repeated, &persisting_ids.collect())? {
        problems.push(ComparedProblem {
            status: ProblemStatus::New,
            old_ids: Vec::new(),
            old_failure_count: 0,
            problem: locate_problem(&problem, new),
        });
    }
    Ok(problems)
}

/// A change of timing can make every plan of a problem pass. A failing variant then replaces its first plan.
fn replace_moved_plans(
    old: &SavedCampaign,
    new: &SavedCampaign,
    plans: &mut [OldPlan],
) -> CliResult<()> {
    let Some(executor) = create_executor(old, new)? else {
        return Ok(());
    };
    let problems =
        plans.par_chunk_by_mut(|first, second| first.problem_index == second.problem_index);
    problems.try_for_each(|plans| {
        let file = &old.summary.problems[plans[0].problem_index].failure_file;
        if plans
            .iter()
            .all(|plan| plan.result.status == SavedPlanStatus::Fixed)
            && let Some(saved) = old.load_shrunk_failure(file)?
            && let Some(failure) = find_moved_failure(&mut executor.create_sibling(), &saved)?
        {
            plans[0].result = SavedPlanResult {
                status: SavedPlanStatus::Failing,
                failure: Some(failure),
            };
        }
        Ok(())
    })
}

/// Matches each problem of `new` whose example is a repeated failure with the old problems of its symptom.
fn add_repeated_matches(
    old: &Summary,
    new: &Summary,
    repeated: &RepeatedFailures,
    matches: &mut [BTreeSet<usize>],
) {
    for (problem, old_indexes) in new.problems.iter().zip(matches) {
        // A remainder's file is not the seed's own failure.
        let is_repeated = repeated.seeds.contains(&problem.seed) && is_seed_failure(problem);
        let find_old_problem =
            |is_match: &dyn Fn(&Problem) -> bool| old.problems.iter().position(is_match);
        if is_repeated && old_indexes.is_empty() {
            let has_symptom = |&group: &usize| {
                (old.failure_groups.get(group)).is_some_and(|group| {
                    (group.oracle, &group.kind) == (problem.oracle, &problem.kind)
                })
            };
            let same_example = find_old_problem(&|other| {
                other.failure_file == problem.failure_file && other.id == problem.id
            });
            // Shrinking can slip from a repeated failure to a new bug, so a shrunk plan needs the same example.
            let same_symptom = find_old_problem(&|other| {
                problem.step_count.is_none() && other.groups.iter().any(has_symptom)
            });
            old_indexes.extend(same_example.or(same_symptom));
        }
    }
}

/// Clears the matches of each problem of `new` that the old build does not have. A build that does not run
/// on this machine, or refuses a plan, refutes nothing.
fn remove_refuted_matches(
    old: &SavedCampaign,
    new: &SavedCampaign,
    matches: &mut [BTreeSet<usize>],
) -> CliResult<()> {
    let Some(queue) = old.find_queue()? else {
        print_warning(
            "the old build does not run on this machine, so a persisting problem rests on clustering alone",
        );
        return Ok(());
    };
    let collector = EvidenceCollector::new(queue.clone(), old.record.limits);
    let contract = &old.summary.engine.contract;
    let matches = matches.par_iter_mut().enumerate();
    (matches.filter(|(_, old_indexes)| !old_indexes.is_empty())).try_for_each(
        |(index, old_indexes)| {
            let mut results = Vec::new();
            for (file, weight) in list_plan_files(&new.summary, index) {
                let saved = new.load_shrunk_failure(file)?;
                let result = match saved.map(|it| collector.execute_saved_plan(&it, contract)) {
                    Some(Err(ExecutorError::Host(message))) => {
                        return Err(old.report_host_fault(&message));
                    }
                    result => result.and_then(Result::ok),
                };
                results.push((
                    result.map_or(SavedPlanStatus::Changed, |result| result.status),
                    weight,
                ));
            }
            if is_absent_from_build(&results) {
                old_indexes.clear();
            }
            Ok(())
        },
    )
}

/// `results` has the status and the weight of each of a problem's plans on a build, its example first.
/// The example alone may pass because of timing, and some other plans may belong to another bug.
fn is_absent_from_build(results: &[(SavedPlanStatus, u64)]) -> bool {
    let passes = results
        .iter()
        .filter(|(status, _)| *status == SavedPlanStatus::Fixed);
    let pass_weight: u64 = passes.map(|(_, weight)| weight).sum();
    let total_weight: u64 = results.iter().map(|(_, weight)| weight).sum();
    matches!(results, [(SavedPlanStatus::Fixed, _), ..]) && pass_weight * 2 >= total_weight
}

/// Returns `None` if a problem of the new campaign continues it. `is_matched` says whether one is
/// clustered with some of its plans, which may be the few that belong to another bug.
fn classify_old_problem(
    results: &[(SavedPlanStatus, u64)],
    is_matched: bool,
) -> Option<ProblemStatus> {
    let has_status = |expected| results.iter().any(|(status, _)| *status == expected);
    if is_matched {
        is_absent_from_build(results).then_some(ProblemStatus::Fixed)
    } else if has_status(SavedPlanStatus::Failing) {
        Some(ProblemStatus::NotFound)
    } else if results.is_empty() || has_status(SavedPlanStatus::Changed) {
        Some(ProblemStatus::Unresolved)
    } else {
        Some(ProblemStatus::Fixed)
    }
}

/// Returns `problem` with the absolute path of its failure file.
fn locate_problem(problem: &Problem, campaign: &SavedCampaign) -> Problem {
    let path = campaign.directory.join(&problem.failure_file);
    Problem {
        replay_command: format!("syncsim replay {}", quote_path(&path)),
        failure_file: path.to_string_lossy().into_owned(),
        status: None,
        ..problem.clone()
    }
}

/// Returns the file of the problem at `index`, and those of the groups that belong to no other,
/// each with the number of failures that it stands for.
fn list_plan_files(summary: &Summary, index: usize) -> Vec<(&str, u64)> {
    let problem = &summary.problems[index];
    let is_exclusive = |group: &&usize| {
        let owners = summary
            .problems
            .iter()
            .filter(|owner| owner.groups.contains(group));
        owners.count() == 1
    };
    let groups = (problem.groups.iter().filter(is_exclusive))
        .filter_map(|&group| summary.failure_groups.get(group))
        .filter(|group| group.step_count.is_some() && group.failure_file != problem.failure_file);
    let files = groups.map(|group| (group.failure_file.as_str(), group.failure_count));
    // The example stands for the failures of the groups that have no file here.
    let listed_count = files.clone().map(|(_, weight)| weight).sum();
    let example_weight = problem.failure_count.saturating_sub(listed_count).max(1);
    (std::iter::once((problem.failure_file.as_str(), example_weight)).chain(files))
        .take(MAX_PLAN_COUNT_PER_PROBLEM)
        .collect()
}

fn execute_old_plans(
    old: &SavedCampaign,
    collector: &EvidenceCollector,
    new_contract: &Contract,
) -> CliResult<Vec<OldPlan>> {
    let list_files = |index| {
        list_plan_files(&old.summary, index)
            .into_iter()
            .map(move |file| (index, file))
    };
    let files = Vec::from_iter((0..old.summary.problems.len()).flat_map(list_files));
    let execute_file = |(problem_index, (file, weight)): (usize, (&str, u64))| {
        let Some(saved) = old.load_shrunk_failure(file)? else {
            return Ok(None);
        };
        let result = collector
            .execute_saved_plan(&saved, new_contract)
            .map_err(|error| {
                let path = old.directory.join(file);
                CliError::InvalidInput(format!(
                    "cannot execute {} on the new build: {error}",
                    path.display()
                ))
            })?;
        Ok(Some(OldPlan {
            problem_index,
            weight,
            result,
        }))
    };
    (files.into_par_iter())
        .filter_map(|file| execute_file(file).transpose())
        .collect()
}

/// Returns, for each problem of `new`, the indexes of the old problems that have a plan in its example's cluster.
fn cluster_with_old_plans(
    new: &SavedCampaign,
    plans: &[OldPlan],
    collector: &mut EvidenceCollector,
) -> CliResult<Vec<BTreeSet<usize>>> {
    let mut failures = FailureSet::default();
    let mut example_origins = Vec::new();
    // The examples are first, so that each is a sample of its variant.
    for (index, problem) in new.summary.problems.iter().enumerate() {
        let origin = match is_seed_failure(problem) {
            true => Origin::Seed(problem.seed),
            false => Origin::Remainder(problem.seed, index),
        };
        let example = new.load_shrunk_failure(&problem.failure_file)?;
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
    // A deadline would make the exit status depend on the speed of this machine.
    collector.gather_evidence(&failures, plans.len() + MAX_SAMPLE_COUNT);
    let clusters = find_problems(&failures, Some(collector));
    let find_old_problems = |example: Option<Origin>| {
        let has_example =
            |origins: &&Vec<Origin>| example.is_some_and(|origin| origins.contains(&origin));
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
    use super::SavedPlanStatus::{Changed, Failing, Fixed};
    use super::*;

    #[test]
    fn problem_is_absent_if_its_example_and_half_of_its_plans_pass() {
        let is_absent_from_build = |passes: &[bool]| {
            let results = passes
                .iter()
                .map(|&has_passed| (if has_passed { Fixed } else { Failing }, 1));
            is_absent_from_build(&Vec::from_iter(results))
        };
        assert!(is_absent_from_build(&[true]));
        assert!(is_absent_from_build(&[true, false]));
        assert!(!is_absent_from_build(&[true, false, false]));
        assert!(!is_absent_from_build(&[false, true, true]));
    }

    #[test]
    fn problem_is_fixed_only_if_it_has_plans_and_all_pass() {
        for (statuses, expected) in [
            (&[Fixed, Fixed][..], ProblemStatus::Fixed),
            (&[Fixed, Changed], ProblemStatus::Unresolved),
            (&[], ProblemStatus::Unresolved),
            (&[Fixed, Changed, Failing], ProblemStatus::NotFound),
        ] {
            let results = Vec::from_iter(statuses.iter().map(|&status| (status, 1)));
            assert_eq!(classify_old_problem(&results, false), Some(expected));
        }
    }

    #[test]
    fn problem_is_fixed_although_a_few_of_its_plans_belong_to_a_persisting_one() {
        let classify = |results| classify_old_problem(results, true);
        assert_eq!(
            classify(&[(Fixed, 341), (Failing, 1), (Failing, 1)]),
            Some(ProblemStatus::Fixed)
        );
        assert_eq!(classify(&[(Fixed, 1), (Fixed, 1), (Failing, 341)]), None);
        assert_eq!(classify(&[(Failing, 1), (Fixed, 342)]), None);
    }
}
