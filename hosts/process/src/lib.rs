//! Runs unmodified Linux executables as the clients and the backend of an execution.
//!
//! | Module of `linux` | Job |
//! | --- | --- |
//! | `machine` | Real processes, address spaces and registers. All `unsafe` code is here. |
//! | `kernel` | The state of the Linux kernel that one node sees. |
//! | `calls` | The system calls, on that state and on the node's `Context`. |
//! | `scheduler` | Runs a node's threads in a seeded order until all of them wait. |
//! | `engine`, `node`, `driver` | The boundary to the simulator, and the protocol of a client's driver. |
//!
//! docs/hosts/process.md is the manual.

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod linux;
pub mod manifest;
mod part;
#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
mod unsupported;

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
pub use self::linux::{ProcessEngine, ProcessNode, prepare_server, run_task, run_with_guests};
pub use self::part::ProcessPart;
#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
pub use self::unsupported::{prepare_server, run_task};
