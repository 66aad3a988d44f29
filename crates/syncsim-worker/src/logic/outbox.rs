//! Records that the farm has not confirmed yet.

use std::collections::{BTreeMap, VecDeque};

use syncsim_core::id::Seed;
use syncsim_core::result::{Outcome, Violation};
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, ExecutionId, MachineId};
use syncsim_farm::limits::MAX_MESSAGE_BYTES;
use syncsim_farm::limits::MAX_NAME_BYTES;
use syncsim_farm::message::{Lease, Task, TaskIndex};
use syncsim_farm::record::{
    AttemptRecord, JudgementOutcome, JudgementRecord, RecordBatch, ResultRecord, ShrinkRecord,
    ShrinkResult,
};
use syncsim_runner::failure::{ShrunkFailure, TRUNCATION_MARKER};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionReport, FailedAttempt};
use syncsim_task::HelperMachines;

use crate::backend::TaskOutcome;

/// A batch is sealed at this size, and a request takes batches until it has reached it.
const BATCH_BYTES: usize = 1 << 20;
/// The largest shrunk failure. Half a message is left for the batches that are sent with it.
const MAX_SHRUNK_FAILURE_BYTES: usize = MAX_MESSAGE_BYTES / 2;
/// While the farm is unreachable, no job starts beyond this many unconfirmed bytes.
const MAX_OUTBOX_BYTES: usize = 64 << 20;
/// An upper bound on a record without its texts.
const RECORD_BYTES: usize = 128;
/// The engine chooses these texts and names, so they are bounded here.
const MAX_TEXT_BYTES: usize = 16 << 10;
const MAX_DETAIL_BYTES: usize = 64 << 10;
const MAX_KIND_BYTES: usize = 1 << 10;
const MAX_COUNTER_COUNT: usize = 512;
const MAX_COUNTER_NAME_BYTES: usize = 256;

struct SizedBatch {
    batch: RecordBatch,
    size_bytes: usize,
}

pub(super) struct Outbox {
    machine: MachineId,
    machine_name: Option<String>,
    random: fastrand::Rng,
    /// First executions have batches of their own, so that the store knows which results have coverage.
    /// So have results from shared code.
    open_batches: BTreeMap<(CampaignId, bool, bool), SizedBatch>,
    /// A sealed batch never changes, so that the store recognizes a resend as a whole.
    sealed_batches: VecDeque<SizedBatch>,
}

impl Outbox {
    pub fn new(
        machine: MachineId,
        mut machine_name: Option<String>,
        random: fastrand::Rng,
    ) -> Self {
        if let Some(name) = &mut machine_name {
            name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        }
        Self {
            machine,
            machine_name,
            random,
            open_batches: BTreeMap::new(),
            sealed_batches: VecDeque::new(),
        }
    }

    pub fn get_machine_name(&self) -> Option<String> {
        self.machine_name.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.open_batches.is_empty() && self.sealed_batches.is_empty()
    }

    pub fn has_sealed_batch(&self) -> bool {
        !self.sealed_batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.sealed_batches
            .iter()
            .map(|sealed| sealed.size_bytes)
            .sum::<usize>()
            > MAX_OUTBOX_BYTES
    }

    pub fn add_outcome(
        &mut self,
        lease: &Lease,
        seed: Seed,
        outcome: TaskOutcome,
        helpers: &HelperMachines,
    ) {
        let mut helper_machines = helpers.list_machines();
        helper_machines.retain(|&machine| machine != self.machine);
        let helper_bytes = size_of_val(&helper_machines[..]);
        let execution_id = ExecutionId(self.random.u64(..));
        let has_shared_code = matches!(outcome, TaskOutcome::SharedExecution(_));
        let key = (
            lease.campaign,
            lease.task == Task::Execute { is_first: true },
            has_shared_code,
        );
        let open = self.open_batches.entry(key).or_insert_with(|| SizedBatch {
            batch: RecordBatch {
                machine_name: self.machine_name.clone(),
                has_shared_code,
                ..RecordBatch::new(lease.campaign, self.machine)
            },
            size_bytes: 0,
        });
        let batch = &mut open.batch;
        let text_bytes = match outcome {
            TaskOutcome::Attempt(Attempt::Completed(report))
            | TaskOutcome::SharedExecution(report) => {
                add_result(batch, lease, seed, execution_id, *report)
            }
            TaskOutcome::Attempt(Attempt::Failed(attempt)) => {
                add_attempt(batch, lease, seed, attempt)
            }
            TaskOutcome::Shrink(result) => {
                add_shrink(batch, lease, seed, execution_id, result, helper_machines)
            }
            TaskOutcome::Output(output) => {
                let output_bytes = output.count_bytes();
                batch.outputs.push((seed.0 as TaskIndex, output));
                output_bytes
            }
            TaskOutcome::FileCheck(mut record) => {
                let size_bytes = record.file_checks.count_bytes();
                record.helper_machines = helper_machines;
                batch.file_checks.push(record);
                size_bytes
            }
            TaskOutcome::Judgement(mut record) => {
                record.helper_machines = helper_machines;
                add_judgement(batch, record)
            }
            TaskOutcome::Precomputation(_) => unreachable!("a precomputation has no record"),
        };
        open.size_bytes += RECORD_BYTES + text_bytes + helper_bytes;
        if open.size_bytes >= BATCH_BYTES {
            self.sealed_batches
                .extend(self.open_batches.remove(&key).map(seal_batch));
        }
    }

    /// Seals the open batches and returns the oldest batches that fit into one request.
    pub fn list_next_batches(&mut self) -> Vec<RecordBatch> {
        let open_batches = std::mem::take(&mut self.open_batches);
        self.sealed_batches
            .extend(open_batches.into_values().map(seal_batch));
        let mut request_bytes = 0;
        let fits_in_request = |sealed: &&SizedBatch| {
            request_bytes += sealed.size_bytes;
            request_bytes - sealed.size_bytes < BATCH_BYTES
        };
        self.sealed_batches
            .iter()
            .take_while(fits_in_request)
            .map(|sealed| sealed.batch.clone())
            .collect()
    }

    /// Forgets the `batch_count` oldest batches.
    pub fn remove_batches(&mut self, batch_count: usize) {
        self.sealed_batches.drain(..batch_count);
    }
}

fn seal_batch(
    SizedBatch {
        mut batch,
        size_bytes,
    }: SizedBatch,
) -> SizedBatch {
    let mut coverage_bytes = 0;
    for counts in batch.coverage.list_maps_mut() {
        counts.retain(|name, _| name.len() <= MAX_COUNTER_NAME_BYTES);
        while counts.len() > MAX_COUNTER_COUNT {
            counts.pop_last();
        }
        coverage_bytes += counts.keys().map(|name| name.len() + 12).sum::<usize>();
    }
    SizedBatch {
        batch,
        size_bytes: size_bytes + coverage_bytes,
    }
}

/// Each of these functions returns the size of the record's texts.
fn add_result(
    batch: &mut RecordBatch,
    lease: &Lease,
    seed: Seed,
    execution_id: ExecutionId,
    report: ExecutionReport,
) -> usize {
    let mut result = report.result;
    let text_bytes = match &mut result.outcome {
        Outcome::Pass => 0,
        Outcome::HarnessError(error) => truncate_text(&mut error.message, MAX_TEXT_BYTES),
        Outcome::Fail(violation) => truncate_violation(violation),
    };
    if lease.task == (Task::Execute { is_first: true }) {
        batch.coverage.merge(&result.coverage);
    }
    batch.cpu_micros = batch.cpu_micros.saturating_add(report.cpu_micros);
    batch.results.push(ResultRecord {
        seed,
        execution_id,
        outcome: result.outcome,
        trace_hash: result.trace_hash,
        client_count: result.client_count,
        edit_count: result.edit_count,
        event_count: result.event_count,
        checkpoints: report.checkpoints,
    });
    text_bytes
}

fn add_attempt(
    batch: &mut RecordBatch,
    lease: &Lease,
    seed: Seed,
    FailedAttempt {
        cause,
        mut message,
        hang,
        ..
    }: FailedAttempt,
) -> usize {
    let task = lease.task.get_kind();
    // Concurrent executions that fail together, at one limit or in one outage, are one attempt. With
    // a shared ID they count once, so an attempt counts only if it began after the previous one ended.
    let execution_id = AttemptRecord::derive_id(seed, task, lease.attempt_count);
    let mut location = hang.map(|hang| hang.get_location());
    let text_bytes = truncate_text(&mut message, MAX_TEXT_BYTES)
        + (location.as_mut()).map_or(0, |location| truncate_text(location, MAX_KIND_BYTES));
    batch.attempts.push(AttemptRecord {
        seed,
        execution_id,
        task,
        cause,
        message,
        location,
    });
    text_bytes
}

fn add_shrink(
    batch: &mut RecordBatch,
    lease: &Lease,
    seed: Seed,
    execution_id: ExecutionId,
    mut result: ShrinkResult,
    helper_machines: Vec<MachineId>,
) -> usize {
    let text_bytes = match &mut result {
        ShrinkResult::Nondeterminism { message } => truncate_text(message, MAX_TEXT_BYTES),
        ShrinkResult::Shrunk {
            group,
            shrunk_failure,
            ..
        } => truncate_text(&mut group.kind, MAX_KIND_BYTES) + shrunk_failure.as_str().len(),
    };
    if text_bytes > MAX_SHRUNK_FAILURE_BYTES {
        let message = format!(
            "the shrunk failure has {text_bytes} bytes; the limit is {MAX_SHRUNK_FAILURE_BYTES}"
        );
        let attempt = FailedAttempt {
            cause: AttemptFailureCause::Killed,
            message,
            cpu_micros: 0,
            hang: None,
        };
        return add_attempt(batch, lease, seed, attempt);
    }
    batch.shrinks.push(ShrinkRecord {
        helper_machines,
        seed,
        execution_id,
        result,
    });
    text_bytes
}

fn add_judgement(batch: &mut RecordBatch, mut record: JudgementRecord) -> usize {
    let text_bytes = match &mut record.outcome {
        JudgementOutcome::Concluded { conclusion, .. } => conclusion.as_str().len(),
        JudgementOutcome::Unjudged(message) => truncate_text(message, MAX_TEXT_BYTES),
    };
    let key_bytes = size_of_val(&record.sample_keys[..]);
    batch.judgements.push(record);
    text_bytes + key_bytes
}

/// A failure that is too large for the farm gets the truncated texts that its result has.
pub(crate) fn encode_shrunk_failure(shrunk: &mut ShrunkFailure) -> Document {
    let document = Document::from_value(&*shrunk);
    if document.as_str().len() + shrunk.violation.kind.len() <= MAX_SHRUNK_FAILURE_BYTES {
        return document;
    }
    truncate_violation(&mut shrunk.violation);
    Document::from_value(&*shrunk)
}

/// Returns the size of its remaining texts.
fn truncate_violation(violation: &mut Violation) -> usize {
    let mut detail_bytes = 0;
    violation.details.retain_mut(|line| {
        detail_bytes += truncate_text(line, MAX_TEXT_BYTES) + 3;
        detail_bytes <= MAX_DETAIL_BYTES
    });
    if detail_bytes > MAX_DETAIL_BYTES {
        violation.details.push(TRUNCATION_MARKER.to_owned());
    }
    detail_bytes.min(MAX_DETAIL_BYTES)
        + violation.witness.clients.len() * 5
        + truncate_text(&mut violation.kind, MAX_KIND_BYTES)
        + truncate_text(&mut violation.message, MAX_TEXT_BYTES)
}

/// Returns the new length.
pub(super) fn truncate_text(text: &mut String, max_bytes: usize) -> usize {
    if text.len() > max_bytes {
        text.truncate(text.floor_char_boundary(max_bytes));
        text.push_str(TRUNCATION_MARKER);
    }
    text.len()
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::Oracle;

    use super::*;

    #[test]
    fn details_end_with_the_marker_only_if_lines_are_dropped() {
        for (line_count, is_truncated) in [(100, false), (10_000, true)] {
            let mut violation = Violation::new(Oracle::EngineError, "Error", "the states differ");
            violation.details = vec!["a short line".into(); line_count];
            truncate_violation(&mut violation);
            let last_line = violation.details.last().unwrap();
            assert_eq!(last_line.ends_with(TRUNCATION_MARKER), is_truncated);
        }
    }
}
