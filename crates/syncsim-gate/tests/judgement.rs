//! Judgements of engines whose outcome is a simple function of the plan.

use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::id::{ClientId, NodeId, NotebookId, Seed, StepId, TraceHash};
use syncsim_core::plan::action::{ResetConnections, Suspend};
use syncsim_core::plan::{
    Action, ClientPlan, EditIntent, PLAN_VERSION, Plan, SettlementPlan, Step,
};
use syncsim_core::result::{
    ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_core::stage::Stage;
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_gate::{
    BuildRole, Conclusion, FailingSeed, GateError, KnownFailure, PlanExecutor, PresumptionRule,
    judge_seed,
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
const SUSPEND: Action = Action::Suspend(Suspend {
    client: CLIENT,
    duration: VirtualDuration::from_secs(1),
});
const KNOWN_KIND: &str = "known";
const OTHER_KIND: &str = "other";
/// The result of an engine that cannot execute a plan.
const UNSUPPORTED: &str = "unsupported";

/// Returns the failure kind of a plan, or `None` if it passes.
type Engine = fn(&Plan) -> Option<&'static str>;

/// A plan without a suspension has one event for each second.
struct ScriptedExecutor {
    current: Engine,
    baseline: Engine,
    max_event_count: u64,
    /// Whether every plan has another trace on the baseline.
    has_protocol_changed: bool,
}

impl PlanExecutor for ScriptedExecutor {
    fn get_contract(&self) -> Contract {
        Contract::default()
    }

    fn has_baseline(&self) -> bool {
        true
    }

    fn set_last_stage(&mut self, _: Option<Stage>) {}

    fn execute_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        _: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        let engine = match build {
            BuildRole::Current => self.current,
            BuildRole::Baseline => self.baseline,
        };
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
            Some(UNSUPPORTED) => return Ok(None),
            Some(kind) => Outcome::Fail(Violation::new(Oracle::Model, kind, "")),
            None => Outcome::Pass,
        };
        Ok(Some(ExecutionResult {
            outcome,
            trace_hash: TraceHash(
                (self.has_protocol_changed && build == BuildRole::Baseline).into(),
            ),
            client_count: 1,
            edit_count: 1,
            event_count,
            coverage: Default::default(),
        }))
    }

    fn list_crashes(&mut self, _: &Plan) -> Result<Vec<(NodeId, VirtualTime)>, GateError> {
        Ok(Vec::new())
    }
}

impl ScriptedExecutor {
    fn new(current: Engine, baseline: Engine) -> Self {
        Self {
            current,
            baseline,
            max_event_count: 0,
            has_protocol_changed: false,
        }
    }

    /// `plan` is its own shrunk plan.
    fn judge_plan(&mut self, plan: Plan) -> Conclusion {
        self.judge_shrunk_plan(&plan, plan.clone())
    }

    /// The only known failure is an edit and a reset that fail with `KNOWN_KIND`.
    fn judge_shrunk_plan(&mut self, seed_plan: &Plan, plan: Plan) -> Conclusion {
        let failure = create_failure(create_plan(&[EDIT, RESET]), KNOWN_KIND);
        let known_failure = KnownFailure {
            signatures: [failure.get_signature()].into(),
            failure,
        };
        let kind = (self.current)(&plan).unwrap();
        let failure = create_failure(plan, kind);
        let seed = FailingSeed {
            plan: seed_plan,
            violation: &failure.violation,
            shrunk_failure: Some(&failure),
            is_thorough: true,
        };
        judge_seed(self, &seed, &[known_failure]).unwrap()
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

fn create_failure(plan: Plan, kind: &str) -> ShrunkFailure {
    ShrunkFailure {
        status: ShrinkStatus::Complete,
        plan,
        violation: *Violation::new(Oracle::Model, kind, ""),
        trace_hash: TraceHash::default(),
        execution_count: 0,
        event_count: 0,
    }
}

fn assert_presumed(conclusion: &Conclusion, expected_rule: PresumptionRule, expected_kind: &str) {
    let Conclusion::Cleared(Some(presumption)) = conclusion else {
        panic!("expected a cleared seed with a presumption, not {conclusion:?}");
    };
    assert_eq!(
        (presumption.rule, &*presumption.kind),
        (expected_rule, expected_kind)
    );
}

fn fail_after_reset(plan: &Plan) -> Option<&'static str> {
    has_action(plan, &RESET).then_some(KNOWN_KIND)
}

#[test]
fn new_bug_that_shares_the_known_trigger_is_a_regression() {
    let plan = create_plan(&[EDIT, RESET]);
    let mut unchanged = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
    assert_eq!(
        unchanged.judge_plan(plan.clone()),
        Conclusion::Cleared(None)
    );

    // The known bug wins the race with the latencies of seed 0.
    let with_both_bugs: Engine = |plan| match plan.seed {
        Seed(0) => fail_after_reset(plan),
        _ => has_action(plan, &RESET).then_some(OTHER_KIND),
    };
    let conclusion = ScriptedExecutor::new(with_both_bugs, fail_after_reset).judge_plan(plan);
    let Conclusion::Regression(Some(failure)) = conclusion else {
        panic!("expected a masked regression, not {conclusion:?}");
    };
    assert_eq!(failure.violation.kind, OTHER_KIND);
}

#[test]
fn other_symptom_is_known_only_if_it_is_old_and_contains_a_known_failure() {
    let with_other_symptom: Engine = |plan| match has_action(plan, &SUSPEND) {
        true => has_action(plan, &RESET).then_some(OTHER_KIND),
        false => fail_after_reset(plan),
    };
    let plan = create_plan(&[EDIT, RESET, SUSPEND, SUSPEND]);
    let conclusion =
        ScriptedExecutor::new(with_other_symptom, with_other_symptom).judge_plan(plan.clone());
    assert_presumed(&conclusion, PresumptionRule::RelatedPlan, OTHER_KIND);
    assert_eq!(
        ScriptedExecutor::new(with_other_symptom, fail_after_reset).judge_plan(plan),
        Conclusion::Regression(None)
    );

    let with_other_bug: Engine =
        |plan| fail_after_reset(plan).or(has_action(plan, &SUSPEND).then_some(OTHER_KIND));
    let plan = create_plan(&[EDIT, SUSPEND]);
    assert_eq!(
        ScriptedExecutor::new(with_other_bug, with_other_bug).judge_plan(plan),
        Conclusion::New(None)
    );
}

#[test]
fn old_symptom_is_known_if_a_further_observation_has_a_known_one() {
    let engines: [Engine; 2] = [
        |plan| {
            fail_after_reset(plan).map(|kind| {
                if plan.clients.len() > 1 {
                    kind
                } else {
                    OTHER_KIND
                }
            })
        },
        |plan| {
            fail_after_reset(plan).map(|kind| {
                if plan.steps.len() > 2 {
                    kind
                } else {
                    OTHER_KIND
                }
            })
        },
    ];
    for engine in engines {
        let conclusion =
            ScriptedExecutor::new(engine, engine).judge_plan(create_plan(&[EDIT, RESET]));
        assert_presumed(&conclusion, PresumptionRule::RelatedPlan, OTHER_KIND);
    }
}

#[test]
fn months_of_heartbeats_do_not_make_an_execution_long() {
    let engine: Engine = |plan| has_action(plan, &SUSPEND).then_some(KNOWN_KIND);
    let mut executor = ScriptedExecutor::new(engine, engine);
    let plan = Plan {
        barrier: VirtualDuration::from_secs(15_000_000).into(),
        ..create_plan(&[EDIT, SUSPEND])
    };
    assert_eq!(executor.judge_plan(plan), Conclusion::Cleared(None));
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
    assert_eq!(
        unchanged.judge_plan(plan.clone()),
        Conclusion::Cleared(None)
    );
    let conclusion = ScriptedExecutor::new(with_both_bugs, fail_at_known_step).judge_plan(plan);
    assert!(
        matches!(conclusion, Conclusion::Regression(Some(_))),
        "{conclusion:?}"
    );
}

#[test]
fn plan_with_exact_timing_is_a_regression_unless_the_baseline_fails_with_another_timing() {
    fn fail_rarely_from(plan: &Plan, min_micros: u64) -> Option<&'static str> {
        let is_trigger = |step: &Step| {
            step.action == RESET && step.at.0 >= min_micros && step.at.0 % 7 == min_micros % 7
        };
        (plan.seed == Seed(0) && plan.steps.iter().any(is_trigger)).then_some(KNOWN_KIND)
    }
    let judge_with_baseline = |current, baseline| {
        let mut executor = ScriptedExecutor::new(current, baseline);
        executor.has_protocol_changed = true;
        executor.judge_plan(create_plan(&[EDIT, RESET]))
    };
    let needs_exact_time: Engine =
        |plan| (*plan == create_plan(&[EDIT, RESET])).then_some(KNOWN_KIND);
    assert_eq!(
        judge_with_baseline(needs_exact_time, |_| None),
        Conclusion::Regression(None)
    );
    // One variant shifts the reset by less than 40 s.
    let conclusion = judge_with_baseline(
        |plan| fail_rarely_from(plan, 2_000_000),
        |plan| fail_rarely_from(plan, 40_000_000),
    );
    assert_presumed(&conclusion, PresumptionRule::ExactTiming, KNOWN_KIND);
}

#[test]
fn remainder_that_the_baseline_cannot_execute_is_compared_after_shrinking() {
    // The new bug has the known kind, and needs only an edit.
    let current: Engine = |plan| has_action(plan, &EDIT).then_some(KNOWN_KIND);
    let baseline: Engine = |plan| match has_action(plan, &SUSPEND) {
        true => Some(UNSUPPORTED),
        false => fail_after_reset(plan),
    };
    let conclusion = ScriptedExecutor::new(current, baseline).judge_shrunk_plan(
        &create_plan(&[EDIT, RESET, SUSPEND]),
        create_plan(&[EDIT, RESET]),
    );
    assert!(
        matches!(conclusion, Conclusion::Regression(Some(_))),
        "{conclusion:?}"
    );
}
