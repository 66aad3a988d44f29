//! A search's candidates on helpers, behind a leader that is replaced by a mock.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_executor::{Executor, PlanSource};
use syncsim_farm::client::{BoxFuture, FarmClient, Transport, TransportError};
use syncsim_farm::id::{ClusterId, MachineId, StoreId};
use syncsim_farm::message::{
    Payload, QueueOwner, QueueStatus, Reply, Request, Response, TaskIndex, TaskRequest,
    TaskResponse,
};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::ContainmentLevel::Full;
use syncsim_shrink::ShrinkDepth;
use syncsim_task::{
    CandidateRunner, Fleet, HelperMachines, InlineBackend, LeasedSearch, RetryOutcome,
    SharedExecutor, TaskOutput, TaskQueue, run_task, shrink_plan,
};
use tokio::runtime::Runtime;

use crate::fixture::start_executor;

const BUG_OPTION: &str = "bug=ack_before_sync";
const HELPER: MachineId = MachineId(7);
const CANDIDATE_COUNT: usize = 4;

#[derive(Default)]
struct LeaderState {
    /// Without one, no task gets an output.
    helper: Option<Executor>,
    outputs: BTreeMap<TaskIndex, Payload>,
    input_sizes: Vec<usize>,
    subsearch_result_count: usize,
    released_count: usize,
    is_closed: bool,
}

struct MockLeader(Mutex<LeaderState>);

impl MockLeader {
    fn exchange_tasks(&self, request: &TaskRequest) -> TaskResponse {
        let state = &mut *self.0.lock().unwrap();
        state.is_closed |= request.is_closing;
        state.released_count += request.released_tasks.len();
        for (index, input) in &request.new_tasks {
            state.input_sizes.push(input.count_bytes());
            if let Some(helper) = &mut state.helper {
                let output = run_task(helper, &input.decode().unwrap());
                let has_result = matches!(output, Ok(TaskOutput::Subsearch(Some(_))));
                state.subsearch_result_count += usize::from(has_result);
                state
                    .outputs
                    .insert(*index, Payload::encode(&output).unwrap());
            }
        }
        let mut response = TaskResponse {
            status: Some(QueueStatus {
                job_count: CANDIDATE_COUNT as u64,
                ..QueueStatus::default()
            }),
            ..TaskResponse::default()
        };
        if request.wait_millis > 0 {
            for (index, output) in std::mem::take(&mut state.outputs) {
                response.outputs.push((index, Ok(output)));
                response.output_machines.push((index, HELPER));
            }
        }
        response
    }

    fn wait_until(&self, condition: impl Fn(&LeaderState) -> bool) {
        wait_until(|| condition(&self.0.lock().unwrap()));
    }
}

impl Transport for MockLeader {
    fn send_request<'a>(
        &'a self,
        _: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        let Request::ExchangeTasks(request) = request else {
            panic!("unexpected request {request:?}");
        };
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            Ok(Reply {
                cluster_id: ClusterId(1),
                log_id: None,
                result: Ok(Response::Tasks(self.exchange_tasks(request))),
            })
        })
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition was never true");
        std::thread::sleep(Duration::from_millis(1));
    }
}

struct Fixture {
    queue: TaskQueue,
    executor: SharedExecutor,
    leader: Arc<MockLeader>,
    helpers: HelperMachines,
    /// Each lacks other steps of the seed's plan, which has thousands.
    candidates: Vec<Plan>,
    runtime: Runtime,
}

impl Fixture {
    fn start(helper: Option<Executor>) -> Self {
        let scenario = "client_count = 3\nedit_count = 2000\nswarm = false\n";
        Self::start_for_seed(
            helper,
            BUG_OPTION,
            Scenario::parse(scenario).unwrap(),
            Seed(1),
        )
    }

    fn start_for_seed(
        helper: Option<Executor>,
        options: &str,
        scenario: Scenario,
        seed: Seed,
    ) -> Self {
        let runtime = Runtime::new().unwrap();
        let leader = Arc::new(MockLeader(Mutex::new(LeaderState {
            helper,
            ..LeaderState::default()
        })));
        let client = FarmClient::new(leader.clone(), ClusterId(1), 1);
        let fleet = Arc::new(Fleet::new(client, runtime.handle().clone()));
        fleet.set_has_idle_worker(true);
        let search = LeasedSearch {
            fleet,
            owner: QueueOwner::default(),
            scenario: Arc::new(scenario),
            seed,
            helpers: HelperMachines::default(),
            started_at: Instant::now(),
        };
        let executor = SharedExecutor::from(start_executor(options, Full));
        let queue = search.create_queue(InlineBackend::new(executor.clone(), 0));
        let source = PlanSource::Seed(&search.scenario, search.seed);
        let plan = queue.resolve_plan(source).unwrap();
        let create_candidate = |index| {
            let mut candidate = plan.clone();
            candidate.steps.drain(100 * index..100 * index + 50);
            candidate
        };
        wait_until(|| queue.count_jobs().total_count > CANDIDATE_COUNT);
        Self {
            queue,
            executor,
            leader,
            helpers: search.helpers,
            candidates: (1..=CANDIDATE_COUNT).map(create_candidate).collect(),
            runtime,
        }
    }

    fn prefetch_candidates(&self) -> CandidateRunner {
        let mut runner = CandidateRunner::new(&self.queue, Default::default());
        runner.prefetch_plans(&self.candidates);
        self.leader
            .wait_until(|state| state.input_sizes.len() == CANDIDATE_COUNT);
        runner
    }

    fn execute_candidates(&self, runner: &mut CandidateRunner) -> Vec<Option<RetryOutcome>> {
        let candidates = self.candidates.iter();
        candidates
            .map(|plan| runner.execute_plan(plan, None).unwrap())
            .collect()
    }

    fn list_expected_outcomes(&self) -> Vec<Option<RetryOutcome>> {
        let queue = start_executor(BUG_OPTION, Full).into();
        self.execute_candidates(&mut CandidateRunner::new(&queue, Default::default()))
    }
}

#[test]
fn helper_executes_differences_of_the_seeds_plan_and_is_recorded() {
    let fixture = Fixture::start(Some(start_executor(BUG_OPTION, Full)));
    let mut runner = fixture.prefetch_candidates();
    let leader = &fixture.leader;
    leader.wait_until(|state| state.released_count == CANDIDATE_COUNT);
    assert_eq!(fixture.helpers.list_machines(), []);
    // An aborted executor refuses every execution.
    fixture.executor.lock_executor().get_abort_handle().abort();
    let outcomes = fixture.execute_candidates(&mut runner);
    assert_eq!(outcomes, fixture.list_expected_outcomes());
    assert_eq!(fixture.helpers.list_machines(), [HELPER]);
    let plan_bytes = Payload::encode(&fixture.candidates[0])
        .unwrap()
        .count_bytes();
    for &input_bytes in &leader.0.lock().unwrap().input_sizes {
        assert!(
            input_bytes * 10 < plan_bytes,
            "{input_bytes} of {plan_bytes}"
        );
    }
}

#[test]
fn search_executes_the_candidates_of_a_lost_helper_and_cancels_their_tasks() {
    let fixture = Fixture::start(None);
    let outcomes = fixture.execute_candidates(&mut fixture.prefetch_candidates());
    assert_eq!(outcomes, fixture.list_expected_outcomes());
    assert_eq!(fixture.helpers.list_machines(), []);
    let Fixture {
        queue,
        leader,
        runtime: _runtime,
        ..
    } = fixture;
    leader.wait_until(|state| state.released_count == CANDIDATE_COUNT);
    drop(queue);
    leader.wait_until(|state| state.is_closed);
}

#[test]
fn search_executes_the_candidates_of_a_helper_that_fails() {
    let helper = start_executor(BUG_OPTION, Full);
    helper.get_abort_handle().abort();
    let fixture = Fixture::start(Some(helper));
    let mut runner = fixture.prefetch_candidates();
    fixture
        .leader
        .wait_until(|state| state.released_count == CANDIDATE_COUNT);
    let outcomes = fixture.execute_candidates(&mut runner);
    assert_eq!(outcomes, fixture.list_expected_outcomes());
    assert_eq!(fixture.helpers.list_machines(), []);
}

#[test]
fn helper_derives_the_samples_of_subsearches_and_changes_no_outcome() {
    // No window or removal keeps this seed's race, so its shrink needs samples.
    let options = "bug=backend_ack_before_write protocol_change=longer_backoff";
    let (scenario, seed) = (Scenario::get_preset("release").unwrap(), Seed(9040945));
    let shrink_seed = |queue: &TaskQueue| {
        let source = PlanSource::Seed(&scenario, seed);
        let outcome = shrink_plan(queue, source, Default::default(), ShrinkDepth::Fine);
        outcome.unwrap().unwrap()
    };
    let helper = start_executor(options, Full);
    let fixture = Fixture::start_for_seed(Some(helper), options, scenario.clone(), seed);
    let expected = shrink_seed(&start_executor(options, Full).into());
    assert_eq!(shrink_seed(&fixture.queue), expected);
    let leader = &fixture.leader;
    leader.wait_until(|state| state.subsearch_result_count > 0);
}
