//! Decides whether a problem is fixed.
//!
//! A campaign *shows* a problem if it has an occurrence, if the problem's known failure fails on its build, or if
//! another campaign of that build has an occurrence. Only the campaigns after the last such one count:
//!
//! | First row that applies to them | State |
//! | --- | --- |
//! | The last result of the problem's known failures is a pass, which they did not have at its last occurrence | `Fixed` |
//! | So many seeds of its workload pass that its rate makes their passes improbable | `Fixed` |
//! | One has its workload | `Unconfirmed` |
//! | Otherwise | `Open` |

use std::collections::BTreeSet;

use rangemap::RangeInclusiveSet;
use syncsim_farm::message::{CampaignSummary, FileResult, HistoryEntry, ProblemId};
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

/// `entries` ascend, and so do the problem's `occurrences`.
pub(super) fn decide_state(
    entries: &[HistoryEntry],
    problem: ProblemId,
    occurrences: &[Occurrence],
) -> (ProblemState, Option<FixEvidence>) {
    let last = occurrences.last().expect("a problem has occurred");
    let last_summary = get_summary(entries, last);
    let builds = BTreeSet::from_iter(occurrences.iter().map(|it| get_summary(entries, it).build));
    let shows_problem = |entry: &HistoryEntry| {
        entry.summary.as_ref().is_some_and(|summary| {
            builds.contains(&summary.build)
                || find_file_result(summary, problem) == Some(FileResult::Failing)
        })
    };
    let last_index = entries.iter().rposition(shows_problem);
    let (earlier, later) = entries.split_at(last_index.expect("an occurrence shows it") + 1);
    let later = Vec::from_iter(later.iter().filter_map(|entry| {
        let summary = entry.summary.as_ref().filter(|_| entry.is_current)?;
        (summary.engine_name == last_summary.engine_name).then_some((entry.overview.id, summary))
    }));

    // A file that passed beside an occurrence is not the whole problem.
    if find_file_result(last_summary, problem) != Some(FileResult::Passing)
        && let Some((id, FileResult::Passing)) = later
            .iter()
            .rev()
            .find_map(|(id, summary)| Some((id, find_file_result(summary, problem)?)))
    {
        let campaign_id = id.to_string();
        let evidence = FixEvidence::KnownFailurePasses { campaign_id };
        return (ProblemState::Fixed, Some(evidence));
    }
    let summaries = later.iter().map(|(_, summary)| *summary);
    let comparable = Vec::from_iter(summaries.filter(|it| it.workload == last_summary.workload));
    if comparable.is_empty() {
        return (ProblemState::Open, None);
    }
    let seed_count = count_distinct_passes(&comparable);
    let probability = compute_absence_probability(earlier, occurrences, seed_count);
    if probability > MAX_FIX_PROBABILITY {
        return (ProblemState::Unconfirmed, None);
    }
    let evidence = FixEvidence::PassingSeeds {
        seed_count,
        probability,
    };
    (ProblemState::Fixed, Some(evidence))
}

/// A seed that fails otherwise may mask the problem, and a repeated seed tests nothing new.
fn count_distinct_passes(summaries: &[&CampaignSummary]) -> u64 {
    let mut counted_seeds = RangeInclusiveSet::new();
    let mut pass_count = 0;
    for summary in summaries {
        // A harness error may be a new form of the problem, and so may an unclassified failure.
        if !matches!(summary.exit_status, Some(0 | 1 | 5)) || summary.unclassified_count > 0 {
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
