//! Decides how many jobs fit into the worker's memory.
//!
//! A job starts if its predicted peak fits beside those of the running jobs. A prediction may be
//! missing or too low, so the worker also measures its memory, and stops a job before the kernel
//! kills a process. See journal/memory-scheduling.md.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::Lease;
use tokio::time::Instant;

use crate::backend::MemorySample;

/// What a job takes beyond its execution's peak: its runner and the executor's buffers.
const JOB_OVERHEAD_BYTES: u64 = 16 << 20;
/// The next measurement is due before jobs that grow this fast could fill the memory.
const MAX_GROWTH_BYTES_PER_SECOND: u64 = 2 << 30;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the memory of a job that has ended may still appear in a sample.
const RELEASE_DELAY: Duration = Duration::from_millis(500);

/// What a sample requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MemoryPressure {
    None,
    /// Several jobs run, and one of them must stop.
    TooManyJobs,
    /// The only running job does not fit into the worker.
    OversizedJob,
}

pub(super) struct MemoryBudget {
    /// `None` admits every job.
    capacity_bytes: Option<u64>,
    sample: Option<MemorySample>,
    /// When the latest measurement began.
    sampled_at: Option<Instant>,
    is_measuring: bool,
    /// When a job was last stopped for lack of memory.
    stopped_at: Option<Instant>,
    /// When a job last ended that may leave memory to be freed: a canceled one, or one beside others.
    released_at: Option<Instant>,
    /// Whether a job was stopped for lack of memory, and none has ended since. Starting another
    /// would only repeat that.
    is_saturated: bool,
    /// The highest peak of each campaign on this worker, for leases without a prediction.
    peak_bytes: BTreeMap<CampaignId, u64>,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: Option<u64>) -> Self {
        Self {
            capacity_bytes,
            sample: None,
            sampled_at: None,
            is_measuring: false,
            stopped_at: None,
            released_at: None,
            is_saturated: false,
            peak_bytes: BTreeMap::new(),
        }
    }

    /// Returns the memory to reserve for a job of `lease`.
    pub fn predict_job_bytes(&self, lease: &Lease) -> u64 {
        let peak_bytes = match lease.memory_bytes {
            0 => self.peak_bytes.get(&lease.campaign).copied().unwrap_or(0),
            predicted_bytes => predicted_bytes,
        };
        peak_bytes.saturating_add(JOB_OVERHEAD_BYTES)
    }

    pub fn record_peak(&mut self, campaign: CampaignId, peak_bytes: u64) {
        let highest_bytes = self.peak_bytes.entry(campaign).or_default();
        *highest_bytes = peak_bytes.max(*highest_bytes);
    }

    pub fn retain_campaigns(&mut self, predicate: impl Fn(CampaignId) -> bool) {
        self.peak_bytes.retain(|&campaign, _| predicate(campaign));
    }

    /// Returns the memory that is left beside running jobs which have reserved `reserved_bytes`.
    pub fn count_free_bytes(&self, reserved_bytes: u64) -> u64 {
        let Some(capacity_bytes) = self.capacity_bytes else {
            return u64::MAX;
        };
        if self.is_saturated {
            return 0;
        }
        let Some(sample) = self.sample else {
            return capacity_bytes.saturating_sub(reserved_bytes);
        };
        // The running jobs will take the rest of their reservations from the host, too.
        let growth_bytes = reserved_bytes.saturating_sub(sample.used_bytes);
        capacity_bytes
            .saturating_sub(sample.used_bytes)
            .min(sample.available_bytes)
            .saturating_sub(growth_bytes)
    }

    /// `may_leave_memory` is false only for a job that ran alone and to its end.
    pub fn record_job_end(&mut self, may_leave_memory: bool, now: Instant) {
        self.is_saturated = false;
        if may_leave_memory {
            self.released_at = Some(now);
        }
    }

    /// Must follow the `record_job_end` of a job that was stopped for [`MemoryPressure::TooManyJobs`].
    pub fn record_saturation(&mut self, now: Instant) {
        self.is_saturated = true;
        self.stopped_at = Some(now);
    }

    /// Returns when the next measurement is due, if one is. `has_waiting_job` says that a job starts
    /// as soon as a sample shows enough memory.
    pub fn get_next_sample_time(
        &self,
        running_count: usize,
        has_waiting_job: bool,
        now: Instant,
    ) -> Option<Instant> {
        if self.capacity_bytes.is_none() || self.is_measuring || running_count == 0 {
            return None;
        }
        let growth_rate = MAX_GROWTH_BYTES_PER_SECOND * running_count as u64;
        let interval = if has_waiting_job {
            MIN_SAMPLE_INTERVAL
        } else {
            Duration::from_secs_f64(self.count_free_bytes(0) as f64 / growth_rate as f64)
                .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL)
        };
        Some(self.sampled_at.map_or(now, |time| time + interval))
    }

    pub fn start_measurement(&mut self, now: Instant) {
        debug_assert!(!self.is_measuring, "one measurement runs at a time");
        self.is_measuring = true;
        self.sampled_at = Some(now);
    }

    pub fn end_measurement(
        &mut self,
        sample: Option<MemorySample>,
        running_count: usize,
    ) -> MemoryPressure {
        self.is_measuring = false;
        self.sample = sample;
        let (Some(sample), Some(capacity_bytes)) = (sample, self.capacity_bytes) else {
            return MemoryPressure::None;
        };
        let excludes_job_of =
            |end: Option<Instant>| self.sampled_at >= end.map(|time| time + RELEASE_DELAY);
        let exceeds_capacity = sample.used_bytes > capacity_bytes;
        match running_count {
            // If other programs have taken the host's memory, stopping the last job would stop all work.
            1 if exceeds_capacity && excludes_job_of(self.released_at) => {
                MemoryPressure::OversizedJob
            }
            2.. if (exceeds_capacity || sample.available_bytes == 0)
                && excludes_job_of(self.stopped_at) =>
            {
                MemoryPressure::TooManyJobs
            }
            _ => MemoryPressure::None,
        }
    }
}
