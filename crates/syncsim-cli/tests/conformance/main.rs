//! The conformance suite: the same tests on native, wasm and child-process engines, and the tests
//! of the stdio protocol and the TypeScript SDK. conformance/README.md describes the engines.

mod adapters;
mod engines;
mod misbehavior;
mod project;
mod typescript;
mod typescript_platform;
