//! The platform `react-native`, with the published packages of its native modules.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::process::Command;

use syncsim_core::id::{ClientId, Seed, StepId};
use syncsim_core::plan::{Action, Step, UnsyncedWrites, action};
use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle, Outcome};
use syncsim_core::time::VirtualDuration;
use syncsim_core::trace::TraceEvent;
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::ExecutionLimits;

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, find_failure, read_scenario,
    start_executor,
};
use crate::typescript::read_log;

static EXPO_APP: Project = Project::new("hosts/javascript/test/react-native", BuildTarget::Native);
static BARE_APP: Project = Project::new(
    "hosts/javascript/test/react-native/bare",
    BuildTarget::Native,
);
static TINYBASE_EXPO: Project = Project::new("adapters/tinybase-expo", BuildTarget::Native);

const TEMPLATE_SEED_COUNT: u64 = 20;
const FAULT_SEED_COUNT: u64 = 4;

fn execute_probe(project: &Project, probe: &str) -> Outcome {
    let mut executor = project.start_executor(&[("probe", probe)]).unwrap();
    execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome
}

fn assert_probes_complete(project: &Project, probes: &[&str]) {
    for probe in probes {
        let log = read_log(&mut project.start_executor(&[("probe", probe)]).unwrap());
        let is_done = log.iter().any(|line| line == "done");
        assert!(is_done, "{probe}: {:#?}", execute_probe(project, probe));
    }
}

fn trace_log(executor: &mut Executor, source: PlanSource<'_>) -> Vec<String> {
    let mut log = Vec::new();
    let attempt = executor.trace(source, ExecutionLimits::default(), &mut |record| {
        if let TraceEvent::Log { message } = record.event {
            log.push(message.to_string());
        }
        ControlFlow::Continue(())
    });
    attempt.unwrap();
    log
}

#[test]
fn app_has_the_modules_and_globals_of_react_native() {
    assert_probes_complete(&BARE_APP, &["resolution", "globals", "network"]);
    assert_probes_complete(&EXPO_APP, &["expo_globals"]);
}

#[test]
fn global_that_a_phone_lacks_is_an_error_of_the_engine() {
    let Outcome::Fail(violation) = execute_probe(&BARE_APP, "absent_global") else {
        panic!("expected a violation");
    };
    assert_eq!(violation.oracle, Oracle::EngineError);
    assert_contains(&violation.message, "Buffer is not defined");
}

#[test]
fn api_that_is_not_simulated_is_unsupported() {
    for (project, probe, expected) in [
        (&BARE_APP, "node_module", "node:crypto"),
        (&BARE_APP, "user_interface", "react-native.Alert.alert"),
        (&BARE_APP, "native_module", "NativeModules.OPSQLite"),
        (&BARE_APP, "form_data", "FormData"),
        (&BARE_APP, "relative_url", "own `URL`"),
        (&EXPO_APP, "sqlite_fts4", "fts4"),
        (&EXPO_APP, "sqlite_backup", "backupDatabaseSync"),
    ] {
        let Outcome::HarnessError(error) = execute_probe(project, probe) else {
            panic!("{probe}: expected a harness error");
        };
        assert_eq!(error.reason, HarnessErrorReason::Unsupported, "{probe}");
        assert_contains(&error.message, expected);
    }
}

#[test]
fn storage_packages_behave_as_on_android() {
    assert_probes_complete(&EXPO_APP, &["async_storage_2", "async_storage_3"]);
    assert_probes_complete(
        &EXPO_APP,
        &["sqlite_values", "sqlite_files", "sqlite_locks"],
    );
}

#[test]
fn power_loss_undoes_a_write_of_async_storage_but_no_synced_commit() {
    for (probe, unsynced_writes, expected) in [
        ("start_count", UnsyncedWrites::Keep, "count 1"),
        ("start_count", UnsyncedWrites::Lose, "count 0"),
        ("commit_count", UnsyncedWrites::Lose, "count 1"),
    ] {
        let mut executor = EXPO_APP.start_executor(&[("probe", probe)]).unwrap();
        let scenario = create_minimal_scenario();
        let mut plan = executor.generate_plan(&scenario, Seed(0)).unwrap();
        plan.steps = vec![Step {
            id: StepId(0),
            at: VirtualDuration::from_secs(5).into(),
            action: Action::Crash(action::Crash {
                node: ClientId(0).into(),
                trigger: None,
                unsynced_writes,
                downtime: VirtualDuration::from_secs(1),
            }),
            process: None,
        }];
        let log = trace_log(&mut executor, PlanSource::Plan(&plan));
        assert_eq!(log[..3], ["count 0", "done", expected], "{probe}");
    }
}

#[test]
fn app_gets_its_state_and_network_and_no_timer_while_paused() {
    let text = "client_count = 2\nedit_count = 1\nduration = '5m'\n\
                [devices]\nbackground_count = 6\nbackground_duration = '40s'\n\
                background_time_limit = '5s'\n\
                [connectivity]\nonline_duration = '30s'\noffline_duration = '10s'";
    let scenario = Scenario::parse(text).unwrap();
    let mut executor = BARE_APP.start_executor(&[("probe", "events")]).unwrap();
    let mut lines: BTreeSet<String> = (0..FAULT_SEED_COUNT)
        .flat_map(|seed| trace_log(&mut executor, PlanSource::Seed(&scenario, Seed(seed))))
        .collect();
    lines.remove("done");
    let expected = [
        "active",
        "background",
        "network none",
        "network wifi",
        "tick in a launch",
    ];
    assert_eq!(lines, BTreeSet::from(expected.map(String::from)));
}

#[test]
fn launch_in_the_background_starts_in_that_state_without_a_change_event() {
    let text = "client_count = 3\nedit_count = 1\nduration = '30m'\n\
                [crashes]\nclient_crash_count = 1\n\
                [devices]\nbackground_count = 20\nbackground_duration = '2m'\n\
                background_time_limit = '5s'";
    let scenario = Scenario::parse(text).unwrap();
    let mut executor = BARE_APP.start_executor(&[("probe", "launch")]).unwrap();
    let lines: BTreeSet<String> = (0..FAULT_SEED_COUNT)
        .flat_map(|seed| trace_log(&mut executor, PlanSource::Seed(&scenario, Seed(seed))))
        .collect();
    let expected = ["active false", "background true", "onAppStateChange"];
    assert_eq!(lines, BTreeSet::from(expected.map(String::from)));
}

#[test]
fn template_passes_and_loses_data_without_its_sync() {
    let directory = tempfile::tempdir().unwrap();
    let project = directory.path().join("app");
    let mut init = Command::new(env!("CARGO_BIN_EXE_syncsim"));
    init.args(["init", "--language=react-native"]).arg(&project);
    assert!(init.output().unwrap().status.success());
    let build = build_project(&project, BuildTarget::Native, &Default::default()).unwrap();
    let mut type_check = Command::new(project.join("node_modules/.bin/tsc"));
    let output = type_check.current_dir(&project).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let scenario = Scenario::get_preset("quick").unwrap();
    let mut executor = start_executor(&build, &[]).unwrap();
    for seed in 0..TEMPLATE_SEED_COUNT {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
    let mut defective = start_executor(&build, &[("bug", "synchronous_normal")]).unwrap();
    let (seed, violation) = find_failure(&mut defective, &scenario, TEMPLATE_SEED_COUNT);
    assert_eq!(violation.oracle, Oracle::Durability);
    let results = [0, 1].map(|_| execute_seed(&mut executor, &scenario, seed.0));
    assert_eq!(results[0], results[1]);
}

#[test]
fn tinybase_on_expo_sqlite_converges_with_a_browser() {
    let scenario = read_scenario("hosts/javascript/template/scenario.toml");
    let options = [
        ("resync_seconds", "240"),
        ("excluded_faults", "clock_offset,clock_drift,clock_jump"),
    ];
    let mut executor = TINYBASE_EXPO.start_executor(&options).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..FAULT_SEED_COUNT {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    assert!(coverage.checked_edit_count > 0);
    for key in ["background@phone", "offline@browser"] {
        assert!(coverage.fault_counts.contains_key(key), "{coverage:?}");
    }
}
