//! The replay of a failure on a machine with another version of Node.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::project::assert_contains;

/// It runs the real Node, as the shim of a version manager does.
const SHIM_SCRIPT: &str = "#!/bin/sh\nPATH=${PATH#*:} exec node \"$@\"";
const OTHER_MINOR_VERSION: &str = "$(node --version | cut -d. -f1).999.0";
const ENGINE: &str = r#"export default {
    name: "failing",
    model: "custom",
    contract: { editKinds: ["add"], acknowledgementLevels: [] },
    startBackend() { throw new Error("defect"); },
    startClient: () => ({ applyEdit() {}, readState: () => 0 }),
};"#;

/// Returns a stand-in for a Node that cannot be copied into a build, as Debian's. It reports `version`
/// unless that is empty, and otherwise runs the real one.
pub fn create_fixed_node_script(version: &str) -> String {
    format!(
        r#"#!/bin/sh
PATH=${{PATH#*:}}
[ "$1" = --version ] && [ -n "{version}" ] && exec echo "{version}"
[ "$1" = --print ] && exec echo '{{"program":"","libraries":[],"defines":["NODE_SHARED_BUILTIN_A"]}}'
exec node "$@"
"#
    )
}

/// A project whose first seed has failed, with the directory `other` of a stand-in for `node`.
struct FailedProject(tempfile::TempDir);

impl FailedProject {
    /// The campaign runs with `build_script` as `node`.
    fn create(build_script: &str, other_script: &str) -> Self {
        let project = Self(tempfile::tempdir().unwrap());
        for (name, content) in [
            ("build/node", build_script),
            ("other/node", other_script),
            ("package.json", "{}"),
            ("src/engine.ts", ENGINE),
            ("scenario.toml", "client_count = 1\nedit_count = 1"),
        ] {
            let path = project.0.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, content).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        let campaign = "run --engine . --scenario scenario.toml --seed-count 1 --jobs 1 \
                        --max-shrink-count 0 --timeout 10m --output-directory output";
        project.run_syncsim(campaign, "build", 1);
        project
    }

    /// Returns stdout. `node_directory` is first on the PATH.
    fn run_syncsim(&self, arguments: &str, node_directory: &str, expected_status: i32) -> String {
        let node_directory = self.0.path().join(node_directory);
        let path = std::env::var("PATH").unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_syncsim"));
        command.args(arguments.split(' ')).current_dir(&self.0);
        command.env("PATH", format!("{}:{path}", node_directory.display()));
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

#[test]
fn failure_replays_on_the_node_of_its_build_whatever_is_installed() {
    let project = FailedProject::create(SHIM_SCRIPT, "#!/bin/sh\nexit 9");
    project.run_syncsim("replay output/failures/0.json", "other", 1);
}

#[test]
fn differing_replay_of_a_build_without_node_names_another_version() {
    let project = FailedProject::create(
        &create_fixed_node_script(""),
        &create_fixed_node_script(OTHER_MINOR_VERSION),
    );
    let directory = project.0.path();
    let run_syncsim = |arguments, node_directory, expected_status| {
        project.run_syncsim(arguments, node_directory, expected_status)
    };
    let replay = "replay output/failures/0.json";
    run_syncsim(replay, "other", 1);

    // Another hash stands for a result that depends on the version.
    let file_path = directory.join("output/failures/0.json");
    let mut file: serde_json::Value =
        serde_json::from_slice(&fs::read(&file_path).unwrap()).unwrap();
    file["trace_hash"] = "1".repeat(32).into();
    fs::write(&file_path, file.to_string()).unwrap();
    assert_contains(&run_syncsim(replay, "other", 3), ".999.0");
    let replay_all = "replay output/failures";
    assert_contains(&run_syncsim(replay_all, "other", 3), ".999.0");
    assert!(!run_syncsim(replay_all, "build", 3).contains("Node"));
    let output = run_syncsim(replay, "build", 3);
    assert_contains(&output, "failure file was edited");
    assert_contains(&output, "worker had another version of Node");
}
