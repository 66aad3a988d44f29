//! Runs the subsearches of a shrink on idle cores, before the shrink needs them.

use std::task::Poll;

use syncsim_core::plan::Plan;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::{Subsearch, SubsearchResult, SubsearchSeries};

use crate::backend::interface::SubsearchReceiver;
use crate::queue::TaskQueue;

/// A subsearch that a leader has refused starts again. One that no other core can finish is left to the search.
const MAX_START_COUNT: u32 = 3;
/// It bounds the results that are kept while an earlier subsearch is late.
const MAX_ENTRY_COUNT: usize = 256;

/// The started successors of the subsearch that a shrink needs now, in the order of their series.
#[derive(Default)]
pub(crate) struct StartedSubsearches(Vec<Entry>);

struct Entry {
    subsearch: Subsearch,
    state: EntryState,
    start_count: u32,
}

enum EntryState {
    Running(SubsearchReceiver),
    /// `None` if it has ended without a result.
    Ended(Option<SubsearchResult>),
}

impl StartedSubsearches {
    /// Returns the result of `subsearch` if it has arrived, and cancels its predecessors.
    pub fn take_result(&mut self, subsearch: &Subsearch) -> Option<SubsearchResult> {
        for entry in &mut self.0 {
            if let EntryState::Running(poll_result) = &mut entry.state
                && let Poll::Ready(result) = poll_result()
            {
                entry.state = EntryState::Ended(result);
            }
        }
        let index = self.0.iter().position(|it| it.subsearch == *subsearch)?;
        self.0.drain(..index);
        match &mut self.0[0].state {
            EntryState::Ended(result) => result.take(),
            EntryState::Running(_) => None,
        }
    }

    /// Gives each idle job slot of `queue` one of `successors`, the earliest first.
    pub fn start_successors(
        &mut self,
        queue: &TaskQueue,
        (plan, limits): (&Plan, ExecutionLimits),
        successors: &SubsearchSeries,
    ) {
        let find_entry =
            |subsearch: &Subsearch| self.0.iter().find(|it| it.subsearch == *subsearch);
        let is_winner = |entry: &Entry| matches!(&entry.state, EntryState::Ended(Some(it)) if it.has_failing_sample());
        let is_repeatable = |entry: &Entry| {
            matches!(entry.state, EntryState::Ended(None)) && entry.start_count < MAX_START_COUNT
        };
        let mut subsearches = successors
            .clone()
            .take(MAX_ENTRY_COUNT)
            .take_while(|it| !find_entry(it).is_some_and(is_winner))
            .filter(|it| find_entry(it).is_none_or(is_repeatable));
        for (subsearch, receiver) in queue.start_subsearches(plan, limits, &mut subsearches) {
            let state = EntryState::Running(receiver);
            if let Some(entry) = self.0.iter_mut().find(|it| it.subsearch == subsearch) {
                entry.state = state;
                entry.start_count += 1;
            } else {
                self.0.push(Entry {
                    subsearch,
                    state,
                    start_count: 1,
                });
            }
        }
    }
}
