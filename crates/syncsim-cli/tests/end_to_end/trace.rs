//! `trace`: its formats, its filters and its behavior in a pipeline.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::workspace::{Workspace, assert_contains, parse_json_lines};

const TRACE: &str = "trace --seed 3 --scenario small.toml";

/// Returns the records without the result line.
fn read_records(workspace: &Workspace, filters: &str) -> Vec<Value> {
    let mut lines = parse_json_lines(
        &workspace
            .run_command(&format!("{TRACE} {filters} --json"), 0)
            .stdout,
    );
    lines.retain(|line| line["event"] != "result");
    lines
}

#[test]
fn run_replay_and_trace_give_one_hash() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let trace_hash = &workspace.read_json(&path)["trace_hash"];
    let lines = parse_json_lines(
        &workspace
            .run_command(&format!("trace {path} --original --json"), 0)
            .stdout,
    );
    assert_eq!(&lines.last().unwrap()["trace_hash"], trace_hash);
    let text = workspace
        .run_command(&format!("trace {path} --original --all-timers"), 0)
        .stdout;
    assert_eq!(text.lines().count(), lines.len());
    assert_contains(text.lines().last().unwrap(), trace_hash.as_str().unwrap());
    assert!(!text.contains(|character: char| character.is_control() && character != '\n'));
}

#[test]
#[cfg(target_os = "linux")]
fn tracing_changes_no_address_that_an_engine_can_leak() {
    let workspace = Workspace::new();
    let options = "--scenario quick --engine-option leak=address";
    workspace.run_command(
        &format!("run {options} --seed-count 8 --jobs 2 --output-directory out"),
        0,
    );
    let verdicts = parse_json_lines(&workspace.read_text("out/verdicts.jsonl"));
    assert_eq!(verdicts.len(), 8);
    for (seed, verdict) in verdicts.iter().enumerate() {
        let output = workspace.run_command(&format!("trace {options} --seed {seed}"), 0);
        assert_contains(
            output.stdout.lines().last().unwrap(),
            verdict["trace_hash"].as_str().unwrap(),
        );
    }
}

#[test]
fn max_payload_bytes_decides_where_payloads_are_cut() {
    let workspace = Workspace::new();
    let count_cut_payloads = |max_payload_bytes: usize| {
        let command = format!("{TRACE} --max-payload-bytes {max_payload_bytes}");
        let text = workspace.run_command(&command, 0).stdout;
        text.lines().filter(|line| line.ends_with('…')).count()
    };
    let payload_sizes: Vec<usize> = read_records(&workspace, "")
        .iter()
        .filter_map(|record| Some(record["payload"].as_str()?.len() / 2))
        .collect();
    let largest_size = *payload_sizes.iter().max().unwrap();
    for limit in [0, largest_size - 1, largest_size] {
        let expected = payload_sizes.iter().filter(|&&size| size > limit).count();
        assert_eq!(count_cut_payloads(limit), expected, "limit {limit}");
    }
}

#[test]
fn filters_select_exactly_their_records() {
    let workspace = Workspace::new();
    let records = read_records(&workspace, "");
    let is_in_range = |record: &Value| (20..=90).contains(&record["event_index"].as_u64().unwrap());
    let assert_selects = |filters: &str, predicate: &dyn Fn(&Value) -> bool| {
        let expected: Vec<Value> = records
            .iter()
            .filter(|record| predicate(record))
            .cloned()
            .collect();
        assert!(
            !expected.is_empty() && expected.len() < records.len(),
            "{filters}"
        );
        assert!(read_records(&workspace, filters) == expected, "{filters}");
    };
    assert_selects("--node 1", &|record| {
        record["node"] == json!({ "client": 1 })
    });
    assert_selects("--events 20..90", &is_in_range);
    assert_selects("--node backend --events 20..90", &|record| {
        record["node"] == "backend" && is_in_range(record)
    });

    let edit = &records
        .iter()
        .find(|record| record["event"] == "edit")
        .unwrap()["id"];
    let edit_records = read_records(&workspace, &format!("--edit {edit}"));
    let count_events = |name: &str| {
        edit_records
            .iter()
            .filter(|record| record["event"] == name)
            .count()
    };
    assert_eq!((count_events("edit"), count_events("acknowledged")), (1, 2));
    assert!(count_events("message_delivered") > 0);
    assert!(read_records(&workspace, "--notebook 0").len() > edit_records.len());
    assert!(read_records(&workspace, "--notebook 77").is_empty());
}

#[test]
fn closed_pipe_ends_the_trace_quietly() {
    let workspace = Workspace::new();
    let scenario = workspace
        .read_text("small.toml")
        .replace("edit_count = 60", "edit_count = 5000");
    workspace.write_file("small.toml", scenario);
    let mut child = workspace
        .create_command(TRACE)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let first_line = BufReader::new(child.stdout.take().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    assert_contains(&first_line, "00:00:00.000");
    let output = child.wait_with_output().unwrap();
    assert_eq!(
        (
            output.status.code(),
            String::from_utf8(output.stderr).unwrap()
        ),
        (Some(0), String::new())
    );
}
