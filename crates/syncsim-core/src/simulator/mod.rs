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
#[doc(hidden)]
pub mod remote;
mod revoked_reads;
mod scheduler;
mod settlement;
mod simulation;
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

pub use self::context::Context;
pub use self::network::PROMPT_LATENCY;
use self::simulation::{Abort, Simulation};
pub use self::storage::{FileId, SyncScope};
use crate::engine::Engine;
use crate::id::TraceHash;
use crate::plan::Plan;
use crate::result::{Coverage, ExecutionResult, HarnessError, HarnessErrorReason, Outcome};
use crate::trace::Observer;

/// Executes `plan`, settles, and evaluates the oracles. A panic of the engine is not caught here.
pub fn execute_plan<E: Engine>(
    engine: &E,
    plan: &Plan,
    observer: Box<dyn Observer>,
) -> ExecutionResult {
    execute_and_dispose(engine, plan, observer, drop)
}

/// Like [`execute_plan`], but leaks the processes and the observer, for a process that exits next.
pub fn execute_plan_without_cleanup<E: Engine>(
    engine: &E,
    plan: &Plan,
    observer: Box<dyn Observer>,
) -> ExecutionResult {
    execute_and_dispose(engine, plan, observer, std::mem::forget)
}

fn execute_and_dispose<'a, E: Engine>(
    engine: &'a E,
    plan: &'a Plan,
    observer: Box<dyn Observer>,
    dispose: fn(Simulation<'a, E>),
) -> ExecutionResult {
    if let Err(error) = plan.validate() {
        let error = HarnessError {
            reason: HarnessErrorReason::InvalidPlan,
            message: error.to_string(),
        };
        return ExecutionResult {
            outcome: Outcome::HarnessError(error),
            trace_hash: TraceHash(0),
            client_count: 0,
            edit_count: 0,
            event_count: 0,
            coverage: Coverage::default(),
        };
    }
    let mut simulation = Simulation::new(engine, plan, observer);
    let outcome = match simulation.execute() {
        Ok(()) => Outcome::Pass,
        Err(Abort::Violation(mut violation)) => match &simulation.world.missing_api {
            None => {
                violation.complete_details();
                Outcome::Fail(violation)
            }
            Some(message) => Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::Unsupported,
                message: format!(
                    "{message}\nThe engine continued without it, and failed {}: {}",
                    violation.oracle, violation.message
                ),
            }),
        },
        Err(Abort::HarnessError(error)) => Outcome::HarnessError(*error),
    };
    let result = ExecutionResult {
        outcome,
        trace_hash: simulation.world.tracer.hasher.get_hash(),
        client_count: plan.clients.len() as u32,
        edit_count: simulation.executed_edit_count,
        event_count: simulation.world.event_count,
        coverage: Coverage {
            edit_counts: simulation.count_edits(),
            ..simulation.world.counters.take_coverage()
        },
    };
    dispose(simulation);
    result
}
