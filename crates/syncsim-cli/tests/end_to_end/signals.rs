//! A signal in the phases of a command that precede or follow its campaign.

use rustix::process::Signal;

use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

/// The build lasts as long as its directory exists.
const MANIFEST: &str = r#"version = 1
command = ["true"]
build_command = ["sh", "-c", "touch started; while [ -e started ]; do sleep 0.1; done"]
"#;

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
    let fifo_path = workspace.get_path("out/problem_ids.json");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, 0o600.into()).unwrap();
    std::fs::remove_file(workspace.get_path("out/report.html")).unwrap();
    let mut command = workspace.start_command(run);
    let writer = std::fs::File::options()
        .write(true)
        .open(&fifo_path)
        .unwrap();
    send_signal(command.get_process_id(), Signal::TERM);
    wait_until(|| {
        command
            .read_log()
            .contains("interrupted by SIGTERM")
            .then_some(())
    });
    drop(writer);
    command.wait_for_exit(Some(1));
    assert!(workspace.get_path("out/report.html").exists());
}
