//! Finds the failures of a new bug that clustering has merged with a persisting problem.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_gate::is_regression;
use syncsim_problems::{create_problem_id, create_title};
use syncsim_report::problem::{FailureStatus, Problem};
use syncsim_runner::failure::ShrunkFailure;
use syncsim_triage::QueueExecutor;

use super::{RepeatedFailures, SavedCampaign};
use crate::error::CliResult;
use crate::input::FAILURES_DIRECTORY_NAME;
use crate::output::{create_problem, find_saved_verdict, get_relative_failure_path};

/// Of each failure group of a problem, this many plans are executed on the old build.
const MAX_PLAN_COUNT_PER_GROUP: usize = 32;

/// Returns an executor whose baseline is the build of `old`, or `None` if a build does not run on this machine.
pub fn create_executor(
    old: &SavedCampaign,
    new: &SavedCampaign,
) -> CliResult<Option<QueueExecutor>> {
    let queues = new.find_queue()?.zip(old.find_queue()?);
    Ok(queues.map(|(new_queue, old_queue)| {
        QueueExecutor::new(
            new.record.limits,
            (new_queue.clone(), new.summary.engine.clone()),
            Some((old_queue.clone(), old.summary.engine.clone())),
            None,
        )
    }))
}

/// Returns false for a problem whose example is a masked failure.
pub fn is_seed_failure(problem: &Problem) -> bool {
    (problem.failure_file).starts_with(FAILURES_DIRECTORY_NAME)
}

/// Returns true if the gate of `new` has shown that the build of `old` lacks `problem`. If that gate had another baseline,
/// a masked example is judged here, because `find_merged_regressions` reads only the seeds' own failures.
pub fn is_gate_regression(
    old: &SavedCampaign,
    new: &SavedCampaign,
    problem: &Problem,
) -> CliResult<bool> {
    let old_build = old.record.get_build_name();
    let baseline = (new.summary.known_failures.as_ref()).and_then(|gate| gate.baseline.as_deref());
    if baseline.is_some_and(|baseline| baseline == old_build) {
        return Ok(problem.status == Some(FailureStatus::Regression));
    }
    if !is_seed_failure(problem)
        && old_build != new.record.get_build_name()
        && let Some(failure) = new.load_shrunk_failure(&problem.failure_file)?
        && let Some(mut executor) = create_executor(old, new)?
    {
        return Ok(is_regression(&mut executor, &failure)?);
    }
    Ok(false)
}

/// Returns a problem for each of `persisting_ids`, which are problems of `new`, that has failures which the old build lacks.
pub fn find_merged_regressions(
    old: &SavedCampaign,
    new: &SavedCampaign,
    repeated: &RepeatedFailures,
    persisting_ids: &BTreeSet<&str>,
) -> CliResult<Vec<Problem>> {
    let executor = (!persisting_ids.is_empty()
        && old.record.get_build_name() != new.record.get_build_name())
    .then(|| create_executor(old, new));
    let Some(executor) = executor.transpose()?.flatten() else {
        return Ok(Vec::new());
    };
    let mut groups = BTreeMap::<_, Vec<(Seed, ShrunkFailure)>>::new();
    new.visit_failures(|failure| {
        let find_problem_id = || find_saved_verdict(&new.directory, failure.seed)?.problem;
        if !repeated.seeds.contains(&failure.seed)
            && let Some(id) = find_problem_id().filter(|id| persisting_ids.contains(id.as_str()))
            && let Some(shrunk) = failure.shrunk_failure
        {
            let group = groups.entry((id, shrunk.get_group_key())).or_default();
            if group.len() < MAX_PLAN_COUNT_PER_GROUP {
                group.push((failure.seed, shrunk));
            }
        }
    })?;
    let find_regression = |((id, _), failures): ((String, _), Vec<(Seed, ShrunkFailure)>)| {
        let executor = &mut executor.create_sibling();
        for (seed, failure) in failures {
            if is_regression(executor, &failure)? {
                return Ok(Some((id, seed, failure)));
            }
        }
        Ok(None)
    };
    let regressions: Vec<_> = groups
        .into_par_iter()
        .map(find_regression)
        .collect::<CliResult<_>>()?;
    let mut problems = BTreeMap::<String, Problem>::new();
    for (id, seed, failure) in regressions.into_iter().flatten() {
        let (violation, step_kinds) = (&failure.violation, failure.get_group_key().step_kinds);
        let file = get_relative_failure_path(seed);
        let problem = problems.entry(id).or_insert_with(|| Problem {
            id: format!("{}-{seed}", create_problem_id(violation, &step_kinds)),
            title: create_title(violation, &step_kinds),
            failure_count: 0,
            step_count: Some(failure.plan.steps.len()),
            expanded_step_count: failure.plan.find_expanded_step_count(),
            ..create_problem(&new.directory, seed, violation, file)
        });
        problem.failure_count += 1;
    }
    Ok(problems.into_values().collect())
}
