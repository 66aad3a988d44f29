//! `syncsim inspect`.

use std::time::Duration;

use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_core::trace::inspection::InspectionRequest;
use syncsim_report::explanation::NumberedSteps;
use syncsim_report::text::format_quantity;

use crate::arguments::InspectArguments;
use crate::campaign::Watchdog;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::inspection::{ExecutionState, check_export_directory, export_disks, format_state};
use crate::replay::{Replay, SubjectLoader};
use crate::terminal::{print_diagnostic, print_result, quote_path};

pub fn run_inspect(arguments: &InspectArguments) -> CliResult<ExitStatus> {
    let _watchdog = Watchdog::start(
        arguments.plan.timeout,
        Duration::ZERO,
        "the inspection is incomplete",
    )?;
    if let Some(directory) = &arguments.export_disk {
        check_export_directory(directory)?;
    }
    let mut subject = SubjectLoader::load_subject(&arguments.plan, arguments.variant.original)?;
    subject.apply_plan_changes(&arguments.variant)?;
    let request = InspectionRequest {
        event_index: arguments.event.unwrap_or(u64::MAX),
        node: arguments.node,
        includes_disks: arguments.export_disk.is_some(),
    };
    let (attempt, records) = subject.inspect_plan(request)?;
    let replay = Replay::from_attempt(&subject, attempt);
    let state = ExecutionState::from_records(records);
    // The state before another harness error, such as `unsupported`, helps to explain that error.
    if let Outcome::HarnessError(error) = &replay.outcome
        && (state.is_none() || error.reason == HarnessErrorReason::Nondeterminism)
    {
        let message = format!("{}: {}", error.reason, error.message);
        return Err(CliError::Harness(message));
    }
    let event_count = replay.result.map_or(0, |result| result.event_count);
    if let Some(event_index) = arguments.event.filter(|&index| index >= event_count) {
        return Err(CliError::InvalidInput(format!(
            "--event {event_index}: the execution has {}, numbered from 0",
            format_quantity(event_count, "event")
        )));
    }
    let state = state.ok_or_else(|| {
        CliError::InvalidInput("the execution has ended before any handler returned".to_owned())
    })?;
    if let Some(node) = arguments.node.filter(|_| state.devices.is_empty()) {
        let message = format!("--node: the plan has no {node}");
        return Err(CliError::InvalidInput(message));
    }
    if let Some(directory) = &arguments.export_disk {
        for path in export_disks(&state, directory)? {
            print_diagnostic(format_args!("Wrote {}", quote_path(&path)));
        }
    }
    let steps = NumberedSteps::new(&subject.engine.resolve_plan(subject.get_plan_source())?);
    print_result(arguments.json, &state, || {
        format_state(&state, event_count, &steps)
    })?;
    Ok(ExitStatus::Success)
}
