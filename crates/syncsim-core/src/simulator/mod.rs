//! The simulator: executes one plan on one engine.
//!
//! `world` is the environment and knows no engine; `simulation` is the event loop that runs engine
//! code against it; `settlement` and `evaluation` are what follows the barrier. The world's state
//! is in components that check their own invariants: `process`, `device`, `scheduler`, `network`,
//! `timers` and `tracer`. A step changes it only through `step_environment`.

#![warn(missing_docs)]

mod access;
mod access_state;
mod backend_backups;
mod backend_pause;
mod backend_restore;
#[doc(hidden)]
pub mod boundary;
mod client_reader;
mod clock;
mod context;
mod counters;
mod device;
mod device_events;
mod edits;
mod effect;
mod evaluation;
mod eviction;
mod exit;
mod fallible_calls;
mod file_system;
mod flood;
mod fresh_start;
mod handler;
mod idle;
mod inspection;
mod instance;
mod invariants;
mod isolation_state;
mod lifecycle;
mod network;
mod operation;
mod payloads;
mod pending;
mod process;
mod queue;
mod read_consistency;
mod reads;
mod recovery;
mod revoked_reads;
mod scheduler;
mod settlement;
mod simulation;
mod stages;
mod step_environment;
mod steps;
mod storage;
mod storage_calls;
mod storage_errors;
mod storage_failure;
mod stream_calls;
mod stream_events;
mod suspension;
mod tabs;
mod timers;
mod tracer;
mod versions;
mod world;

pub use self::boundary::Context;
pub use self::network::PROMPT_LATENCY;
pub use self::stages::{Execution, execute_plan};
pub(crate) use self::storage::WRITEBACK_DELAY;
pub use self::storage::{FileId, SyncScope};
