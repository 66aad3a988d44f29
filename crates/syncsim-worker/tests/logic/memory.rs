//! A worker of two job slots whose memory is scarce.

use super::*;

async fn start_worker(memory_gib: u64, leases: &[Lease]) -> Leader {
    let options = WorkerOptions {
        memory_bytes: Some(memory_gib * GIB),
        ..WorkerOptions::default()
    };
    Leader::start_with_options(options, leases).await
}

fn create_predicted_lease(id: u64, seed: u64) -> Lease {
    Lease {
        memory_bytes: get_peak_bytes(seed),
        ..create_lease(id, seed, 1)
    }
}

fn list_shortages(requests: &[ExchangeRequest]) -> Vec<u64> {
    let shortages = requests
        .iter()
        .flat_map(|request| &request.worker.memory_shortages);
    shortages.map(|shortage| shortage.seed.0).collect()
}

#[tokio::test(start_paused = true)]
async fn job_waits_until_its_predicted_peak_fits() {
    let leases = [
        create_predicted_lease(1, 630),
        create_predicted_lease(2, 631),
    ];
    for (memory_gib, expected_seeds) in [(7, &[630, 631][..]), (5, &[630])] {
        let mut leader = start_worker(memory_gib, &leases).await;
        leader.receive_until(|_| true).await;
        assert_eq!(leader.list_started_seeds(), expected_seeds);
        let requests = leader.confirm_until_idle().await;
        assert_eq!(list_reported_seeds(&requests), (vec![630, 631], vec![]));
        assert_eq!(leader.list_started_seeds(), [630, 631]);
    }
}

#[tokio::test(start_paused = true)]
async fn youngest_job_is_postponed_once_if_the_worker_or_its_host_lacks_memory() {
    for (memory_gib, host_bytes) in [(5, None), (64, Some(5 * GIB))] {
        let leases = [create_lease(1, 630, 2), create_lease(2, 635, 1)];
        let mut leader = start_worker(memory_gib, &leases).await;
        *leader.backend.host_bytes.lock().unwrap() = host_bytes;
        let requests = leader.confirm_until_idle().await;
        assert_eq!(leader.list_started_seeds(), [630, 635, 631, 635]);
        assert_eq!(
            list_reported_seeds(&requests),
            (vec![630, 631, 635], vec![])
        );
        assert_eq!(list_shortages(&requests), [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_job_keeps_running_if_other_programs_have_the_memory_of_the_host() {
    let mut leader = start_worker(64, &[create_lease(1, 630, 1)]).await;
    *leader.backend.host_bytes.lock().unwrap() = Some(GIB);
    assert_eq!(
        list_reported_seeds(&leader.confirm_until_idle().await),
        (vec![630], vec![])
    );
}

#[tokio::test(start_paused = true)]
async fn task_that_does_not_fit_alone_is_returned_without_a_record() {
    for (first, expected_result, expected_shortage) in [
        (629, 629, 630),
        (KERNEL_KILLED_SEED, FRAGILE_SEED, KERNEL_KILLED_SEED),
    ] {
        let mut leader = start_worker(2, &[create_lease(1, first, 2)]).await;
        let requests = leader.confirm_until_idle().await;
        assert_eq!(
            list_reported_seeds(&requests),
            (vec![expected_result], vec![])
        );
        assert_eq!(list_shortages(&requests), [expected_shortage]);
    }
}

#[tokio::test(start_paused = true)]
async fn search_that_does_not_fit_runs_one_plan_at_a_time_before_it_is_returned() {
    // The fake backend runs two plans at once if it may: 4 GiB for seed 620, and 8 GiB for seed 640.
    for (seed, expected_shortages) in [
        (620, &[][..]),
        (640, &[640]),
        (KERNEL_KILLED_SEED, &[KERNEL_KILLED_SEED]),
    ] {
        let lease = Lease {
            task: Task::Shrink { is_early: false },
            ..create_lease(1, seed, 1)
        };
        let mut leader = start_worker(3, &[lease]).await;
        let requests = leader.confirm_until_idle().await;
        assert_eq!(list_shortages(&requests), expected_shortages);
        assert_eq!(leader.list_started_seeds(), [seed, seed]);
    }
}

#[tokio::test(start_paused = true)]
async fn kill_counts_only_if_the_task_ran_alone() {
    for (seed, expected) in [
        (FRAGILE_SEED, (vec![600, FRAGILE_SEED, 601], vec![])),
        (KILLED_SEED, (vec![600, 601], vec![KILLED_SEED])),
    ] {
        let mut leader = Leader::start(&[create_lease(1, 600, 2), create_lease(2, seed, 1)]).await;
        let requests = leader.confirm_until_idle().await;
        assert_eq!(leader.list_started_seeds(), [600, seed, seed, 601]);
        assert_eq!(list_reported_seeds(&requests), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn killed_task_gets_one_more_try_before_it_waits_for_a_long_job() {
    let mut leader = Leader::start(&[create_lease(1, 600, 1)]).await;
    let grant_time = Instant::now() + Duration::from_secs(11);
    let (_, reply) = leader.receive_until(|_| Instant::now() >= grant_time).await;
    let response = ExchangeResponse {
        leases: vec![create_lease(2, FRAGILE_SEED, 1)],
        ..Default::default()
    };
    reply.send(response).unwrap();
    let requests = leader.confirm_until_idle().await;
    assert_eq!(
        leader.list_started_seeds(),
        [600, FRAGILE_SEED, FRAGILE_SEED, FRAGILE_SEED]
    );
    assert_eq!(
        list_reported_seeds(&requests),
        (vec![600, FRAGILE_SEED], vec![])
    );
}

#[tokio::test(start_paused = true)]
async fn long_jobs_without_memory_for_a_shared_slot_are_displaceable() {
    for (memory_gib, expected_counts) in [(8, (2, 0)), (4, (0, 2))] {
        let mut leader = start_worker(
            memory_gib,
            &[create_lease(1, 620, 1), create_lease(2, 621, 1)],
        )
        .await;
        let time = Instant::now() + Duration::from_secs(3);
        let worker = leader
            .receive_until(|_| Instant::now() >= time)
            .await
            .0
            .worker;
        assert_eq!(
            (worker.shared_job_count, worker.displaceable_job_count),
            expected_counts
        );
    }
}
