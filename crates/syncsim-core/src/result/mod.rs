//! What one execution yields. Every field is a function of the build and the plan.

pub(crate) mod expectation;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::expectation::StateComparison;
use crate::contract::{Check, FaultKind, NodeContracts};
use crate::excuse::ExcuseReason;
use crate::id::{ClientId, EditId, ItemId, NotebookId, TraceHash};
use crate::unknown_name::{UnknownName, implement_open_enum};

/// The outcome and trace hash of one execution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionResult {
    /// How the execution ended.
    pub outcome: Outcome,
    /// The hash of all trace records.
    pub trace_hash: TraceHash,
    /// The number of clients that ran.
    pub client_count: u32,
    /// The number of edits that ran.
    pub edit_count: u32,
    /// The number of events.
    pub event_count: u64,
    /// What the execution exercised.
    pub coverage: Coverage,
}

/// How an execution ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// No oracle found a violation.
    Pass,
    /// An oracle found a violation.
    Fail(Box<Violation>),
    /// The execution says nothing about the engine's correctness.
    HarnessError(HarnessError),
}

/// An [`Outcome`] without its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeKind {
    /// No oracle found a violation.
    Pass,
    /// This oracle found a violation.
    Fail(Oracle),
    /// The execution could not be judged, for this reason.
    HarnessError(HarnessErrorReason),
}

/// The part of a result that all executions of one plan on one build must agree on.
///
/// `Kind` is [`OutcomeKind`], or its counterpart in a versioned encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint<Kind = OutcomeKind> {
    /// The outcome without its messages.
    pub outcome: Kind,
    /// The hash of all trace records.
    pub trace_hash: TraceHash,
}

impl Outcome {
    /// Returns the variant, with its oracle or reason.
    pub fn get_kind(&self) -> OutcomeKind {
        match self {
            Self::Pass => OutcomeKind::Pass,
            Self::Fail(violation) => OutcomeKind::Fail(violation.oracle),
            Self::HarnessError(error) => OutcomeKind::HarnessError(error.reason),
        }
    }
}

impl<Kind: From<OutcomeKind>> Fingerprint<Kind> {
    /// Returns the fingerprint of an execution that ended with `outcome` and `trace_hash`.
    pub fn new(outcome: &Outcome, trace_hash: TraceHash) -> Self {
        let outcome = outcome.get_kind().into();
        Self {
            outcome,
            trace_hash,
        }
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.outcome {
            OutcomeKind::Pass => write!(formatter, "pass"),
            OutcomeKind::Fail(oracle) => write!(formatter, "fail ({oracle})"),
            OutcomeKind::HarnessError(reason) => write!(formatter, "harness error ({reason})"),
        }?;
        write!(formatter, ", trace hash {}", self.trace_hash)
    }
}

impl ExecutionResult {
    /// Two executions agree if their fingerprints are equal.
    pub fn get_fingerprint(&self) -> Fingerprint {
        Fingerprint::new(&self.outcome, self.trace_hash)
    }
}

/// The judges of an execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum Oracle {
    /// Engine code returned an error, panicked or crashed.
    EngineError,
    /// The engine comes to rest after the barrier.
    Settlement,
    /// All members of a notebook show the same state.
    Convergence,
    /// The final state has every required edit.
    Durability,
    /// The final state is one that the edits and the conflict policy allow.
    Model,
    /// Each edit reaches the declared levels, and no acknowledgement is impossible.
    Acknowledgement,
    /// The state survives a restart, and a client with an empty disk obtains it.
    Recovery,
    /// Reads before settlement are valid and do not regress.
    View,
    /// An oracle of a newer release. Further variants follow this one.
    Unknown(UnknownName),
    /// No client receives a value of a notebook that it may not read.
    Isolation,
}

implement_open_enum!(Oracle);

/// An oracle's finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The oracle that found it.
    pub oracle: Oracle,
    /// The failure kind, such as `missing_edit` or a panic's source location. It holds no ID, time
    /// or count, because shrinking must preserve it and failures are grouped by it.
    pub kind: String,
    /// One sentence that names the values involved.
    pub message: String,
    /// The edit, item and clients involved.
    pub witness: Witness,
    /// Further lines for the reader: acknowledgement times, the expected and the actual state, a backtrace.
    pub details: Vec<String>,
}

impl Violation {
    /// Returns a violation without a witness or details.
    pub fn new(oracle: Oracle, kind: impl Into<String>, message: impl Into<String>) -> Box<Self> {
        Box::new(Self {
            oracle,
            kind: kind.into(),
            message: message.into(),
            witness: Witness::default(),
            details: Vec::new(),
        })
    }

    /// Returns true if `other` has the same oracle and failure kind.
    pub fn is_same_failure(&self, other: &Self) -> bool {
        self.oracle == other.oracle && self.kind == other.kind
    }

    /// Returns the fingerprint of an execution that ended with this violation and `trace_hash`.
    pub fn get_fingerprint(&self, trace_hash: TraceHash) -> Fingerprint {
        let outcome = OutcomeKind::Fail(self.oracle);
        Fingerprint {
            outcome,
            trace_hash,
        }
    }
}

/// The part of a plan that a violation is about. The shrinker slices to it first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// The edit that is missing or wrong.
    pub edit: Option<EditId>,
    /// The notebook that shows the violation.
    pub notebook: Option<NotebookId>,
    /// The note or row that shows it.
    pub item: Option<ItemId>,
    /// The clients involved.
    pub clients: Vec<ClientId>,
}

/// A reason why an execution or a seed says nothing about the engine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HarnessError {
    /// The class of the error.
    pub reason: HarnessErrorReason,
    /// What happened, with the values involved.
    pub message: String,
}

/// Why an execution or a seed has neither passed nor failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum HarnessErrorReason {
    /// A containment trap, or two different results for one seed.
    Nondeterminism,
    /// Three attempts ended without a result.
    AttemptsExhausted,
    /// The execution exceeded its memory limit.
    MemoryLimit,
    /// The execution exceeded the plan's `event_limit`.
    EventLimit,
    /// The plan is malformed or asks for what the engine's contract excludes.
    InvalidPlan,
    /// The plan's clients and edits were not all executed, or no edit took effect.
    VacuousExecution,
    /// The simulator, an oracle or the model panicked or crashed.
    InternalError,
    /// The engine made a call that the simulation does not provide.
    Unsupported,
    /// One handler exceeded its time limit in two attempts.
    HandlerTimeout,
    /// A reason of a newer release. Further variants follow this one.
    Unknown(UnknownName),
}

implement_open_enum!(HarnessErrorReason);

/// The key in [`Coverage::check_counts`] of the evaluations of an engine's invariants with `is_settled`.
pub const SETTLED_INVARIANTS_CHECK: &str = "settled_invariants";

/// The key in [`Coverage::check_counts`] of the values that a client showed, although the `isolation`
/// oracle found them in none of its deliveries. An execution adds 1 if a delivery looks compressed or
/// encrypted, or if deliveries grow with edits that their receiver may not read.
pub const UNDECODED_VALUES_COUNTER: &str = "isolation_undecoded_values";

/// The key in [`Coverage::check_counts`] of the deliveries to a client without access to some notebook, in
/// which the `isolation` oracle found no value. It cannot tell what those carry.
pub const VALUELESS_MESSAGES_COUNTER: &str = "isolation_messages_without_values";

/// The key in [`Coverage::check_counts`] of the searches for a leak that ended without a verdict: each
/// creation added a connection or a timer, and no edit kind updates the new items.
pub const UNJUDGED_CREATIONS_COUNTER: &str = "leak_unjudged_creations";

/// Counters that show what executions exercised. They add up over a campaign.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// How often each fault fired, by fault kind, `fault_point:NAME` or `FAULT@CLIENT_KIND`.
    pub fault_counts: BTreeMap<String, u64>,
    /// How often each "sometimes" assertion held. Declared ones that never held have the count 0.
    pub sometimes_counts: BTreeMap<String, u64>,
    /// How often timers of each name fired.
    pub timer_counts: BTreeMap<String, u64>,
    /// The edits that the final state had to contain.
    pub required_edit_count: u64,
    /// The required edits whose loss would have been visible in the final state.
    pub checked_edit_count: u64,
    /// Calls to the operating system's clocks that were answered from the simulation.
    pub clock_call_count: u64,
    /// Calls to the operating system's entropy sources that were answered from the simulation.
    pub entropy_call_count: u64,
    /// How often each enabled [`Check`] had something to compare. It has no entry for a check that
    /// does not apply to the model or the contract.
    #[serde(default)]
    pub check_counts: BTreeMap<String, u64>,
    /// How many edits of each kind the engine received and did not reject.
    #[serde(default)]
    pub edit_counts: BTreeMap<String, u64>,
    /// The acknowledged edits that were optional because of a restore of the backend or a revocation.
    #[serde(default)]
    pub excused_edit_count: u64,
    /// The edits that the final state was allowed to lack, by [`ExcuseReason`].
    #[serde(default)]
    pub excused_edit_counts: BTreeMap<String, u64>,
    /// The reads of an item that lacked an expected edit and were accepted, by [`ExcuseReason`].
    #[serde(default)]
    pub excused_read_counts: BTreeMap<String, u64>,
    /// The reads of an item before settlement that needed no excuse.
    #[serde(default)]
    pub judged_read_count: u64,
}

impl Coverage {
    /// Returns every map of named counters, so that the farm can bound their sizes.
    pub fn list_maps_mut(&mut self) -> impl Iterator<Item = &mut BTreeMap<String, u64>> {
        [
            &mut self.fault_counts,
            &mut self.sometimes_counts,
            &mut self.timer_counts,
            &mut self.check_counts,
            &mut self.edit_counts,
            &mut self.excused_edit_counts,
            &mut self.excused_read_counts,
        ]
        .into_iter()
    }

    /// Returns the key in `fault_counts` of the faults that the clients of `client_kind` have met.
    pub fn format_kind_key(fault: FaultKind, client_kind: &str) -> String {
        format!("{fault}@{client_kind}")
    }

    /// Adds `count` to the counter of `check`, unless it is switched off for every client.
    pub(crate) fn count_check(&mut self, contracts: &NodeContracts, check: Check, count: u64) {
        if contracts.has_any_client(|contract| contract.is_check_enabled(check)) {
            *self.check_counts.entry(check.to_string()).or_default() += count;
        }
    }

    /// Returns `counts` with the name of each reason as its key.
    pub(crate) fn name_reasons(counts: BTreeMap<ExcuseReason, u64>) -> BTreeMap<String, u64> {
        (counts.into_iter())
            .map(|(reason, count)| (reason.to_string(), count))
            .collect()
    }

    /// Adds the counters of `other`, saturating.
    pub fn merge(&mut self, other: &Self) {
        merge_counts(&mut self.check_counts, &other.check_counts);
        merge_counts(&mut self.edit_counts, &other.edit_counts);
        merge_counts(&mut self.excused_edit_counts, &other.excused_edit_counts);
        merge_counts(&mut self.excused_read_counts, &other.excused_read_counts);
        merge_counts(&mut self.fault_counts, &other.fault_counts);
        merge_counts(&mut self.sometimes_counts, &other.sometimes_counts);
        merge_counts(&mut self.timer_counts, &other.timer_counts);
        for (total, count) in [
            (&mut self.required_edit_count, other.required_edit_count),
            (&mut self.checked_edit_count, other.checked_edit_count),
            (&mut self.excused_edit_count, other.excused_edit_count),
            (&mut self.judged_read_count, other.judged_read_count),
            (&mut self.clock_call_count, other.clock_call_count),
            (&mut self.entropy_call_count, other.entropy_call_count),
        ] {
            *total = total.saturating_add(count);
        }
    }
}

fn merge_counts(totals: &mut BTreeMap<String, u64>, counts: &BTreeMap<String, u64>) {
    for (name, &count) in counts {
        match totals.get_mut(name) {
            Some(total) => *total = total.saturating_add(count),
            None => {
                totals.insert(name.clone(), count);
            }
        }
    }
}
