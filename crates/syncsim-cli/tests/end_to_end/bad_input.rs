//! Bad input gets exit status 2 and a message that names the value, and nothing is written.

use crate::workspace::{Workspace, assert_contains};

#[test]
fn invalid_arguments_name_their_value() {
    let workspace = Workspace::new();
    let scenario = workspace.read_text("small.toml");
    workspace.write_file(
        "unknown_key.toml",
        scenario.replace("edit_count", "edit_cuont"),
    );
    workspace.write_file(
        "impossible.toml",
        scenario.replace("reorder_probability = 0.3", "reorder_probability = 1.3"),
    );
    workspace.write_file("utf16.toml", [0xff, 0xfe, b'v', 0]);
    workspace.write_file("empty.toml", "# Nothing but a comment.\n");
    workspace.write_file("notes.txt", "not a runner");
    std::fs::create_dir(workspace.get_path("empty")).unwrap();
    let names = workspace.list_directory("");
    for (arguments, expected) in [
        ("run --scenario unknown_key.toml", "edit_cuont"),
        ("run --scenario unknown_key.toml", "line 4"),
        ("run --scenario impossible.toml", "1.3"),
        ("run --scenario empty.toml", "the scenario is empty"),
        ("run --scenario utf16.toml", "utf16.toml is not UTF-8"),
        ("run --scenario /dev/zero", "larger than the limit"),
        (
            "run --scenario relaese",
            "relaese is neither a file nor a preset",
        ),
        (
            "run --first-seed 18446744073709551615 --seed-count 2",
            "18446744073709551615",
        ),
        (
            "run --first-seed 18446744073709551616",
            "18446744073709551616",
        ),
        ("run --seed-count 0", "'0'"),
        ("run --seed-count 10000001", "10000001"),
        ("run --store-count 2", "expected 1, 3 or 5"),
        ("run --execution-count 3", "'3'"),
        ("run --jobs 0", "'0'"),
        ("run --timeout 10", "'10'"),
        ("run --engine notes.txt", "notes.txt"),
        ("run --engine /bin/sh", "/bin/sh"),
        ("run --engine missing", "missing"),
        ("run --engine empty", "empty"),
        ("run --engine-option bug", "KEY=VALUE"),
        ("run --engine-option bug=no_such_bug", "no_such_bug"),
        (
            "run --engine-option bug=retry_loop --engine-option bug=utf16_index",
            "given twice",
        ),
        ("run --output-directory notes.txt/out", "notes.txt/out"),
        ("run --output-directory notes.txt", "notes.txt"),
        ("run --farm missing.toml", "missing.toml"),
        ("replay missing.json", "missing.json"),
        ("replay empty", "no failure file"),
        ("replay notes.txt", "notes.txt"),
        ("trace --seed 1 --events 9..3", "9..3"),
        (
            "shrink --seed 1 --scenario small.toml --output failure.json",
            "nothing to shrink",
        ),
        (
            "build empty --output small.toml/engine.build",
            "the directory small.toml",
        ),
        ("build empty --output engine.build", "empty"),
        ("init .", "not empty"),
        ("farm init .", "not empty"),
        ("farm init farm --store-address 127.0.0.1", "127.0.0.1"),
        ("farm init farm --team Notes", "Notes"),
        ("farm up empty", "no node"),
        ("store --config notes.txt", "notes.txt"),
        ("worker --config missing.toml", "missing.toml"),
    ] {
        let output = workspace.run_command(arguments, 2);
        assert_contains(&output.stderr, expected);
        assert_eq!(
            (output.stdout.as_str(), workspace.list_directory("")),
            ("", names.clone()),
            "{arguments}"
        );
    }
}

#[test]
fn truncated_or_newer_failure_file_gets_a_clear_error() {
    let workspace = Workspace::new();
    let text = workspace.read_text(&workspace.create_failure_file());
    workspace.write_file(
        "out/failures/truncated.json",
        &text.as_bytes()[..text.len() / 2],
    );
    workspace.write_file(
        "out/failures/newer.json",
        text.replacen("\"version\": 1", "\"version\": 99", 1),
    );
    for command in ["replay", "shrink", "trace"] {
        assert_contains(
            &workspace
                .run_command(&format!("{command} out/failures/truncated.json"), 2)
                .stderr,
            "is truncated",
        );
        assert_contains(
            &workspace
                .run_command(&format!("{command} out/failures/newer.json"), 2)
                .stderr,
            "version 99",
        );
    }
    assert_eq!(
        workspace.run_json_command("replay out --engine reference", 2)["error_count"],
        2
    );
}

#[test]
fn engine_has_no_default_in_a_project_directory() {
    for language in ["rust", "typescript"] {
        let workspace = Workspace::new();
        workspace.run_command(&format!("init notes --language {language}"), 0);
        let replay_in_project = |options: &str| {
            let arguments = format!("replay --seed 0 --scenario ../small.toml {options}");
            let mut command = workspace.create_command(&arguments);
            command
                .current_dir(workspace.get_path("notes"))
                .output()
                .unwrap()
        };
        let output = replay_in_project("");
        assert_eq!(output.status.code(), Some(2), "{language}");
        assert_contains(&String::from_utf8_lossy(&output.stderr), "pass --engine .");
        assert!(replay_in_project("--engine reference").status.success());
    }
}

#[test]
fn project_of_a_child_process_has_no_default_engine() {
    let workspace = Workspace::new();
    workspace.write_file(
        "syncsim.toml",
        "version = 1\ncommand = ['python3', 'engine.py']",
    );
    let output = workspace.run_command("replay --seed 1 --scenario small.toml", 2);
    assert_contains(&output.stderr, "pass --engine .");
}

#[test]
fn scenario_may_have_one_mebibyte() {
    let workspace = Workspace::new();
    let mut text = workspace.read_text("small.toml") + "#";
    text += &"x".repeat((1 << 20) - text.len());
    workspace.write_file("large.toml", &text);
    workspace.run_command("check --scenario large.toml --jobs 1", 0);
    workspace.write_file("large.toml", text + "x");
    let output = workspace.run_command("check --scenario large.toml", 2);
    assert_contains(&output.stderr, "limit of 1048576 bytes");
}

#[test]
fn cargo_features_reach_cargo_and_are_refused_elsewhere() {
    let workspace = Workspace::new();
    let manifest = "[package]\nname = 'a'\nedition = '2024'\n[features]\nb = []\n[workspace]";
    workspace.write_file("a/Cargo.toml", manifest);
    let source = "#[cfg(feature = \"b\")] compile_error!(\"b is enabled\"); fn main() {}";
    workspace.write_file("a/src/main.rs", source);
    for options in ["--features b", "--all-features"] {
        let output = workspace.run_command(&format!("check --engine a {options}"), 2);
        assert_contains(&output.stderr, "error: b is enabled");
    }
    let output = workspace.run_command("check --engine reference --features b", 2);
    assert_contains(&output.stderr, "project directory");
}

#[test]
fn invalid_projects_name_the_file_and_the_cause() {
    let workspace = Workspace::new();
    let stdio = "version = 1\ncommand = ['python3']\n";
    let process = "version = 1\nhost = 'process'\n";
    let client = "[client]\ncommand = ['true']";
    for (manifest, expected) in [
        (
            format!("{stdio}files = ['absent.py']"),
            "files has \"absent.py\", which cannot be read",
        ),
        (
            format!("{process}files = ['absent.py']\n{client}"),
            "files has \"absent.py\"",
        ),
        (
            format!("{process}system_files = ['/absent']\n{client}"),
            "system_files has \"/absent\"",
        ),
        (
            format!("{process}{client}\ninitial_files = {{ data = 'absent' }}"),
            "initial_files has",
        ),
        (
            format!("version = 1\nhost = 'Process'\n{client}"),
            "host is \"Process\", expected \"process\"",
        ),
        (
            "version = 1\nclient = '.'\n[[services]]\nname = 'api'\nproject = '.'".into(),
            "line 2: \".\" is this project itself",
        ),
        (format!("{stdio}{}", "a".repeat(1 << 20)), "line 3"),
        (
            "#".repeat((8 << 20) + 1),
            "larger than the limit of 8388608 bytes",
        ),
    ] {
        workspace.write_file("project/syncsim.toml", manifest);
        let stderr = workspace
            .run_command("build project --output engine.build", 2)
            .stderr;
        assert_contains(&stderr, "project/syncsim.toml: ");
        assert_contains(&stderr, expected);
        assert!(stderr.len() < 2000, "{} bytes", stderr.len());
    }
}

#[test]
fn oversized_files_are_refused_by_name() {
    let workspace = Workspace::new();
    let create_sparse_file = |path: &str, mebibytes: u64| {
        workspace.write_file(path, "");
        let file = std::fs::File::options()
            .write(true)
            .open(workspace.get_path(path));
        file.unwrap().set_len(mebibytes << 20).unwrap();
    };
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/schema/python");
    for name in ["engine.py", "syncsim.toml"] {
        let content = std::fs::read(format!("{example}/{name}")).unwrap();
        workspace.write_file(&format!("schema/{name}"), content);
    }
    create_sparse_file("schema/schema.toml", 9);
    create_sparse_file("client.toml", 200);
    create_sparse_file("out/campaign.json", 200);
    workspace.write_file(
        "large/syncsim.toml",
        "version = 1\ncommand = ['sh']\nfiles = ['.']",
    );
    create_sparse_file("large/model.bin", 1500);
    create_sparse_file("large/runtime.bin", 600);
    for (arguments, expected) in [
        (
            "check --engine schema",
            "\"schema.toml\": it is larger than the limit",
        ),
        (
            "farm status --farm client.toml",
            "client.toml: it is larger than the limit",
        ),
        (
            "run --output-directory out",
            "campaign.json is larger than the limit",
        ),
        (
            "check --engine large",
            "1500.0 MiB  large/model.bin\n       600.0 MiB  large/runtime.bin",
        ),
    ] {
        assert_contains(&workspace.run_command(arguments, 2).stderr, expected);
    }
}

#[test]
fn replay_reads_every_failure_file_of_a_directory() {
    let workspace = Workspace::new();
    let failure = workspace.read_text(&workspace.create_failure_file());
    workspace.write_file("regressions/upper.JSON", &failure);
    workspace.write_file("regressions/failures/nested.json", &failure);
    workspace.write_file("regressions/saved.json.orig", &failure);
    let output = workspace.run_command("replay regressions --engine reference", 1);
    assert_contains(&output.stdout, "upper.JSON");
    assert_contains(&output.stdout, "nested.json");
    assert_contains(&output.stderr, "saved.json.orig is not read");
}
