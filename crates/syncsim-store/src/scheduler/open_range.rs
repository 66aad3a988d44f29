//! Decides how many seeds to append to a campaign that runs for a duration.
//!
//! Each appended seed must run, so the range stays only a few leases ahead of the workers. That
//! lead bounds the time by which the campaign outlasts its duration (journal/duration.md).

use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::MAX_LEASE_SEED_COUNT;
use tokio::time::Instant;

use super::campaign::{Campaign, LEASE_DURATION};
use super::event::RangeExtension;
use super::state::Scheduler;

/// The unleased work for each of the campaign's job slots. It outlasts a slow commit.
const LEAD_DURATION: Duration = LEASE_DURATION.saturating_mul(2);
/// A new leader repeats at most this much of a duration.
const MAX_UNSAVED_MILLIS: u64 = 1000;

impl Scheduler {
    /// Returns the extensions to commit now. Without `has_disk_space`, they only count the time.
    pub(super) fn list_extensions(
        &self,
        has_disk_space: bool,
        now: Instant,
    ) -> Vec<RangeExtension> {
        let campaigns = self.campaigns.list_campaigns();
        campaigns
            .filter(|(_, campaign)| campaign.deadline.is_some())
            .filter_map(|(id, campaign)| {
                let job_count = self.count_build_jobs(campaign);
                let added_count = campaign.count_missing_seeds(job_count, now);
                campaign.create_extension(id, added_count * u64::from(has_disk_space), now)
            })
            .collect()
    }
}

impl Campaign {
    pub fn extend_range(&mut self, extension: RangeExtension) {
        let spec = &mut self.definition.spec;
        self.untouched
            .insert(spec.seeds.count..extension.seed_count);
        spec.seeds.count = spec.seeds.count.max(extension.seed_count);
        if let Some(duration) = &mut spec.duration {
            duration.remaining_millis = extension.remaining_millis;
        }
        self.deadline = self.deadline.filter(|_| spec.has_open_range());
    }

    /// Returns `None` if the extension would change too little to be worth a commit.
    fn create_extension(
        &self,
        id: CampaignId,
        added_count: u64,
        now: Instant,
    ) -> Option<RangeExtension> {
        let spec = &self.definition.spec;
        let remaining_millis = self.get_remaining_duration(now).as_millis() as u64;
        let saved_millis = spec.duration?.remaining_millis;
        let is_due = added_count > 0
            || remaining_millis == 0
            || remaining_millis + MAX_UNSAVED_MILLIS <= saved_millis;
        is_due.then_some(RangeExtension {
            campaign: id,
            seed_count: spec.seeds.count + added_count,
            remaining_millis,
        })
    }

    /// `job_count` slots have the campaign's build.
    fn count_missing_seeds(&self, job_count: u64, now: Instant) -> u64 {
        let remaining_duration = self.get_remaining_duration(now);
        // On a busy farm, the campaign gets only a part of `job_count`. On an idle one, its share
        // doubles with each extension.
        let slot_count = self.lease_count.min(job_count) + 1;
        // Triage gets all slots if it would otherwise end long after the duration.
        let triage_time = self.estimate_unleased_triage().div_f64(slot_count as f64);
        let is_triage_late = self.triage.count_all_queued() > 0 && triage_time > remaining_duration;
        if remaining_duration.is_zero() || is_triage_late {
            return 0;
        }
        let lead_duration = LEAD_DURATION.min(remaining_duration);
        let execution_count = self.timing.count_executions_in(lead_duration);
        let lead_count = (slot_count * execution_count.min(2 * MAX_LEASE_SEED_COUNT))
            .div_ceil(self.definition.spec.execution_count.into());
        // Waiting until a quarter is used saves most of the commits.
        let untouched_count = self.untouched.count_indexes();
        if untouched_count * 4 > lead_count * 3 {
            return 0;
        }
        lead_count - untouched_count
    }
}
