//! Starts and ends each leadership, and runs the leader's periodic work.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use openraft::rt::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, ReadPolicy};
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{Instant, sleep};

use super::leadership::Leadership;
use super::retention_state::RetentionState;
use super::task_queues::TaskQueues;
use super::version;
use crate::error::StoreError;
use crate::node::Node;
use crate::raft::Vote;
use crate::raft::state_machine::Raft;
use crate::scheduler::SchedulerHandle;
use crate::scheduler::TICK_INTERVAL;
use crate::state::admission::count_usable_bytes;
use crate::state::command::Operation;
use crate::state::rows::Rows;
use crate::timeline::{Recorder, TimelineWriter};

/// A leader that has not heard from a majority for this many election timeouts stops answering.
const QUORUM_TIMEOUT_FACTOR: f64 = 3.75;

pub(super) const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(500);

/// No lease is granted while this many entries are proposed but not applied.
pub(super) const LEASING_BACKLOG_COUNT: u64 = 8192;

/// The most campaigns that one command extends.
const MAX_EXTENSION_COUNT: usize = 256;

/// Further proposals wait.
pub(super) const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// Returns this node's vote if it is the leader and has heard from a majority lately.
pub(crate) fn get_leading_vote(node: &Node, raft: &Raft) -> Option<Vote> {
    let receiver = raft.metrics();
    let metrics = receiver.borrow_watched();
    let election_timeout = node.config.settings.election_timeout;
    let quorum_timeout = election_timeout.mul_f64(QUORUM_TIMEOUT_FACTOR);
    let has_quorum = node.config.identity.node_count == 1
        || (metrics.last_quorum_acked).is_some_and(|time| time.elapsed() < quorum_timeout);
    (metrics.state.is_leader() && has_quorum).then_some(metrics.vote)
}

pub(crate) async fn run_leadership(node: &Arc<Node>, raft: &Raft) -> Result<(), StoreError> {
    let mut server_metrics = raft.server_metrics();
    let mut inherits_leases = !node.config.settings.follows_orderly_stop;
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
            Some(vote) => {
                lead_farm(node, raft, vote, inherits_leases).await?;
                inherits_leases = true;
            }
            None => sleep(Duration::from_millis(5)).await,
        }
    }
}

async fn lead_farm(
    node: &Arc<Node>,
    raft: &Raft,
    vote: Vote,
    inherits_leases: bool,
) -> Result<(), StoreError> {
    let (scheduler, task) = SchedulerHandle::new(node.config.scheduler, node.draw_random());
    drop(node.spawn_task(task));
    let lease_timeout = node.config.scheduler.lease_timeout;
    let recorder = Recorder::new(
        vote.leader_id.term,
        lease_timeout,
        node.get_wall_clock(),
        Instant::now(),
    );
    let leadership = Arc::new(Leadership {
        raft: raft.clone(),
        vote,
        shrink_states: Mutex::default(),
        precomputed_results: Mutex::default(),
        task_queues: Mutex::new(TaskQueues::new(scheduler.clone())),
        scheduler,
        plan_sizes: node.plan_sizes.clone(),
        timeline: TimelineWriter::new(recorder, &node.peers),
        started_at: Instant::now(),
        inherits_leases,
        available_bytes: AtomicU64::new(0),
        is_leasing_paused: AtomicBool::new(false),
        backlog_bytes: Arc::new(Semaphore::new(MAX_BACKLOG_BYTES)),
        campaign_waiters: Mutex::default(),
        confirmed_builds: Mutex::default(),
        queue_machines: Mutex::default(),
        build_retention: Default::default(),
        retention: RetentionState::new(node.config.retention.as_ref().map(|it| it.min_idle_time)),
        summary_due: Default::default(),
        end: SetOnce::new(),
    });
    leadership.measure_disk(node).await?;
    // The first requests may precede the first tick.
    leadership.update_leasing(node);
    node.state.set_observer(leadership.clone()).await?;
    node.leadership.start(leadership.clone());
    node.plan_sizes.send_sizes(&leadership.scheduler);
    node.metrics.leaderships.inc();
    let node_id = node.config.identity.node_id;
    let term = vote.leader_id.term;
    tracing::info!("store node {node_id} is the leader of term {term}");
    tokio::select! {
        biased;
        () = leadership.run_ticks(node) => {}
        result = leadership.run_housekeeping(node) => result?,
        result = leadership.run_range_extensions(node) => result?,
        result = leadership.run_summarization(node) => result?,
        result = leadership.run_retention(node) => result?,
        () = leadership.timeline.run_flushes(&node.timeline_files, &node.peers) => {}
    }
    tracing::info!("store node {node_id} is no longer the leader");
    node.leadership.end();
    Ok(())
}

impl Leadership {
    fn remove_abandoned_waiters(&self) {
        self.campaign_waiters.lock().unwrap().retain(|_, senders| {
            senders.retain(|sender| !sender.is_closed());
            !senders.is_empty()
        });
    }

    pub(super) async fn measure_disk(&self, node: &Node) -> Result<(), StoreError> {
        let available_bytes = node
            .disk
            .run(|disk| Ok(disk.get_available_bytes()?))
            .await?;
        let size = node.state.get_checkpoint().size;
        let usable_bytes = count_usable_bytes(available_bytes, size, &node.config.admission);
        self.available_bytes.store(usable_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// No worker could run their tasks. The client's next request tells it that the build is missing.
    async fn remove_queues_without_build(&self, node: &Node) -> Result<(), StoreError> {
        let queues = Vec::from_iter(
            (self.lock_task_queues().list_builds()).map(|(id, build)| (id, build.1)),
        );
        for (id, build) in queues {
            let manifest = node.state.read(move |rows| rows.get_manifest(build));
            if manifest.await?.1.is_none() {
                self.lock_task_queues().remove_queue(id);
            }
        }
        Ok(())
    }

    async fn remove_unused_builds(&self, node: &Node) -> Result<(), StoreError> {
        let retention = &self.build_retention;
        let available_bytes = self.available_bytes.load(Ordering::Relaxed);
        let spare_bytes = available_bytes.saturating_sub(node.config.admission.min_free_disk_bytes);
        let builds = retention.list_removable_builds(&node.state, spare_bytes, self.started_at);
        for key in builds.await? {
            let _guard = retention.removal_lock.write().await;
            let (team, build) = key.clone();
            let operation = Operation::RemoveUnusedBuild { team, build };
            if !self.is_build_in_use(&key) && self.propose(node, operation).await.is_ok() {
                retention.remove_retained_build(&key);
            }
        }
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
            || available_bytes < node.config.admission.get_min_leasing_disk_bytes();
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
            let Ok(mut attempts) = self.scheduler.advance_time().await else {
                return;
            };
            self.lock_task_queues().take_batches(&mut attempts);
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

    /// Appends seeds to the campaigns that run for a duration.
    async fn run_range_extensions(&self, node: &Node) -> Result<(), StoreError> {
        let mut reserved_bytes = 0;
        loop {
            sleep(TICK_INTERVAL).await;
            // Appended seeds have no reservation, so they must leave the others' untouched.
            let has_disk_space = self.available_bytes.load(Ordering::Relaxed)
                > reserved_bytes + node.config.admission.min_free_disk_bytes;
            let extensions = self.scheduler.list_extensions(has_disk_space).await;
            for chunk in extensions.unwrap_or_default().chunks(MAX_EXTENSION_COUNT) {
                // The next round repeats a failed proposal.
                let operation = Operation::ExtendRanges(chunk.to_vec());
                _ = self.propose(node, operation).await;
                reserved_bytes = node.state.read(Rows::count_reserved_bytes).await?.1;
            }
        }
    }

    async fn run_housekeeping(&self, node: &Node) -> Result<(), StoreError> {
        loop {
            sleep(HOUSEKEEPING_INTERVAL).await;
            self.remove_abandoned_waiters();
            self.lock_task_queues().remove_abandoned_queues();
            self.measure_disk(node).await?;
            version::enable_common_version(node, self).await;
            self.remove_queues_without_build(node).await?;
            self.remove_unused_builds(node).await?;
            while node.state.read(Rows::has_lagging_cursor).await?.1
                && self.propose(node, Operation::ContinueCursors).await.is_ok()
            {}
            while node.state.read(Rows::has_gate_scan).await?.1
                && self
                    .propose(node, Operation::ContinueGateScan)
                    .await
                    .is_ok()
            {}
            while node.state.read(Rows::has_pending_discard).await?.1
                && self.propose(node, Operation::ContinueDiscard).await.is_ok()
            {}
            while node.state.read(Rows::has_garbage).await?.1
                && self.propose(node, Operation::CollectGarbage).await.is_ok()
            {}
        }
    }
}
