//! A signal in the phases of a command that precede or follow its campaign.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::workspace::{BackgroundCommand, Workspace, assert_contains, send_signal, wait_until};

/// The build lasts as long as its directory exists.
const MANIFEST: &str = r#"version = 1
command = ["true"]
build_command = ["sh", "-c", "touch started; while [ -e started ]; do sleep 0.1; done"]
"#;

/// Replaces the file at `path`, if there is one.
fn create_fifo(workspace: &Workspace, path: &str) {
    let path = workspace.get_path(path);
    _ = std::fs::remove_file(&path);
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
}

/// Waits until a command opens the FIFO at `path`. Then unlinks it, and returns its write end.
fn wait_for_reader(workspace: &Workspace, path: &str) -> File {
    let path = workspace.get_path(path);
    let writer = File::options().write(true).open(&path).unwrap();
    std::fs::remove_file(path).unwrap();
    writer
}

fn interrupt_command(command: &BackgroundCommand) {
    send_signal(command.get_process_id(), Signal::TERM);
    wait_until(|| {
        command
            .read_log()
            .contains("interrupted by SIGTERM")
            .then_some(())
    });
}

#[test]
fn signal_during_the_build_exits_with_4() {
    for (command, signal) in [
        ("run", Signal::TERM),
        ("run", Signal::INT),
        ("replay --seed 0", Signal::TERM),
    ] {
        let workspace = Workspace::new();
        workspace.write_file("engine/syncsim.toml", MANIFEST);
        let mut command = workspace.start_command(&format!("{command} --engine engine"));
        wait_until(|| workspace.get_path("engine/started").exists().then_some(()));
        send_signal(command.get_process_id(), signal);
        assert_contains(&command.wait_for_exit(Some(4)), "interrupted by SIG");
    }
}

#[test]
fn signal_during_the_analysis_writes_the_results() {
    let workspace = Workspace::new();
    let run = "run --scenario quick --seed-count 4 --jobs 1 --engine-option bug=duplicate_applied --output-directory out";
    workspace.run_command(run, 1);
    // The analysis reads this file near its end, and so waits for `writer`.
    create_fifo(&workspace, "out/problem_ids.json");
    std::fs::remove_file(workspace.get_path("out/report.html")).unwrap();
    let mut command = workspace.start_command(run);
    let writer = wait_for_reader(&workspace, "out/problem_ids.json");
    interrupt_command(&command);
    drop(writer);
    command.wait_for_exit(Some(1));
    assert!(workspace.get_path("out/report.html").exists());
}

/// Returns the problems, each seed's problem, and each failure file's `problem_members`.
fn read_analysis(workspace: &Workspace) -> (Value, Vec<Value>, Vec<Value>) {
    let read_members =
        |name| workspace.read_json(&format!("out/failures/{name}"))["problem_members"].take();
    let names = workspace.list_directory("out/failures");
    (
        workspace.read_json("out/summary.json")["problems"].take(),
        workspace.read_verdicts("out"),
        names.into_iter().map(read_members).collect(),
    )
}

#[test]
fn same_command_repeats_an_analysis_that_a_signal_or_the_timeout_interrupted() {
    const RUN: &str = "run --scenario quick --first-seed 10 --seed-count 10 --jobs 2 --output-directory out \
        --engine-option bug=ack_before_sync,duplicate_applied,echo_resurrects_note";
    const WARNING: &str = "interrupted the analysis";
    const GRACE_PERIOD: Duration = Duration::from_secs(2);
    const TIMEOUT: Duration = Duration::from_secs(10);
    let workspace = Workspace::new();
    assert!(!workspace.run_command(RUN, 1).stderr.contains(WARNING));
    let expected = read_analysis(&workspace);
    let read_flag = || workspace.read_json("out/summary.json")["analysis_interrupted"].take();
    let check_repetition = |log: String| {
        assert_ne!(read_analysis(&workspace), expected);
        let interrupted_flag = read_flag();
        let stderr = workspace.run_command(RUN, 1).stderr;
        assert_eq!(read_analysis(&workspace), expected);
        assert_eq!((interrupted_flag, read_flag()), (true.into(), false.into()));
        assert_contains(&log, WARNING);
        assert!(!stderr.contains(WARNING), "{stderr}");
    };

    // The integrity check reads the report last. An empty one makes the command repeat the analysis.
    create_fifo(&workspace, "out/report.html");
    let mut command = workspace.start_command(RUN);
    let report_writer = wait_for_reader(&workspace, "out/report.html");
    // The analysis reads each failure file before it executes a plan.
    let failure_path = format!("out/{}", expected.0[0]["failure_file"].as_str().unwrap());
    let failure_text = workspace.read_text(&failure_path);
    create_fifo(&workspace, &failure_path);
    drop(report_writer);
    let mut failure_writer = wait_for_reader(&workspace, &failure_path);
    workspace.write_file(&failure_path, &failure_text);
    interrupt_command(&command);
    std::thread::sleep(GRACE_PERIOD);
    failure_writer.write_all(failure_text.as_bytes()).unwrap();
    drop(failure_writer);
    check_repetition(command.wait_for_exit(Some(1)));

    create_fifo(&workspace, "out/report.html");
    let mut command = workspace.start_command(&format!("{RUN} --timeout {}s", TIMEOUT.as_secs()));
    let report_writer = wait_for_reader(&workspace, "out/report.html");
    std::thread::sleep(TIMEOUT + GRACE_PERIOD);
    drop(report_writer);
    check_repetition(command.wait_for_exit(Some(1)));
}
