//! `inspect`: what it shows agrees with the trace of the same execution.

use std::fs;

use serde_json::{Value, json};

use crate::workspace::{Workspace, assert_contains, parse_json_lines};

const PLAN: &str = "--seed 3 --scenario small.toml";

fn read_trace(workspace: &Workspace) -> Vec<Value> {
    let output = workspace.run_command(&format!("trace {PLAN} --json"), 0);
    parse_json_lines(&output.stdout)
}

fn find_record<'a>(trace: &'a [Value], event: &str) -> &'a Value {
    let is_match = |record: &&Value| record["event"] == event && record["node"] != "backend";
    trace.iter().find(is_match).unwrap()
}

/// Returns the state after the event that is `offset` before that of `record`, and its node's first process.
fn inspect_node(workspace: &Workspace, record: &Value, offset: u64) -> (Value, Value) {
    let event_index = record["event_index"].as_u64().unwrap() - offset;
    let client = &record["node"]["client"];
    let command = format!("inspect {PLAN} --event {event_index} --node {client}");
    let state = workspace.run_json_command(&command, 0);
    assert_eq!(state["devices"].as_array().unwrap().len(), 1);
    let process = state["devices"][0]["processes"][0].clone();
    (state, process)
}

fn list_field(array: &Value, field: &str) -> Vec<Value> {
    let elements = array.as_array().unwrap().iter();
    elements.map(|element| element[field].clone()).collect()
}

#[test]
fn edit_appears_with_its_event_and_is_unacknowledged() {
    let workspace = Workspace::new();
    let trace = read_trace(&workspace);
    let edit = find_record(&trace, "edit");
    let has_item = |process: &Value| {
        let items = list_field(&process["notebooks"], "items");
        items
            .iter()
            .any(|items| items.get(edit["id"].to_string()).is_some())
    };
    let (_, before) = inspect_node(&workspace, edit, 1);
    assert!(!has_item(&before));
    assert_eq!(before["unacknowledged_edits"], json!([]));
    let (state, after) = inspect_node(&workspace, edit, 0);
    assert_eq!(state["event_index"], edit["event_index"]);
    assert!(has_item(&after));
    let edit_ids = list_field(&after["unacknowledged_edits"], "id");
    assert_eq!(edit_ids, [edit["id"].clone()]);
}

#[test]
fn timers_and_connections_are_those_of_the_trace() {
    let workspace = Workspace::new();
    let trace = read_trace(&workspace);
    let opening = find_record(&trace, "connection_opened");
    for (offset, is_open) in [(1, false), (0, true)] {
        let (_, process) = inspect_node(&workspace, opening, offset);
        assert_eq!(process["connections"][0]["id"], opening["connection"]);
        assert_eq!(process["connections"][0]["is_open"], is_open);
    }
    let delivery = find_record(&trace, "message_delivered");
    for (offset, message_count) in [(1, 1), (0, 0)] {
        let (_, process) = inspect_node(&workspace, delivery, offset);
        let connection = &process["connections"][0];
        assert_eq!(connection["incoming_message_count"], message_count);
    }
    let timer = find_record(&trace, "timer_set");
    for (offset, is_pending) in [(1, false), (0, true)] {
        let (_, process) = inspect_node(&workspace, timer, offset);
        let names = list_field(&process["timers"], "name");
        assert_eq!(names.contains(&timer["name"]), is_pending, "{names:?}");
    }
}

#[test]
fn exported_file_has_the_writes_up_to_the_event() {
    let workspace = Workspace::new();
    let trace = read_trace(&workspace);
    let edit = find_record(&trace, "edit");
    let is_write = |record: &&Value| {
        record["event_index"] == edit["event_index"] && record["operation"] == "write"
    };
    let write = trace.iter().find(is_write).unwrap();
    let [offset, length] = ["offset", "length"].map(|key| write[key].as_u64().unwrap() as usize);
    let event_index = edit["event_index"].as_u64().unwrap();
    let export_file = |event_index: u64| {
        let command = format!("inspect {PLAN} --event {event_index} --export-disk {event_index}");
        workspace.run_command(&command, 0);
        let output = workspace.run_command(&command, 2);
        assert_contains(&output.stderr, "new or empty directory");
        let client = &edit["node"]["client"];
        let name = write["file"].as_str().unwrap();
        fs::read(workspace.get_path(&format!("{event_index}/client-{client}/files/{name}")))
            .unwrap()
    };
    assert_eq!(export_file(event_index - 1).len(), offset);
    let content = export_file(event_index);
    assert_eq!(content.len(), offset + length);
    assert_contains(&String::from_utf8_lossy(&content), "title-");
}

#[test]
fn altered_file_and_missing_event_or_node_are_refused() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let output = workspace.run_command(&format!("inspect {path}"), 0);
    assert_contains(&output.stdout, "client 0: running");
    for (option, message) in [
        ("--event 100000000", "the execution has"),
        ("--node 99", "the plan has no client 99"),
    ] {
        let output = workspace.run_command(&format!("inspect {path} {option}"), 2);
        assert_contains(&output.stderr, message);
    }
    let mut failure = workspace.read_json(&path);
    failure["shrunk_failure"]["trace_hash"] = "1".repeat(32).into();
    workspace.write_file("out/altered.json", failure.to_string());
    let output = workspace.run_command("inspect out/altered.json --event 1", 3);
    assert_eq!(output.stdout, "");
}
