//! Defects that only the right crashes, pairs of faults, absences or settlement reveal.

mod outbox;
pub mod outbox_engine;
mod set_engine;

use syncsim::{Engine, Seed};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::stage::Stage;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;

use self::set_engine::SetEngine;
use crate::harness::{
    QUICK, RELEASE, Seeds, WITHOUT_FAULTS, assert_defect_is_reported, assert_seeds_pass,
    execute_seeds,
};

/// Many writes for each crash, so that only a trigger on a rare effect reaches a compaction.
const BACKEND_CRASHES: Seeds = Seeds {
    scenario: "client_count = 2\nedit_count = 200\n[crashes]\nbackend_crash_count = 8\ntorn_write_probability = 0.2",
    seed_count: 200,
};

fn generate_plans(engine: SetEngine, seeds: Seeds) -> impl Iterator<Item = Plan> {
    let scenario = seeds.load_scenario();
    (0..seeds.seed_count)
        .map(move |seed| generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap())
}

fn execute_in_process(engine: SetEngine, plan: &Plan) -> ExecutionResult {
    execute_plan(&engine, plan, Box::new(NullObserver))
}

fn is_failing(engine: SetEngine, plan: &Plan) -> bool {
    matches!(execute_in_process(engine, plan).outcome, Outcome::Fail(_))
}

/// Returns the first `quick` plan that fails, and checks that the correct engine passes it.
fn find_failing_plan(engine: SetEngine) -> Plan {
    let list_failing_plans =
        || generate_plans(engine, QUICK).filter(|plan| is_failing(engine, plan));
    if std::env::var_os("PRINT_FAILURE_RATES").is_some() {
        println!("{engine:?}: {} failures", list_failing_plans().count());
    }
    let plan = list_failing_plans().next().expect("no seed fails");
    assert_eq!(
        execute_in_process(SetEngine::Correct, &plan).outcome,
        Outcome::Pass
    );
    plan
}

#[test]
fn backend_that_does_not_sync_what_it_recovered_fails() {
    let defect = "recovered_log_not_synced";
    assert_defect_is_reported(defect, QUICK, Oracle::Convergence, "different_states");
}

#[test]
fn compaction_that_reuses_a_torn_temporary_file_fails() {
    let violation = execute_seeds("torn_temporary_file_reused", BACKEND_CRASHES)
        .find_map(|(_, result)| match result.outcome {
            Outcome::Fail(violation) => Some(violation),
            _ => None,
        })
        .expect("no seed fails");
    // The restarted backend has lost operations that a client has received.
    assert_eq!(violation.oracle, Oracle::EngineError);
    assert!(
        violation.message.contains("past the end of the log"),
        "{violation:?}"
    );
}

#[test]
fn compaction_that_truncates_its_temporary_file_passes() {
    assert_seeds_pass("temporary_file_truncated", BACKEND_CRASHES);
}

#[test]
fn answer_before_sync_fails_although_the_author_sends_its_edits_again() {
    let engine = SetEngine::AnswerBeforeSync;
    let mut plan = find_failing_plan(engine);
    plan.steps
        .retain(|step| !matches!(step.action, Action::Wipe(_) | Action::Restore(_)));
    assert!(!is_failing(engine, &plan), "one fault is enough");
}

#[test]
fn answer_without_sync_fails_without_faults_although_clients_refill_the_backend() {
    let engine = SetEngine::AnswerWithoutSync;
    for scenario in [
        WITHOUT_FAULTS.scenario,
        "client_count = 9\nedit_count = 30\nduration = \"10m\"",
        "client_count = 40\nedit_count = 30\nduration = \"10m\"",
    ] {
        let seeds = Seeds {
            scenario,
            seed_count: 64,
        };
        let mut failure_count = 0;
        for plan in generate_plans(engine, seeds) {
            let outcome = execute_in_process(SetEngine::Correct, &plan).outcome;
            assert_eq!(outcome, Outcome::Pass);
            if let Outcome::Fail(violation) = execute_in_process(engine, &plan).outcome {
                assert_eq!(violation.kind, "new_client_differs");
                failure_count += 1;
            }
        }
        assert!(failure_count >= 24, "{failure_count} failed: {scenario}");
    }
}

#[test]
fn recovery_without_sync_fails_although_clients_refill_the_backend() {
    let engine = SetEngine::RecoveryWithoutSync;
    let plans = generate_plans(engine, QUICK).filter(|plan| is_failing(engine, plan));
    let failing_plans = Vec::from_iter(plans);
    for plan in &failing_plans {
        assert!(!is_failing(SetEngine::Correct, plan));
    }
    let failure_count = failing_plans.len();
    println!("{failure_count} seeds failed");
    assert!(failure_count >= 150, "only {failure_count} seeds failed");
}

#[test]
fn recovery_without_sync_fails_although_clients_resend_later_than_the_writeback() {
    let engine = SetEngine::RecoveryWithoutSyncAndLateResend;
    let plans = generate_plans(engine, QUICK.limit_seeds(200));
    let failure_count = plans.filter(|plan| is_failing(engine, plan)).count();
    println!("{failure_count} seeds failed");
    assert!(failure_count >= 30, "only {failure_count} seeds failed");
}

#[test]
fn recovery_without_sync_fails_although_clients_send_only_periodically() {
    let engine = SetEngine::RecoveryWithoutSyncAndPeriodicSend;
    let plans = generate_plans(engine, QUICK.limit_seeds(200));
    let failure_count = plans.filter(|plan| is_failing(engine, plan)).count();
    println!("{failure_count} seeds failed");
    assert!(failure_count >= 10, "only {failure_count} seeds failed");
}

#[test]
fn crash_at_each_sync_of_a_commit_is_judged_in_a_plan_without_faults() {
    for (engine, oracle) in [
        (SetEngine::RecoveryWithoutSyncAndTwoSyncs, Oracle::Recovery),
        (SetEngine::IdStoredFirst, Oracle::Convergence),
    ] {
        let seeds = Seeds {
            scenario: "client_count = 2\nedit_count = 5\nswarm = false",
            seed_count: 32,
        };
        let mut failure_count = 0;
        for plan in generate_plans(engine, seeds) {
            if let Outcome::Fail(violation) = execute_in_process(engine, &plan).outcome {
                assert_eq!(violation.oracle, oracle, "{violation:?}");
                assert_eq!(Stage::from_violation(&violation), Stage::Probes);
                assert!(!is_failing(SetEngine::Correct, &plan));
                failure_count += 1;
            }
        }
        assert!(failure_count >= 4, "{engine:?}: {failure_count}");
    }
}

#[test]
fn truncation_of_what_a_wiped_client_needs_fails() {
    find_failing_plan(SetEngine::TruncatingWithWipes);
}

#[test]
fn truncation_after_every_member_has_confirmed_passes_without_wipes() {
    let engine = SetEngine::TruncatingWithoutWipes;
    for plan in generate_plans(engine, QUICK.limit_seeds(200)) {
        let result = execute_in_process(engine, &plan);
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed.0);
        assert!(result.coverage.sometimes_counts["truncated"] > 0);
    }
}

#[test]
fn tombstones_that_are_purged_after_90_days_fail() {
    find_failing_plan(SetEngine::TombstonesPurged);
}

#[test]
fn ignoring_operations_that_are_dated_a_year_ahead_fails() {
    find_failing_plan(SetEngine::FutureOperationsIgnored);
}

#[test]
fn client_without_heartbeat_or_keepalive_fails() {
    assert_defect_is_reported(
        "no_keepalive",
        QUICK,
        Oracle::Convergence,
        "different_states",
    );
}

/// No seed may come near a limit of memory or events. A seed can pass, because a disconnection ends
/// the echoes that are in flight.
fn assert_livelock_fails_cheaply(defect: &str, seeds: Seeds) {
    let mut failure_count = 0;
    for (seed, result) in execute_seeds(defect, seeds) {
        let event_count = result.event_count;
        assert!(event_count < 5_000_000, "seed {seed}: {event_count} events");
        match result.outcome {
            Outcome::Pass => {}
            Outcome::Fail(violation) if violation.kind == "endless_activity" => failure_count += 1,
            outcome => panic!("seed {seed}: {outcome:?}"),
        }
    }
    assert!(failure_count >= 2, "only {failure_count} seeds failed");
}

#[test]
fn echo_through_a_fast_timer_fails_cheaply() {
    assert_livelock_fails_cheaply("fast_echo", RELEASE.limit_seeds(3));
}

#[test]
fn echo_through_a_slow_timer_fails() {
    assert_defect_is_reported("slow_echo", QUICK, Oracle::Settlement, "endless_activity");
}

#[test]
fn endless_writes_within_the_idle_budget_fail() {
    assert_defect_is_reported(
        "echo_within_idle_budget",
        QUICK,
        Oracle::Settlement,
        "endless_activity",
    );
}

#[test]
fn echo_that_multiplies_fails_cheaply() {
    assert_livelock_fails_cheaply("echo_of_every_operation", QUICK.limit_seeds(3));
}
