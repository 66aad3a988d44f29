//! The worker's logic against a leader that each test plays, under paused time.

mod departure;
mod gates;
mod memory;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation};
use syncsim_core::trace::Checkpoints;
use syncsim_farm::client::*;
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::*;
use syncsim_farm::message::*;
use syncsim_runner::*;
use syncsim_worker::*;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::Instant;

const CAMPAIGN: CampaignId = CampaignId(1);
/// What the fake executor does with these seeds. It passes all others after 100 ms.
const ENDLESS_SEED: u64 = 100;
const TIMEOUT_SEED: u64 = 200;
const VERBOSE_SEED: u64 = 300;
const HOST_ERROR_SEED: u64 = 400;
const MISSING_INPUT_SEED: u64 = 401;
const KILLED_SEED: u64 = 500;
const KERNEL_KILLED_SEED: u64 = 501;
/// It is killed only if another job is running.
const FRAGILE_SEED: u64 = 502;
/// These take `SLOW_DURATION`, and as many GiB as their tens digit.
const SLOW_SEEDS: std::ops::Range<u64> = 600..700;
const SLOW_DURATION: Duration = Duration::from_secs(20);
const GIB: u64 = 1 << 30;

fn get_peak_bytes(seed: u64) -> u64 {
    if SLOW_SEEDS.contains(&seed) {
        seed / 10 % 10 * GIB
    } else {
        1
    }
}

#[derive(Default)]
struct FakeBackend {
    started_seeds: Mutex<Vec<u64>>,
    /// The peak of each running job, which holds the only strong reference to it.
    jobs: Mutex<Vec<std::sync::Weak<u64>>>,
    /// What the host has for the worker, if that is scarce.
    host_bytes: Mutex<Option<u64>>,
}

impl FakeBackend {
    fn list_job_sizes(&self) -> Vec<u64> {
        let jobs = self.jobs.lock().unwrap();
        jobs.iter()
            .filter_map(|job| Some(*job.upgrade()?))
            .collect()
    }
}

impl Backend for FakeBackend {
    fn prepare_build(&self, _: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>> {
        Box::pin(async { Ok(()) })
    }

    fn release_build(&self, _: &BuildKey) {}

    fn measure_memory(&self) -> BoxFuture<'_, Option<MemorySample>> {
        let used_bytes = self.list_job_sizes().iter().sum();
        let host_bytes = self.host_bytes.lock().unwrap().unwrap_or(u64::MAX);
        Box::pin(std::future::ready(Some(MemorySample {
            used_bytes,
            available_bytes: host_bytes.saturating_sub(used_bytes),
        })))
    }

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput> {
        let seed = job.seeds.first;
        self.started_seeds.lock().unwrap().push(seed.0);
        let plan_count = if job.allows_parallel_plans { 2 } else { 1 };
        let peak_bytes = Arc::new(plan_count * get_peak_bytes(seed.0));
        self.jobs.lock().unwrap().push(Arc::downgrade(&peak_bytes));
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let attempt = match seed.0 {
                seed if SLOW_SEEDS.contains(&seed) => {
                    tokio::time::sleep(SLOW_DURATION).await;
                    create_result(Outcome::Pass, *peak_bytes)
                }
                FRAGILE_SEED if self.list_job_sizes().len() == 1 => create_result(Outcome::Pass, 1),
                ENDLESS_SEED => std::future::pending().await,
                HOST_ERROR_SEED => {
                    return JobOutput {
                        host_error: Some("disk full".into()),
                        failed_build: job.builds.get(1).cloned(),
                        ..JobOutput::default()
                    };
                }
                MISSING_INPUT_SEED => {
                    return JobOutput {
                        lacks_input: true,
                        ..JobOutput::default()
                    };
                }
                TIMEOUT_SEED => Attempt::Failed(FailedAttempt {
                    hang: None,
                    cause: AttemptFailureCause::CpuTimeout,
                    message: job.limits.cpu_timeout_millis.to_string(),
                    cpu_micros: 0,
                }),
                KILLED_SEED | KERNEL_KILLED_SEED | FRAGILE_SEED => Attempt::Failed(FailedAttempt {
                    hang: None,
                    cause: AttemptFailureCause::Killed,
                    message: String::new(),
                    cpu_micros: 0,
                }),
                VERBOSE_SEED => {
                    let text = "é".repeat(10 << 20);
                    let mut violation = Violation::new(Oracle::Model, &text, &text);
                    violation.details = vec!["line".to_owned(); 1 << 20];
                    create_result(Outcome::Fail(violation), 1)
                }
                _ => create_result(Outcome::Pass, 1),
            };
            JobOutput {
                outcomes: vec![(seed, TaskOutcome::Attempt(attempt))],
                has_kernel_kill: seed.0 == KERNEL_KILLED_SEED,
                ..JobOutput::default()
            }
        })
    }
}

fn create_result(outcome: Outcome, peak_memory_bytes: u64) -> Attempt {
    let result = ExecutionResult {
        outcome,
        trace_hash: Default::default(),
        client_count: 1,
        edit_count: 1,
        event_count: 1,
        coverage: Default::default(),
    };
    let checkpoints = Checkpoints::default();
    Attempt::Completed(Box::new(ExecutionReport {
        result,
        checkpoints,
        cpu_micros: 1,
        peak_memory_bytes,
    }))
}

type PendingRequest = (ExchangeRequest, oneshot::Sender<ExchangeResponse>);

/// Hands each request to the test. Dropping the sender loses the reply.
struct ChannelTransport(mpsc::UnboundedSender<PendingRequest>);

impl Transport for ChannelTransport {
    fn send_request<'a>(
        &'a self,
        _: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        let Request::Exchange(request) = request else {
            // The client probes for another leader while an exchange has no answer.
            assert_eq!(*request, Request::GetNodeStatus);
            return Box::pin(std::future::pending());
        };
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send(((**request).clone(), sender));
        Box::pin(async {
            let response = receiver
                .await
                .map_err(|_| TransportError("lost".to_owned()))?;
            Ok(Reply {
                cluster_id: ClusterId(1),
                log_id: None,
                result: Ok(Response::Exchange(response)),
            })
        })
    }
}

struct Leader {
    requests: mpsc::UnboundedReceiver<PendingRequest>,
    backend: Arc<FakeBackend>,
    drain_trigger: DrainTrigger,
    worker: JoinHandle<Result<(), ClientError>>,
}

impl Leader {
    /// Starts a worker with two job slots, and grants it `leases`.
    async fn start(leases: &[Lease]) -> Self {
        Self::start_with_options(WorkerOptions::default(), leases).await
    }

    async fn start_with_options(options: WorkerOptions, leases: &[Lease]) -> Self {
        let (sender, requests) = mpsc::unbounded_channel();
        let client = FarmClient::new(Arc::new(ChannelTransport(sender)), ClusterId(1), 1);
        let options = WorkerOptions {
            machine: MachineId(1),
            job_count: 2,
            random_seed: 1,
            ..options
        };
        let backend = Arc::new(FakeBackend::default());
        let mut leader = Self {
            requests,
            backend: backend.clone(),
            drain_trigger: options.drain_trigger.clone(),
            worker: tokio::spawn(async move { run_worker_logic(options, client, &*backend).await }),
        };

        let manifest = BuildManifest::from_content(b"build");
        let environment = Environment {
            platform: String::new(),
            containment_level: ContainmentLevel::Full,
        };
        let spec = CampaignSpec {
            name: String::new(),
            build: manifest.digest,
            engine: Document::from_value(&()),
            scenario: Document::from_value(&()),
            seeds: SeedRange {
                first: Seed(0),
                count: 1000,
            },
            execution_count: 2,
            max_shrink_count: None,
            duration: None,
            shrink_timeout_millis: None,
            code_sharing: Default::default(),
            priority: 0,
            labels: Default::default(),
            environment: environment.clone(),
            limits: ExecutionLimits {
                cpu_timeout_millis: 1000,
                ..Default::default()
            },
            protocol_version: ProtocolVersion::CURRENT,
        };
        let build_offers = vec![BuildOffer {
            manifest,
            environment,
            peer_addresses: vec![],
        }];
        let (_, reply) = leader.receive_until(|_| true).await;
        reply
            .send(ExchangeResponse {
                build_offers,
                ..Default::default()
            })
            .unwrap();
        let (_, reply) = leader
            .receive_until(|request| request.worker.builds[0].state == BuildState::Ready)
            .await;
        let campaigns = vec![(CAMPAIGN, spec)];
        reply
            .send(ExchangeResponse {
                leases: leases.to_vec(),
                campaigns,
                ..Default::default()
            })
            .unwrap();
        leader
    }

    /// Confirms requests until one matches `predicate`, and returns that one unanswered.
    async fn receive_until(
        &mut self,
        predicate: impl Fn(&ExchangeRequest) -> bool,
    ) -> PendingRequest {
        for _ in 0..2000 {
            let (request, reply) = self.requests.recv().await.unwrap();
            if predicate(&request) {
                return (request, reply);
            }
            _ = reply.send(ExchangeResponse::default());
        }
        panic!("no request matched");
    }

    /// Confirms requests until the worker holds no lease, and returns them all.
    async fn confirm_until_idle(&mut self) -> Vec<ExchangeRequest> {
        let mut requests = Vec::new();
        while requests.len() < 5000 {
            let (request, reply) = self.receive_until(|_| true).await;
            _ = reply.send(ExchangeResponse::default());
            let is_idle = request.worker.leases.is_empty();
            requests.push(request);
            if is_idle {
                return requests;
            }
        }
        panic!("the worker keeps its leases");
    }

    fn list_started_seeds(&self) -> Vec<u64> {
        self.backend.started_seeds.lock().unwrap().clone()
    }
}

fn create_lease(id: u64, first: u64, count: u64) -> Lease {
    Lease {
        id: LeaseId(id),
        campaign: CAMPAIGN,
        seeds: SeedRange {
            first: Seed(first),
            count,
        },
        task: Task::Execute { is_first: true },
        attempt_count: 0,
        timeout_count: 0,
        is_isolated: false,
        was_displaced: false,
        allows_shared_code: false,
        memory_bytes: 0,
    }
}

/// Returns the seeds of the results and of the failed attempts in `requests`.
fn list_reported_seeds(requests: &[ExchangeRequest]) -> (Vec<u64>, Vec<u64>) {
    let batches = requests.iter().flat_map(|request| &request.batches);
    let results = batches.clone().flat_map(|batch| &batch.results);
    let attempts = batches.flat_map(|batch| &batch.attempts);
    (
        results.map(|result| result.seed.0).collect(),
        attempts.map(|attempt| attempt.seed.0).collect(),
    )
}

fn has_batch(request: &ExchangeRequest) -> bool {
    !request.batches.is_empty()
}

#[tokio::test(start_paused = true)]
async fn batches_are_resent_unchanged_until_confirmed_while_work_continues() {
    let mut leader = Leader::start(&[create_lease(1, 0, 30)]).await;
    let mut sent_batches = Vec::new();
    for _ in 0..50 {
        let (request, _lost_reply) = leader.receive_until(has_batch).await;
        assert!(request.batches.starts_with(&sent_batches));
        sent_batches = request.batches;
    }
    let seeds = sent_batches
        .iter()
        .flat_map(|batch| &batch.results)
        .map(|result| result.seed.0);
    assert!(seeds.eq(0..30));
    let (_, reply) = leader.receive_until(has_batch).await;
    reply.send(ExchangeResponse::default()).unwrap();
    assert_eq!(leader.receive_until(|_| true).await.0.batches, []);
}

#[tokio::test(start_paused = true)]
async fn long_lease_is_reannounced_through_an_outage_and_ends_when_revoked() {
    let leases = [1, 2].map(|id| create_lease(id, ENDLESS_SEED, 1));
    let mut leader = Leader::start(&[&leases[..], &[create_lease(3, 7, 1)]].concat()).await;
    for _ in 0..100 {
        assert_eq!(
            leader.receive_until(|_| true).await.0.worker.leases.len(),
            3
        );
    }
    assert_eq!(leader.list_started_seeds(), [ENDLESS_SEED; 2]);
    let (_, reply) = leader.receive_until(|_| true).await;
    reply
        .send(ExchangeResponse {
            revoked_leases: vec![LeaseId(1)],
            ..Default::default()
        })
        .unwrap();
    let (request, _) = leader.receive_until(has_batch).await;
    assert_eq!(request.batches[0].results[0].seed, Seed(7));
    assert_eq!(
        request.worker.leases,
        [HeldLease {
            lease: leases[1].clone(),
            is_started: true
        }]
    );
}

#[tokio::test(start_paused = true)]
async fn isolated_lease_starts_alone_and_only_after_its_announcement_is_answered() {
    let isolated = Lease {
        is_isolated: true,
        ..create_lease(2, 9, 1)
    };
    let mut leader = Leader::start(&[create_lease(1, 0, 2), isolated]).await;
    let is_announced = |request: &ExchangeRequest| request.worker.leases.last().unwrap().is_started;
    for _ in 0..30 {
        let (request, _lost_reply) = leader.receive_until(is_announced).await;
        assert_eq!(
            (request.worker.leases.len(), request.worker.idle_job_count),
            (1, 0)
        );
    }
    assert_eq!(leader.list_started_seeds(), [0, 1]);
    leader
        .receive_until(|request| request.worker.leases.is_empty())
        .await;
    assert_eq!(leader.list_started_seeds(), [0, 1, 9]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_attempts_share_an_id_and_each_timeout_doubles_the_limit() {
    let leases = [(1, 0), (2, 0), (3, 2)].map(|(id, timeout_count)| Lease {
        attempt_count: timeout_count,
        timeout_count,
        ..create_lease(id, TIMEOUT_SEED, 1)
    });
    let mut leader = Leader::start(&leases).await;
    let mut attempts = Vec::new();
    while attempts.len() < 3 {
        let (request, _lost_reply) = leader.receive_until(has_batch).await;
        attempts = request
            .batches
            .into_iter()
            .flat_map(|batch| batch.attempts)
            .collect();
    }
    assert_eq!(
        attempts
            .iter()
            .map(|attempt| &attempt.message)
            .collect::<Vec<_>>(),
        ["1000", "1000", "4000"]
    );
    assert_eq!(attempts[0].execution_id, attempts[1].execution_id);
    assert_ne!(attempts[0].execution_id, attempts[2].execution_id);
}

#[tokio::test(start_paused = true)]
async fn engine_cannot_make_a_request_too_large() {
    let mut leader = Leader::start(&[create_lease(1, VERBOSE_SEED, 1)]).await;
    let (request, _) = leader.receive_until(has_batch).await;
    assert!(matches!(
        request.batches[0].results[0].outcome,
        Outcome::Fail(_)
    ));
    assert!(serde_json::to_vec(&request).unwrap().len() < 128 << 10);
}

#[tokio::test(start_paused = true)]
async fn fault_of_the_host_releases_the_leases_without_a_record() {
    let leases = [
        create_lease(1, HOST_ERROR_SEED, 5),
        create_lease(2, ENDLESS_SEED, 1),
    ];
    let mut leader = Leader::start(&leases).await;
    let (request, _) = leader
        .receive_until(|request| has_batch(request) || request.worker.leases.is_empty())
        .await;
    assert_eq!(request.batches, []);
    assert_eq!(
        request.worker.builds[0].state,
        BuildState::Rejected("disk full".to_owned())
    );
    leader
        .receive_until(|request| request.worker.builds.is_empty())
        .await;
}

#[tokio::test(start_paused = true)]
async fn killed_execution_is_not_timed() {
    for (seed, expected_timing_count) in [(0, 1), (KILLED_SEED, 0)] {
        let mut leader = Leader::start(&[create_lease(1, seed, 1)]).await;
        let (request, _) = leader
            .receive_until(|request| !request.batches.is_empty())
            .await;
        assert_eq!(request.worker.timings.len(), expected_timing_count);
    }
}
