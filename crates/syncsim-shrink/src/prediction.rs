//! Predicts the next candidates of a search, so that idle cores can execute them early.
//!
//! Each candidate is accepted or rejected, so the possible continuations are a binary tree. A path
//! of it is found by repeating the search with assumed results. The prediction never changes what
//! the search does, only how long it waits.

use std::collections::{BTreeSet, BinaryHeap};

use syncsim_core::plan::Plan;

use crate::execution::Execution;
use crate::options::EngineHost;
use crate::passes::run_passes;
use crate::search::{Attempt, Origin, Request, Search, Stopped};
use crate::state::ShrinkState;

const PROBABILITY_ONE: u64 = 1 << 30;
/// The probability of an acceptance is estimated from this many latest candidates, or from all
/// since the latest accepted one if those are more.
const ESTIMATE_LENGTH: usize = 12;
/// What it costs to derive and send a candidate, in units of work: in all, and for each step of the best plan.
const DERIVATION_WORK: u64 = 100;
const DERIVATION_WORK_PER_STEP: u64 = 1;
/// What it costs to repeat one known attempt of a search.
const REPETITION_WORK_PER_ATTEMPT: u64 = 2;
/// A unit of work of [`EngineHost::Processes`] takes at least this many times as long as a linked one.
const PROCESS_SLOWDOWN: u64 = 30;

/// The lowest probabilities at which a prediction is expected to save more time than it takes.
struct Thresholds {
    candidate: u64,
    /// Each branch repeats the search from its start.
    branch: u64,
}

impl Thresholds {
    fn new(origin: &Origin, request: &Request<'_>, event_count: u64) -> Self {
        let host = origin.options.host;
        let mut candidate_work = host.compute_work(request.plan, event_count);
        if host == EngineHost::Processes {
            candidate_work *= PROCESS_SLOWDOWN;
        }
        let compute_derivation_work =
            |plan: &Plan| DERIVATION_WORK + DERIVATION_WORK_PER_STEP * plan.steps.len() as u64;
        let derivation_work = compute_derivation_work(&request.best.plan);
        let repetition_work = compute_derivation_work(&origin.failing_plan.plan)
            + REPETITION_WORK_PER_ATTEMPT * request.attempts.len() as u64;
        let compute_threshold = |work: u64| PROBABILITY_ONE * work / candidate_work;
        Self {
            // A small window of a large plan costs more to derive, but then no branch is tried.
            candidate: compute_threshold(derivation_work).min(PROBABILITY_ONE / 4),
            branch: compute_threshold(repetition_work + 2 * derivation_work),
        }
    }
}

/// Returns up to `count` candidates that may follow that of `request`, the most probable first.
pub(crate) fn predict_candidates(
    origin: &Origin,
    state: &ShrinkState,
    request: &Request<'_>,
    count: usize,
) -> Vec<Plan> {
    let acceptance = estimate_acceptance(request.attempts);
    let event_count = estimate_event_count(state, request);
    let thresholds = Thresholds::new(origin, request, event_count);
    let mut plan_hashes = BTreeSet::new();
    let mut candidates: Vec<(u64, Plan)> = Vec::new();
    // A branch is its probability and its decisions, of which the last is an acceptance.
    let mut branches = BinaryHeap::from([(PROBABILITY_ONE, Vec::new())]);
    for _ in 0..count {
        let min_probability = candidates
            .get(count - 1)
            .map_or(thresholds.candidate, |(probability, _)| *probability);
        let Some((mut probability, mut decisions)) =
            branches.pop().filter(|branch| branch.0 > min_probability)
        else {
            break;
        };
        let reject = |probability: u64| probability - probability * acceptance / PROBABILITY_ONE;
        let probabilities =
            std::iter::successors(Some(probability), |&previous| Some(reject(previous)));
        let length = probabilities
            .take(count + 1)
            .filter(|&value| value > min_probability)
            .count();
        let assumptions = Assumptions {
            decisions: &decisions,
            event_count,
        };
        for (hash, plan) in list_rejected_candidates(origin, state, request, assumptions, length) {
            // The first branch starts with the candidate of `request`.
            if plan_hashes.insert(hash) && !decisions.is_empty() {
                candidates.push((probability, plan));
            }
            let branch_probability = probability - reject(probability);
            if branch_probability > thresholds.branch {
                branches.push((branch_probability, [&decisions[..], &[true]].concat()));
            }
            decisions.push(false);
            probability = reject(probability);
        }
        candidates.sort_by_key(|(probability, _)| std::cmp::Reverse(*probability));
        candidates.truncate(count);
    }
    candidates.into_iter().map(|(_, plan)| plan).collect()
}

fn estimate_acceptance(attempts: &[Attempt]) -> u64 {
    let executed = attempts.iter().rev().filter(|it| it.plan_hash.is_some());
    let is_accepted = |attempt: &&Attempt| matches!(attempt.accepted_plan, Ok(Some(_)));
    let rejected_count = executed.clone().take_while(|it| !is_accepted(it)).count();
    let latest = executed.take(rejected_count.max(ESTIMATE_LENGTH));
    let accepted_count = latest.clone().filter(is_accepted).count();
    PROBABILITY_ONE * (accepted_count as u64 + 1) / (latest.count() as u64 + 3)
}

/// Returns the mean of the latest candidates. That of the best plan would end a pass's budget too
/// early, because a window or a sample is much smaller.
fn estimate_event_count(state: &ShrinkState, request: &Request<'_>) -> u64 {
    let indexes = (1..request.index).rev().take(ESTIMATE_LENGTH);
    let counts = indexes.filter_map(|index| state.executions.get_execution(index).event_count);
    let mean = counts
        .clone()
        .sum::<u64>()
        .checked_div(counts.count() as u64);
    mean.unwrap_or(0).min(request.best.event_count)
}

#[derive(Clone, Copy)]
struct Assumptions<'a> {
    /// Whether each candidate from the current one on is accepted. All later ones are rejected.
    decisions: &'a [bool],
    /// That of a rejected candidate.
    event_count: u64,
}

/// Returns the `length` candidates that follow the decisions of `assumptions`, with their hashes.
fn list_rejected_candidates(
    origin: &Origin,
    state: &ShrinkState,
    request: &Request<'_>,
    Assumptions {
        decisions,
        event_count,
    }: Assumptions<'_>,
    length: usize,
) -> Vec<(u128, Plan)> {
    let mut plans = Vec::new();
    let mut is_finished = false;
    let mut assume_result = |next: Request<'_>| {
        let Some(position) = next.index.checked_sub(request.index) else {
            return Ok(state.executions.get_execution(next.index).clone());
        };
        // The candidates that follow a recording depend on its content.
        is_finished |= plans.len() == length || next.recording.is_some();
        if is_finished {
            return Err(Stopped);
        }
        if position >= decisions.len() {
            plans.push((next.plan_hash, next.plan.clone()));
        }
        let is_accepted = decisions.get(position) == Some(&true);
        Ok(Execution {
            event_count: Some(if is_accepted {
                next.best.event_count
            } else {
                event_count
            }),
            edit_count: next.best.edit_count,
            symptom: is_accepted.then(|| next.best.symptom.clone()),
            recording: None,
        })
    };
    run_passes(
        &mut Search::new(&mut assume_result, origin, request.attempts),
        origin.options,
    );
    plans
}
