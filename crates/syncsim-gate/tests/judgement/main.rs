//! Judgements of engines whose outcome is a simple function of the plan.

mod comparison;
mod crashes;
mod extra_plans;
mod fixed_build;
mod inputs;
mod prediction;
mod samples;

use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::id::{ClientId, NodeId, NotebookId, Seed, StepId, TraceHash};
use syncsim_core::plan::action::{DriftClock, ResetConnections, ShiftClock, Suspend};
use syncsim_core::plan::{
    Action, ClientPlan, EditIntent, PLAN_VERSION, Plan, SettlementPlan, Step,
};
use syncsim_core::result::{
    Coverage, ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_core::stage::Stage;
use syncsim_core::time::{ClockOffset, VirtualDuration};
use syncsim_gate::{
    BuildRole, Conclusion, FailingSeed, FailureStatus, Finding, GateError, Judgement, KnownFailure,
    PlanExecutor, RecordVisitor, SeedKey, UndecidedReason, is_shrunk_against_baseline, judge_seed,
};
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};
use syncsim_shrink::Recording;

const CLIENT: ClientId = ClientId(0);
const EDIT: Action = Action::Edit(EditIntent {
    client: CLIENT,
    notebook: NotebookId(0),
    kind: EditKind::CreateNote,
    target: None,
    selector: 0,
    size_bytes: 1,
    non_ascii: false,
});
const RESET: Action = Action::ResetConnections(ResetConnections { client: CLIENT });
/// Like `CLOCK_SHIFT`, it has no weaker form that resembles a reset.
const CLOCK_DRIFT: Action = Action::DriftClock(DriftClock {
    node: NodeId::Backend,
    parts_per_million: 1,
});
const CLOCK_SHIFT: Action = Action::ShiftClock(ShiftClock {
    node: NodeId::Backend,
    offset: ClockOffset(1),
});
const SUSPEND: Action = Action::Suspend(Suspend {
    client: CLIENT,
    duration: VirtualDuration::from_secs(1),
});
const LONG_SUSPEND: Action = Action::Suspend(Suspend {
    client: CLIENT,
    duration: VirtualDuration::from_secs(14_000_000),
});
const JUDGED_SEED: SeedKey = SeedKey(Seed(0), [0; 32]);
const KNOWN_KIND: &str = "known";
const OTHER_KIND: &str = "other";
/// The result of an engine that cannot execute a plan.
const UNSUPPORTED: &str = "unsupported";

/// The result of an engine that passes a plan without checking an edit.
const UNCHECKED: &str = "unchecked";
/// The result of an engine that does not return.
const HANG: &str = "hang";

/// Returns the failure of a plan as `create_violation` takes it, or `None` if it passes.
type Engine = fn(&Plan) -> Option<&'static str>;

/// A plan without a suspension has one event for each second.
struct ScriptedExecutor {
    current: Engine,
    baseline: Option<Engine>,
    fixed: Option<Engine>,
    /// Returns the plan of another seed. Without it, every seed has the judged seed's plan.
    generate_plan: Option<fn(Seed) -> Plan>,
    seed_key: SeedKey,
    executions: Vec<(BuildRole, Plan)>,
    known_failures: Vec<KnownFailure>,
    max_event_count: u64,
    /// Whether every plan has another trace on the baseline.
    has_protocol_changed: bool,
}

impl PlanExecutor for ScriptedExecutor {
    fn get_contract(&self) -> Contract {
        Contract::default()
    }

    fn has_build(&self, build: BuildRole) -> bool {
        self.find_engine(build).is_some()
    }

    fn set_last_stage(&mut self, _: Option<Stage>) {}

    fn execute_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        _: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        let engine = self.find_engine(build).unwrap();
        self.executions.push((build, plan.clone()));
        let event_count = match has_action(plan, &SUSPEND) {
            true => 1,
            false => (plan.barrier.0 / 1_000_000).min(plan.event_limit),
        };
        self.max_event_count = self.max_event_count.max(event_count);
        let outcome = match engine(plan) {
            _ if event_count == plan.event_limit => Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::EventLimit,
                message: String::new(),
            }),
            Some(HANG) => Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::HandlerTimeout,
                message: String::new(),
            }),
            Some(UNCHECKED) => Outcome::Pass,
            Some(UNSUPPORTED) => return Ok(None),
            Some(kind) => {
                let offset = u64::from(self.has_protocol_changed && build == BuildRole::Baseline);
                Outcome::Fail(create_violation(kind, plan.seed.0 ^ offset))
            }
            None => Outcome::Pass,
        };
        let checked_edit_count = u64::from(engine(plan).is_none());
        Ok(Some(ExecutionResult {
            outcome,
            trace_hash: TraceHash(
                (self.has_protocol_changed && build == BuildRole::Baseline).into(),
            ),
            client_count: 1,
            edit_count: 1,
            event_count,
            coverage: Coverage {
                required_edit_count: 1,
                checked_edit_count,
                ..Coverage::default()
            },
        }))
    }

    fn trace_plan(
        &mut self,
        _: BuildRole,
        _: &Plan,
        _: RecordVisitor<'_>,
    ) -> Result<(), GateError> {
        Ok(())
    }
}

impl ScriptedExecutor {
    fn find_engine(&self, build: BuildRole) -> Option<Engine> {
        match build {
            BuildRole::Current => Some(self.current),
            BuildRole::Baseline => self.baseline,
            BuildRole::Fixed => self.fixed,
        }
    }

    /// The only known failure is an edit and a reset that fail with `KNOWN_KIND`. Another build and seed made it.
    fn new(current: Engine, baseline: Engine) -> Self {
        let failure = create_failure(create_plan(&[EDIT, RESET]), KNOWN_KIND);
        Self {
            current,
            baseline: Some(baseline),
            fixed: None,
            generate_plan: None,
            seed_key: JUDGED_SEED,
            executions: Vec::new(),
            known_failures: vec![create_known_failure(failure)],
            max_event_count: 0,
            has_protocol_changed: false,
        }
    }

    /// The known failure is what `baseline` does with an edit and a reset.
    fn with_known_crash(current: Engine, baseline: Engine, has_protocol_changed: bool) -> Self {
        let plan = create_plan(&[EDIT, RESET]);
        let failure = create_failure(plan.clone(), baseline(&plan).unwrap());
        Self {
            known_failures: vec![create_known_failure(failure)],
            has_protocol_changed,
            ..Self::new(current, baseline)
        }
    }

    /// `plan` is its own shrunk plan.
    fn judge_plan(&mut self, plan: Plan) -> Conclusion {
        self.judge_shrunk_plan(&plan, plan.clone())
    }

    fn judge_shrunk_plan(&mut self, seed_plan: &Plan, plan: Plan) -> Conclusion {
        self.run_judgement(seed_plan, plan, true).conclusion
    }

    fn run_judgement(&mut self, seed_plan: &Plan, plan: Plan, is_thorough: bool) -> Judgement {
        let generate_plan = self.generate_plan;
        let kind = (self.current)(&plan).unwrap();
        let failure = create_failure(plan, kind);
        let seed_kind = (self.current)(seed_plan).unwrap();
        let seed = FailingSeed {
            key: self.seed_key.clone(),
            plan: seed_plan,
            violation: &create_violation(seed_kind, seed_plan.seed.0),
            event_count: None,
            shrunk_failure: Some(&failure),
            generate_plan: &|seed| Ok(generate_plan.map_or(seed_plan.clone(), |it| it(seed))),
            estimate_size: &estimate_size,
            is_thorough,
        };
        let known_failures = self.known_failures.clone();
        judge_seed(self, &seed, &known_failures).unwrap()
    }
}

fn estimate_size(seed: Seed) -> u64 {
    seed.0 % 256
}

/// Returns the finding of the seed's own failure, after checking that it masks no other.
#[track_caller]
fn get_only_finding(conclusion: Conclusion) -> Finding {
    assert_eq!(conclusion.masked_failures, []);
    assert_eq!(conclusion.masked_error, None);
    conclusion.finding
}

#[track_caller]
fn assert_cleared(conclusion: Conclusion) {
    assert!(conclusion.cleared_edits.is_some(), "{conclusion:?}");
    assert_eq!(get_only_finding(conclusion), Finding::Known);
}

#[track_caller]
fn get_masked_regression(conclusion: Conclusion) -> ShrunkFailure {
    match &conclusion.list_masked_failures()[..] {
        [(FailureStatus::Regression, failure)] => (*failure).clone(),
        _ => panic!("expected one masked regression, not {conclusion:?}"),
    }
}

fn create_known_failure(failure: ShrunkFailure) -> KnownFailure {
    KnownFailure {
        signatures: [failure.get_signature()].into(),
        failure,
        seed_key: SeedKey(Seed(1), [0; 32]),
        is_from_current_build: false,
    }
}

fn has_action(plan: &Plan, action: &Action) -> bool {
    (plan.steps.iter()).any(|step| step.action.get_kind_name() == action.get_kind_name())
}

fn create_plan(actions: &[Action]) -> Plan {
    let create_step = |(id, action): (u32, &Action)| Step {
        id: StepId(id),
        at: VirtualDuration::from_secs(id.into()).into(),
        action: action.clone(),
        process: None,
    };
    Plan {
        version: PLAN_VERSION,
        seed: Seed(0),
        clients: vec![ClientPlan {
            id: CLIENT,
            notebooks: vec![NotebookId(0)],
        }],
        steps: (1..).zip(actions).map(create_step).collect(),
        barrier: VirtualDuration::from_secs(10).into(),
        settlement: SettlementPlan {
            timeout: VirtualDuration::from_secs(60),
            quiescence_period: VirtualDuration::from_secs(10),
        },
        event_limit: 50_000_000,
        topology: None,
    }
}

/// `text` is a kind, or `LINE|MESSAGE` for an assertion helper that `LINE` has called. `random_value` selects what replaces
/// `NUMBER` and `LETTERS` in the message.
fn create_violation(text: &str, random_value: u64) -> Box<Violation> {
    let Some((line, message)) = text.split_once('|') else {
        return Violation::new(Oracle::Model, text, "");
    };
    let digits = random_value.to_string();
    let letters = String::from_iter(digits.bytes().map(|digit| char::from(digit + 49)));
    let message = message
        .replace("NUMBER", &digits)
        .replace("LETTERS", &letters);
    let message = format!("backend at 1s: {message}");
    let mut violation = Violation::new(Oracle::EngineError, "Error at check in a.ts:2", message);
    violation.details = vec![
        "at check (a.ts:2)".into(),
        format!("at apply (a.ts:{line})"),
    ];
    violation
}

fn create_failure(plan: Plan, kind: &str) -> ShrunkFailure {
    ShrunkFailure {
        status: ShrinkStatus::Complete,
        violation: *create_violation(kind, plan.seed.0),
        plan,
        trace_hash: TraceHash::default(),
        execution_count: 0,
        event_count: 0,
    }
}

fn fail_after_reset(plan: &Plan) -> Option<&'static str> {
    has_action(plan, &RESET).then_some(KNOWN_KIND)
}

#[test]
fn new_bug_that_shares_the_known_trigger_is_a_regression() {
    let plan = create_plan(&[EDIT, RESET]);
    let mut unchanged = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
    assert_cleared(unchanged.judge_plan(plan.clone()));

    // The known bug wins the race with the latencies of seed 0.
    let with_both_bugs: Engine = |plan| match plan.seed {
        Seed(0) => fail_after_reset(plan),
        _ => has_action(plan, &RESET).then_some(OTHER_KIND),
    };
    let conclusion = ScriptedExecutor::new(with_both_bugs, fail_after_reset).judge_plan(plan);
    let failure = get_masked_regression(conclusion);
    assert_eq!(failure.violation.kind, OTHER_KIND);
}

#[test]
fn symptom_without_a_file_is_not_known_although_its_plan_contains_a_known_failure() {
    let with_other_symptom: Engine = |plan| match has_action(plan, &SUSPEND) {
        true => has_action(plan, &RESET).then_some(OTHER_KIND),
        false => fail_after_reset(plan),
    };
    let plan = create_plan(&[EDIT, RESET, SUSPEND, SUSPEND]);
    assert_eq!(
        get_only_finding(
            ScriptedExecutor::new(with_other_symptom, with_other_symptom).judge_plan(plan.clone())
        ),
        Finding::Old
    );
    assert_eq!(
        get_only_finding(
            ScriptedExecutor::new(with_other_symptom, fail_after_reset).judge_plan(plan)
        ),
        Finding::Regression
    );
}

#[test]
fn without_a_baseline_a_file_of_another_build_covers_only_its_own_seed_or_plan() {
    let judge = |actions: &[Action], change_file: fn(&mut KnownFailure)| {
        let mut executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
        executor.baseline = None;
        change_file(&mut executor.known_failures[0]);
        get_only_finding(executor.judge_plan(create_plan(actions)))
    };
    let undecided = Finding::Undecided(UndecidedReason::NoBaseline);
    let actions = [EDIT, EDIT, RESET];
    assert_eq!(judge(&actions, |_| {}), undecided);
    assert_eq!(judge(&[EDIT, RESET], |_| {}), Finding::Known);
    assert_eq!(
        judge(&actions, |file| file.seed_key = JUDGED_SEED),
        Finding::Known
    );
    assert_eq!(
        judge(&actions, |file| file.seed_key = SeedKey(Seed(0), [1; 32])),
        undecided
    );
    assert_eq!(
        judge(&actions, |file| file.is_from_current_build = true),
        Finding::Known
    );
}

#[test]
fn committing_the_masked_failures_of_one_judgement_clears_the_seed() {
    let engine: Engine = |plan| {
        (fail_after_reset(plan).or(has_action(plan, &CLOCK_DRIFT).then_some(OTHER_KIND)))
            .or(has_action(plan, &CLOCK_SHIFT).then_some("third"))
    };
    let plan = create_plan(&[EDIT, RESET, CLOCK_DRIFT, CLOCK_SHIFT]);
    for baseline in [Some(engine), None] {
        let mut executor = ScriptedExecutor::new(engine, engine);
        executor.baseline = baseline;
        let shrunk_plan = create_plan(&[EDIT, RESET]);
        let conclusion = executor.judge_shrunk_plan(&plan, shrunk_plan.clone());
        let expected = if baseline.is_some() {
            Finding::Old
        } else {
            Finding::New
        };
        let masked_failures = conclusion.masked_failures.into_iter();
        let (findings, failures): (Vec<_>, Vec<_>) =
            masked_failures.map(|it| (it.finding, it.failure)).unzip();
        assert_eq!(findings, [expected; 2]);
        let kinds = Vec::from_iter(failures.iter().map(|failure| &failure.violation.kind));
        assert_eq!(kinds, [OTHER_KIND, "third"]);
        let create_file = |failure| KnownFailure {
            is_from_current_build: true,
            ..create_known_failure(failure)
        };
        executor.known_failures[0].is_from_current_build = true;
        (executor.known_failures).extend(failures.into_iter().map(create_file));
        assert_cleared(executor.judge_shrunk_plan(&plan, shrunk_plan));
    }
}

#[test]
fn masked_hang_fails_the_gate_unless_the_baseline_has_it() {
    let with_hang: Engine =
        |plan| fail_after_reset(plan).or(has_action(plan, &CLOCK_DRIFT).then_some(HANG));
    let judge = |baseline| {
        let mut executor = ScriptedExecutor::new(with_hang, with_hang);
        executor.baseline = baseline;
        let plan = create_plan(&[EDIT, RESET, CLOCK_DRIFT]);
        executor.judge_shrunk_plan(&plan, create_plan(&[EDIT, RESET]))
    };
    for baseline in [Some(fail_after_reset as Engine), None] {
        let conclusion = judge(baseline);
        let reason = conclusion.find_masked_error().map(|error| error.0);
        assert_eq!(reason, Some(HarnessErrorReason::HandlerTimeout));
    }
    let conclusion = judge(Some(with_hang));
    assert_eq!(conclusion.cleared_edits, None);
    assert_eq!(get_only_finding(conclusion), Finding::Known);
}

#[test]
fn plan_that_the_baseline_passes_is_a_regression_although_it_shrinks_to_a_known_bug() {
    // A suspension prevents the known bug, and only with it does the new bug fail.
    let baseline: Engine = |plan| fail_after_reset(plan).filter(|_| !has_action(plan, &SUSPEND));
    let plan = create_plan(&[EDIT, RESET, SUSPEND, EDIT]);
    for has_protocol_changed in [false, true] {
        let mut executor = ScriptedExecutor::new(fail_after_reset, baseline);
        executor.has_protocol_changed = has_protocol_changed;
        let conclusion = executor.judge_shrunk_plan(&plan, create_plan(&[EDIT, RESET]));
        let failure = get_masked_regression(conclusion);
        assert_eq!(baseline(&failure.plan), None);
        assert!(is_shrunk_against_baseline(&failure));
    }
}

#[test]
fn variant_that_fails_on_both_builds_is_no_evidence() {
    fn find_reset_time(plan: &Plan) -> Option<u64> {
        let reset = plan.steps.iter().find(|step| step.action == RESET)?;
        Some(reset.at.0)
    }
    let baseline: Engine = |plan| (find_reset_time(plan)? > 2_000_000).then_some(KNOWN_KIND);
    let judge = |current| {
        let mut executor = ScriptedExecutor::new(current, baseline);
        executor.has_protocol_changed = true;
        executor.judge_plan(create_plan(&[EDIT, RESET]))
    };
    assert_ne!(judge(fail_after_reset).get_status(), FailureStatus::Known);
}

/// The baseline's bug needs a late reset. The current build has that bug at another time, or a new one, or both.
#[test]
fn plan_that_the_baseline_passes_is_not_known_although_the_trigger_has_moved() {
    fn is_reset_late(plan: &Plan) -> Option<bool> {
        let reset = plan.steps.iter().find(|step| step.action == RESET)?;
        Some(reset.at.0 > 2_000_000)
    }
    // Both builds fail without an edit, so a shrink can reach a plan that the baseline fails too.
    let current: Engine =
        |plan| (!is_reset_late(plan)? || !has_action(plan, &EDIT)).then_some(KNOWN_KIND);
    let baseline: Engine =
        |plan| (is_reset_late(plan)? || !has_action(plan, &EDIT)).then_some(KNOWN_KIND);
    let plan = create_plan(&[EDIT, RESET]);
    for (has_protocol_changed, expected) in [
        (false, UndecidedReason::ExactTiming),
        (true, UndecidedReason::MovedTrigger),
    ] {
        let mut executor = ScriptedExecutor::new(current, baseline);
        executor.has_protocol_changed = has_protocol_changed;
        for shrunk_plan in [plan.clone(), create_plan(&[RESET])] {
            let is_masked = shrunk_plan != plan;
            let conclusion = executor.judge_shrunk_plan(&plan, shrunk_plan);
            let Some(&(reason, masked_failure)) = conclusion.list_undecided_failures().first()
            else {
                panic!("expected an undecided failure, not {conclusion:?}");
            };
            assert_eq!(reason, expected);
            let baseline_result = masked_failure.map(|(_, failure)| baseline(&failure.plan));
            assert_eq!(baseline_result, is_masked.then_some(None));
        }
    }
}

#[test]
fn plan_that_fails_on_both_builds_stays_known_after_a_change_of_the_protocol() {
    let mut executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
    executor.has_protocol_changed = true;
    assert_cleared(executor.judge_plan(create_plan(&[EDIT, RESET])));
}

#[test]
fn months_of_heartbeats_do_not_make_an_execution_long() {
    let engine: Engine = |plan| has_action(plan, &SUSPEND).then_some(KNOWN_KIND);
    let mut executor = ScriptedExecutor::new(engine, engine);
    let plan = Plan {
        barrier: VirtualDuration::from_secs(15_000_000).into(),
        ..create_plan(&[EDIT, LONG_SUSPEND])
    };
    assert_cleared(executor.judge_plan(plan));
    assert!(executor.max_event_count < 30_000);
}

#[test]
fn removed_steps_that_the_known_bug_does_not_need_are_tested() {
    const KNOWN_STEP: StepId = StepId(8);
    fn fail_at_known_step(plan: &Plan) -> Option<&'static str> {
        (plan.steps.iter().any(|step| step.id == KNOWN_STEP)).then_some(KNOWN_KIND)
    }
    // It needs three of the six other resets, which the first remainder lacks too.
    let with_both_bugs: Engine = |plan| {
        let reset_count = plan
            .steps
            .iter()
            .filter(|step| step.action == RESET)
            .count();
        fail_at_known_step(plan).or((reset_count >= 3).then_some(OTHER_KIND))
    };
    let plan = create_plan(&[EDIT, RESET, RESET, RESET, RESET, RESET, RESET, RESET]);
    let mut unchanged = ScriptedExecutor::new(fail_at_known_step, fail_at_known_step);
    assert_cleared(unchanged.judge_plan(plan.clone()));
    let conclusion = ScriptedExecutor::new(with_both_bugs, fail_at_known_step).judge_plan(plan);
    assert_eq!(get_masked_regression(conclusion).violation.kind, OTHER_KIND);
}

#[test]
fn search_without_an_answer_is_undecided() {
    fn fail_rarely_from(plan: &Plan, min_micros: u64) -> Option<&'static str> {
        let is_trigger = |step: &Step| {
            step.action == RESET && step.at.0 >= min_micros && step.at.0 % 7 == min_micros % 7
        };
        (plan.seed == Seed(0) && plan.steps.iter().any(is_trigger)).then_some(KNOWN_KIND)
    }
    let judge_with_baseline = |current, baseline| {
        let mut executor = ScriptedExecutor::new(current, baseline);
        executor.has_protocol_changed = true;
        executor.judge_plan(create_plan(&[EDIT, RESET])).finding
    };
    let needs_exact_time: Engine =
        |plan| (*plan == create_plan(&[EDIT, RESET])).then_some(KNOWN_KIND);
    let undecided = Finding::Undecided(UndecidedReason::ExactTiming);
    assert_eq!(judge_with_baseline(needs_exact_time, |_| None), undecided);
    // One variant shifts the reset by less than 40 s.
    let conclusion = judge_with_baseline(
        |plan| fail_rarely_from(plan, 2_000_000),
        |plan| fail_rarely_from(plan, 40_000_000),
    );
    assert_eq!(conclusion, undecided);
}

#[test]
fn plan_that_the_baseline_cannot_execute_is_undecided() {
    let baseline: Engine = |plan| match has_action(plan, &SUSPEND) {
        true => Some(UNSUPPORTED),
        false => fail_after_reset(plan),
    };
    let plan = create_plan(&[EDIT, RESET, SUSPEND]);
    for shrunk_plan in [plan.clone(), create_plan(&[EDIT, RESET])] {
        assert_eq!(
            get_only_finding(
                ScriptedExecutor::new(fail_after_reset, baseline)
                    .judge_shrunk_plan(&plan, shrunk_plan)
            ),
            Finding::Undecided(UndecidedReason::BaselineCannotRun)
        );
    }
}
