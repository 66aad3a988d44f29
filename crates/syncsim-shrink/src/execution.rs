//! What a search keeps of an execution's result.

use serde::{Deserialize, Serialize};
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation, Witness};
use syncsim_core::stage::Stage;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::recording::Recording;

/// A runner may report any count. No execution reaches this one, and no budget or limit overflows with it.
pub(crate) const MAX_EVENT_COUNT: u64 = 1 << 48;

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
