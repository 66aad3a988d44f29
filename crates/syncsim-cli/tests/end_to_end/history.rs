//! Labels, `history`, `campaign accept` and `--baseline @accepted` on a farm.

use serde_json::{Value, json};

use crate::farm::FarmGuard;
use crate::problems::{KNOWN_BUG, NEW_BUG, list_problems};
use crate::workers::{start_store, start_worker};
use crate::workspace::{Workspace, assert_contains, wait_until};

const FARM: &str = "--farm farm/clients/notes";
const GATE: &str = "--known-failures known --baseline @accepted";

fn start_farm(workspace: &Workspace) -> FarmGuard<'_> {
    let guard = FarmGuard(workspace);
    workspace.run_command(
        "farm init farm --store-count 1 --team notes --team calendar",
        0,
    );
    workspace.run_command("farm up farm --jobs 2", 0);
    guard
}

/// Submits a campaign that is never exported, and returns its ID and its exit status.
fn run_night(workspace: &Workspace, night: u64, bugs: &[&str], options: &str) -> (String, i32) {
    let mut submit = format!(
        "campaign submit {FARM} --scenario quick --first-seed {night}000 --seed-count 60 --execution-count 1 \
         --label job=nightly --label night={night} {options}"
    );
    if !bugs.is_empty() {
        submit += &format!(" --engine-option bug={}", bugs.join(","));
    }
    let campaign = workspace.run_command(&submit, 0).stdout.trim().to_owned();
    let mut wait = workspace.create_command(&format!("campaign wait {campaign} {FARM}"));
    (campaign, wait.output().unwrap().status.code().unwrap())
}

fn read_history(workspace: &Workspace, options: &str) -> Value {
    wait_until(|| {
        let history = workspace.run_json_command(&format!("history {FARM} {options}"), 0);
        let mut campaigns = history["campaigns"].as_array()?.iter();
        campaigns
            .all(|it| it["summary"] == "current")
            .then_some(history)
    })
}

fn list_values<'a>(array: &'a Value, key: &str) -> Vec<&'a Value> {
    array
        .as_array()
        .unwrap()
        .iter()
        .map(|it| &it[key])
        .collect()
}

#[test]
fn problem_is_followed_from_its_regression_through_its_acceptance_to_its_fix() {
    let workspace = Workspace::new();
    let _guard = start_farm(&workspace);
    workspace.write_file("known/README.md", "");
    let submit = format!("campaign submit {FARM} --scenario quick {GATE}");
    assert_contains(
        &workspace.run_command(&submit, 2).stderr,
        "accepted no campaign",
    );
    let (green, status) = run_night(&workspace, 1, &[], "");
    assert_eq!(status, 0);
    workspace.run_command(&format!("campaign accept {green} {FARM}"), 0);

    let (red, status) = run_night(&workspace, 2, &[KNOWN_BUG], GATE);
    assert_eq!(status, 1);
    let accept = format!("campaign accept {red} {FARM}");
    let stderr = workspace
        .run_command(&format!("{accept} --known-failures known"), 2)
        .stderr;
    assert_contains(&stderr, "--force");
    let stderr = workspace
        .run_command(&format!("{accept} --force"), 2)
        .stderr;
    assert_contains(&stderr, "--known-failures");
    assert_eq!(workspace.list_directory("known"), ["README.md"]);
    assert_eq!(read_history(&workspace, "")["accepted_campaign_id"], green);
    let accept = format!("{accept} --force --known-failures known");
    let acceptance = workspace.run_json_command(&accept, 0);
    assert_eq!(workspace.run_json_command(&accept, 0), acceptance);
    let file_count = acceptance["files"].as_array().unwrap().len();
    assert_eq!(workspace.list_directory("known").len(), file_count + 1);
    let replays = workspace.run_json_command("replay known --engine reference", 1);
    assert_eq!(replays["fail_count"], file_count);
    let status = workspace.run_json_command(&format!("campaign status {red} {FARM}"), 1);
    let first_status = workspace.run_json_command(&format!("campaign status {green} {FARM}"), 0);
    assert_eq!(status["gates"][0]["baseline"], first_status["build"]);

    // The accepted bug may have further symptoms, which need review.
    let (known, known_status) = run_night(&workspace, 3, &[KNOWN_BUG], GATE);
    assert!([0, 5].contains(&known_status), "{known_status}");
    let (other, status) = run_night(&workspace, 4, &[NEW_BUG], GATE);
    assert_eq!(status, 1);
    let history = read_history(&workspace, "--label job=nightly --output history.html");
    assert_eq!(history["accepted_campaign_id"], red);
    assert_eq!(
        list_values(&history["campaigns"], "exit_status"),
        [0, 1, known_status, 1]
    );
    let id = &acceptance["files"][0]["problem"];
    let problem = list_problems(&history)
        .iter()
        .find(|it| it["id"] == *id)
        .unwrap();
    assert_eq!(
        [&problem["first_campaign_id"], &problem["last_campaign_id"]],
        [&red, &known]
    );
    assert_eq!(problem["occurrences"][0]["status"], "regression");
    assert_eq!(problem["seed_count"], 120);
    assert_eq!(
        problem["evidence"],
        json!({"kind": "known_failure_passes", "campaign_id": other})
    );
    for problem in list_problems(&history) {
        assert_eq!(
            problem["state"] == "open",
            problem["first_campaign_id"] == other,
            "{problem:#}"
        );
    }
    assert_eq!(history["problems"][0]["state"], "open");
    let id = id.as_str().unwrap();
    assert_contains(
        &workspace.read_text("history.html"),
        &format!("id=\"problem-{id}\""),
    );
    let assert_state = |state: &str| {
        read_history(&workspace, "");
        let text = workspace.run_command(&format!("history {FARM}"), 0).stdout;
        assert_contains(&text, &format!("{id}  {state}"));
    };
    // The passing file confirms no fix, and the regression of the fourth night may mask the problem.
    assert_state("unconfirmed");
    for night in 5..=7 {
        assert_eq!(run_night(&workspace, night, &[], GATE).1, 0);
    }
    assert_state("fixed");

    let save =
        format!("history {FARM} --problem {id} --label night=2 --save-example saved/example.json");
    assert_contains(
        &workspace.run_command(&save, 0).stdout,
        "job=nightly night=2",
    );
    let replay = workspace.run_json_command("replay saved/example.json", 1);
    assert_eq!(replay["is_saved_build"], true);
    assert_eq!(replay["seed"], acceptance["files"][0]["seed"]);

    // With the accepted files and its own build as the baseline, the night has no regression.
    let mut export = workspace.create_command(&format!("campaign export {red} {FARM} {GATE}"));
    let status = export.output().unwrap().status.code().unwrap();
    assert!([0, 5].contains(&status), "{status}");
    assert_eq!(
        read_history(&workspace, "--label night=2")["campaigns"][0]["exit_status"],
        status
    );

    // Its first gate still has the regression, and may be the one that was reviewed.
    let accept = format!("campaign accept {red} {FARM} --known-failures known");
    assert_contains(
        &workspace.run_command(&accept, 2).stderr,
        "one of its gates has a regression",
    );

    let other_team = "--farm farm/clients/calendar";
    let history =
        workspace.run_json_command(&format!("history {other_team} --label job=nightly"), 0);
    assert_eq!(
        [&history["campaigns"], &history["accepted_campaign_id"]],
        [&json!([]), &Value::Null]
    );
    workspace.run_command(&format!("campaign accept {green} {other_team}"), 2);
}

#[test]
fn revised_campaign_is_no_baseline_until_it_is_accepted_again() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    workspace.write_file("known/README.md", "");
    let worker = start_worker(&workspace, "suspect");
    let run = "run --farm farm --scenario small.toml --seed-count 2 --timeout 5m --overwrite --output-directory out";
    let campaign = workspace.run_json_command(run, 0)["campaign_id"].take();
    let campaign = campaign.as_str().unwrap();
    let accept = format!("campaign accept {campaign} --farm farm");
    workspace.run_command(&accept, 0);
    drop(worker);

    workspace.run_command("farm discard-results farm --machine suspect", 0);
    let submit = format!("campaign submit --farm farm --scenario small.toml --seed-count 2 {GATE}");
    let assert_refusal = || {
        let stderr = workspace.run_command(&submit, 2).stderr;
        assert_contains(&stderr, "was revised after its acceptance");
        assert_contains(&stderr, "syncsim campaign accept");
    };
    assert_refusal();
    let _worker = start_worker(&workspace, "healthy");
    workspace.run_command(&format!("campaign wait {campaign} --farm farm"), 0);
    assert_refusal();
    workspace.run_command(&accept, 0);
    workspace.run_command(&format!("{run} {GATE}"), 0);
}

#[test]
fn campaign_with_a_gate_that_exceeds_the_farms_limit_needs_force() {
    let workspace = Workspace::new();
    let _guard = start_farm(&workspace);
    let run = format!("run {FARM} --scenario small.toml --seed-count 2 --timeout 5m");
    workspace.run_command(
        &format!("{run} --engine-option bug=duplicate_applied --output-directory old"),
        1,
    );
    let name = &workspace.list_directory("old/failures")[0];
    let mut failure = workspace.read_json(&format!("old/failures/{name}"));
    // Hexadecimal digits of a hash compress only to half of their size.
    let digests = (0..250_000u32).map(|index| blake3::hash(&index.to_le_bytes()).to_string());
    failure["shrunk_failure"]["message"] = String::from_iter(digests).into();
    workspace.write_file("known/large.json", failure.to_string());

    let run = format!("{run} --known-failures known --output-directory out");
    assert_contains(
        &workspace.run_command(&run, 0).stderr,
        "the gate runs on this machine",
    );
    let campaign = workspace.read_json("out/summary.json")["campaign_id"].take();
    let accept = format!("campaign accept {} {FARM}", campaign.as_str().unwrap());
    let stderr = workspace.run_command(&accept, 2).stderr;
    assert_contains(&stderr, "too large for the farm");
    assert_contains(&stderr, "--force");
    assert_eq!(
        read_history(&workspace, "")["accepted_campaign_id"],
        Value::Null
    );
    workspace.run_command(&format!("{accept} --force"), 0);
}

#[test]
fn problem_without_a_minimal_plan_is_not_fixed_while_its_bug_fails() {
    let workspace = Workspace::new();
    let _guard = start_farm(&workspace);
    run_night(&workspace, 1, &[KNOWN_BUG], "--max-shrink-count 0");
    run_night(&workspace, 2, &[KNOWN_BUG], "--shrink-timeout 1ms");
    // The option has its default value, so it changes only the build's digest.
    run_night(&workspace, 3, &[KNOWN_BUG], "--engine-option clones=false");
    let history = read_history(&workspace, "");
    let states = list_values(&history["problems"], "state");
    assert!(states.contains(&&json!("unconfirmed")), "{history:#}");
    assert!(!states.contains(&&json!("fixed")), "{history:#}");
}

#[test]
fn labels_select_campaigns_and_stay_text() {
    let workspace = Workspace::new();
    let _guard = start_farm(&workspace);
    let submit = format!("campaign submit {FARM} --scenario small.toml");
    for (option, expected) in [
        ("branch", "KEY=VALUE"),
        ("'a b=c'", "label key"),
        ("'branch=main\r'", "control character"),
        ("branch=a --label branch=b", "two values"),
        (&format!("branch={}", "x".repeat(257)), "limit is 256"),
    ] {
        let output = workspace.run_command(&format!("{submit} --label {option}"), 2);
        assert_contains(&output.stderr, expected);
    }
    let value = "<img src=x>=##[error]\u{202e}é";
    let label = format!("--label 'title={value}'");
    let run =
        format!("run {FARM} --scenario small.toml --seed-count 2 {label} --output-directory out");
    let first = workspace.run_json_command(&run, 0)["campaign_id"].take();
    let second = workspace
        .run_command(&format!("{submit} --seed-count 1000000"), 0)
        .stdout;
    let second = second.trim();
    let list_campaigns =
        |options: &str| workspace.run_json_command(&format!("campaign list {FARM} {options}"), 0);
    assert_eq!(
        list_values(&list_campaigns(&label), "campaign_id"),
        [&first]
    );
    assert_eq!(
        list_values(&list_campaigns("--limit 1"), "campaign_id"),
        [second]
    );
    assert_eq!(list_campaigns("")[0]["labels"], json!({"title": value}));
    for command in [
        "campaign list",
        &format!("campaign status {}", first.as_str().unwrap()),
    ] {
        let text = workspace
            .run_command(&format!("{command} {FARM}"), 0)
            .stdout;
        assert_contains(&text, "title=<img src=x>=");
        assert!(
            !text.contains("##[") && !text.contains('\u{202e}'),
            "{text}"
        );
    }

    let accept = format!("campaign accept {second} {FARM} --force");
    assert_contains(
        &workspace.run_command(&accept, 2).stderr,
        "exit status is 4",
    );
    workspace.run_command(&format!("campaign cancel {second} {FARM}"), 0);
    assert_contains(
        &workspace.run_command(&accept, 2).stderr,
        "exit status is 4",
    );
    let history = read_history(&workspace, "--limit 1");
    assert_eq!(history["is_truncated"], true);
    assert_eq!(list_values(&history["campaigns"], "exit_status"), [4]);
    let stderr = workspace
        .run_command(&format!("run --scenario small.toml {GATE}"), 2)
        .stderr;
    assert_contains(&stderr, "pass --farm");
}
