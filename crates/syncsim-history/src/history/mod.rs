//! Follows each problem through the summaries of a team's campaigns.

mod fix;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{
    CampaignOverview, CampaignSummary, HistoryEntry, Labels, ProblemId, ProblemStatus,
};
use syncsim_gate::FailureStatus;
use syncsim_report::history::{
    HISTORY_VERSION, History, HistoryCampaign, Occurrence, ProblemHistory, SummaryState,
};

use self::fix::{count_decided_seeds, decide_state, get_summary};

pub fn get_submission_time(overview: &CampaignOverview) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(overview.submitted_at_unix_millis)
}

pub fn format_submission_time(overview: &CampaignOverview) -> String {
    humantime::format_rfc3339_seconds(get_submission_time(overview)).to_string()
}

/// `entries` ascend, and are the team's last campaigns with `labels`, or all of those unless `is_truncated`.
pub fn create_history(
    entries: &[HistoryEntry],
    labels: Labels,
    accepted_campaign: Option<CampaignId>,
    is_truncated: bool,
) -> History {
    debug_assert!(entries.is_sorted_by_key(|entry| entry.overview.id));
    let campaigns = Vec::from_iter(entries.iter().map(describe_campaign));
    let describe_problem = |(id, (title, occurrences)): (ProblemId, (&str, Vec<Occurrence>))| {
        let (state, evidence) = decide_state(entries, id, &occurrences);
        let failure_count = occurrences.iter().map(|it| it.failure_count).sum();
        let summaries = list_exposed_summaries(entries, &occurrences);
        let seed_count = summaries.iter().copied().map(count_decided_seeds).sum();
        let [first, last] =
            [0, occurrences.len() - 1].map(|index| &campaigns[occurrences[index].campaign_index]);
        ProblemHistory {
            id: id.to_string(),
            title: title.to_owned(),
            state,
            evidence,
            first_campaign_id: first.campaign_id.clone(),
            first_seen_at: first.submitted_at.clone(),
            last_campaign_id: last.campaign_id.clone(),
            last_seen_at: last.submitted_at.clone(),
            failure_count,
            seed_count,
            rate: compute_rate(failure_count, seed_count),
            is_rate_lower_bound: summaries.iter().any(|it| it.unclassified_count > 0),
            occurrences,
        }
    };
    let mut problems = Vec::from_iter(list_occurrences(entries).into_iter().map(describe_problem));
    problems.sort_by_key(|problem| {
        let last = problem.get_last_occurrence();
        let index = Reverse(last.campaign_index);
        (
            problem.state,
            index,
            last.status,
            Reverse(last.failure_count),
        )
    });
    History {
        version: HISTORY_VERSION,
        labels: labels.into(),
        accepted_campaign_id: accepted_campaign.map(|id| id.to_string()),
        is_truncated,
        campaigns,
        problems,
    }
}

fn compute_rate(failure_count: u64, seed_count: u64) -> f64 {
    failure_count as f64 / seed_count.max(1) as f64
}

fn describe_campaign(entry: &HistoryEntry) -> HistoryCampaign {
    let overview = &entry.overview;
    let summary = entry.summary.as_ref();
    let counts = summary.map_or(overview.counts, |summary| summary.counts);
    HistoryCampaign {
        campaign_id: overview.id.to_string(),
        name: overview.name.clone(),
        labels: overview.labels.clone().into(),
        submitted_at: format_submission_time(overview),
        expired: overview.is_expired(),
        summary: match summary {
            Some(_) if entry.is_current => SummaryState::Current,
            Some(_) => SummaryState::Revised,
            None => SummaryState::Pending,
        },
        build: summary.map(|summary| summary.build.to_string()),
        exit_status: summary.and_then(|summary| summary.exit_status),
        seed_count: counts.seed_count,
        pass_count: counts.pass_count,
        fail_count: counts.fail_count,
        harness_error_count: counts.harness_error_count,
        unclassified_count: summary.map_or(0, |summary| summary.unclassified_count),
    }
}

/// Returns each problem's title and occurrences.
fn list_occurrences(entries: &[HistoryEntry]) -> BTreeMap<ProblemId, (&str, Vec<Occurrence>)> {
    let mut problems = BTreeMap::new();
    for (campaign_index, entry) in entries.iter().enumerate() {
        let Some(summary) = &entry.summary else {
            continue;
        };
        for problem in &summary.problems {
            let (_, occurrences) = problems
                .entry(problem.id)
                .or_insert((problem.title.as_str(), Vec::new()));
            occurrences.push(Occurrence {
                campaign_index,
                campaign_id: entry.overview.id.to_string(),
                status: convert_status(problem.status),
                failure_count: problem.failure_count,
                masked_count: problem.masked_count,
                rate: compute_rate(problem.failure_count, count_decided_seeds(summary)),
                example_seed: problem.example_seed,
            });
        }
    }
    problems
}

/// Campaigns without an occurrence count too, or a rare problem would seem to fail one seed of each campaign.
fn list_exposed_summaries<'a>(
    entries: &'a [HistoryEntry],
    occurrences: &[Occurrence],
) -> Vec<&'a CampaignSummary> {
    let summaries = occurrences.iter().map(|it| get_summary(entries, it));
    let workloads = BTreeSet::from_iter(summaries.map(|summary| summary.workload));
    let indexes = occurrences[0].campaign_index..=occurrences[occurrences.len() - 1].campaign_index;
    let summaries = entries[indexes].iter().filter_map(|it| it.summary.as_ref());
    summaries
        .filter(|summary| workloads.contains(&summary.workload))
        .collect()
}

fn convert_status(status: ProblemStatus) -> FailureStatus {
    match status {
        ProblemStatus::Regression => FailureStatus::Regression,
        ProblemStatus::New => FailureStatus::New,
        ProblemStatus::Review => FailureStatus::Review,
        ProblemStatus::Explained => FailureStatus::Explained,
        ProblemStatus::Known => FailureStatus::Known,
    }
}
