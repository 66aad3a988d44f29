//! Variants of the TypeScript template.

use std::fs;
use std::ops::ControlFlow;

use syncsim_core::id::{ClientId, Seed, StepId};
use syncsim_core::plan::{Action, Step, UnsyncedWrites, action};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::time::VirtualDuration;
use syncsim_core::trace::TraceEvent;
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::project::{execute_seed, execute_source, find_failure, read_scenario, start_executor};
use crate::typescript::create_project;

/// The template's key-value store, as one item of `localStorage`. Its `sync` waits for DELAY.
const LOCAL_STORAGE_ADAPTER: &str = r#"
  const load = () => JSON.parse(localStorage.getItem("store") ?? "{}");
  const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
  const storage = {
    getText: (key) => load()[key],
    put: (key, value) => localStorage.setItem("store", JSON.stringify({ ...load(), [key]: value })),
    sync: () => DELAY,
  };"#;

const SCENARIO_WITHOUT_FAULTS: &str = "version = 1\nclient_count = 2\nedit_count = 10\nduration = \"10m\"\n[[notebooks]]\nnotebook_count = 1";

/// Starts the template with `replacement` in place of `original` in its source.
fn start_template_variant(original: &str, replacement: &str) -> Executor {
    let directory = tempfile::tempdir().unwrap();
    create_project(directory.path());
    let path = directory.path().join("src/engine.ts");
    let source = fs::read_to_string(&path).unwrap();
    assert_eq!(source.matches(original).count(), 1, "{original}");
    fs::write(path, source.replace(original, replacement)).unwrap();
    let build = build_project(directory.path(), BuildTarget::Native, &Default::default());
    start_executor(&build.unwrap(), &[]).unwrap()
}

fn start_template_on_local_storage(delay: &str) -> Executor {
    let adapter = LOCAL_STORAGE_ADAPTER.replace("DELAY", delay);
    start_template_variant("const { storage } = node;", &adapter)
}

fn read_template_scenario() -> Scenario {
    read_scenario("hosts/javascript/template/scenario.toml")
}

/// The one edit of a plan, at 2 s, is lost in a power loss at 30 s and survives one at 50 s.
pub fn assert_edit_needs_writeback(mut executor: Executor) {
    let scenario = Scenario::parse("client_count = 1\nedit_count = 1\nduration = '1m'").unwrap();
    let mut execute_power_loss = |seconds| {
        let mut plan = executor.generate_plan(&scenario, Seed(0)).unwrap();
        plan.steps.retain(|step| step.action.get_edit().is_some());
        plan.steps[0].at = VirtualDuration::from_secs(2).into();
        plan.steps.push(Step {
            id: StepId(plan.steps[0].id.0 + 1),
            at: VirtualDuration::from_secs(seconds).into(),
            action: Action::Crash(action::Crash {
                node: ClientId(0).into(),
                trigger: None,
                unsynced_writes: UnsyncedWrites::Lose,
                downtime: VirtualDuration::from_secs(1),
            }),
            process: None,
        });
        execute_source(&mut executor, PlanSource::Plan(&plan)).outcome
    };
    // `localStorage` commits 5 s after the edit, and the writeback follows 36 s after it.
    let Outcome::Fail(violation) = execute_power_loss(30) else {
        panic!("the edit has survived a power loss before its writeback");
    };
    assert!(
        [Oracle::Durability, Oracle::View].contains(&violation.oracle),
        "{violation:?}"
    );
    assert_eq!(execute_power_loss(50), Outcome::Pass);
}

#[test]
fn write_to_local_storage_does_not_sync_the_key_value_store() {
    let executor = start_template_variant(
        "await storage.sync();",
        "{ localStorage.setItem('last edit', String(edit.id)); return node.acknowledgeEdit(edit.id, 'local'); }",
    );
    assert_edit_needs_writeback(executor);
}

#[test]
fn local_storage_is_not_durable_before_its_commit_even_after_a_sync() {
    let mut executor = start_template_on_local_storage("node.files.sync().then(() => sleep(100))");
    let (_, violation) = find_failure(&mut executor, &read_template_scenario(), 60);
    assert_eq!(
        (violation.oracle, &*violation.kind),
        (Oracle::Acknowledgement, "impossible_acknowledgement")
    );
}

#[test]
fn local_storage_is_durable_after_its_commit_and_the_writeback() {
    let mut executor = start_template_on_local_storage("sleep(60_000).then(() => sleep(46_000))");
    let scenario = read_template_scenario();
    let mut crash_count = 0;
    for seed in 0..10 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        crash_count += result
            .coverage
            .fault_counts
            .get("client_crash")
            .unwrap_or(&0);
    }
    assert!(crash_count > 0);
}

/// Returns the bytes sent and the bytes written for `edit_count` edits on a network that is so slow
/// that many of them are unconfirmed at a time.
fn measure_burst_bytes(executor: &mut Executor, edit_count: u32) -> [u64; 2] {
    let scenario = Scenario::parse(&format!(
        "version = 1\nclient_count = 2\nedit_count = {edit_count}\nduration = \"10s\"\n\
         [[notebooks]]\nnotebook_count = 1\n[network]\nlatency = \"2s\""
    ))
    .unwrap();
    let source = PlanSource::Seed(&scenario, Seed(0));
    let mut sent_bytes = 0;
    let mut written_bytes = 0;
    let attempt = executor.trace(source, ExecutionLimits::default(), &mut |record| {
        match record.event {
            TraceEvent::MessageSent { payload, .. } => sent_bytes += payload.len() as u64,
            TraceEvent::Storage { length, .. } => written_bytes += length,
            _ => {}
        }
        ControlFlow::Continue(())
    });
    let Ok(Some(Attempt::Completed(report))) = attempt else {
        panic!("the execution of {edit_count} edits did not complete");
    };
    assert_eq!(report.result.outcome, Outcome::Pass);
    [sent_bytes, written_bytes]
}

#[test]
fn template_sends_and_writes_bytes_linear_in_the_edit_count() {
    let directory = tempfile::tempdir().unwrap();
    create_project(directory.path());
    let build = build_project(directory.path(), BuildTarget::Native, &Default::default());
    let mut executor = start_executor(&build.unwrap(), &[]).unwrap();
    let small = measure_burst_bytes(&mut executor, 50);
    let large = measure_burst_bytes(&mut executor, 400);
    // Linear growth is a factor of 8, and quadratic growth one of 64.
    for (small_bytes, large_bytes) in small.into_iter().zip(large) {
        assert!(large_bytes < 16 * small_bytes, "{small:?}, {large:?}");
    }
}

#[test]
fn row_that_is_listed_twice_fails() {
    let mut executor = start_template_variant(
        "getRows(notebook).keys()",
        "[...getRows(notebook).keys(), ...[...getRows(notebook).keys()].slice(0, 1)]",
    );
    let (_, violation) = find_failure(&mut executor, &read_template_scenario(), 1);
    assert_eq!(
        (violation.oracle, &*violation.kind),
        (Oracle::Model, "duplicated_item")
    );
}

#[test]
fn backend_that_never_loads_what_it_has_stored_fails() {
    let mut executor = start_template_variant(
        "function startBackend(node: BackendNode): void {",
        "function startBackend(node: BackendNode): void {
           const written = new Map<string, string>();
           const { storage } = node;
           node = { ...node, serveHttp: node.serveHttp.bind(node), storage: {
             getText: (key) => written.get(key),
             put: (key, value) => { written.set(key, value); storage.put(key, value); },
             sync: () => storage.sync(),
           } };",
    );
    let scenario = Scenario::parse(SCENARIO_WITHOUT_FAULTS).unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, 1);
    assert_eq!(
        (violation.oracle, &*violation.kind),
        (Oracle::Recovery, "new_client_differs")
    );
    let details = violation.details.join("\n");
    assert!(
        details.contains("cut the backend's power and wiped this client"),
        "{details}"
    );
}

#[test]
fn service_project_needs_no_client() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["client", "server"] {
        fs::create_dir(directory.path().join(name)).unwrap();
        create_project(&directory.path().join(name));
    }
    let path = directory.path().join("server/src/engine.ts");
    let source = fs::read_to_string(&path).unwrap();
    let (functions, _) = source.split_once("export default").unwrap();
    let definition = r#"import { defineService } from "syncsim";
        export default defineService({ name: "api", startBackend });"#;
    fs::write(path, format!("{functions}{definition}")).unwrap();
    let manifest = "version = 1\nclient = 'client'\n[[services]]\nname = 'api'\nproject = 'server'";
    fs::write(directory.path().join("syncsim.toml"), manifest).unwrap();
    let build = build_project(directory.path(), BuildTarget::Native, &Default::default());
    let mut executor = start_executor(&build.unwrap(), &[]).unwrap();
    let scenario = Scenario::parse(SCENARIO_WITHOUT_FAULTS).unwrap();
    let result = execute_seed(&mut executor, &scenario, 0);
    assert_eq!(result.outcome, Outcome::Pass);
    assert!(result.coverage.checked_edit_count > 0);
}

#[test]
fn websocket_events_after_many_blocking_syncs_keep_their_order_in_later_handlers() {
    let mut executor = start_template_variant(
        "export default defineEngine({",
        r#"import { writeFileSync } from "node:fs";
           import { WebSocketServer } from "ws";
           export default defineEngine({
             name: "backlog",
             model: "rows",
             startBackend() {
               new WebSocketServer({ port: 443 }).on("connection", (socket) => {
                 for (let index = 0; index < 200; index++) socket.send(String(index));
                 socket.close();
               });
             },
             startClient(node) {
               const socket = new WebSocket("wss://backend");
               const times = [];
               socket.onmessage = ({ data }) => {
                 node.assertAlways("in order", Number(data) === times.length);
                 node.assertAlways("at most 32 in a handler", times.at(-32) !== performance.now());
                 times.push(performance.now());
                 writeFileSync("last", data, { flush: true });
               };
               socket.onclose = () => { throw new Error(`closed after ${times.length} messages`); };
               return new Promise(() => {});
             },
           });
           const unusedDefinition = ({"#,
    );
    let scenario = Scenario::parse(SCENARIO_WITHOUT_FAULTS).unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, 1);
    assert!(
        violation.message.contains("closed after 200 messages"),
        "{violation:?}"
    );
}

#[test]
fn note_with_a_repeated_tag_fails() {
    let mut executor = start_template_variant(
        "export default defineEngine({",
        r#"export default defineEngine({
             name: "repeated-tag",
             model: "notebook",
             contract: { editKinds: ["create_note"] },
             startBackend() {},
             startClient() {
               const ids = [];
               return {
                 applyEdit: (_, edit) => void ids.push(edit.note),
                 listItems: () => ids,
                 readItem: () => ({ title: "", tags: ["a", "b", "a"], counter: 0, parent: null, body: "" }),
               };
             },
           });
           const unusedDefinition = ({"#,
    );
    let scenario = Scenario::parse(SCENARIO_WITHOUT_FAULTS).unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, 1);
    assert_eq!(
        (violation.oracle, &*violation.kind),
        (Oracle::Model, "duplicated_value")
    );
}
