//! The conformance suite: the same tests on native, wasm and child-process engines, and the tests
//! of the stdio protocol and the TypeScript SDK. tests/conformance/README.md describes the engines.

mod adapters;
mod browser_adapters;
mod commands;
#[cfg(target_os = "linux")]
mod confinement;
#[cfg(target_os = "linux")]
#[path = "../../../../tests/runner/tests/runner/container_filter.rs"]
#[expect(dead_code, reason = "the tests of the runner use the rest")]
mod container_filter;
mod declared_faults;
mod deployment;
mod engines;
mod machine_faults;
mod misbehavior;
#[cfg(target_os = "linux")]
mod missing_landlock;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod mixed_clients;
mod mixed_hosts;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod process_examples;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod process_faults;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod process_host;
#[cfg(target_os = "linux")]
mod process_tree;
mod profile;
mod project;
mod react_native;
mod retention;
mod rich_text;
mod schemas;
mod stdio_calls;
mod storage_faults;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod thread_pauses;
mod typescript;
mod typescript_browser_defects;
mod typescript_code_sharing;
mod typescript_coverage;
mod typescript_debugger;
mod typescript_fork_server;
mod typescript_isolation;
mod typescript_missing_apis;
mod typescript_node_defects;
mod typescript_node_version;
mod typescript_platform;
mod typescript_probes;
mod typescript_server;
mod typescript_shared_campaigns;
mod typescript_stored_state;
mod typescript_tabs;
#[path = "../end_to_end/workspace.rs"]
#[expect(dead_code, reason = "the end-to-end tests use the rest")]
mod workspace;
