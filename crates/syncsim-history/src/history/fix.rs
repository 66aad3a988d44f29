//! Decides whether a problem is fixed.
//!
//! A campaign *shows* a problem if it has an occurrence, if the problem's known failure fails on its build, or if
//! another campaign of that build does. Only the campaigns after the last such one count:
//!
//! | First row that applies to them | State |
//! | --- | --- |
//! | So many seeds of its workload pass that its rate makes their passes improbable | `Fixed` |
//! | The last result of the problem's known failures is a pass, which they did not have at its last occurrence | `Unconfirmed` |
//! | One has its workload | `Unconfirmed` |
//! | Otherwise | `Open` |
//!
//! The first two rows use only the campaigns that [`list_conclusive_entries`] returns. A known failure that passes confirms
//! no fix, because a change of timing can move its bug beyond its plan.

use std::collections::BTreeSet;

use rangemap::RangeInclusiveSet;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignSummary, FileResult, HistoryEntry, ProblemId, ProblemStatus};
use syncsim_report::history::{FixEvidence, Occurrence, ProblemState};

const MAX_FIX_PROBABILITY: f64 = 0.001;

pub(super) fn count_decided_seeds(summary: &CampaignSummary) -> u64 {
    summary.counts.seed_count - summary.counts.pending_count
}

pub(super) fn get_summary<'a>(
    entries: &'a [HistoryEntry],
    occurrence: &Occurrence,
) -> &'a CampaignSummary {
    let summary = entries[occurrence.campaign_index].summary.as_ref();
    summary.expect("an occurrence is of a summary")
}

fn find_file_result(summary: &CampaignSummary, problem: ProblemId) -> Option<FileResult> {
    let results = &summary.file_results;
    let index = results.binary_search_by_key(&problem, |it| it.0).ok()?;
    Some(results[index].1)
}

fn find_last_file_result<'a>(
    entries: impl DoubleEndedIterator<Item = &'a HistoryEntry>,
    problem: ProblemId,
) -> Option<(CampaignId, FileResult)> {
    entries.rev().find_map(|entry| {
        let result = find_file_result(entry.summary.as_ref()?, problem)?;
        Some((entry.overview.id, result))
    })
}

/// Returns a filter for the campaigns of each build with a summary in `entries` that satisfies `predicate`.
fn create_build_filter(
    entries: &[HistoryEntry],
    predicate: impl Fn(&CampaignSummary) -> bool,
) -> impl Fn(&HistoryEntry) -> bool {
    let summaries = entries.iter().filter_map(|entry| entry.summary.as_ref());
    let builds = BTreeSet::from_iter(summaries.filter(|it| predicate(it)).map(|it| it.build));
    move |entry| {
        entry
            .summary
            .as_ref()
            .is_some_and(|it| builds.contains(&it.build))
    }
}

/// Returns the campaigns from `first_index` on whose build has no failure that could belong to `problem`.
fn list_conclusive_entries<'a>(
    entries: &'a [HistoryEntry],
    first_index: usize,
    problem: ProblemId,
    engine_name: &str,
) -> Vec<&'a HistoryEntry> {
    let summaries = entries.iter().filter_map(|entry| entry.summary.as_ref());
    let occurrences = summaries
        .flat_map(|it| &it.problems)
        .filter(|it| it.id == problem);
    let symptoms = BTreeSet::from_iter(occurrences.flat_map(|it| &it.symptoms));
    // One bug has other signatures, and so may have another problem, if its plans are shrunk less or differently.
    let has_similar_failure = create_build_filter(entries, |summary| {
        let mut other_symptoms = summary.problems.iter().flat_map(|it| &it.symptoms);
        summary.engine_name == engine_name
            && (other_symptoms.any(|it| symptoms.contains(it))
                || find_file_result(summary, problem) == Some(FileResult::Changed))
    });
    // Such a failure says nothing about one problem, so it does not invalidate the evidence of earlier builds.
    let has_unattributed_failure = create_build_filter(entries, |summary| {
        summary.unclassified_count + summary.counts.harness_error_count > 0
            || summary.exit_status == Some(3)
    });
    let is_conclusive = |entry: &&HistoryEntry| {
        entry.is_current
            && !has_unattributed_failure(entry)
            && entry.summary.as_ref().is_some_and(|summary| {
                summary.engine_name == engine_name && matches!(summary.exit_status, Some(0 | 1 | 5))
            })
    };
    let later = &entries[first_index..];
    let start = later
        .iter()
        .rposition(has_similar_failure)
        .map_or(0, |index| index + 1);
    later[start..].iter().filter(is_conclusive).collect()
}

/// `entries` ascend, and so do the problem's `occurrences`.
pub(super) fn decide_state<'a>(
    entries: &'a [HistoryEntry],
    problem: ProblemId,
    occurrences: &[Occurrence],
) -> (ProblemState, Option<FixEvidence>) {
    let last = occurrences.last().expect("a problem has occurred");
    let last_summary = get_summary(entries, last);
    let shows_problem = create_build_filter(entries, |summary| {
        summary.problems.iter().any(|it| it.id == problem)
            || find_file_result(summary, problem) == Some(FileResult::Failing)
    });
    let last_index = entries.iter().rposition(&shows_problem);
    let (earlier, later) = entries.split_at(last_index.expect("an occurrence shows it") + 1);
    let conclusive =
        list_conclusive_entries(entries, earlier.len(), problem, &last_summary.engine_name);

    let find_comparable = |entry: &'a HistoryEntry| {
        let summary = entry.summary.as_ref();
        summary.filter(|it| {
            it.engine_name == last_summary.engine_name && it.workload == last_summary.workload
        })
    };
    let seed_count = count_distinct_passes(conclusive.iter().copied().filter_map(find_comparable));
    let probability = compute_absence_probability(earlier, occurrences, seed_count);
    if probability <= MAX_FIX_PROBABILITY {
        let evidence = FixEvidence::PassingSeeds {
            seed_count,
            probability,
        };
        return (ProblemState::Fixed, Some(evidence));
    }
    // A file that passed beside an occurrence is not the whole problem.
    let showing = earlier.iter().filter(|entry| shows_problem(entry));
    let earlier_result = find_last_file_result(showing, problem).map(|(_, result)| result);
    if earlier_result != Some(FileResult::Passing)
        && let Some((id, FileResult::Passing)) =
            find_last_file_result(conclusive.iter().copied(), problem)
    {
        let campaign_id = id.to_string();
        let evidence = FixEvidence::KnownFailurePasses { campaign_id };
        return (ProblemState::Unconfirmed, Some(evidence));
    }
    if later.iter().find_map(find_comparable).is_some() {
        (ProblemState::Unconfirmed, None)
    } else {
        (ProblemState::Open, None)
    }
}

/// A seed that fails otherwise may mask the problem, and a repeated seed tests nothing new.
fn count_distinct_passes<'a>(summaries: impl Iterator<Item = &'a CampaignSummary>) -> u64 {
    let mut counted_seeds = RangeInclusiveSet::new();
    let mut pass_count = 0;
    for summary in summaries {
        // Such failures may end exactly the seeds that have the problem. The gate looks behind all other ones.
        let mut statuses = summary.problems.iter().map(|it| it.status);
        if statuses.any(|it| matches!(it, ProblemStatus::Regression | ProblemStatus::New)) {
            continue;
        }
        let Some(last) = summary.seeds.get_last() else {
            continue;
        };
        let seeds = summary.seeds.first.0..=last.0;
        let gaps = counted_seeds.gaps(&seeds);
        let new_count: u64 = gaps.map(|gap| gap.end() - gap.start() + 1).sum();
        pass_count += summary.counts.pass_count * new_count / summary.seeds.count;
        counted_seeds.insert(seeds);
    }
    pass_count
}

/// If the rate is unchanged, each of k failures is among the n earlier seeds, and not among the m later ones, with the
/// probability n / (n + m). The last occurrence alone may be a small campaign with a chance hit, and all together may
/// hide that the rate has fallen. So the higher of both results counts.
fn compute_absence_probability(
    earlier: &[HistoryEntry],
    occurrences: &[Occurrence],
    pass_count: u64,
) -> f64 {
    let compute = |failure_count: u64, seed_count: u64| {
        (seed_count as f64 / (seed_count + pass_count) as f64).powf(failure_count as f64)
    };
    let last = occurrences.last().expect("a problem has occurred");
    let last_summary = get_summary(earlier, last);
    let has_workload = |summary: &CampaignSummary| summary.workload == last_summary.workload;
    let comparable = occurrences
        .iter()
        .filter(|it| has_workload(get_summary(earlier, it)));
    let summaries = earlier[occurrences[0].campaign_index..].iter();
    let summaries = summaries.filter_map(|entry| entry.summary.as_ref());
    let seed_counts = summaries
        .filter(|it| has_workload(it))
        .map(count_decided_seeds);
    f64::max(
        compute(last.failure_count, count_decided_seeds(last_summary)),
        compute(
            comparable.map(|it| it.failure_count).sum(),
            seed_counts.sum(),
        ),
    )
}
