//! Reads of the disk by `exposeState`, by a reloaded tab and under storage errors.

use syncsim_core::result::Outcome;
use syncsim_generator::scenario::Scenario;

use crate::project::{assert_contains, create_minimal_scenario, execute_seed, find_failure};
use crate::typescript_node_defects::{IDLE_CLIENT, start_backend};

/// Its invariant always fails, with the state of the backend as its message.
fn create_reporting_engine() -> String {
    let invariants =
        "invariants: { report: ({ backend }) => JSON.stringify(backend) ?? undefined },";
    IDLE_CLIENT.replace("model:", &format!("{invariants} model:"))
}

#[test]
fn exposed_state_reads_the_disk_of_its_node() {
    let entry = "import { readFileSync } from 'node:fs';
        export function startBackend(node) {
            node.storage.put('key', 'value');
            node.files.append('log', 'line');
            node.exposeState(() => [node.storage.getText('key'), node.files.list(), readFileSync('log', 'utf8')]);
        }";
    let engine = create_reporting_engine();
    let mut executor = start_backend(&[("src/backend.js", entry), ("src/engine.ts", &engine)]);
    let (_, violation) = find_failure(&mut executor, &create_minimal_scenario(), 1);
    assert_contains(&violation.message, r#"["value",["log"],"line"]"#);
}

const STORAGE_ERROR_SCENARIO: &str = "client_count = 1
    edit_count = 40
    duration = '3m'
    storage = { client_error_count = 8, error_duration = '20s' }";

#[test]
fn exposed_state_meets_no_storage_error() {
    let engine = "export default {
        name: 'exposing',
        model: 'custom',
        contract: { editKinds: ['add'], acknowledgementLevels: [], survivedFaults: ['storage_error'] },
        invariants: { is_readable: ({ clients }) => clients.find(({ state }) => state !== 2)?.state },
        startClient(node) {
            node.files.write('settings', 0, '{}');
            node.exposeState(() => {
                try { return node.files.read('settings').length; } catch (error) { return String(error); }
            });
            let isEdited = false;
            return { applyEdit: () => void (isEdited = true), readState: () => isEdited };
        },
    };";
    let scenario = Scenario::parse(STORAGE_ERROR_SCENARIO).unwrap();
    let mut executor = start_backend(&[("src/backend.js", ""), ("src/engine.ts", engine)]);
    for seed in 0..4 {
        let outcome = execute_seed(&mut executor, &scenario, seed).outcome;
        assert_eq!(outcome, Outcome::Pass, "seed {seed}");
    }
}

/// Each edit starts a strict commit, and reloads the page during its sync. Each start reports its number of records.
const RELOADING_CLIENT: &str = r#"
const waitForResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
export default {
    name: "reloading",
    model: "custom",
    contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: ["client_crash", "torn_write"] },
    async startClient() {
        const request = indexedDB.open("state");
        request.onupgradeneeded = () => request.result.createObjectStore("records", { autoIncrement: true });
        const database = await waitForResult(request);
        const openStore = (mode) => database.transaction("records", mode, { durability: "strict" }).objectStore("records");
        fetch(`/${await waitForResult(openStore("readonly").count())}`).catch(() => {});
        let isEdited = false;
        return {
            applyEdit() {
                isEdited = true;
                openStore("readwrite").add("");
                setTimeout(() => location.reload(), 10);
            },
            readState: () => isEdited,
        };
    },
};"#;

#[test]
fn strict_commit_that_a_reloaded_tab_has_read_survives_a_power_loss() {
    let entry = "let maxCount = 0;
        export const startBackend = (node) => node.serveHttp((request) => {
            const count = Number(new URL(request.url).pathname.slice(1));
            node.assertAlways('no record disappears', count >= maxCount);
            maxCount = count;
            return new Response();
        });";
    let scenario = Scenario::parse(
        "client_count = 1
        edit_count = 12
        duration = '3m'
        aimed_fault_probability = 0
        workload.burst_length = 1
        crashes = { client_crash_count = 8, downtime = '1s' }
        storage.sync_latency = '200ms'",
    )
    .unwrap();
    let mut executor = start_backend(&[
        ("src/backend.js", entry),
        ("src/engine.ts", RELOADING_CLIENT),
    ]);
    for seed in 0..4 {
        let outcome = execute_seed(&mut executor, &scenario, seed).outcome;
        assert_eq!(outcome, Outcome::Pass, "seed {seed}");
    }
}

/// Its state needs a read of a file, whose error it passes on. `DELAY` and `DEFECT` are placeholders.
const READING_CLIENT: &str = r#"export default {
    name: "reading",
    model: "custom",
    contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: ["storage_error"] },
    startClient(node) {
        node.files.write("settings", 0, "{}");
        let [isEdited, hasFailed] = [false, false];
        return {
            applyEdit: () => void (isEdited = true),
            async readState() {
                DELAY;
                if (hasFailed) DEFECT;
                try { node.files.read("settings"); } catch (error) { hasFailed = true; throw error; }
                return isEdited;
            },
        };
    },
};"#;

#[test]
fn read_that_throws_a_storage_error_is_repeated() {
    let scenario = Scenario::parse(STORAGE_ERROR_SCENARIO).unwrap();
    for delay in ["", "await new Promise((resolve) => setTimeout(resolve, 1))"] {
        let start_client = |defect| {
            let engine = (READING_CLIENT.replace("DELAY", delay)).replace("DEFECT", defect);
            start_backend(&[("src/backend.js", ""), ("src/engine.ts", &engine)])
        };
        let mut defective = start_client("throw new Error('defect')");
        let (seed, violation) = find_failure(&mut defective, &scenario, 20);
        assert_contains(&violation.message, "defect");
        let outcome = execute_seed(&mut start_client(""), &scenario, seed.0).outcome;
        assert_eq!(outcome, Outcome::Pass, "{delay}");
    }
}
