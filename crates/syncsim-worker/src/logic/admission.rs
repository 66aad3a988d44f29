//! Applies the memory budget to the worker's leases: which job waits, stops or runs again alone.

use std::time::Duration;

use syncsim_farm::message::MemoryShortage;
use tokio::time::Instant;

use super::local_lease::{KillHandling, LeaseProgress, LocalLease};
use super::memory_budget::MemoryPressure;
use super::state::{Command, WorkerLogic};
use crate::backend::MemorySample;

/// The free memory that a job beside a long one needs, for itself and for the other's growth.
const SHARED_JOB_BYTES: u64 = 512 << 20;
/// Beside a job that has run for this long, a killed task gets one more try before it runs alone,
/// because the worker's other slots stay idle until that job has ended.
const COSTLY_WAIT_DURATION: Duration = Duration::from_secs(10);

impl WorkerLogic {
    /// Returns the memory that the running jobs leave for another.
    pub(super) fn count_free_bytes(&self) -> u64 {
        let running_leases = self.leases.iter().filter(|local| local.is_running());
        let reservations = running_leases.map(|local| self.predict_job_bytes(local));
        self.memory
            .count_free_bytes(reservations.fold(0, u64::saturating_add))
    }

    pub(super) fn predict_job_bytes(&self, local: &LocalLease) -> u64 {
        self.memory
            .predict_job_bytes(&local.lease)
            .max(local.min_memory_bytes)
    }

    /// `spare_job_count` is how many jobs the backend allows beside the running ones.
    pub(super) fn set_spare_job_count(&mut self, spare_job_count: u32) {
        let spare_count =
            u64::from(spare_job_count).min(self.count_free_bytes() / SHARED_JOB_BYTES);
        let job_count = self.options.job_count as usize;
        let shared_count = self.count_running_jobs().saturating_sub(job_count);
        self.max_shared_job_count =
            job_count.min(shared_count.saturating_add(spare_count as usize));
    }

    /// Decides about the first task of the lease at `index`, whose job has just ended.
    pub(super) fn handle_kill(
        &mut self,
        index: usize,
        has_kernel_kill: bool,
        now: Instant,
    ) -> KillHandling {
        let has_costly_wait = self.slots.iter().any(|slot| {
            slot.busy_since
                .is_some_and(|since| now >= since + COSTLY_WAIT_DURATION)
        });
        let local = &mut self.leases[index];
        if local.has_run_beside_others {
            // Another job may have filled the memory. Not every killer leaves evidence of that.
            local.is_exclusive = local.was_killed || !has_costly_wait;
            local.was_killed = true;
            return KillHandling::RunAgain;
        }
        if !has_kernel_kill {
            KillHandling::CountAttempt
        } else if local.forbid_parallel_plans() {
            KillHandling::RunAgain
        } else {
            KillHandling::ReportShortage
        }
    }

    /// Gives the first task of the lease at `index` back to the leader, for a larger worker.
    pub(super) fn report_shortage(&mut self, index: usize) {
        let local = &mut self.leases[index];
        let shortage = MemoryShortage {
            campaign: local.lease.campaign,
            task: local.lease.task.get_kind(),
            seed: local.lease.seeds.first,
        };
        tracing::warn!(
            campaign = %shortage.campaign,
            seed = %shortage.seed,
            memory_bytes = self.options.memory_bytes,
            "the task does not fit into this worker's memory; returning it"
        );
        local.remove_first_seed();
        self.memory_shortages.push(shortage);
        self.has_urgent_update = true;
    }

    pub(super) fn get_next_sample_time(&self, now: Instant) -> Option<Instant> {
        self.memory
            .get_next_sample_time(self.count_running_jobs(), self.is_waiting_for_memory, now)
    }

    pub(super) fn measure_memory_if_due(&mut self, now: Instant) {
        if self
            .get_next_sample_time(now)
            .is_some_and(|time| time <= now)
        {
            self.memory.start_measurement(now);
            self.commands.push(Command::MeasureMemory);
        }
    }

    pub(super) fn handle_memory_sample(&mut self, sample: Option<MemorySample>, now: Instant) {
        let running_count = self.count_running_jobs();
        let pressure = self.memory.end_measurement(sample, running_count);
        if let Some(sample) = sample
            && pressure != MemoryPressure::None
            && let Some(index) = self.find_youngest_job()
        {
            self.cancel_job(index, now);
            let local = &mut self.leases[index];
            if local.is_precomputation() {
                local.remove_first_seed();
            } else if pressure == MemoryPressure::TooManyJobs {
                // The oldest job never stops, so the worker always progresses.
                tracing::info!(
                    sample.used_bytes,
                    sample.available_bytes,
                    running_count,
                    "memory is low; postponing a job"
                );
                local.min_memory_bytes = local
                    .min_memory_bytes
                    .max(sample.used_bytes / running_count as u64);
                self.memory.record_saturation(now);
            } else if local.select_job_seeds().count > 1 {
                // The canceled job does not tell which of its seeds was running.
                local.runs_single_seeds = true;
            } else if local.forbid_parallel_plans() {
                tracing::info!(
                    sample.used_bytes,
                    "memory is low; repeating a search with one plan at a time"
                );
            } else {
                self.report_shortage(index);
            }
        }
        self.remove_finished_leases(now);
        self.start_jobs(now);
    }

    /// Returns the index of the lease whose job would lose the least work that is certain to be needed.
    fn find_youngest_job(&self) -> Option<usize> {
        let find_start = |(index, local): (usize, &LocalLease)| match local.progress {
            LeaseProgress::Running { slot_index } => Some((
                local.is_precomputation(),
                self.slots[slot_index].busy_since,
                index,
            )),
            _ => None,
        };
        let starts = self.leases.iter().enumerate().filter_map(find_start);
        starts.max().map(|(_, _, index)| index)
    }
}
