//! The entry points of the host on x86_64 Linux.

mod backtrace;
mod build_step;
mod calls;
mod crash;
mod driver;
mod engine;
mod image;
mod instruction;
mod kernel;
mod launch;
mod machine;
mod node;
mod output;
mod refusal;
mod relock_search;
mod scheduler;
mod thread_pause;

use std::path::Path;

use syncsim::runner::{RunnerError, Task, TaskOutput};
use syncsim_core::model::Model;
use syncsim_stdio::{ModelFactory, ModelVisitor, visit_model};

pub use crate::linux::engine::ProcessEngine;
use crate::linux::machine::cpu::find_missing_feature;
use crate::linux::machine::process::probe_call_dispatch;
use crate::linux::machine::run_on_machine;
pub use crate::linux::node::ProcessNode;
use crate::linux::refusal::report_refusals;
use crate::part::ProcessPart;

/// Reserves what the tasks of a runner reuse. Call it before the first one.
pub fn prepare_server() -> std::io::Result<()> {
    syncsim_sandbox::reserve_reused_heap()
}

/// Runs `task` on the programs of its build.
pub fn run_task(task: Task) -> Result<TaskOutput, RunnerError> {
    run_with_guests(task.get_memory_limit_bytes(), false, || {
        let part = ProcessPart::new(task.get_metadata(), task.get_options(), Path::new("."))?;
        visit_model(part.get_model_name(), &[], SinglePartRun(task, part))
    })
}

/// Runs `body`, which may start nodes of this host. Nothing may spawn a child process once it has
/// begun.
///
/// The simulator then continues in whichever guest's process ran last, where only what `body` has
/// allocated is up to date. If `has_other_hosts`, it returns to this process after each handler.
pub fn run_with_guests<T>(
    memory_limit_bytes: u64,
    has_other_hosts: bool,
    body: impl FnOnce() -> Result<T, RunnerError>,
) -> Result<T, RunnerError> {
    let refuse = |requirement: String| {
        RunnerError::IncompatibleHost(format!("the process host needs {requirement}"))
    };
    if let Some(feature) = find_missing_feature() {
        return Err(refuse(format!("a processor with {feature}")));
    }
    probe_call_dispatch().map_err(|error| {
        refuse(format!(
            "the syscall user dispatch of Linux 5.11 or later, which this machine refuses: {error}"
        ))
    })?;
    let run_body = || {
        let output = body();
        report_refusals();
        output
    };
    run_on_machine(memory_limit_bytes, has_other_hosts, run_body)
        .map_err(|error| RunnerError::Host(format!("cannot prepare the process host: {error}")))?
}

struct SinglePartRun(Task, ProcessPart);

impl ModelVisitor for SinglePartRun {
    fn visit_model<M: Model>(self, _: ModelFactory<M>, _: bool) -> Result<TaskOutput, RunnerError> {
        let Self(task, part) = self;
        let name = part.manifest.name.clone();
        task.run(&ProcessEngine::<M>::new(part), &name)
    }
}
