//! The [`Backend`] that runs real builds.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use syncsim_executor::{Build, Executor};
use syncsim_farm::client::BoxFuture;
use syncsim_farm::message::{BuildKey, BuildOffer};
use syncsim_task::Fleet;

use super::build_fetcher::{BuildFetcher, CachedBuild};
use super::disk_probe::DiskProbe;
use super::gate_cache::GateCache;
use super::history::HistoryFile;
use super::known_hangs::BuildHangs;
use super::memory::MemoryMeter;
use super::metrics::WorkerMetrics;
use super::slot::{JobResources, Slot, start_executor};
use crate::backend::{Backend, ExchangeEvent, Job, JobOutput, MemorySample, is_search};
use crate::build_error::BuildError;

/// The leader may grant a returned lease again at once, so a job without its input ends this late.
const MISSING_INPUT_DELAY: Duration = Duration::from_secs(1);

pub(super) struct NativeBackend {
    pub disk_probe: DiskProbe,
    pub fetcher: BuildFetcher,
    pub fleet: Arc<Fleet>,
    pub gates: GateCache,
    pub memory: Arc<MemoryMeter>,
    pub metrics: WorkerMetrics,
    pub history: Option<HistoryFile>,
    pub slots: Vec<Slot>,
    pub builds: Mutex<BTreeMap<BuildKey, ReadyBuild>>,
}

pub(super) struct ReadyBuild {
    build: Build,
    cached: CachedBuild,
    hangs: BuildHangs,
    /// The executor that tested the build. While it lives, a slot that returns to the build need not
    /// extract or compile it again.
    _executor: Executor,
}

impl NativeBackend {
    async fn fetch_and_test_build(&self, offer: BuildOffer) -> Result<(), BuildError> {
        let started_at = Instant::now();
        let key = BuildKey::from(&offer);
        offer.manifest.validate()?;
        let root = offer.manifest.get_id();
        let cached = self
            .fetcher
            .fetch_build(root, &offer.peer_addresses)
            .await?;
        let fetch_seconds = started_at.elapsed().as_secs_f64();
        let start = move |build| Ok((start_executor(&build, &offer.environment)?, build));
        let (_executor, build) = self.fetcher.start_build(&cached, start).await?;
        let total_seconds = started_at.elapsed().as_secs_f64();
        let missing_bytes = cached.missing_bytes;
        tracing::info!(build = %key.digest, missing_bytes, fetch_seconds, total_seconds, "build ready");
        let ready = ReadyBuild {
            build,
            cached,
            hangs: BuildHangs::default(),
            _executor,
        };
        self.lock_builds().insert(key, ready);
        Ok(())
    }

    /// Runs `job`, and again if one of its builds could not start until the cache was repaired.
    async fn run_job_with_repair(&self, job: Job, mut resources: JobResources) -> JobOutput {
        if let Some(input) = &job.gate_input {
            match self.gates.fetch_data(job.campaign, input).await {
                Ok(data) => resources.gate_data = Some(data),
                Err(error) => {
                    tracing::warn!(campaign = %job.campaign, %error, "cannot fetch the data of a gate");
                    tokio::time::sleep(MISSING_INPUT_DELAY).await;
                    return JobOutput {
                        lacks_input: true,
                        ..JobOutput::default()
                    };
                }
            }
        }
        let slot = &self.slots[job.slot_index];
        let output = slot.run_job(job.clone(), resources.clone()).await;
        let mut is_repaired = output.was_interrupted();
        for build in &resources.builds {
            // A blob that was found damaged has been deleted.
            let root = build.list_blobs()[0].get_id();
            is_repaired = is_repaired && self.fetcher.fetch_build(root, &[]).await.is_ok();
        }
        match output.host_error {
            Some(_) if is_repaired && output.outcomes.is_empty() => {
                slot.run_job(job, resources).await
            }
            // If the fault remains, the next job reports it.
            Some(_) if is_repaired => JobOutput {
                host_error: None,
                ..output
            },
            _ => output,
        }
    }

    fn lock_builds(&self) -> MutexGuard<'_, BTreeMap<BuildKey, ReadyBuild>> {
        self.builds.lock().expect("no holder of the lock panics")
    }
}

impl Backend for NativeBackend {
    fn prepare_build(&self, offer: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>> {
        Box::pin(async {
            let preparation = self.fetch_and_test_build(offer);
            let result = self.disk_probe.run_unless_stalled(preparation).await;
            result.inspect_err(|_| _ = self.metrics.rejected_builds.inc())
        })
    }

    fn count_build_bytes(&self, key: &BuildKey) -> Option<u64> {
        let builds = self.lock_builds();
        Some(
            builds
                .get(key)?
                .cached
                .blobs
                .iter()
                .map(|blob| blob.size_bytes)
                .sum(),
        )
    }

    fn release_build(&self, key: &BuildKey) {
        self.lock_builds().remove(key);
        self.slots.iter().for_each(|slot| slot.release_build(key));
    }

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput> {
        // This search has exceeded the memory once, and an idle runner keeps that of its last execution.
        if is_search(job.task) && !job.allows_parallel_plans {
            self.slots.iter().for_each(Slot::release_all_builds);
        }
        let builds = self.lock_builds();
        let get_build = |key| {
            builds
                .get(key)
                .expect("a job starts only while its builds are ready")
        };
        let resources = JobResources {
            builds: Vec::from_iter(job.builds.iter().map(|key| get_build(key).build.clone())),
            hangs: get_build(&job.builds[0]).hangs.clone(),
            gate_data: None,
        };
        let output = self.run_job_with_repair(job, resources);
        Box::pin(async {
            let kill_count = self.memory.count_kernel_kills();
            let mut output = output.await;
            output.has_kernel_kill =
                output.was_interrupted() && self.memory.count_kernel_kills() > kill_count;
            self.metrics.record_job(&output);
            output
        })
    }

    /// Where memory is not measured, a job beside a long one could get that one killed.
    fn count_spare_jobs(&self) -> u32 {
        if cfg!(target_os = "linux") {
            u32::MAX
        } else {
            0
        }
    }

    fn measure_memory(&self) -> BoxFuture<'_, Option<MemorySample>> {
        let meter = self.memory.clone();
        let measurement = tokio::task::spawn_blocking(move || meter.measure_memory());
        Box::pin(async { measurement.await.ok().flatten() })
    }

    fn observe_fleet(&self, has_idle_worker: bool) {
        self.fleet.set_has_idle_worker(has_idle_worker);
    }

    fn observe_exchange(&self, event: ExchangeEvent<'_>) {
        self.metrics.record_exchange(event);
        if let Some(history) = &self.history {
            history.append_event(event);
        }
    }
}
