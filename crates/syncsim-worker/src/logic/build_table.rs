//! The builds that the worker holds, prepares or has rejected, and the campaigns that it has rejected.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::{MAX_BUILD_BYTES, MAX_HELD_LEASE_COUNT};
use syncsim_farm::message::{BuildKey, BuildOffer, BuildState, HeldBuild};
use tokio::time::Instant;

use super::outbox::truncate_text;
use crate::build_error::BuildError;

/// Builds without a lease are released, least recently used first, beyond either bound.
const MAX_BUILD_COUNT: usize = 16;
/// A gate's task needs up to three builds.
const MAX_TOTAL_BYTES: u64 = 3 * MAX_BUILD_BYTES;
const UNUSED_BUILD_TIMEOUT: Duration = Duration::from_secs(600);
/// After this long the worker accepts a rejected build again, because the cause may have passed.
const REJECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Each further try of a campaign takes a job slot, and restarts its runner.
const CAMPAIGN_REJECTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REASON_BYTES: usize = 1024;

struct BuildEntry {
    state: BuildState,
    size_bytes: u64,
    used_at: Instant,
}

#[derive(Default)]
pub(super) struct BuildTable {
    entries: BTreeMap<BuildKey, BuildEntry>,
    /// Each with the time and the reason.
    rejected_campaigns: BTreeMap<CampaignId, (Instant, String)>,
}

impl BuildTable {
    /// Returns whether the build is new and must be prepared.
    pub fn accept_offer(&mut self, offer: &BuildOffer, now: Instant) -> bool {
        let key = BuildKey::from(offer);
        if self.entries.contains_key(&key) {
            return false;
        }
        let size_bytes = offer.manifest.size_bytes;
        self.entries.insert(
            key,
            BuildEntry {
                state: BuildState::Preparing,
                size_bytes,
                used_at: now,
            },
        );
        true
    }

    /// An offer has only the size of the build's root.
    pub fn set_size(&mut self, key: &BuildKey, size_bytes: u64) {
        if let Some(entry) = self.entries.get_mut(key) {
            entry.size_bytes = size_bytes;
        }
    }

    pub fn set_result(&mut self, key: &BuildKey, result: Result<(), BuildError>, now: Instant) {
        let Some(entry) = self.entries.get_mut(key) else {
            return;
        };
        entry.used_at = now;
        entry.state = match result {
            Ok(()) => BuildState::Ready,
            Err(error) => {
                let mut reason = error.to_string();
                tracing::warn!(build = %key.digest, reason, "cannot run the build");
                truncate_text(&mut reason, MAX_REASON_BYTES);
                BuildState::Rejected(reason)
            }
        };
    }

    pub fn reject_campaign(&mut self, campaign: CampaignId, mut reason: String, now: Instant) {
        tracing::warn!(%campaign, reason, "cannot run the campaign");
        truncate_text(&mut reason, MAX_REASON_BYTES);
        self.rejected_campaigns.insert(campaign, (now, reason));
    }

    /// Forgets old rejections of campaigns, and returns the others.
    pub fn list_rejected_campaigns(&mut self, now: Instant) -> Vec<(CampaignId, String)> {
        (self.rejected_campaigns).retain(|_, (time, _)| now < *time + CAMPAIGN_REJECTION_TIMEOUT);
        let rejections = self.rejected_campaigns.iter().take(MAX_HELD_LEASE_COUNT);
        (rejections.map(|(&campaign, (_, reason))| (campaign, reason.clone()))).collect()
    }

    /// Records a use of the build. Returns `false` if it is not ready.
    pub fn use_build(&mut self, key: &BuildKey, now: Instant) -> bool {
        let entry = self
            .entries
            .get_mut(key)
            .filter(|entry| entry.state == BuildState::Ready);
        entry.map(|entry| entry.used_at = now).is_some()
    }

    /// Forgets old builds for which `has_lease` is false, and returns them.
    pub fn evict_builds(
        &mut self,
        has_lease: impl Fn(&BuildKey) -> bool,
        now: Instant,
    ) -> Vec<BuildKey> {
        let mut candidates: Vec<_> = (self.entries.iter())
            .filter(|(key, entry)| entry.state != BuildState::Preparing && !has_lease(key))
            .map(|(key, entry)| (entry.used_at, key.clone()))
            .collect();
        candidates.sort();
        let mut evicted = Vec::new();
        for (used_at, key) in candidates {
            let total_bytes: u64 = self.entries.values().map(|entry| entry.size_bytes).sum();
            let is_over_bound =
                self.entries.len() > MAX_BUILD_COUNT || total_bytes > MAX_TOTAL_BYTES;
            let timeout = match self.entries[&key].state {
                BuildState::Rejected(_) => REJECTION_TIMEOUT,
                // A build that has just become ready gets its chance of a lease.
                _ if is_over_bound => Duration::from_secs(2),
                _ => UNUSED_BUILD_TIMEOUT,
            };
            if now >= used_at + timeout {
                self.entries.remove(&key);
                evicted.push(key);
            }
        }
        evicted
    }

    pub fn is_preparing(&self) -> bool {
        self.entries
            .values()
            .any(|entry| entry.state == BuildState::Preparing)
    }

    pub fn list_builds(&self) -> Vec<HeldBuild> {
        let describe = |(key, entry): (&BuildKey, &BuildEntry)| HeldBuild {
            key: key.clone(),
            state: entry.state.clone(),
        };
        self.entries.iter().map(describe).collect()
    }
}
