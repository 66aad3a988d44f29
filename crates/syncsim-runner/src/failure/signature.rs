//! What identifies a failure across seeds and builds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::result::{Oracle, Violation};

use super::ShrunkFailure;
use crate::error_kind::{refine_error_kind, remove_error_function};

/// The oracle and the failure kind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Symptom {
    pub oracle: Oracle,
    pub kind: String,
}

impl From<&Violation> for Symptom {
    fn from(violation: &Violation) -> Self {
        Self {
            oracle: violation.oracle,
            kind: refine_error_kind(violation),
        }
    }
}

impl Symptom {
    /// Returns whether two builds have one symptom. Line numbers differ after any edit of the source, and the function
    /// of a returned error counts only if both have one.
    pub fn matches_other_build(&self, other: &Self) -> bool {
        let [first, second] = [self, other].map(|symptom| symptom.remove_line_numbers().kind);
        self.oracle == other.oracle
            && (first == second
                || remove_error_function(&first).as_ref() == Some(&second)
                || remove_error_function(&second) == Some(first))
    }

    /// Returns false for a wrong state, which most bugs can cause.
    pub fn is_specific(&self) -> bool {
        matches!(
            self.oracle,
            Oracle::EngineError | Oracle::Settlement | Oracle::Acknowledgement | Oracle::Isolation
        )
    }

    pub fn remove_line_numbers(&self) -> Self {
        let mut parts = self.kind.split(':');
        let mut kind = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|character: char| character.is_ascii_digit());
            if rest.len() == part.len() {
                kind.push(':');
            }
            kind += rest;
        }
        Self {
            oracle: self.oracle,
            kind,
        }
    }
}

/// The symptom of a shrunk failure, and the kinds of its steps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureSignature {
    pub oracle: Oracle,
    pub kind: String,
    #[serde(default)]
    pub fault_kinds: BTreeSet<String>,
    #[serde(default)]
    pub edit_kinds: BTreeSet<String>,
}

impl FailureSignature {
    pub fn get_symptom(&self) -> Symptom {
        Symptom {
            oracle: self.oracle,
            kind: self.kind.clone(),
        }
    }
}

impl ShrunkFailure {
    pub fn get_signature(&self) -> FailureSignature {
        let Symptom { oracle, kind } = Symptom::from(&self.violation);
        let fault_kinds: BTreeSet<_> = (self.plan.steps.iter())
            .filter(|step| step.action.get_edit().is_none())
            .map(|step| step.action.get_kind_name().to_owned())
            .collect();
        let edit_kinds = &self.get_group_key().step_kinds - &fault_kinds;
        FailureSignature {
            oracle,
            kind,
            fault_kinds,
            edit_kinds,
        }
    }
}
