//! How records change one seed. The verdict itself comes from the protocol's verdict function.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::result::{Oracle, Outcome, Violation};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::{since_version_3, since_version_4, since_version_5};
use syncsim_farm::id::MachineId;
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::message::{CodeSharing, ShrinkState};
use syncsim_farm::record::{
    AttemptRecord, ResultRecord, ShrinkRecord, ShrinkResult, TaskKind, find_hang_attempt,
};
use syncsim_farm::verdict::{
    Evidence, Fingerprint, Verdict, count_missing_results, decide_verdict,
};

use super::key::{self, CampaignData};
use super::rows::Rows;
use super::slot::{ExecutionPath, FirstResult, Origin, ResultCoverage, Slot, UNKNOWN_MACHINE};
use crate::error::StoreError;
use crate::scheduler::{AttemptCounts, PendingShrink, SeedProgress};

/// Further equal results of a seed are ignored; they could not change its verdict.
const MAX_EXECUTION_ID_COUNT: usize = 16;
const MAX_DISTINCT_RESULT_COUNT: usize = 4;
/// Further machines that gave one distinct result are not listed with it.
const MAX_MACHINES_PER_RESULT: usize = 16;
/// The `record_index` of a distinct result beyond the stored ones.
const UNSTORED_RECORD_INDEX: u8 = u8::MAX;

/// The evidence of a seed that has anything but equal passes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SeedDetail {
    pub verdict: Option<Verdict>,
    /// Distinct results, of this campaign or a conflicting one. Empty while all are one pass.
    pub results: Vec<ResultRecord>,
    pub attempts: Vec<AttemptRecord>,
    pub shrink: ShrinkState,
    /// The machines of `results`, in any campaign.
    #[serde(default, with = "since_version_3")]
    pub origins: Vec<Origin>,
    /// One for each of the last `attempts`. Attempts from before version 3 have none.
    #[serde(default, with = "since_version_3")]
    pub attempt_machines: Vec<MachineId>,
    #[serde(default, with = "since_version_3")]
    pub shrink_machine: Option<MachineId>,
    /// How many of `attempts` precede the latest result that the pending seed got. It is `None`
    /// before version 4, when all attempts count as successive.
    #[serde(default, with = "since_version_4")]
    pub attempt_count_at_result: Option<usize>,
    /// The machines besides `shrink_machine` whose results the shrink has used.
    #[serde(default, with = "since_version_5")]
    pub shrink_helpers: Vec<MachineId>,
    /// The failure that a mismatch in `shrink` is about. It has a row of its own, from version 4 on.
    #[serde(skip)]
    pub contradicted_failure: Option<Fingerprint>,
}

impl Default for SeedDetail {
    fn default() -> Self {
        Self {
            verdict: None,
            results: Vec::new(),
            attempts: Vec::new(),
            shrink: ShrinkState::NotRequested,
            origins: Vec::new(),
            attempt_machines: Vec::new(),
            shrink_machine: None,
            shrink_helpers: Vec::new(),
            attempt_count_at_result: None,
            contradicted_failure: None,
        }
    }
}

impl SeedDetail {
    pub fn list_shrink_machines(&self) -> impl Iterator<Item = &MachineId> {
        self.shrink_machine.iter().chain(&self.shrink_helpers)
    }

    pub fn reset_shrink(&mut self) {
        self.shrink = ShrinkState::NotRequested;
        self.shrink_machine = None;
        self.shrink_helpers.clear();
    }

    pub fn get_violation(&self) -> Option<&Violation> {
        match &self.results.first()?.outcome {
            Outcome::Fail(violation) => Some(violation),
            _ => None,
        }
    }

    /// Returns what a gate judges: the result and the shrunk failure of a seed whose verdict is `fail`.
    pub fn find_shrunk_failure(&self) -> Option<(&ResultRecord, &Document)> {
        match (self.verdict?, &self.shrink) {
            (Verdict::Fail(_), ShrinkState::Ended(ShrinkResult::Shrunk { shrunk_failure, .. })) => {
                Some((self.results.first()?, shrunk_failure))
            }
            _ => None,
        }
    }

    pub fn has_shrink_mismatch(&self) -> bool {
        matches!(
            self.shrink,
            ShrinkState::Ended(ShrinkResult::Nondeterminism { .. })
        )
    }

    /// Returns one machine for each of `attempts`.
    pub fn list_attempt_machines(&self) -> Vec<MachineId> {
        let unknown_count = self.attempts.len() - self.attempt_machines.len();
        [
            &vec![UNKNOWN_MACHINE; unknown_count],
            &self.attempt_machines[..],
        ]
        .concat()
    }

    fn count_attempts(&self, task: TaskKind) -> AttemptCounts {
        let mut counts = AttemptCounts::default();
        for (count, attempt) in (1..).zip(&self.attempts) {
            if attempt.task == task {
                counts.add_attempt(attempt.cause);
            }
            match self.attempt_count_at_result {
                None => counts.successive_fault_count = counts.total_count,
                Some(earlier_count) if count <= earlier_count => counts.successive_fault_count = 0,
                Some(_) => {}
            }
        }
        counts
    }

    /// Returns whether the attempts make the seed a hang, unless its results differ.
    pub fn has_hang_attempts(&self) -> bool {
        let evidence = self.count_attempts(TaskKind::Execute).create_evidence();
        decide_verdict(1, evidence) == Some(Verdict::HANDLER_TIMEOUT)
    }

    /// Returns `None` unless the verdict is `handler_timeout`.
    pub fn get_hang_location(&self) -> Option<&str> {
        let attempt = find_hang_attempt(&self.attempts)?;
        (self.verdict == Some(Verdict::HANDLER_TIMEOUT))
            .then(|| attempt.location.as_deref().unwrap_or_default())
    }

    /// Returns whether the seed counts toward `max_shrink_count`. A mismatch does not, because it may be a
    /// copy from another campaign.
    pub fn has_shrink_task(&self) -> bool {
        !matches!(
            self.shrink,
            ShrinkState::NotRequested | ShrinkState::Ended(ShrinkResult::Nondeterminism { .. })
        )
    }

    pub fn get_pending_shrink(&self) -> Option<PendingShrink> {
        let hang_location = self.get_hang_location();
        let (oracle, kind) = match hang_location {
            Some(location) => (Oracle::EngineError, location),
            None => (self.get_violation())
                .map(|violation| (violation.oracle, violation.kind.as_str()))?,
        };
        (self.shrink == ShrinkState::Pending).then(|| PendingShrink {
            oracle,
            kind: kind.to_owned(),
            is_hang: hang_location.is_some(),
            attempts: self.count_attempts(TaskKind::Shrink),
        })
    }
}

impl Slot {
    /// Returns how many equal passes make a verdict in a campaign with `execution_count`.
    fn count_required_passes(&self, execution_count: u8) -> u8 {
        self.rerun_start.map_or(execution_count, |_| 2)
    }

    /// Returns how many results the verdict rests on.
    pub fn count_used_results(&self, execution_count: u8) -> u32 {
        let required_count = match self.verdict {
            Some(Verdict::Pass) => self.count_required_passes(execution_count).into(),
            _ => 2,
        };
        self.execution_ids.len().min(required_count) as u32
    }
}

/// Everything that one campaign stores about one seed.
#[derive(Clone, Debug)]
pub(super) struct SeedState {
    pub seed: Seed,
    pub slot: Slot,
    pub detail: SeedDetail,
}

impl Rows {
    pub(super) fn load_seed(
        &self,
        campaign: syncsim_farm::id::CampaignId,
        seed: Seed,
        slot: Slot,
    ) -> Result<SeedState, StoreError> {
        let encode_key = |data| key::encode_seed_data(campaign, data, seed);
        let mut detail: SeedDetail = match slot.has_detail {
            true => self.get_required(&encode_key(CampaignData::SeedDetails))?,
            false => SeedDetail::default(),
        };
        if detail.has_shrink_mismatch() {
            detail.contradicted_failure =
                self.get(&encode_key(CampaignData::ContradictedFailures))?;
        }
        Ok(SeedState { seed, slot, detail })
    }
}

impl SeedState {
    pub fn new(seed: Seed) -> Self {
        Self {
            seed,
            slot: Slot::default(),
            detail: SeedDetail::default(),
        }
    }

    /// Returns the distinct results.
    pub fn list_results(&self) -> Vec<ResultRecord> {
        match &self.slot.first_result {
            Some(pass) if self.detail.results.is_empty() => vec![ResultRecord {
                seed: self.seed,
                execution_id: self.slot.execution_ids[0],
                outcome: Outcome::Pass,
                trace_hash: pass.fingerprint.trace_hash,
                client_count: pass.client_count,
                edit_count: pass.edit_count,
                event_count: pass.event_count,
                checkpoints: pass.origin.unwrap_or_default().1,
            }],
            _ => self.detail.results.clone(),
        }
    }

    /// Returns at least one origin for each of the distinct results.
    pub fn list_origins(&self) -> Vec<Origin> {
        let mut origins = self.detail.origins.clone();
        if self.detail.results.is_empty() {
            for origin in self.slot.list_origins() {
                add_origin(&mut origins, origin);
            }
        }
        for record_index in 0..self.detail.results.len() as u8 {
            if !origins
                .iter()
                .any(|origin| origin.record_index == record_index)
            {
                origins.push(Origin {
                    machine: UNKNOWN_MACHINE,
                    record_index,
                });
            }
        }
        origins
    }

    /// Stores `record` if it is distinct and there is room for it, and returns its index.
    pub fn add_evidence(&mut self, record: &ResultRecord, machine: MachineId) -> u8 {
        self.detail.origins = self.list_origins();
        self.detail.results = self.list_results();
        let results = &mut self.detail.results;
        let is_equal = |known: &ResultRecord| Fingerprint::from(known) == record.into();
        if results.len() < MAX_DISTINCT_RESULT_COUNT && !results.iter().any(is_equal) {
            results.push(record.clone());
        }
        let Some(index) = results.iter().position(is_equal) else {
            return UNSTORED_RECORD_INDEX;
        };
        let record_index = index as u8;
        add_origin(
            &mut self.detail.origins,
            Origin {
                machine,
                record_index,
            },
        );
        record_index
    }

    /// Saves a result whose execution ID is new, and returns whether it was needed.
    pub fn add_result(
        &mut self,
        record: &ResultRecord,
        machine: MachineId,
        coverage: ResultCoverage,
        path: ExecutionPath,
    ) -> bool {
        let fingerprint = Fingerprint::from(record);
        let first_result = self.slot.first_result.as_ref();
        let stored_count = (self.detail.results.len()).max(first_result.iter().len());
        let is_only_pass = record.outcome == Outcome::Pass
            && self.detail.results.is_empty()
            && first_result.is_none_or(|first| first.fingerprint == fingerprint);
        let record_index = match is_only_pass {
            true => 0,
            false => self.add_evidence(record, machine),
        };
        match &mut self.slot.first_result {
            Some(first) if first.fingerprint == fingerprint => first.origin = None,
            Some(_) => {}
            None => {
                self.slot.first_result = Some(FirstResult {
                    fingerprint,
                    client_count: record.client_count,
                    edit_count: record.edit_count,
                    event_count: record.event_count,
                    origin: Some((machine, record.checkpoints)),
                });
            }
        }
        let is_distinct = usize::from(record_index) == stored_count;
        let is_audit = path == ExecutionPath::Separate && self.slot.has_only_shared_results();
        if is_audit && let Some(stored) = self.detail.results.get_mut(usize::from(record_index)) {
            // The fingerprint omits a failure's texts, and `replay` shows those of separate contexts.
            *stored = record.clone();
        }
        let result_count = self.slot.execution_ids.len();
        let is_needed = is_distinct || is_audit || result_count < MAX_EXECUTION_ID_COUNT;
        if is_needed {
            self.slot.shared_bits |=
                u32::from(path == ExecutionPath::Shared).unbounded_shl(result_count as u32);
            self.slot.set_coverage(result_count, coverage);
            self.slot.execution_ids.push(record.execution_id);
            self.slot.origins.push(Origin {
                machine,
                record_index,
            });
        }
        is_needed
    }

    /// Takes over the evidence of another campaign that contradicts this seed's results or itself.
    pub fn add_mismatch(&mut self, other: &SeedState) {
        let records = other.list_results();
        let mut origins = other.list_origins();
        origins.sort_by_key(|origin| origin.record_index);
        for origin in origins {
            self.add_evidence(&records[usize::from(origin.record_index)], origin.machine);
        }
        // A discard may remove the other mismatch, and must then leave this one.
        let has_own_mismatch =
            self.detail.has_shrink_mismatch() && self.detail.contradicted_failure.is_some();
        if other.detail.has_shrink_mismatch() && !has_own_mismatch {
            self.detail.contradicted_failure = other.detail.contradicted_failure;
            self.detail.shrink = other.detail.shrink.clone();
            self.detail.shrink_machine = other.detail.shrink_machine;
            self.detail.shrink_helpers = other.detail.shrink_helpers.clone();
        }
    }

    /// Returns whether the lease of `attempt` was granted before a discard removed earlier attempts.
    /// If it were saved, a later attempt would get its ID and never count.
    pub fn is_stale_attempt(&self, attempt: &AttemptRecord) -> bool {
        let saved_count = self.detail.count_attempts(attempt.task).total_count;
        attempt.get_earlier_attempt_count() > Some(saved_count)
    }

    /// Returns whether the attempt is new and counts.
    pub fn add_attempt(&mut self, attempt: &AttemptRecord, machine: MachineId) -> bool {
        let detail = &mut self.detail;
        let is_pending = match attempt.task {
            TaskKind::Execute => self.slot.verdict.is_none(),
            TaskKind::Shrink => detail.shrink == ShrinkState::Pending,
            // A gate's tasks have rows of their own.
            TaskKind::CheckFiles(_)
            | TaskKind::Judge(_)
            | TaskKind::JudgeThoroughly(_)
            | TaskKind::Precompute(..) => false,
        };
        let is_resend = |known: &AttemptRecord| {
            (known.task, known.execution_id) == (attempt.task, attempt.execution_id)
        };
        if !is_pending || detail.attempts.iter().any(is_resend) {
            return false;
        }
        detail.attempts.push(attempt.clone());
        detail.attempt_machines.push(machine);
        if usize::from(detail.count_attempts(TaskKind::Shrink).total_count) >= MAX_ATTEMPT_COUNT {
            detail.shrink = ShrinkState::AttemptsExhausted;
        }
        true
    }

    /// Returns whether the result is kept. A mismatch is kept even after the task has ended.
    pub fn add_shrink(&mut self, record: &ShrinkRecord, machine: MachineId) -> bool {
        let result = &record.result;
        let oracle = match (self.slot.verdict, result) {
            (Some(Verdict::Fail(oracle)), _) => oracle,
            // Shrinking a hang rests on real time, so it can show no mismatch.
            (Some(Verdict::HANDLER_TIMEOUT), ShrinkResult::Shrunk { group, .. }) => group.oracle,
            _ => return false,
        };
        self.detail.shrink = ShrinkState::Ended(match result {
            ShrinkResult::Shrunk { group, .. } if group.oracle != oracle => {
                let message = format!(
                    "the seed failed the oracle {oracle}, but failed {} when it was shrunk",
                    group.oracle
                );
                ShrinkResult::Nondeterminism { message }
            }
            ShrinkResult::Shrunk { .. } if self.detail.shrink != ShrinkState::Pending => {
                return false;
            }
            result => result.clone(),
        });
        self.detail.shrink_machine = Some(machine);
        self.detail.shrink_helpers = record.helper_machines.clone();
        self.detail.contradicted_failure = self.detail.results.first().map(Into::into);
        true
    }

    /// Returns this campaign's results as if they were all equal, up to the two that can matter.
    /// After a discard, only the reruns count.
    fn list_own_fingerprints(&self) -> smallvec::SmallVec<[Fingerprint; 2]> {
        let first = self.slot.first_result.iter().map(|first| first.fingerprint);
        let earlier_count = self.slot.rerun_start.map_or(0, usize::from);
        let count = self.slot.execution_ids.len() - earlier_count;
        first.cycle().take(count.min(2)).collect()
    }

    /// Returns whether the results all shared code, and are no verdict without one from separate contexts.
    fn lacks_separate_result(&self) -> bool {
        let first = self.slot.first_result.as_ref();
        self.slot.has_only_shared_results()
            && (self.slot.distrusts_shared_results
                || CodeSharing::is_audited(self.seed)
                || first.is_some_and(|first| first.fingerprint.outcome != Verdict::Pass))
    }

    pub fn update_verdict(&mut self, execution_count: u8) {
        let distinct: Vec<Fingerprint> = self.detail.results.iter().map(Into::into).collect();
        let attempts = self.detail.count_attempts(TaskKind::Execute);
        let evidence = Evidence {
            results: &self.list_own_fingerprints(),
            other_results: &distinct,
            has_known_mismatch: self.detail.has_shrink_mismatch(),
            lacks_separate_result: self.lacks_separate_result(),
            ..attempts.create_evidence()
        };
        let verdict = decide_verdict(self.slot.count_required_passes(execution_count), evidence);
        (self.slot.verdict, self.detail.verdict) = (verdict, verdict);
        match verdict {
            Some(Verdict::Pass) => self.detail = SeedDetail::default(),
            Some(Verdict::NONDETERMINISM) if self.detail.shrink == ShrinkState::Pending => {
                self.detail.shrink = ShrinkState::NotRequested;
            }
            _ => {}
        }
        self.slot.has_detail = !self.detail.results.is_empty() || !self.detail.attempts.is_empty();
    }

    /// Follows the removal of the unattributed coverage. Unless a result has other coverage, it makes
    /// a rerun report it, also if the remaining results are enough for a pass.
    pub fn require_attributed_coverage(&mut self, execution_count: u8) {
        let result_count = self.slot.execution_ids.len();
        for index in 0..result_count {
            if self.slot.get_coverage(index) == ResultCoverage::Unattributed {
                self.slot.set_coverage(index, ResultCoverage::Missing);
            }
        }
        self.update_verdict(execution_count);
        if self.slot.verdict == Some(Verdict::Pass)
            && !self.slot.has_coverage()
            && result_count + 2 <= MAX_EXECUTION_ID_COUNT
        {
            self.slot.rerun_start = Some(result_count as u8);
        }
    }

    /// Describes a pending seed to the scheduler.
    pub fn get_progress(&self, execution_count: u8) -> SeedProgress {
        let origin = self
            .slot
            .first_result
            .as_ref()
            .and_then(|first| first.origin);
        SeedProgress {
            missing_result_count: count_missing_results(
                self.slot.count_required_passes(execution_count),
                &self.list_own_fingerprints(),
            )
            .max(1),
            needs_separate_contexts: self.lacks_separate_result(),
            result_machine: origin.map(|(machine, _)| machine),
            has_coverage: self.slot.has_coverage(),
            attempts: self.detail.count_attempts(TaskKind::Execute),
        }
    }
}

fn add_origin(origins: &mut Vec<Origin>, origin: Origin) {
    let same_record = (origins.iter()).filter(|known| known.record_index == origin.record_index);
    if same_record.count() < MAX_MACHINES_PER_RESULT && !origins.contains(&origin) {
        origins.push(origin);
    }
}
