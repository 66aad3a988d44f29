//! Servers that Node would break fail, and what Node runs passes.

use std::fs;
use std::path::Path;
use std::process::Command;

use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_executor::{Build, Executor, combine_versions};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, find_failure, start_executor,
};
use crate::typescript::read_log;

static ENGINE: Project = Project::new("hosts/javascript/test/node-defects", BuildTarget::Native);

const BURST_SCENARIO: &str = r#"
    client_count = 8
    edit_count = 200
    duration = "1s"
    notebooks = [{ notebook_count = 1, member_count = 8 }]
"#;
pub const IDLE_CLIENT: &str = r#"export default {
    name: "idle",
    model: "custom",
    contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: [] },
    startClient: () => ({ applyEdit() {}, readState: () => 0 }),
};"#;

#[test]
fn request_can_run_between_two_asynchronous_calls() {
    let scenario = Scenario::parse(BURST_SCENARIO).unwrap();
    for feature in ["positional_write", "write_file", "digest", "compression"] {
        let start = |defect| ENGINE.start_executor(&[("feature", feature), ("defect", defect)]);
        let (seed, violation) = find_failure(&mut start("on").unwrap(), &scenario, 30);
        assert_contains(&violation.message, "the log has each appended ID");
        let result = execute_seed(&mut start("off").unwrap(), &scenario, seed.0);
        assert_eq!(result.outcome, Outcome::Pass, "{feature}");
    }
}

/// Writes a project with the `syncsim` key `settings`, an idle client and `files`.
fn write_project(directory: &Path, settings: &str, files: &[(&str, &str)]) {
    let manifest = format!(r#"{{"type": "module", "syncsim": {settings}}}"#);
    let common_files = [
        ("package.json", manifest.as_str()),
        ("src/engine.ts", IDLE_CLIENT),
    ];
    for (path, content) in common_files.iter().chain(files) {
        let path = directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
}

/// Returns what the first of `files` logs as the backend's entry point.
pub fn read_backend_log(files: &[(&str, &str)]) -> Vec<String> {
    read_log(&mut start_backend(files))
}

/// The first of `files` is the backend's entry point.
pub fn start_backend(files: &[(&str, &str)]) -> Executor {
    start_executor(&build_backend(files), &[]).unwrap()
}

pub fn build_backend(files: &[(&str, &str)]) -> Build {
    let parent_directory = tempfile::tempdir().unwrap();
    let directory = parent_directory.path().join("project");
    let settings = format!(r#"{{"backend": "{}"}}"#, files[0].0);
    write_project(&directory, &settings, files);
    build_project(&directory, BuildTarget::Native, &Default::default()).unwrap()
}

#[test]
fn only_commonjs_modules_are_sloppy() {
    let log_mode = |name| format!("console.log('{name}', (function () {{ return !this; }})());");
    let entry = format!(
        "import './static.js'; import './first.cjs'; {} await import('./dynamic.js');",
        log_mode("entry")
    );
    let log = read_backend_log(&[
        ("src/backend.js", &entry),
        ("src/static.js", &log_mode("static")),
        ("src/first.cjs", &log_mode("first")),
        (
            "src/dynamic.js",
            &format!("import './second.cjs'; {}", log_mode("dynamic")),
        ),
        ("src/second.cjs", &log_mode("second")),
    ]);
    let expected = [
        "static true",
        "first false",
        "entry true",
        "second false",
        "dynamic true",
    ];
    assert_eq!(log, expected);
    assert_eq!(
        read_backend_log(&[("src/backend.js", &log_mode("entry"))]),
        ["entry true"]
    );
}

#[test]
fn assignment_to_an_undeclared_variable_throws_only_in_strict_code() {
    let entry = "import './sloppy.cjs';
        const declared = (globalThis.declared = 2);
        try { undeclared = 3; } catch (error) { console.log(sloppy, declared, String(error)); }";
    let log = read_backend_log(&[("src/backend.js", entry), ("src/sloppy.cjs", "sloppy = 1;")]);
    assert_eq!(log, ["1 2 ReferenceError: undeclared is not defined"]);
}

#[test]
fn every_form_of_an_undeclared_assignment_throws() {
    let entry = "import { assign } from './strict.cjs';
        const body = { a: 1 };
        console.log([
            () => { a = body.a; },
            () => { for (b of [1]); },
            () => { for (c in body); },
            () => { [d] = [1]; },
            () => { ({ e } = body); },
            () => { ({ f = 1, a: body.a } = body); },
            () => { const local = (g = 1); return local; },
            assign,
            () => { cache = Object.assign(globalThis, { cache: 1 }); ({ cache } = { cache: 2 }); },
        ].map((run) => { try { run(); return cache; } catch (error) { return error.message[0]; } }).join(''));";
    let library = "'use strict'; exports.assign = () => { h = 1; };";
    let log = read_backend_log(&[("src/backend.js", entry), ("src/strict.cjs", library)]);
    assert_eq!(log, ["abcdefgh2"]);
}

#[test]
fn es_module_is_strict_if_a_commonjs_module_imports_it() {
    let entry = "const required = require('./required.js');
        const describe = (module) => [module.default, module.isStrict(), module.isInnerStrict()].join();
        console.log(describe(required));
        import('./dynamic.js').then((module) => console.log(describe(module)));";
    let module = "export { isInnerStrict } from './inner.cjs';
        export function isStrict() { return !this; }
        isStrict = isStrict.bind(undefined);
        export default 1;";
    let inner = "exports.isInnerStrict = () => (function () { return !this; })();";
    let log = read_backend_log(&[
        ("src/backend.cjs", entry),
        ("src/required.js", module),
        ("src/dynamic.js", &format!("await 0; {module}")),
        ("src/inner.cjs", inner),
    ]);
    assert_eq!(log, ["1,true,false"; 2]);
}

#[test]
fn es_module_is_strict_if_its_path_is_computed() {
    let entry = "const describe = (module) => [module.isStrict, module.checkMode?.()].join();
        for (const name of ['first.js', 'second.cjs']) console.log(describe(require('./sync/' + name)));
        import(`./async/${['third'][0]}.js`).then((module) => console.log(describe(module)));";
    let mode = "(function () { return !this; })()";
    let module = format!(
        "export const isStrict = {mode} && checkMode();
        export function checkMode(unused = 1) {{ checkMode = checkMode.bind(); return {mode}; }}"
    );
    let log = read_backend_log(&[
        ("src/backend.cjs", entry),
        ("src/sync/first.js", &module),
        (
            "src/sync/second.cjs",
            &format!("exports.isStrict = {mode};"),
        ),
        ("src/async/third.js", &format!("await 0; {module}")),
    ]);
    assert_eq!(log, ["true,true", "false,", "true,true"]);
}

#[test]
fn evaluated_code_cannot_assign_to_an_undeclared_variable_if_it_is_strict() {
    let entry = r#"const compile = (source) => new Function("self", `"use strict"; ${source}`);
        const run = (code) => { try { code(globalThis); return "-"; } catch (error) { return error.message[0]; } };
        console.log([
            ...["a = 1", "for (b of [1]);", "[...c] = []", "({ d } = {})", "e /* comment */ = 1"].map(compile),
            () => eval("f = 1"),
            () => (0, eval)("'use strict'; g = 1"),
            compile("(q) // comment\n = 1"),
            compile("new (class { #field; result = eval('this.#field; r = 1'); })()"),
        ].map(run).join(""));
        console.log([
            ...["self.h = 1", "self['i'] = 1", "[self.j] = []", "let k; k = self. k = 1"].map(compile),
            ...["const o = 'o'; for (self[o] of [1]);", "self. // comment\n p = 1"].map(compile),
            compile("l = Object.assign(self, { l: 1 }); h = 2; debugger"),
            new Function("m = 1"),
            () => (0, eval)("n = 1"),
        ].map(run).join(""), h, i, k, m, n);"#;
    let log = read_backend_log(&[("src/backend.js", entry)]);
    assert_eq!(log, ["abcdefgqr", "--------- 2 1 1 1 1"]);
}

#[test]
fn kind_of_a_stack_overflow_does_not_depend_on_the_remaining_stack() {
    // Another build of Node leaves another number of bytes, for which the unused arguments stand.
    let entry = "function getParent(node) { return node.parent; }
        function visitNode(node) {
            return visitParent(node) + 1;
        }
        function visitParent(node) {
            return visitNode(getParent(node)) + 1;
        }
        export function startBackend({ options }) {
            const node = {};
            node.parent = node;
            visitNode(node, ...Array(Number(options.padding)));
        }";
    let engine = IDLE_CLIENT.replace("model:", r#"options: { padding: "0" }, model:"#);
    let build = build_backend(&[("src/backend.js", entry), ("src/engine.ts", &engine)]);
    for padding in (0..24).step_by(3) {
        let mut executor = start_executor(&build, &[("padding", &padding.to_string())]).unwrap();
        let (_, violation) = find_failure(&mut executor, &create_minimal_scenario(), 1);
        let expected = "RangeError at visitNode in src/backend.js:3";
        assert_eq!(violation.kind, expected, "padding {padding}");
    }
}

#[test]
fn handler_does_not_take_the_whole_backlog_of_a_socket() {
    // The disk keeps an undo record of each write until the virtual time of its handler has passed.
    let entry = "const { fsyncSync, openSync, writeSync } = require('node:fs');
        const descriptor = openSync('state', 'w');
        const [syncCounts, indexes] = [new Map(), []];
        let text = '';
        function saveLines(chunk) {
            const lines = (text + chunk).split(';');
            text = lines.pop();
            for (const line of lines) {
                writeSync(descriptor, line, 0);
                fsyncSync(descriptor);
                indexes.push(Number(line));
                syncCounts.set(performance.now(), (syncCounts.get(performance.now()) ?? 0) + 1);
            }
        }
        const logResult = () => console.log(
            Math.max(...syncCounts.values()) < 100, indexes.length, indexes.every((value, index) => value === index));
        require('node:net').createServer((socket) => socket.on('data', saveLines).on('end', logResult)).listen(80);";
    let client = "import { connect } from 'node:net';
        const formatLines = (start, length) => Array.from({ length }, (_, index) => `${start + index};`.padStart(64)).join('');
        function sendLines() {
            const socket = connect(80, 'backend').on('error', () => {});
            socket.write(formatLines(0, 40));
            setTimeout(() => socket.end(formatLines(40, 2000)), 1000);
        }
        function startClient({ id }) {
            if (id === 0) setTimeout(sendLines, 1000);
            return idleEngine.startClient();
        }
        export default { ...idleEngine, startClient };";
    let engine = IDLE_CLIENT.replace("export default", "const idleEngine =") + client;
    let log = read_backend_log(&[("src/backend.cjs", entry), ("src/engine.ts", &engine)]);
    assert_eq!(log[0], "true 2040 true");
}

#[test]
fn write_to_a_leftover_file_of_the_project_is_unsupported() {
    let entry = "import { appendFileSync } from 'node:fs';
        appendFileSync(new URL('journal', import.meta.url), 'start');";
    let executor = start_backend(&[("src/backend.js", entry), ("src/journal", "start")]);
    assert_unsupported(executor, "/src/journal, which is part of the build");
    // A server that handles the error may fail later because of it.
    let entry = "try { require('node:fs').appendFileSync(`${__dirname}/journal`, 'start'); }
        catch { setTimeout(() => JSON.parse('['), 5); }";
    let executor = start_backend(&[("src/backend.cjs", entry), ("src/journal", "start")]);
    assert_unsupported(executor, "/src/journal, which is part of the build");
}

pub fn assert_unsupported(mut executor: Executor, expected: &str) {
    match execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome {
        Outcome::HarnessError(error) if error.reason == HarnessErrorReason::Unsupported => {
            assert_contains(&error.message, expected);
        }
        outcome => panic!("{outcome:?}"),
    }
}

#[test]
fn file_outside_the_project_is_not_mistaken_for_one_inside() {
    let reader = "import { readFileSync } from 'node:fs';
        readFileSync(new URL('settings.json', import.meta.url));";
    let executor = start_backend(&[
        (
            "src/backend.js",
            &format!("import '../../src/library.js'; {reader}"),
        ),
        ("src/settings.json", "1"),
        ("../src/library.js", reader),
        ("../src/settings.json", "2"),
    ]);
    assert_unsupported(executor, "/src/settings.json, which stands for files");
}

#[test]
fn listed_directory_omits_keys_and_output_directories() {
    let directory = tempfile::tempdir().unwrap();
    let entry = "console.log(require('node:fs').readdirSync('/').join());";
    let files = [
        ("src/backend.cjs", entry),
        ("data/seed.json", "1"),
        ("client/ca.pem", ""),
        ("client/client.toml", ""),
        ("results/campaign.json", ""),
        ("results/verdicts.jsonl", ""),
    ];
    let settings = r#"{"backend": "src/backend.cjs", "files": ["."]}"#;
    write_project(directory.path(), settings, &files);
    let build = build_project(directory.path(), BuildTarget::Native, &Default::default()).unwrap();
    let log = read_log(&mut start_executor(&build, &[]).unwrap());
    assert_eq!(log, ["data,package.json,src,tmp"]);
}

#[test]
fn uptime_restarts_after_a_power_loss() {
    // The stage `recovery` cuts the backend's power.
    let entry = "console.log(require('node:os').uptime());";
    let faults = r#"survivedFaults: ["backend_crash", "torn_write"]"#;
    let engine = IDLE_CLIENT.replace("survivedFaults: []", faults);
    let log = read_backend_log(&[("src/backend.cjs", entry), ("src/engine.ts", &engine)]);
    assert_eq!(log, ["1", "1"]);
}

#[test]
fn previous_build_with_the_framing_of_the_first_release_is_refused() {
    let create_build = |host: &str, engine: &str| {
        let directory = tempfile::tempdir().unwrap();
        let manifest = "version = 1\ncommand = ['node', 'host.cjs']\nfiles = ['.']";
        for (name, content) in [
            ("syncsim.toml", manifest),
            ("host.cjs", host),
            ("engine.js", engine),
        ] {
            fs::write(directory.path().join(name), content).unwrap();
        }
        build_project(directory.path(), BuildTarget::Native, &Default::default()).unwrap()
    };
    let newest = ENGINE.get_build();
    let old_build = create_build("", "node.serveHttp(handle)");
    let error = combine_versions(newest, &old_build).err().unwrap();
    assert_contains(&error.to_string(), "pass its project directory");
    assert!(combine_versions(&old_build, &old_build).is_ok());
    assert!(combine_versions(newest, &create_build("", "node.connect()")).is_ok());
    assert!(combine_versions(newest, newest).is_ok());
}

#[test]
fn only_an_incomplete_request_expires() {
    let entry = r#"const options = { headersTimeout: 1000, requestTimeout: 2000, connectionsCheckingInterval: 100 };
        require("node:http").createServer(options, (_, response) => setTimeout(() => response.end(), 5000)).listen(80);
        const head = "GET / HTTP/1.1\r\nhost: a\r\n";
        const socket = require("node:net").connect(80).on("data", (data) => {
            console.log(String(data).split(" ")[1], Math.floor(process.uptime()));
            setTimeout(() => socket.writable && socket.write(head), 3000);
        });
        socket.write(`${head}\r\n`);"#;
    let log = read_backend_log(&[("src/backend.cjs", entry)]);
    assert_eq!(log, ["200 5", "408 9"]);
}

#[test]
fn imported_module_has_no_parent() {
    let server = "console.log(module.parent); require('./library.cjs');";
    let log = read_backend_log(&[
        ("src/backend.js", "import './server.cjs';"),
        ("src/server.cjs", server),
        ("src/library.cjs", "console.log(module.parent.filename);"),
    ]);
    assert_eq!(log, ["undefined", "/src/server.cjs"]);
}

#[test]
fn required_module_has_a_parent() {
    let entry = "require('./library.cjs');
        console.log(require('node:fs').realpathSync(process.argv[1]));";
    let library =
        "console.log(Boolean(module.parent), require.main.filename, require.main.parent);";
    let log = read_backend_log(&[("src/backend.cjs", entry), ("src/library.cjs", library)]);
    assert_eq!(log, ["true /src/backend.cjs null", "/src/backend.cjs"]);
}

#[test]
fn entry_point_is_the_main_module() {
    let entry = "require('./library.cjs');
        const { values } = require('node:util').parseArgs({ options: {} });
        console.log(require.main === module, process.argv[1] === __filename, Object.keys(values));";
    let library = "console.log(require.main === module);";
    let log = read_backend_log(&[("src/backend.cjs", entry), ("src/library.cjs", library)]);
    assert_eq!(log, ["false", "true true []"]);
}

#[test]
fn file_with_any_name_becomes_part_of_the_build() {
    let entry = r#"import { readFileSync } from "node:fs";
        import { join } from "node:path";
        console.log([
            new URL("./paramètres.json", import.meta.url),
            new URL("default%20settings.json", import.meta.url),
            join(import.meta.dirname, "..", "VERSION"),
            `${import.meta.dirname}/数据`,
        ].map((path) => readFileSync(path)).join());
        console.log(new Error());"#;
    let log = read_backend_log(&[
        ("src/módulo.js", entry),
        ("src/paramètres.json", "1"),
        ("src/default settings.json", "2"),
        ("VERSION", "3"),
        ("src/数据", "4"),
    ]);
    assert_eq!(log[0], "1,2,3,4");
    assert_contains(&log[1], "src/módulo.js:9");
}

#[test]
fn module_with_a_location_may_have_a_long_literal() {
    let literal = "AAA+".repeat(3_000_000);
    let entry = format!(
        "globalThis.data = [\"{literal}\", import.meta.url];\nconsole.log(data[0].length);"
    );
    assert_eq!(
        read_backend_log(&[("src/backend.js", &entry)]),
        ["12000000"]
    );
}

#[test]
fn module_may_have_a_long_chain_of_operators() {
    let sum = ["getOne()"; 20_000].join(" + ");
    let entry = format!("const getOne = () => 1; console.log({sum});");
    assert_eq!(read_backend_log(&[("src/backend.js", &entry)]), ["20000"]);
}

#[test]
fn own_stack_formatter_gets_no_frame_of_the_host() {
    let entry = "Error.prepareStackTrace = (_, sites) => [...new Set(sites.map((site) => site.getFileName()))];
        console.log(new Error().stack.join());";
    assert_eq!(
        read_backend_log(&[("src/backend.js", entry)]),
        ["backend.js"]
    );
}

#[test]
fn invalid_setting_is_named() {
    let directory = tempfile::tempdir().unwrap();
    for (settings, expected) in [
        (
            r#"{"platform": "neutral"}"#,
            r#""neutral" for "syncsim.platform""#,
        ),
        (r#"{"files": "src"}"#, r#""src" for "syncsim.files""#),
        (r#"{"alias": {"a": 1}}"#, r#"for "syncsim.alias""#),
        ("[]", r#"[] for "syncsim""#),
    ] {
        write_project(directory.path(), settings, &[]);
        let mut command = Command::new(env!("CARGO_BIN_EXE_syncsim"));
        command.current_dir(directory.path());
        let output = command
            .args(["build", ".", "--output", "engine.build"])
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(2), "{settings}");
        assert_contains(&String::from_utf8_lossy(&output.stderr), expected);
    }
}
