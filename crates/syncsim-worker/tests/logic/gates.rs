//! The leases of a gate, which need its builds and its input.

use super::*;

fn create_baseline_offer() -> BuildOffer {
    BuildOffer {
        manifest: BuildManifest::from_content(b"baseline"),
        environment: Environment {
            platform: String::new(),
            containment_level: ContainmentLevel::Full,
        },
        peer_addresses: Vec::new(),
    }
}

/// Starts a worker, optionally with the baseline, and grants it a gate's task for `seed`.
async fn start_gate_task(seed: u64, has_baseline: bool) -> Leader {
    start_task(Task::CheckFiles { gate: GateIndex(0) }, seed, has_baseline).await
}

async fn start_task(task: Task, seed: u64, has_baseline: bool) -> Leader {
    let mut leader = Leader::start(&[]).await;
    let offer = create_baseline_offer();
    let input = GateTaskInput {
        spec: GateSpec {
            inputs: Digest([0; 32]),
            triage_version: 1,
            baseline: Some(BuildKey::from(&offer)),
            fixed_build: None,
            sample_count: 0,
        },
        judgement: None,
        precomputed_results: Vec::new(),
    };
    if has_baseline {
        let response = ExchangeResponse {
            build_offers: vec![offer],
            ..Default::default()
        };
        leader
            .receive_until(|_| true)
            .await
            .1
            .send(response)
            .unwrap();
    }
    let is_ready = |request: &ExchangeRequest| {
        list_build_states(request)
            .iter()
            .all(|it| *it == BuildState::Ready)
    };
    let lease = Lease {
        task,
        ..create_lease(1, seed, 1)
    };
    let response = ExchangeResponse {
        task_inputs: vec![(lease.id, Payload::encode(&input).unwrap())],
        leases: vec![lease],
        ..Default::default()
    };
    leader
        .receive_until(is_ready)
        .await
        .1
        .send(response)
        .unwrap();
    leader
}

fn list_build_states(request: &ExchangeRequest) -> Vec<BuildState> {
    let builds = request.worker.builds.iter();
    builds.map(|build| build.state.clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn lease_without_its_baseline_is_returned() {
    let mut leader = start_gate_task(ENDLESS_SEED, false).await;
    assert_eq!(leader.confirm_until_idle().await.len(), 1);
    assert_eq!(leader.list_started_seeds(), [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn baseline_is_kept_while_a_lease_needs_it() {
    let mut leader = start_gate_task(ENDLESS_SEED, true).await;
    tokio::time::sleep(Duration::from_secs(1_000)).await;
    while leader.requests.try_recv().is_ok() {}
    let (request, _) = leader.receive_until(|_| true).await;
    assert_eq!(request.worker.leases.len(), 1);
    assert_eq!(request.worker.builds.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn baseline_that_no_longer_starts_is_the_only_rejected_build() {
    let mut leader = start_gate_task(HOST_ERROR_SEED, true).await;
    let requests = leader.confirm_until_idle().await;
    assert_eq!(list_reported_seeds(&requests), (vec![], vec![]));
    let baseline = BuildKey::from(&create_baseline_offer());
    let builds = &requests.last().unwrap().worker.builds;
    assert_eq!(builds.len(), 2);
    for build in builds {
        assert_eq!(build.state == BuildState::Ready, build.key != baseline);
    }
}

#[tokio::test(start_paused = true)]
async fn task_without_its_data_is_returned_without_an_attempt() {
    let mut leader = start_gate_task(MISSING_INPUT_SEED, true).await;
    let requests = leader.confirm_until_idle().await;
    assert_eq!(list_reported_seeds(&requests), (vec![], vec![]));
    assert_eq!(leader.list_started_seeds(), [MISSING_INPUT_SEED]);
}

#[tokio::test(start_paused = true)]
async fn drain_returns_triage_at_once() {
    let mut leader = start_gate_task(ENDLESS_SEED, true).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    let started_at = Instant::now();
    leader.drain_trigger.request_drain(Duration::from_secs(25));
    leader.confirm_until_idle().await;
    assert_eq!(leader.list_started_seeds(), [ENDLESS_SEED]);
    assert!(started_at.elapsed() < Duration::from_secs(1));
}

const PRECOMPUTATION: Task = Task::Precompute {
    gate: GateIndex(0),
    build_index: 0,
};

#[tokio::test(start_paused = true)]
async fn failed_precomputation_counts_no_attempt_and_is_reported_until_a_reply_confirms_it() {
    for seed in [KILLED_SEED, KERNEL_KILLED_SEED, TIMEOUT_SEED] {
        let mut leader = start_task(PRECOMPUTATION, seed, true).await;
        let expected = PrecomputedResult {
            campaign: CAMPAIGN,
            seed: Seed(seed),
            build: BuildKey::from(&create_baseline_offer()),
            result: None,
        };
        // The first reply is lost.
        drop(leader.receive_until(|it| it.worker.leases.is_empty()).await);
        let (request, reply) = leader.receive_until(|_| true).await;
        assert_eq!(request.worker.precomputed_results, [expected]);
        assert!(request.batches.is_empty() && request.worker.memory_shortages.is_empty());
        reply.send(ExchangeResponse::default()).unwrap();
        let (request, _) = leader.receive_until(|_| true).await;
        assert_eq!(request.worker.precomputed_results, []);
    }
}

#[tokio::test(start_paused = true)]
async fn precomputation_yields_to_a_task_that_must_run_alone() {
    let mut leader = start_task(PRECOMPUTATION, ENDLESS_SEED, true).await;
    let response = ExchangeResponse {
        leases: vec![create_lease(2, FRAGILE_SEED, 1)],
        ..Default::default()
    };
    let (_, reply) = leader.receive_until(|_| true).await;
    reply.send(response).unwrap();
    let requests = leader.confirm_until_idle().await;
    assert_eq!(list_reported_seeds(&requests), (vec![FRAGILE_SEED], vec![]));
}
