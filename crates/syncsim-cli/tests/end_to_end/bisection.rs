//! `git bisect run syncsim replay`.

use std::os::unix::fs::symlink;
use std::process::Command;

use crate::workspace::{RUN, Workspace, assert_contains};

const BROKEN_MANIFEST: &str =
    "version = 1\ncommand = [\"./engine\"]\nbuild_command = [\"false\"]\n";

#[track_caller]
fn run_git(workspace: &Workspace, arguments: &[&str]) -> String {
    let output = Command::new("git")
        .args([
            "-c",
            "user.name=test",
            "-c",
            "user.email=test@example.invalid",
        ])
        .args(arguments)
        .env("GIT_CONFIG_GLOBAL", "/dev/null")
        .current_dir(workspace.get_path("."))
        .output()
        .unwrap();
    assert!(output.status.success(), "git {arguments:?}: {output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn commit_that_does_not_build_is_skipped() {
    let workspace = Workspace::new();
    let failure_path = workspace.create_failure_file();
    workspace.run_command(&format!("{RUN} --seed-count 1 --output-directory good"), 0);
    let [good, bad] = ["good/builds", "out/builds"]
        .map(|directory| format!("{directory}/{}", workspace.list_directory(directory)[0]));
    workspace.write_file("broken/syncsim.toml", BROKEN_MANIFEST);
    run_git(&workspace, &["init"]);
    // Git tests one of the commits 3 and 4 first.
    for (number, target) in [&*good, &good, &good, "broken", "broken", &good, &bad, &bad]
        .iter()
        .enumerate()
    {
        _ = std::fs::remove_file(workspace.get_path("engine"));
        symlink(target, workspace.get_path("engine")).unwrap();
        run_git(&workspace, &["add", "engine"]);
        run_git(
            &workspace,
            &[
                "commit",
                "--allow-empty",
                "--message",
                &format!("commit {number}"),
            ],
        );
    }
    let replay = format!("replay {failure_path} --ignore-saved-options --engine");
    let stderr = workspace.run_command(&format!("{replay} broken"), 2).stderr;
    assert_contains(&stderr, "false");

    run_git(&workspace, &["bisect", "start", "HEAD", "HEAD~7"]);
    workspace.run_command("replay out --engine broken", 125);
    workspace.run_command(&format!("replay out/failures --engine {bad}"), 1);
    // Without `--engine`, the command cannot be a step of the bisection.
    workspace.run_command("replay missing.json", 2);
    let mut arguments = vec!["bisect", "run", env!("CARGO_BIN_EXE_syncsim")];
    arguments.extend(replay.split(' ').chain(["engine"]));
    assert_contains(&run_git(&workspace, &arguments), "Exit status 125 skips it");
    let subject = run_git(&workspace, &["log", "-1", "--format=%s", "refs/bisect/bad"]);
    assert_eq!(subject.trim(), "commit 6");
}
