//! Executes a subject and verifies the result, against the saved failure or a second execution.
//! A result that cannot be verified is a harness error, never a pass.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::Path;

use serde::Serialize;
use syncsim_core::contract::Check;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{
    ExecutionResult, Fingerprint, HarnessError, HarnessErrorReason, Oracle, Outcome, OutcomeKind,
};
use syncsim_farm::verdict::Verdict;
use syncsim_report::explanation::{ExplainedStep, StepExplainer};
use syncsim_runner::failure::{Symptom, TRUNCATION_MARKER, is_same_failure};
use syncsim_runner::{Attempt, BuildDigest, Divergence};

use super::subject::ReplaySubject;
use crate::error::{CliResult, ExitStatus};
use crate::output::VERDICTS_FILE_NAME;

/// How many pairs of traced executions are compared to locate a divergence.
pub const DIVERGENCE_ATTEMPT_COUNT: u32 = 3;
/// A longer plan is not printed; `trace` shows it.
const MAX_EXPLAINED_STEP_COUNT: usize = 200;
const REPLAY_VERSION: u32 = 1;

/// What a failure file's top-level oracle and trace hash, which are the whole plan's, agree with.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OriginalVerification {
    /// An execution of the whole plan on the saved build.
    Execution,
    /// The seed's line in `verdicts.jsonl`.
    SavedVerdict,
}

pub struct Replay<'a> {
    pub subject: &'a ReplaySubject,
    /// The verified outcome, which differs from that of `result` if verification failed.
    pub outcome: Outcome,
    /// `None` if the execution ended without a result.
    pub result: Option<ExecutionResult>,
    pub divergence: Option<Divergence>,
    /// Empty unless a short shrunk plan was explained.
    pub steps: Vec<ExplainedStep>,
}

impl<'a> Replay<'a> {
    /// Checks one execution against the saved failure, if that was saved with the same build.
    pub fn from_attempt(subject: &'a ReplaySubject, attempt: Attempt) -> Self {
        let (outcome, result) = match attempt {
            Attempt::Completed(report) => (
                compare_with_saved_result(subject, &report.result),
                Some(report.result),
            ),
            Attempt::Failed(attempt) => (Outcome::HarnessError(attempt.into()), None),
        };
        Self {
            subject,
            outcome,
            result,
            divergence: None,
            steps: Vec::new(),
        }
    }

    /// Executes `subject` and verifies the result. `should_explain` also fills `steps` and `divergence`.
    pub fn execute(subject: &'a ReplaySubject, should_explain: bool) -> CliResult<Self> {
        let engine = &subject.engine;
        let source = subject.get_plan_source();
        let limits = subject.limits;
        let explained_plan = subject
            .find_explicit_plan()
            .filter(|plan| should_explain && plan.steps.len() <= MAX_EXPLAINED_STEP_COUNT);
        let mut explainer = StepExplainer::default();
        let first_attempt = if explained_plan.is_some() {
            let attempt = subject.trace_plan(&mut |record| {
                explainer.add_record(&record);
                ControlFlow::Continue(())
            })?;
            attempt.expect("the trace was not ended early")
        } else {
            subject.execute_plan(should_explain)?
        };
        let mut replay = Self::from_attempt(subject, first_attempt);
        if (!subject.must_match_saved_result() || subject.is_hang())
            && !matches!(replay.outcome, Outcome::HarnessError(_))
        {
            replay.compare_with_attempt(subject.execute_quietly(source)?);
        }
        if let Some(plan) = explained_plan {
            let witness = match &replay.outcome {
                Outcome::Fail(violation) => violation.witness.edit,
                _ => None,
            };
            replay.steps = explainer.explain_steps(plan, witness);
        }
        if should_explain && replay.has_mismatch() {
            replay.divergence =
                engine.locate_divergence(source, limits, DIVERGENCE_ATTEMPT_COUNT)?;
        }
        Ok(replay)
    }

    fn compare_with_attempt(&mut self, attempt: Attempt) {
        let Some(first) = &self.result else {
            return;
        };
        match attempt {
            Attempt::Failed(attempt) => self.outcome = Outcome::HarnessError(attempt.into()),
            Attempt::Completed(report)
                if report.result.get_fingerprint() != first.get_fingerprint() =>
            {
                let first = first.get_fingerprint();
                let second = report.result.get_fingerprint();
                let message = format!(
                    "Two executions of the plan differed.\nOne: {first}\nAnother: {second}"
                );
                self.outcome = create_error(HarnessErrorReason::Nondeterminism, message);
            }
            Attempt::Completed(_) => {}
        }
    }

    fn has_mismatch(&self) -> bool {
        let is_nondeterminism = matches!(&self.outcome, Outcome::HarnessError(error) if error.reason == HarnessErrorReason::Nondeterminism);
        is_nondeterminism
            && self
                .result
                .as_ref()
                .is_some_and(|result| result.outcome != self.outcome)
    }

    /// Returns `None` if the whole plan's saved result was not verified.
    pub fn get_original_verification(&self) -> Option<OriginalVerification> {
        let subject = self.subject;
        if !subject.must_match_saved_result() || !matches!(self.outcome, Outcome::Fail(_)) {
            return None;
        }
        match subject.get_shrunk_failure() {
            None => (subject.get_saved_result()).map(|_| OriginalVerification::Execution),
            Some(_) => compare_with_saved_verdict(subject)?
                .ok()
                .map(|()| OriginalVerification::SavedVerdict),
        }
    }

    /// Returns whether the outcome has the saved oracle and kind, or `None` without a saved result.
    pub fn is_saved_failure(&self) -> Option<bool> {
        let (saved, _) = self.subject.get_saved_result()?;
        let Outcome::Fail(violation) = &self.outcome else {
            return Some(false);
        };
        // Verification has compared the kind already, and knows its truncated and rewritten forms.
        Some(self.subject.must_match_saved_result() || is_same_failure(saved, violation))
    }

    pub fn get_exit_status(&self) -> ExitStatus {
        (&self.outcome).into()
    }
}

fn create_error(reason: HarnessErrorReason, message: String) -> Outcome {
    Outcome::HarnessError(HarnessError { reason, message })
}

fn compare_with_saved_result(subject: &ReplaySubject, result: &ExecutionResult) -> Outcome {
    let Some((violation, trace_hash)) = subject
        .get_saved_result()
        .filter(|_| subject.must_match_saved_result())
    else {
        return result.outcome.clone();
    };
    let saved = violation.get_fingerprint(trace_hash);
    let actual = result.get_fingerprint();
    if matches!(result.outcome, Outcome::HarnessError(_)) {
        return result.outcome.clone();
    }
    // A worker of an earlier release leaves the name of the checkout in a kind.
    let mut symptom = Symptom::from(violation);
    let checkout_paths = subject
        .engine
        .build
        .load_checkout_paths()
        .unwrap_or_default();
    checkout_paths.rewrite_kind(symptom.oracle, &mut symptom.kind);
    let kind_prefix = violation.kind.strip_suffix(TRUNCATION_MARKER);
    if let Outcome::Fail(replayed) = &result.outcome
        && saved == actual
        && !kind_prefix.is_some_and(|prefix| replayed.kind.starts_with(prefix))
        && !symptom.matches_same_build(&Symptom::from(&**replayed))
    {
        let message = format!(
            "The failure file's kind is {:?}, and the same execution has {:?}.\n{}",
            violation.kind,
            replayed.kind,
            describe_mismatch_cause(subject)
        );
        return create_error(HarnessErrorReason::Nondeterminism, message);
    }
    if saved == actual {
        return match compare_with_saved_verdict(subject) {
            Some(Err(error)) => create_error(HarnessErrorReason::Nondeterminism, error.to_string()),
            _ => result.outcome.clone(),
        };
    }
    let message = format!(
        "The replay differs from the saved failure, on the same build.\nSaved:  {saved}\nReplay: {actual}\n{}\n\
         If you have edited the plan, pass --edited.",
        describe_mismatch_cause(subject)
    );
    create_error(HarnessErrorReason::Nondeterminism, message)
}

/// Returns the versions of Node that made the build and that executed the replay.
pub(super) fn find_node_versions(subject: &ReplaySubject) -> Option<(String, String)> {
    subject.engine.get_local_engine().ok()?;
    syncsim_project::find_node_versions(&subject.engine.build)
}

fn describe_mismatch_cause(subject: &ReplaySubject) -> String {
    match find_node_versions(subject) {
        Some((build_version, local_version)) if build_version == local_version => format!(
            "Either the build is nondeterministic, the failure file was edited, or the campaign's worker had \
             another version of Node than {local_version}."
        ),
        Some((build_version, local_version)) => format!(
            "The likely cause is the version of Node: the build was made with {build_version}, and `node` is \
             {local_version}. Their Unicode tables and stack limits may differ. Replay with {build_version}."
        ),
        None => "Either the build is nondeterministic or the failure file was edited.".to_owned(),
    }
}

/// A failure file whose top-level result is not that of its seed's verdict.
#[derive(Debug, thiserror::Error)]
#[error(
    "The failure file differs from the line of seed {seed} in {VERDICTS_FILE_NAME}.\nFile:    {file}\n\
     Verdict: {verdict}\nOne of them was edited; --original executes the whole plan."
)]
struct VerdictMismatch {
    seed: Seed,
    file: Fingerprint,
    verdict: Fingerprint,
}

/// Checks the top-level result of a failure file, which executing its shrunk plan does not verify.
/// Returns `None` if the campaign saved no pass or failure to compare it with.
fn compare_with_saved_verdict(subject: &ReplaySubject) -> Option<Result<(), Box<VerdictMismatch>>> {
    subject.get_shrunk_failure()?;
    let (_, failure) = subject.saved_failure.as_ref()?;
    let line = subject.saved_verdict.as_ref()?;
    let verdict = Fingerprint {
        outcome: match line.oracle {
            Some(oracle) => OutcomeKind::Fail(oracle),
            None if line.verdict == Verdict::Pass.get_name() => OutcomeKind::Pass,
            None => return None,
        },
        trace_hash: line.trace_hash?,
    };
    let file = failure.violation.get_fingerprint(failure.trace_hash);
    if file == verdict {
        return Some(Ok(()));
    }
    let seed = failure.seed;
    Some(Err(Box::new(VerdictMismatch {
        seed,
        file,
        verdict,
    })))
}

/// The output of `replay --json`, and the last line of `trace --json`.
#[derive(Serialize)]
pub struct ReplayJson {
    version: u32,
    outcome: &'static str,
    oracle: Option<Oracle>,
    trace_hash: Option<TraceHash>,
    kind: Option<String>,
    reason: Option<HarnessErrorReason>,
    message: Option<String>,
    details: Vec<String>,
    seed: Seed,
    /// `shrunk`, `edited`, `variant` or `original`.
    plan: &'static str,
    event_count: Option<u64>,
    build: BuildDigest,
    checks_convergence_only: bool,
    disabled_checks: BTreeSet<Check>,
    failure_file: Option<String>,
    is_saved_build: Option<bool>,
    saved_trace_hash: Option<TraceHash>,
    /// Whether the outcome is a failure with the saved oracle and kind.
    is_saved_failure: Option<bool>,
    original_verified_by: Option<OriginalVerification>,
    divergence: Option<Divergence>,
}

impl From<&Replay<'_>> for ReplayJson {
    fn from(replay: &Replay<'_>) -> Self {
        let subject = replay.subject;
        let (violation, error) = match &replay.outcome {
            Outcome::Pass => (None, None),
            Outcome::Fail(violation) => (Some(violation), None),
            Outcome::HarnessError(error) => (None, Some(error)),
        };
        Self {
            version: REPLAY_VERSION,
            outcome: replay.get_exit_status().get_outcome_name(),
            oracle: violation.map(|violation| violation.oracle),
            trace_hash: replay.result.as_ref().map(|result| result.trace_hash),
            kind: violation.map(|violation| violation.kind.clone()),
            reason: error.map(|error| error.reason),
            message: violation
                .map(|violation| &violation.message)
                .or(error.map(|error| &error.message))
                .cloned(),
            details: violation
                .map(|violation| violation.details.clone())
                .unwrap_or_default(),
            seed: subject.seed,
            plan: if subject.is_edited {
                "edited"
            } else if subject.is_variant {
                "variant"
            } else if subject.get_shrunk_failure().is_some() {
                "shrunk"
            } else {
                "original"
            },
            event_count: replay.result.as_ref().map(|result| result.event_count),
            build: subject.engine.build.get_digest(),
            checks_convergence_only: subject.engine.description.checks_convergence_only,
            disabled_checks: subject.engine.description.contract.disabled_checks.clone(),
            failure_file: subject
                .saved_failure
                .as_ref()
                .map(|(path, _)| Path::display(path).to_string()),
            is_saved_build: subject.is_saved_build(),
            saved_trace_hash: subject.get_saved_result().map(|(_, trace_hash)| trace_hash),
            is_saved_failure: replay.is_saved_failure(),
            original_verified_by: replay.get_original_verification(),
            divergence: replay.divergence.clone(),
        }
    }
}
