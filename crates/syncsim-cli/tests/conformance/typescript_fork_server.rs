//! The Node process whose forks execute the plans of a TypeScript build.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use syncsim_core::result::Outcome;
use syncsim_executor::Executor;
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};

use crate::project::{assert_contains, create_minimal_scenario, execute_seed, start_executor};
use crate::typescript::create_project;

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the Node processes whose bundle contains `marker`. Between two executions, those are servers.
fn list_server_ids(marker: &str) -> Vec<u32> {
    let is_server = |id: &u32| {
        let bundle = || fs::read_to_string(format!("/proc/{id}/cwd/engine.js"));
        fs::read_link(format!("/proc/{id}/exe")).is_ok_and(|path| path.ends_with("node/bin/node"))
            && bundle().is_ok_and(|code| code.contains(marker))
    };
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let process_ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    process_ids.filter(is_server).collect()
}

fn wait_until(description: &str, is_true: impl Fn() -> bool) {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while !is_true() {
        assert!(Instant::now() < deadline, "timed out before {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns true once every thread has ended, so that the parent can reap the process.
fn has_exited(process_id: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    status.contains("(zombie)") && status.contains("Threads:\t1\n")
}

/// Starts the template with `addition` at the end of its module.
fn start_template(directory: &Path, addition: &str) -> Executor {
    create_project(directory);
    let path = directory.join("src/engine.ts");
    let source = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("{source}\n{addition}")).unwrap();
    let build = build_project(directory, BuildTarget::Native, &Default::default());
    start_executor(&build.unwrap(), &[]).unwrap()
}

#[test]
fn fork_that_exits_has_its_own_status() {
    // The constructor of a function of Node evaluates code in the host's realm, which has the real `process`.
    let addition = r#"import { once } from "node:events";
        setTimeout(() => Object.getPrototypeOf(once).constructor("process.exit(3)")(), 1);"#;
    let directory = tempfile::tempdir().unwrap();
    let mut executor = start_template(directory.path(), addition);
    let outcome = execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome;
    let Outcome::Fail(violation) = outcome else {
        panic!("expected a violation, but got {outcome:?}");
    };
    assert_eq!(violation.kind, "the child process exited with status 3");
}

#[test]
fn server_is_reused_except_for_a_second_execution_and_is_replaced_after_a_kill() {
    let directory = tempfile::tempdir().unwrap();
    let marker = directory.path().to_str().unwrap();
    let mut executor = start_template(directory.path(), &format!("console.log({marker:?});"));
    let scenario = Scenario::parse("client_count = 2\nedit_count = 3\nduration = '1m'").unwrap();

    let expected = execute_seed(&mut executor, &scenario, 0);
    assert_eq!(expected.outcome, Outcome::Pass);
    let first_ids = list_server_ids(marker);
    assert_eq!(first_ids.len(), 1);
    execute_seed(&mut executor, &scenario, 1);
    assert_eq!(list_server_ids(marker), first_ids);
    assert_eq!(execute_seed(&mut executor, &scenario, 0), expected);
    assert_eq!(list_server_ids(marker).len(), 2);

    for id in list_server_ids(marker) {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("kill -KILL {id}")]);
        assert!(command.status().unwrap().success());
        wait_until("a killed server ended", || has_exited(id));
    }
    assert_eq!(execute_seed(&mut executor, &scenario, 0), expected);
    assert_eq!(list_server_ids(marker).len(), 1);

    drop(executor);
    wait_until("the servers ended with their runner", || {
        list_server_ids(marker).is_empty()
    });
}

/// Returns the message of the exception with which `addition` ends both of two executions.
fn read_exception_message(addition: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let mut executor = start_template(directory.path(), addition);
    let result = execute_seed(&mut executor, &create_minimal_scenario(), 0);
    assert_eq!(
        execute_seed(&mut executor, &create_minimal_scenario(), 0),
        result
    );
    match result.outcome {
        Outcome::Fail(violation) => violation.message,
        outcome => panic!("expected a violation, but got {outcome:?}"),
    }
}

#[test]
fn fork_optimizes_webassembly_at_the_same_request_in_each_execution() {
    // `recurse(n)` counts its calls in `depth`. Only its baseline code has 100 unused locals in each frame.
    let addition = r#"
        const body = [1, 100, 0x7e, 0x23, 0, 0x41, 1, 0x6a, 0x24, 0, 0x20, 0, 0x04, 0x40, 0x20, 0, 0x41, 1, 0x6b, 0x10, 0, 0x0b, 0x0b];
        const module = new WebAssembly.Module(Uint8Array.from([
            0, 0x61, 0x73, 0x6d, 1, 0, 0, 0, 1, 5, 1, 0x60, 1, 0x7f, 0, 3, 2, 1, 0, 6, 6, 1, 0x7f, 1, 0x41, 0, 0x0b,
            7, 9, 2, 1, 0x72, 0, 0, 1, 0x64, 3, 0, 10, body.length + 2, 1, body.length, ...body,
        ]));
        const { r: recurse, d: depth } = new WebAssembly.Instance(module).exports;
        function measureDepth() {
            depth.value = 0;
            try { recurse(1e9); } catch {}
            return depth.value;
        }
        let tickCount = 0;
        let baselineDepth;
        setInterval(() => {
            baselineDepth ??= measureDepth();
            if (++tickCount % 100 !== 0) return;
            for (let count = 0; count < 5000; count++) recurse(100);
            if (measureDepth() > 2 * baselineDepth) throw new Error(`optimized at tick ${tickCount}`);
            if (tickCount === 20000) throw new Error("never compiled again");
        }, 1);"#;
    assert_contains(&read_exception_message(addition), "optimized at tick");
}

#[test]
fn observed_classes_of_webassembly_behave_as_the_originals() {
    let addition = r#"setTimeout(() => {
        class LargeMemory extends WebAssembly.Memory {}
        const memory = new WebAssembly.Memory({ initial: 256 });
        const shared = new LargeMemory({ initial: 256, maximum: 256, shared: true });
        const instance = new WebAssembly.Instance(new WebAssembly.Module(Uint8Array.from([0, 0x61, 0x73, 0x6d, 1, 0, 0, 0])));
        throw new Error([
            memory.constructor === WebAssembly.Memory, instance.constructor === WebAssembly.Instance,
            shared instanceof LargeMemory, Object.keys(WebAssembly.Memory.prototype).includes("constructor"),
            WebAssembly.Memory.name, memory.buffer.byteLength,
        ].join());
    }, 1);"#;
    let expected = "true,true,true,false,Memory,16777216";
    assert_contains(&read_exception_message(addition), expected);
}
