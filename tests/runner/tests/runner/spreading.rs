//! A search's candidates on helpers, behind a leader that is replaced by a mock.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_executor::{Executor, PlanSource};
use syncsim_farm::client::{BoxFuture, FarmClient, Transport, TransportError};
use syncsim_farm::id::{ClusterId, MachineId, StoreId};
use syncsim_farm::message::{
    Payload, QueueOwner, QueueStatus, Reply, Request, Response, TaskIndex, TaskRequest,
    TaskResponse,
};
use syncsim_gate::KnownFailure;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::ContainmentLevel::Full;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::Failure;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::{
    CandidateRunner, Fleet, HelperMachines, InlineBackend, LeasedSearch, RetryOutcome,
    SharedExecutor, TaskOutput, TaskQueue, run_task, shrink_plan,
};
use syncsim_triage::{QueueExecutor, judge_failure};
use tokio::runtime::Runtime;

use crate::fixture::{execute_source, get_source, start_executor};

const BUG_OPTION: &str = "bug=ack_before_sync";
const HELPER: MachineId = MachineId(7);
const CANDIDATE_COUNT: usize = 4;
const SCENARIO_TEXT: &str = "client_count = 3\nedit_count = 2000\nswarm = false\n";
/// A search races a helper that has had its plan for a second.
const RACE_DELAY: Duration = Duration::from_millis(1_100);
/// A spinning engine outlasts `wait_until` with these.
const LONG_LIMITS: ExecutionLimits = ExecutionLimits {
    cpu_timeout_millis: 600_000,
    memory_limit_bytes: 1 << 30,
    handler_timeout_millis: 600_000,
};

#[derive(Default)]
struct LeaderState {
    /// Without one, no task gets an output.
    helper: Option<Executor>,
    outputs: BTreeMap<TaskIndex, Payload>,
    withholds_outputs: bool,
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
        if request.wait_millis > 0 && !state.withholds_outputs {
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
    plan: Plan,
    /// Each lacks other steps of the seed's plan, which has thousands.
    candidates: Vec<Plan>,
    runtime: Runtime,
}

impl Fixture {
    fn start(helper: Option<Executor>) -> Self {
        Self::start_for_seed(
            helper,
            BUG_OPTION,
            Scenario::parse(SCENARIO_TEXT).unwrap(),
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
            plan,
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

    /// Returns a runner whose first candidate has been with the leader for long enough to be raced.
    fn start_speculative_candidate(&self) -> CandidateRunner {
        let mut runner = CandidateRunner::new(&self.queue, LONG_LIMITS);
        let task = runner.start_speculative_plan(&self.candidates[0], &self.plan);
        runner.adopt_task(task.unwrap().0);
        self.leader.wait_until(|state| state.input_sizes.len() == 1);
        std::thread::sleep(RACE_DELAY);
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

#[test]
fn search_executes_the_whole_plan_of_a_lost_helper() {
    let fixture = Fixture::start(None);
    let outcomes = fixture.execute_candidates(&mut fixture.start_speculative_candidate());
    assert_eq!(outcomes, fixture.list_expected_outcomes());
    assert_eq!(fixture.helpers.list_machines(), []);
    fixture.leader.wait_until(|state| state.released_count == 1);
}

#[test]
fn output_of_a_helper_ends_the_own_execution_of_a_whole_plan() {
    let scenario = Scenario::parse(SCENARIO_TEXT).unwrap();
    // Its engine has the contract of the spinning one, and so the same plans.
    let start_helper = || start_executor("action=count_cores", Full);
    let fixture = Fixture::start_for_seed(Some(start_helper()), "action=spin", scenario, Seed(1));
    fixture.leader.0.lock().unwrap().withholds_outputs = true;
    let mut runner = fixture.start_speculative_candidate();
    let plan = fixture.candidates[0].clone();
    let thread = std::thread::spawn(move || runner.execute_plan(&plan, None));
    std::thread::sleep(Duration::from_millis(300));
    fixture.leader.0.lock().unwrap().withholds_outputs = false;
    wait_until(|| thread.is_finished());
    let mut runner = CandidateRunner::new(&start_helper().into(), LONG_LIMITS);
    let expected = runner.execute_plan(&fixture.candidates[0], None);
    assert_eq!(thread.join().unwrap(), expected);
    assert_eq!(fixture.helpers.list_machines(), [HELPER]);
}

#[test]
fn canceled_whole_plan_frees_its_spare_core_at_any_age() {
    let backend = InlineBackend::new(start_executor("action=spin", Full).into(), 1);
    let runner = CandidateRunner::new(&backend.into(), LONG_LIMITS);
    let plan = runner.queue.resolve_plan(get_source(1)).unwrap();
    for age_millis in [0, 1, 500] {
        let task = runner.start_speculative_plan(&plan, &plan).unwrap();
        assert!(runner.start_speculative_plan(&plan, &plan).is_none());
        std::thread::sleep(Duration::from_millis(age_millis));
        drop(task);
        wait_until(|| runner.queue.count_jobs().idle_count == 2);
    }
}

#[test]
fn preview_has_the_result_of_a_helper_or_a_spare_core_and_records_no_machine() {
    let fixture = Fixture::start(Some(start_executor(BUG_OPTION, Full)));
    let plan = &fixture.candidates[0];
    let expected = fixture.list_expected_outcomes().remove(0);
    let spare_core = InlineBackend::new(start_executor(BUG_OPTION, Full).into(), 1);
    for queue in [spare_core.into(), fixture.queue.clone()] {
        let mut runner = CandidateRunner::new(&queue, Default::default());
        let (task, preview) = runner.start_speculative_plan(plan, &fixture.plan).unwrap();
        wait_until(|| preview().is_some());
        assert_eq!(
            preview().map(Box::new).map(RetryOutcome::Completed),
            expected
        );
        assert_eq!(fixture.helpers.list_machines(), []);
        runner.adopt_task(task);
        assert_eq!(runner.execute_plan(plan, None).unwrap(), expected);
    }
    assert_eq!(fixture.helpers.list_machines(), [HELPER]);
}

/// Returns the first failure of `scenario`, shrunk.
fn find_shrunk_failure(scenario: &Scenario) -> Failure {
    let mut executor = start_executor(BUG_OPTION, Full);
    let execute_seed = |seed| {
        let result = execute_source(&mut executor, PlanSource::Seed(scenario, seed));
        match result.outcome {
            Outcome::Fail(violation) => Some((seed, *violation, result.trace_hash)),
            _ => None,
        }
    };
    let (seed, violation, trace_hash) = (0..200).map(Seed).find_map(execute_seed).unwrap();
    let build = executor.get_build().get_digest();
    let source = PlanSource::Seed(scenario, seed);
    let outcome = shrink_plan(
        &executor.into(),
        source,
        Default::default(),
        ShrinkDepth::Fine,
    );
    let Ok(Ok(ShrinkOutcome::Shrunk(shrunk_failure))) = outcome else {
        panic!("seed {seed} was not shrunk: {outcome:?}");
    };
    Failure {
        seed,
        build,
        engine_options: None,
        scenario: scenario.clone(),
        violation,
        trace_hash,
        shrunk_failure: Some(*shrunk_failure),
        problem_members: Default::default(),
    }
}

#[test]
fn helper_executes_the_later_plans_of_a_blocked_judgement_and_changes_no_conclusion() {
    let scenario = Scenario::get_preset("release").unwrap();
    let failure = &find_shrunk_failure(&scenario);
    let shrunk_failure = failure.shrunk_failure.clone().unwrap();
    let known_failures = [KnownFailure {
        signatures: [shrunk_failure.get_signature()].into(),
        failure: shrunk_failure,
        seed_key: failure.into(),
        is_from_current_build: true,
    }];
    let create_executor = |current: TaskQueue, baseline: TaskQueue| {
        let description = current.describe_engine().unwrap();
        let baseline = Some((baseline, description.clone()));
        QueueExecutor::new(Default::default(), (current, description), baseline, None)
    };
    let judge_sample =
        |mut executor| judge_failure(&mut executor, failure, None, true, &known_failures).unwrap();
    let start_queue = || TaskQueue::from(start_executor(BUG_OPTION, Full));
    let expected = judge_sample(create_executor(start_queue(), start_queue()));

    let helper = Some(start_executor(BUG_OPTION, Full));
    let fixture = Fixture::start_for_seed(helper, BUG_OPTION, scenario, failure.seed);
    let baseline = SharedExecutor::from(start_executor(BUG_OPTION, Full));
    let baseline_queue = InlineBackend::new(baseline.clone(), 0).into();
    let executor = create_executor(fixture.queue.clone(), baseline_queue);
    let judgement = std::thread::scope(|scope| {
        // The judgement's first execution waits for this lock, as for a long plan.
        let guard = baseline.lock_executor();
        let thread = scope.spawn(|| judge_sample(executor));
        // These are two extra plans and at least one remainder.
        fixture.leader.wait_until(|state| state.released_count >= 3);
        assert_eq!(fixture.helpers.list_machines(), []);
        drop(guard);
        thread.join().unwrap()
    });
    assert_eq!(judgement, expected);
    assert_eq!(fixture.helpers.list_machines(), [HELPER]);
}
