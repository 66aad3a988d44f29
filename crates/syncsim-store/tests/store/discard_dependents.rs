//! A discard covers all that rests on the machine: shrink results, coverage, hangs and the outputs of task queues.

use syncsim_core::id::{Seed, TraceHash};
use syncsim_farm::id::{CampaignId, ExecutionId};
use syncsim_farm::message::{Payload, ShrinkState, Task};
use syncsim_farm::record::{ResultRecord, ShrinkRecord, ShrinkResult};
use syncsim_runner::AttemptFailureCause;

use crate::attempts::create_failed_execution;
use crate::discard::{FAIL, FAULTY, MISMATCH, PASS, save_machine_records, save_result};
use crate::exchange::{
    create_queue, create_task_request, create_worker, send_task_request, take_leases,
};
use crate::farm::{TestFarm, create_pass, wait_until};
use crate::verdicts::{create_failure, create_shrunk_result, list_verdicts};

async fn discard_machine(farm: &TestFarm, name: &str) {
    let operator = farm.create_operator_client();
    operator.discard_results("key", name).await.unwrap();
}

async fn save_shrink(farm: &TestFarm, campaign: CampaignId, seed: u64, result: ShrinkResult) {
    let record = ShrinkRecord {
        helper_machines: Vec::new(),
        seed: Seed(seed),
        execution_id: ExecutionId(100),
        result,
    };
    save_machine_records(farm, campaign, "shrinker", |batch| {
        batch.shrinks.push(record)
    })
    .await;
}

async fn save_hang(farm: &TestFarm, campaign: CampaignId, machine: &str, seed: u64) {
    let cause = AttemptFailureCause::HandlerTimeout;
    let attempts = [0, 1].map(|count| create_failed_execution(seed, count, cause));
    save_machine_records(farm, campaign, machine, |batch| {
        batch.attempts.extend(attempts)
    })
    .await;
}

async fn list_pending_shrinks(farm: &TestFarm, campaign: CampaignId) -> Vec<u64> {
    let failures = farm
        .client
        .export_campaign(campaign)
        .await
        .unwrap()
        .failures;
    let pending = failures
        .iter()
        .filter(|entry| entry.shrink == ShrinkState::Pending);
    pending.map(|entry| entry.seed.0).collect()
}

fn create_wrong_failure(seed: u64, execution_id: u64) -> ResultRecord {
    ResultRecord {
        trace_hash: TraceHash(1),
        ..create_failure(seed, execution_id)
    }
}

#[tokio::test]
async fn a_shrink_mismatch_stays_only_with_the_failure_that_it_contradicts() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 5).await;
    let other = farm.submit_campaign("other", 0, 5).await;
    let machines = [
        [FAULTY; 2],
        [FAULTY, "a"],
        ["a"; 2],
        [FAULTY; 2],
        [FAULTY; 2],
    ];
    for (seed, machines) in (0..).zip(machines) {
        for (id, machine) in (1..).zip(machines) {
            save_result(&farm, campaign, machine, create_wrong_failure(seed, id)).await;
        }
        let message = "message".into();
        save_shrink(
            &farm,
            campaign,
            seed,
            ShrinkResult::Nondeterminism { message },
        )
        .await;
    }
    save_result(&farm, campaign, FAULTY, create_pass(2, 3)).await;
    for id in [1, 2] {
        save_result(&farm, other, "a", create_pass(3, id)).await;
        save_result(&farm, other, "a", create_failure(4, id)).await;
    }
    assert_eq!(list_verdicts(&farm, campaign).await, [MISMATCH; 5]);
    assert_eq!(list_verdicts(&farm, other).await[3..], [MISMATCH; 2]);

    discard_machine(&farm, FAULTY).await;
    let expected = [None, MISMATCH, MISMATCH, None, None];
    assert_eq!(list_verdicts(&farm, campaign).await, expected);
    assert_eq!(list_verdicts(&farm, other).await[3..], [PASS, FAIL]);
    assert_eq!(list_pending_shrinks(&farm, other).await, [4]);
}

#[tokio::test]
async fn a_shrink_mismatch_outlasts_the_discard_of_a_copied_failure() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let other = farm.submit_campaign("other", 0, 1).await;
    for (id, machine) in (1..).zip(["a", "b", FAULTY]) {
        save_result(&farm, campaign, machine, create_failure(0, id)).await;
    }
    let message = "message".into();
    save_shrink(&farm, campaign, 0, ShrinkResult::Nondeterminism { message }).await;
    save_result(&farm, other, "second", create_wrong_failure(0, 1)).await;
    for machine in [FAULTY, "second"] {
        discard_machine(&farm, machine).await;
        assert_eq!(list_verdicts(&farm, campaign).await, [MISMATCH]);
    }
}

#[tokio::test]
async fn the_discard_of_a_host_covers_a_seed_with_more_distinct_results_than_are_stored() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 2).await;
    for (seed, third_machine) in [(0, "faulty/2"), (1, "b")] {
        for (id, machine) in (1..).zip(["faulty/1", "faulty/2", third_machine, "faulty/1", "a"]) {
            let result = ResultRecord {
                trace_hash: TraceHash(id.into()),
                ..create_pass(seed, id)
            };
            save_result(&farm, campaign, machine, result).await;
        }
    }
    discard_machine(&farm, "faulty").await;
    assert_eq!(list_verdicts(&farm, campaign).await, [None, MISMATCH]);
}

#[tokio::test]
async fn a_discard_removes_the_results_that_an_earlier_one_had_to_leave() {
    for order in [["a", "b"], ["b", "a"]] {
        let farm = TestFarm::start(1);
        let campaign = farm.submit_campaign("key", 0, 1).await;
        for (id, machine) in (1..).zip(["a", "a", "a", "b", "b"]) {
            let result = ResultRecord {
                trace_hash: TraceHash(id.into()),
                ..create_pass(0, id)
            };
            save_result(&farm, campaign, machine, result).await;
        }
        for (machine, expected) in order.into_iter().zip([MISMATCH, None]) {
            discard_machine(&farm, machine).await;
            assert_eq!(list_verdicts(&farm, campaign).await, [expected]);
        }
    }
}

#[tokio::test]
async fn a_discard_keeps_the_new_result_of_a_machine_that_was_discarded_earlier() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 2).await;
    for (id, seed, machine) in [(1, 0, "b"), (2, 0, "c"), (3, 1, "a")] {
        save_result(&farm, campaign, machine, create_pass(seed, id)).await;
    }
    discard_machine(&farm, "a").await;
    let later = farm.submit_campaign("later", 0, 1).await;
    save_result(&farm, later, "a", create_failure(0, 1)).await;
    farm.client.delete_campaign(later).await.unwrap();
    discard_machine(&farm, "b").await;
    assert_eq!(list_verdicts(&farm, campaign).await[0], MISMATCH);
}

#[tokio::test]
async fn a_failure_does_not_keep_the_plan_of_a_discarded_hang() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    save_hang(&farm, campaign, FAULTY, 0).await;
    save_shrink(&farm, campaign, 0, create_shrunk_result(1)).await;
    for id in [1, 2] {
        save_result(&farm, campaign, "a", create_failure(0, id)).await;
    }
    discard_machine(&farm, FAULTY).await;
    assert_eq!(list_verdicts(&farm, campaign).await, [FAIL]);
    assert_eq!(list_pending_shrinks(&farm, campaign).await, [0]);
}

#[tokio::test]
async fn the_shrink_task_of_a_discarded_hang_goes_to_a_hang_again() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 4).await;
    for (seed, machine) in (0..).zip([FAULTY, FAULTY, "a", "a"]) {
        save_hang(&farm, campaign, machine, seed).await;
    }
    assert_eq!(list_pending_shrinks(&farm, campaign).await, [0, 1]);
    discard_machine(&farm, FAULTY).await;
    save_hang(&farm, campaign, "a", 0).await;
    farm.save_passes(campaign, 1..2).await;
    assert_eq!(list_pending_shrinks(&farm, campaign).await, [0, 2]);
}

#[tokio::test]
async fn coverage_after_a_discard_is_that_of_the_other_machines_and_the_reruns() {
    let farm = TestFarm::start(1);
    let spec = farm.create_spec(0, 3).await;
    let status = farm.client.submit_campaign("key", &spec).await.unwrap();
    let campaign = status.overview.id;
    // The machines of the first and the second execution of each seed.
    for (seed, [first, second]) in (0..).zip([[FAULTY; 2], [FAULTY, "a"], ["a", FAULTY]]) {
        save_machine_records(&farm, campaign, first, |batch| {
            batch.results.push(create_pass(seed, 1));
            batch.coverage.checked_edit_count = 1 << seed;
            batch.coverage.fault_counts.insert(first.into(), 1);
        })
        .await;
        save_result(&farm, campaign, second, create_pass(seed, 2)).await;
    }
    discard_machine(&farm, FAULTY).await;
    let coverage = farm.client.get_campaign(campaign).await.unwrap().coverage;
    assert_eq!(coverage.checked_edit_count, 4);
    assert_eq!(coverage.fault_counts, [("a".into(), 1)].into());

    let mut worker = create_worker("b", &spec, 8);
    wait_until(async || !take_leases(&farm, &mut worker).await.is_empty()).await;
    let leases = worker.leases.iter().map(|held| &held.lease);
    let first_leases = leases.filter(|lease| lease.task == Task::Execute { is_first: true });
    let mut seeds = Vec::from_iter(first_leases.flat_map(|lease| lease.seeds.iter()));
    seeds.sort();
    assert_eq!((worker.leases.len(), seeds), (6, vec![Seed(0), Seed(1)]));
}

#[tokio::test]
async fn a_discard_revises_the_failing_campaigns_of_a_team_whose_tasks_the_machine_ran() {
    let farm = TestFarm::start(1);
    let failing = farm.submit_campaign("failing", 0, 1).await;
    let passing = farm.submit_campaign("passing", 1, 1).await;
    (farm.save_results(failing, [1, 2].map(|id| create_failure(0, id)))).await;
    save_result(&farm, passing, "idle", create_pass(1, 1)).await;
    let queue = create_queue(&farm, &farm.create_spec(0, 1).await).await;
    save_machine_records(&farm, queue, FAULTY, |batch| {
        batch.outputs.push((0, Payload::default()));
    })
    .await;
    let get_revision = async |id| {
        farm.client
            .get_campaign(id)
            .await
            .unwrap()
            .overview
            .revision
    };

    discard_machine(&farm, "idle").await;
    assert_eq!(
        [get_revision(failing).await, get_revision(passing).await],
        [0, 1]
    );
    discard_machine(&farm, FAULTY).await;
    assert_eq!(
        [get_revision(failing).await, get_revision(passing).await],
        [1, 1]
    );
    assert_eq!(list_verdicts(&farm, failing).await, [FAIL]);
}

#[tokio::test]
async fn the_discard_of_a_host_covers_its_later_boots() {
    for (name, expected_result_count) in [("faulty", 0), (FAULTY, 1)] {
        let mut farm = TestFarm::start(1);
        let spec = farm.create_spec(0, 1).await;
        let status = farm.client.submit_campaign("key", &spec).await.unwrap();
        let campaign = status.overview.id;
        save_result(&farm, campaign, FAULTY, create_pass(0, 1)).await;
        discard_machine(&farm, name).await;
        farm.stop_node(1).await;
        farm.start_node(1);
        save_result(&farm, campaign, "faulty/later", create_pass(0, 2)).await;
        let get_counts = async |id| farm.client.get_campaign(id).await.unwrap().overview.counts;
        assert_eq!(
            get_counts(campaign).await.result_count,
            expected_result_count
        );

        let later = farm.submit_campaign("later", 1, 1).await;
        save_result(&farm, later, "faulty/later", create_pass(1, 1)).await;
        assert_eq!(get_counts(later).await.result_count, 1);
    }
}

#[tokio::test]
async fn a_discarded_machine_gets_tasks_of_a_team_only_after_its_next_campaign() {
    let farm = TestFarm::start(1);
    let spec = farm.create_spec(0, 1).await;
    let campaign = farm.submit_campaign("key", 0, 1).await;
    save_result(&farm, campaign, FAULTY, create_pass(0, 1)).await;
    discard_machine(&farm, FAULTY).await;
    let mut worker = create_worker(FAULTY, &spec, 8);
    for (queue_key, expected_count) in [(1, 0), (2, 1)] {
        let mut request = create_task_request(&spec, vec![(0, Payload::default())]);
        request.queue_key = queue_key;
        send_task_request(&farm, request).await;
        let leases = take_leases(&farm, &mut worker).await.leases;
        let task_count = leases
            .iter()
            .filter(|lease| lease.task == Task::Batch)
            .count();
        assert_eq!(task_count, expected_count);
        let later = farm.submit_campaign("later", 1, 1).await;
        farm.client.cancel_campaign(later).await.unwrap();
    }
}
