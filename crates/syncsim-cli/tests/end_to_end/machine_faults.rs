//! Machines that lose their temporary files or have resource limits.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::farm::FarmGuard;
use crate::workers::{start_store, start_worker};
use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

const PYTHON_CAMPAIGN: &str = concat!(
    "--engine '",
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/conformance/python' --scenario '",
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/conformance/scenario.toml' --seed-count 2 --timeout 5m"
);

/// Returns a handle of `workspace` whose commands start after the shell command `setup`.
fn use_shell_setup(workspace: &Workspace, setup: &str) -> Workspace {
    let script = workspace.get_path("syncsim.sh");
    let program = env!("CARGO_BIN_EXE_syncsim");
    let text = format!("#!/usr/bin/env bash\n{setup} && exec '{program}' \"$@\"\n");
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, Permissions::from_mode(0o755)).unwrap();
    workspace.with_program(script)
}

#[test]
fn hard_limit_is_refused_by_name_and_soft_limit_is_raised() {
    let workspace = Workspace::new();
    let run = format!("run {PYTHON_CAMPAIGN} --jobs 1");
    let limits = [
        ("-v", 8_000_000),
        ("-d", 8_000_000),
        ("-n", 200),
        ("-s", 4096),
        ("-f", 4_000_000),
        ("-t", 3600),
    ];
    for (option, value) in limits {
        let limited = use_shell_setup(&workspace, &format!("ulimit {option} {value}"));
        let stderr = limited.run_command(&run, 3).stderr;
        assert_contains(&stderr, &format!("(`ulimit {option}`) is "));
    }
    let soft_limits = limits.map(|(option, value)| format!("ulimit -S {option} {value}"));
    use_shell_setup(&workspace, &soft_limits.join(" && ")).run_command(&run, 0);
}

#[test]
fn memory_limit_that_a_worker_cannot_give_blocks_only_its_campaign() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let _worker = start_worker(&use_shell_setup(&workspace, "ulimit -d 8388608"), "limited");
    let campaign = "--scenario small.toml --farm farm --seed-count 20";
    let submit = format!("campaign submit {campaign} --memory-limit 8192");
    let id = workspace.run_command(&submit, 0).stdout;
    let get_status = format!("campaign status {} --farm farm", id.trim());
    let has_reason = || {
        workspace
            .run_command(&get_status, 4)
            .stdout
            .contains("ulimit -d")
    };
    wait_until(|| has_reason().then_some(()));
    workspace.run_command(&format!("run {campaign} --timeout 3m"), 0);
}

#[test]
#[cfg(target_os = "linux")]
fn damaged_runtime_behind_a_script_is_refused() {
    check_damaged_runtime_is_refused("exec \"$runtime\" \"$@\"");
}

#[test]
fn damaged_runtime_of_a_program_that_starts_after_configure_is_refused() {
    // The relay leaves a helper running before it passes on the second response.
    check_damaged_runtime_is_refused(
        r#"PATH=${PATH#*:}
        python3 "$@" | {
            read -r line; printf '%s\n' "$line"
            read -r line
            "$runtime" -c 'import os, time; os.fork() or (os.close(1), time.sleep(3600))' | cat
            printf '%s\n' "$line"
            exec cat
        }"#,
    );
}

/// `script` replaces `python3`. Its variable `runtime` is the program whose library gets damaged.
fn check_damaged_runtime_is_refused(script: &str) {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let runtime = workspace.get_path("venv/bin/python3");
    let shim = format!("#!/bin/sh\nruntime='{}'\n{script}\n", runtime.display());
    fs::create_dir(workspace.get_path("shims")).unwrap();
    workspace.write_file("shims/python3", &shim);
    let setup = "test -e venv || python3 -m venv --copies --without-pip venv; \
        chmod +x shims/python3 && for directory in venv/lib/python3*; do echo 1 > $directory/lazy.py; done \
        && export PATH=\"$PWD/shims:$PATH\" SYNCSIM_RUNTIME_PATHS=\"$PWD/venv:$PWD/shims\"";
    let _worker = start_worker(&use_shell_setup(&workspace, setup), "worker");
    workspace.run_command(&format!("run {PYTHON_CAMPAIGN} --farm farm"), 0);

    let library = workspace.list_directory("venv/lib").remove(0);
    workspace.write_file(&format!("venv/lib/{library}/lazy.py"), "\0\0");
    let (campaign, _) = PYTHON_CAMPAIGN.split_once(" --seed-count").unwrap();
    let submit = format!("campaign submit {campaign} --seed-count 3 --farm farm");
    let id = workspace.run_command(&submit, 0).stdout;
    let get_status = format!("campaign status {} --farm farm", id.trim());
    let has_reason = || {
        workspace
            .run_command(&get_status, 4)
            .stdout
            .contains("lazy.py")
    };
    wait_until(|| has_reason().then_some(()));
}

#[test]
fn ignored_and_blocked_signals_of_the_parent_change_no_result() {
    let workspace = Workspace::new();
    let program = env!("CARGO_BIN_EXE_syncsim");
    let command = "replay --seed 0 --scenario small.toml --engine-option leak=thread";
    let expected = workspace.run_json_command(command, 3);
    for option in ["--ignore-signal", "--block-signal"] {
        let machine = use_shell_setup(&workspace, &format!("exec env {option} '{program}' \"$@\""));
        assert_eq!(machine.run_json_command(command, 3), expected, "{option}");
    }
}

#[test]
fn worker_replaces_deleted_build_files_and_leaves_none_after_sigterm() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let machine = use_shell_setup(&workspace, "mkdir tmp && export TMPDIR=\"$PWD/tmp\"");
    let mut worker = start_worker(&machine, "worker");
    let run = format!("run {PYTHON_CAMPAIGN} --farm farm --output-directory");
    workspace.run_command(&format!("{run} first"), 0);

    let extraction = workspace.list_directory("worker/extracted").remove(0);
    let engine_path = format!("worker/extracted/{extraction}/files/engine.py");
    fs::remove_file(workspace.get_path(&engine_path)).unwrap();
    workspace.run_command(&format!("{run} second"), 0);
    for directory in ["tmp", "worker"] {
        fs::remove_dir_all(workspace.get_path(directory)).unwrap();
    }
    workspace.run_command(&format!("{run} third"), 0);
    assert_eq!(
        workspace.read_verdicts("third"),
        workspace.read_verdicts("first")
    );

    send_signal(worker.get_process_id(), Signal::TERM);
    let log = worker.wait_for_exit(Some(0));
    assert!(!log.contains("cannot run the build"), "{log}");
    assert_eq!(workspace.list_directory("worker/extracted"), [""; 0]);
}

#[test]
fn farm_status_says_that_no_worker_can_run_a_build_and_tells_only_its_team_why() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1 --team notes,search", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    let (campaign, _) = PYTHON_CAMPAIGN.split_once(" --timeout").unwrap();
    workspace.run_command(
        &format!("campaign submit {campaign} --farm farm/clients/notes"),
        0,
    );
    let get_status =
        |team: &str| (workspace.run_command(&format!("farm status farm/clients/{team}"), 0)).stdout;
    assert_contains(&get_status("notes"), "No worker is connected");

    let _worker = start_worker(&use_shell_setup(&workspace, "ulimit -v 8000000"), "limited");
    let is_blocked = |text: &String| text.contains("No worker can run the build of 1 campaign");
    let status = wait_until(|| Some(get_status("notes")).filter(is_blocked));
    assert_contains(&status, "ulimit -v");
    let status = get_status("search");
    assert!(
        !is_blocked(&status) && !status.contains("ulimit -v"),
        "{status}"
    );
}

#[test]
fn failure_with_a_huge_message_is_shrunk() {
    let workspace = Workspace::new();
    workspace.write_file(
        "tiny.toml",
        "client_count = 1\nedit_count = 2\nduration = \"1m\"\n",
    );
    let engine = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/conformance/misbehaving"
    );
    let run = format!(
        "run --engine '{engine}' --engine-option misbehavior=large_error --scenario tiny.toml \
         --seed-count 1 --jobs 1 --timeout 5m"
    );
    assert_contains(&workspace.run_command(&run, 1).stdout, ", 1 shrunk");
}
