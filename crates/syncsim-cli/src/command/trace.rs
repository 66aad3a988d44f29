//! `syncsim trace`: prints records while the execution runs, and keeps none of them.

use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;
use std::time::Duration;

use syncsim_core::result::Outcome;
use syncsim_report::explanation::NumberedSteps;
use syncsim_report::idle_timers::IdleTimerWriter;
use syncsim_report::summary::describe_reduced_checks;
use syncsim_report::text::escape_json;
use syncsim_report::trace_annotation::TraceAnnotator;
use syncsim_report::trace_json::write_trace_json;
use syncsim_report::trace_text::{TraceLine, describe_result};

use crate::arguments::TraceArguments;
use crate::campaign::Watchdog;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::replay::{Replay, ReplayJson, SubjectLoader, TraceFilter};
use crate::terminal::check_stdout_result;

const OUTPUT_BUFFER_BYTES: usize = 64 << 10;

/// A plan that fails as expected gives exit status 0, so that pipelines work under `pipefail`.
pub fn run_trace(arguments: &TraceArguments) -> CliResult<ExitStatus> {
    let _watchdog = Watchdog::start(
        arguments.plan.timeout,
        Duration::ZERO,
        "the trace is incomplete",
    )?;
    let mut subject = SubjectLoader::load_subject(&arguments.plan, arguments.variant.original)?;
    subject.apply_plan_changes(&arguments.variant)?;
    let source = subject.get_plan_source();
    let steps = NumberedSteps::new(&subject.engine.resolve_plan(source)?);
    let mut filter = TraceFilter::new(&arguments.filters);
    let mut writer = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock());
    let mut annotator = TraceAnnotator::default();
    let mut idle_timers = IdleTimerWriter::default();
    let mut write_result = Ok(());
    let attempt = subject.trace_plan(&mut |record| {
        let annotation = annotator.annotate_record(&record);
        if filter.select_record(&record) {
            let line = TraceLine {
                record: &record,
                steps: &steps,
                max_payload_bytes: arguments.max_payload_bytes,
                annotation: &annotation,
            };
            write_result = if arguments.json {
                write_trace_json(&record, &steps, &mut writer)
            } else if arguments.all_timers {
                writeln!(writer, "{line}")
            } else {
                idle_timers.write_line(&record, line, &mut writer)
            };
        }
        if write_result.is_err() || filter.is_exhausted(&record) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    })?;
    write_result = write_result.and_then(|()| idle_timers.flush_lines(&mut writer));
    let replay = attempt.map(|attempt| Replay::from_attempt(&subject, attempt));
    if let Some(replay) = &replay {
        write_result =
            write_result.and_then(|()| write_result_line(replay, arguments.json, &mut writer));
    }
    check_stdout_result(write_result.and_then(|()| writer.flush()))?;
    match replay.map(|replay| replay.outcome) {
        Some(Outcome::HarnessError(error)) => Err(CliError::Harness(format!(
            "{}: {}",
            error.reason, error.message
        ))),
        _ => Ok(ExitStatus::Success),
    }
}

fn write_result_line(
    replay: &Replay<'_>,
    is_json: bool,
    writer: &mut impl Write,
) -> io::Result<()> {
    if is_json {
        let mut line = serde_json::to_value(ReplayJson::from(replay))?;
        line["event"] = "result".into();
        return writeln!(writer, "{}", escape_json(&line.to_string()));
    }
    let Some(result) = &replay.result else {
        return Ok(());
    };
    let label = describe_reduced_checks(&replay.subject.engine.description);
    writeln!(
        writer,
        "result: {}{label}",
        describe_result(&replay.outcome, result.trace_hash)
    )
}
