//! A team's problems, as far as one summary needs them.
//!
//! The team's first failure with a signature decides the problem of all later ones. Clustering each night on its own
//! would merge two problems in one night and not in the next, and the absent one would look fixed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim_core::result::Oracle;
use syncsim_farm::document::Document;
use syncsim_farm::id::Digest;
use syncsim_farm::message::ProblemId;
use syncsim_runner::failure::{FailureSignature, Symptom};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KnownProblem {
    pub id: ProblemId,
    pub title: String,
}

/// A problem's first failure with one symptom. A rare problem often has another signature each night, and is
/// recognized by its similarity to this failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Representative {
    pub symptom: Digest,
    pub problem: KnownProblem,
    /// A `ShrunkFailure`.
    pub failure: Document,
}

/// The digests whose entries a summary needs.
#[derive(Clone, Debug, Default)]
pub struct RegistryQuery {
    pub signatures: BTreeSet<Digest>,
    pub symptoms: BTreeSet<Digest>,
}

/// Some entries of a team's registry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registry {
    /// By the digest of a signature.
    pub problems: BTreeMap<Digest, KnownProblem>,
    pub representatives: Vec<Representative>,
}

fn format_symptom(symptom: &Symptom) -> String {
    let Symptom { oracle, kind } = symptom.remove_line_numbers();
    format!("{oracle}\n{kind:?}")
}

/// Stores keep this digest and the next two, so their inputs must never change.
pub(super) fn compute_symptom_digest(symptom: &Symptom) -> Digest {
    Digest::from_content(format_symptom(symptom).as_bytes())
}

/// The kind of an engine error has a function and a path, which a refactoring changes. So all of those are similar.
pub(super) fn compute_similarity_digest(mut symptom: Symptom) -> Digest {
    if symptom.oracle == Oracle::EngineError {
        symptom.kind.clear();
    }
    compute_symptom_digest(&symptom)
}

pub(super) fn compute_signature_digest(signature: &FailureSignature) -> Digest {
    let mut text = format_symptom(&signature.get_symptom());
    for kind in signature.fault_kinds.union(&signature.edit_kinds) {
        text.extend(["\n", kind]);
    }
    Digest::from_content(text.as_bytes())
}
