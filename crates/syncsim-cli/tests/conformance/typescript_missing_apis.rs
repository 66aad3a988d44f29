//! A server that catches the use of what the simulation lacks is `unsupported`.

use crate::project::start_executor;
use crate::typescript_node_defects::{
    IDLE_CLIENT, assert_unsupported, build_backend, read_backend_log,
};

/// Each case is the statements that a backend runs after `imports`, and the name of the missing API.
fn assert_each_unsupported(imports: &str, cases: &[(&str, &str)]) {
    let functions: String = (cases.iter())
        .map(|(statements, _)| format!("(alias) => {{ {statements}; }},\n"))
        .collect();
    let entry = format!(
        "{imports} export function startBackend({{ options }}) {{ [{functions}][options.index](process); }}"
    );
    let engine = IDLE_CLIENT.replace("model:", r#"options: { index: "0" }, model:"#);
    let build = build_backend(&[("src/backend.js", &entry), ("src/engine.ts", &engine)]);
    for (index, (_, expected)) in cases.iter().enumerate() {
        let executor = start_executor(&build, &[("index", &index.to_string())]).unwrap();
        assert_unsupported(executor, expected);
    }
}

#[test]
fn caught_use_of_a_missing_member_of_process_is_unsupported() {
    assert_each_unsupported(
        "import { resourceUsage } from 'node:process';",
        &[
            ("try { process.chdir('/'); } catch {}", "`process.chdir`"),
            (
                "try { process.openStdin(); } catch {}",
                "`process.openStdin`",
            ),
            (
                "try { console.timeStamp(); } catch {}",
                "`console.timeStamp`",
            ),
            ("try { alias.stdin.resume(); } catch {}", "`process.stdin`"),
            (
                "try { resourceUsage(); } catch {}",
                "`process.resourceUsage`",
            ),
        ],
    );
    let entry = "try { process.binding('buffer'); } catch {}
        process.chdir?.('/');
        const { stdin } = process, other = { stdin: { fd: 0 } }, descriptor = other.stdin.fd;
        console.log(String(process.stdin).length, stdin, descriptor);";
    let log = read_backend_log(&[("src/backend.js", entry)]);
    assert_eq!(log, ["9 undefined 0"]);
}

#[test]
fn caught_use_through_a_variable_or_of_a_global_of_node_is_unsupported() {
    assert_each_unsupported(
        "import imported from 'node:process';",
        &[
            (
                "const { stdin: input } = imported; try { input.resume(); } catch {}",
                "`process.stdin`",
            ),
            (
                "let list; const timing = global.performance; list = timing?.getEntries; try { list(); } catch {}",
                "`performance.getEntries`",
            ),
            (
                "const Channel = global.BroadcastChannel || global.Other, Copy = Channel; try { new Copy('a'); } catch {}",
                "`BroadcastChannel`",
            ),
            (
                "try { new PerformanceObserver(String); } catch {}",
                "`PerformanceObserver`",
            ),
            (
                "try { performance.timerify(String); } catch {}",
                "`performance.timerify`",
            ),
        ],
    );
}

#[test]
fn detected_or_replaced_api_in_a_variable_changes_no_verdict() {
    let entry = "const input = process.stdin, descriptor = input && input.fd;
        const Channel = globalThis.BroadcastChannel ?? Map;
        console.log(input?.fd, descriptor, new Channel().size, typeof PerformanceObserver);
        process.chdir = globalThis.Crypto = undefined;
        const { chdir } = process, Class = globalThis.Crypto, cache = globalThis.caches;
        function readShadowedMember(process) { const { stdin } = process; return stdin.fd; }
        console.log([() => chdir('/'), () => new Class(), () => cache.open(), () => readShadowedMember({})]
            .map((run) => { try { run(); } catch (error) { return error.name[0]; } }).join(''));
        function readFeature() { const café = process.features ?? {}; return café.absent; }
        console.log(readFeature(), new Function(`return ${readFeature}`)()());";
    let log = read_backend_log(&[("src/backend.js", entry)]);
    let expected = [
        "undefined undefined 0 undefined",
        "TTTT",
        "undefined undefined",
    ];
    assert_eq!(log, expected);
}

#[test]
fn removal_of_the_hosts_change_of_a_builtin_class_is_unsupported() {
    // `lockdown` of SES deletes each property that the language does not specify.
    assert_each_unsupported("", &[("delete Array[Symbol.hasInstance]", "`lockdown`")]);
}
