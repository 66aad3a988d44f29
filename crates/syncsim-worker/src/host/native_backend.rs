//! The [`Backend`] that runs real builds.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use syncsim_executor::{Build, Executor};
use syncsim_farm::client::{BoxFuture, FarmClient};
use syncsim_farm::http::TlsContext;
use syncsim_farm::message::{BuildKey, BuildOffer};

use super::cache::{BuildCache, CacheLookup};
use super::chunk_server::ChunkServer;
use super::download::download_build;
use super::history::HistoryFile;
use super::known_hangs::BuildHangs;
use super::metrics::WorkerMetrics;
use super::slot::{Slot, start_executor};
use crate::backend::{Backend, ExchangeEvent, Job, JobOutput};
use crate::build_error::BuildError;

pub(super) struct NativeBackend {
    pub client: FarmClient,
    pub tls: TlsContext,
    pub cache: BuildCache,
    pub chunk_server: ChunkServer,
    pub metrics: WorkerMetrics,
    pub history: Option<HistoryFile>,
    pub slots: Vec<Slot>,
    pub builds: Mutex<BTreeMap<BuildKey, ReadyBuild>>,
}

pub(super) struct ReadyBuild {
    build: Build,
    hangs: BuildHangs,
    /// The executor that tested the build. While it lives, a slot that returns to the build need not
    /// extract or compile it again.
    _executor: Executor,
}

impl NativeBackend {
    /// Returns the verified content, and whether it came from the cache.
    async fn fetch_content(&self, offer: &BuildOffer) -> Result<(Vec<u8>, bool), BuildError> {
        let cache = self.cache.clone();
        let manifest = offer.manifest.clone();
        match run_blocking(move || cache.load_build(&manifest)).await? {
            CacheLookup::Hit(content) => return Ok((content, true)),
            CacheLookup::Corrupt => _ = self.metrics.corrupt_cached_builds.inc(),
            CacheLookup::Miss => {}
        }
        let publisher = self.chunk_server.start_download(offer.manifest.digest);
        let (content, peer_bytes) =
            download_build(offer, publisher, &self.client, &self.tls).await?;
        self.metrics.peer_download_bytes.inc_by(peer_bytes);
        self.metrics
            .store_download_bytes
            .inc_by(content.len() as u64 - peer_bytes);
        Ok((content, false))
    }

    async fn fetch_and_test_build(&self, offer: BuildOffer) -> Result<(), BuildError> {
        let started_at = Instant::now();
        let key = BuildKey::from(&offer);
        let (content, is_cached) = self.fetch_content(&offer).await?;
        let fetch_seconds = started_at.elapsed().as_secs_f64();
        let cache = self.cache.clone();
        let start_build = move || {
            if !is_cached {
                cache.save_build(offer.manifest.digest, &content);
            }
            let build = Build::from_bytes(content)?;
            start_executor(&build, &offer.environment).map(|_executor| ReadyBuild {
                build,
                hangs: BuildHangs::default(),
                _executor,
            })
        };
        let build = run_blocking(start_build).await??;
        let total_seconds = started_at.elapsed().as_secs_f64();
        tracing::info!(build = %key.digest, is_cached, fetch_seconds, total_seconds, "build ready");
        self.lock_builds().insert(key, build);
        Ok(())
    }

    fn lock_builds(&self) -> MutexGuard<'_, BTreeMap<BuildKey, ReadyBuild>> {
        self.builds.lock().expect("no holder of the lock panics")
    }
}

impl Backend for NativeBackend {
    fn prepare_build(&self, offer: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>> {
        Box::pin(async {
            let result = self.fetch_and_test_build(offer).await;
            result.inspect_err(|_| _ = self.metrics.rejected_builds.inc())
        })
    }

    fn release_build(&self, key: &BuildKey) {
        self.lock_builds().remove(key);
        self.slots.iter().for_each(|slot| slot.release_build(key));
    }

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput> {
        let build = self
            .lock_builds()
            .get(&BuildKey::from(&*job.spec))
            .map(|ready| (ready.build.clone(), ready.hangs.clone()));
        let (build, hangs) = build.expect("a job starts only while its build is ready");
        let output = self.slots[job.slot_index].run_job(job, build, hangs);
        Box::pin(async {
            let output = output.await;
            self.metrics.record_job(&output);
            output
        })
    }

    fn observe_exchange(&self, event: ExchangeEvent<'_>) {
        self.metrics.record_exchange(event);
        if let Some(history) = &self.history {
            history.append_event(event);
        }
    }
}

async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> Result<T, BuildError> {
    tokio::task::spawn_blocking(function)
        .await
        .map_err(BuildError::Panic)
}
