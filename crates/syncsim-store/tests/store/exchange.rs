//! What the leader grants to a worker.

use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, MachineId, WorkerId};
use syncsim_farm::limits::{MAX_DOCUMENT_BYTES, MAX_PAYLOAD_BYTES};
use syncsim_farm::message::{
    BuildKey, BuildState, CampaignSpec, ExchangeRequest, ExchangeResponse, HeldBuild, HeldLease,
    Payload, Request, Response, ShrinkInput, TaskRequest, WorkerState,
};
use syncsim_farm::record::ResultRecord;

use crate::farm::{TestFarm, wait_until};
use crate::verdicts::create_failure;

/// Returns a worker on `machine` that has started the build of `spec`.
pub fn create_worker(machine: &str, spec: &CampaignSpec, job_count: u32) -> WorkerState {
    let machine = MachineId::from_name(machine);
    WorkerState {
        id: WorkerId(machine.0),
        machine,
        job_count,
        builds: vec![HeldBuild {
            key: BuildKey::from(spec),
            state: BuildState::Ready,
        }],
        protocol_version: ProtocolVersion::CURRENT,
        ..WorkerState::default()
    }
}

/// Asks for a lease for each idle slot of `worker`, which then holds them.
pub async fn take_leases(farm: &TestFarm, worker: &mut WorkerState) -> ExchangeResponse {
    worker.sequence += 1;
    worker.idle_job_count = worker.job_count - worker.leases.len() as u32;
    let request = Request::Exchange(Box::new(ExchangeRequest {
        batches: Vec::new(),
        worker: worker.clone(),
    }));
    let Response::Exchange(response) = farm.worker.try_call_leader(&request).await.unwrap() else {
        panic!("the response is not that of an exchange");
    };
    (worker.known_campaigns).extend(response.campaigns.iter().map(|(id, _)| *id));
    (worker.leases).extend(response.leases.iter().map(|lease| HeldLease {
        lease: lease.clone(),
        is_started: true,
    }));
    response
}

pub fn create_task_request(spec: &CampaignSpec, new_tasks: Vec<(u32, Payload)>) -> TaskRequest {
    TaskRequest {
        queue_key: 1,
        build: BuildKey::from(spec),
        new_tasks,
        released_tasks: Vec::new(),
        wait_millis: 0,
        is_closing: false,
        owner: None,
    }
}

pub async fn send_task_request(farm: &TestFarm, request: TaskRequest) {
    let request = Request::ExchangeTasks(Box::new(request));
    farm.client.call_leader(&request).await.unwrap();
}

/// Adds a task to a queue with the build of `spec`, and returns the ID of the queue.
pub async fn create_queue(farm: &TestFarm, spec: &CampaignSpec) -> CampaignId {
    send_task_request(
        farm,
        create_task_request(spec, vec![(0, Payload::default())]),
    )
    .await;
    let response = take_leases(farm, &mut create_worker("queue", spec, 8)).await;
    let mut campaigns = response.leases.iter().map(|lease| lease.campaign);
    campaigns.find(|id| id.is_queue()).unwrap()
}

#[tokio::test]
async fn the_largest_specifications_and_task_inputs_all_reach_a_worker() {
    let mut farm = TestFarm::create(1);
    farm.configs[0].scheduler.lease_timeout *= 100;
    farm.start_node(1);
    let mut spec = farm.create_spec(0, 1).await;
    spec.execution_count = 1;
    spec.engine = Document::from_value(&"x".repeat(MAX_DOCUMENT_BYTES - 2));
    spec.scenario = spec.engine.clone();
    for key in ["1", "2", "3"] {
        farm.client.submit_campaign(key, &spec).await.unwrap();
    }
    let input = Payload(vec![0; MAX_PAYLOAD_BYTES - 1].into());
    let request = create_task_request(&spec, vec![(0, input.clone()), (1, input)]);
    send_task_request(&farm, request).await;
    let mut worker = create_worker("machine", &spec, 8);
    for _ in 0..5 {
        take_leases(&farm, &mut worker).await;
        send_task_request(&farm, create_task_request(&spec, Vec::new())).await;
    }
    assert_eq!(worker.leases.len(), 5);
}

#[tokio::test]
async fn a_shrink_without_a_saved_state_gets_the_result_behind_its_verdict() {
    let mut farm = TestFarm::create(1);
    farm.configs[0].scheduler.lease_timeout *= 100;
    farm.start_node(1);
    let spec = farm.create_spec(0, 1).await;
    let status = farm.client.submit_campaign("key", &spec).await.unwrap();
    let failures = [1, 2].map(|execution_id| create_failure(0, execution_id));
    let expected = (failures[0].outcome.clone(), failures[0].event_count);
    farm.save_records(status.overview.id, |batch| batch.results.extend(failures))
        .await;
    let mut worker = create_worker("machine", &spec, 1);
    let mut inputs = Vec::new();
    wait_until(async || {
        inputs = take_leases(&farm, &mut worker).await.task_inputs;
        !worker.leases.is_empty()
    })
    .await;
    let input = ShrinkInput::from_payload(&inputs[0].1).unwrap();
    let record: ResultRecord = input.failure.decode().unwrap();
    assert_eq!((record.outcome, record.event_count), expected);
}

/// Gives the only seed to a new worker in each of five runs of the farm, whose nodes then stop.
/// Returns whether the last lease was isolated, as it is after three lost workers.
async fn lease_seed_in_each_run(mut farm: TestFarm, is_stop_orderly: bool) -> bool {
    let ids = 1..=farm.client.get_store_count();
    let mut is_isolated = false;
    for run_index in 0..5 {
        ids.clone().for_each(|id| farm.start_node(id));
        let spec = farm.create_spec(0, 1).await;
        farm.client.submit_campaign("key", &spec).await.unwrap();
        let mut worker = create_worker(&format!("machine-{run_index}"), &spec, 1);
        worker.idle_job_count = 1;
        wait_until(async || {
            worker.sequence += 1;
            let request = Request::Exchange(Box::new(ExchangeRequest {
                batches: Vec::new(),
                worker: worker.clone(),
            }));
            let Ok(Response::Exchange(response)) = farm.worker.try_call_leader(&request).await
            else {
                return false;
            };
            is_isolated = response.leases.iter().any(|lease| lease.is_isolated);
            !response.leases.is_empty()
        })
        .await;
        for id in ids.clone() {
            farm.stop_node(id).await;
            if !is_stop_orderly {
                std::fs::remove_file(farm.get_data_directory(id).join("stopped")).unwrap();
            }
        }
    }
    is_isolated
}

/// A leader that inherited the previous worker's lease would withhold the seed for `lease_timeout`.
#[tokio::test]
async fn farm_inherits_no_lease_after_an_orderly_stop() {
    let mut farm = TestFarm::create(3);
    for config in &mut farm.configs {
        config.scheduler.lease_timeout *= 100;
    }
    assert!(!lease_seed_in_each_run(farm, true).await);
}

#[tokio::test]
async fn only_node_counts_the_workers_that_crash_with_it() {
    let mut farm = TestFarm::create(1);
    farm.configs[0].scheduler.lease_timeout /= 2;
    assert!(lease_seed_in_each_run(farm, false).await);
}
