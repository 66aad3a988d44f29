//! The shrinker's guarantees, on executors that judge a plan by a predicate.

mod client_kinds;
mod cost;
mod costly_passes;
mod prediction;
mod resumption;
mod subsearches;

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use syncsim_core::contract::{Contract, FaultKind};
use syncsim_core::id::{ClientId, EditId, MessageKey, NodeId, Seed, StepId, TraceHash};
use syncsim_core::plan::{
    Action, MessageFault, MessageFaultPlan, MessageSelector, Plan, Step, UnsyncedWrites, action,
};
use syncsim_core::result::{Coverage, ExecutionResult, Oracle, Outcome, Violation};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::FiredFault;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, shrink_plan};

type Judgment = Result<Option<ExecutionResult>, &'static str>;

struct PredicateExecutor<F>(Contract, F);

impl<F: FnMut(&Plan) -> Judgment> CandidateExecutor for PredicateExecutor<F> {
    type Error = &'static str;

    fn get_contract(&self) -> Contract {
        self.0.clone()
    }

    fn execute_candidate(&mut self, plan: &Plan, _: Option<&mut Recording>) -> Judgment {
        plan.validate().unwrap();
        (self.1)(plan)
    }
}

fn create_plan(seed: u64) -> Plan {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/small.toml")).unwrap();
    generate_plan(&scenario, &Contract::default(), Seed(seed)).unwrap()
}

fn create_result(violation: Option<(Oracle, &str)>) -> ExecutionResult {
    ExecutionResult {
        outcome: violation.map_or(Outcome::Pass, |(oracle, kind)| {
            Outcome::Fail(Violation::new(oracle, kind, "message"))
        }),
        trace_hash: TraceHash(1),
        client_count: 1,
        edit_count: 1,
        event_count: 100,
        coverage: Coverage::default(),
    }
}

fn fail_if(condition: bool) -> Judgment {
    Ok(Some(create_result(
        condition.then_some((Oracle::Model, "kind")),
    )))
}

fn run_shrinker(
    plan: &Plan,
    judge_plan: impl FnMut(&Plan) -> Judgment,
) -> Result<ShrinkOutcome, &'static str> {
    shrink_plan(
        &mut PredicateExecutor(Contract::default(), judge_plan),
        plan,
        ShrinkOptions::default(),
    )
}

fn expect_shrunk(outcome: Result<ShrinkOutcome, &str>) -> ShrunkFailure {
    match outcome {
        Ok(ShrinkOutcome::Shrunk(shrunk)) => *shrunk,
        outcome => panic!("expected a shrunk failure, got {outcome:?}"),
    }
}

fn has_steps(plan: &Plan, ids: &[u32]) -> bool {
    // `find_step` would also accept a bulk step in place of these.
    ids.iter()
        .all(|&id| plan.steps.iter().any(|step| step.id == StepId(id)))
}

fn has_step_kind(plan: &Plan, kind: &str) -> bool {
    plan.steps
        .iter()
        .any(|step| step.action.get_kind_name() == kind)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(32) })]

    #[test]
    fn result_is_minimal_and_repeatable_and_keeps_its_limits(
        seed: u64,
        ids in proptest::sample::subsequence(Vec::from_iter(1..=60), 1..=8),
    ) {
        let plan = create_plan(seed);
        let shrunk = expect_shrunk(run_shrinker(&plan, |plan| fail_if(has_steps(plan, &ids))));
        let remaining: BTreeSet<_> = shrunk.plan.steps.iter().map(|step| step.id.0).collect();
        prop_assert_eq!(Vec::from_iter(remaining), ids.clone());
        prop_assert_eq!((shrunk.status, shrunk.plan.clients.len()), (ShrinkStatus::Complete, 1));
        prop_assert_eq!((shrunk.plan.settlement, shrunk.plan.event_limit), (plan.settlement, plan.event_limit));
        prop_assert_eq!(expect_shrunk(run_shrinker(&plan, |plan| fail_if(has_steps(plan, &ids)))), shrunk);
    }
}

#[test]
fn another_oracle_or_kind_is_not_accepted() {
    for other in [(Oracle::Durability, "kind"), (Oracle::Model, "other kind")] {
        let shrunk = expect_shrunk(run_shrinker(&create_plan(1), |plan| {
            let violation = if has_steps(plan, &[10, 20, 30]) {
                (Oracle::Model, "kind")
            } else {
                other
            };
            Ok(Some(create_result(Some(violation))))
        }));
        assert_eq!(shrunk.plan.steps.len(), 3);
        assert_eq!(
            (shrunk.violation.oracle, shrunk.violation.kind.as_str()),
            (Oracle::Model, "kind")
        );
    }
}

#[test]
fn witness_edit_is_kept() {
    let original = create_plan(1);
    let mut is_witness_missing = false;
    run_shrinker(&original, |plan| {
        // Renumbering is the last pass, and it sees a plan of one step.
        is_witness_missing |= !has_steps(plan, &[40]) && plan.steps.len() > 1;
        let mut result = create_result(Some((Oracle::Model, "kind")));
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.witness.edit = Some(EditId(40));
        }
        Ok(Some(result))
    })
    .unwrap();
    assert!(!is_witness_missing);
}

#[test]
fn one_edit_remains_even_if_the_failure_needs_none() {
    let shrunk = expect_shrunk(run_shrinker(&create_plan(1), |_| fail_if(true)));
    assert!(shrunk.plan.steps.len() == 1 && has_step_kind(&shrunk.plan, "edit"));
}

#[test]
fn fault_is_weakened_only_within_the_contract() {
    for allows_resets in [true, false] {
        let mut contract = Contract::default();
        contract
            .survived_faults
            .retain(|&kind| allows_resets || kind != FaultKind::ConnectionReset);
        let judge_plan = |plan: &Plan| {
            fail_if(has_step_kind(plan, "offline") || has_step_kind(plan, "connection_reset"))
        };
        let mut executor = PredicateExecutor(contract, judge_plan);
        let shrunk = expect_shrunk(shrink_plan(
            &mut executor,
            &create_plan(1),
            ShrinkOptions::default(),
        ));
        assert_eq!(
            has_step_kind(&shrunk.plan, "connection_reset"),
            allows_resets
        );
    }
}

#[test]
fn exhausted_budget_gives_a_partial_plan_that_still_fails() {
    let original = create_plan(1);
    let mut execution_count = 0;
    let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
        execution_count += 1;
        // Every candidate but the original hangs.
        if plan.steps == original.steps && plan.barrier == original.barrier {
            fail_if(true)
        } else {
            Ok(None)
        }
    }));
    assert_eq!(
        (shrunk.status, &shrunk.plan.steps),
        (ShrinkStatus::Partial, &original.steps)
    );
    assert!(execution_count < 12, "{execution_count}");
}

#[test]
fn candidates_have_a_bounded_event_limit() {
    let original = create_plan(1);
    let mut event_limits = Vec::new();
    expect_shrunk(run_shrinker(&original, |plan| {
        event_limits.push(plan.event_limit);
        fail_if(has_steps(plan, &[5]))
    }));
    let [_, candidates @ .., _, _] = &event_limits[..] else {
        panic!("{event_limits:?}")
    };
    assert!(candidates.len() > 5 && candidates.iter().all(|&limit| limit < 30_000));
}

#[test]
fn passing_original_and_changing_hash_are_nondeterminism() {
    let outcome = run_shrinker(&create_plan(1), |_| fail_if(false));
    assert!(
        matches!(outcome, Ok(ShrinkOutcome::Nondeterministic { message }) if message.contains("passed"))
    );
    let mut execution_count = 0;
    let outcome = run_shrinker(&create_plan(1), |_| {
        execution_count += 1;
        let result = create_result(Some((Oracle::Model, "kind")));
        Ok(Some(ExecutionResult {
            trace_hash: TraceHash(execution_count),
            ..result
        }))
    });
    assert!(
        matches!(outcome, Ok(ShrinkOutcome::Nondeterministic { .. })),
        "{outcome:?}"
    );
}

#[test]
fn executor_error_ends_the_search() {
    let mut execution_count = 0;
    let outcome = run_shrinker(&create_plan(1), |_| {
        execution_count += 1;
        if execution_count < 4 {
            fail_if(true)
        } else {
            Err("runner lost")
        }
    });
    assert_eq!((outcome, execution_count), (Err("runner lost"), 4));
}

#[test]
fn timeout_of_the_shrunk_plan_is_an_error_and_not_nondeterminism() {
    /// Only the first execution ends before its timeout.
    struct StarvedExecutor(std::option::IntoIter<Judgment>);
    impl CandidateExecutor for StarvedExecutor {
        type Error = &'static str;

        fn get_contract(&self) -> Contract {
            Contract::default()
        }

        fn execute_candidate(&mut self, _: &Plan, _: Option<&mut Recording>) -> Judgment {
            self.0.next().unwrap_or(Ok(None))
        }

        fn execute_failing_plan(&mut self, _: &Plan) -> Judgment {
            self.0.next().unwrap_or(Err("timeout"))
        }
    }
    let mut executor = StarvedExecutor(Some(fail_if(true)).into_iter());
    let outcome = shrink_plan(&mut executor, &create_plan(1), ShrinkOptions::default());
    assert_eq!(outcome, Err("timeout"));
}

#[test]
fn small_plan_survives_explicit_faults_that_cannot_be_removed() {
    /// Fails while a random condition remains, or else with all of 1,000 explicit faults.
    #[derive(Default)]
    struct ExplicitFaultExecutor {
        /// That of a plan with explicit faults.
        event_count: u64,
        stops_at_explicit_faults: bool,
        has_seen_explicit_faults: bool,
    }
    impl CandidateExecutor for ExplicitFaultExecutor {
        type Error = &'static str;

        fn get_contract(&self) -> Contract {
            Contract::default()
        }

        fn execute_candidate(
            &mut self,
            plan: &Plan,
            recording: Option<&mut Recording>,
        ) -> Judgment {
            let create_fault = |key| FiredFault {
                time: VirtualTime(0),
                from: NodeId::Backend,
                to: plan.clients[0].id.into(),
                key: MessageKey(key),
                skip_count: 0,
                fault: MessageFault::Drop,
                is_latency: false,
            };
            if let Some(Recording::FiredFaults(fired_faults)) = recording {
                fired_faults.extend((0..1_000).map(create_fault));
            }
            let drop_count = plan
                .steps
                .iter()
                .filter(|step| step.action.get_kind_name() == "message_drop")
                .count();
            let mut result =
                fail_if(has_step_kind(plan, "random_reordering") || drop_count == 1_000)?;
            if let Some(result) = result.as_mut().filter(|_| drop_count == 1_000) {
                self.has_seen_explicit_faults = true;
                result.event_count = self.event_count;
            }
            Ok(result)
        }

        fn should_stop(&mut self) -> bool {
            self.stops_at_explicit_faults && self.has_seen_explicit_faults
        }
    }
    // The search ends by itself, by its budget, and by its caller.
    for (event_count, stops_at_explicit_faults, expected_status) in [
        (100, false, ShrinkStatus::Complete),
        (1 << 30, false, ShrinkStatus::Partial),
        (100, true, ShrinkStatus::Partial),
    ] {
        let mut executor = ExplicitFaultExecutor {
            event_count,
            stops_at_explicit_faults,
            ..Default::default()
        };
        let shrunk = expect_shrunk(shrink_plan(
            &mut executor,
            &create_plan(1),
            ShrinkOptions::default(),
        ));
        assert!(executor.has_seen_explicit_faults);
        assert_eq!(
            (shrunk.status, shrunk.plan.steps.len()),
            (expected_status, 2)
        );
        assert!(shrunk.execution_count < 200, "{}", shrunk.execution_count);
    }
}

fn count_edits(plan: &Plan) -> usize {
    let edits = plan.steps.iter().filter_map(|step| step.action.get_edit());
    edits.count()
}

/// Returns a plan of `edit_count` generated edits, which `faults` precede at 1 s.
fn create_plan_with_faults(edit_count: usize, faults: impl IntoIterator<Item = Action>) -> Plan {
    let mut plan = create_plan(1);
    let at = VirtualDuration::from_secs(1).into();
    plan.steps
        .retain(|step| step.action.get_edit().is_some() && step.at > at);
    plan.steps.truncate(edit_count);
    let faults = (100_000..).zip(faults).map(|(id, action)| Step {
        id: StepId(id),
        at,
        action,
        process: None,
    });
    plan.steps.splice(0..0, faults);
    assert_eq!(count_edits(&plan), edit_count);
    plan
}

#[test]
fn sampling_finds_a_failure_that_neither_removal_nor_amplification_keeps() {
    let contract = Contract {
        fault_points: ["short_page".to_owned()].into(),
        ..Contract::default()
    };
    let shrink = || {
        let judge_plan =
            |plan: &Plan| fail_if((count_edits(plan) == 50) != has_step_kind(plan, "fault_point"));
        let mut executor = PredicateExecutor(contract.clone(), judge_plan);
        let plan = create_plan_with_faults(50, []);
        expect_shrunk(shrink_plan(&mut executor, &plan, ShrinkOptions::default()))
    };
    let shrunk = shrink();
    assert_eq!(
        (shrunk.status, shrunk.plan.steps.len()),
        (ShrinkStatus::Complete, 2)
    );
    assert_eq!(shrink(), shrunk);
}

#[test]
fn sampling_adds_no_fault_that_the_plan_or_the_contract_lacks() {
    let contract = Contract {
        survived_faults: [FaultKind::ConnectionReset].into(),
        ..Contract::default()
    };
    let plan = create_plan_with_faults(
        50,
        [Action::ResetConnections(action::ResetConnections {
            client: ClientId(0),
        })],
    );
    let mut step_kinds = BTreeSet::new();
    let judge_plan = |candidate: &Plan| {
        // Rejected samples must not use up step IDs.
        assert!(candidate.steps.iter().all(|step| step.id.0 < 100_200));
        step_kinds.extend(
            candidate
                .steps
                .iter()
                .map(|step| step.action.get_kind_name()),
        );
        fail_if(count_edits(candidate) == 50 && has_step_kind(candidate, "connection_reset"))
    };
    let mut executor = PredicateExecutor(contract, judge_plan);
    expect_shrunk(shrink_plan(&mut executor, &plan, ShrinkOptions::default()));
    assert_eq!(
        Vec::from_iter(step_kinds),
        ["bulk_edit", "connection_reset", "edit", "sync_latency"]
    );
}

#[test]
fn edits_that_only_use_up_a_message_count_are_removed() {
    let fault = Action::MessageFault(MessageFaultPlan {
        from: NodeId::Backend,
        to: ClientId(0).into(),
        message: MessageSelector::Next { skip_count: 19 },
        fault: MessageFault::Drop,
    });
    let shrunk = expect_shrunk(run_shrinker(
        &create_plan_with_faults(20, [fault]),
        |plan| {
            let skip_count = count_edits(plan) as u32 - 1;
            fail_if(plan.steps.iter().any(|step| {
            matches!(&step.action, Action::MessageFault(fault) if fault.message == MessageSelector::Next { skip_count })
        }))
        },
    ));
    assert_eq!(shrunk.plan.steps.len(), 2);
}

#[test]
fn faults_that_only_keep_an_edit_off_the_network_do_not_split_a_group() {
    let crash = Action::Crash(action::Crash {
        node: ClientId(0).into(),
        trigger: None,
        unsynced_writes: UnsyncedWrites::Lose,
        downtime: VirtualDuration::ZERO,
    });
    let reset = Action::ResetConnections(action::ResetConnections {
        client: ClientId(0),
    });
    let shrunk = expect_shrunk(run_shrinker(
        &create_plan_with_faults(1, [reset, crash]),
        |plan| {
            let is_at_startup = |step: &Step| step.action.get_edit().is_some() && step.at.0 == 0;
            let is_unsent =
                has_step_kind(plan, "connection_reset") || plan.steps.iter().any(is_at_startup);
            fail_if(is_unsent && has_step_kind(plan, "client_crash"))
        },
    ));
    assert_eq!(
        Vec::from_iter(shrunk.get_group_key().step_kinds),
        ["client_crash", "create_note"]
    );
}
