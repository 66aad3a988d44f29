//! What a scenario states and a contract switches off.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{Contract, EditKind, FaultKind, is_fault_allowed};

use super::faults::is_fault_stated;
use crate::scenario::Scenario;

/// What a scenario states but no plan contains, because of the engine's contract.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisabledFeatures {
    pub fault_kinds: BTreeSet<FaultKind>,
    pub edit_kinds: BTreeSet<EditKind>,
}

/// Lists what `contract` switches off in `scenario`.
pub fn list_disabled_features(scenario: &Scenario, contract: &Contract) -> DisabledFeatures {
    let is_disabled =
        |&kind: &FaultKind| is_fault_stated(scenario, kind) && !is_fault_allowed(contract, kind);
    // The weights of another model's edit kinds are translated, not switched off.
    let uses_model_of = |kind: &EditKind| {
        [&EditKind::NOTEBOOK_KINDS[..], &EditKind::ROW_KINDS]
            .iter()
            .any(|kinds| {
                kinds.contains(kind) && kinds.iter().any(|kind| contract.edit_kinds.contains(kind))
            })
    };
    let workload = &scenario.workload;
    let built_in = workload
        .edit_weights
        .iter()
        .filter(|(kind, _)| uses_model_of(kind));
    let custom = workload.custom_edit_weights.iter();
    let edit_kinds = built_in
        .map(|(kind, weight)| (kind.clone(), weight))
        .chain(custom.map(|(name, weight)| (EditKind::Custom(name.clone()), weight)))
        .filter(|(kind, weight)| !weight.is_zero() && !contract.edit_kinds.contains(kind));
    DisabledFeatures {
        fault_kinds: FaultKind::KNOWN
            .iter()
            .copied()
            .filter(is_disabled)
            .collect(),
        edit_kinds: edit_kinds.map(|(kind, _)| kind).collect(),
    }
}
