//! The saved state of a search: the results of its executions, in order.
//!
//! The search is a function of these results. So it resumes by starting again and reading them,
//! which needs neither its plans nor the position within a pass.

use serde::{Deserialize, Serialize};
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation, Witness};
use syncsim_core::stage::Stage;
use syncsim_core::time::{VirtualDuration, VirtualTime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::recording::Recording;

/// Rises when the encoding of [`ShrinkState`] changes.
const STATE_VERSION: u32 = 4;
/// A runner may report any count. No execution reaches this one, and no budget or limit overflows with it.
const MAX_EVENT_COUNT: u64 = 1 << 48;

/// Identifies a plan within one release.
pub fn hash_plan(plan: &Plan) -> u128 {
    hash_value(plan)
}

pub(crate) fn hash_value(value: &impl Serialize) -> u128 {
    xxh3_128(&postcard::to_stdvec(value).expect("a search's values have a postcard encoding"))
}

/// What the search uses of a violation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Symptom {
    pub oracle: Oracle,
    pub kind: String,
    pub witness: Witness,
    /// No later stage finds this failure.
    pub last_stage: Stage,
    /// When a read or an invariant has shown the failure, which may be long after the witness edit.
    pub observed_at: Option<VirtualTime>,
}

impl Symptom {
    /// A failure of a later stage is another one: a probe would supply the faults that `other`'s plan lacks.
    pub fn is_same_failure(&self, other: &Self) -> bool {
        self.oracle == other.oracle
            && self.kind == other.kind
            && other.last_stage <= self.last_stage
    }
}

impl From<&Violation> for Symptom {
    fn from(violation: &Violation) -> Self {
        Self {
            oracle: violation.oracle,
            kind: violation.kind.clone(),
            witness: violation.witness.clone(),
            last_stage: Stage::from_violation(violation),
            observed_at: parse_observation_time(&violation.message),
        }
    }
}

/// The execution continues after such a violation, and only the start of its message has the time.
/// A field of the witness would be missing from saved builds.
fn parse_observation_time(message: &str) -> Option<VirtualTime> {
    let (time, _) = message.strip_prefix("At ")?.split_once(',')?;
    Some(VirtualTime(time.parse::<VirtualDuration>().ok()?.0))
}

/// What the search uses of an execution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Execution {
    /// `None` if it ended without a result.
    pub event_count: Option<u64>,
    pub edit_count: u32,
    pub symptom: Option<Symptom>,
    pub recording: Option<Recording>,
}

impl Execution {
    pub fn new(result: Option<&ExecutionResult>, recording: Option<Recording>) -> Self {
        let symptom = result.and_then(|result| match &result.outcome {
            Outcome::Fail(violation) => Some(Symptom::from(&**violation)),
            _ => None,
        });
        Self {
            event_count: result.map(|result| result.event_count.min(MAX_EVENT_COUNT)),
            edit_count: result.map_or(0, |result| result.edit_count),
            symptom,
            recording,
        }
    }
}

/// What a search needs to know of the original plan's execution. A verdict has it.
#[derive(Clone, Copy, Debug)]
pub struct OriginalFailure<'a> {
    pub violation: &'a Violation,
    pub event_count: u64,
    pub edit_count: u32,
}

/// The progress of one search. A search that resumes from it has the outcome of an uninterrupted one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShrinkState {
    /// Each execution with the hash of its plan.
    executions: Vec<(u128, Execution)>,
    /// The IDs of the machines that have made the executions, if the caller records them. No search reads them.
    pub machine_ids: Vec<u64>,
}

impl ShrinkState {
    /// Returns the state after `plan` has failed with `result`, so that it is not executed again.
    pub fn from_original_result(plan: &Plan, result: &ExecutionResult) -> Self {
        Self {
            executions: vec![(hash_plan(plan), Execution::new(Some(result), None))],
            machine_ids: Vec::new(),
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
            executions: vec![(hash_plan(plan), execution)],
            machine_ids: Vec::new(),
        }
    }

    /// Returns whether both states have the same result of the original plan.
    pub fn has_same_original_result(&self, other: &Self) -> bool {
        self.executions.first() == other.executions.first()
    }

    pub fn get_execution_count(&self) -> usize {
        self.executions.len()
    }

    /// Returns a versioned encoding with a checksum. It is valid only for the same build and limits.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&(STATE_VERSION, &self.executions, &self.machine_ids))
            .expect("a state has a postcard encoding");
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
        let (executions, machine_ids): (Vec<(u128, Execution)>, _) =
            postcard::from_bytes(content).ok()?;
        let is_valid = (executions.iter())
            .all(|(_, execution)| execution.event_count <= Some(MAX_EVENT_COUNT));
        is_valid.then_some(Self {
            executions,
            machine_ids,
        })
    }

    pub(crate) fn get_execution(&self, index: usize) -> &Execution {
        &self.executions[index].1
    }

    /// Returns the execution at `index`, if it is of the plan with `plan_hash`.
    pub(crate) fn find_execution(&self, index: usize, plan_hash: u128) -> Option<&Execution> {
        let (hash, execution) = self.executions.get(index)?;
        (*hash == plan_hash).then_some(execution)
    }

    /// Replaces the executions from `index` on, which exist only if the passes have changed.
    pub(crate) fn set_execution(&mut self, index: usize, plan_hash: u128, execution: Execution) {
        self.executions.truncate(index);
        self.executions.push((plan_hash, execution));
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
                executions: vec![(0, execution)],
                machine_ids: vec![7],
            };
            assert_eq!(
                ShrinkState::from_bytes(&state.to_bytes()),
                is_valid.then_some(state)
            );
        }
    }
}
