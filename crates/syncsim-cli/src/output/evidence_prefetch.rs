//! Gathers the evidence for a campaign's problems while its last shrinks and judgements leave the fleet idle.
//!
//! Nearly all samples of the final analysis are known by then. It finds their evidence in a cache, so
//! its problems are the same with and without this.

use std::thread::JoinHandle;

use syncsim_farm::client::FarmClient;
use syncsim_farm::message::CampaignStatus;
use syncsim_problems::{EvidenceCache, EvidenceCollector, FailureSet};
use syncsim_task::{OwnedQueue, TaskQueue, map_concurrently};

use super::analysis::{Analysis, GateLocation};
use super::exported_failures::FailureCache;
use super::failure_export::MIN_NEW_SHRINK_COUNT;
use super::problems::{FailureSets, compute_sample_count};
use super::timeline::ClientTasks;
use crate::gate::download_gate_result;
use crate::task::create_dispatch_options;

/// The tail has begun once at most one failure in so many waits for its shrink or its judgement.
const TAIL_DIVISOR: u64 = 200;
/// At most one failure in so many may be missing from this process's cache, besides those that wait for the exporter's next pass.
const MISSING_DIVISOR: u64 = 20;

/// Dropping it cancels the tasks.
pub(super) struct EvidencePrefetch {
    cache: EvidenceCache,
    /// That of the campaign at the start.
    revision: u64,
    thread: JoinHandle<()>,
    _queue: OwnedQueue,
}

impl EvidencePrefetch {
    /// Returns `None` unless the campaign of `status` is in its tail on a shared farm.
    pub async fn start(
        analysis: &Analysis<'_>,
        client: &FarmClient,
        status: &CampaignStatus,
        failures: &FailureCache,
        client_tasks: &ClientTasks,
    ) -> Option<Self> {
        let gate_index = match analysis.gate {
            Some(GateLocation::ThisMachine(_)) => return None,
            gate => gate.and_then(GateLocation::get_farm_index),
        };
        let counts = status.overview.counts;
        let gate_status = status.gates.iter().find(|it| Some(it.index) == gate_index);
        let waiting_count =
            counts.pending_shrink_count + gate_status.map_or(0, |it| it.counts.pending_count);
        let missing_count = counts
            .fail_count
            .saturating_sub(failures.list_failures().len() as u64);
        if analysis.farm.is_none()
            || counts.pending_count > 0
            || !(1..=counts.fail_count / TAIL_DIVISOR).contains(&waiting_count)
            || missing_count > MIN_NEW_SHRINK_COUNT + counts.fail_count / MISSING_DIVISOR
        {
            return None;
        }
        // The final export reports an error that lasts.
        let gate = match gate_index {
            Some(index) => Some(
                download_gate_result(client, status.overview.id, index)
                    .await
                    .ok()?,
            ),
            None => None,
        };
        let mut sets = FailureSets::new(gate.as_ref());
        for failure in failures.list_failures() {
            if gate
                .as_ref()
                .is_none_or(|it| it.conclusions.contains_key(&failure.seed))
            {
                sets.add_failure(failure);
            }
        }
        let sets = Vec::from_iter(sets.into_sets().into_values());
        let options = create_dispatch_options(analysis.farm, analysis.job_count);
        let owned_queue = analysis.create_queue(client_tasks.record_tasks(options));
        let (queue, limits) = (TaskQueue::clone(&owned_queue), analysis.input.spec.limits);
        let sample_count = compute_sample_count(counts.seed_count);
        let cache = EvidenceCache::default();
        let shared_cache = cache.clone();
        let gather_evidence = move |failures: &FailureSet| {
            EvidenceCollector::new(queue.clone(), limits)
                .with_cache(shared_cache.clone())
                .gather_evidence(failures, sample_count);
        };
        let thread =
            std::thread::Builder::new().spawn(move || _ = map_concurrently(&sets, gather_evidence));
        Some(Self {
            cache,
            revision: status.overview.revision,
            thread: thread.ok()?,
            _queue: owned_queue,
        })
    }

    /// Waits for the tasks, unless `revision` shows a discard, which may concern a machine that has run some.
    pub fn wait_for_cache(self, revision: u64) -> EvidenceCache {
        if revision != self.revision {
            return EvidenceCache::default();
        }
        // After a panic, the analysis gathers the rest.
        _ = self.thread.join();
        self.cache
    }
}
