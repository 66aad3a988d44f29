//! The suites of `scripts/test.d`, which need more than Cargo. `scripts/test` runs them all.
//!
//! Each is an ignored test here, so that `cargo test` lists what it leaves out.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn assert_script_passes(name: &str) {
    // The job of that name also builds and installs what the script needs.
    let status = Command::new(Path::new(REPOSITORY).join("scripts/test"))
        .arg(name.trim_end_matches(".sh"))
        .status();
    assert!(status.unwrap().success(), "scripts/test.d/{name} failed");
}

macro_rules! define_suites {
    ($($test:ident: $script:literal,)*) => {
        const SCRIPT_NAMES: &[&str] = &[$($script),*];
        $(
            #[test]
            #[ignore = "needs other tools or a release build; scripts/test runs it"]
            fn $test() {
                assert_script_passes($script);
            }
        )*
    };
}

define_suites! {
    audit: "audit.sh",
    conformance: "conformance.sh",
    crdt_adapters: "crdt-adapters.sh",
    debugger: "debugger.sh",
    demo: "demo.sh",
    farm_load: "farm-load.sh",
    installation: "installation.sh",
    known_issues: "known-issues.sh",
    mutation: "mutation.sh",
    node_versions: "node-versions.sh",
    phone_clients: "phone-clients.sh",
    process_host: "process-host.sh",
    released_engines: "released-engines.sh",
    report_browser: "report-browser.sh",
    sqlite_rows: "sqlite-rows.sh",
    upgrade: "upgrade.sh",
    wasm: "wasm.sh",
}

#[test]
fn every_script_is_listed() {
    let entries = Path::new(REPOSITORY).join("scripts/test.d").read_dir();
    let names: BTreeSet<String> = (entries.unwrap())
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .collect();
    let listed_names = SCRIPT_NAMES.iter().map(ToString::to_string).collect();
    assert_eq!(names, listed_names, "add the script to `define_suites!`");
}
