//! What the store keeps of a gate and of its tasks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_farm::encoding::core_value;
use syncsim_farm::id::{Digest, ExecutionId, GateIndex, MachineId};
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::message::{FileCheckState, GateCounts, GateSpec, GateState};
use syncsim_farm::record::{AttemptRecord, ConclusionClass, JudgementOutcome, TaskKind};
use syncsim_runner::AttemptFailureCause;

use crate::scheduler::AttemptCounts;

const MAX_REASON_BYTES: usize = 4096;

/// A part of its campaign's row.
#[derive(Serialize, Deserialize)]
pub(in crate::state) struct Gate {
    pub spec: GateSpec,
    pub is_submitted: bool,
    pub state: GateState,
    pub file_check: FileCheckState,
    /// The file checks that judgements use. They outlast a discard of their machine until the repeated
    /// check has ended, which usually gives the same ones.
    pub file_checks: Option<Digest>,
    pub counts: GateCounts,
    pub scan: Option<GateScan>,
    pub added_at_unix_millis: u64,
    pub ended_at_unix_millis: Option<u64>,
}

impl Gate {
    pub fn has_pending_work(&self) -> bool {
        self.file_check == FileCheckState::Pending
            || self.scan.is_some()
            || self.counts.pending_count > 0
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::state) struct GateScan {
    pub next_seed: Seed,
    pub retries_unjudged_seeds: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct FailedAttempt {
    id: ExecutionId,
    #[serde(with = "core_value")]
    cause: AttemptFailureCause,
}

/// Who has worked on a file check or judgement.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TaskHistory {
    attempts: Vec<FailedAttempt>,
    /// Those of the task's record, or else those of `attempts`.
    pub machines: BTreeSet<MachineId>,
}

impl TaskHistory {
    pub fn for_record(machine: MachineId, helper_machines: &[MachineId]) -> Self {
        Self {
            attempts: Vec::new(),
            machines: helper_machines.iter().copied().chain([machine]).collect(),
        }
    }

    /// Returns whether the attempt is new and counts.
    pub fn add_attempt(&mut self, attempt: &AttemptRecord, machine: MachineId) -> bool {
        // If an attempt from before a reset were saved, a later one would get its ID and never count.
        let is_stale = attempt.get_earlier_attempt_count() > Some(self.attempts.len() as u8);
        let id = attempt.execution_id;
        if is_stale || self.attempts.iter().any(|known| known.id == id) {
            return false;
        }
        let cause = attempt.cause;
        self.attempts.push(FailedAttempt { id, cause });
        self.machines.insert(machine);
        true
    }

    pub fn is_exhausted(&self) -> bool {
        self.attempts.len() >= MAX_ATTEMPT_COUNT
    }

    pub fn count_attempts(&self) -> AttemptCounts {
        let mut counts = AttemptCounts::default();
        for attempt in &self.attempts {
            counts.add_attempt(attempt.cause);
        }
        counts
    }
}

pub(super) fn truncate_reason(reason: &str) -> String {
    reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].to_owned()
}

pub(super) fn describe_exhaustion(last_attempt: &AttemptRecord) -> String {
    truncate_reason(&format!(
        "{MAX_ATTEMPT_COUNT} attempts failed; the last one: {}",
        last_attempt.message
    ))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct JudgementTask {
    pub history: TaskHistory,
    /// `None` until the task has ended.
    pub outcome: Option<JudgementOutcome>,
}

/// The row of one seed in one gate.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Judgement {
    /// See [`syncsim_farm::message::JudgementInput::token`].
    pub token: Digest,
    /// The row is outdated if these are not the gate's.
    pub file_checks: Digest,
    /// Those of the first task's conclusion.
    pub sample_keys: BTreeSet<Digest>,
    /// For how many of `sample_keys` the seed is among the lowest.
    pub sampled_key_count: u8,
    pub first: JudgementTask,
    /// It counts only while the seed is sampled.
    pub thorough: JudgementTask,
}

impl Judgement {
    pub fn new(token: Digest, file_checks: Digest) -> Self {
        Self {
            token,
            file_checks,
            sample_keys: BTreeSet::new(),
            sampled_key_count: 0,
            first: JudgementTask::default(),
            thorough: JudgementTask::default(),
        }
    }

    pub fn is_sampled(&self) -> bool {
        self.sampled_key_count > 0
    }

    /// Returns the task whose outcome is the seed's.
    pub fn get_final_task(&self) -> &JudgementTask {
        // Only a first conclusion has sample keys.
        debug_assert!(!self.is_sampled() || self.first.outcome.is_some());
        if self.is_sampled() {
            &self.thorough
        } else {
            &self.first
        }
    }

    pub fn get_final_task_mut(&mut self) -> &mut JudgementTask {
        if self.is_sampled() {
            &mut self.thorough
        } else {
            &mut self.first
        }
    }

    /// A seed has at most one pending task in a gate.
    pub fn find_pending_task(&self, gate: GateIndex) -> Option<(TaskKind, AttemptCounts)> {
        let task = self.get_final_task();
        let kind = TaskKind::for_judgement(gate, self.is_sampled());
        task.outcome
            .is_none()
            .then(|| (kind, task.history.count_attempts()))
    }

    pub fn is_unjudged(&self) -> bool {
        let outcome = &self.get_final_task().outcome;
        matches!(outcome, Some(JudgementOutcome::Unjudged(_)))
    }

    pub fn list_machines(&self) -> impl Iterator<Item = &MachineId> {
        let machines = &self.first.history.machines;
        machines.union(&self.thorough.history.machines)
    }

    pub fn add_to_counts(&self, counts: &mut GateCounts, difference: i64) {
        let count = match &self.get_final_task().outcome {
            None => &mut counts.pending_count,
            Some(JudgementOutcome::Unjudged(_)) => &mut counts.unjudged_count,
            Some(JudgementOutcome::Concluded { class, .. }) => match class {
                ConclusionClass::Known => &mut counts.known_count,
                ConclusionClass::Explained => &mut counts.explained_count,
                ConclusionClass::Review => &mut counts.review_count,
                ConclusionClass::New => &mut counts.new_count,
                ConclusionClass::Regression => &mut counts.regression_count,
                ConclusionClass::Error => &mut counts.error_count,
            },
        };
        *count = count.strict_add_signed(difference);
    }
}
