//! The gate, `replay`, `trace`, `inspect` and `shrink` on a farm's workers.

use std::collections::BTreeMap;

use syncsim_farm::client::{FarmClient, QueueClient};
use syncsim_farm::config::{ClientConfig, ConfigFile};
use syncsim_farm::message::BuildKey;

use crate::hangs::CHILD_DIRECTORY;
use crate::problems::{KNOWN_BUG, commit_masked_failures, create_known_failures, format_run};
use crate::workers::{start_store, start_worker};
use crate::workspace::{FAILING_RUN, Workspace, assert_contains, wait_until};

const GATE_OPTIONS: &str = "--known-failures known --baseline first";

#[test]
fn replay_trace_and_shrink_on_workers_print_what_they_do_here() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let _guard = start_store(&workspace);

    // Without a worker, nothing is executed.
    let output = workspace.run_command(&format!("replay {path} --farm farm --timeout 1s"), 4);
    assert_eq!(output.stdout, "");

    let _workers = ["a", "b"].map(|name| start_worker(&workspace, name));
    for (command, status) in [
        (format!("replay {path}"), 1),
        (format!("replay {path} --original --json"), 1),
        (
            format!("replay {path} --engine reference --ignore-saved-options"),
            0,
        ),
        ("replay out/failures".to_owned(), 1),
        (format!("trace {path} --original"), 0),
        // Its trace has several pages.
        (
            "trace --seed 1 --scenario release --events 60000..60020 --json".to_owned(),
            0,
        ),
        (format!("shrink {path} --output shrunk.json --json"), 0),
        (format!("replay {path} --without-step 1 --original"), 1),
        (format!("inspect {path} --original --event 100 --json"), 0),
    ] {
        let [expected, actual] = ["", "--farm farm"].map(|option| {
            _ = std::fs::remove_file(workspace.get_path("shrunk.json"));
            workspace
                .run_command(&format!("{command} {option}"), status)
                .stdout
        });
        assert_ne!(expected, "", "{command}");
        assert_eq!(actual, expected, "{command}");
    }
}

#[test]
fn disks_from_a_worker_equal_those_from_here_across_pages() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let _worker = start_worker(&workspace, "a");
    let scenario = "version = 1\nclient_count = 120\nedit_count = 3000\n\
                    [[notebooks]]\nnotebook_count = 1\nmember_count = 120\n";
    workspace.write_file("large.toml", scenario);
    let plan = "--seed 1 --scenario large.toml --event 300000";
    let [expected, actual] = [("local", ""), ("remote", "--farm farm")].map(|(name, option)| {
        let command = format!("inspect {plan} --export-disk {name} {option}");
        workspace.run_command(&command, 0);
        let mut files = BTreeMap::new();
        for device in workspace.list_directory(name) {
            let directory = format!("{name}/{device}/files");
            for file in workspace.list_directory(&directory) {
                let path = workspace.get_path(&format!("{directory}/{file}"));
                files.insert((device.clone(), file), std::fs::read(path).unwrap());
            }
        }
        files
    });
    // A byte takes at least two characters of a page, which has 10 MiB.
    let byte_count: usize = expected.values().map(Vec::len).sum();
    assert!(byte_count > 5 << 20, "{byte_count}");
    assert!(actual == expected);
}

#[test]
fn error_of_the_farm_during_a_task_has_its_own_exit_status() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let mut commands = ["replay", "trace", "shrink --output shrunk.json"].map(|name| {
        workspace.start_command(&format!(
            "{name} --seed 0 --scenario small.toml --farm farm"
        ))
    });
    // Without a worker, each prints this warning once its first task is queued.
    for command in &commands {
        wait_until(|| command.read_log().contains("waiting for one").then_some(()));
    }
    workspace.run_command("farm revoke farm --team default", 0);
    for command in &mut commands {
        assert_contains(&command.wait_for_exit(Some(2)), "revoked");
    }
}

#[test]
fn plan_that_does_not_fit_the_messages_of_a_farm_is_traced_on_this_machine() {
    let workspace = Workspace::new();
    let scenario = "client_count = 2\nedit_count = 300000\nduration = \"2d\"\nswarm = false\n";
    workspace.write_file("large.toml", scenario);
    let _guard = start_store(&workspace);
    let _worker = start_worker(&workspace, "a");
    let command = "trace --seed 0 --scenario large.toml --events 0..20";
    let output = workspace.run_command(&format!("{command} --farm farm"), 0);
    assert_contains(&output.stderr, "such a task runs on this machine");
    assert_eq!(output.stdout, workspace.run_command(command, 0).stdout);
}

#[test]
fn export_from_a_farm_without_workers_judges_on_this_machine() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    commit_masked_failures(&workspace);
    let _guard = start_store(&workspace);
    let worker = start_worker(&workspace, "a");
    let run = format_run(KNOWN_BUG, "out").replace("--jobs 2", "--farm farm");
    let summary = workspace.run_json_command(&run, 1);
    drop(worker);
    let campaign = summary["campaign_id"].as_str().unwrap();
    let export = format!("campaign export {campaign} --farm farm --output-directory export");
    workspace.run_command(&format!("{export} {GATE_OPTIONS}"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_analyzes_on_this_machine_while_the_team_has_too_many_queues() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let _worker = start_worker(&workspace, "a");
    let run = FAILING_RUN.replace("--jobs 2", "--farm farm");
    let summary = workspace.run_json_command(&run, 1);
    let config_path = workspace.get_path("farm/clients/default/client.toml");
    let client = FarmClient::from_config(&ClientConfig::load(&config_path).unwrap()).unwrap();
    let campaign = summary["campaign_id"].as_str().unwrap();
    let status = client
        .get_campaign(campaign.parse().unwrap())
        .await
        .unwrap();
    for key in 0.. {
        let queue = QueueClient::new(client.clone(), BuildKey::from(&status.spec), key);
        let exchanges = queue.clone();
        tokio::spawn(async move { exchanges.run_exchanges().await });
        let find_answer = || {
            queue
                .find_refusal()
                .map(Some)
                .or(queue.get_status().map(|_| None))
        };
        if wait_until(find_answer).is_some() {
            break;
        }
    }
    std::fs::create_dir(workspace.get_path("empty")).unwrap();
    let output = workspace.run_command(
        &format!("campaign export {campaign} --farm farm --output-directory export --known-failures empty --baseline out"),
        5,
    );
    assert_contains(&output.stderr, "the farm refuses the task queue");
}

#[test]
fn limited_shrinks_go_to_different_symptoms() {
    let workspace = Workspace::new();
    let run = format_run("duplicate_applied,retry_loop,echo_resurrects_note", "out");
    let summary = workspace.run_json_command(&format!("{run} --max-shrink-count 3"), 1);
    let groups = summary["failure_groups"].as_array().unwrap().iter();
    let shrunk_groups = groups.filter(|group| !group["step_count"].is_null());
    // Two oracles can report one kind, and the order of the verdicts decides which symptoms are first.
    let symptoms = shrunk_groups.map(|group| (group["oracle"].as_str(), group["kind"].as_str()));
    let symptoms = std::collections::BTreeSet::from_iter(symptoms);
    assert_eq!(
        (summary["shrunk_count"].as_u64(), symptoms.len()),
        (Some(3), 3)
    );
}

#[test]
fn timeout_writes_no_line_for_millions_of_pending_seeds() {
    let workspace = Workspace::new();
    let run = "run --scenario small.toml --jobs 2 --seed-count 10000000 --timeout 1s --output-directory out";
    let summary = workspace.run_json_command(run, 4);
    let pass_count = summary["pass_count"].as_u64().unwrap();
    assert_eq!(summary["pending_count"], 10_000_000 - pass_count);
    assert_eq!(workspace.read_verdicts("out").len() as u64, pass_count);
}

#[test]
fn gate_spends_at_most_ten_attempts_on_a_plan_that_is_always_killed() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let worker = start_worker(&workspace, "worker");
    workspace.write_file(
        "scenario.toml",
        "version = 1\nclient_count = 2\nedit_count = 3\nduration = \"1m\"\n",
    );
    let run = format!(
        "run --engine {} --scenario scenario.toml --seed-count 1 --execution-count 1 --farm farm \
         --timeout 5m",
        shlex::try_quote(CHILD_DIRECTORY).unwrap()
    );
    // Without a misbehavior the engine only ignores its edits, which gives a failure to commit.
    workspace.run_command(
        &format!("{run} --engine-option misbehavior=none --output-directory first"),
        1,
    );
    let options =
        "--engine-option misbehavior=killed --known-failures first --output-directory out";
    let output = workspace.run_command(&format!("{run} {options}"), 4);

    assert_contains(&output.stderr, "no result after 3 attempts");
    let lease_count = worker
        .read_log()
        .matches("no result after 3 attempts")
        .count();
    assert_eq!(lease_count, 3);
}
