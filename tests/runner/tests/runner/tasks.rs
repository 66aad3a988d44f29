//! The retry loop, the events and the backends of a task queue, and a seed's triage on them.

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_executor::{Executor, ExecutorError};
use syncsim_gate::{BuildRole, Finding, PlanExecutor, SavedFailure};
use syncsim_runner::AttemptFailureCause::{self, CpuTimeout, HandlerTimeout, Killed};
use syncsim_runner::ContainmentLevel::Full;
use syncsim_runner::failure::{Failure, ShrunkFailure};
use syncsim_runner::{Attempt, ExecutionLimits, FailedAttempt};
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::{
    CandidateRunner, InlineBackend, JobCounts, OutputReceiver, PlanTask, QueueBackend, RoundOutput,
    SharedExecutor, TaskEnd, TaskEvent, TaskOperation, TaskOutput, TaskPurpose, TaskQueue,
    run_task, shrink_plan,
};
use syncsim_triage::{QueueExecutor, check_saved_failures, judge_failure, precompute_result};

use crate::fixture::{SCENARIO, create_build, execute_source, get_source, start_executor};

const BUG_OPTION: &str = "bug=ack_before_sync";

/// What replaces the result of one round.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Attempt(AttemptFailureCause),
    /// A farm's leader has given up after three attempts.
    Exhaustion,
}

/// Gives the first rounds that execute a plan its faults, and executes all others.
struct FaultyBackend {
    executor: Mutex<Executor>,
    faults: Vec<Fault>,
    /// The rounds before this index have no fault.
    first_index: usize,
    /// The CPU timeout of each round that executes a plan, in multiples of the default.
    timeout_factors: Mutex<Vec<u64>>,
}

impl QueueBackend for FaultyBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let mut output = RoundOutput::from(run_task(&mut self.executor.lock().unwrap(), &task));
        if let PlanTask::RunPlan { limits, .. } = &*task
            && let Ok(
                TaskOutput::Candidate(attempt, _)
                | TaskOutput::Trace {
                    attempt: Some(attempt),
                    ..
                },
            ) = &mut output.result
        {
            let mut factors = self.timeout_factors.lock().unwrap();
            let index = factors.len().checked_sub(self.first_index);
            factors.push(limits.cpu_timeout_millis / ExecutionLimits::default().cpu_timeout_millis);
            match index.and_then(|index| self.faults.get(index)) {
                Some(&Fault::Attempt(cause)) => {
                    *attempt = Attempt::Failed(FailedAttempt {
                        cause,
                        message: String::new(),
                        cpu_micros: 1,
                        hang: None,
                    });
                }
                Some(Fault::Exhaustion) => {
                    output.result = Err(ExecutorError::Host("exhausted".to_owned()));
                    output.attempt_count = 3;
                }
                None => {}
            }
        }
        Box::new(|_| output)
    }

    fn count_jobs(&self) -> JobCounts {
        JobCounts::default()
    }
}

fn create_faulty_queue(first_index: usize, faults: &[Fault]) -> (TaskQueue, Arc<FaultyBackend>) {
    let backend = Arc::new(FaultyBackend {
        executor: Mutex::new(start_executor(BUG_OPTION, Full)),
        faults: faults.to_vec(),
        first_index,
        timeout_factors: Mutex::default(),
    });
    let queue = TaskQueue::new(create_build(BUG_OPTION), backend.clone());
    (queue, backend)
}

fn record_events(queue: &TaskQueue) -> (TaskQueue, Arc<Mutex<Vec<TaskEvent>>>) {
    let events = Arc::new(Mutex::new(Vec::new()));
    let sink_events = events.clone();
    let sink = move |event: &TaskEvent| sink_events.lock().unwrap().push(*event);
    (queue.with_event_sink(Some(Arc::new(sink))), events)
}

/// Returns the first failure of the bug, without a shrunk plan.
fn find_failure() -> Failure {
    let mut executor = start_executor(BUG_OPTION, Full);
    let find_seed_failure = |seed| {
        let result = execute_source(&mut executor, get_source(seed));
        let Outcome::Fail(violation) = result.outcome else {
            return None;
        };
        Some(Failure {
            seed: Seed(seed),
            build: executor.get_build().get_digest(),
            engine_options: None,
            scenario: SCENARIO.clone(),
            violation: *violation,
            trace_hash: result.trace_hash,
            shrunk_failure: None,
            problem_members: Default::default(),
        })
    };
    (0..200).find_map(find_seed_failure).unwrap()
}

/// Returns `None` if a failed attempt has ended the shrink.
fn shrink_seed(queue: &TaskQueue, seed: Seed) -> Option<ShrunkFailure> {
    let limits = ExecutionLimits::default();
    match shrink_plan(queue, get_source(seed.0), limits, ShrinkDepth::Fine).unwrap() {
        Ok(ShrinkOutcome::Shrunk(shrunk)) => Some(*shrunk),
        Ok(outcome) => panic!("{outcome:?}"),
        Err(_) => None,
    }
}

#[test]
fn failed_attempts_of_the_gate_end_in_an_error_unless_a_hang_is_confirmed() {
    for (fault, expected_factors, expected_attempt_count, is_error) in [
        (Fault::Attempt(Killed), vec![1; 10], 10, true),
        (Fault::Exhaustion, vec![1; 3], 9, true),
        (Fault::Attempt(CpuTimeout), vec![1, 2, 4], 3, true),
        (Fault::Attempt(HandlerTimeout), vec![1, 2], 2, false),
    ] {
        let (queue, backend) = create_faulty_queue(0, &[fault; 100]);
        let plan = queue.resolve_plan(get_source(1)).unwrap();
        let description = queue.describe_engine().unwrap();
        let (queue, events) = record_events(&queue);
        let mut executor = QueueExecutor::new(Default::default(), (queue, description), None, None);
        let result = executor.execute_plan(BuildRole::Current, &plan, None);
        assert_eq!(result.is_err(), is_error, "{fault:?}");
        assert_eq!(*backend.timeout_factors.lock().unwrap(), expected_factors);
        let [event] = events.lock().unwrap()[..] else {
            panic!("one task must have one event");
        };
        assert_eq!(
            (event.purpose, event.end, event.attempt_count),
            (TaskPurpose::Gate, TaskEnd::Failed, expected_attempt_count)
        );
    }
}

#[test]
fn candidate_is_rejected_only_by_repeated_timeouts() {
    let seed = find_failure().seed;
    let shrink_after = |causes: &[AttemptFailureCause]| {
        let faults = Vec::from_iter(causes.iter().copied().map(Fault::Attempt));
        // The first round is that of the original plan.
        shrink_seed(&create_faulty_queue(1, &faults).0, seed)
    };
    let expected = shrink_after(&[]).unwrap();
    for causes in [&[HandlerTimeout][..], &[CpuTimeout, Killed, Killed]] {
        assert_eq!(shrink_after(causes).as_ref(), Some(&expected));
    }
    // A candidate without a result has no events, so the search reports another cost.
    for causes in [&[HandlerTimeout; 2][..], &[CpuTimeout; 3]] {
        let shrunk = shrink_after(causes).unwrap();
        assert_ne!(shrunk.event_count, expected.event_count);
    }
    assert_eq!(shrink_after(&[Killed; 10]), None);
}

#[test]
fn trace_has_each_record_once_on_every_backend() {
    let list_records = |queue: &TaskQueue| {
        let mut records = Vec::new();
        let attempt = queue.trace_plan(get_source(1), Default::default(), &mut |record| {
            records.push(format!("{record:?}"));
            ControlFlow::Continue(())
        });
        assert!(matches!(attempt, Ok(Some(Attempt::Completed(_)))));
        records
    };
    let streamed_records = list_records(&start_executor(BUG_OPTION, Full).into());
    let (queue, _) = create_faulty_queue(0, &[Fault::Attempt(Killed); 2]);
    assert!(!streamed_records.is_empty());
    assert_eq!(list_records(&queue), streamed_records);
}

#[test]
fn prefetched_plans_have_their_results_with_and_without_spare_jobs() {
    let executor = SharedExecutor::from(start_executor(BUG_OPTION, Full));
    let outcomes = [0, 2].map(|spare_job_count| {
        let queue = TaskQueue::from(InlineBackend::new(executor.clone(), spare_job_count));
        let plans = [0, 1, 2, 3].map(|seed| queue.resolve_plan(get_source(seed)).unwrap());
        let (queue, events) = record_events(&queue);
        let mut runner = CandidateRunner::new(&queue, Default::default());
        runner.prefetch_plans(&plans);
        let outcomes = [2, 0, 1].map(|index| runner.execute_plan(&plans[index], None).unwrap());
        runner.cancel_plans();
        let ends = Vec::from_iter(events.lock().unwrap().iter().map(|event| event.end));
        assert_eq!(ends[..3], [TaskEnd::Completed; 3]);
        assert_eq!(ends[3..], [TaskEnd::Canceled]);
        outcomes
    });
    assert_eq!(outcomes[0], outcomes[1]);
}

#[test]
fn aborting_an_inline_executor_ends_a_task_on_a_spare_job() {
    let executor = SharedExecutor::from(start_executor("action=spin", Full));
    let queue = TaskQueue::from(InlineBackend::new(executor.clone(), 1));
    let limits = ExecutionLimits::default().multiply_timeouts(1_000);
    let operation = TaskOperation::MeasureCoverage {
        excluded_lines: Vec::new(),
    };
    let task = queue.start_operation(get_source(1), limits, operation);
    // The lock keeps the calling thread from taking the task back.
    let guard = executor.lock_executor();
    guard.get_abort_handle().abort();
    let error = task.wait_for_coverage().unwrap_err();
    assert!(error.to_string().contains("aborted"), "{error}");
    drop(guard);
}

#[test]
fn seed_is_shrunk_and_judged_on_the_executors_of_two_builds() {
    let start_queue = |options| {
        let queue = TaskQueue::from(start_executor(options, Full));
        let description = queue.describe_engine().unwrap();
        (queue, description)
    };
    let current = start_queue(BUG_OPTION);
    let mut failure = find_failure();
    let shrunk = shrink_seed(&current.0, failure.seed).unwrap();
    failure.shrunk_failure = Some(shrunk.clone());
    let saved_failures = [SavedFailure {
        name: "known.json".to_owned(),
        failure: shrunk,
        problem_members: Default::default(),
        seed_key: (&failure).into(),
        is_from_current_build: true,
    }];
    for (baseline_options, saved_failures, is_regression) in
        [("", &[][..], true), (BUG_OPTION, &saved_failures, false)]
    {
        let baseline = Some(start_queue(baseline_options));
        let mut executor = QueueExecutor::new(Default::default(), current.clone(), baseline, None);
        let checks = check_saved_failures(&executor, saved_failures).unwrap();
        let known = checks.list_known_failures().unwrap();
        assert_eq!(known.len(), saved_failures.len());
        let judgement = judge_failure(&mut executor, &failure, None, true, &known).unwrap();
        let conclusion = judgement.conclusion;
        assert_eq!(
            conclusion.finding == Finding::Regression,
            is_regression,
            "{conclusion:?}"
        );
    }
}

#[test]
fn precomputed_result_replaces_only_the_execution_of_its_plan_on_its_build() {
    let (queue, backend) = create_faulty_queue(0, &[]);
    let count_executions = || backend.timeout_factors.lock().unwrap().len();
    let build = (queue.clone(), queue.describe_engine().unwrap());
    let other_build = Some(build.clone());
    let mut executor =
        QueueExecutor::new(Default::default(), build, other_build.clone(), other_build);
    let [plan, other_plan] = [1, 2].map(|seed| queue.resolve_plan(get_source(seed)).unwrap());
    let expected = executor.execute_plan(BuildRole::Baseline, &plan, None);
    let known = precompute_result(&mut executor, BuildRole::Baseline, get_source(1));
    executor.add_known_result(BuildRole::Baseline, known.unwrap().unwrap());
    assert_eq!(count_executions(), 2);
    assert_eq!(
        executor.execute_plan(BuildRole::Baseline, &plan, None),
        expected
    );
    assert_eq!(count_executions(), 2);
    for (role, plan) in [
        (BuildRole::Fixed, &plan),
        (BuildRole::Baseline, &other_plan),
    ] {
        executor.execute_plan(role, plan, None).unwrap();
    }
    assert_eq!(count_executions(), 4);
}

#[test]
fn waiting_task_runs_inline_after_the_last_spare_core_is_lost() {
    let executor = SharedExecutor::from(start_executor("action=spin", Full));
    let backend = InlineBackend::new(executor.clone(), 1);
    // It holds the only spare core.
    let spinning_task = TaskQueue::from(backend.clone()).start_operation(
        get_source(1),
        ExecutionLimits::default(),
        TaskOperation::Execute,
    );
    let guard = executor.lock_executor();
    let receiver = backend.start_round(Arc::new(PlanTask::DescribeEngine));
    let (sender, outputs) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(receiver(None).result));
    assert!(outputs.recv_timeout(Duration::from_millis(300)).is_err());
    backend.set_spare_job_count(0);
    drop(guard);
    let output = outputs.recv_timeout(Duration::from_secs(120)).unwrap();
    assert!(matches!(output, Ok(TaskOutput::Description(_))));
    drop(spinning_task);
}
