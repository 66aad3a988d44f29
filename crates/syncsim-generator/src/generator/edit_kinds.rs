//! The weights of the contract's edit kinds, whichever model the scenario was written for.

use std::collections::BTreeMap;

use syncsim_core::contract::schema::SchemaEditKind;
use syncsim_core::contract::{
    EditKind, ItemEffect, NodeContracts, OptionalEditKind, get_item_effect,
};
use syncsim_core::id::ClientId;
use syncsim_core::plan::Action;
use syncsim_core::random::{Probability, RandomKey};

use super::Generator;
use super::features::FeatureSelection;
use super::weighted_index::WeightedIndex;
use crate::error::GenerationError;
use crate::scenario::{MAX_WEIGHT, Workload};

/// In a schema, the kinds that an optional kind varies count as one in this many edits.
const SCHEMA_KINDS_PER_RELATED_KIND: u64 = 8;

pub(super) struct EditKinds<'a> {
    kinds: Vec<&'a EditKind>,
    weights: WeightedIndex,
    contracts: &'a NodeContracts,
    /// For each kind of client, `weights` without the edit kinds that it lacks.
    client_weights: BTreeMap<usize, WeightedIndex>,
    /// The contract's kind that creates an item of each collection. A model without a schema has at
    /// most one.
    creations: Vec<&'a EditKind>,
}

impl<'a> EditKinds<'a> {
    pub fn new(
        workload: &Workload,
        features: &FeatureSelection<'a>,
        key: RandomKey,
    ) -> Result<Self, GenerationError> {
        let key = key.derive_named("workload").derive_named("edit_weights");
        let kinds: Vec<_> = features.contract.edit_kinds.iter().collect();
        let stated: Vec<_> = (0..)
            .zip(&workload.edit_weights)
            .map(|(index, (kind, weight))| {
                (
                    kind,
                    u64::from(weight.sample(key.derive(index)).min(MAX_WEIGHT)),
                )
            })
            .collect();
        let mut weights: Vec<_> = kinds
            .iter()
            .map(|kind| match kind {
                EditKind::Custom(name) => match workload.custom_edit_weights.get(name) {
                    Some(weight) => weight.sample(key.derive_named(name)).min(MAX_WEIGHT).into(),
                    None => compute_default_weight(&stated, kind, &kinds),
                },
                _ => translate_weight(&stated, kind),
            })
            .collect();
        if weights.iter().all(|&weight| weight == 0) {
            let names: Vec<_> = kinds.iter().map(ToString::to_string).collect();
            return Err(GenerationError::NoEditWeight { kinds: names });
        }
        let stated_weights = weights.clone();
        features.vary_weights("edit_kinds", Probability::from_percent(60), &mut weights);
        let creations = kinds
            .iter()
            .copied()
            .filter(|kind| get_item_effect(kind) == ItemEffect::Create)
            .collect();
        let contracts = features.contracts;
        let mut client_weights = BTreeMap::new();
        for &index in contracts.list_used_kinds() {
            let client_kind = &contracts.shared.client_kinds[index];
            let restrict_weights = |weights: &Vec<u64>| -> Vec<u64> {
                let entries = kinds.iter().zip(weights);
                entries
                    .map(|(&kind, weight)| {
                        weight * u64::from(client_kind.edit_kinds.contains(kind))
                    })
                    .collect()
            };
            // The swarm variation may have kept only edit kinds of other clients.
            let mut candidates = [&weights, &stated_weights]
                .map(restrict_weights)
                .into_iter();
            let Some(own_weights) =
                candidates.find(|weights| weights.iter().any(|&weight| weight > 0))
            else {
                let names = client_kind.edit_kinds.iter().map(ToString::to_string);
                return Err(GenerationError::NoEditWeight {
                    kinds: names.collect(),
                });
            };
            client_weights.insert(index, WeightedIndex::new(own_weights));
        }
        Ok(Self {
            kinds,
            contracts,
            client_weights,
            weights: WeightedIndex::new(weights),
            creations,
        })
    }

    /// Returns the kind that creates the items which `kind` changes, and the index of their collection.
    /// `key` chooses one for a kind that suits any.
    pub fn select_collection(
        &self,
        kind: &EditKind,
        key: RandomKey,
    ) -> (Option<&'a EditKind>, usize) {
        if self.creations.len() < 2 {
            return (self.creations.first().copied(), 0);
        }
        let collection = kind.get_properties().collection;
        let index = (self.creations.iter())
            .position(|creation| creation.get_properties().collection == collection)
            .unwrap_or_else(|| key.draw_below(self.creations.len() as u64) as usize);
        (Some(self.creations[index]), index)
    }

    /// Returns an edit kind that `author` has.
    pub fn draw_kind(&self, author: ClientId, key: RandomKey) -> &'a EditKind {
        let kind_index = self.contracts.find_kind_index(author.into());
        let weights = kind_index.map_or(&self.weights, |index| &self.client_weights[&index]);
        self.kinds[weights.draw_index(key)]
    }
}

impl Generator<'_> {
    /// Gives another kind to each edit whose author lacks its own. That is an edit which has become a
    /// creation or part of an import, or which has passed to its notebook's owner.
    pub(super) fn replace_undeclared_edits(&mut self, edit_kinds: &EditKinds<'_>) {
        let contracts = self.features.contracts;
        if !contracts.has_kinds() {
            return;
        }
        let key = self.key.derive_named("undeclared_edits");
        for step in &mut self.steps[..self.edit_count] {
            if let Action::Edit(edit) = &mut step.action
                && !contracts
                    .get_contract(edit.client)
                    .edit_kinds
                    .contains(&edit.kind)
            {
                edit.kind = edit_kinds
                    .draw_kind(edit.client, key.derive(step.id.0.into()))
                    .clone();
                // The target may be in another collection, so the model selects one.
                edit.target = None;
            }
        }
    }
}

/// Returns the weight of a named `kind` for which the scenario states none. An optional kind of a
/// built-in model gets a share of the weights of the related kinds among `contract_kinds`.
fn compute_default_weight(
    stated: &[(&EditKind, u64)],
    kind: &EditKind,
    contract_kinds: &[&EditKind],
) -> u64 {
    let get_schema_weight = |kind: &EditKind| {
        SchemaEditKind::from_edit_kind(kind).map(|kind| kind.operation.get_default_weight())
    };
    if let Some(weight) = get_schema_weight(kind) {
        return weight;
    }
    let schema_total: u64 = contract_kinds
        .iter()
        .filter_map(|kind| get_schema_weight(kind))
        .sum();
    if let Some(kind) = OptionalEditKind::from_edit_kind(kind).filter(|_| schema_total > 0) {
        return schema_total
            .div_ceil(SCHEMA_KINDS_PER_RELATED_KIND * kind.get_relative_frequency().1);
    }
    let has_built_in_kinds =
        (contract_kinds.iter()).any(|kind| !matches!(kind, EditKind::Custom(_)));
    let Some(kind) = OptionalEditKind::from_edit_kind(kind).filter(|_| has_built_in_kinds) else {
        return compute_mean_weight(stated);
    };
    let (related_kinds, divisor) = kind.get_relative_frequency();
    let related_kinds = related_kinds
        .iter()
        .filter(|kind| contract_kinds.contains(kind));
    let total: u64 = related_kinds
        .map(|kind| translate_weight(stated, kind))
        .sum();
    total.div_ceil(divisor)
}

fn compute_mean_weight(stated: &[(&EditKind, u64)]) -> u64 {
    let total: u64 = stated.iter().map(|(_, weight)| weight).sum();
    (total / stated.len().max(1) as u64).max(1)
}

/// Returns the stated weight of `kind`. If the scenario states only the other built-in model's
/// kinds, the weights of creations, updates and deletions carry over.
fn translate_weight(stated: &[(&EditKind, u64)], kind: &EditKind) -> u64 {
    let is_row_kind = EditKind::ROW_KINDS.contains(kind);
    let model_kinds: &[EditKind] = if is_row_kind {
        &EditKind::ROW_KINDS
    } else {
        &EditKind::NOTEBOOK_KINDS
    };
    let sum_weights = |is_included: &dyn Fn(&EditKind) -> bool| -> u64 {
        stated
            .iter()
            .filter(|(kind, _)| is_included(kind))
            .map(|(_, weight)| weight)
            .sum()
    };
    if stated.iter().any(|(kind, _)| model_kinds.contains(kind)) {
        return sum_weights(&|other| other == kind);
    }
    let has_same_effect = |other: &EditKind| get_item_effect(other) == get_item_effect(kind);
    let kind_count = model_kinds
        .iter()
        .filter(|other| has_same_effect(other))
        .count();
    sum_weights(&has_same_effect).div_ceil(kind_count as u64)
}
