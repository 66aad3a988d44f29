//! A failure that does not replay under another version of Node.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::project::assert_contains;

/// It reports another minor version, and otherwise runs the real one.
const NODE_SCRIPT: &str = r#"#!/bin/sh
PATH=${PATH#*:}
[ "$1" = --version ] && exec echo "$(node --version | cut -d. -f1).999.0"
exec node "$@"
"#;
const ENGINE: &str = r#"export default {
    name: "failing",
    model: "custom",
    contract: { editKinds: ["add"], acknowledgementLevels: [] },
    startBackend() { throw new Error("defect"); },
    startClient: () => ({ applyEdit() {}, readState: () => 0 }),
};"#;

#[test]
fn differing_replay_names_another_version_of_node() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    fs::create_dir(directory.join("src")).unwrap();
    for (name, content) in [
        ("node", NODE_SCRIPT),
        ("package.json", "{}"),
        ("src/engine.ts", ENGINE),
        ("scenario.toml", "client_count = 1\nedit_count = 1"),
    ] {
        fs::write(directory.join(name), content).unwrap();
    }
    fs::set_permissions(directory.join("node"), fs::Permissions::from_mode(0o755)).unwrap();
    let run_syncsim = |arguments: &str, path: &str, expected_status: i32| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_syncsim"));
        command.args(arguments.split(' ')).current_dir(directory);
        let output = command.env("PATH", path).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let path = std::env::var("PATH").unwrap();
    let other_path = format!("{}:{path}", directory.display());
    let campaign = "run --engine . --scenario scenario.toml --seed-count 1 --jobs 1 \
                    --max-shrink-count 0 --timeout 10m --output-directory output";
    run_syncsim(campaign, &path, 1);
    let replay = "replay output/failures/0.json";
    run_syncsim(replay, &other_path, 1);

    // Another hash stands for a result that depends on the version.
    let file_path = directory.join("output/failures/0.json");
    let mut file: serde_json::Value =
        serde_json::from_slice(&fs::read(&file_path).unwrap()).unwrap();
    file["trace_hash"] = "1".repeat(32).into();
    fs::write(&file_path, file.to_string()).unwrap();
    assert_contains(&run_syncsim(replay, &other_path, 3), ".999.0");
    let replay_all = "replay output/failures";
    assert_contains(&run_syncsim(replay_all, &other_path, 3), ".999.0");
    assert!(!run_syncsim(replay_all, &path, 3).contains("Node"));
    let output = run_syncsim(replay, &path, 3);
    assert_contains(&output, "failure file was edited");
    assert_contains(&output, "worker had another version of Node");
}
