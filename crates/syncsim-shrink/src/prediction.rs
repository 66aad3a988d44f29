//! Predicts the next candidates of a search, so that idle cores can execute them early.
//!
//! Each candidate is accepted or rejected, so the possible continuations are a binary tree. A path
//! of it is found by repeating the search with assumed results. The prediction never changes what
//! the search does, only how long it waits.

use std::collections::{BTreeSet, BinaryHeap};

use syncsim_core::plan::Plan;

use crate::passes::run_passes;
use crate::search::{Attempt, Origin, Request, Search, Stopped};
use crate::state::{Execution, ShrinkState, hash_plan};

const PROBABILITY_ONE: u64 = 1 << 30;
/// The probability of an acceptance is estimated from this many latest candidates.
const ESTIMATE_LENGTH: usize = 12;

/// Returns the `count` most probable candidates that follow that of `request`, the most probable first.
pub(crate) fn predict_candidates(
    origin: &Origin,
    state: &ShrinkState,
    request: &Request<'_>,
    count: usize,
) -> Vec<Plan> {
    let acceptance = estimate_acceptance(request.attempts);
    let mut plan_hashes = BTreeSet::from([hash_plan(request.plan)]);
    let mut candidates: Vec<(u64, Plan)> = Vec::new();
    // A branch is its probability and its decisions, of which the last is an acceptance.
    let mut branches = BinaryHeap::from([(PROBABILITY_ONE, Vec::new())]);
    for _ in 0..count {
        let min_probability = candidates
            .get(count - 1)
            .map_or(0, |(probability, _)| *probability);
        let Some((mut probability, mut decisions)) =
            branches.pop().filter(|branch| branch.0 > min_probability)
        else {
            break;
        };
        let reject = |probability: u64| probability - probability * acceptance / PROBABILITY_ONE;
        let probabilities =
            std::iter::successors(Some(probability), |&previous| Some(reject(previous)));
        let length = (probabilities.take(count + 1))
            .filter(|&value| value > min_probability)
            .count();
        for plan in list_rejected_candidates(origin, state, request, &decisions, length) {
            if plan_hashes.insert(hash_plan(&plan)) {
                candidates.push((probability, plan));
            }
            branches.push((
                probability - reject(probability),
                [&decisions[..], &[true]].concat(),
            ));
            decisions.push(false);
            probability = reject(probability);
        }
        candidates.sort_by_key(|(probability, _)| std::cmp::Reverse(*probability));
        candidates.truncate(count);
    }
    candidates.into_iter().map(|(_, plan)| plan).collect()
}

fn estimate_acceptance(attempts: &[Attempt]) -> u64 {
    let executed = attempts
        .iter()
        .rev()
        .filter(|attempt| attempt.plan_hash.is_some());
    let latest = executed.take(ESTIMATE_LENGTH);
    let accepted = latest
        .clone()
        .filter(|attempt| matches!(attempt.accepted_plan, Ok(Some(_))));
    PROBABILITY_ONE * (accepted.count() as u64 + 1) / (latest.count() as u64 + 3)
}

/// Returns the next `length` candidates if those from `request` on get `decisions`, and all later ones are rejected.
fn list_rejected_candidates(
    origin: &Origin,
    state: &ShrinkState,
    request: &Request<'_>,
    decisions: &[bool],
    length: usize,
) -> Vec<Plan> {
    let mut plans = Vec::new();
    let mut is_finished = false;
    let mut assume_result = |next: Request<'_>| {
        let Some(position) = next.index.checked_sub(request.index) else {
            return Ok(state.get_execution(next.index).clone());
        };
        // The candidates that follow a recording depend on its content.
        is_finished |= plans.len() == length || next.recording.is_some();
        if is_finished {
            return Err(Stopped);
        }
        if position >= decisions.len() {
            plans.push(next.plan.clone());
        }
        Ok(Execution {
            event_count: Some(next.best.event_count),
            edit_count: next.best.edit_count,
            symptom: (decisions.get(position) == Some(&true)).then(|| next.best.symptom.clone()),
            recording: None,
        })
    };
    run_passes(
        &mut Search::new(&mut assume_result, origin, request.attempts),
        origin.options,
    );
    plans
}
