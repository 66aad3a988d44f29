//! The gate, `replay` and `campaign export` with engines that run as child processes.

use std::fs;

use rustix::process::Signal;

use crate::project::resolve_path;
use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

const SCENARIO: &str = "client_count = 1\nedit_count = 2\nduration = '1m'\nswarm = false\n";
const RUN: &str =
    "run --engine engine --scenario scenario.toml --seed-count 1 --jobs 2 --execution-count 1";
const ENGINE: &str = r#"import { validateEdit } from "./edits.ts";
export default {
    name: "edits",
    model: "custom",
    contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: [] },
    startBackend() {},
    startClient: () => ({ applyEdit() { validateEdit(); }, readState: () => 0 }),
};"#;

/// The client imports a module with `other_source`, and then calls a function with `body` for each edit.
fn write_typescript_project(workspace: &Workspace, other_source: &str, body: &str) {
    workspace.write_file("scenario.toml", SCENARIO);
    workspace.write_file("engine/package.json", r#"{"type": "module"}"#);
    workspace.write_file("engine/src/other.ts", other_source);
    workspace.write_file(
        "engine/src/engine.ts",
        format!("import './other.ts';\n{ENGINE}"),
    );
    let source = format!(
        "function normalize() {{\n{body}\n}}\nexport function validateEdit() {{ normalize(); }}"
    );
    workspace.write_file("engine/src/edits.ts", source);
}

#[test]
fn exception_is_known_under_another_bundled_name_and_id_but_not_with_another_code() {
    let workspace = Workspace::new();
    let create_id =
        "Array.from('01234567', () => 'abcdefghij'[Math.floor(Math.random() * 10)]).join('')";
    let create_body = |code| format!("throw new Error(`E{code}: no lock '${{{create_id}}}'`);");
    write_typescript_project(&workspace, "", &create_body(404));
    workspace.run_command(&format!("{RUN} --output-directory baseline"), 1);
    let run = format!("{RUN} --known-failures baseline --baseline baseline");

    let other_source = "function normalize() { return 1; } console.log(normalize());";
    write_typescript_project(
        &workspace,
        other_source,
        &format!("Math.random();\n{}", create_body(404)),
    );
    // Every edit throws, so no seed has a passing remainder.
    let summary = workspace.query_json(&run);
    assert_eq!(
        summary["known_failures"]["untested_seed_count"], 1,
        "{summary}"
    );
    assert_contains(
        summary["problems"][0]["kind"].as_str().unwrap(),
        "at normalize in",
    );

    write_typescript_project(&workspace, "", &create_body(500));
    let summary = workspace.run_json_command(&run, 1);
    assert_eq!(summary["problems"][0]["is_known"], false, "{summary}");
}

/// The Python engine executes `statement` for each `request`.
fn write_python_project(workspace: &Workspace, statement: &str) {
    let source = fs::read_to_string(resolve_path("tests/conformance/python/engine.py")).unwrap();
    let line = "        request = json.loads(line)\n";
    let source = source.replace(line, &format!("{line}        {statement}\n"));
    workspace.write_file("engine/engine.py", source);
    workspace.write_file("engine/data/placeholder", "");
    let manifest = "version = 1\ncommand = ['python3', 'engine.py']\nfiles = ['engine.py', 'data']";
    workspace.write_file("engine/syncsim.toml", manifest);
    workspace.write_file("scenario.toml", SCENARIO);
}

#[test]
fn replay_and_trace_double_the_cpu_timeout_as_a_campaign_does() {
    let workspace = Workspace::new();
    write_python_project(
        &workspace,
        "if request['type'] == 'apply_edit': import time; \
         all(iter(lambda: time.process_time() < 2, False)); raise ValueError('defect')",
    );
    let options = "--engine engine --scenario scenario.toml --seed 0 --cpu-timeout 1500ms";
    let output = workspace.run_command(&format!("replay {options}"), 1);
    assert_contains(&output.stdout, "ValueError");
    let trace = workspace
        .run_command(&format!("trace {options} --json"), 0)
        .stdout;
    let first_line = trace.lines().next().unwrap();
    assert_eq!(trace.matches(first_line).count(), 1, "{trace}");
}

#[test]
fn export_keeps_the_files_of_a_large_build_in_the_cache() {
    let workspace = Workspace::new();
    write_python_project(&workspace, "pass");
    // The build exceeds 256 MiB.
    for index in 0..33 {
        let path = format!("engine/data/{index}");
        workspace.write_file(&path, &path);
        let file = fs::File::options()
            .write(true)
            .open(workspace.get_path(&path));
        file.unwrap().set_len(8 << 20).unwrap();
    }
    workspace.run_command("farm init farm --store-count 1", 0);
    let _store = workspace.start_command("store --config farm/store-1/store.toml");
    let run_with_cache = |arguments: &str, cache_name| {
        let mut command =
            workspace.create_command(&format!("campaign {arguments} --farm farm --json"));
        let output = command
            .env("XDG_CACHE_HOME", workspace.get_path(cache_name))
            .output();
        serde_json::from_slice::<serde_json::Value>(&output.unwrap().stdout).unwrap()
    };
    let submit = "submit --engine engine --scenario scenario.toml --seed-count 1";
    let campaign = run_with_cache(submit, "first")["campaign_id"].take();
    run_with_cache(
        &format!(
            "export {} --output-directory out",
            campaign.as_str().unwrap()
        ),
        "second",
    );
    let mut command = std::process::Command::new("find");
    let output = command
        .arg(workspace.get_path("second"))
        .args(["-size", "8M"])
        .output();
    assert_eq!(
        String::from_utf8(output.unwrap().stdout)
            .unwrap()
            .lines()
            .count(),
        33
    );
}

#[test]
fn interrupted_shrink_leaves_no_temporary_file() {
    let workspace = Workspace::new();
    write_python_project(
        &workspace,
        "if request['type'] == 'apply_edit': import time; time.sleep(600)",
    );
    let mut command = workspace.start_command(
        "shrink --engine engine --scenario scenario.toml --seed 0 --output saved/0.json",
    );
    wait_until(|| workspace.get_path("saved").exists().then_some(()));
    send_signal(command.get_process_id(), Signal::TERM);
    command.wait_for_exit(Some(4));
    assert_eq!(workspace.list_directory("saved"), [""; 0]);
}

#[test]
fn interrupted_shrink_has_written_its_smallest_plan() {
    let workspace = Workspace::new();
    write_python_project(
        &workspace,
        "if request['type'] == 'apply_edit': import time; time.sleep(1); raise SystemExit(1)",
    );
    let mut command = workspace.start_command(
        "shrink --engine engine --scenario scenario.toml --seed 0 --jobs 1 --output saved/0.json",
    );
    wait_until(|| workspace.get_path("saved/0.json").exists().then_some(()));
    send_signal(command.get_process_id(), Signal::TERM);
    command.wait_for_exit(Some(4));
    assert_eq!(
        workspace.read_json("saved/0.json")["shrunk_failure"]["status"],
        "partial"
    );
    workspace.run_command("replay saved/0.json", 1);
}

#[test]
fn exception_with_another_cause_is_a_regression() {
    let workspace = Workspace::new();
    let write_cause = |message: &str| {
        let cause = format!("new AggregateError([new Error('{message}')])");
        let body = format!("throw new Error('sync failed', {{ cause: {cause} }});");
        write_typescript_project(&workspace, "", &body);
    };
    write_cause("the upload failed");
    workspace.run_command(&format!("{RUN} --output-directory old"), 1);
    write_cause("the database is corrupt");
    let command = format!("{RUN} --output-directory new --known-failures old --baseline old");
    let summary = workspace.run_json_command(&command, 1);
    assert_eq!(summary["problems"][0]["status"], "regression");
}

#[test]
fn crash_with_a_truncated_kind_and_message_replays_and_is_known_only_with_the_same_end() {
    let workspace = Workspace::new();
    let write_crash = |last_word: &str| {
        let error = format!("new Error('title '.repeat(3000) + '{last_word}')");
        let body = format!("throw Object.assign({error}, {{ name: 'Sync'.repeat(300) }});");
        write_typescript_project(&workspace, "", &body);
    };
    write_crash("differs");
    workspace.run_command(&format!("{RUN} --output-directory old"), 1);
    let failure = workspace.read_text("old/failures/0.json");
    assert_contains(&failure, "Sync [truncated]");
    workspace.run_command("replay old --original", 1);
    for (last_word, expected_status) in [("differs", "known"), ("vanished", "regression")] {
        write_crash(last_word);
        // Every plan fails, so a known failure leaves nothing tested.
        let command = format!("{RUN} --known-failures old --baseline old");
        let summary = workspace.run_json_command(&command, 1);
        assert_eq!(summary["problems"][0]["status"], expected_status);
    }
}

#[test]
fn crash_with_another_message_is_new_in_compare_although_its_trace_is_equal() {
    let workspace = Workspace::new();
    for (name, message) in [
        ("old", "the upload failed"),
        ("new", "the database is corrupt"),
    ] {
        write_typescript_project(&workspace, "", &format!("throw new Error('{message}');"));
        workspace.run_command(&format!("{RUN} --output-directory {name}"), 1);
    }
    workspace.run_command("compare old new", 1);
    workspace.run_command("compare new new", 0);
}

#[test]
fn masked_crash_with_another_code_is_new_in_compare() {
    let workspace = Workspace::new();
    let write_engine = |code: u32| {
        write_typescript_project(&workspace, "", "");
        workspace.write_file(
            "scenario.toml",
            SCENARIO.replace("edit_count = 2", "edit_count = 8"),
        );
        let body = format!(
            "(_, edit) {{ throw new Error(`HTTP ${{edit.kind === 'add' ? 404 : {code}}}`);"
        );
        let engine = (ENGINE.replace(r#"["add"]"#, r#"["add", "remove"]"#))
            .replace("() { validateEdit();", &body);
        workspace.write_file("engine/src/engine.ts", engine);
    };
    // The first edit of each of these seeds is an `add`.
    let run = RUN.replace("--seed-count 1", "--first-seed 2 --seed-count 3");
    write_engine(404);
    workspace.run_command(&format!("{run} --output-directory old"), 1);
    write_engine(500);
    let command = format!("{run} --output-directory new --known-failures old --baseline old");
    let summary = workspace.run_json_command(&command, 1);
    assert_eq!(summary["problems"][0]["status"], "regression");
    let path = summary["problems"][0]["failure_file"].as_str().unwrap();
    assert_contains(path, "masked_failures/");
    let comparison = workspace.run_json_command("compare old new", 1);
    assert_eq!(comparison["problems"][0]["status"], "new");
}

#[test]
fn campaign_resumes_in_a_nested_output_directory_among_its_files() {
    let workspace = Workspace::new();
    write_typescript_project(&workspace, "", "throw new Error('the upload failed');");
    workspace.write_file(
        "engine/package.json",
        r#"{"type": "module", "syncsim": {"files": ["."]}}"#,
    );
    for _ in 0..2 {
        workspace.run_command(&format!("{RUN} --output-directory engine/nightly/quick"), 1);
    }
}

/// The client crashes in the seconds whose remainder of a division by 3 is one of `phases`.
fn write_periodic_defect(workspace: &Workspace, phases: &[u64]) {
    let condition = format!("{phases:?}.includes(Math.floor(performance.now() / 1000) % 3)");
    let body = format!("if ({condition}) throw new Error('the row is locked');");
    write_typescript_project(workspace, "", &body);
    // A plan passes only if its edit is visible.
    let engine = (ENGINE.replace("validateEdit();", "validateEdit(); count++;"))
        .replace("() => 0", "() => count");
    workspace.write_file("engine/src/engine.ts", format!("let count = 0;\n{engine}"));
}

#[test]
fn committed_file_fails_until_the_fix_although_its_plan_passes() {
    let workspace = Workspace::new();
    write_periodic_defect(&workspace, &[0, 1, 2]);
    workspace.run_command(&format!("{RUN} --output-directory out"), 1);
    let replay = "replay out/failures/0.json --engine engine";
    let plans = [[0], [1]].map(|phases| {
        write_periodic_defect(&workspace, &phases);
        workspace.run_json_command(replay, 1)["plan"].clone()
    });
    assert!(plans.contains(&"variant".into()), "{plans:?}");
    workspace.run_command(
        "shrink out/failures/0.json --engine engine --output moved.json",
        0,
    );
    workspace.run_command("replay moved.json", 1);
    write_periodic_defect(&workspace, &[]);
    workspace.run_command(replay, 0);
}

#[cfg(target_os = "linux")]
#[test]
fn debugger_gets_the_traced_plan_and_not_its_failing_variant() {
    let workspace = Workspace::new();
    write_periodic_defect(&workspace, &[0, 1, 2]);
    workspace.run_command(&format!("{RUN} --output-directory out"), 1);
    let plan = "out/failures/0.json --engine engine";
    let has_failing_variant = |phase: u64| {
        write_periodic_defect(&workspace, &[phase]);
        workspace.run_json_command(&format!("replay {plan}"), 1)["plan"] == "variant"
    };
    assert!((0..2).any(has_failing_variant));
    // No event has this index, so the execution ends without waiting for a debugger.
    let output = workspace.run_command(&format!("replay {plan} --debug-event 1000000"), 0);
    let runner_path = std::path::PathBuf::from(&shlex::split(&output.stdout).unwrap()[2]);
    std::fs::remove_dir_all(runner_path.parent().unwrap()).unwrap();
    let trace = workspace.run_command(&format!("trace {plan}"), 0).stdout;
    let (_, result) = trace.rsplit_once("trace hash ").unwrap();
    let trace_hash = result.split_whitespace().next().unwrap();
    assert_contains(&output.stderr, &format!("trace hash {trace_hash}, Pass"));
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn panic_has_one_kind_and_problem_in_checkouts_of_any_name() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", SCENARIO);
    let run_checkout = |directory: &str, options: &str| {
        let manifest = "version = 1\nhost = 'process'\nmodel = 'rows'\nfiles = ['journal.py', 'client.py']\n\
            backend.command = ['./server']\nclient.command = ['python3', 'client.py']";
        workspace.write_file(&format!("{directory}/engine/syncsim.toml"), manifest);
        for name in ["journal.py", "client.py"] {
            let path = resolve_path(&format!("tests/conformance/process/python/{name}"));
            workspace.write_file(
                &format!("{directory}/engine/{name}"),
                fs::read(path).unwrap(),
            );
        }
        let source_path = format!("{directory}/src/main.rs");
        workspace.write_file(&source_path, r#"fn main() { panic!("defect") }"#);
        // Cargo passes an absolute path too, for a dependency outside the workspace.
        let status = std::process::Command::new("rustc")
            .args(["-Cstrip=symbols", "-o"])
            .arg(workspace.get_path(&format!("{directory}/engine/server")))
            .arg(workspace.get_path(&source_path))
            .status();
        assert!(status.unwrap().success());
        let run = RUN.replace("--engine engine", &format!("--engine {directory}/engine"));
        let command = format!("{run} --output-directory {directory}/out {options}");
        workspace.query_json(&command)["problems"][0].clone()
    };
    let first = run_checkout("notes", "");
    let text = workspace.read_text("notes/out/failures/0.json");
    assert_contains(&text, "at ../src/main.rs:1");
    let second = run_checkout(
        "ci/workspace",
        "--known-failures notes/out --baseline notes/out",
    );
    assert_eq!(
        (&second["id"], &second["status"]),
        (&first["id"], &"known".into())
    );

    // An earlier release has saved the name of the checkout.
    workspace.write_file("known/panic.json", text.replace("../src/", "notes/src/"));
    let third = run_checkout("ci/notes", "--known-failures known --baseline notes/out");
    assert_eq!(third["status"], "known");
}

#[test]
fn patch_of_a_source_and_of_a_package_explains_a_failure_only_as_a_whole() {
    let workspace = Workspace::new();
    let body = "validateLength();";
    write_typescript_project(&workspace, "", body);
    // A fixed build explains nothing unless an edit becomes visible.
    let engine = ENGINE
        .replace(
            "validateEdit(); }, readState: () => 0",
            "validateEdit(); count += 1; }, readState: () => count",
        )
        .replace("export default", "let count = 0;\nexport default");
    workspace.write_file("engine/src/engine.ts", engine);
    let edits_source = workspace.read_text("engine/src/edits.ts");
    let import = "import { validateLength } from 'length';";
    workspace.write_file("engine/src/edits.ts", format!("{import}\n{edits_source}\n"));
    let package = "export function validateLength(isFixed) {\nthrow new Error('too long');\n}\n";
    workspace.write_file("engine/node_modules/length/index.js", package);
    workspace.write_file(
        "engine/node_modules/length/package.json",
        r#"{"name": "length", "version": "1.0.0", "type": "module"}"#,
    );
    workspace.run_command(&format!("{RUN} --output-directory old"), 1);

    let source_patch = "--- a/src/edits.ts\n+++ b/src/edits.ts\n@@ -2,3 +2,3 @@\n function normalize() {\n\
                        -validateLength();\n+validateLength(true);\n }\n";
    let package_patch = "--- a/node_modules/length/index.js\n+++ b/node_modules/length/index.js\n@@ -1,3 +1,3 @@\n \
                         export function validateLength(isFixed) {\n-throw new Error('too long');\n\
                         +if (!isFixed) throw new Error('too long');\n }\n";
    let patch = format!("\u{feff}{source_patch}{package_patch}").replace('\n', "\r\n");
    workspace.write_file("fix.patch", patch);
    workspace.write_file("partial.patch", package_patch);
    let run_gate = |patch_name: &str| {
        let options = "--known-failures old --baseline old --output-directory new --json";
        let mut command =
            workspace.create_command(&format!("{RUN} {options} --fix-patch {patch_name}"));
        command
            .env("XDG_CACHE_HOME", workspace.get_path("cache"))
            .output()
            .unwrap()
    };
    let output = run_gate("partial.patch");
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    assert_contains(
        &String::from_utf8_lossy(&output.stderr),
        "these do not: failures/0.json",
    );
    let output = run_gate("fix.patch");
    assert_eq!(output.status.code(), Some(0), "{output:?}");
    let summary = workspace.read_json("new/summary.json");
    assert_eq!(summary["problems"][0]["status"], "explained");
    assert_eq!(
        workspace.read_text("engine/node_modules/length/index.js"),
        package
    );
    // Equal sources give an equal fixed build, so the gate is not repeated.
    assert_contains(
        &String::from_utf8_lossy(&run_gate("fix.patch").stderr),
        "already holds",
    );
}
