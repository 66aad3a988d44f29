//! A worker that drains, or that exits when it is idle.

use super::*;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(25);

#[tokio::test(start_paused = true)]
async fn drain_reports_the_job_that_ends_in_time_and_returns_all_other_work() {
    let leases = [
        create_lease(1, 600, 5),
        create_lease(2, ENDLESS_SEED, 1),
        create_lease(3, 0, 9),
    ];
    let mut leader = Leader::start(&leases).await;
    let (_, reply) = leader.receive_until(|_| true).await;
    let started_at = Instant::now();
    leader.drain_trigger.request_drain(DRAIN_TIMEOUT);
    // This reply crosses the signal.
    let response = ExchangeResponse {
        leases: vec![create_lease(4, 20, 1)],
        ..Default::default()
    };
    reply.send(response).unwrap();

    let requests = leader.confirm_until_idle().await;
    leader.worker.await.unwrap().unwrap();
    assert_eq!(started_at.elapsed(), DRAIN_TIMEOUT);
    assert_eq!(
        *leader.backend.started_seeds.lock().unwrap(),
        [600, ENDLESS_SEED]
    );
    assert_eq!(list_reported_seeds(&requests), (vec![600], vec![]));
    assert_eq!(
        requests[0].worker.leases.len(),
        2,
        "a lease without a job returns at once"
    );
    assert!(requests.last().unwrap().worker.has_left());
    for ExchangeRequest { worker, .. } in &requests {
        assert!(worker.drain_millis.is_some());
        assert_eq!(worker.idle_job_count + worker.prefetch_count, 0);
        assert_eq!(worker.shared_job_count + worker.displaceable_job_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn execution_that_is_killed_during_a_drain_is_no_attempt() {
    let mut leader = Leader::start(&[create_lease(1, KILLED_SEED, 1)]).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    leader.drain_trigger.request_drain(DRAIN_TIMEOUT);
    assert_eq!(
        list_reported_seeds(&leader.confirm_until_idle().await),
        (vec![], vec![])
    );
    assert_eq!(leader.list_started_seeds(), [KILLED_SEED]);
}

#[tokio::test(start_paused = true)]
async fn execution_that_fails_during_a_drain_is_returned() {
    let mut leader = Leader::start(&[create_lease(1, VERBOSE_SEED, 1)]).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    leader.drain_trigger.request_drain(DRAIN_TIMEOUT);
    let requests = leader.confirm_until_idle().await;
    assert_eq!(list_reported_seeds(&requests), (vec![], vec![]));
    assert!(requests.last().unwrap().worker.has_left());
    assert_eq!(leader.list_started_seeds(), [VERBOSE_SEED]);
}

#[tokio::test(start_paused = true)]
async fn second_request_only_shortens_a_drain() {
    let mut leader = Leader::start(&[create_lease(1, ENDLESS_SEED, 1)]).await;
    for seconds in [25, 5, 25] {
        tokio::time::sleep(Duration::from_secs(1)).await;
        leader
            .drain_trigger
            .request_drain(Duration::from_secs(seconds));
    }
    let started_at = Instant::now();
    leader.confirm_until_idle().await;
    assert_eq!(started_at.elapsed(), Duration::from_secs(4));
}

#[tokio::test(start_paused = true)]
async fn drain_without_a_leader_waits_for_its_whole_timeout_only_with_a_result() {
    for (seed, expected_seconds) in [(0, 28), (KILLED_SEED, 3)] {
        let leader = Leader::start(&[create_lease(1, seed, 1)]).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        let started_at = Instant::now();
        leader.drain_trigger.request_drain(DRAIN_TIMEOUT);
        leader.worker.await.unwrap().unwrap();
        assert_eq!(started_at.elapsed().as_secs(), expected_seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn worker_is_idle_only_without_a_lease_and_while_the_leader_answers() {
    let idle_timeout = Duration::from_secs(2);
    let options = WorkerOptions {
        idle_timeout: Some(idle_timeout),
        ..WorkerOptions::default()
    };
    let mut leader = Leader::start_with_options(options, &[create_lease(1, 600, 1)]).await;
    leader
        .receive_until(has_batch)
        .await
        .1
        .send(ExchangeResponse::default())
        .unwrap();
    let outage_end = Instant::now() + 10 * idle_timeout;
    while Instant::now() < outage_end {
        let (request, _lost_reply) = leader.receive_until(|_| true).await;
        assert_eq!(request.worker.drain_millis, None);
    }
    let started_at = Instant::now();
    let (_, reply) = leader
        .receive_until(|request| request.worker.has_left())
        .await;
    reply.send(ExchangeResponse::default()).unwrap();
    leader.worker.await.unwrap().unwrap();
    assert_eq!(started_at.elapsed().as_secs(), idle_timeout.as_secs());
}
