//! The speculative queues of workers' searches, and the shrinks that rest on their helpers.

use syncsim_core::id::Seed;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::{CampaignId, ExecutionId, LeaseId, MachineId};
use syncsim_farm::limits::{MAX_SPECULATIVE_JOB_COUNT, MAX_SPECULATIVE_PAYLOAD_BYTES};
use syncsim_farm::message::{
    CampaignSpec, ExchangeRequest, FarmError, Payload, QueueOwner, Request, Response, ShrinkInput,
    ShrinkState, TaskRequest, TaskResponse, WorkerState,
};
use syncsim_farm::record::{ResultRecord, ShrinkRecord};

use crate::discard::save_machine_records;
use crate::exchange::{create_task_request, create_worker, take_leases};
use crate::farm::{TestFarm, create_client, create_spec, get_farm_error, wait_until};
use crate::verdicts::{create_failure, create_shrunk_result};

/// A farm whose worker "owner" holds the lease of a campaign's only shrink.
struct Fixture {
    farm: TestFarm,
    spec: CampaignSpec,
    campaign: CampaignId,
    owner: QueueOwner,
    owner_state: WorkerState,
}

async fn exchange_tasks(
    client: &FarmClient,
    request: TaskRequest,
) -> Result<TaskResponse, ClientError> {
    let request = Request::ExchangeTasks(Box::new(request));
    match client.call_leader(&request).await? {
        Response::Tasks(response) => Ok(response),
        response => panic!("unexpected response {response:?}"),
    }
}

async fn take_first_lease(farm: &TestFarm, worker: &mut WorkerState) -> QueueOwner {
    wait_until(async || !take_leases(farm, worker).await.leases.is_empty()).await;
    QueueOwner {
        worker: worker.id,
        lease: worker.leases[0].lease.id,
    }
}

async fn release_leases(farm: &TestFarm, worker: &mut WorkerState) {
    worker.leases.clear();
    worker.sequence += 1;
    worker.idle_job_count = 0;
    let request = Request::Exchange(Box::new(ExchangeRequest {
        batches: Vec::new(),
        worker: worker.clone(),
    }));
    farm.worker.call_leader(&request).await.unwrap();
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_results_of("first").await
    }

    async fn start_with_results_of(machine: &str) -> Self {
        let mut farm = TestFarm::create(1);
        farm.configs[0].scheduler.lease_timeout *= 100;
        farm.start_node(1);
        let spec = farm.create_spec(0, 1).await;
        let campaign = farm.submit_campaign("key", 0, 1).await;
        let failures = [1, 2].map(|execution_id| create_failure(0, execution_id));
        save_machine_records(&farm, campaign, machine, |it| it.results.extend(failures)).await;
        let mut owner_state = create_worker("owner", &spec, 1);
        let owner = take_first_lease(&farm, &mut owner_state).await;
        Self {
            farm,
            spec,
            campaign,
            owner,
            owner_state,
        }
    }

    /// The owner sends `state`, and then returns its lease.
    async fn interrupt_shrink(&mut self, state: &Payload) {
        let worker = &mut self.owner_state;
        worker.machine_name = Some("owner".to_owned());
        worker.shrink_states = vec![(self.owner.lease, state.clone())];
        take_leases(&self.farm, worker).await;
        worker.shrink_states.clear();
        release_leases(&self.farm, worker).await;
    }

    fn create_request(&self, new_tasks: Vec<(u32, Payload)>) -> TaskRequest {
        TaskRequest {
            owner: Some(self.owner),
            ..create_task_request(&self.spec, new_tasks)
        }
    }

    /// Sends `request` while another worker waits for work, until the leader has seen that worker.
    async fn send_beside_idle_worker(
        &self,
        request: TaskRequest,
    ) -> Result<TaskResponse, ClientError> {
        let worker = WorkerState {
            idle_job_count: 1,
            wait_millis: 30_000,
            ..create_worker("idle", &self.spec, 1)
        };
        let poll = Request::Exchange(Box::new(ExchangeRequest {
            batches: Vec::new(),
            worker,
        }));
        let send_request = async {
            loop {
                match exchange_tasks(&self.farm.worker, request.clone()).await {
                    Err(ClientError::Farm(FarmError::Busy(_))) => tokio::task::yield_now().await,
                    result => return result,
                }
            }
        };
        tokio::select! {
            result = send_request => result,
            result = self.farm.worker.call_leader(&poll) => panic!("the poll has ended: {result:?}"),
        }
    }

    async fn save_shrink(&self, helper: &str) {
        let record = ShrinkRecord {
            seed: Seed(0),
            execution_id: ExecutionId(100),
            result: create_shrunk_result(3),
            helper_machines: vec![MachineId::from_name(helper)],
        };
        save_machine_records(&self.farm, self.campaign, "finisher", |batch| {
            batch.shrinks.push(record)
        })
        .await;
    }

    /// Returns the input that the worker `name` gets with the shrink, whose lease it returns.
    async fn read_shrink_input(&self, name: &str) -> ShrinkInput {
        let mut worker = create_worker(name, &self.spec, 1);
        let mut inputs = Vec::new();
        wait_until(async || {
            inputs = take_leases(&self.farm, &mut worker).await.task_inputs;
            !inputs.is_empty()
        })
        .await;
        release_leases(&self.farm, &mut worker).await;
        ShrinkInput::from_payload(&inputs[0].1).unwrap()
    }

    async fn is_shrink_pending(&self) -> bool {
        let export = self.farm.client.export_campaign(self.campaign).await;
        export.unwrap().failures[0].shrink == ShrinkState::Pending
    }
}

#[tokio::test]
async fn only_the_holder_of_a_search_opens_a_queue_and_only_within_the_limits() {
    let fixture = Fixture::start().await;
    let farm = &fixture.farm;
    let request = fixture.create_request(Vec::new());
    let error = get_farm_error(exchange_tasks(&farm.worker, request.clone()).await);
    assert!(matches!(error, FarmError::Busy(_)), "{error}");

    let mut second_spec = farm.create_spec(1, 1).await;
    second_spec.execution_count = 1;
    farm.client
        .submit_campaign("2", &second_spec)
        .await
        .unwrap();
    let execution = take_first_lease(farm, &mut create_worker("a", &fixture.spec, 1)).await;
    let unknown_lease = QueueOwner {
        lease: LeaseId(1),
        ..fixture.owner
    };
    for (client, owner) in [
        (&farm.client, Some(fixture.owner)),
        (&farm.worker, None),
        (&farm.worker, Some(execution)),
        (&farm.worker, Some(unknown_lease)),
    ] {
        let request = TaskRequest {
            owner,
            ..request.clone()
        };
        let error = get_farm_error(exchange_tasks(client, request).await);
        assert!(matches!(error, FarmError::PermissionDenied(_)), "{error}");
    }

    let large_input = Payload(vec![0; MAX_SPECULATIVE_PAYLOAD_BYTES + 1].into());
    let many_tasks = (0..=MAX_SPECULATIVE_JOB_COUNT as u32).map(|it| (it, Payload::default()));
    for tasks in [vec![(0, large_input)], many_tasks.collect()] {
        let request = fixture.create_request(tasks);
        let error = get_farm_error(exchange_tasks(&farm.worker, request).await);
        assert!(matches!(error, FarmError::InvalidRequest(_)), "{error}");
    }
}

#[tokio::test]
async fn search_cannot_use_the_build_of_another_team() {
    let mut fixture = Fixture::start().await;
    let other_team = create_client(&fixture.farm.get_team_access("second"));
    fixture.spec = create_spec(other_team.upload_build(b"other").await.unwrap(), 0, 1);
    let request = fixture.create_request(Vec::new());
    let error = get_farm_error(fixture.send_beside_idle_worker(request).await);
    assert!(matches!(error, FarmError::NotFound(_)), "{error}");
}

#[tokio::test]
async fn speculative_tasks_get_only_the_slots_that_no_other_task_takes() {
    let fixture = Fixture::start().await;
    let farm = &fixture.farm;
    let request = fixture.create_request(Vec::new());
    let response = fixture.send_beside_idle_worker(request).await.unwrap();
    assert_eq!(response.status.unwrap().job_count, 1);
    // With this priority, the campaign would follow a client's queue.
    let mut spec = farm.create_spec(1, 1).await;
    spec.execution_count = 1;
    spec.priority = -1;
    let mut worker = create_worker("helper", &spec, 1);
    let tasks = (0..4).map(|index| (index, Payload::default()));
    let request = fixture.create_request(tasks.collect());
    exchange_tasks(&farm.worker, request).await.unwrap();
    let status = farm.client.submit_campaign("2", &spec).await.unwrap();
    worker.prefetch_count = 1;
    worker.shared_job_count = 1;
    // The worker "idle" takes at most one task, if its poll is still open.
    let leases = take_leases(farm, &mut worker).await.leases;
    let campaigns = Vec::from_iter(leases.iter().map(|lease| lease.campaign));
    assert_eq!(campaigns, [status.overview.id]);

    worker.job_count = 2;
    let leases = take_leases(farm, &mut worker).await.leases;
    assert_eq!(leases.len(), 1);
    assert!(leases[0].campaign.is_speculative_queue());
    let index = leases[0].seeds.first.0 as u32;
    save_machine_records(farm, leases[0].campaign, "helper", |batch| {
        batch.outputs.push((index, Payload::default()))
    })
    .await;
    let request = TaskRequest {
        wait_millis: 1_000,
        ..fixture.create_request(Vec::new())
    };
    let response = exchange_tasks(&farm.worker, request).await.unwrap();
    let helper = MachineId::from_name("helper");
    assert_eq!(response.output_machines, [(index, helper)]);

    let request = TaskRequest {
        is_closing: true,
        ..fixture.create_request(Vec::new())
    };
    exchange_tasks(&farm.worker, request).await.unwrap();
    worker.job_count = 3;
    assert_eq!(take_leases(farm, &mut worker).await.leases, []);
}

#[tokio::test]
async fn discard_of_a_helper_repeats_the_shrink_and_refuses_its_later_results() {
    let fixture = Fixture::start().await;
    // The output of any queue registers the name of its machine.
    let request = fixture.create_request(Vec::new());
    fixture.send_beside_idle_worker(request).await.unwrap();
    let request = fixture.create_request(vec![(0, Payload::default()), (1, Payload::default())]);
    let farm = &fixture.farm;
    exchange_tasks(&farm.worker, request).await.unwrap();
    let mut helper = create_worker("helper", &fixture.spec, 1);
    take_first_lease(farm, &mut helper).await;
    save_machine_records(farm, helper.leases[0].lease.campaign, "helper", |batch| {
        batch.outputs.push((0, Payload::default()))
    })
    .await;
    fixture.save_shrink("helper").await;
    assert!(!fixture.is_shrink_pending().await);

    let operator = farm.create_operator_client();
    operator.discard_results("key", "helper").await.unwrap();
    assert!(fixture.is_shrink_pending().await);
    fixture.save_shrink("helper").await;
    assert!(fixture.is_shrink_pending().await);
    fixture.save_shrink("other").await;
    assert!(!fixture.is_shrink_pending().await);
}

#[tokio::test]
async fn discard_finds_a_machine_that_has_sent_only_a_state() {
    let mut fixture = Fixture::start().await;
    fixture.interrupt_shrink(&Payload(vec![1].into())).await;
    fixture.save_shrink("owner").await;
    assert!(!fixture.is_shrink_pending().await);
    let operator = fixture.farm.create_operator_client();
    operator.discard_results("key", "owner").await.unwrap();
    assert!(fixture.is_shrink_pending().await);
}

#[tokio::test]
async fn shrink_starts_from_the_verdict_after_a_discard() {
    let mut fixture = Fixture::start().await;
    let state = Payload(vec![1].into());
    fixture.interrupt_shrink(&state).await;
    let second_input = fixture.read_shrink_input("second").await;
    assert_eq!(second_input.state, state);
    let operator = fixture.farm.create_operator_client();
    operator.discard_results("key", "owner").await.unwrap();
    let input = fixture.read_shrink_input("third").await;
    assert_eq!(input.state, Payload::default());
    assert_eq!(
        input.failure.decode::<ResultRecord>().unwrap().seed,
        Seed(0)
    );
    assert_eq!(input.failure, second_input.failure);
}

#[tokio::test]
async fn state_that_is_sent_across_a_discard_comes_with_the_new_verdict() {
    let mut fixture = Fixture::start_with_results_of("faulty").await;
    let (farm, campaign) = (&fixture.farm, fixture.campaign);
    let operator = farm.create_operator_client();
    operator.discard_results("key", "faulty").await.unwrap();
    for execution_id in [3, 4] {
        let failure = ResultRecord {
            event_count: 777,
            ..create_failure(0, execution_id)
        };
        save_machine_records(farm, campaign, "healthy", |it| it.results.push(failure)).await;
    }
    let stale_state = Payload(vec![1].into());
    fixture.interrupt_shrink(&stale_state).await;
    let input = fixture.read_shrink_input("second").await;
    assert_eq!(input.state, stale_state);
    assert_eq!(
        input.failure.decode::<ResultRecord>().unwrap().event_count,
        777
    );
}
