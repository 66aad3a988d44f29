//! Two kinds of client on the JavaScript host and two on the process host, with one backend.

use syncsim_core::result::{Coverage, Outcome};
use syncsim_executor::{Executor, PlanSource, combine_versions};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};

use crate::project::{
    Project, assert_contains, execute_seed, find_failure, resolve_path, start_executor,
};
use crate::workspace::Workspace;

const DIRECTORY: &str = "tests/conformance/mixed-clients";
const SCENARIO: &str = "client_count = 5\nedit_count = 16\nduration = '2m'\n\
                        [[notebooks]]\nnotebook_count = 1\nmember_count = 5";

static MIXED: Project = Project::new(DIRECTORY, BuildTarget::Native);

/// Builds the projects of `workspace` that `manifest` lists.
fn start_composite(workspace: &Workspace, manifest: String) -> Executor {
    workspace.write_file("syncsim.toml", manifest);
    let build = build_project(
        &workspace.get_path(""),
        BuildTarget::Native,
        &Default::default(),
    );
    start_executor(&build.unwrap(), &[]).unwrap()
}

fn shrink_first_failure(option: (&str, &str)) -> ShrunkFailure {
    let mut executor = MIXED.start_executor(&[option]).unwrap();
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let (seed, _) = find_failure(&mut executor, &scenario, 16);
    let source = PlanSource::Seed(&scenario, seed);
    match syncsim_task::shrink_plan(
        &executor.into(),
        source,
        ExecutionLimits::default(),
        ShrinkDepth::Fine,
    ) {
        Ok(Ok(ShrinkOutcome::Shrunk(shrunk))) => *shrunk,
        outcome => panic!("{outcome:?}"),
    }
}

#[test]
fn each_kind_is_upgraded_gets_its_own_faults_and_repeats_its_trace() {
    let build = combine_versions(MIXED.get_build(), MIXED.get_build()).unwrap();
    let mut executor = start_executor(&build, &[]).unwrap();
    let faults = "[devices]\ntab_count = 2\nwipe_count = 3\n\
                  [upgrades]\nold_client_probability = 1.0\nupgrade_probability = 1.0";
    let scenario = Scenario::parse(&format!("{SCENARIO}\n{faults}")).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..3 {
        let results = [0, 1].map(|_| execute_seed(&mut executor, &scenario, seed));
        assert_eq!(results[0].outcome, Outcome::Pass, "seed {seed}");
        assert_eq!(results[0], results[1]);
        coverage.merge(&results[0].coverage);
    }
    let list_kinds = |prefix| {
        let keys = coverage.fault_counts.keys();
        Vec::from_iter(keys.filter_map(|key| key.strip_prefix(prefix)))
    };
    assert_eq!(
        list_kinds("upgrade@"),
        ["browser", "desktop", "node", "python"]
    );
    assert_eq!(list_kinds("wipe@"), ["browser", "node", "python"]);
    assert_eq!(list_kinds("tab@"), ["browser"]);
}

#[test]
fn campaign_names_the_only_kind_with_a_defect() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", SCENARIO);
    let engine = resolve_path(DIRECTORY);
    let arguments = format!(
        "run --engine {} --engine-option python:defect=dropped_update --scenario scenario.toml --seed-count 2 --jobs 2 --output-directory output",
        engine.display()
    );
    let report = workspace.run_command(&arguments, 1).stdout;
    assert_contains(&report, "(needs: python client, update row)");
    assert_contains(
        &report,
        "Untested faults of desktop clients (not declared in the contract): wipe, tab",
    );
    assert_contains(
        &report,
        "Untested edit kind of desktop clients (not declared in the contract): delete_row",
    );
    let file_name = workspace.list_directory("output/failures").remove(0);
    let trace = workspace
        .run_command(&format!("trace output/failures/{file_name}"), 0)
        .stdout;
    assert_contains(&trace, "client 0   [python] ");
}

#[test]
fn defect_between_kinds_shrinks_to_a_plan_with_it_and_the_first_kind() {
    let shrunk = shrink_first_failure(("desktop:defect", "renamed_column"));
    assert_eq!(
        Vec::from_iter(shrunk.plan.list_kind_names()),
        ["browser", "desktop"]
    );
}

#[test]
fn every_host_tells_its_client_of_the_background() {
    let workspace = Workspace::new();
    let faults = "[devices]\nbackground_count = 20\nbackground_duration = '5s'\nbackground_time_limit = '2s'";
    workspace.write_file("scenario.toml", format!("{SCENARIO}\n{faults}"));
    let engine = resolve_path(DIRECTORY);
    let arguments = format!(
        "trace --engine {} --scenario scenario.toml --seed 1 --log-only",
        engine.display()
    );
    let trace = workspace.run_command(&arguments, 0).stdout;
    for (kind, lines) in [
        ("browser", ["hidden", "visible"]),
        ("desktop", ["true 2000", "false Infinity"]),
        ("python", ["True 2000000", "False 0"]),
    ] {
        for line in lines {
            assert_contains(&trace, &format!("[{kind}] log: {line}"));
        }
    }
}

/// The Node client runs in the process host, and the browser's client on the JavaScript host.
#[test]
fn every_host_starts_a_clone_from_the_disk_of_a_client_of_its_kind() {
    let workspace = Workspace::new();
    let read_file = |path: &str| std::fs::read_to_string(resolve_path(path)).unwrap();
    for name in ["client.mjs", "journal.mjs", "server.mjs", "syncsim.toml"] {
        let text = read_file(&format!("tests/conformance/process/node/{name}"));
        let contract = "[contract]\nsurvived_faults = ['offline', 'device_clone']";
        workspace.write_file(
            &format!("node/{name}"),
            text.replace("[contract]", contract),
        );
    }
    for name in ["package.json", "src/client.ts", "src/engine.ts"] {
        let text = read_file(&format!("{DIRECTORY}/browser/{name}"));
        workspace.write_file(
            &format!("browser/{name}"),
            text.replace("\"background\"", "\"device_clone\""),
        );
    }
    let mut manifest = "version = 1\n[[services]]\nname = 'backend'\nproject = 'node'\n".to_owned();
    for name in ["node", "browser"] {
        manifest += &format!("[[clients]]\nname = '{name}'\nproject = '{name}'\n");
    }
    let mut executor = start_composite(&workspace, manifest);
    let faults = "[devices]\nclone_count = 2\nbackup_age = '5s'\n[connectivity]\noutage_count = 6";
    let scenario = Scenario::parse(&format!("{SCENARIO}\n{faults}")).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..4 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    let keys = coverage.fault_counts.keys();
    let kinds = Vec::from_iter(keys.filter_map(|key| key.strip_prefix("device_clone@")));
    assert_eq!(kinds, ["browser", "node"]);
}

#[test]
fn custom_model_runs_the_checks_of_every_kind() {
    let client = r#"model: "custom",
        contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: [] },
        startClient: (node) => ({
            applyEdit: (notebook, edit) => node.recordEdit(edit.id, "data"),
            readState: () => 0,
        }),
        startBackend() {}"#;
    // It fails only if it gets the data that the clients of all kinds have recorded.
    let failing_check = r#"checkDurability: (state, edits) => edits.every((edit) => edit.data === "data")
        ? { kind: "phone_finding", message: "found by phone" } : undefined"#;
    let workspace = Workspace::new();
    let mut manifest = "version = 1\n[[services]]\nname = 'api'\nproject = 'web'\n".to_owned();
    for (name, check) in [
        ("web", ""),
        ("desktop", "checkDurability() {}"),
        ("phone", failing_check),
    ] {
        let package = r#"{"type": "module", "syncsim": {"entry": "engine.js"}}"#;
        workspace.write_file(&format!("{name}/package.json"), package);
        let engine = format!("export default {{ name: '{name}', {client}, {check} }};");
        workspace.write_file(&format!("{name}/engine.js"), engine);
        manifest += &format!("[[clients]]\nname = '{name}'\nproject = '{name}'\n");
    }
    let mut executor = start_composite(&workspace, manifest);
    let outcome = execute_seed(&mut executor, &Scenario::parse(SCENARIO).unwrap(), 0).outcome;
    assert_contains(&format!("{outcome:?}"), "found by phone");
    assert!(!executor.get_description().checks_convergence_only);
}

#[test]
fn every_host_tells_its_client_of_its_queries() {
    let queries = "[subscriptions]\nsubscriber_count = 3\nquery_change_count = 3";
    let scenario = Scenario::parse(&format!("{SCENARIO}\n{queries}")).unwrap();
    let mut executor = MIXED.start_executor(&[]).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..4 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    let keys = coverage.fault_counts.keys();
    let kinds = Vec::from_iter(keys.filter_map(|key| key.strip_prefix("subscription@")));
    assert_eq!(kinds, ["desktop", "python"]);
    for option in ["desktop:defect", "python:defect"] {
        let mut executor = MIXED
            .start_executor(&[(option, "ignored_query_change")])
            .unwrap();
        let (_, violation) = find_failure(&mut executor, &scenario, 8);
        let expected_kinds = ["item_outside_subscription", "subscribed_item_missing"];
        assert!(
            expected_kinds.contains(&violation.kind.as_str()),
            "{option}: {violation:?}"
        );
    }
}
