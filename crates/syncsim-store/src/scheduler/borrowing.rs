//! The expedited leases that a team holds beyond its share, and that its rank does not count.
//!
//! Where many teams share a fleet, half of a share is few job slots, and a team's pull requests often
//! arrive together. So a token bucket limits the mean of the borrowed leases, and allows a higher
//! peak (journal/pull-request-latency.md). A new leader starts with full buckets.

use std::time::Duration;

use super::backlog::TeamBacklog;
use super::state::{Scheduler, TeamUsage};

/// On average a team borrows at most one in this many of the fleet's job slots, and half of its share.
const JOB_COUNT_PER_SUSTAINED_LEASE: u64 = 100;
/// In a burst it borrows until it can expedite on one in this many.
const JOB_COUNT_PER_BURST_LEASE: u64 = 16;
/// A full bucket lasts for this long at the peak.
const BURST_DURATION: Duration = Duration::from_secs(120);

/// How many leases a team may borrow.
#[derive(Clone, Copy)]
pub(super) struct BorrowingLimits {
    sustained_count: u64,
    burst_count: u64,
}

impl BorrowingLimits {
    pub fn get_max_count(self, usage: &TeamUsage) -> u64 {
        let extra_count = self.burst_count - self.sustained_count;
        if usage.burst_time < BURST_DURATION * extra_count as u32 {
            self.burst_count
        } else {
            self.sustained_count
        }
    }
}

impl Scheduler {
    pub(super) fn get_borrowing_limits(&self) -> BorrowingLimits {
        let job_count = self.fleet.job_count;
        let half_share = self.count_fair_jobs() / 2;
        let sustained_count = half_share.min(job_count / JOB_COUNT_PER_SUSTAINED_LEASE);
        let burst_count = (job_count / JOB_COUNT_PER_BURST_LEASE).saturating_sub(half_share);
        BorrowingLimits {
            sustained_count,
            burst_count: burst_count.max(sustained_count),
        }
    }

    /// Adds the leases that each team has borrowed during `elapsed` to its `burst_time`, and
    /// subtracts the sustained rate. The backlog must be up to date.
    pub(super) fn charge_borrowed_leases(&mut self, elapsed: Duration) {
        if self.team_usages.is_empty() {
            return;
        }
        let limits = self.get_borrowing_limits();
        let count_later_leases = |team: &TeamBacklog| {
            let oldest = team.unblocked_campaigns.first()?;
            Some(team.lease_count - self.campaigns[&oldest.campaign].lease_count)
        };
        for (name, usage) in &mut self.team_usages {
            let team = &self.campaigns.get_backlog().teams[name];
            let later_count = count_later_leases(team).unwrap_or(0);
            let borrowed_count = later_count.min(limits.get_max_count(usage));
            usage.burst_time = (usage.burst_time + elapsed * borrowed_count as u32)
                .saturating_sub(elapsed * limits.sustained_count as u32);
        }
    }
}
