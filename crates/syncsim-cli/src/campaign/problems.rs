//! The problems of a campaign on a farm, estimated from one shrunk failure of each group.
//!
//! It executes nothing, so it merges more bugs than the analysis of an export does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{
    CampaignStatus, FailureEntry, FailureGroup, Request, Response, ShrinkState,
};
use syncsim_farm::record::ShrinkResult;
use syncsim_problems::{FailureSet, FoundProblem, Origin, estimate_problems};
use syncsim_report::group::order_groups;
use syncsim_runner::failure::{Failure, FailureGroupKey, ShrunkFailure};

use super::input::{CampaignInput, parse_document};
use crate::error::CliResult;

/// Later groups, which are the rarest variants of earlier ones, belong to no problem.
const MAX_GROUP_COUNT: usize = 500;
const CONCURRENT_REQUEST_COUNT: usize = 16;

/// An element of `problems` in a campaign's status.
#[derive(Serialize)]
pub struct EstimatedProblem {
    pub id: String,
    pub title: String,
    pub failure_count: u64,
    /// Indexes into the status's `failure_groups`.
    pub groups: Vec<usize>,
    pub seed: Seed,
    #[serde(skip)]
    pub example: ShrunkFailure,
    /// The keys of its shrunk groups.
    #[serde(skip)]
    pub group_keys: BTreeSet<FailureGroupKey>,
}

pub(super) fn list_ordered_groups(status: &CampaignStatus) -> Vec<&FailureGroup> {
    order_groups(status.failure_groups.iter().collect(), |group| {
        (&group.key, group.failure_count)
    })
}

/// It keeps each group's example, so that a later estimate requests only those of new groups.
#[derive(Default)]
pub struct ProblemEstimator {
    examples: BTreeMap<FailureGroupKey, (Seed, ShrunkFailure)>,
}

impl ProblemEstimator {
    /// Returns the most frequent problem first.
    pub async fn estimate_problems(
        &mut self,
        client: &FarmClient,
        status: &CampaignStatus,
    ) -> CliResult<Vec<EstimatedProblem>> {
        let groups = list_ordered_groups(status);
        let shrunk_groups = groups
            .iter()
            .filter(|group| group.example_step_count.is_some());
        let shrunk_groups = Vec::from_iter(shrunk_groups.take(MAX_GROUP_COUNT));
        let new_groups =
            (shrunk_groups.iter()).filter(|group| !self.examples.contains_key(&group.key));
        let seeds = Vec::from_iter(new_groups.map(|group| group.example_seed));
        self.fetch_examples(client, status.overview.id, &seeds)
            .await?;
        let mut failures = FailureSet::default();
        for (seed, failure) in shrunk_groups
            .iter()
            .filter_map(|group| self.examples.get(&group.key))
        {
            failures.add_failure(Origin::Seed(*seed), failure);
        }
        let convert_problem = |problem: FoundProblem| {
            let indexes =
                (0..groups.len()).filter(|&index| problem.groups.contains(&groups[index].key));
            let indexes = Vec::from_iter(indexes);
            Some(EstimatedProblem {
                id: problem.id,
                title: problem.title,
                failure_count: indexes
                    .iter()
                    .map(|&index| groups[index].failure_count)
                    .sum(),
                groups: indexes,
                seed: problem.example.0.get_seed()?,
                example: problem.example.1,
                group_keys: problem.groups,
            })
        };
        let problems = estimate_problems(&failures).into_iter();
        let mut problems = Vec::from_iter(problems.filter_map(convert_problem));
        problems.sort_by_key(|problem| Reverse(problem.failure_count));
        add_unshrunk_groups(&mut problems, &groups);
        problems.sort_by_key(|problem| Reverse(problem.failure_count));
        Ok(problems)
    }

    async fn fetch_examples(
        &mut self,
        client: &FarmClient,
        campaign: CampaignId,
        seeds: &[Seed],
    ) -> CliResult<()> {
        for batch in seeds.chunks(CONCURRENT_REQUEST_COUNT) {
            let mut requests = tokio::task::JoinSet::new();
            for &seed in batch {
                let client = client.clone();
                requests.spawn(async move { fetch_failure_entry(&client, campaign, seed).await });
            }
            for result in requests.join_all().await {
                if let Some(entry) = result?
                    && let Some(failure) = parse_shrunk_failure(&entry)?
                {
                    (self.examples).insert(failure.get_group_key(), (entry.seed, failure));
                }
            }
        }
        Ok(())
    }
}

/// Most failures are shrunk only after the last verdict. Until then, they count for the first of `problems`
/// that has their oracle and kind.
fn add_unshrunk_groups(problems: &mut [EstimatedProblem], groups: &[&FailureGroup]) {
    let indexed_groups = groups.iter().enumerate();
    for (index, group) in indexed_groups.filter(|(_, group)| group.example_step_count.is_none()) {
        let has_symptom = |&other: &usize| {
            let key = &groups[other].key;
            key.oracle == group.key.oracle && key.kind == group.key.kind
        };
        if let Some(problem) = problems
            .iter_mut()
            .find(|problem| problem.groups.iter().any(has_symptom))
        {
            problem.failure_count += group.failure_count;
            problem.groups.push(index);
        }
    }
}

/// Returns `None` unless `seed` has a failure or a harness error.
pub async fn fetch_failure_entry(
    client: &FarmClient,
    campaign: CampaignId,
    seed: Seed,
) -> CliResult<Option<FailureEntry>> {
    let request = Request::ListFailures {
        campaign,
        first: seed,
        max_count: 1,
    };
    Ok(match client.call_leader(&request).await? {
        Response::Failures(page) => page.entries.into_iter().find(|entry| entry.seed == seed),
        _ => None,
    })
}

/// `entry` must have the verdict `fail`.
pub fn parse_failure(entry: &FailureEntry, input: &CampaignInput) -> CliResult<Failure> {
    let mut records = entry.results.iter();
    let result = records.find_map(|record| match &record.outcome {
        Outcome::Fail(violation) => Some((violation, record.trace_hash)),
        _ => None,
    });
    let (violation, trace_hash) = result.ok_or_else(|| {
        ClientError::InvalidResponse(format!("failing seed {} has no failing result", entry.seed))
    })?;
    Ok(Failure {
        seed: entry.seed,
        build: input.spec.build,
        engine_options: Some(input.build.get_options().clone()),
        scenario: input.scenario.clone(),
        violation: (**violation).clone(),
        trace_hash,
        shrunk_failure: parse_shrunk_failure(entry)?,
        problem_members: Default::default(),
    })
}

fn parse_shrunk_failure(entry: &FailureEntry) -> CliResult<Option<ShrunkFailure>> {
    match &entry.shrink {
        ShrinkState::Ended(ShrinkResult::Shrunk { shrunk_failure, .. }) => {
            parse_document(shrunk_failure, "shrunk failure").map(Some)
        }
        _ => Ok(None),
    }
}
