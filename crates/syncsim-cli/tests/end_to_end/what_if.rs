//! `--without-step` and `--drop-message`.

use serde_json::Value;

use crate::workspace::{Workspace, assert_contains, parse_json_lines};

fn read_trace(workspace: &Workspace, options: &str) -> Vec<Value> {
    let output = workspace.run_command(&format!("trace {options} --json"), 0);
    parse_json_lines(&output.stdout)
}

#[test]
fn shrunk_plan_passes_without_its_fault_and_the_file_stays_valid() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let failure = workspace.read_json(&path);
    let steps = failure["shrunk_failure"]["steps"].as_array().unwrap();
    let is_fault = |step: &&Value| step["action"].get("edit").is_none();
    let id = &steps.iter().find(is_fault).unwrap()["id"];
    let command = format!("replay {path} --without-step {id}");
    let output = workspace.run_command(&command, 0);
    assert_contains(&output.stdout, &format!("Without step {id}: "));
    assert_contains(&output.stdout, "the edited plan passes");
    let replay = workspace.run_json_command(&command, 0);
    assert_eq!(replay["plan"], "edited");
    assert_eq!(replay["is_saved_failure"], false);
    let trace = read_trace(&workspace, &format!("{path} --without-step {id}"));
    assert_eq!(trace.last().unwrap()["trace_hash"], replay["trace_hash"]);
    workspace.run_command("replay out", 1);

    let output = workspace.run_command(&format!("replay {path} --without-step 9999"), 2);
    assert_contains(&output.stderr, "no step with that ID");
    let output = workspace.run_command(&format!("replay out --without-step {id}"), 2);
    assert_contains(&output.stderr, "need one failure file");
}

#[test]
fn dropped_message_is_not_delivered_and_an_impossible_loss_is_refused() {
    let workspace = Workspace::new();
    let plan = "--seed 3 --scenario small.toml";
    let list_keys = |trace: &[Value], event: &str| -> Vec<String> {
        let records = trace.iter().filter(|record| record["event"] == event);
        records
            .map(|record| record["message"].as_str().unwrap().to_owned())
            .collect()
    };
    let keys = list_keys(&read_trace(&workspace, plan), "message_delivered");
    let first_key = &keys[0];
    let trace = read_trace(&workspace, &format!("{plan} --drop-message {first_key}"));
    assert!(list_keys(&trace, "message_dropped").contains(first_key));
    assert!(!list_keys(&trace, "message_delivered").contains(first_key));
    let output = workspace.run_command(&format!("replay {plan} --drop-message {first_key}"), 0);
    assert_contains(&output.stdout, &format!("message {first_key} from "));

    for (key, message) in [
        (keys.last().unwrap().as_str(), "after the plan's barrier"),
        ("0123456789abcdef", "no message has that key"),
    ] {
        let output = workspace.run_command(&format!("replay {plan} --drop-message {key}"), 2);
        assert_contains(&output.stderr, message);
    }
}
