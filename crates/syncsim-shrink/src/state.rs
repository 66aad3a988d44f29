//! The saved state of a search: the results of its executions, in order.
//!
//! The search is a function of these results. So it resumes by starting again and reading them,
//! which needs neither its plans nor the position within a pass.

use serde::{Deserialize, Serialize};
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Violation};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::execution::{Execution, MAX_EVENT_COUNT};
use crate::subsearch::SubsearchResult;

/// Rises when the encoding of [`ShrinkState`] changes.
const STATE_VERSION: u32 = 5;

/// Identifies a plan within one release.
pub fn hash_plan(plan: &Plan) -> u128 {
    hash_value(plan)
}

pub(crate) fn hash_value(value: &impl Serialize) -> u128 {
    xxh3_128(&postcard::to_stdvec(value).expect("a search's values have a postcard encoding"))
}

/// What a search needs to know of the original plan's execution. A verdict has it.
#[derive(Clone, Copy, Debug)]
pub struct OriginalFailure<'a> {
    pub violation: &'a Violation,
    pub event_count: u64,
    pub edit_count: u32,
}

/// Executions in order, each with the hash of its plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExecutionLog(Vec<(u128, Execution)>);

/// The progress of one search. A search that resumes from it has the outcome of an uninterrupted one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShrinkState {
    pub(crate) executions: ExecutionLog,
    /// The result of each subsearch that has ended, with the hash of its input.
    pub(crate) subsearches: Vec<(u128, SubsearchResult)>,
    /// Those of the subsearch that this machine is running.
    pub(crate) subsearch_executions: ExecutionLog,
    /// The IDs of the machines that have made the executions, if the caller records them. No search reads them.
    pub machine_ids: Vec<u64>,
}

impl ShrinkState {
    /// Returns the state after `plan` has failed with `result`, so that it is not executed again.
    pub fn from_original_result(plan: &Plan, result: &ExecutionResult) -> Self {
        Self {
            executions: ExecutionLog(vec![(hash_plan(plan), Execution::new(Some(result), None))]),
            ..Self::default()
        }
    }

    /// Like [`Self::from_original_result`]. No text of the violation may be truncated.
    pub fn from_original_failure(plan: &Plan, failure: OriginalFailure<'_>) -> Self {
        let execution = Execution {
            event_count: Some(failure.event_count.min(MAX_EVENT_COUNT)),
            edit_count: failure.edit_count,
            symptom: Some(failure.violation.into()),
            recording: None,
        };
        Self {
            executions: ExecutionLog(vec![(hash_plan(plan), execution)]),
            ..Self::default()
        }
    }

    /// Returns whether both states have the same result of the original plan.
    pub fn has_same_original_result(&self, other: &Self) -> bool {
        self.executions.0.first() == other.executions.0.first()
    }

    /// Returns the events of the original plan's result, if the state has one.
    pub fn find_original_event_count(&self) -> Option<u64> {
        self.executions.0.first()?.1.event_count
    }

    pub fn get_execution_count(&self) -> usize {
        let subsearches = self.subsearches.iter();
        let sample_count: usize = subsearches.map(|it| it.1.execution_count as usize).sum();
        self.executions.0.len() + sample_count + self.subsearch_executions.0.len()
    }

    /// Returns a versioned encoding with a checksum. It is valid only for the same build and limits.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes =
            postcard::to_stdvec(&(STATE_VERSION, self)).expect("a state has a postcard encoding");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` for damaged bytes and for another version. The search then starts over.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        if xxh3_64(content) != u64::from_le_bytes(*checksum) {
            return None;
        }
        let (STATE_VERSION, content) = postcard::take_from_bytes(content).ok()? else {
            return None;
        };
        let state: Self = postcard::from_bytes(content).ok()?;
        let mut executions = state
            .executions
            .0
            .iter()
            .chain(&state.subsearch_executions.0);
        let is_valid = executions.all(|(_, it)| it.event_count <= Some(MAX_EVENT_COUNT));
        is_valid.then_some(state)
    }
}

impl ExecutionLog {
    pub fn get_execution(&self, index: usize) -> &Execution {
        &self.0[index].1
    }

    /// Returns the execution at `index`, if it is of the plan with `plan_hash`.
    pub fn find_execution(&self, index: usize, plan_hash: u128) -> Option<&Execution> {
        let (hash, execution) = self.0.get(index)?;
        (*hash == plan_hash).then_some(execution)
    }

    /// Replaces the executions from `index` on, which exist only if the passes have changed.
    pub fn set_execution(&mut self, index: usize, plan_hash: u128, execution: Execution) {
        self.0.truncate(index);
        self.0.push((plan_hash, execution));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_with_an_impossible_event_count_is_refused() {
        for (event_count, is_valid) in [(MAX_EVENT_COUNT, true), (u64::MAX, false)] {
            let execution = Execution {
                event_count: Some(event_count),
                ..Execution::new(None, None)
            };
            let state = ShrinkState {
                executions: ExecutionLog(vec![(0, execution)]),
                machine_ids: vec![7],
                ..ShrinkState::default()
            };
            assert_eq!(
                ShrinkState::from_bytes(&state.to_bytes()),
                is_valid.then_some(state)
            );
        }
    }
}
