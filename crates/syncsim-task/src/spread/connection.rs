//! The speculative queue of one search and build, and the batches that it has sent.

use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use syncsim_farm::client::{AttributedOutput, PendingOutput, QueueClient};
use syncsim_farm::id::{MachineId, generate_random_u64};
use syncsim_farm::limits::{MAX_SPECULATIVE_JOB_COUNT, MAX_SPECULATIVE_PAYLOAD_BYTES};
use syncsim_farm::message::{BuildKey, Payload};
use syncsim_runner::ExecutionReport;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::batch::CandidateBatch;
use super::search::{HelperMachines, LeasedSearch};
use crate::backend::interface::SubsearchReceiver;
use crate::task::{PlanTask, TaskOutput, TaskResult};

/// Without an answer, the leader removes the queue once it has been silent.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropping it cancels its batches, without waiting for the leader.
pub(super) struct Connection {
    queue: Arc<QueueClient>,
    runtime: Handle,
    exchanges: JoinHandle<()>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.exchanges.abort();
        let queue = self.queue.clone();
        if queue.get_status().is_some() {
            let close =
                async move { tokio::time::timeout(CLOSE_TIMEOUT, queue.close_queue()).await };
            self.runtime.spawn(close);
        }
    }
}

impl Connection {
    pub fn open(search: &LeasedSearch, build: BuildKey) -> Self {
        let client = search.fleet.client.clone();
        let runtime = search.fleet.runtime.clone();
        let queue =
            QueueClient::with_owner(client, build, generate_random_u64(), Some(search.owner));
        let exchanged_queue = queue.clone();
        Self {
            exchanges: runtime.spawn(async move { exchanged_queue.run_exchanges().await }),
            queue,
            runtime,
        }
    }

    /// Returns true once the leader has refused a request, or has been unreachable for long.
    pub fn has_failed(&self) -> bool {
        self.exchanges.is_finished()
    }

    /// Returns how many batches the leader lets this search have pending.
    pub fn count_jobs(&self) -> usize {
        let job_count = self.queue.get_status().map_or(0, |status| status.job_count);
        job_count.min(MAX_SPECULATIVE_JOB_COUNT as u64) as usize
    }

    pub fn count_pending_batches(&self) -> usize {
        self.queue.count_pending_tasks()
    }

    /// Returns `None` if `batch` is too large for the leader.
    pub fn send_batch(&self, batch: CandidateBatch) -> Option<SentBatch> {
        Some(SentBatch {
            runtime: self.runtime.clone(),
            output: Some(self.send_task(&PlanTask::RunCandidates(batch))?),
            reports: None,
        })
    }

    /// Returns `None` if `task` is too large for the leader. `helpers` gets the machine of its result.
    pub fn send_subsearch(
        &self,
        task: &PlanTask,
        helpers: HelperMachines,
    ) -> Option<SubsearchReceiver> {
        let mut pending = self.send_task(task)?;
        Some(Box::new(move || {
            let Some(output) = pending.try_receive_output() else {
                return Poll::Pending;
            };
            Poll::Ready(decode_output(output).and_then(|(machine, output)| {
                output
                    .into_subsearch_result()
                    .filter(|_| helpers.add_machine(machine))
            }))
        }))
    }

    fn send_task(&self, task: &PlanTask) -> Option<PendingOutput> {
        if let PlanTask::RunCandidates(batch) | PlanTask::RunSubsearch(batch, _) = task
            && !batch.is_compact()
        {
            return None;
        }
        let input = Payload::encode(task).ok()?;
        (input.count_bytes() <= MAX_SPECULATIVE_PAYLOAD_BYTES).then(|| self.queue.add_task(input))
    }
}

/// Dropping it cancels the batch.
pub(super) struct SentBatch {
    runtime: Handle,
    /// `None` once it has arrived.
    output: Option<PendingOutput>,
    reports: Option<(MachineId, Vec<ExecutionReport>)>,
}

impl SentBatch {
    /// Returns whether the batch has ended by `deadline`, with or without reports.
    pub fn wait_until(&mut self, deadline: Instant) -> bool {
        let Some(pending) = &mut self.output else {
            return true;
        };
        let mut output = pending.try_receive_output();
        if output.is_none() && Instant::now() < deadline {
            let wait =
                async { tokio::time::timeout_at(deadline.into(), pending.receive_output()).await };
            output = self.runtime.block_on(wait).ok();
        }
        if let Some(output) = output {
            self.output = None;
            if let Some((machine, TaskOutput::Candidates(reports))) = decode_output(output) {
                self.reports = Some((machine, reports));
            }
        }
        self.output.is_none()
    }

    pub fn find_report(&self, index: usize) -> Option<(MachineId, &ExecutionReport)> {
        let (machine, reports) = self.reports.as_ref()?;
        Some((*machine, reports.get(index)?))
    }
}

fn decode_output(output: AttributedOutput) -> Option<(MachineId, TaskOutput)> {
    let (payload, machine) = output.ok()?;
    machine.zip(payload.decode::<TaskResult>().ok()?.ok())
}
