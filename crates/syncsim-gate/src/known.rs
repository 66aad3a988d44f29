//! The committed failure files that still fail, and the failures that each covers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_runner::compute_scenario_digest;
use syncsim_runner::failure::{
    CallSite, CrashMessage, Failure, FailureSignature, ShrunkFailure, Symptom, is_same_failure,
};

use crate::crash_samples::{CrashRecorder, has_similar_words};
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_violation,
    has_same_symptom, is_pass,
};
use crate::variants::VariantSearch;

/// What a saved plan does on the build under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SavedPlanStatus {
    /// It fails with the saved oracle and failure kind, or a variant with shifted counts or times does.
    Failing,
    /// It passes.
    Fixed,
    /// It has another failure or a harness error, or the contract excludes it, so it makes no failure known.
    Changed,
}

/// What a plan is generated from: a seed, and the digest of a scenario.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedKey(pub Seed, pub [u8; 32]);

impl From<&Failure> for SeedKey {
    fn from(failure: &Failure) -> Self {
        Self(failure.seed, compute_scenario_digest(&failure.scenario))
    }
}

/// A committed file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedFailure {
    /// Relative to the directory of known failures.
    pub name: String,
    pub failure: ShrunkFailure,
    pub problem_members: BTreeSet<FailureSignature>,
    pub seed_key: SeedKey,
    pub is_from_current_build: bool,
}

/// A committed file that still fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFailure {
    /// Its failure on the current build.
    pub failure: ShrunkFailure,
    /// Its own signature, and those of the other members of its problem.
    pub signatures: BTreeSet<FailureSignature>,
    pub seed_key: SeedKey,
    /// That build is the file's baseline if there is no other.
    pub is_from_current_build: bool,
}

impl KnownFailure {
    /// Its own kind has the line numbers of the current build, so those must match. Other members' are outdated.
    pub(crate) fn covers_symptom(&self, violation: &Violation) -> bool {
        let own_symptom = Symptom::from(&self.failure.violation);
        let symptom = Symptom::from(violation);
        symptom == own_symptom
            || (self.signatures.iter().map(FailureSignature::get_symptom))
                .any(|member| member != own_symptom && member.matches_other_build(&symptom))
    }

    /// Without a baseline, a file of another build is evidence only for the failure of its own seed or plan.
    pub(crate) fn covers_without_baseline(
        &self,
        seed_key: &SeedKey,
        plan: &Plan,
        violation: &Violation,
    ) -> bool {
        match self.is_from_current_build {
            true => self.covers_symptom(violation),
            false => {
                (self.seed_key == *seed_key || self.failure.plan == *plan)
                    && self.covers_symptom(violation)
                    && is_same_call(&self.failure.violation, violation)
            }
        }
    }
}

/// Returns true if two failures of one build have one symptom and, for a crash, one call site and the same words.
pub(crate) fn is_same_call(first: &Violation, second: &Violation) -> bool {
    is_same_failure(first, second)
        && (CrashMessage::from_violation(first).is_none()
            || CallSite::from(first) == CallSite::from(second))
}

pub(crate) fn is_covered(known_failures: &[KnownFailure], violation: &Violation) -> bool {
    (known_failures.iter()).any(|known| known.covers_symptom(violation))
}

/// Returns true for one symptom and, for a crash, messages that may differ only in values.
fn is_similar_failure(first: &Violation, second: &Violation) -> bool {
    let messages = CrashMessage::from_violation(first).zip(CrashMessage::from_violation(second));
    has_same_symptom(first, second)
        && messages.is_none_or(|(first, second)| has_similar_words(&first, &second))
}

/// What a committed file does on the builds of a gate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCheck {
    pub status: SavedPlanStatus,
    /// It is present if `status` is `Failing`.
    pub known_failure: Option<KnownFailure>,
    /// There is a fixed build, and it does not pass the file's plan or the variant that stands for it.
    pub fails_with_fix: bool,
}

pub fn check_saved_failure(
    executor: &mut dyn PlanExecutor,
    file: &SavedFailure,
) -> Result<FileCheck, GateError> {
    let (status, known_failure) = find_known_failure(executor, file)?;
    let mut fails_with_fix = false;
    if executor.has_build(BuildRole::Fixed) {
        let mut plans = vec![&file.failure.plan];
        plans.extend(known_failure.as_ref().map(|known| &known.failure.plan));
        plans.dedup();
        for plan in plans {
            let result = executor.execute_plan(BuildRole::Fixed, plan, None)?;
            fails_with_fix |= !is_pass(plan, result.as_ref());
        }
    }
    Ok(FileCheck {
        status,
        known_failure,
        fails_with_fix,
    })
}

/// Executes the plan of `file` on the current build. It is a known failure if the status is `Failing`.
fn find_known_failure(
    executor: &mut dyn PlanExecutor,
    file: &SavedFailure,
) -> Result<(SavedPlanStatus, Option<KnownFailure>), GateError> {
    let (saved, members) = (&file.failure, &file.problem_members);
    let executor = &mut CrashRecorder::new(executor);
    let result = executor.execute_plan(BuildRole::Current, &saved.plan, None)?;
    let passes = (result.as_ref()).is_some_and(|result| result.outcome == Outcome::Pass);
    let is_similar = |result: &ExecutionResult| {
        find_violation(Some(result)).is_some_and(|it| is_similar_failure(it, &saved.violation))
    };
    let failing = match compare_result(result.as_ref(), &saved.violation) {
        Comparison::NoResult => None,
        _ if result.as_ref().is_some_and(is_similar) => {
            result.map(|result| (saved.plan.clone(), result))
        }
        _ => VariantSearch::new(&saved.plan).find_variant(
            executor,
            BuildRole::Current,
            &saved.violation,
            |_, _, result| Ok(is_similar(result)),
        )?,
    };
    let Some((
        plan,
        ExecutionResult {
            outcome: Outcome::Fail(violation),
            trace_hash,
            ..
        },
    )) = failing
    else {
        return Ok(match passes {
            true => (SavedPlanStatus::Fixed, None),
            false => (SavedPlanStatus::Changed, None),
        });
    };
    // With a baseline, each crash needs its own evidence. Otherwise the file of another build is that evidence.
    let is_covered = (executor.has_baseline() || file.is_from_current_build)
        && is_same_failure(&violation, &saved.violation);
    if !is_covered && !executor.find_saved_message(&plan, &violation, &saved.violation)? {
        return Ok((SavedPlanStatus::Changed, None));
    }
    let failure = ShrunkFailure {
        plan,
        violation: *violation,
        trace_hash,
        ..saved.clone()
    };
    let saved_symptom = Symptom::from(&saved.violation);
    let update_kind = |member: &FailureSignature| match member.get_symptom() == saved_symptom {
        true => FailureSignature {
            kind: Symptom::from(&failure.violation).kind,
            ..member.clone()
        },
        false => member.clone(),
    };
    let mut signatures = BTreeSet::from_iter(members.iter().map(update_kind));
    signatures.insert(failure.get_signature());
    Ok((
        SavedPlanStatus::Failing,
        Some(KnownFailure {
            failure,
            signatures,
            seed_key: file.seed_key.clone(),
            is_from_current_build: file.is_from_current_build,
        }),
    ))
}
