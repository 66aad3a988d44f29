//! Campaigns on builds with several versions or services.

use std::fs;

use syncsim_core::id::Seed;
use syncsim_core::plan::Action;
use syncsim_executor::{Build, Executor, PlanSource, combine_versions};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::workspace::{RUN, Workspace};

const TWO_VERSIONS: &str = "--engine reference --previous-engine reference";

#[test]
fn remote_engine_has_the_trace_hash_of_the_linked_engine() {
    let linked_build = Build::open_reference().unwrap();
    let remote_build = combine_versions(&linked_build, &linked_build).unwrap();
    let extra_version = combine_versions(&remote_build, &linked_build).unwrap();
    let added_bytes = extra_version.count_bytes() - remote_build.count_bytes();
    assert!(added_bytes < 1_000, "an equal runner is stored once");
    let mut executors =
        [linked_build, remote_build].map(|build| Executor::start(&build, None).unwrap());
    let scenario = Scenario::get_preset("quick").unwrap();
    for seed in 0..16 {
        let mut plan = executors[0].generate_plan(&scenario, Seed(seed)).unwrap();
        // The two builds have different previous versions.
        (plan.steps).retain(|step| !matches!(step.action, Action::Upgrade(_)));
        let results = executors.each_mut().map(|executor| {
            match executor.execute(PlanSource::Plan(&plan), ExecutionLimits::default()) {
                Ok(Attempt::Completed(report)) => (report.result.outcome, report.result.trace_hash),
                attempt => panic!("seed {seed}: {attempt:?}"),
            }
        });
        assert_eq!(results[0], results[1], "seed {seed}");
    }
}

#[test]
fn bug_of_the_previous_build_is_found_shrunk_replayed_and_traced() {
    let workspace = Workspace::new();
    let option = "--engine-option previous:bug=long_insertion_dropped";
    let scenario = "version = 1\nclient_count = 2\nedit_count = 12\nduration = '1m'\n\
                    [workload]\ninsert_bytes = 200\n\
                    [upgrades]\nold_client_probability = 1.0\nupgrade_probability = 0.0";
    fs::write(workspace.get_path("small.toml"), scenario).unwrap();
    let run = format!("{RUN} {TWO_VERSIONS} --seed-count 2 --timeout 5m");
    workspace.run_command(&format!("{run} --output-directory correct"), 0);
    let output = workspace.run_command(&format!("{run} {option} --output-directory out"), 1);
    assert!(
        output.stdout.contains("previous version"),
        "{}",
        output.stdout
    );

    let mut failures = fs::read_dir(workspace.get_path("out/failures")).unwrap();
    let name = failures.next().unwrap().unwrap().file_name();
    let path = format!("out/failures/{}", name.display());
    let output = workspace.run_command(&format!("replay {path}"), 1);
    assert!(
        output.stdout.contains("runs the previous version"),
        "{}",
        output.stdout
    );
    let output = workspace.run_command(&format!("trace {path}"), 0);
    assert!(
        output.stdout.contains("push and pull from"),
        "{}",
        output.stdout
    );
    workspace.run_command(
        &format!("replay {path} {TWO_VERSIONS} --ignore-saved-options"),
        0,
    );
}

#[test]
fn remote_engine_is_contained_and_its_trap_names_the_source_line() {
    let workspace = Workspace::new();
    let replay = format!("replay --seed 0 --scenario small.toml {TWO_VERSIONS} --engine-option");
    let leaks = "leak=wall_clock,entropy,hash_order,address,global_state";
    let results = [0, 1].map(|_| workspace.run_json_command(&format!("{replay} {leaks}"), 0));
    assert!(results[0]["trace_hash"].is_string(), "{}", results[0]);
    assert_eq!(results[0]["trace_hash"], results[1]["trace_hash"]);
    let output = workspace.run_command(&format!("{replay} leak=thread"), 3);
    let text = output.stdout + &output.stderr;
    assert!(
        text.contains("spawned a thread") && text.contains("leak.rs:"),
        "{text}"
    );
}

#[test]
fn invalid_service_manifest_is_invalid_input_with_its_line() {
    let workspace = Workspace::new();
    let manifest = "version = 1\nclient = '.'\n\n[[services]]\nname = 'api'\nproject = 'server'";
    fs::write(workspace.get_path("syncsim.toml"), manifest).unwrap();
    let stderr = workspace.run_command("check --engine .", 2).stderr;
    assert!(
        stderr.contains("line 6: \"server\" does not exist"),
        "{stderr}"
    );
}
