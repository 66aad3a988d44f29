//! Store nodes with real files, sockets and TLS, driven through the farm protocol.

mod admission;
mod attempts;
mod authorization;
mod build_retention;
mod builds;
mod code_sharing;
mod compatibility;
mod conclusions;
mod discard;
mod discard_dependents;
mod exchange;
mod farm;
mod faults;
mod gates;
mod history;
mod metrics;
mod restore;
mod retention;
mod speculation;
mod timeline;
mod verdicts;
