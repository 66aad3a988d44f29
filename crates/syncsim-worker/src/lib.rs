//! The worker node of the syncsim farm.
//!
//! A worker holds nothing irreplaceable. [`run_worker`] runs one on this host. [`run_worker_logic`]
//! runs the same logic on any [`Backend`], for simulations and load tests.

mod backend;
mod build_error;
mod host;
mod logic;

pub use self::backend::{
    Backend, ExchangeEvent, Job, JobOutput, JobUsage, MemorySample, TaskOutcome,
};
pub use self::build_error::BuildError;
pub use self::host::{WorkerError, keep_connected, protect_farm_files, run_worker};
pub use self::logic::{DrainTrigger, WorkerOptions, run_worker_logic};
