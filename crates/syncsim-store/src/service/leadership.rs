//! What a node does while it leads: it keeps a scheduler, proposes commands and serves reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use openraft::ReadPolicy;
use syncsim_farm::id::{CampaignId, MachineId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::FarmError;
use syncsim_runner::BuildDigest;
use tokio::sync::{Notify, Semaphore, SetOnce, oneshot};
use tokio::time::{Instant, timeout};

use super::build_retention::{BuildRetention, TeamBuild};
use super::plan_size_cache::PlanSizeCache;
use super::precomputed_results::PrecomputedResults;
use super::retention_state::RetentionState;
use super::shrink_states::ShrinkStates;
use super::task_queues::TaskQueues;
use crate::raft::Vote;
use crate::raft::state_machine::Raft;
use crate::scheduler::{SchedulerEvent, SchedulerHandle};
use crate::state::Observer;
use crate::timeline::TimelineWriter;

/// How long a request waits for a new leader to load its scheduler.
const START_TIMEOUT: Duration = Duration::from_millis(500);

/// One uninterrupted period in which this node leads a majority.
pub(crate) struct Leadership {
    pub(super) raft: Raft,
    pub(super) vote: Vote,
    pub scheduler: SchedulerHandle,
    pub(super) plan_sizes: Arc<PlanSizeCache>,
    pub(super) task_queues: Mutex<TaskQueues>,
    pub(super) shrink_states: Mutex<ShrinkStates>,
    pub(super) precomputed_results: Mutex<PrecomputedResults>,
    pub(super) timeline: TimelineWriter,
    pub(super) started_at: Instant,
    /// Whether the silent holder of a saved lease counts as lost.
    pub(super) inherits_leases: bool,
    /// The last measured free space of this node's disk and state file.
    pub available_bytes: AtomicU64,
    pub(super) is_leasing_paused: AtomicBool,
    pub(super) backlog_bytes: Arc<Semaphore>,
    pub(super) campaign_waiters: Mutex<BTreeMap<CampaignId, Vec<oneshot::Sender<()>>>>,
    /// The builds that a majority has confirmed to this leader since their manifests committed.
    pub confirmed_builds: Mutex<BTreeSet<BuildDigest>>,
    /// The machines that are known to be saved as working for a team's task queues.
    pub(super) queue_machines: Mutex<BTreeSet<(TeamName, MachineId)>>,
    pub(super) build_retention: BuildRetention,
    pub(super) retention: RetentionState,
    /// Notified when a campaign or a gate has ended.
    pub(super) summary_due: Notify,
    pub(super) end: SetOnce<()>,
}

impl Observer for Leadership {
    fn observe_events(&self, mut events: Vec<SchedulerEvent>) {
        if !self.inherits_leases {
            events.retain(|event| !matches!(event, SchedulerEvent::LeaseInherited(_)));
        }
        self.record_campaign_events(&events);
        for event in &events {
            match event {
                SchedulerEvent::CampaignAdded { .. } => self.plan_sizes.campaign_added.notify_one(),
                SchedulerEvent::CampaignRemoved { campaign }
                | SchedulerEvent::GateRemoved { campaign, .. } => {
                    self.campaign_waiters.lock().unwrap().remove(campaign);
                    self.retention.record_use(*campaign);
                    self.summary_due.notify_one();
                }
                // A state does not say which machines it rests on, and can be computed again.
                SchedulerEvent::MachineDiscarded { .. } => {
                    *self.lock_shrink_states() = ShrinkStates::default();
                }
                _ => {}
            }
        }
        self.scheduler.apply_events(events);
    }
}

impl Leadership {
    /// Runs `work`, or fails as soon as the leadership ends.
    pub async fn run_while_leading<T>(
        &self,
        work: impl Future<Output = Result<T, FarmError>>,
    ) -> Result<T, FarmError> {
        tokio::select! {
            biased;
            result = work => result,
            _ = self.end.wait() => Err(FarmError::Unavailable("it is no longer the leader".into())),
        }
    }

    /// Returns when every write that was confirmed before the call is applied here.
    pub async fn wait_until_current(&self) -> Result<(), FarmError> {
        let barrier = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
        barrier.map(drop).map_err(describe_unavailable)
    }

    /// Returns a receiver that is closed when the campaign or one of its gates ends.
    pub fn watch_campaign(&self, campaign: CampaignId) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut waiters = self.campaign_waiters.lock().unwrap();
        waiters.entry(campaign).or_default().push(sender);
        receiver
    }

    pub(super) fn lock_task_queues(&self) -> MutexGuard<'_, TaskQueues> {
        self.task_queues.lock().unwrap()
    }

    pub(super) fn lock_shrink_states(&self) -> MutexGuard<'_, ShrinkStates> {
        self.shrink_states.lock().unwrap()
    }

    pub(super) fn lock_precomputed_results(&self) -> MutexGuard<'_, PrecomputedResults> {
        self.precomputed_results.lock().unwrap()
    }

    pub(super) fn is_build_in_use(&self, build: &TeamBuild) -> bool {
        (self.build_retention).is_in_use(build, &self.lock_task_queues())
    }

    pub fn is_leasing_paused(&self) -> bool {
        self.is_leasing_paused.load(Ordering::Relaxed)
    }
}

pub(crate) fn describe_unavailable(error: impl ToString) -> FarmError {
    FarmError::Unavailable(error.to_string())
}

#[derive(Default)]
pub(crate) struct CurrentLeadership {
    leadership: Mutex<Option<Arc<Leadership>>>,
    started: Notify,
}

impl CurrentLeadership {
    pub fn get(&self) -> Option<Arc<Leadership>> {
        self.leadership.lock().unwrap().clone()
    }

    pub async fn wait_for_start(&self) -> Option<Arc<Leadership>> {
        let started = self.started.notified();
        if self.get().is_none() {
            timeout(START_TIMEOUT, started).await.ok()?;
        }
        self.get()
    }

    pub fn start(&self, leadership: Arc<Leadership>) {
        *self.leadership.lock().unwrap() = Some(leadership);
        self.started.notify_waiters();
    }

    pub fn end(&self) {
        if let Some(leadership) = self.leadership.lock().unwrap().take() {
            let _ = leadership.end.set(());
            leadership.scheduler.close();
        }
    }
}
