//! What the scheduler knows of one connected worker.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId};
use syncsim_farm::message::{BuildKey, BuildState, Lease, WorkerState};
use tokio::time::Instant;

use super::gate::Gate;
use super::lease::ActiveLease;
use super::pace::WorkerPace;
use super::work_kind::{get_work_policy, is_triage};

/// A younger task of a speculative queue is likely to end before a new runner could start.
const MIN_REPLACED_AGE: Duration = Duration::from_secs(1);

pub(super) struct Worker {
    /// The latest request, without its leases, and with the builds offered since.
    pub state: WorkerState,
    pub leases: BTreeMap<LeaseId, ActiveLease>,
    pub pace: WorkerPace,
    pub joined_at: Instant,
    pub last_contact_at: Instant,
    pub last_offer_at: Option<Instant>,
    /// When its latest lease of a task queue ended.
    pub last_queue_lease_at: Option<Instant>,
    /// Only `Fleet` changes it, together with its indexes.
    pub held_request: Option<HeldRequest>,
}

/// A long poll that has no answer yet.
#[derive(Clone, Copy)]
pub(super) struct HeldRequest {
    pub deadline: Instant,
    /// Workers with lower numbers are served first.
    pub number: u64,
}

impl Worker {
    pub fn new(now: Instant) -> Self {
        Self {
            state: WorkerState::default(),
            leases: BTreeMap::new(),
            pace: WorkerPace::default(),
            joined_at: now,
            last_contact_at: now,
            last_offer_at: None,
            last_queue_lease_at: None,
            held_request: None,
        }
    }

    pub fn list_leases(&self) -> impl DoubleEndedIterator<Item = &Lease> {
        self.leases.values().map(|active| &active.lease)
    }

    pub fn list_preemptible_leases(&self) -> impl DoubleEndedIterator<Item = &Lease> {
        self.list_leases()
            .filter(|lease| get_work_policy(lease.task.get_kind()).is_preemptible)
    }

    pub fn list_precomputations(&self) -> impl DoubleEndedIterator<Item = &Lease> {
        self.list_leases()
            .filter(|lease| lease.task.get_kind().is_precomputation())
    }

    /// Returns the speculative leases that any waiting task replaces, in the order of their replacement.
    pub fn list_replaceable_leases(&self, now: Instant) -> impl Iterator<Item = &Lease> {
        let long_leases = self.leases.values().rev().filter(move |active| {
            active.lease.campaign.is_speculative_queue() && active.get_age(now) >= MIN_REPLACED_AGE
        });
        long_leases
            .map(|active| &active.lease)
            .chain(self.list_precomputations().rev())
    }

    pub fn count_triage_leases(&self) -> usize {
        let kinds = self.list_leases().map(|lease| lease.task.get_kind());
        kinds.filter(|&kind| is_triage(kind)).count()
    }

    /// Returns whether the worker has the build `key` in any state.
    pub fn has_build(&self, key: &BuildKey) -> bool {
        self.state.builds.iter().any(|held| held.key == *key)
    }

    pub fn has_started_build(&self, key: &BuildKey) -> bool {
        self.list_builds(BuildState::Ready).any(|own| own == key)
    }

    pub fn has_started_builds_of(&self, gate: &Gate) -> bool {
        gate.build_keys
            .iter()
            .all(|key| self.has_started_build(key))
    }

    /// A worker that does not know its memory takes any task.
    pub fn get_memory_bytes(&self) -> u64 {
        self.state.memory_bytes.unwrap_or(u64::MAX)
    }

    pub fn has_isolated_lease(&self) -> bool {
        self.list_leases().any(|lease| lease.is_isolated)
    }

    pub fn list_builds(&self, state: BuildState) -> impl Iterator<Item = &BuildKey> {
        let builds = self.state.builds.iter();
        builds
            .filter(move |build| build.state == state)
            .map(|build| &build.key)
    }

    /// Returns why the worker cannot run the campaign `id`, although it can run its build.
    pub fn find_campaign_rejection(&self, id: CampaignId) -> Option<&str> {
        let mut rejections = self.state.rejected_campaigns.iter();
        rejections.find_map(|(other, reason)| (*other == id).then_some(reason.as_str()))
    }
}
