//! The correct engine passes, and each bug fails its oracle.

use syncsim::testing::TestRunner;
use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::plan::Plan;
use syncsim_core::result::{Coverage, ExecutionResult, Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, Leak, ReferenceEngine};

const MAX_SEED_COUNT: u64 = 3_000;

fn create_engine(key: &str, value: impl ToString) -> ReferenceEngine {
    let options = EngineOptions::from([(key.into(), value.to_string())]);
    ReferenceEngine::configure(&options).unwrap()
}

/// Returns the plans of the `quick` preset, from seed 0 on.
fn generate_plans(seed_count: u64) -> impl Iterator<Item = Plan> {
    generate_engine_plans(&ReferenceEngine::default(), seed_count)
}

fn generate_engine_plans(
    engine: &ReferenceEngine,
    seed_count: u64,
) -> impl Iterator<Item = Plan> + use<> {
    let scenario = Scenario::get_preset("quick").unwrap();
    let contract = engine.get_contract();
    (0..seed_count).map(move |seed| generate_plan(&scenario, &contract, Seed(seed)).unwrap())
}

fn execute(engine: &ReferenceEngine, plan: &Plan) -> ExecutionResult {
    execute_plan(engine, plan, Box::new(NullObserver))
}

fn get_failed_oracle(engine: &ReferenceEngine, plan: &Plan) -> Option<Oracle> {
    match execute(engine, plan).outcome {
        Outcome::Pass => None,
        Outcome::Fail(violation) => Some(violation.oracle),
        Outcome::HarnessError(error) => panic!("seed {}: {error:?}", plan.seed),
    }
}

fn get_expected_oracle(bug: Bug) -> Oracle {
    match bug {
        Bug::BackendAckBeforeWrite
        | Bug::LargeSnapshotFailsInsert
        | Bug::RestoreNotReuploaded
        | Bug::RetryAfterClose => Oracle::EngineError,
        Bug::PortalPageSkipsBackoff | Bug::RefusedEditOvertaken | Bug::RetryLoop => {
            Oracle::Settlement
        }
        Bug::StaleResponseHidesNote => Oracle::View,
        Bug::ErrorResponseDropsBatch | Bug::GrantSkipsBackfill => Oracle::Convergence,
        Bug::ArrivalOrderTiebreak
        | Bug::CatchUpOmitsRemoval
        | Bug::CloneIgnoresSource
        | Bug::DownloadRestartsForever
        | Bug::LargeOutboxNeverUploads
        | Bug::WiderQuerySkipsBackfill
        | Bug::CursorPassesOpenCommit
        | Bug::UpgradeSkipsBackfill
        | Bug::PendingUpdateStuck
        | Bug::ReadOnlyDropsDownloads
        | Bug::RecreatedItemStaysDeleted
        | Bug::SkippedBatchItem
        | Bug::StaleConnectionState
        | Bug::TabsShareSequence
        | Bug::TimestampCursor => Oracle::Convergence,
        Bug::AckBeforeSync
        | Bug::CompactionDeletesSnapshot
        | Bug::EvictionDropsPendingEdit
        | Bug::LateSnapshotDropsEdit
        | Bug::LongInsertionDropped
        | Bug::ReadErrorOverwrites
        | Bug::RepeatedCreationDeletesNote
        | Bug::WriteErrorAcknowledged
        | Bug::Utf16Index => Oracle::Durability,
        Bug::DuplicateApplied | Bug::EchoResurrectsNote | Bug::MoveCycle => Oracle::Model,
        Bug::BatchAcknowledgedOnce | Bug::StatusStaysSyncing | Bug::SyncedBeforeConfirmation => {
            Oracle::Acknowledgement
        }
        Bug::SnapshotOmitsGap => Oracle::Recovery,
    }
}

#[test]
fn correct_engine_passes_and_reaches_all_that_it_declares() {
    let engine = ReferenceEngine::default();
    let mut coverage = Coverage::default();
    for plan in generate_plans(300) {
        let result = execute(&engine, &plan);
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
        coverage.merge(&result.coverage);
    }
    let contract = engine.get_contract();
    for name in contract.sometimes_assertions {
        assert!(
            coverage.sometimes_counts[&name] > 0,
            "never reached: {name}"
        );
    }
    for name in contract.fault_points {
        assert!(
            coverage
                .fault_counts
                .contains_key(&format!("fault_point:{name}")),
            "never fired: {name}"
        );
    }
}

#[test]
fn correct_engine_passes_with_clones() {
    let engine = create_engine("clones", true);
    let mut coverage = Coverage::default();
    for plan in generate_engine_plans(&engine, 1_500) {
        let result = execute(&engine, &plan);
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
        coverage.merge(&result.coverage);
    }
    assert!(coverage.fault_counts["device_clone"] > 200);
}

#[test]
fn correct_engine_passes_with_subscriptions() {
    let engine = create_engine("subscriptions", true);
    let mut coverage = Coverage::default();
    for plan in generate_engine_plans(&engine, 1_000) {
        let result = execute(&engine, &plan);
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
        coverage.merge(&result.coverage);
    }
    assert!(coverage.fault_counts["subscription"] > 1_000);
    assert!(coverage.excused_read_counts["subscription"] > 0);
}

#[test]
fn correct_engine_passes_with_bandwidth_limits() {
    let engine = create_engine("bandwidth", true);
    let mut coverage = Coverage::default();
    for plan in generate_engine_plans(&engine, 1_000) {
        let result = execute(&engine, &plan);
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
        coverage.merge(&result.coverage);
    }
    assert!(coverage.fault_counts["bandwidth_limit"] > 1_000);
}

#[test]
fn each_common_bug_fails_its_oracle() {
    for &bug in Bug::ALL.iter().filter(|bug| !bug.is_rare()) {
        let engine = create_engine("bug", bug);
        let expected = get_expected_oracle(bug);
        let plan = generate_engine_plans(&engine, MAX_SEED_COUNT)
            .find(|plan| get_failed_oracle(&engine, plan) == Some(expected))
            .unwrap_or_else(|| panic!("{bug} never failed {expected}"));
        let correct_engine = ReferenceEngine::configure(&bug.create_fixed_options()).unwrap();
        assert_eq!(get_failed_oracle(&correct_engine, &plan), None, "{bug}");
    }
}

#[test]
fn surviving_retry_timer_does_not_repair_a_stale_request() {
    let engine = create_engine("bug", "retry_after_close,stale_connection_state");
    let mut oracles = generate_plans(MAX_SEED_COUNT).map(|plan| get_failed_oracle(&engine, &plan));
    assert!(oracles.any(|oracle| oracle == Some(Oracle::Convergence)));
}

#[test]
fn some_bugs_fail_no_other_oracle() {
    let bugs = [
        Bug::RetryAfterClose,
        Bug::RetryLoop,
        Bug::ArrivalOrderTiebreak,
        Bug::LongInsertionDropped,
        Bug::MoveCycle,
        Bug::BatchAcknowledgedOnce,
    ];
    for bug in bugs {
        let engine = create_engine("bug", bug);
        for plan in generate_plans(40) {
            let oracle = get_failed_oracle(&engine, &plan);
            // A read lacks the dropped text even if a later edit deletes its note.
            let is_seen_early = bug == Bug::LongInsertionDropped
                && matches!(execute(&engine, &plan).outcome, Outcome::Fail(violation)
                    if violation.oracle == Oracle::View && violation.kind == "own_edit_missing");
            assert!(
                is_seen_early || oracle.is_none_or(|oracle| oracle == get_expected_oracle(bug)),
                "{bug}: {oracle:?}"
            );
        }
    }
}

/// Nothing is contained here. A plan that depends on timing makes the verdict depend on the leak.
#[test]
fn each_leak_changes_an_outcome() {
    // An address repeats within one process, and the rare leak fires once in 20,000 executions.
    let leaks = Leak::ALL
        .iter()
        .filter(|leak| ![Leak::Address, Leak::RareUncontained].contains(leak));
    for leak in leaks {
        let options = [
            ("bug".into(), Bug::SkippedBatchItem.to_string()),
            ("leak".into(), leak.to_string()),
        ];
        let engine = ReferenceEngine::configure(&options.into()).unwrap();
        let has_differed = generate_plans(MAX_SEED_COUNT)
            .any(|plan| get_failed_oracle(&engine, &plan) != get_failed_oracle(&engine, &plan));
        assert!(has_differed, "{leak} never changed an outcome");
    }
}

#[test]
fn plans_of_former_false_alarms_pass() {
    TestRunner::start(env!("CARGO_BIN_EXE_syncsim-reference"), &[])
        .assert_saved_failures_pass("regressions");
}

/// The plan crashes the backend after a count of effects, which the heartbeat shifts.
#[test]
fn saved_failure_still_fails_after_a_change_of_the_protocol() {
    let runner_path = env!("CARGO_BIN_EXE_syncsim-reference");
    let path = "tests/fixtures/counted-backend-crash.json";
    let mut runner = TestRunner::start(runner_path, &[("protocol_change", "initial_heartbeat")]);
    runner.assert_saved_failures_fail(path);
    runner
        .ignore_saved_options()
        .assert_saved_failures_pass(path);
}

#[test]
fn duplicate_of_an_unsynced_push_starts_no_busy_loop() {
    let text = "edit_count = 20\nstorage.sync_latency = \"1500ms\"\n\
        [network]\nlatency = \"200us\"\nduplicate_probability = 0.1";
    let scenario = Scenario::parse(text).unwrap();
    let engine = ReferenceEngine::default();
    for seed in (0..20).map(Seed) {
        let plan = generate_plan(&scenario, &engine.get_contract(), seed).unwrap();
        assert_eq!(execute(&engine, &plan).outcome, Outcome::Pass, "{seed}");
    }
}
