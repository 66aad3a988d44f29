//! Explains and groups the seeds whose verdict is a harness error.

use std::collections::BTreeMap;

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_core::trace::Checkpoints;
use syncsim_farm::message::{EvidenceMachines, FailureEntry, ShrinkState};
use syncsim_farm::record::{AttemptRecord, ResultRecord, ShrinkResult, find_hang_attempt};
use syncsim_report::summary::{HarnessErrorGroup, MAX_LISTED_SEED_COUNT};
use syncsim_report::trace_text::describe_result;

const HARNESS_ERROR_LINE_VERSION: u32 = 1;

/// Distinguishes the harness errors of one reason, such as a containment trap and a mismatch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HarnessErrorCause {
    /// An execution reported the error itself.
    Result,
    FailedAttempts,
    Mismatch,
    MismatchWhileShrinking,
}

/// One line of `harness_errors.jsonl`, with all the evidence that the farm kept.
#[derive(Serialize)]
pub struct HarnessErrorLine<'a> {
    seed: Seed,
    reason: HarnessErrorReason,
    message: String,
    /// The function and file of a hang.
    location: Option<&'a str>,
    /// The size of a hang's shrunk plan.
    step_count: Option<usize>,
    results: &'a [ResultRecord],
    attempts: &'a [AttemptRecord],
    machines: &'a EvidenceMachines,
    version: u32,
    #[serde(skip)]
    cause: HarnessErrorCause,
}

impl<'a> HarnessErrorLine<'a> {
    pub fn new(
        entry: &'a FailureEntry,
        reason: HarnessErrorReason,
        step_count: Option<usize>,
    ) -> Self {
        let hang_attempt = find_hang_attempt(&entry.attempts)
            .filter(|_| reason == HarnessErrorReason::HandlerTimeout);
        let (cause, message) = explain_harness_error(entry, reason);
        let results = &entry.results[..];
        let attempts = &entry.attempts[..];
        Self {
            seed: entry.seed,
            reason,
            message,
            location: hang_attempt.and_then(|attempt| attempt.location.as_deref()),
            step_count,
            results,
            attempts,
            machines: &entry.machines,
            version: HARNESS_ERROR_LINE_VERSION,
            cause,
        }
    }

    /// Returns `None` unless two results still have their checkpoints.
    fn get_checkpoints(&self) -> Option<[Checkpoints; 2]> {
        let checkpoints = self
            .results
            .first_chunk()?
            .each_ref()
            .map(|record| record.checkpoints);
        (!checkpoints.contains(&Checkpoints::default())).then_some(checkpoints)
    }
}

fn explain_harness_error(
    entry: &FailureEntry,
    reason: HarnessErrorReason,
) -> (HarnessErrorCause, String) {
    let reported_message = entry
        .results
        .iter()
        .find_map(|record| match &record.outcome {
            Outcome::HarnessError(error) if error.reason == reason => Some(&error.message),
            _ => None,
        });
    if let Some(message) = reported_message {
        return (HarnessErrorCause::Result, message.clone());
    }
    if reason == HarnessErrorReason::HandlerTimeout
        && let Some(attempt) = find_hang_attempt(&entry.attempts)
    {
        return (HarnessErrorCause::FailedAttempts, attempt.message.clone());
    }
    if matches!(
        reason,
        HarnessErrorReason::AttemptsExhausted | HarnessErrorReason::MemoryLimit
    ) {
        let lines = entry
            .attempts
            .iter()
            .zip(1..)
            .map(|(attempt, number)| format!("Attempt {number}: {}", attempt.message));
        return (
            HarnessErrorCause::FailedAttempts,
            lines.collect::<Vec<_>>().join("\n"),
        );
    }
    match (&entry.shrink, &entry.results[..]) {
        (_, [first, second, ..]) => {
            let [first, second] =
                [first, second].map(|record| describe_result(&record.outcome, record.trace_hash));
            (
                HarnessErrorCause::Mismatch,
                format!("Two executions of the plan differed.\nOne: {first}\nAnother: {second}"),
            )
        }
        (ShrinkState::Ended(ShrinkResult::Nondeterminism { message }), _) => {
            (HarnessErrorCause::MismatchWhileShrinking, message.clone())
        }
        _ => (
            HarnessErrorCause::Mismatch,
            "Another campaign with the same build and scenario had a different result.".to_owned(),
        ),
    }
}

pub struct CollectedHarnessErrors {
    /// It has no replay command and no divergence yet.
    pub group: HarnessErrorGroup,
    pub cause: HarnessErrorCause,
    /// Those of the two results of `group.seed`.
    pub checkpoints: Option<[Checkpoints; 2]>,
}

/// Hangs are also grouped by their location.
type GroupKey = (HarnessErrorReason, HarnessErrorCause, Option<String>);

#[derive(Default)]
pub struct HarnessErrorGrouper {
    groups: BTreeMap<GroupKey, CollectedHarnessErrors>,
}

impl HarnessErrorGrouper {
    pub fn add_line(&mut self, line: HarnessErrorLine<'_>) {
        let seed = line.seed;
        let reason = line.reason;
        let cause = line.cause;
        let checkpoints = line.get_checkpoints();
        let location = line.location.map(str::to_owned);
        let group = HarnessErrorGroup {
            reason,
            harness_error_count: 0,
            seeds: Vec::new(),
            seed,
            message: line.message.clone(),
            location: location.clone(),
            step_count: line.step_count,
            failure_file: None,
            replay_command: String::new(),
            divergence: None,
        };
        let group = &mut self
            .groups
            .entry((reason, cause, location))
            .or_insert(CollectedHarnessErrors {
                group,
                cause,
                checkpoints,
            })
            .group;
        group.harness_error_count += 1;
        if line.step_count.unwrap_or(usize::MAX) < group.step_count.unwrap_or(usize::MAX) {
            group.seed = seed;
            group.step_count = line.step_count;
            group.message = line.message;
        }
        if group.seeds.len() < MAX_LISTED_SEED_COUNT {
            group.seeds.push(seed);
        }
    }

    pub fn into_groups(self) -> impl Iterator<Item = CollectedHarnessErrors> {
        self.groups.into_values()
    }
}
