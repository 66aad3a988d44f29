//! What a node does while it leads: it keeps a scheduler, proposes commands and serves reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use openraft::rt::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, ReadPolicy};
use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::MAX_MESSAGE_BYTES;
use syncsim_farm::message::FarmError;
use syncsim_runner::BuildDigest;
use tokio::sync::{Notify, Semaphore, SetOnce, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::version;
use crate::error::StoreError;
use crate::node::Node;
use crate::raft::log::MAX_READ_BYTES;
use crate::raft::{LogId, Raft, Vote};
use crate::scheduler::{SchedulerEvent, SchedulerHandle, TICK_INTERVAL};
use crate::state::Observer;
use crate::state::command::{Command, Operation, Reply};
use crate::state::rows::Rows;

/// A leader that has not heard from a majority for this long stops answering.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a request waits for a new leader to load its scheduler.
const START_TIMEOUT: Duration = Duration::from_millis(500);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(500);
/// No lease is granted while this many entries are proposed but not applied.
const LEASING_BACKLOG_COUNT: u64 = 8192;
/// One log entry must fit into a peer message beside a full batch of others.
const MAX_ENTRY_BYTES: usize = MAX_MESSAGE_BYTES - MAX_READ_BYTES as usize - (64 << 10);
/// Further proposals wait.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// One uninterrupted period in which this node leads a majority.
pub(crate) struct Leadership {
    raft: Raft,
    vote: Vote,
    pub scheduler: SchedulerHandle,
    /// The last measured free space of this node's disk.
    pub available_bytes: AtomicU64,
    is_leasing_paused: AtomicBool,
    backlog_bytes: Arc<Semaphore>,
    campaign_waiters: Mutex<BTreeMap<CampaignId, Vec<oneshot::Sender<()>>>>,
    /// The builds that a majority has confirmed to this leader since their manifests committed.
    pub confirmed_builds: Mutex<BTreeSet<BuildDigest>>,
    end: SetOnce<()>,
}

impl Observer for Leadership {
    fn observe_events(&self, events: Vec<SchedulerEvent>) {
        for event in &events {
            if let SchedulerEvent::CampaignRemoved { campaign } = event {
                self.campaign_waiters.lock().unwrap().remove(campaign);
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

    /// Returns when the operation is durable on a majority and applied here.
    pub async fn propose(
        &self,
        node: &Node,
        operation: Operation,
    ) -> Result<(LogId, Reply), FarmError> {
        let start = Instant::now();
        let unix_millis = (node.wall_clock)();
        let command = Command {
            operation,
            unix_millis,
        }
        .encode(node.state.get_enabled_version())
        .map_err(|error| version::describe_pending_upgrade(node, error))?;
        let entry_bytes = command.0.len();
        if entry_bytes > MAX_ENTRY_BYTES {
            return Err(FarmError::InvalidRequest(format!(
                "the request has {entry_bytes} bytes to save; the limit is {MAX_ENTRY_BYTES}"
            )));
        }
        let permit = self
            .backlog_bytes
            .clone()
            .acquire_many_owned(entry_bytes as u32)
            .await;
        let raft = self.raft.clone();
        // The entry stays in the backlog even if its sender has given up.
        let write = tokio::spawn(async move { (raft.client_write(command).await, permit).0 });
        let written = write.await.map_err(describe_unavailable)?;
        let written = written.map_err(describe_unavailable)?;
        node.metrics
            .commit_seconds
            .observe(start.elapsed().as_secs_f64());
        Ok((written.log_id, written.data))
    }

    /// Returns when every write that was confirmed before the call is applied here.
    pub async fn wait_until_current(&self) -> Result<(), FarmError> {
        let barrier = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
        barrier.map(drop).map_err(describe_unavailable)
    }

    /// Returns a receiver that is closed when the campaign ends.
    pub fn watch_campaign(&self, campaign: CampaignId) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut waiters = self.campaign_waiters.lock().unwrap();
        waiters.entry(campaign).or_default().push(sender);
        receiver
    }

    pub fn is_leasing_paused(&self) -> bool {
        self.is_leasing_paused.load(Ordering::Relaxed)
    }

    fn remove_abandoned_waiters(&self) {
        self.campaign_waiters.lock().unwrap().retain(|_, senders| {
            senders.retain(|sender| !sender.is_closed());
            !senders.is_empty()
        });
    }

    async fn measure_disk(&self, node: &Node) -> Result<(), StoreError> {
        let available_bytes = node
            .disk
            .run(|disk| Ok(disk.get_available_bytes()?))
            .await?;
        self.available_bytes
            .store(available_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Pauses leasing on commit backlog, and before the disk is too full to delete a campaign.
    fn update_leasing(&self, node: &Node) {
        (self.scheduler).set_certified_team_count(node.peers.count_teams());
        let backlog_count = (node.log.get_last_log_id().next_index())
            .saturating_sub(node.state.get_applied_log_id().next_index());
        let available_bytes = self.available_bytes.load(Ordering::Relaxed);
        let is_paused = backlog_count > LEASING_BACKLOG_COUNT
            || self.backlog_bytes.available_permits() < MAX_BACKLOG_BYTES / 2
            || available_bytes < node.admission.min_free_disk_bytes / 2;
        if self.is_leasing_paused.swap(is_paused, Ordering::Relaxed) != is_paused {
            tracing::warn!(
                is_paused,
                backlog_count,
                available_bytes,
                "leasing is paused or resumed"
            );
            self.scheduler.set_leasing_paused(is_paused);
        }
    }

    async fn run_ticks(self: &Arc<Self>, node: &Arc<Node>) {
        while get_leading_vote(node, &self.raft) == Some(self.vote) {
            self.update_leasing(node);
            let attempts = self.scheduler.advance_time();
            if !attempts.is_empty() {
                let leadership = self.clone();
                let node_handle = node.clone();
                drop(node.spawn_task(async move {
                    let proposal =
                        leadership.propose(&node_handle, Operation::SaveRecords(attempts));
                    leadership.run_while_leading(proposal).await
                }));
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    async fn run_housekeeping(&self, node: &Node) -> Result<(), StoreError> {
        loop {
            sleep(HOUSEKEEPING_INTERVAL).await;
            self.remove_abandoned_waiters();
            self.measure_disk(node).await?;
            version::enable_common_version(node, self).await;
            while node.state.read(Rows::has_garbage).await?.1
                && self.propose(node, Operation::CollectGarbage).await.is_ok()
            {}
        }
    }
}

pub(crate) fn describe_unavailable(error: impl ToString) -> FarmError {
    FarmError::Unavailable(error.to_string())
}

/// Returns this node's vote if it is the leader and has heard from a majority lately.
pub(crate) fn get_leading_vote(node: &Node, raft: &Raft) -> Option<Vote> {
    let receiver = raft.metrics();
    let metrics = receiver.borrow_watched();
    let has_quorum = node.identity.node_count == 1
        || (metrics.last_quorum_acked).is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT);
    (metrics.state.is_leader() && has_quorum).then_some(metrics.vote)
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

    pub fn end(&self) {
        if let Some(leadership) = self.leadership.lock().unwrap().take() {
            let _ = leadership.end.set(());
            leadership.scheduler.close();
        }
    }
}

pub(crate) async fn run_leadership(node: &Arc<Node>, raft: &Raft) -> Result<(), StoreError> {
    let mut server_metrics = raft.server_metrics();
    loop {
        if !server_metrics.borrow_and_update().state.is_leader() {
            if server_metrics.changed().await.is_err() {
                // `run_compaction` reports why Raft has stopped.
                return Ok(());
            }
            continue;
        }
        // The barrier also waits until the entries of earlier leaders are applied.
        let is_current = raft
            .ensure_linearizable(ReadPolicy::ReadIndex)
            .await
            .is_ok();
        match get_leading_vote(node, raft).filter(|_| is_current) {
            Some(vote) => lead_farm(node, raft, vote).await?,
            None => sleep(Duration::from_millis(5)).await,
        }
    }
}

async fn lead_farm(node: &Arc<Node>, raft: &Raft, vote: Vote) -> Result<(), StoreError> {
    let leadership = Arc::new(Leadership {
        raft: raft.clone(),
        vote,
        scheduler: SchedulerHandle::new(node.scheduler, node.draw_random()),
        available_bytes: AtomicU64::new(0),
        is_leasing_paused: AtomicBool::new(false),
        backlog_bytes: Arc::new(Semaphore::new(MAX_BACKLOG_BYTES)),
        campaign_waiters: Mutex::default(),
        confirmed_builds: Mutex::default(),
        end: SetOnce::new(),
    });
    leadership.measure_disk(node).await?;
    node.state.set_observer(leadership.clone()).await?;
    *node.leadership.leadership.lock().unwrap() = Some(leadership.clone());
    node.leadership.started.notify_waiters();
    node.metrics.leaderships.inc();
    let node_id = node.identity.node_id;
    let term = vote.leader_id.term;
    tracing::info!("store node {node_id} is the leader of term {term}");
    tokio::select! {
        biased;
        () = leadership.run_ticks(node) => {}
        result = leadership.run_housekeeping(node) => result?,
    }
    tracing::info!("store node {node_id} is no longer the leader");
    node.leadership.end();
    Ok(())
}
