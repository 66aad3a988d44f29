//! Store nodes with real files, sockets and TLS, driven through the farm protocol.

mod admission;
mod authorization;
mod builds;
mod compatibility;
mod discard;
mod farm;
mod faults;
mod metrics;
mod verdicts;
