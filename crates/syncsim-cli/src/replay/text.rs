//! The explanation of a replay for a terminal.

use syncsim_core::id::TraceHash;
use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_report::explanation::{ExplainedStep, format_step_id};
use syncsim_report::summary::describe_reduced_checks;
use syncsim_report::text::{
    escape_control_characters, escape_lines, format_plan_size, format_quantity, join_items,
};
use syncsim_report::trace_text::{describe_divergence_location, describe_divergence_record};
use syncsim_runner::failure::ShrinkStatus;
use syncsim_runner::{Divergence, EngineDescription};

use super::Replay;
use super::verification::{OriginalVerification, find_node_versions};
use crate::terminal::{BOLD, DIM, GREEN, MAGENTA, RED, apply_style, get_status_style};

/// Returns the plan as numbered steps, the oracle's finding and the comparison with the saved failure.
pub fn format_replay(replay: &Replay<'_>) -> String {
    let mut sections = vec![format_heading(replay)];
    if let Some(changed) = &replay.subject.changed_plan {
        sections.push(escape_lines(&changed.descriptions.join("\n"), ""));
    }
    if !replay.steps.is_empty() {
        let time_width = replay
            .steps
            .iter()
            .map(|step| step.time.len())
            .max()
            .unwrap_or(0);
        let steps: Vec<String> = replay
            .steps
            .iter()
            .map(|step| format_step(step, time_width))
            .collect();
        sections.push(steps.join("\n"));
    }
    sections.push(format_finding(
        &replay.outcome,
        &replay.subject.engine.description,
    ));
    sections.extend(replay.divergence.as_ref().map(format_divergence));
    sections.extend(describe_comparison(replay));
    sections.join("\n\n")
}

/// Returns one line, for the replay of a directory.
pub fn format_replay_line(replay: &Replay<'_>) -> String {
    let subject = replay.subject;
    let path = subject
        .saved_failure
        .as_ref()
        .map(|(path, _)| path.to_string_lossy())
        .unwrap_or_default();
    let title = format_title(&replay.outcome, &subject.engine.description);
    let label = if subject.is_edited {
        " (edited plan)"
    } else if subject.is_variant {
        " (different build, other timing)"
    } else if subject.is_saved_build() == Some(false) {
        " (different build)"
    } else {
        ""
    };
    let cause = format_node_version_change(replay).unwrap_or_default();
    format!(
        "{}: {title}{label}{cause}",
        escape_control_characters(&path)
    )
}

/// Names the versions of Node if the replay differs under another one than the build's.
fn format_node_version_change(replay: &Replay<'_>) -> Option<String> {
    let Outcome::HarnessError(error) = &replay.outcome else {
        return None;
    };
    let is_mismatch = error.reason == HarnessErrorReason::Nondeterminism;
    let (build_version, local_version) =
        is_mismatch.then(|| find_node_versions(replay.subject))??;
    (build_version != local_version).then(|| {
        format!(" (likely cause: the build was made with Node {build_version}, and `node` is {local_version})")
    })
}

fn format_heading(replay: &Replay<'_>) -> String {
    let subject = replay.subject;
    let engine = &replay.subject.engine;
    let options = join_items(
        engine
            .build
            .get_options()
            .iter()
            .map(|(key, value)| format!("{key}={value}")),
    );
    let options = if options.is_empty() {
        options
    } else {
        format!(" ({options})")
    };
    let shrink_status = subject.get_shrunk_failure().map(|shrunk| shrunk.status);
    let plan = match (subject.find_explicit_plan(), &replay.result) {
        (Some(plan), _) => format!(
            "{} plan of {} and {}",
            if subject.is_edited {
                "edited"
            } else if shrink_status == Some(ShrinkStatus::Partial) {
                "partially shrunk"
            } else {
                "shrunk"
            },
            format_plan_size(plan),
            format_quantity(plan.clients.len() as u64, "client"),
        ),
        (None, Some(result)) => format!(
            "whole plan ({} executed, {})",
            format_quantity(result.edit_count.into(), "edit"),
            format_quantity(result.client_count.into(), "client"),
        ),
        (None, None) => "whole plan".to_owned(),
    };
    let heading = format!(
        "Seed {} on {}{options}: {plan}",
        subject.seed, engine.description.engine_name
    );
    apply_style(BOLD, escape_control_characters(&heading))
}

fn format_step(step: &ExplainedStep, time_width: usize) -> String {
    let description = match step.is_witness {
        true => apply_style(
            MAGENTA.bold(),
            format_args!("{} [witness]", step.description),
        ),
        false => step.description.clone(),
    };
    let time = apply_style(DIM, format_args!("{:>time_width$}", step.time));
    let id = format_step_id(step.id, step.number);
    let mut lines = vec![format!("{:>3}. {time}  {description}{id}", step.number)];
    let indent = " ".repeat(time_width + 9);
    lines.extend(
        step.observations
            .iter()
            .map(|observation| format!("{indent}{}", apply_style(DIM, observation))),
    );
    lines.join("\n")
}

fn format_title(outcome: &Outcome, engine: &EngineDescription) -> String {
    let (label, subject) = match outcome {
        Outcome::Pass => ("PASS", String::new()),
        Outcome::Fail(violation) => ("FAIL", format!(" {}: {}", violation.oracle, violation.kind)),
        Outcome::HarnessError(error) => ("HARNESS ERROR", format!(" {}", error.reason)),
    };
    let note = describe_reduced_checks(engine);
    format!(
        "{}{}{note}",
        apply_style(get_status_style(outcome.into()), label),
        escape_control_characters(&subject)
    )
}

/// Returns the outcome with the oracle's message and details, or the harness error's message.
pub fn format_finding(outcome: &Outcome, engine: &EngineDescription) -> String {
    let mut lines = vec![format_title(outcome, engine)];
    match outcome {
        Outcome::Pass => {}
        Outcome::Fail(violation) => {
            lines.push(escape_lines(&violation.message, "  "));
            lines.extend(violation.details.iter().map(|detail| {
                // The first side of a diff is the expected one.
                match detail.trim_start().as_bytes().first() {
                    Some(b'-') => apply_style(GREEN, escape_lines(detail, "  ")),
                    Some(b'+') => apply_style(RED, escape_lines(detail, "  ")),
                    _ => escape_lines(detail, "  "),
                }
            }));
        }
        Outcome::HarnessError(error) => lines.push(escape_lines(&error.message, "  ")),
    }
    lines.join("\n")
}

pub fn format_divergence(divergence: &Divergence) -> String {
    let [first, second] = divergence
        .records
        .each_ref()
        .map(describe_divergence_record);
    format!(
        "  First difference: {}\n{}\n{}",
        describe_divergence_location(divergence),
        apply_style(RED, format_args!("  - {first}")),
        apply_style(GREEN, format_args!("  + {second}")),
    )
}

fn describe_comparison(replay: &Replay<'_>) -> Option<String> {
    let trace_hash = replay.result.as_ref()?.trace_hash;
    let saved_result = replay.subject.get_saved_result();
    let ((saved_violation, saved_hash), is_saved_build) = match (
        &replay.outcome,
        saved_result.zip(replay.subject.is_saved_build()),
    ) {
        (Outcome::HarnessError(_), _) => return None,
        (_, None) => return Some(format!("Trace hash {trace_hash}, equal in two executions.")),
        (_, Some(saved)) => saved,
    };
    if replay.subject.is_edited {
        let saved_failure = format!("{}: {}", saved_violation.oracle, saved_violation.kind);
        let saved_failure = escape_control_characters(&saved_failure);
        let conclusion = match (&replay.outcome, replay.is_saved_failure()) {
            (Outcome::Fail(_), Some(true)) => "fails with the saved oracle and kind".to_owned(),
            (Outcome::Fail(_), _) => {
                format!("fails differently; the saved plan fails {saved_failure}")
            }
            _ => format!("passes; the saved plan fails {saved_failure}"),
        };
        let build = if is_saved_build {
            "the saved"
        } else {
            "a different"
        };
        return Some(format!(
            "On {build} build, the edited plan {conclusion}.\nTrace hash {trace_hash}, equal in two \
             executions, {}.",
            compare_trace_hashes(trace_hash, saved_hash)
        ));
    }
    if is_saved_build {
        let note = match replay.get_original_verification() {
            Some(OriginalVerification::Execution) => "",
            Some(OriginalVerification::SavedVerdict) => {
                "\nThe whole plan's saved result equals the campaign's verdict; --original executes that plan."
            }
            None => {
                "\nThe whole plan's saved result is not verified; --original executes that plan."
            }
        };
        return Some(format!(
            "Reproduced on the saved build: trace hash {trace_hash} matches.{note}"
        ));
    }
    let conclusion = match &replay.outcome {
        Outcome::Fail(_) if replay.subject.is_variant => {
            "Same failure, different build and timing: the file's own plan passes, and the plan above is a variant of it.\n\
             `syncsim shrink` with the same arguments and --output FILE saves it.".to_owned()
        }
        Outcome::Fail(violation) if violation.oracle == saved_violation.oracle => {
            "Same oracle, different build.".to_owned()
        }
        Outcome::Fail(_) => format!(
            "Different oracle, different build: the saved build fails {}.",
            saved_violation.oracle
        ),
        _ => format!(
            "Passed on a different build: the saved build fails {}.",
            saved_violation.oracle
        ),
    };
    let hashes = compare_trace_hashes(trace_hash, saved_hash);
    let (_, failure) = replay.subject.saved_failure.as_ref()?;
    let note = match failure.engine_options {
        Some(_) => "",
        None => "\nThe file does not record its engine options, so only those given were applied.",
    };
    Some(format!(
        "{conclusion}\nTrace hash {trace_hash} {hashes}.{note}"
    ))
}

fn compare_trace_hashes(trace_hash: TraceHash, saved_hash: TraceHash) -> String {
    if trace_hash == saved_hash {
        "matches the saved one".to_owned()
    } else {
        format!("differs from the saved {saved_hash}")
    }
}
