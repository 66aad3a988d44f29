//! `replay --debug-event` on JavaScript, with a client of the inspector protocol.
#![cfg(target_os = "linux")]

use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;

use crate::project::{assert_contains, resolve_path};
use crate::workspace::{BackgroundCommand, Workspace, send_signal, wait_until};

const PLAN_ARGUMENTS: &str =
    "--engine engine.build --scenario scenario.toml --seed 0 --handler-timeout 2s";
/// It is more than six times the handler timeout, which is a handler's limit of wall time.
const LONG_PAUSE_MILLIS: u32 = 13_000;
const BREAKPOINT_LINE: &str = "storage.put(key, edit.title);";

/// Builds the TypeScript conformance engine, or with `manifest` a project of it and the Python one.
fn create_workspace(manifest: Option<&str>) -> Workspace {
    let workspace = Workspace::new();
    for name in ["typescript", "python"] {
        let source = resolve_path("tests/conformance").join(name);
        std::os::unix::fs::symlink(source, workspace.get_path(name)).unwrap();
    }
    let scenario = "version = 1\nclient_count = 2\nedit_count = 3\nduration = '1m'";
    workspace.write_file("scenario.toml", scenario);
    let project = manifest.map_or("typescript", |manifest| {
        workspace.write_file("syncsim.toml", manifest);
        "."
    });
    workspace.run_command(&format!("build {project} --output engine.build"), 0);
    workspace
}

/// Returns the command and the URL of its inspector.
fn start_debugging(workspace: &Workspace, event_index: &str) -> (BackgroundCommand, String) {
    let command = workspace.start_command(&format!(
        "replay {PLAN_ARGUMENTS} --debug-event {event_index}"
    ));
    let url = wait_until(|| {
        let log = command.read_log();
        assert!(!log.contains("gdb") && !log.contains("error"), "{log}");
        let (url, _) = log[log.find("ws://")?..].split_once('\n')?;
        Some(url.to_owned())
    });
    assert!(url.starts_with("ws://127.0.0.1:"), "{url}");
    (command, url)
}

/// Stops at the last edit, so that a stop at an earlier event would show another key.
fn assert_last_edit_is_debugged(workspace: &Workspace, pause_millis: u32) {
    let trace = workspace.run_command(&format!("trace {PLAN_ARGUMENTS}"), 0);
    let log_lines = trace
        .stdout
        .lines()
        .filter(|line| line.contains("creating "));
    let log_lines = Vec::from_iter(log_lines);
    assert_eq!(log_lines.len(), 3, "{}", trace.stdout);
    let event_index = log_lines[2].split_whitespace().next().unwrap();
    let (_, key) = log_lines[2].split_once("creating ").unwrap();

    let (mut command, url) = start_debugging(workspace, event_index);
    let source_root = workspace.get_path(".").canonicalize().unwrap();
    let output = Command::new("node")
        .arg("--experimental-websocket")
        .arg(resolve_path(
            "crates/syncsim-cli/tests/conformance/inspector_client.mjs",
        ))
        .arg(url)
        .arg(source_root.join("src/engine.ts"))
        .args([BREAKPOINT_LINE, "key", &pause_millis.to_string()])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(
        String::from_utf8(output.stdout).unwrap(),
        format!("{BREAKPOINT_LINE}\n{key}\npendingEdits.set(key, edit.id);\n")
    );
    let replay = workspace.run_json_command(&format!("replay {PLAN_ARGUMENTS}"), 0);
    let trace_hash = replay["trace_hash"].as_str().unwrap();
    let log = command.wait_for_exit(Some(0));
    assert_contains(&log, &format!("trace hash {trace_hash}, Pass"));
}

#[test]
fn debugger_steps_through_typescript_without_a_timeout_and_keeps_the_trace_hash() {
    assert_last_edit_is_debugged(&create_workspace(None), LONG_PAUSE_MILLIS);
}

#[test]
fn part_that_handles_the_event_selects_the_debugger() {
    let manifest =
        "version = 1\nclient = 'typescript'\n[[services]]\nname = 'server'\nproject = 'python'\n";
    let workspace = create_workspace(Some(manifest));
    // The first event starts the backend.
    let output = workspace.run_command(&format!("replay {PLAN_ARGUMENTS} --debug-event 0"), 0);
    let words = shlex::split(&output.stdout).unwrap();
    assert_eq!(words[..2], ["gdb", "--args"]);
    std::fs::remove_dir_all(Path::new(&words[2]).parent().unwrap()).unwrap();
    assert_last_edit_is_debugged(&workspace, 0);
}

#[test]
fn concurrent_inspectors_have_their_own_ports_and_end_with_their_commands() {
    let workspace = create_workspace(None);
    let sessions = [(); 2].map(|()| start_debugging(&workspace, "0"));
    let [first_address, second_address] =
        (sessions.each_ref()).map(|(_, url)| url.split('/').nth(2).unwrap().to_owned());
    assert_ne!(first_address, second_address);
    let mut connection = TcpStream::connect(second_address).unwrap();
    connection.set_nonblocking(true).unwrap();
    for (mut command, _) in sessions {
        send_signal(command.get_process_id(), Signal::TERM);
        command.wait_for_exit(Some(4));
    }
    wait_until(|| match std::io::Read::read(&mut connection, &mut [0]) {
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => None,
        _ => Some(()),
    });
}
