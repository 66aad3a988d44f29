//! Runs a project's program in the process host while it is built. The program then sees the paths and times that
//! it will see later, cannot reach this machine, and gives the same output on every machine.

use std::ops::ControlFlow;

use base64::prelude::{BASE64_STANDARD, Engine};
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::trace::TraceEvent;
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_process::manifest::OUTPUT_LINE_PREFIX;
use syncsim_runner::ExecutionLimits;

/// A few edits of each kind, and a start on a disk that has data.
const SCENARIO: &str = "client_count = 1\nedit_count = 20\nduration = '2m'\n\
    connectivity = { online_duration = '30s', offline_duration = '10s' }\n\
    crashes = { client_crash_count = 1 }";
/// The first phase in which a node may wait for long: it does if its peer is idle.
const FINAL_PHASE: &str = "barrier";
/// A tool does all its work in one handler.
const TIMEOUT_FACTOR: u64 = 10;

/// Passes each line that a node prints to `visit_line`, until that breaks. The verdict is ignored.
pub fn visit_log_lines(
    build: &Build,
    mut visit_line: impl FnMut(NodeId, &str) -> ControlFlow<()>,
) -> Result<(), ExecutorError> {
    let scenario = Scenario::parse(SCENARIO).expect("the scenario is valid");
    let limits = ExecutionLimits::default().multiply_timeouts(TIMEOUT_FACTOR);
    let source = PlanSource::Seed(&scenario, Seed(0));
    let mut executor = Executor::start(build, None)?;
    executor.trace(
        source,
        limits,
        &mut |record| match (record.node, &record.event) {
            (Some(node), TraceEvent::Log { message }) => visit_line(node, message),
            (_, TraceEvent::Phase { name }) if name == FINAL_PHASE => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        },
    )?;
    Ok(())
}

/// Returns the file `BuildStep::output_path`.
pub fn read_output_file(build: &Build) -> Result<Vec<u8>, ExecutorError> {
    let mut bytes = Vec::new();
    let mut last_line = String::new();
    let mut is_complete = false;
    visit_log_lines(build, |_, line| {
        let Some(text) = line.strip_prefix(OUTPUT_LINE_PREFIX) else {
            line.clone_into(&mut last_line);
            return ControlFlow::Continue(());
        };
        is_complete = text.is_empty();
        if is_complete || BASE64_STANDARD.decode_vec(text, &mut bytes).is_err() {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    })?;
    is_complete.then_some(bytes).ok_or_else(|| {
        ExecutorError::InvalidInput(format!(
            "the program wrote no file, and its last output is {last_line:?}"
        ))
    })
}
