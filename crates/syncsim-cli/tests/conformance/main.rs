//! The conformance suite: the same tests on native, wasm and child-process engines, and the tests
//! of the stdio protocol and the TypeScript SDK. conformance/README.md describes the engines.

mod adapters;
#[cfg(target_os = "linux")]
mod confinement;
mod engines;
mod misbehavior;
mod project;
mod typescript;
mod typescript_platform;
#[path = "../end_to_end/workspace.rs"]
#[expect(dead_code, reason = "the end-to-end tests use the rest")]
mod workspace;
