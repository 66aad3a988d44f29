//! The committed failure files that still fail, and the failures that each covers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_runner::failure::{FailureSignature, ShrunkFailure, Symptom};

use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, has_same_symptom,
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
    /// It has another failure or a harness error, so it makes no failure known.
    Changed,
}

/// A committed file that still fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFailure {
    /// Its failure on the current build.
    pub failure: ShrunkFailure,
    /// Its own signature, and those of the other members of its problem.
    pub signatures: BTreeSet<FailureSignature>,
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

    /// Returns true if it covers the faults of `failure`, and each kind of its edits occurs in some member.
    pub(crate) fn covers_steps(&self, failure: &ShrunkFailure) -> bool {
        let edit_kinds = failure.get_signature().edit_kinds;
        let has_edit_kind =
            |kind| (self.signatures.iter()).any(|member| member.edit_kinds.contains(kind));
        edit_kinds.iter().all(has_edit_kind) && self.covers_faults(failure)
    }

    /// Returns true if each kind of fault in `failure` occurs in some member, and it has all faults of one member.
    /// Without the latter, a bug that needs a crash would cover one that needs none.
    pub(crate) fn covers_faults(&self, failure: &ShrunkFailure) -> bool {
        let fault_kinds = failure.get_signature().fault_kinds;
        let has_fault_kind =
            |kind| (self.signatures.iter()).any(|member| member.fault_kinds.contains(kind));
        fault_kinds.iter().all(has_fault_kind) && self.has_faults_within(failure)
    }

    /// Returns true if `failure` has every kind of fault that one member needs.
    pub(crate) fn has_faults_within(&self, failure: &ShrunkFailure) -> bool {
        let fault_kinds = failure.get_signature().fault_kinds;
        (self.signatures.iter()).any(|member| member.fault_kinds.is_subset(&fault_kinds))
    }
}

pub(crate) fn is_covered(known_failures: &[KnownFailure], violation: &Violation) -> bool {
    (known_failures.iter()).any(|known| known.covers_symptom(violation))
}

/// Executes `saved`, which another build has shrunk, on the current build. `members` are the signatures in its file.
/// It is a known failure if the status is `Failing`.
pub fn check_saved_failure(
    executor: &mut dyn PlanExecutor,
    saved: &ShrunkFailure,
    members: &BTreeSet<FailureSignature>,
) -> Result<(SavedPlanStatus, Option<KnownFailure>), GateError> {
    let result = executor.execute_plan(BuildRole::Current, &saved.plan, None)?;
    let passes = (result.as_ref()).is_some_and(|result| result.outcome == Outcome::Pass);
    let failing = match compare_result(result.as_ref(), &saved.violation) {
        Comparison::SameFailure => result.map(|result| (saved.plan.clone(), result)),
        Comparison::OtherResult => VariantSearch::new(&saved.plan).find_failing_variant(
            executor,
            BuildRole::Current,
            |_, _, violation, _| Ok(has_same_symptom(violation, &saved.violation)),
        )?,
        Comparison::NoResult => None,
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
        }),
    ))
}
